package pbft

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// A plan is what a NewView carries over from earlier views.
type plan struct {
	checkpoint Checkpoint
	// prepared[i] is the certificate of the highest view for slot checkpoint.Slot+1+i. A nil
	// entry is a gap, which gets the null batch.
	prepared []*Certificate
}

// computePlan takes view changes that have passed verifyViewChange. They include that of a correct
// signer of every earlier certificate, so fresh proposals get higher slots than all of those. Proposals
// are therefore validated in slot order across views too.
func computePlan(viewChanges []ViewChange) plan {
	var p plan
	var lastSlot uint64
	for i := range viewChanges {
		lastSlot = max(lastSlot, viewChanges[i].getLastSlot())
		if viewChange := &viewChanges[i]; i == 0 || viewChange.Vote.Slot > p.checkpoint.Slot {
			p.checkpoint = Checkpoint{viewChange.Vote.Slot, viewChange.Proof}
		}
	}
	for offset := range lastSlot - p.checkpoint.Slot {
		var highest *Certificate
		for i := range viewChanges {
			prepared := viewChanges[i].findPrepared(p.checkpoint.Slot + 1 + offset)
			if prepared != nil && (highest == nil || prepared.View > highest.View) {
				highest = prepared
			}
		}
		p.prepared = append(p.prepared, highest)
	}
	return p
}

// getLastSlot returns the slot above which proposals are fresh.
func (p *plan) getLastSlot() uint64 { return p.checkpoint.Slot + uint64(len(p.prepared)) }

// getDigest takes a slot above the plan's checkpoint and at most getLastSlot.
func (p *plan) getDigest(slot uint64) schema.Hash {
	if prepared := p.prepared[slot-p.checkpoint.Slot-1]; prepared != nil {
		return prepared.Digest
	}
	return nullDigest
}

// assembleNewView starts the view once the leader has a quorum of view changes whose payloads it
// holds. A faulty member therefore cannot block the view with a certificate for a lost payload,
// and correct members need not keep the payloads of all earlier views.
//
// A reservation has no proof, and one beyond the Window would leave no room for fresh proposals. A view change
// with such a reservation is therefore used only if the others are no quorum a round trip after the view's start.
func (c *Core) assembleNewView() {
	var usable, excessive []ViewChange
	for _, viewChange := range c.view.collected {
		switch {
		case !c.holdsPayloads(viewChange):
		case c.hasExcessiveReservation(viewChange):
			excessive = append(excessive, *viewChange)
		default:
			usable = append(usable, *viewChange)
		}
	}
	if len(excessive) > 0 && c.clock-c.monitor.enteredAt >= c.QuorumRoundTripTime() {
		usable = append(usable, excessive...)
	}
	if len(usable) < c.quorumSize {
		return
	}
	newView := &NewView{ViewChanges: usable[:c.quorumSize]}
	newView.Vote = *c.signVote(PhaseNewView, 0, newView.HashBody())
	c.persistVote(&newViewRecord{*newView}, &newView.Vote)
	c.activateView(newView, computePlan(newView.ViewChanges))
	c.advanceSlots()
}

// hasExcessiveReservation reports whether viewChange reserves a slot above the Window and above all that this member has prepared.
func (c *Core) hasExcessiveReservation(viewChange *ViewChange) bool {
	lastSlot := max(c.checkpoint.Slot+uint64(c.config.Window), c.view.viewChange.getLastSlot()+1)
	return len(viewChange.listCertificates()) < len(viewChange.Prepared) && viewChange.getLastSlot() > lastSlot
}

// handleNewView verifies only the checkpoint and the certificates that the plan selects. A forged
// one that is not selected has no more effect than its omission, which a faulty member is free to choose.
func (c *Core) handleNewView(newView *NewView) error {
	if view := newView.Vote.View; view < c.view.number || (view == c.view.number && c.view.isActive) {
		return nil
	}
	if err := c.verifyNewView(newView); err != nil {
		return err
	}
	p := computePlan(newView.ViewChanges)
	for _, prepared := range p.prepared {
		if prepared == nil {
			continue
		}
		if err := c.verifyCertificate(prepared, PhasePrepare); err != nil {
			return err
		}
	}
	if err := c.learnCheckpoint(p.checkpoint); err != nil {
		return err
	}
	c.appendRecord(&newViewRecord{*newView})
	c.activateView(newView, p)
	c.advanceSlots()
	return nil
}

func (c *Core) verifyNewView(newView *NewView) error {
	vote := &newView.Vote
	if err := c.checkStatement(&vote.Statement, PhaseNewView); err != nil {
		return err
	}
	if vote.Member != c.getLeader(vote.View).ID || vote.Digest != newView.HashBody() {
		return fmt.Errorf("new view %d is not signed by its leader for its own content", vote.View)
	}
	if len(newView.ViewChanges) != c.quorumSize {
		return fmt.Errorf("new view %d has %d view changes, expected %d", vote.View, len(newView.ViewChanges), c.quorumSize)
	}
	if err := c.verifyVote(vote); err != nil {
		return err
	}
	for i := range newView.ViewChanges {
		member := newView.ViewChanges[i].Vote.Member
		if slices.ContainsFunc(newView.ViewChanges[:i], func(v ViewChange) bool { return v.Vote.Member == member }) {
			return fmt.Errorf("new view %d has two view changes of member %d", vote.View, member)
		}
		if err := c.verifyViewChange(&newView.ViewChanges[i], vote.View); err != nil {
			return err
		}
	}
	return nil
}

// activateView requires this member's checkpoint to be at least the plan's.
func (c *Core) activateView(newView *NewView, p plan) {
	c.enterView(viewState{number: newView.Vote.View, isActive: true, newView: newView, plan: p})
	c.getSlot(p.getLastSlot()) // allocates the carried-over slots
	for _, s := range c.slots {
		c.prunePayloads(s)
	}
}
