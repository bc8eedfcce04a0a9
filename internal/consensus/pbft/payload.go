package pbft

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// A payload is held only while a vote, certificate or view change in its slot names it.
type payload struct {
	digest schema.Hash
	data   []byte
}

func (s *slot) findPayload(digest schema.Hash) (data []byte, ok bool) {
	for _, p := range s.payloads {
		if p.digest == digest {
			return p.data, true
		}
	}
	return nil, digest == nullDigest
}

func (s *slot) hasPayload(digest schema.Hash) bool {
	_, ok := s.findPayload(digest)
	return ok
}

func (s *slot) storePayload(digest schema.Hash, data []byte) {
	if !s.hasPayload(digest) {
		s.payloads = append(s.payloads, payload{digest, data})
	}
}

// listNeededDigests returns the payloads that s needs to decide, to prepare or to start a view.
func (c *Core) listNeededDigests(s *slot) []schema.Hash {
	var digests []schema.Hash
	if s.decision != nil {
		digests = append(digests, s.decision.Digest)
	}
	if digest, ok := c.getProposedDigest(s); ok {
		digests = append(digests, digest)
	}
	for _, p := range c.peers {
		// The new view may carry it over, and its fresh proposals would then wait for the fetch.
		if proposal := &s.prepares[p.index]; proposal.isCountable() && c.isJustReplaced(p, proposal.View) && !slices.Contains(digests, proposal.Digest) {
			digests = append(digests, proposal.Digest)
		}
	}
	for _, viewChange := range c.view.collected {
		if prepared := viewChange.findPrepared(s.number); prepared != nil && !slices.Contains(digests, prepared.Digest) {
			digests = append(digests, prepared.Digest)
		}
	}
	return digests
}

// isJustReplaced reports whether p has led view, and the view change after it, or after a successor that was passed over, is in progress.
func (c *Core) isJustReplaced(p *peer, view uint64) bool {
	return !c.view.isActive && view < c.view.number && c.view.number-view <= 2 && p == c.getLeader(view)
}

// prunePayloads drops the payloads that s neither needs nor has voted for last.
func (c *Core) prunePayloads(s *slot) {
	retained := c.listNeededDigests(s)
	for _, vote := range []*Vote{s.ownPrepare, s.ownCommit} {
		if vote != nil {
			retained = append(retained, vote.Digest)
		}
	}
	s.payloads = slices.DeleteFunc(s.payloads, func(p payload) bool { return !slices.Contains(retained, p.digest) })
}

// AwaitsProposal reports whether sender leads the current view or has just been replaced, and a Proposal from it with statement
// would be its first for the slot or supply the missing payload.
func (c *Core) AwaitsProposal(sender schema.MemberID, statement Statement) bool {
	s, leader := c.getSlot(statement.Slot), c.getLeader(statement.View)
	if s == nil || sender != leader.ID || c.clock < leader.mutedUntil || statement.Phase != PhasePrepare || statement.Epoch != c.config.Epoch {
		return false
	}
	if statement.View != c.view.number && !c.isJustReplaced(leader, statement.View) {
		return false
	}
	stored := &s.prepares[leader.index]
	isFirst := stored.state == ballotAbsent || stored.View < statement.View
	return isFirst || !s.hasPayload(statement.Digest) && stored.Statement == statement && slices.Contains(c.listNeededDigests(s), statement.Digest)
}

// offerPayload stores a peer's data if s needs it.
func (c *Core) offerPayload(s *slot, digest schema.Hash, data []byte) error {
	if s.hasPayload(digest) || !slices.Contains(c.listNeededDigests(s), digest) {
		return nil
	}
	if HashPayload(data) != digest {
		return fmt.Errorf("payload for slot %d does not have digest %v", s.number, digest)
	}
	c.prunePayloads(s)
	s.storePayload(digest, data)
	c.endRequests(s)
	return nil
}
