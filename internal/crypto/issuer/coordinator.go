package issuer

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A coordinator turns calls to Sign into tasks, and hands the available ones to its lanes.
type coordinator struct {
	*Issuer
	tasks    map[Target]*task
	cache    boundedMap[Target, schema.Signature]
	peers    map[schema.MemberID]*peer
	sessions map[uint64]*session // those that await a response
	lanes    [LaneCount]*coordinatorLane
	// backlogCount targets await calls with isBacklog. It was busyTargetCount or more within quotaBurst before backlogUntil.
	backlogCount int
	backlogUntil time.Duration
	// ownProgress has the sizes of this replica's log in the last sessionTimeout, oldest first.
	ownProgress []progressRecord
}

// A task is a target that at least one call awaits.
type task struct {
	target   Target
	waiters  []*call
	lane     Lane // the greatest in which it was queued
	finished bool
}

// A call is one invocation of Sign.
type call struct {
	lane         *coordinatorLane
	isBacklog    bool // it has requested BulkLane, and has not overflowed into it
	done         func(Target, schema.Signature, error)
	tasks        []*task
	pendingCount int
}

func newCoordinator(issuer *Issuer) *coordinator {
	c := &coordinator{
		Issuer:   issuer,
		tasks:    map[Target]*task{},
		cache:    boundedMap[Target, schema.Signature]{capacity: cacheSize},
		peers:    map[schema.MemberID]*peer{},
		sessions: map[uint64]*session{},
	}
	for i := range c.lanes {
		c.lanes[i] = &coordinatorLane{coordinator: c, laneLimits: &limitsByLane[i], laneID: Lane(i)}
	}
	return c
}

// Sign obtains a signature for each target and calls done exactly once for each, on the loop and
// possibly before Sign returns. A target need not be available yet. Concurrent and recent calls for
// a target share one signature. After timeout, done gets ErrTimeout.
func (i *Issuer) Sign(targets []Target, lane Lane, timeout time.Duration, done func(Target, schema.Signature, error)) {
	c := i.coordinator
	call := &call{lane: c.selectLane(lane, len(targets)), isBacklog: lane == BulkLane, done: done}
	newCount := 0
	for _, target := range targets {
		if signature, found := c.cache.get(target); found {
			i.stats.CacheHits++
			done(target, signature, nil)
			continue
		}
		if c.tasks[target] == nil {
			newCount++
		}
		if err := c.addWaiter(target, call); err != nil {
			i.stats.Failures++
			done(target, schema.Signature{}, err)
		}
	}
	if lane == InteractiveLane {
		c.chargeDemand(call.lane.laneID, newCount)
	}
	if c.backlogCount >= busyTargetCount {
		c.backlogUntil = i.config.Scheduler.Now() + quotaBurst
	}
	if call.pendingCount > 0 {
		i.config.Scheduler.After(timeout, func() { c.expireCall(call) })
		call.lane.scheduleDispatch()
	}
}

func (c *coordinator) addWaiter(target Target, call *call) error {
	if err := target.validateFields(); err != nil {
		return err
	}
	lane := call.lane
	if lane.waiterCount >= lane.maxWaiters {
		return ErrOverloaded
	}
	pending := c.tasks[target]
	isNew := pending == nil
	if isNew {
		pending = &task{target: target}
		c.tasks[target] = pending
	}
	pending.waiters = append(pending.waiters, call)
	call.tasks = append(call.tasks, pending)
	call.pendingCount++
	lane.waiterCount++
	if call.isBacklog {
		c.backlogCount++
	}
	if isNew || lane.laneID > pending.lane {
		pending.lane = lane.laneID
		lane.enqueueTask(pending)
	}
	return nil
}

func (c *coordinator) expireCall(expired *call) {
	for _, pending := range expired.tasks {
		index := slices.Index(pending.waiters, expired)
		if index < 0 {
			continue
		}
		pending.waiters = slices.Delete(pending.waiters, index, index+1)
		if len(pending.waiters) == 0 {
			c.finishTask(pending, schema.Signature{}, ErrTimeout)
		}
		c.notifyWaiter(expired, pending.target, schema.Signature{}, ErrTimeout)
	}
	expired.lane.startEarlyJobs()
}

func (c *coordinator) finishTask(pending *task, signature schema.Signature, err error) {
	if pending.finished {
		return
	}
	pending.finished = true
	delete(c.tasks, pending.target)
	if err == nil {
		c.stats.Signatures++
		c.cache.put(pending.target, signature)
	}
	waiters := pending.waiters
	pending.waiters = nil
	for _, waiter := range waiters {
		c.notifyWaiter(waiter, pending.target, signature, err)
	}
}

func (c *coordinator) notifyWaiter(waiter *call, target Target, signature schema.Signature, err error) {
	if err != nil {
		c.stats.Failures++
	}
	waiter.lane.waiterCount--
	if waiter.isBacklog {
		c.backlogCount--
	}
	done := waiter.done
	waiter.pendingCount--
	if waiter.pendingCount == 0 {
		waiter.tasks, waiter.done = nil, nil // the timer keeps the call reachable
	}
	done(target, signature, err)
}

func (c *coordinator) advanceLanes() {
	for _, lane := range c.lanes {
		lane.startEarlyJobs()
		if waiting := lane.unavailable; len(waiting) > 0 {
			lane.unavailable = nil
			for _, pending := range waiting {
				lane.enqueueTask(pending)
			}
			lane.scheduleDispatch()
		}
	}
}

// switchSharing abandons all sessions. Their batches start again with the new members.
func (c *coordinator) switchSharing() {
	for _, lane := range c.lanes {
		for _, member := range lane.members {
			for len(member.unanswered) > 0 {
				lane.failSigner(member.unanswered[0], member)
			}
		}
		for _, early := range lane.earlyJobs {
			early.session.failed = true
		}
		lane.startEarlyJobs()
		previous := lane.members
		lane.members = nil
		for _, member := range c.sharing.group.Members {
			if member.ID == c.config.Self && !c.sharing.hasShares {
				continue
			}
			state := &peerLane{peer: c.getPeer(member.ID)}
			state.latency.halfLife, state.penalty.halfLife, state.lateness.halfLife = estimateHalfLife, estimateHalfLife, latenessHalfLife
			state.shareDelay.halfLife = estimateHalfLife
			if index := slices.IndexFunc(previous, func(p *peerLane) bool { return p.id == member.ID }); index >= 0 {
				state = previous[index]
				state.pool.reset()
			}
			lane.members = append(lane.members, state)
		}
		lane.poolSize, lane.hedgeCredit = lane.minPoolSize, lane.getMaxHedgeCredit()
		lane.scheduleDispatch()
	}
}

func (c *coordinator) getPeer(id schema.MemberID) *peer {
	if c.peers[id] == nil {
		c.peers[id] = &peer{id: id, usualLag: peakEstimate{halfLife: latenessHalfLife}, pauses: peakEstimate{halfLife: latenessHalfLife}}
	}
	return c.peers[id]
}

func (c *coordinator) distrustPeer(culprit *peer, err error) {
	culprit.distrustedUntil = c.config.Scheduler.Now() + distrustDuration
	c.reportCulprit(culprit.id, err)
}
