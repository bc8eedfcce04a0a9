package issuer

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/schema"
)

// A coordinatorLane groups tasks into batches and decides when each batch gets a session.
type coordinatorLane struct {
	*coordinator
	*laneLimits
	laneID  Lane
	members []*peerLane // of the active sharing, in ascending order

	waiterCount int
	unavailable []*task
	ready       [kindCount][]*task
	batches     []*batch // oldest first
	earlyJobs   []earlyJob

	poolSize int
	// quota mirrors that of a signer that is in every session.
	quota                                      quota
	hedgeTimeout, earlyHedgeTimeout, roundTrip time.Duration // as of the latest dispatch
	// hedgeCredit grows by one for each signature and each hedgeCreditInterval up to creditedUntil,
	// and shrinks by hedgeCost for each hedged target. It keeps hedges from multiplying the work of a
	// cluster that is slow because it is overloaded.
	hedgeCredit   int
	creditedUntil time.Duration

	dispatchScheduled, tickScheduled bool
	// timer measures what ready targets wait for.
	timer statetimer.Timer
}

// A batch is tasks that are signed together, in as many sessions as it takes.
type batch struct {
	tasks         []*task
	sessions      []*session // that may yet succeed
	attemptCount  int
	lastAttemptAt time.Duration
	isSigned      bool // by one of its sessions
}

func isFinished(pending *task) bool { return pending.finished }

func (l *coordinatorLane) isBusy() bool {
	return l.laneID != InteractiveLane && l.waiterCount >= busyTargetCount
}

func (l *coordinatorLane) countReady() int { return len(l.ready[Head]) + len(l.ready[Certificate]) }

func (l *coordinatorLane) getMaxHedgeCredit() int { return 2 * l.window * hedgeCost }

func (l *coordinatorLane) addHedgeCredit(credit int) {
	l.hedgeCredit = min(l.hedgeCredit+credit, l.getMaxHedgeCredit())
}

func (l *coordinatorLane) findMember(id schema.MemberID) *peerLane {
	for _, member := range l.members {
		if member.id == id {
			return member
		}
	}
	return nil
}

func (l *coordinatorLane) enqueueTask(pending *task) {
	queue := &l.unavailable
	if l.config.IsAvailable(pending.target) {
		queue = &l.ready[pending.target.Kind]
	}
	if len(*queue) >= 2*l.maxWaiters { // at least half have timed out
		*queue = slices.DeleteFunc(*queue, isFinished)
	}
	if !pending.finished {
		*queue = append(*queue, pending)
	}
}

// scheduleDispatch defers dispatch, so that the calls of one turn of the loop share a batch.
func (l *coordinatorLane) scheduleDispatch() { l.dispatchAfter(0, &l.dispatchScheduled) }

func (l *coordinatorLane) dispatchAfter(delay time.Duration, scheduled *bool) {
	if *scheduled {
		return
	}
	*scheduled = true
	l.config.Scheduler.After(delay, func() {
		*scheduled = false
		l.dispatch()
	})
}

// dispatch applies the timeouts, starts the sessions that are due and refills the pools.
func (l *coordinatorLane) dispatch() {
	if len(l.members) == 0 {
		return
	}
	now := l.config.Scheduler.Now()
	l.hedgeTimeout, l.earlyHedgeTimeout, l.roundTrip = l.computeHedgeTimeouts(now)
	l.addHedgeCredit(int(now/hedgeCreditInterval - l.creditedUntil/hedgeCreditInterval))
	l.creditedUntil = now
	l.expireSessions(now)
	l.startEarlyJobs()
	l.detectStalls(now)

	targetCount := 0
	l.batches = slices.DeleteFunc(l.batches, func(b *batch) bool {
		b.tasks = slices.DeleteFunc(b.tasks, isFinished)
		targetCount += len(b.tasks)
		return len(b.tasks) == 0
	})
	for _, b := range l.batches {
		l.retryBatch(now, b)
	}
	// While other sessions keep the signers busy, a few targets wait for more.
	limit := statetimer.Idle
	for l.countReady() > 0 && (l.laneID == InteractiveLane || targetCount < busyTargetCount || l.countReady() >= busyTargetCount/2) {
		if targetCount >= l.window {
			limit = "window_limit"
			break
		}
		startedCount := l.startBatch(now)
		if startedCount == 0 {
			limit = "commitments"
			break
		}
		targetCount += startedCount
	}
	l.timer.Set(now, limit)

	l.refillPools(now)
	// A task can outlive its waiters in this lane, if a call in a lesser lane shares it.
	if l.waiterCount+targetCount+l.countReady() > 0 {
		l.dispatchAfter(tickInterval, &l.tickScheduled)
	}
}

// startBatch starts a batch of ready tasks and returns their number. Heads go
// first: there are few, and many receipts wait for each.
func (l *coordinatorLane) startBatch(now time.Duration) int {
	count := min(l.countReady(), l.window, MaxBatchSize)
	if !l.isBusy() {
		count = min(count, smallBatchSize)
	}
	if count == 0 {
		return 0
	}
	signers := l.selectSigners(now, min(count, l.poolSize/2), false, func(*peerLane) bool { return false })
	if signers == nil {
		return 0
	}
	for _, member := range signers {
		count = min(count, member.pool.count)
	}
	b := &batch{}
	for _, kind := range []Kind{Head, Certificate} {
		for queue := &l.ready[kind]; len(*queue) > 0 && len(b.tasks) < count; *queue = (*queue)[1:] {
			if pending := (*queue)[0]; !pending.finished {
				b.tasks = append(b.tasks, pending)
			}
			(*queue)[0] = nil
		}
	}
	if len(b.tasks) > 0 {
		l.batches = append(l.batches, b)
		l.startSession(now, b, signers)
	}
	return len(b.tasks)
}

// retryBatch starts another session for b if each of its sessions has failed, is overdue or awaits a stalled signer.
func (l *coordinatorLane) retryBatch(now time.Duration, b *batch) {
	b.sessions = slices.DeleteFunc(b.sessions, func(s *session) bool { return s.failed })
	isPresumedLost := true
	for _, s := range b.sessions {
		if !l.needsCompetitor(now, s) {
			return
		}
		isPresumedLost = isPresumedLost && l.isPresumedLost(now, s)
	}
	isHedge := len(b.sessions) > 0
	if isHedge && l.hedgeCredit < hedgeCost*len(b.tasks) {
		return
	}
	// Each faulty member can spoil one session. Further failures have another cause, so back off.
	excessCount := b.attemptCount - (len(l.members) - int(l.sharing.group.Threshold)) - 1
	if excessCount > 0 && now-b.lastAttemptAt < min(tickInterval<<min(excessCount, 8), maxRetryDelay) {
		return
	}
	// A competitor with a stalled signer would only add work.
	signers := l.selectSigners(now, len(b.tasks), !l.config.IsAvailable(b.tasks[0].target), func(member *peerLane) bool {
		return member.isStalled && !isPresumedLost ||
			slices.ContainsFunc(member.unanswered, func(s *session) bool { return s.batch == b && l.isOverdue(now, s, member) })
	})
	if signers == nil {
		return
	}
	if isHedge {
		l.hedgeCredit -= hedgeCost * len(b.tasks)
	}
	l.stats.Retries++
	l.startSession(now, b, signers)
}

// finishBatch charges the members that the sessions of b still await, now that one has succeeded.
func (l *coordinatorLane) finishBatch(b *batch) {
	for _, s := range b.sessions {
		for _, member := range s.signers {
			if slices.Contains(member.unanswered, s) {
				l.recordLateness(l.config.Scheduler.Now(), s, member)
			}
		}
	}
	b.isSigned = true
}

// expireSessions gives up on the responses that are more than sessionTimeout late.
func (l *coordinatorLane) expireSessions(now time.Duration) {
	for _, member := range l.members {
		for len(member.unanswered) > 0 && now-member.unanswered[0].startedAt > sessionTimeout {
			member.penalty.record(now, sessionTimeout)
			l.failSigner(member.unanswered[0], member)
		}
	}
}
