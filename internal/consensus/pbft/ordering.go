package pbft

import (
	"fmt"

	"github.com/lomafreight/septet/schema"
)

// CanPropose reports whether this member leads an active view and has room in its Window. Carried-over slots take none of
// that room, as far as SlotCapacity allows, so that the requests of a stall do not wait for their round.
func (c *Core) CanPropose() bool {
	next, p := c.NextSlot(), &c.view.plan
	lastSlot := max(c.checkpoint.Slot+uint64(c.config.Window), min(p.getLastSlot()+uint64(c.config.Window), p.checkpoint.Slot+SlotCapacity))
	if next == p.getLastSlot()+1 {
		lastSlot = c.checkpoint.Slot + SlotCapacity
	}
	return c.view.isActive && c.isLeader() && !c.isSkippedView() && next <= lastSlot
}

// Propose assigns payload, which it retains, to the next slot. A view change may drop the proposal.
func (c *Core) Propose(payload []byte) (slot uint64, err error) {
	if len(payload) > MaxPayloadLength {
		return 0, fmt.Errorf("payload has %d bytes, the maximum is %d", len(payload), MaxPayloadLength)
	}
	if !c.CanPropose() {
		return 0, fmt.Errorf("member %d cannot propose in view %d: it is not the active leader or its window is full", c.self.ID, c.view.number)
	}
	s, digest := c.getSlot(c.NextSlot()), HashPayload(payload)
	s.storePayload(digest, payload)
	c.signPrepare(s, digest, payload)
	return s.number, nil
}

// UndecidedCount returns the number of proposals of the current view that are not yet emitted as decisions.
func (c *Core) UndecidedCount() int {
	count := 0
	for _, s := range c.slots {
		if _, ok := c.getProposedDigest(s); ok && s.number > c.delivered {
			count++
		}
	}
	return count
}

// NextSlot returns the slot that Propose would assign.
func (c *Core) NextSlot() uint64 {
	last := max(c.delivered, c.view.plan.getLastSlot())
	for _, s := range c.slots {
		if s.hasPreparedIn(c.view.number) {
			last = max(last, s.number)
		}
	}
	return last + 1
}

func (c *Core) handleProposal(sender *peer, proposal *Proposal) error {
	vote := &proposal.Vote
	if vote.Phase != PhasePrepare || vote.Member != c.getLeader(vote.View).ID {
		return fmt.Errorf("proposal holds a %v of member %d, expected a prepare of the leader of view %d",
			vote.Phase, vote.Member, vote.View)
	}
	s, err := c.storeVote(sender, vote)
	if s == nil {
		return err
	}
	if err := c.offerPayload(s, vote.Digest, proposal.Payload); err != nil {
		return err
	}
	c.advanceSlot(s)
	c.assembleNewView() // a late proposal may hold the last payload that it needs
	return nil
}

func (c *Core) handleVote(sender *peer, vote *Vote) error {
	s, err := c.storeVote(sender, vote)
	if s != nil {
		c.advanceSlot(s)
	}
	return err
}

// storeVote keeps the sender's first prepare or commit vote of a view, without verifying it, and
// returns its slot. It does the same for a relayed proposal. Any other vote can only be evidence of
// equivocation, and the result is nil.
func (c *Core) storeVote(sender *peer, vote *Vote) (*slot, error) {
	if err := c.checkStatement(&vote.Statement, PhasePrepare, PhaseCommit); err != nil {
		return nil, err
	}
	signer := c.findPeer(vote.Member)
	if signer == nil {
		return nil, fmt.Errorf("%v is signed by %d, which is not a member", vote.Phase, vote.Member)
	}
	if signer == sender {
		sender.noteVote(vote)
	}
	s := c.getSlot(vote.Slot)
	if s == nil {
		return nil, nil
	}
	if signer != sender {
		isStored, err := c.storeRelayedVote(s, sender, signer, vote)
		if !isStored {
			return nil, err
		}
		return s, nil
	}
	stored := &s.getBallots(vote.Phase)[signer.index]
	// A correct leader announces the end of its view first. A faulty one must not erase its proposal, or it could have any number validated.
	isProposal := vote.Phase == PhasePrepare && signer == c.getLeader(c.view.number) && stored.isInView(c.view.number)
	if stored.state == ballotAbsent || stored.View < vote.View && !isProposal {
		*stored = ballot{*vote, ballotUnverified}
		c.exposeConflicts(s, sender, vote)
	}
	if stored.Statement != vote.Statement {
		return nil, c.detectEquivocation(stored, vote)
	}
	return s, nil
}

// exposeConflicts relays the leader's prepare vote to each backup that prepared another digest.
// If that backup is correct, it then holds two conflicting votes of the leader. The vote's view
// need not be the current one, or a leader could escape by resigning at once.
func (c *Core) exposeConflicts(s *slot, sender *peer, vote *Vote) {
	leader := c.getLeader(vote.View)
	proposal := &s.prepares[leader.index]
	if vote.Phase != PhasePrepare || !proposal.isInView(vote.View) {
		return
	}
	for _, p := range c.peers {
		other := &s.prepares[p.index]
		isNewPair := p != c.self && (sender == leader || sender == p)
		if isNewPair && other.isInView(vote.View) && other.Digest != proposal.Digest && c.verifyBallot(proposal) {
			c.sendMessage(p, &proposal.Vote)
		}
	}
}

func (c *Core) handleDecision(certificate *Certificate) error {
	s := c.getSlot(certificate.Slot)
	if s == nil || s.decision != nil {
		return nil
	}
	if err := c.verifyCertificate(certificate, PhaseCommit); err != nil {
		return err
	}
	c.recordDecision(s, certificate)
	c.advanceSlot(s)
	return nil
}

// RetryProposals offers the refused proposals to Config.ValidateProposal again.
func (c *Core) RetryProposals() {
	for _, s := range c.slots {
		if s.isRefused {
			s.isRefused = false
			c.advanceSlot(s)
		}
	}
}

func (c *Core) advanceSlots() {
	for _, s := range c.slots {
		c.advanceSlot(s)
	}
}

// advanceSlot takes every step that the state of s allows. A member votes even in a slot that it
// has decided, because its peers may need the vote.
func (c *Core) advanceSlot(s *slot) {
	wasPrepared := s.hasPreparedIn(c.view.number)
	if c.view.isActive {
		c.prepareSlot(s)
		c.commitSlot(s)
	}
	c.decideSlot(s)
	c.requestPayloads(s)
	lastDelivered, lastPreparable := c.delivered, c.getLastPreparable()
	c.deliverDecisions()
	if !wasPrepared && s.hasPreparedIn(c.view.number) {
		c.advanceSuccessor(s.number)
	}
	if c.delivered > lastDelivered {
		c.advanceSuccessor(c.delivered)
		c.advanceSuccessor(lastPreparable)
	}
}

// advanceSuccessor advances the slot after number, which may have waited for its turn to be prepared.
func (c *Core) advanceSuccessor(number uint64) {
	if index := number - c.checkpoint.Slot; index < uint64(len(c.slots)) {
		c.advanceSlot(c.slots[index])
	}
}

func (c *Core) prepareSlot(s *slot) {
	if s.hasPreparedIn(c.view.number) || s.isRefused {
		return
	}
	digest, isProposed := c.getProposedDigest(s)
	payload, isHeld := s.findPayload(digest)
	if !isProposed || !isHeld {
		return
	}
	if s.number > c.view.plan.getLastSlot() {
		leader := c.getLeader(c.view.number)
		if c.isSkippedView() || !c.verifyBallot(&s.prepares[leader.index]) {
			return
		}
		s.isRefused = c.config.ValidateProposal(leader.ID, Batch{c.view.number, s.number, digest, payload}) != nil
		if s.isRefused || !c.isNextToPrepare(s) || s.number > c.getLastPreparable() {
			return
		}
		c.relayProposal(s, leader, payload)
	}
	c.signPrepare(s, digest, payload)
}

// isNextToPrepare reports whether the slot before s is prepared in this view, or delivered. Any two
// quorums share a correct member, which has therefore validated their proposals in slot order.
func (c *Core) isNextToPrepare(s *slot) bool {
	return s.number-1 <= c.delivered || c.getSlot(s.number-1).hasPreparedIn(c.view.number)
}

// getLastPreparable returns the highest slot in which this member prepares a fresh proposal for now. A correct leader is at most maxWindow above
// a slot that is decided or carried over. A faulty one must not make this member reserve the slots that its successor needs.
func (c *Core) getLastPreparable() uint64 {
	return max(c.delivered, c.view.plan.getLastSlot()) + maxWindow
}

func (c *Core) signPrepare(s *slot, digest schema.Hash, payload []byte) {
	s.ownPrepare = c.signVote(PhasePrepare, s.number, digest)
	c.persistVote(&prepareRecord{*s.ownPrepare, payload}, s.ownPrepare)
	c.ready.Accepted = append(c.ready.Accepted, Batch{c.view.number, s.number, digest, payload})
}

func (c *Core) commitSlot(s *slot) {
	if !s.hasPreparedIn(c.view.number) || (s.ownCommit != nil && s.ownCommit.View == c.view.number) {
		return
	}
	if prepared := c.assembleCertificate(s.ownPrepare.Statement, s.prepares); prepared != nil {
		s.prepared, s.ownCommit = prepared, c.signVote(PhaseCommit, s.number, prepared.Digest)
		c.persistVote(&commitRecord{Vote: *s.ownCommit, Prepared: *prepared}, s.ownCommit)
	}
}

// decideSlot looks for a quorum of matching commit votes. They may be of any one view.
func (c *Core) decideSlot(s *slot) {
	// Every quorum has a member among the first n-quorum+1.
	for i := 0; s.decision == nil && i <= len(c.peers)-c.quorumSize; i++ {
		if s.commits[i].isCountable() {
			decision := c.assembleCertificate(s.commits[i].Statement, s.commits)
			if decision != nil {
				c.recordDecision(s, decision)
			}
		}
	}
}

// recordDecision also relays decision, which may hold votes that faulty members have sent to this one alone.
func (c *Core) recordDecision(s *slot, decision *Certificate) {
	s.decision, s.updatedAt = decision, c.clock
	c.broadcastMessage(decision)
}

func (c *Core) deliverDecisions() {
	for _, s := range c.slots[c.delivered-c.checkpoint.Slot:] {
		if s.decision == nil {
			return
		}
		payload, isHeld := s.findPayload(s.decision.Digest)
		if !isHeld {
			return
		}
		c.ready.Decisions = append(c.ready.Decisions, Batch{s.decision.View, s.number, s.decision.Digest, payload})
		c.delivered = s.number
		c.observeDecision()
	}
}

// releaseSlotVote sends and counts this member's prepare or commit vote, which is now durable.
func (c *Core) releaseSlotVote(vote *Vote) {
	s := c.getSlot(vote.Slot)
	if s == nil {
		return
	}
	s.getBallots(vote.Phase)[c.self.index], s.updatedAt = ballot{*vote, ballotValid}, c.clock
	isFresh := vote.View == c.view.number && vote.Slot > c.view.plan.getLastSlot()
	if vote.Phase == PhasePrepare && isFresh && c.isLeader() {
		payload, _ := s.findPayload(vote.Digest)
		c.broadcastMessage(&Proposal{*vote, payload})
	} else {
		c.broadcastMessage(vote)
	}
	c.advanceSlot(s)
}
