// Package leadermonitor decides when a member complains about a leader that is slow or censors.
//
// A request has a deadline for its proposal, and a later one for its decision. Time during which some
// request is past either is lateness, and a leader that has used up its budget of lateness gets a complaint.
// Nothing here performs I/O or reads a clock.
//
// Invariant: the deadline derives only from this member's own queue and from steps that do not wait
// for the leader, so a leader cannot extend it by being slow.
package leadermonitor

import (
	"slices"
	"time"
)

// TickInterval is the time between calls of Tick on a member that has processor time.
const TickInterval = 10 * time.Millisecond

const (
	// deadlineMargin covers batching, verification and the resolution of Tick.
	deadlineMargin = 25 * time.Millisecond
	// minDeadline, of a decision, keeps scheduling noise from replacing leaders.
	minDeadline = 75 * time.Millisecond
	// queuedRequestAllowance is what each request in the member's own queue adds to the deadline.
	queuedRequestAllowance = 250 * time.Microsecond
	// A request in transit waits for processors at other members. It adds transitAllowance to the deadline of decisions, up to
	// two thirds of a round trip in all. Two liars need only one false complaint. See journal/latency-at-peak-churn.md.
	transitAllowance = 150 * time.Microsecond
	// A proposal takes two deliveries and a write, and the votes on it two of each. These are how many of
	// them may be as slow as the member's slowest recent step. See journal/leader-monitor.md.
	slowProposalStepCount, slowVotingStepCount = 3, 2
	// Before a member counts a request as proposed, the leader and that member have verified it in turn.
	verificationCount = 2
	// maxStepDuration caps the remembered duration of a step. A longer pause restarts the timers.
	maxStepDuration = 250 * time.Millisecond
	// stepDecayTime is the time constant with which a slow step is forgotten while requests wait.
	stepDecayTime = 500 * time.Millisecond
	// The budget is one proposal deadline, or budgetStepCount slow steps if that is more.
	budgetStepCount = 10
	// budgetRefillTime refills the budget. The rate must be well below 1% of
	// elapsed time, or a leader could spend it on the 99th percentile.
	budgetRefillTime = 30 * time.Second
	// complaintDuration is how long a complaint stands, so that those of other members can join it.
	complaintDuration = time.Second
	// Each view change beyond f doubles the deadline, up to maxDoublings, because f+1 leaders include
	// a correct one. One view change is forgotten every backoffDecayTime.
	maxDoublings     = 6
	backoffDecayTime = 10 * time.Second
)

// Conditions are a member's measurements at one Tick.
type Conditions struct {
	Now time.Duration
	// WaitingSince is when the oldest undecided request arrived, or Now if there is none.
	WaitingSince time.Duration
	// UnproposedDuration is the longest that a watched request has awaited its proposal, or zero.
	UnproposedDuration time.Duration
	// OwnUnproposedDuration is the same for the member's own requests, which under load are not watched.
	OwnUnproposedDuration time.Duration
	// IsLeaderSilent says that the leader has sent no message for much longer than the members' machines usually pause.
	IsLeaderSilent bool
	// RoundTrip is the time within which a quorum answers.
	RoundTrip time.Duration
	// WriteDuration is how long the member's current write of votes has taken, or zero.
	WriteDuration time.Duration
	// VerificationDuration is how long the member has been verifying the requests of a proposal, or zero.
	VerificationDuration time.Duration
	// CommittedSlot is that of the member's committed head.
	CommittedSlot uint64
	// QueueLength is the number of requests that wait at this member. The caller bounds it.
	QueueLength int
	// IsLoadLight says that the member would keep up with its requests if the leader did.
	IsLoadLight bool
	// TransitCount is the number of its further requests, which distance keeps in progress.
	TransitCount int
	// MaySendBundles says that the leader may wait up to 5/4 of a round trip, until all members hold those requests.
	MaySendBundles bool
	// MaxIdleDuration is the time after a decision at which the next, if only a heartbeat, is due.
	MaxIdleDuration time.Duration
	// MaxFaulty is f.
	MaxFaulty int
	// IsCatchingUp says that the member may have missed decisions.
	IsCatchingUp bool
}

// A Monitor times the leaders for one member. The zero value is ready to use.
type Monitor struct {
	now                        time.Duration
	proposalDeadline, deadline time.Duration
	// ownProposalDeadline is proposalDeadline for the result of measureQueue.
	ownProposalDeadline time.Duration
	// restartedAt is the earliest time from which a request is timed.
	restartedAt time.Duration
	// isTimedFromEntry says that EnterView has set restartedAt.
	isTimedFromEntry bool
	lastDecisionAt   time.Duration
	uncommitted      []decision
	// headAwaitedSince is when a head last committed, or no decided slot awaited one.
	headAwaitedSince time.Duration
	// excusedUntil is like restartedAt, and advances only while isCommitStalled.
	excusedUntil time.Duration
	// slowestStep is the decaying maximum of measureStep, and slowestVerification that of VerificationDuration under load.
	slowestStep, slowestVerification time.Duration
	// queueLength is the result of measureQueue, and unproposedSince the arrival of the oldest own request without a proposal.
	queueLength     int
	unproposedSince time.Duration
	// lateness is the used fraction of the budget.
	lateness float64
	// enteredAt is when the view began, and inheritsBudget says that its leader shares the budget of its predecessor.
	enteredAt      time.Duration
	inheritsBudget bool

	viewChangeCount int
	backoffDecayAt  time.Duration
	// decidedViewChangeCount is viewChangeCount at the last decision.
	decidedViewChangeCount int

	// conditions is the argument of the last Tick, and lateSince the start of the current period of lateness.
	conditions Conditions
	lateSince  time.Duration

	complaintReason string
	complaintEnd    time.Duration
}

type decision struct {
	slot uint64
	time time.Duration
	// priorStep and priorExcusedUntil are slowestStep and excusedUntil at time.
	priorStep, priorExcusedUntil time.Duration
}

// Tick updates the deadline and the lateness. Call it every TickInterval, also during a view change.
func (m *Monitor) Tick(c Conditions) {
	elapsed, hasCommitted := c.Now-m.now, c.CommittedSlot != m.conditions.CommittedSlot
	m.now, m.conditions = c.Now, c
	if elapsed > maxStepDuration {
		m.RestartTimers(c.Now)
		elapsed = 0
	}
	if c.Now >= m.backoffDecayAt {
		m.viewChangeCount, m.backoffDecayAt = max(0, m.viewChangeCount-1), c.Now+backoffDecayTime
	}
	m.viewChangeCount = min(m.viewChangeCount, c.MaxFaulty+maxDoublings)
	m.updateDeadline(c, elapsed)
	if hasCommitted || len(m.uncommitted) == 0 {
		m.headAwaitedSince = c.Now
	}
	// The deadline covers such a stall only while it lasts, and the requests that it has delayed are decided after that.
	if m.isCommitStalled() {
		m.excusedUntil = min(max(m.excusedUntil, c.WaitingSince)+elapsed, c.Now)
	}
	// By now the requests of the predecessor's stall are decided, so a budget of its own lets the successor add nothing to them.
	if m.inheritsBudget && c.Now > m.enteredAt+2*m.deadline && c.Now >= m.complaintEnd {
		m.inheritsBudget, m.lateness = false, 0
	}

	if !c.IsCatchingUp && !c.MaySendBundles && m.hasStoppedProposing(c) {
		m.lateness = 1
		m.ReportFault(c.Now, "it has stopped proposing")
		return
	}
	if c.IsCatchingUp || !m.isLeaderLate(c) {
		m.lateSince = c.Now
		m.lateness = max(0, m.lateness-float64(elapsed)/float64(budgetRefillTime))
		return
	}
	m.lateness = min(1, m.lateness+float64(elapsed)/float64(m.computeBudget(m.proposalDeadline)))
	if m.lateness == 1 {
		m.ReportFault(c.Now, "its decisions are late")
	}
}

// isCommitStalled reports whether decided slots wait, and no head has committed for longer than any remembered step.
func (m *Monitor) isCommitStalled() bool {
	return m.now-m.headAwaitedSince > m.conditions.RoundTrip+maxStepDuration
}

// getTimedDuration returns the most that any request counts as having waited.
func (m *Monitor) getTimedDuration() time.Duration { return m.now - max(m.restartedAt, m.excusedUntil) }

func (m *Monitor) computeBudget(proposalDeadline time.Duration) time.Duration {
	return max(proposalDeadline, budgetStepCount*m.slowestStep)
}

// hasStoppedProposing judges the member's own requests. Under load a correct leader's proposals are often a little late, so only
// a delay that uses the whole budget at once counts. A successor has verified the requests of a stall, and gets only what is left for those.
func (m *Monitor) hasStoppedProposing(c Conditions) bool {
	budget := m.computeBudget(m.ownProposalDeadline)
	switch {
	case c.IsLeaderSilent: // The budget stands for slow steps, in which a leader still sends messages.
		budget = 0
	case m.inheritsBudget && c.Now-c.OwnUnproposedDuration < m.enteredAt:
		budget = time.Duration((1 - m.lateness) * float64(budget))
	}
	return min(c.OwnUnproposedDuration, m.getTimedDuration()) > m.ownProposalDeadline+budget
}

// updateDeadline allows for the four message delays and three writes from forwarding to decision.
func (m *Monitor) updateDeadline(c Conditions, elapsed time.Duration) {
	if c.WaitingSince < c.Now { // an idle cluster says nothing about its disks
		decay := float64(elapsed) / float64(stepDecayTime)
		m.slowestStep -= time.Duration(float64(m.slowestStep) * decay)
		m.slowestVerification -= time.Duration(float64(m.slowestVerification) * decay)
	}
	m.slowestVerification = max(m.slowestVerification, min(c.VerificationDuration, maxStepDuration))
	if c.IsLoadLight { // Only a leader's padding would take long to verify.
		m.slowestVerification = 0
	}
	step := m.measureStep(c, elapsed)
	m.slowestStep = max(m.slowestStep, min(step, maxStepDuration))
	step = max(step, m.slowestStep)
	proposalTime := c.RoundTrip + slowProposalStepCount*step + time.Duration(c.QueueLength)*queuedRequestAllowance + deadlineMargin
	proposalTime += verificationCount * m.slowestVerification
	votingTime := c.RoundTrip + slowVotingStepCount*step
	ownProposalTime := max(proposalTime-time.Duration(c.QueueLength-m.measureQueue(c))*queuedRequestAllowance, minDeadline-votingTime)
	proposalTime = max(proposalTime, minDeadline-votingTime)
	votingTime += min(time.Duration(c.TransitCount)*transitAllowance, c.RoundTrip*2/3)
	if c.MaySendBundles { // which hold no watched request
		votingTime += c.RoundTrip * 5 / 4
	}
	doublingCount := max(0, m.viewChangeCount-c.MaxFaulty)
	m.proposalDeadline, m.deadline = proposalTime<<doublingCount, (proposalTime+votingTime)<<doublingCount
	m.ownProposalDeadline = ownProposalTime << doublingCount
}

// measureQueue omits the requests that arrive at a light load while the oldest still awaits its proposal. They do not delay
// it, and at 2,000 a second they would extend a stalling leader's time as fast as it passes.
func (m *Monitor) measureQueue(c Conditions) int {
	unproposedSince := c.Now - c.OwnUnproposedDuration
	if !c.IsLoadLight || unproposedSince != m.unproposedSince || c.QueueLength < m.queueLength {
		m.queueLength, m.unproposedSince = c.QueueLength, unproposedSince
	}
	return m.queueLength
}

// measureStep returns the duration of the slowest current step that needs no leader: a write, a turn
// of the event loop, or the execution and cosigning of a decided slot.
func (m *Monitor) measureStep(c Conditions, elapsed time.Duration) time.Duration {
	step := max(c.WriteDuration, elapsed-TickInterval)
	m.uncommitted = slices.DeleteFunc(m.uncommitted, func(d decision) bool { return d.slot <= c.CommittedSlot })
	if len(m.uncommitted) > 0 {
		step = max(step, c.Now-max(m.uncommitted[0].time, m.restartedAt)-c.RoundTrip)
	}
	return step
}

// GetDeadline returns the time within which a correct leader has a request decided.
func (m *Monitor) GetDeadline() time.Duration { return m.deadline }

// GetProposalDeadline returns the time within which a correct leader usually has a request proposed.
func (m *Monitor) GetProposalDeadline() time.Duration { return m.proposalDeadline }

func (m *Monitor) isLeaderLate(c Conditions) bool {
	heartbeatDueAt := max(m.lastDecisionAt, m.restartedAt) + c.MaxIdleDuration
	undecidedDuration, timedDuration := c.Now-min(c.WaitingSince, heartbeatDueAt), m.getTimedDuration()
	return min(c.UnproposedDuration, timedDuration) > m.proposalDeadline || min(undecidedDuration, timedDuration) > m.deadline
}

// ObserveDecision notes that slot was decided at now.
func (m *Monitor) ObserveDecision(now time.Duration, slot uint64) {
	m.lastDecisionAt, m.uncommitted = now, append(m.uncommitted, decision{slot, now, m.slowestStep, m.excusedUntil})
	m.decidedViewChangeCount = m.viewChangeCount
}

// DiscountExecution takes the time since the decision of slot, which has just been executed, out of the deadline.
// It is for a slot with much waste, whose execution time the leader chooses.
func (m *Monitor) DiscountExecution(now time.Duration, slot uint64) {
	index := slices.IndexFunc(m.uncommitted, func(d decision) bool { return d.slot == slot })
	if index < 0 {
		return
	}
	m.slowestStep, m.slowestVerification = min(m.slowestStep, m.uncommitted[index].priorStep), 0
	m.excusedUntil, m.headAwaitedSince = m.uncommitted[index].priorExcusedUntil, now
	for i := range m.uncommitted {
		d := &m.uncommitted[i]
		d.time, d.priorStep, d.priorExcusedUntil = now, min(d.priorStep, m.slowestStep), min(d.priorExcusedUntil, m.excusedUntil)
	}
}

// RestartTimers times every waiting request from start, because no leader could have decided it earlier.
func (m *Monitor) RestartTimers(start time.Duration) {
	m.restartedAt, m.isTimedFromEntry = start, false
}

// EnterView starts to time the leader of view. The first f leaders in quick succession may collude, so they
// share one budget, and each later one gets its own. View 0 starts an epoch, which discards the slots that
// were decided behind its boundary.
func (m *Monitor) EnterView(now time.Duration, view uint64) {
	m.RestartTimers(now + m.conditions.RoundTrip/2) // by then the other members have entered it
	m.complaintEnd, m.isTimedFromEntry = 0, true
	if view == 0 {
		m.uncommitted = nil
	} else {
		m.viewChangeCount, m.backoffDecayAt = m.viewChangeCount+1, now+backoffDecayTime
	}
	m.enteredAt, m.inheritsBudget = now, view != 0 && m.viewChangeCount < m.conditions.MaxFaulty
	if !m.inheritsBudget {
		m.lateness = 0
	}
}

// UndoBackoff forgets the view changes since the last decision, which the absence of a member explains.
func (m *Monitor) UndoBackoff(now time.Duration) {
	m.viewChangeCount = min(m.viewChangeCount, m.decidedViewChangeCount)
	m.RestartTimers(now)
}

// ObserveEntryDelay replaces the half round trip that EnterView allows for the other members to enter the view.
func (m *Monitor) ObserveEntryDelay(delay time.Duration) {
	if m.isTimedFromEntry && m.inheritsBudget {
		m.restartedAt = m.enteredAt + delay
	}
}

// ReportFault starts a complaint, or extends it.
func (m *Monitor) ReportFault(now time.Duration, reason string) {
	m.complaintReason, m.complaintEnd = reason, now+complaintDuration
}

// GetComplaint returns the reason for which the member complains about the leader, if it does.
func (m *Monitor) GetComplaint() (reason string, isComplaining bool) {
	return m.complaintReason, m.now < m.complaintEnd
}
