package pbft

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// viewState is the state that a view change resets.
type viewState struct {
	number   uint64
	isActive bool

	// Until the view is active: the certificate that ended the previous view, this member's
	// view change and, on the leader, the verified view changes so far.
	complaints *Certificate
	viewChange *ViewChange
	collected  []*ViewChange

	// Once the view is active, except in view 0: its NewView and what that carries over.
	newView *NewView
	plan    plan
}

func (v *viewState) findCollected(member schema.MemberID) *ViewChange {
	for _, viewChange := range v.collected {
		if viewChange.Vote.Member == member {
			return viewChange
		}
	}
	return nil
}

// listCertificates returns Prepared without its reservation.
func (v *ViewChange) listCertificates() []Certificate {
	if last := len(v.Prepared) - 1; last >= 0 && len(v.Prepared[last].Endorsements) == 0 {
		return v.Prepared[:last]
	}
	return v.Prepared
}

// getLastSlot returns the highest slot that must not get a fresh proposal. The reserved slot itself may:
// a hidden certificate there can replace that proposal, but not follow it.
func (v *ViewChange) getLastSlot() uint64 {
	switch last := len(v.Prepared) - 1; {
	case last < 0:
		return v.Vote.Slot
	case last == len(v.listCertificates()):
		return v.Prepared[last].Slot - 1
	default:
		return v.Prepared[last].Slot
	}
}

func (v *ViewChange) findPrepared(slot uint64) *Certificate {
	for i := range v.listCertificates() {
		if v.Prepared[i].Slot == slot {
			return &v.Prepared[i]
		}
	}
	return nil
}

// countComplaints ends the view if f+1 members complain about it at the same time.
func (c *Core) countComplaints() {
	ballots := make([]ballot, 0, len(c.peers))
	for _, p := range c.peers {
		complaint, complaintAt := p.complaint, p.complaintAt
		if p == c.self {
			complaintAt = c.clock
		}
		if !complaint.isInView(c.view.number) {
			complaint, complaintAt = p.advanceComplaint, p.advanceComplaintAt
		}
		if c.clock-complaintAt < 3*c.config.StatusInterval && c.clock >= p.mutedUntil {
			ballots = append(ballots, complaint)
		}
	}
	if complaints := c.assembleCertificate(c.makeStatement(PhaseComplaint, 0, schema.Hash{}), ballots); complaints != nil {
		c.startViewChange(complaints)
	}
}

func (c *Core) handleComplaints(sender *peer, complaints *Certificate) error {
	if sender.enteredView != complaints.View+1 {
		sender.enteredView, sender.enteredAt = complaints.View+1, c.clock-sender.minRoundTripTime/2
	}
	if complaints.View < c.view.number {
		return nil
	}
	if err := c.verifyCertificate(complaints, PhaseComplaint); err != nil {
		return err
	}
	c.startViewChange(complaints)
	return nil
}

// startViewChange enters the view after the one that complaints ended. Relaying the certificate
// makes every correct member follow, even if faulty members complained to this one alone.
func (c *Core) startViewChange(complaints *Certificate) {
	c.broadcastMessage(complaints)
	viewChange := &ViewChange{Proof: c.checkpoint.Proof}
	var reservation []Certificate
	for _, s := range c.slots {
		if s.prepared != nil {
			viewChange.Prepared, reservation = append(viewChange.Prepared, *s.prepared), nil
		} else if s.ownPrepare != nil {
			reservation = []Certificate{{Statement: s.ownPrepare.Statement}}
		}
	}
	viewChange.Prepared = append(viewChange.Prepared, reservation...)
	c.enterView(viewState{number: complaints.View + 1, complaints: complaints, viewChange: viewChange})
	viewChange.Vote = *c.signVote(PhaseViewChange, c.checkpoint.Slot, viewChange.HashBody())
	c.persistVote(&viewChangeRecord{*complaints, *viewChange}, &viewChange.Vote)
	c.countComplaints() // advance complaints may end this view too
}

func (c *Core) enterView(view viewState) {
	if view.number > c.view.number {
		c.restartMonitor()
	}
	c.view = view
	c.monitor.progressAt = c.clock
	for _, s := range c.slots {
		s.isRefused, s.nextRequest = false, min(s.nextRequest, c.clock)
	}
}

// releaseViewChange hands this member's view change, which is now durable, to the leader.
func (c *Core) releaseViewChange() {
	if c.isLeader() {
		c.collectViewChange(c.view.viewChange)
	} else {
		c.sendMessage(c.getLeader(c.view.number), c.view.viewChange)
	}
}

// handleViewChange verifies all of viewChange, since the leader cannot yet know which parts
// the backups will check.
func (c *Core) handleViewChange(sender *peer, viewChange *ViewChange) error {
	vote := &viewChange.Vote
	if vote.Member != sender.ID {
		return fmt.Errorf("view change is signed by member %d, expected the sender", vote.Member)
	}
	sender.noteVote(vote)
	if vote.View != c.view.number || c.view.isActive || !c.isLeader() || c.view.findCollected(sender.ID) != nil {
		return nil
	}
	if err := c.verifyViewChange(viewChange, vote.View); err != nil {
		return err
	}
	for i := range viewChange.listCertificates() {
		if err := c.verifyCertificate(&viewChange.Prepared[i], PhasePrepare); err != nil {
			return err
		}
	}
	if err := c.learnCheckpoint(Checkpoint{vote.Slot, viewChange.Proof}); err != nil {
		return err
	}
	c.collectViewChange(viewChange)
	return nil
}

// verifyViewChange checks the signature and the structure of viewChange, but neither its
// checkpoint proof nor the signatures of its certificates.
func (c *Core) verifyViewChange(viewChange *ViewChange, view uint64) error {
	vote := &viewChange.Vote
	if err := c.checkStatement(&vote.Statement, PhaseViewChange); err != nil {
		return err
	}
	if vote.View != view || vote.Digest != viewChange.HashBody() {
		return fmt.Errorf("view change of member %d is not signed for view %d and its own content", vote.Member, view)
	}
	previousSlot := vote.Slot
	for _, prepared := range viewChange.Prepared {
		if prepared.Slot <= previousSlot || prepared.Slot-vote.Slot > SlotCapacity || prepared.View >= view {
			return fmt.Errorf("view change of member %d to view %d with checkpoint %d has a certificate out of order or range: view %d, slot %d",
				vote.Member, view, vote.Slot, prepared.View, prepared.Slot)
		}
		previousSlot = prepared.Slot
	}
	return c.verifyVote(vote)
}

func (c *Core) collectViewChange(viewChange *ViewChange) {
	c.view.collected = append(c.view.collected, viewChange)
	for _, prepared := range viewChange.listCertificates() {
		c.getSlot(prepared.Slot) // allocates the slot, so that advanceSlots requests its payload
	}
	c.advanceSlots()
	c.assembleNewView()
}

// holdsPayloads reports whether this member can serve every payload that viewChange may carry over.
func (c *Core) holdsPayloads(viewChange *ViewChange) bool {
	return !slices.ContainsFunc(viewChange.listCertificates(), func(prepared Certificate) bool {
		s := c.getSlot(prepared.Slot)
		return s != nil && !s.hasPayload(prepared.Digest)
	})
}
