package ordering

import (
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// sendOutbound lets a relayed proposal or decision share the write of the vote or cosignature that follows it.
func (c *Consensus) sendOutbound(outbound pbft.Outbound) {
	proposal, isProposal := outbound.Message.(*pbft.Proposal)
	certificate, isCertificate := outbound.Message.(*pbft.Certificate)
	if isProposal && proposal.Vote.Member != c.Peers.GetSelf() || isCertificate && certificate.Phase == pbft.PhaseCommit {
		c.Peers.SendDeferred(outbound.To, c.wrapOutbound(outbound))
	} else {
		c.Peers.Send(outbound.To, c.wrapOutbound(outbound))
	}
}

// wrapOutbound returns the peer message for one of the core's, in compact form if it has one.
func (c *Consensus) wrapOutbound(outbound pbft.Outbound) peermsg.Message {
	if proposal, isProposal := outbound.Message.(*pbft.Proposal); isProposal && proposal.Vote.Member == c.Peers.GetSelf() {
		if compact := c.compactProposal(outbound.To, &proposal.Vote); compact != nil {
			return compact
		}
	}
	return &peermsg.Consensus{Payload: outbound.Data}
}

func (c *Consensus) compactProposal(recipient schema.MemberID, vote *pbft.Vote) *peermsg.CompactProposal {
	batch := c.Executor.findPrepared(vote.Slot, vote.Digest)
	if batch == nil || batch.maxAge != 0 { // The compact form has no MaxAge.
		return nil
	}
	if batch.locations == nil {
		batch.locations, batch.encodings = make([]bundle.Location, len(batch.requests)), ListEncodings(batch.requests)
		for i, r := range batch.requests {
			batch.locations[i] = r.location
		}
	}
	content := &state.Batch{Proposer: batch.proposer, Time: batch.time, Requests: batch.encodings}
	return c.Bundles.CompactProposal(recipient, vote, content, batch.locations)
}

// ReceiveCompact is Receive for a compact proposal. It expands only one that the core awaits, since
// a short message can stand for a megabyte.
func (c *Consensus) ReceiveCompact(from schema.MemberID, compact *peermsg.CompactProposal) error {
	var message pbft.Message = &compact.Vote
	if c.core != nil && c.core.AwaitsProposal(from, compact.Vote.Statement) {
		message = c.Bundles.ExpandProposal(compact)
	}
	return c.Receive(from, pbft.EncodeMessage(compact.Vote.Epoch, message))
}
