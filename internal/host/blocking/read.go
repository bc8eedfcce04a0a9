package blocking

import (
	"context"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// GetChain asks all members for their epoch chain and returns the longest.
func (c *Client) GetChain(ctx context.Context) (*verify.Chain, error) {
	return Await(ctx, c, c.core.Reader.GetChain)
}

// EnsureChain fetches the epoch chain if the client has none.
func (c *Client) EnsureChain(ctx context.Context) error {
	if c.Chain() != nil {
		return nil
	}
	return AwaitError(ctx, c, c.core.Reader.EnsureChain)
}

// GetHead asks all members for their latest head and returns the largest.
func (c *Client) GetHead(ctx context.Context) (*schema.Head, error) {
	return Await(ctx, c, c.core.Reader.GetHead)
}

// GetCheckpoint returns a head with an origin signature.
func (c *Client) GetCheckpoint(ctx context.Context) (*schema.Head, error) {
	return Await(ctx, c, c.core.Reader.GetCheckpoint)
}

// GetReceipt returns the entry at index with its verified receipt.
func (c *Client) GetReceipt(ctx context.Context, index int64) (*schema.Receipt, schema.Entry, error) {
	logged, err := Await(ctx, c, func(scope *sched.Scope, done func(read.Entry, error)) { c.core.Reader.GetReceipt(scope, index, done) })
	return logged.Receipt, logged.Entry, err
}

// GetConsistencyProof returns a verified proof that older is a prefix of newer.
func (c *Client) GetConsistencyProof(ctx context.Context, older, newer schema.Tree) (schema.Proof, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(schema.Proof, error)) {
		c.core.Reader.GetConsistencyProof(scope, older, newer, done)
	})
}

// GetStateChunk calls accept with replies to message, whose heads it has verified, until accept returns nil.
func (c *Client) GetStateChunk(ctx context.Context, message *protocol.GetStateChunk, accept func(*schema.Seal, []byte) error) error {
	return AwaitError(ctx, c, func(scope *sched.Scope, done func(error)) { c.core.Reader.GetStateChunk(scope, message, accept, done) })
}

// GetStatus asks each member of the latest epoch for its status.
func (c *Client) GetStatus(ctx context.Context) ([]read.MemberStatus, error) {
	return Await(ctx, c, c.core.Reader.GetStatus)
}

// CallMember makes one attempt to get a reply of type R from the named member of the client's latest epoch.
// Only the reply's sender is verified. The *peers.ReplicaError of a refusal wraps a *schema.Refusal.
func CallMember[R protocol.Message](ctx context.Context, c *Client, memberName string, message protocol.Message) (R, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(R, error)) {
		read.UseMember(c.core.Reader, scope, memberName, func(connection *peers.Connection, done func(R, error)) {
			trust.CallPeer(scope, connection, message, done)
		}, done)
	})
}

// IsHostKeyDenied reports whether f+1 members confirm that the host key is not enrolled.
func (c *Client) IsHostKeyDenied(ctx context.Context) bool {
	isDenied, _ := Await(ctx, c, func(scope *sched.Scope, done func(bool, error)) {
		c.core.Reader.CheckHostKeyDenial(scope, func(isDenied bool) { done(isDenied, nil) })
	})
	return isDenied
}

// GetFleetReport is Reader.GetFleetReport.
func (c *Client) GetFleetReport(ctx context.Context, member string, call *protocol.GetFleetReport) ([]byte, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func([]byte, error)) {
		c.core.Reader.GetFleetReport(scope, member, call, done)
	})
}
