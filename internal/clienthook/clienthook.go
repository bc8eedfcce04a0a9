// Package clienthook gives the agent and the relay the parts of a *client.Client that are not public.
//
// Invariant: only the initialization of package client sets the variables.
package clienthook

import (
	"context"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// Each function takes a *client.Client, and contacts a replica only if that has no epoch chain.
var (
	// StartResolver starts the client's resolver and returns it.
	StartResolver func(ctx context.Context, client any) (*names.Blocking, error)
	// NewUpstream returns an Upstream for loop.
	NewUpstream func(ctx context.Context, client any, loop *sched.Loop) (Upstream, error)
	// GetStateChunk calls accept with replies to call, whose heads it has verified, until accept returns nil.
	GetStateChunk func(ctx context.Context, client any, call *protocol.GetStateChunk, accept func(*schema.Seal, []byte) error) error
	// ListRecoveries returns the records that the client has verified. They are pending until a replica has listed its own in this epoch.
	ListRecoveries func(client any) *protocol.RecoveriesReply
	// CopyRelays gives a new client the relays that source has discovered, as a shared state file would.
	CopyRelays func(client, source any)
)

// IsHostKeyDenied reports whether f+1 members confirm that the host key of a *client.Client is not enrolled.
var IsHostKeyDenied func(ctx context.Context, client any) bool

// An Upstream is a relay's access to the replicas. Call its methods on the loop, where their callbacks run too.
type Upstream interface {
	names.Upstream
	// CheckKeys finds the account of each of at most protocol.MaxKeysPerCheck keys, or zero if it may not read names.
	// It ignores a replica whose state has a log age below minAge.
	CheckKeys(keys []schema.PublicKey, minAge time.Duration, done func(accounts []schema.Hash, err error))
	// WatchRecoveries calls callback after each admin recovery that the client verifies.
	WatchRecoveries(callback func(isDropped func(*schema.Head) bool))
}
