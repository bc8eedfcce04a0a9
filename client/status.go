package client

import (
	"context"

	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// Status is what one replica says about itself. Only its sender is verified.
type Status = protocol.Status

type (
	// Phase is the stage of a replica's start.
	Phase = protocol.Phase
	// RecoveryPhase is the state of an admin recovery at a replica. It is empty without one.
	RecoveryPhase = protocol.RecoveryPhase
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
