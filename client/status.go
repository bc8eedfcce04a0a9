package client

import (
	"context"

	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// Status is what one replica says about itself. Only its sender is verified.
type Status = protocol.Status

type (
	// Phase is the stage of a replica's start.
	Phase = protocol.Phase
	// Channel is the kind of connection to a peer.
	Channel = protocol.Channel
	// ConnectionCounts counts the recovery channel's connections.
	ConnectionCounts = protocol.ConnectionCounts
	// PeerStatus is what a replica says about one peer.
	PeerStatus = protocol.PeerStatus
	// BackfillStatus is the progress of fetching the retained log.
	BackfillStatus = protocol.BackfillStatus
	// EvidenceStatus names one stored proof of misbehaviour.
	EvidenceStatus = protocol.EvidenceStatus
	// Impairments are the reasons why a member adds nothing to the margin.
	Impairments = health.Impairments
)

// A MemberStatus holds either a member's Status or the reason why there is none.
//
// Its fields are:
//
//	Member     schema.Member
//	Status     *Status
//	SentAt     time.Time
//	RoundTrip  time.Duration // the member read its clock within RoundTrip after SentAt
//	Err        error
//	AddressErr error // set beside Status if the member has answered at another address, and does not at Member.Address
type MemberStatus = read.MemberStatus

// GetStatus asks each member of the latest epoch for its status. It needs no quorum, and fails
// only if the client has no epoch chain and no replica supplies one.
func (c *Client) GetStatus(ctx context.Context) ([]MemberStatus, error) {
	return c.inner.GetStatus(ctx)
}

// Recover hands an admin-approved recovery to the named member and returns its status. It makes
// one attempt, and the *ReplicaError of a refusal wraps a *schema.Refusal.
func (c *Client) Recover(ctx context.Context, memberName string, recovery *schema.Recovery) (*Status, error) {
	return c.inner.Recover(ctx, memberName, recovery)
}
