// Package calling decides which replicas get a call, and when it is repeated.
//
// A call has a required attempt at the most preferred replica, and optional attempts at up to f
// more: at once if the call is redundant, and otherwise after a timeout. A loaded replica declines an
// optional attempt, and that is the only load signal. The package does no I/O and runs on a
// sched.Scheduler, so the client and the simulator share it. See journal/calling-policy.md.
//
// Invariants: every dial, and every further attempt at a replica that has failed or declined, spends
// one Budget. No replica's word demotes another. Fewer than f+1 members cannot end a call, except with
// a valid result.
package calling

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
)

// Config configures a Caller. K identifies a replica.
type Config[K comparable] struct {
	Scheduler sched.Scheduler
	Random    *rand.Rand
	// GetConnectionState is required. An attempt at a Disconnected replica counts as a dial.
	GetConnectionState func(K) ConnectionState
	// Disconnect is required. It closes a connection that another replaces, unless it is in use.
	Disconnect func(K)
	// SilenceTimeout is 0 for replicas, of which at most f fail. It is set for relays, which may all fail together, and which
	// all refuse together during an outage. Every call then keeps to f+1 connections, except that one which has been silent
	// for so long does not count. A redundant call that nobody has answered by then gets a further attempt.
	SilenceTimeout time.Duration
	// DropsSubstitute returns the primary's substitute to its own rank when the penalty ends. Otherwise it stays second, which saves
	// a dial. Each further relay or replica that gets a request causes a further signature.
	DropsSubstitute bool
}

// A ConnectionState is that of the connection to one replica.
type ConnectionState uint8

// The connection states.
const (
	Disconnected ConnectionState = iota
	Connecting
	Connected
)

// A Caller runs one host's calls. Use it, its Calls and its Attempts only on the scheduler's loop.
type Caller[K comparable] struct {
	config    Config[K]
	replicas  []*replicaState[K]
	maxFaulty int
	// generation counts the calls of SetReplicas.
	generation int
	budget     Budget
	// dialCount counts the attempts that have needed a dial.
	dialCount uint64
	// requestDebtEnd is when the budget will have regained what the last redundant attempt overdrew.
	requestDebtEnd time.Duration
	// substitute, unless nil, is the primary while the most preferred replica is penalized.
	substitute *replicaState[K]
	// nextReplacementAt is the earliest time for a limited call to dial beyond f+1 connections.
	nextReplacementAt time.Duration

	// These calls await a required attempt. They may hold calls that no longer do.
	urgentCalls, failedCalls, newCalls []*Call[K]
	// redundantCalls holds each running redundant *Call[K], oldest first.
	redundantCalls list.List
	// dispatchAt is the time of the earliest pending dispatch, if isDispatchPending.
	dispatchAt        time.Duration
	isDispatchPending bool
}

// New returns a Caller for replicas, of which maxFaulty may lie.
func New[K comparable](config Config[K], replicas []Replica[K], maxFaulty int) *Caller[K] {
	c := &Caller[K]{config: config}
	c.SetReplicas(replicas, maxFaulty)
	return c
}

// Start runs call until an attempt succeeds, f+1 members reject it, or it is cancelled.
func (c *Caller[K]) Start(call *Call[K]) {
	call.caller, call.startedAt = c, c.getNow()
	if call.IsRedundant {
		call.element = c.redundantCalls.PushBack(call)
	}
	c.queueCall(&c.newCalls, call)
	c.scheduleDispatch(c.getNow())
}

func (c *Caller[K]) queueCall(queue *[]*Call[K], call *Call[K]) {
	if call.isUrgent() {
		queue = &c.urgentCalls
	}
	*queue, call.isQueued = append(*queue, call), true
}

// SpendDial reports whether work that is not a Call may dial a replica now, and if so spends the budget.
func (c *Caller[K]) SpendDial() bool {
	now := c.getNow()
	if now < c.budget.getAvailableAt(now, dialCost, false) {
		return false
	}
	c.budget.spend(now, dialCost)
	c.closeSurplusConnection()
	return true
}

// SpendProbe reports whether to test a replica for a call's error, and if so spends the budget for its dial. It may
// overdraw, since f replicas that claim load can keep the budget empty. A replica whose failure is known needs
// no test.
func (c *Caller[K]) SpendProbe(key K) bool {
	r, now := c.findReplica(key), c.getNow()
	if now < r.penaltyEnd {
		return false
	}
	c.budget.spend(now, c.getCost(r, false))
	return true
}

// HasResultAfter reports whether any redundant call has had a result after the time at.
func (c *Caller[K]) HasResultAfter(at time.Duration) bool {
	return slices.ContainsFunc(c.replicas, func(r *replicaState[K]) bool { return r.resultAt > at })
}

// ReplacePrimary has the effect of an attempt at substitute that overtakes one at primary.
func (c *Caller[K]) ReplacePrimary(primary, substitute K) {
	if r := c.findReplica(primary); r != nil {
		c.penalizeReplica(r, ErrNoResponse, faultPenalty)
		c.substitute = c.findReplica(substitute)
	}
}

func (c *Caller[K]) getNow() time.Duration { return c.config.Scheduler.Now() }

// drawDelay returns duration, lengthened by up to half, so that it never precedes a RetryAfter.
func (c *Caller[K]) drawDelay(duration time.Duration) time.Duration {
	return backoff.Draw(c.config.Random, duration, duration+duration/2)
}

func (c *Caller[K]) scheduleDispatch(at time.Duration) {
	if c.isDispatchPending && c.dispatchAt <= at {
		return
	}
	c.dispatchAt, c.isDispatchPending = at, true
	c.config.Scheduler.After(at-c.getNow(), func() {
		if c.dispatchAt == at {
			c.isDispatchPending = false
			c.dispatchAttempts()
		}
	})
}

// awaitTime reports whether at has been reached, and otherwise schedules a dispatch for then.
func (c *Caller[K]) awaitTime(at time.Duration) bool {
	isReached := at <= c.getNow()
	if !isReached {
		c.scheduleDispatch(at)
	}
	return isReached
}

// dispatchAttempts starts every attempt that is due, required ones first.
func (c *Caller[K]) dispatchAttempts() {
	if len(c.urgentCalls)+len(c.newCalls)+len(c.failedCalls)+c.redundantCalls.Len() == 0 {
		return
	}
	ranked := c.rankReplicas()
	c.urgentCalls = c.startRequiredAttempts(c.urgentCalls, ranked)
	c.failedCalls = c.startRequiredAttempts(c.failedCalls, ranked)
	c.newCalls = c.startRequiredAttempts(c.newCalls, ranked)
	ranked = slices.DeleteFunc(ranked, c.exceedsConnectionLimit)
	ranked = ranked[:min(len(ranked), c.maxFaulty+1)]
	// They take turns, so that a liar with a short RetryAfter cannot use up the budget.
	slices.SortStableFunc(ranked, func(a, b *replicaState[K]) int { return cmp.Compare(a.optionalRetryAt, b.optionalRetryAt) })
	for _, r := range ranked {
		c.startOptionalAttempts(r)
	}
}

// startRequiredAttempts serves queue in order, and returns the part that must wait.
func (c *Caller[K]) startRequiredAttempts(queue []*Call[K], ranked []*replicaState[K]) []*Call[K] {
	for index, call := range queue {
		if call.needsRequiredAttempt() && !c.startRequiredAttempt(call, ranked, len(queue)-index) {
			return queue[index:]
		}
		queue[index], call.isQueued = nil, false
	}
	return nil
}

// startRequiredAttempt reports whether call may leave its queue. An urgent call does not wait for the dial of a better replica than
// the one that is connected, but goes to both. Of queuedCount calls, only as many wait for a replica's window as that replica can take.
func (c *Caller[K]) startRequiredAttempt(call *Call[K], ranked []*replicaState[K], queuedCount int) bool {
	candidates := call.orderCandidates(ranked)
	if index := slices.IndexFunc(candidates, c.isConnected); index > 0 && call.isUrgent() && !call.isRetry {
		call.startAttempt(candidates[index], false)
		if c.needsDial(candidates[0]) && c.chooseReplica(call, candidates[:1], true) != nil {
			call.startAttempt(candidates[0], true)
		}
		return true
	}
	if index := slices.IndexFunc(candidates, c.isWorkingRelay); index > 0 && call.IsRedundant && !c.isConnected(candidates[0]) {
		moveToFront(candidates, index) // The better relay gets the optional attempt, with its dial.
	}
	r := c.chooseReplica(call, candidates, false)
	for r != nil && !call.isUrgent() && !r.hasOpenWindow() {
		if !c.isWindowStuck(r) {
			if queuedCount -= r.countFreeAttempts(); queuedCount <= 0 {
				break
			}
		}
		mayDial := slices.ContainsFunc(c.replicas, (*replicaState[K]).isFull) // Only a backlog justifies further connections.
		candidates = slices.DeleteFunc(candidates, func(other *replicaState[K]) bool { return other == r || !mayDial && !c.isConnected(other) })
		r = c.chooseReplica(call, candidates, false)
	}
	if r == nil { // A call whose copies have taken the remaining replicas must not block the queue.
		return slices.ContainsFunc(call.attempts, (*Attempt[K]).isAccepted)
	}
	if !r.hasOpenWindow() && !call.isUrgent() {
		return false
	}
	// An urgent call does not rely on a dial, so that the failure of any other attempt starts the next at once.
	call.startAttempt(r, call.isUrgent() && c.needsDial(r) && slices.ContainsFunc(c.replicas, c.isConnected))
	return true
}

// isWorkingRelay reports whether r is a connected relay that has neither a penalty nor an overdue answer.
func (c *Caller[K]) isWorkingRelay(r *replicaState[K]) bool {
	return c.config.SilenceTimeout > 0 && c.isConnected(r) && c.getNow() >= r.penaltyEnd && !c.isUnresponsive(r)
}

// isWindowStuck reports whether r has acknowledged none of a full window for the timeout. No result may come to expose
// it, as while the leader is replaced, so further calls go to the other connected replicas.
func (c *Caller[K]) isWindowStuck(r *replicaState[K]) bool {
	return !r.hasOpenWindow() && r.isSilent && c.awaitTime(r.silentSince+c.getTimeout())
}

// startOptionalAttempts offers r the redundant calls that have fewer than f+1 attempts, newest first. That includes those which wait for
// the primary's window, which a liar opens as slowly as it likes, unless they are so many that startRequiredAttempt spreads them.
// Of a backlog that another replica is draining, r gets only those that it has skipped, and one other in each stallTimeout.
func (c *Caller[K]) startOptionalAttempts(r *replicaState[K]) {
	hasCapacity := func() bool {
		return r.redundantCount < c.redundantCalls.Len() && r.hasOpenOptionalWindow() && !r.isFull() && c.isReady(r, r.retryState, true)
	}
	offerCall := func(call *Call[K]) {
		mayPrecede := !call.isRetry && c.redundantCalls.Len() <= MaxAttemptsPerReplica
		if (len(call.attempts) > 0 || mayPrecede) && len(call.attempts) <= c.maxFaulty && call.isEligible(r) {
			call.startAttempt(r, true)
		}
	}
	if hasCapacity() && c.awaitTime(r.nextSampleAt) {
		// The oldest call exposes a replica that discards some calls, and the newest one that is slow.
		ends := [2]*list.Element{c.redundantCalls.Front(), c.redundantCalls.Back()}
		offerCall(ends[r.sampleCount%2].Value.(*Call[K]))
		r.sampleCount++
		r.nextSampleAt = c.getNow() + c.drawDelay(stallTimeout)
	}
	for element := c.redundantCalls.Front(); element != nil && hasCapacity(); element = element.Next() {
		call := element.Value.(*Call[K])
		if !slices.ContainsFunc(call.attempts, (*Attempt[K]).isSkipped) {
			break
		}
		offerCall(call)
	}
	for element := c.redundantCalls.Back(); element != nil && hasCapacity(); element = element.Prev() {
		call := element.Value.(*Call[K])
		if slices.ContainsFunc(call.attempts, (*Attempt[K]).isInDrainingBacklog) {
			return
		}
		offerCall(call)
	}
}

// chooseReplica returns the first of candidates that can take an attempt of call now, or nil.
func (c *Caller[K]) chooseReplica(call *Call[K], candidates []*replicaState[K], isOptional bool) *replicaState[K] {
	if call.IsRedundant && call.isRetry && c.isClusterBackingOff() {
		return nil
	}
	for _, r := range candidates {
		if r.isFull() && !call.isUrgent() || call.isLimited() && c.exceedsConnectionLimit(r) || !call.isEligible(r) {
			continue
		}
		// A call's first attempt on an open connection is no amplification, and another call's failure must not delay it.
		if !call.isRetry && !c.needsDial(r) {
			return r
		}
		if c.isReadyFor(call, r, isOptional) {
			return r
		}
	}
	return nil
}

// isClusterBackingOff reports whether f+1 replicas await their retry time. One of them is correct, so
// attempts at the others would only add load.
func (c *Caller[K]) isClusterBackingOff() bool {
	return c.countReplicas(func(r *replicaState[K]) bool { return !c.awaitTime(r.retryAt) }) > c.maxFaulty
}

// isReadyFor is isReady, except that an urgent hedge may overdraw the budget. Retries of redundant calls can
// keep it overdrawn, so an urgent call does not wait for their debt.
func (c *Caller[K]) isReadyFor(call *Call[K], r *replicaState[K], isOptional bool) bool {
	now := c.getNow()
	if call.isUrgent() && now < c.requestDebtEnd && c.budget.getBalance(now) >= -dialCost {
		return c.awaitTime(r.readBackoff.retryAt)
	}
	return c.isReady(r, r.getBackoff(call.IsRedundant), isOptional && !call.isUrgent())
}

// isReady reports whether the retry time of state has passed and the budget covers an attempt at r.
func (c *Caller[K]) isReady(r *replicaState[K], state retryState, isOptional bool) bool {
	readyAt := max(state.retryAt, c.budget.getAvailableAt(c.getNow(), c.getCost(r, state.isSuspect), isOptional))
	if isOptional {
		readyAt = max(readyAt, state.optionalRetryAt)
	}
	return c.awaitTime(readyAt)
}

func (c *Caller[K]) getCost(r *replicaState[K], isRetryAfterFailure bool) time.Duration {
	switch {
	case c.needsDial(r):
		return dialCost
	case isRetryAfterFailure:
		return retryCost
	default:
		return 0
	}
}

func (c *Caller[K]) needsDial(r *replicaState[K]) bool {
	return c.config.GetConnectionState(r.Key) == Disconnected
}

func (c *Caller[K]) isConnected(r *replicaState[K]) bool {
	return c.config.GetConnectionState(r.Key) == Connected
}

// areDialsUnanswered reports whether no replica is connected, and f+1 dials have been pending for dialCost. A correct
// replica accepts or declines a hedge sooner, so the addresses are outdated or the host is partitioned.
func (c *Caller[K]) areDialsUnanswered() bool {
	return !slices.ContainsFunc(c.replicas, c.isConnected) && c.countReplicas(c.isDialUnanswered) > c.maxFaulty
}

func (c *Caller[K]) isDialUnanswered(r *replicaState[K]) bool {
	return c.config.GetConnectionState(r.Key) == Connecting && r.isSilent && c.getNow()-r.silentSince >= dialCost
}

func (c *Caller[K]) hasEnoughConnections() bool {
	return c.countReplicas(func(r *replicaState[K]) bool { return c.isConnected(r) && !r.isFull() && !c.isUnresponsive(r) }) > c.maxFaulty
}

func (c *Caller[K]) isUnresponsive(r *replicaState[K]) bool {
	return c.config.SilenceTimeout > 0 && r.isSilent && len(r.attempts) > 0 && c.getNow()-r.silentSince >= c.config.SilenceTimeout
}

// exceedsConnectionLimit reports whether a dial of r would replace one of f+1 connections too soon after
// the last replacement. One of those replicas is correct, so the cause is probably the whole cluster's.
func (c *Caller[K]) exceedsConnectionLimit(r *replicaState[K]) bool {
	return c.needsDial(r) && (c.hasSpareRelayConnection() || c.hasEnoughConnections() && !c.awaitTime(c.nextReplacementAt))
}

// hasSpareRelayConnection reports whether over f+1 connections are open or being dialled. Relays that are silent because
// they are saturated must not get further handshakes. It schedules a dispatch, since an idle connection closes without one.
func (c *Caller[K]) hasSpareRelayConnection() bool {
	isOpen := func(r *replicaState[K]) bool { return !c.needsDial(r) && !r.isFull() }
	return c.config.SilenceTimeout > 0 && c.countReplicas(isOpen) > c.maxFaulty+1 && !c.awaitTime(c.getNow()+dialCost)
}

// closeSurplusConnection precedes a dial. With f+1 connections it closes the least preferred idle one.
func (c *Caller[K]) closeSurplusConnection() {
	if !c.hasEnoughConnections() {
		return
	}
	c.nextReplacementAt = c.getNow() + c.drawDelay(faultPenalty)
	for _, r := range slices.Backward(c.rankReplicas()) {
		if c.isConnected(r) && len(r.attempts) == 0 {
			c.config.Disconnect(r.Key)
			return
		}
	}
}
