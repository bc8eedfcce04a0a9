package pbft

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// silenceDecayIntervals is the time constant, in status intervals, with which a silence is forgotten.
const silenceDecayIntervals = 100

// A monitor decides when to complain about the leader. It affects liveness only.
type monitor struct {
	// timeout is Config.Timeout after backoff.
	timeout time.Duration
	// viewChangeCount counts the view changes since a leader last performed well.
	viewChangeCount int
	// decidedTimeout and decidedViewChangeCount are those two at the last decision.
	decidedTimeout         time.Duration
	decidedViewChangeCount int
	// isSuspected holds the replica's complaint.
	isSuspected bool

	enteredAt time.Duration
	// progressAt is when the last slot was delivered, or when nothing was pending.
	progressAt time.Duration
	// isolatedAt and connectedAt are when hearsQuorum was last false and true.
	isolatedAt, connectedAt time.Duration
	// healthySince is when the leader last used more than half of the next lower timeout.
	healthySince time.Duration
	// longestSilence is the decaying maximum of the time between two messages of any peer. It shows how long the
	// machines and links of this cluster pause. A faulty member can raise it, which only disables two shortcuts.
	longestSilence time.Duration
}

func newMonitor(timeout time.Duration) monitor {
	return monitor{timeout: timeout, decidedTimeout: timeout}
}

// Complain makes this member complain about the leader from the next Tick on, until
// WithdrawComplaint is called or the view ends.
func (c *Core) Complain() { c.monitor.isSuspected = true }

// WithdrawComplaint undoes Complain.
func (c *Core) WithdrawComplaint() { c.monitor.isSuspected = false }

// ReportPeerDown treats member as silent until its next message, without waiting for the timeout.
func (c *Core) ReportPeerDown(member schema.MemberID) {
	if p := c.findPeer(member); p != nil {
		p.isConnected, p.isReportedDown = false, true
	}
}

// Timeout returns Config.Timeout after backoff. The replica can scale its own timers by it.
func (c *Core) Timeout() time.Duration { return c.monitor.timeout }

// EstimateEntryDelay returns how much later than this member the others have entered the view, which its leader must wait for.
// That is at most half a round trip, since this member relays the complaints. It omits the replaced leader, which may be silent.
func (c *Core) EstimateEntryDelay() (delay time.Duration) {
	maxDelay := c.QuorumRoundTripTime() / 2
	for _, p := range c.peers {
		switch {
		case p == c.self || p == c.getLeader(c.view.number) || c.view.number > 0 && p == c.getLeader(c.view.number-1):
		case c.view.number == 0 || p.enteredView != c.view.number:
			return maxDelay
		default:
			delay = max(delay, p.enteredAt-c.monitor.enteredAt)
		}
	}
	return min(delay, maxDelay)
}

func (c *Core) observeMessage(sender *peer) {
	if silence := c.clock - sender.heardAt; sender.isConnected && silence < c.config.Timeout {
		c.monitor.longestSilence = max(c.monitor.longestSilence, silence)
	} else {
		c.undoBackoff(sender)
	}
	sender.isConnected, sender.isReportedDown, sender.heardAt = true, false, c.clock
}

// undoBackoff runs when an absent member returns. The views since the last decision may have failed for lack of its vote, and
// faulty leaders must not keep the timeout that those have doubled. A faulty member can repeat this only after a decision.
func (c *Core) undoBackoff(returned *peer) {
	m := &c.monitor
	if m.timeout <= m.decidedTimeout || returned.hasUndoneBackoff {
		return
	}
	m.timeout, m.viewChangeCount, m.progressAt = m.decidedTimeout, m.decidedViewChangeCount, c.clock
	returned.hasUndoneBackoff, c.ready.HasUndoneBackoff = true, true
}

func (c *Core) observeDecision() {
	m := &c.monitor
	m.progressAt, m.decidedTimeout, m.decidedViewChangeCount = c.clock, m.timeout, m.viewChangeCount
	for _, p := range c.peers {
		p.hasUndoneBackoff = false
	}
}

// getUsualSilence returns the longest time for which a running peer has recently been silent, or would be when idle.
func (c *Core) getUsualSilence() time.Duration {
	return max(c.config.StatusInterval, c.monitor.longestSilence)
}

// IsLeaderUnusuallySilent reports whether the leader has sent nothing for twice as long as any peer has recently.
func (c *Core) IsLeaderUnusuallySilent() bool {
	return !c.isLeader() && c.clock-c.getLeader(c.view.number).heardAt > 2*c.getUsualSilence()
}

func (c *Core) isSilent(p *peer) bool {
	return p != c.self && (p.isReportedDown || c.clock-p.heardAt >= c.monitor.timeout)
}

// hearsQuorum reports whether a view change could succeed. Without a quorum, complaints would
// only raise the backoff and slow down the recovery.
func (c *Core) hearsQuorum() bool {
	count := 0
	for _, p := range c.peers {
		if p == c.self || (p.isConnected && c.clock-p.heardAt < 2*c.monitor.timeout) {
			count++
		}
	}
	return count >= c.quorumSize
}

// IsIsolated reports whether this member hears no quorum, or did so recently that the leader's first
// Status may still be in flight. It then complains about no other member.
func (c *Core) IsIsolated() bool { return c.clock-c.monitor.isolatedAt < 2*c.config.StatusInterval }

// monitorLeader updates this member's complaint and reports whether it has changed.
func (c *Core) monitorLeader() bool {
	m := &c.monitor
	if c.hearsQuorum() {
		m.connectedAt = c.clock
	} else {
		m.isolatedAt, m.progressAt = c.clock, c.clock
	}
	if c.view.isActive && c.UndecidedCount() == 0 {
		m.progressAt = c.clock
	}
	c.reduceBackoff()

	reason := c.findComplaintReason()
	shouldComplain := reason != ""
	if shouldComplain == c.self.complaint.isCountable() {
		return false
	}
	c.self.complaint, c.self.advanceComplaint = ballot{}, ballot{}
	if shouldComplain {
		c.self.complaint = ballot{c.signComplaint(c.view.number), ballotValid}
		c.complainInAdvance()
		if !m.isSuspected {
			c.ready.Complaints = append(c.ready.Complaints, Complaint{c.Leader(), reason, m.timeout})
		}
	}
	return true
}

func (c *Core) signComplaint(view uint64) Vote {
	vote := Vote{Statement{Phase: PhaseComplaint, Epoch: c.config.Epoch, View: view}, Endorsement{Member: c.self.ID}}
	vote.Sign(c.config.Genesis, c.config.Signer)
	return vote
}

// complainInAdvance runs when this member starts to complain. If it would complain about the successor as soon as the view
// ends, it does so now, and both views end after one message delay. A member that ignores the message loses only that gain.
func (c *Core) complainInAdvance() {
	if c.IsIsolated() || c.monitor.viewChangeCount >= c.maxFaulty || !c.hasMissedStatus(c.getLeader(c.view.number+1)) {
		return
	}
	vote := c.signComplaint(c.view.number + 1)
	c.self.advanceComplaint, c.self.advanceComplaintAt = ballot{vote, ballotValid}, c.clock
	c.broadcastMessage(&Status{View: c.view.number, Active: c.view.isActive, Checkpoint: c.checkpoint.Slot, Complaint: &vote, SentAt: c.now})
}

func (c *Core) hasMissedStatus(p *peer) bool {
	return p != c.self && (p.isReportedDown || c.clock-p.heardAt > c.getUsualSilence()*5/4)
}

func (c *Core) isSkippedView() bool { return c.view.number < c.config.FirstView }

// findComplaintReason returns why this member complains about the leader, or "" if it does not.
func (c *Core) findComplaintReason() string {
	m, leader := &c.monitor, c.getLeader(c.view.number)
	switch {
	case leader == c.self && c.clock-m.connectedAt >= m.timeout: // The backups may still hear this leader.
		return "it hears no quorum"
	case c.IsIsolated():
		return ""
	case m.viewChangeCount >= len(c.peers) && c.clock-m.enteredAt < c.config.Timeout:
		return "" // Every member has been skipped, so do not rotate at network speed.
	case m.isSuspected:
		return "the replica suspects it"
	case leader.hasEquivocated:
		return "it has equivocated"
	case c.isSkippedView():
		return "the previous epoch has replaced it"
	case leader != c.self && leader.complaint.isInView(c.view.number): // Only it can see that its disk hangs or that it receives nothing.
		return "it has resigned"
	case c.isSilent(leader):
		return "it is disconnected or silent"
	case !c.view.isActive && m.viewChangeCount <= c.maxFaulty && c.hasMissedStatus(leader):
		// A successor that failed together with the leader has missed a Status by now. No pipeline is lost by skipping it.
		return "it has missed a status message during the view change"
	case c.clock-m.progressAt >= 2*m.timeout:
		return "a slot or the view change has taken twice the timeout"
	}
	return ""
}

// restartMonitor runs when a view ends. Up to f leaders in a row may be faulty, so only further
// view changes suggest that the timeout is too short.
func (c *Core) restartMonitor() {
	m := &c.monitor
	m.viewChangeCount++
	if m.viewChangeCount > c.maxFaulty {
		m.timeout = min(2*m.timeout, c.config.MaxTimeout)
	}
	m.isSuspected, m.enteredAt, m.healthySince = false, c.clock, c.clock
	c.self.complaint = ballot{}
}

// reduceBackoff halves the timeout once the leader has met the halved timeout with a margin of 2.
func (c *Core) reduceBackoff() {
	m := &c.monitor
	reduced := max(m.timeout/2, c.config.Timeout)
	leader := c.getLeader(c.view.number)
	isLeaderLate := leader != c.self && max(c.clock-leader.heardAt, leader.roundTripTime) > reduced/2
	if !c.view.isActive || isLeaderLate || c.clock-m.progressAt > reduced || m.isolatedAt == c.clock {
		m.healthySince = c.clock
	}
	if c.clock-m.healthySince > reduced {
		m.timeout, m.viewChangeCount, m.healthySince = reduced, 0, c.clock
	}
}
