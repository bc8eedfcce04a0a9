package pbft

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// RoundTripTime returns the smoothed round-trip time to member, if it has been measured. A faulty
// member controls its own figure.
func (c *Core) RoundTripTime(member schema.MemberID) (roundTripTime time.Duration, ok bool) {
	p := c.findPeer(member)
	if p == nil {
		return 0, false
	}
	return p.roundTripTime, p.hasRoundTripTime || p == c.self
}

// QuorumRoundTripTime returns the time within which a quorum answers. Faulty members can raise it no
// higher than the slowest correct one's, and it is capped for when they are needed to make up the count.
func (c *Core) QuorumRoundTripTime() time.Duration {
	return c.selectQuorumTime(func(p *peer) time.Duration { return p.roundTripTime })
}

// MinQuorumRoundTripTime is the part of QuorumRoundTripTime that is due to distance, and not to load.
func (c *Core) MinQuorumRoundTripTime() time.Duration {
	return c.selectQuorumTime(func(p *peer) time.Duration { return p.minRoundTripTime })
}

func (c *Core) selectQuorumTime(getTime func(*peer) time.Duration) time.Duration {
	var buffer [schema.MaxMembers]time.Duration
	roundTrips := buffer[:1] // this member's own
	for _, p := range c.peers {
		if p.hasRoundTripTime {
			roundTrips = append(roundTrips, getTime(p))
		}
	}
	slices.Sort(roundTrips)
	return min(roundTrips[min(len(roundTrips), c.quorumSize)-1], 2*c.config.Timeout)
}

func (c *Core) handleEcho(sender *peer, echo *Echo) {
	sample := c.now - echo.SentAt
	if sample < 0 || sample > c.config.MaxTimeout {
		return // the Status was sent before a restart or a pause
	}
	if !sender.hasRoundTripTime {
		sender.roundTripTime, sender.minRoundTripTime, sender.hasRoundTripTime = sample, sample, true
	}
	sender.roundTripTime += (sample - sender.roundTripTime) / 8
	sender.minRoundTripTime = min(sample, sender.minRoundTripTime+(sample-sender.minRoundTripTime)/4096)
}

func (c *Core) refillBudgets() {
	for _, p := range c.peers {
		p.statusBudget, p.payloadBudget, p.requestCount = 2, maxPayloadReplies, 0
	}
}

func (c *Core) broadcastStatus() {
	status := Status{View: c.view.number, Active: c.view.isActive, Checkpoint: c.checkpoint.Slot, SentAt: c.now}
	if c.self.complaint.isCountable() {
		status.Complaint = &c.self.complaint.Vote
	}
	status.Slots = make([]SlotFlags, len(c.slots))
	for _, p := range c.peers {
		if p == c.self {
			continue
		}
		for i, s := range c.slots {
			status.Slots[i] = s.computeFlags(p, c.view.number)
		}
		c.sendMessage(p, &status)
	}
}

func (s *slot) computeFlags(p *peer, view uint64) (flags SlotFlags) {
	if s.prepares[p.index].isInView(view) {
		flags |= HasPrepare
	}
	if s.commits[p.index].isInView(view) {
		flags |= HasCommit
	}
	if s.decision != nil {
		flags |= HasDecision
	}
	return flags
}

func (c *Core) handleStatus(sender *peer, status *Status) error {
	switch complaint := status.Complaint; {
	case complaint == nil:
		sender.complaint, sender.advanceComplaint = ballot{}, ballot{}
	case complaint.Member != sender.ID:
		return fmt.Errorf("status holds a complaint of member %d, expected the sender's", complaint.Member)
	case complaint.View == status.View+1:
		sender.advanceComplaint, sender.advanceComplaintAt = ballot{*complaint, ballotUnverified}, c.clock
		return nil // the sender's ordinary Status follows
	default:
		sender.complaint, sender.complaintAt = ballot{*complaint, ballotUnverified}, c.clock
	}
	if sender.statusBudget > 0 {
		sender.statusBudget--
		c.sendMessage(sender, &Echo{status.SentAt})
		c.retransmitView(sender, status)
		c.retransmitSlots(sender, status)
	}
	if status.Complaint != nil {
		c.countComplaints()
	}
	return nil
}

// retransmitView sends what the peer needs to reach this member's view, or to start it.
func (c *Core) retransmitView(to *peer, status *Status) {
	view := &c.view
	if status.View > view.number || (status.View == view.number && status.Active) {
		return
	}
	if view.newView != nil && c.isReleased(&view.newView.Vote) {
		c.sendMessage(to, view.newView)
	}
	if view.isActive {
		return
	}
	if status.View < view.number {
		c.sendMessage(to, view.complaints)
	}
	if to == c.getLeader(view.number) && c.isReleased(&view.viewChange.Vote) {
		c.sendMessage(to, view.viewChange)
	}
}

// retransmitSlots sends the checkpoint, decisions and votes that the peer has lacked for a status
// interval. It sends no payload: the peer requests one when a vote shows that it is missing.
func (c *Core) retransmitSlots(to *peer, status *Status) {
	if status.Checkpoint < to.expectedCheckpoint && len(c.checkpoint.Proof) > 0 {
		c.sendMessage(to, &c.checkpoint)
	}
	to.expectedCheckpoint = c.checkpoint.Slot
	for _, s := range c.slots {
		if s.number <= status.Checkpoint || c.clock-s.updatedAt < c.config.StatusInterval {
			continue
		}
		var flags SlotFlags
		if offset := s.number - status.Checkpoint - 1; offset < uint64(len(status.Slots)) {
			flags = status.Slots[offset]
		}
		switch {
		case flags&HasDecision != 0:
		case s.decision != nil:
			c.sendMessage(to, s.decision)
		default:
			if prepare := &s.prepares[c.self.index]; flags&HasPrepare == 0 && prepare.isInView(status.View) {
				c.sendMessage(to, &prepare.Vote)
			}
			if commit := &s.commits[c.self.index]; flags&HasCommit == 0 && commit.isInView(status.View) {
				c.sendMessage(to, &commit.Vote)
			}
		}
	}
}
