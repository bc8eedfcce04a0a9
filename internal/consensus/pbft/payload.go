package pbft

import (
	"fmt"
	"slices"
	"time"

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
	for _, viewChange := range c.view.collected {
		if prepared := viewChange.findPrepared(s.number); prepared != nil && !slices.Contains(digests, prepared.Digest) {
			digests = append(digests, prepared.Digest)
		}
	}
	return digests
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

// AwaitsProposal reports whether sender leads the current view, and a Proposal from it with statement
// would be its first for the slot or supply the missing payload.
func (c *Core) AwaitsProposal(sender schema.MemberID, statement Statement) bool {
	s, leader := c.getSlot(statement.Slot), c.getLeader(c.view.number)
	if s == nil || sender != leader.ID || c.clock < leader.mutedUntil || statement != c.makeStatement(PhasePrepare, s.number, statement.Digest) {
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
	return nil
}

// requestPayloads asks one holder for each missing payload. Retries go to the next holder after a
// growing delay, so that a slow link is not filled with duplicates.
func (c *Core) requestPayloads(s *slot) {
	if c.clock < s.nextRequest {
		return
	}
	isRequested := false
	s.nextRequest = 0
	for _, digest := range c.listNeededDigests(s) {
		if s.hasPayload(digest) {
			continue
		}
		if holders := c.listHolders(s, digest); len(holders) > 0 {
			c.sendMessage(c.selectHolder(s, holders), &PayloadRequest{s.number, digest})
			isRequested = true
		}
	}
	if isRequested {
		s.requestCount++
		s.nextRequest = c.clock + min(time.Duration(s.requestCount)*c.config.StatusInterval, c.monitor.timeout/2)
	}
}

// requestDuePayloads sends the requests whose delay has passed.
func (c *Core) requestDuePayloads() {
	for _, s := range c.slots {
		if s.nextRequest != 0 {
			c.requestPayloads(s)
		}
	}
}

// selectHolder starts with payloadSource, so that a holder that does not answer delays only one slot.
func (c *Core) selectHolder(s *slot, holders []*peer) *peer {
	if s.requestCount == 0 && slices.Contains(holders, c.payloadSource) {
		return c.payloadSource
	}
	return holders[(c.self.index+s.requestCount)%len(holders)]
}

// listHolders returns the responsive peers that claim to hold the payload with digest.
func (c *Core) listHolders(s *slot, digest schema.Hash) []*peer {
	var holders []*peer
	for _, p := range c.peers {
		if p != c.self && !c.isSilent(p) && c.isHolder(s, digest, p) {
			holders = append(holders, p)
		}
	}
	return holders
}

func (c *Core) isHolder(s *slot, digest schema.Hash, p *peer) bool {
	if s.prepares[p.index].Digest == digest || s.commits[p.index].Digest == digest {
		return true
	}
	if s.decision != nil && s.decision.Digest == digest {
		return slices.ContainsFunc(s.decision.Endorsements, func(e Endorsement) bool { return e.Member == p.ID })
	}
	if viewChange := c.view.findCollected(p.ID); viewChange != nil {
		prepared := viewChange.findPrepared(s.number)
		return prepared != nil && prepared.Digest == digest
	}
	return p == c.getLeader(c.view.number)
}

func (c *Core) handlePayloadRequest(sender *peer, request *PayloadRequest) {
	s := c.getSlot(request.Slot)
	if s == nil || sender.payloadBudget == 0 {
		return
	}
	if data, ok := s.findPayload(request.Digest); ok {
		sender.payloadBudget--
		c.sendMessage(sender, &PayloadReply{*request, data})
	}
}

func (c *Core) handlePayloadReply(sender *peer, reply *PayloadReply) error {
	s := c.getSlot(reply.Slot)
	if s == nil || s.hasPayload(reply.Digest) {
		return nil
	}
	if err := c.offerPayload(s, reply.Digest, reply.Payload); err != nil {
		return err
	}
	if s.hasPayload(reply.Digest) {
		c.payloadSource = sender
	}
	c.advanceSlot(s)
	c.assembleNewView()
	return nil
}
