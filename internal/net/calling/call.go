package calling

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A call that is not redundant is hedged after timeoutRoundTrips round trips, and at least minTimeout.
const (
	timeoutRoundTrips = 4
	minTimeout        = 100 * time.Millisecond
)

// QueueTimeoutFactor lengthens Config.SilenceTimeout for a call that waits for a handshake, or that has been accepted. Both queue when
// a whole fleet starts.
const QueueTimeoutFactor = 4

// A Call obtains one valid result from any replica.
type Call[K comparable] struct {
	// Send starts attempt, with a dial if it needs one, and returns the function that withdraws it. The
	// attempt's methods must not be called before Send has returned.
	Send func(attempt *Attempt[K]) (cancel func())
	// Reject ends the call with the permanent refusals, all of one code, of f+1 members.
	Reject func(refusals []Failure[K])
	// IsRedundant sends the call to f+1 replicas at once. They must acknowledge or decline it promptly.
	IsRedundant bool
	// MinTimeout is the least time between the attempts of a call that is not redundant, or before
	// an urgent call's first hedge.
	MinTimeout time.Duration
	// HedgeInterval, if set, makes the call urgent, as one with a deadline is. It neither waits for other calls nor
	// delays them. It is hedged at this fixed interval up to MaxAttempts pending attempts, or more while
	// no dial is answered.
	HedgeInterval time.Duration
	MaxAttempts   int
	// IsLinkIdle is set only for a call that is not redundant and may find all replicas but one unresponsive. It reports that no byte
	// of a handshake or a reply is arriving. Once over f of the call's replicas are so and have not answered for dialCost, the
	// further attempts are minTimeout apart, as far as the budget allows. They would otherwise share a slow link with a reply.
	IsLinkIdle func(replica K) bool
	// FirstRank makes the call start at a replica other than the primary.
	FirstRank int
	// IsProxied is set if another party has chosen the call's content. See proxied.go.
	IsProxied bool

	caller    *Caller[K]
	element   *list.Element
	startedAt time.Duration
	hasEnded  bool
	// isQueued is set while the call is in one of the Caller's queues.
	isQueued bool
	// isRetry is set by the first attempt, except by the copies that a redundant call sends while it waits for a window.
	isRetry bool
	// attempts holds the pending ones.
	attempts []*Attempt[K]
	failures []*callFailure[K]
	// timerID identifies the only hedge timer that is in force.
	timerID int
	// inconclusive holds the refusals that no replica has been charged with. The call starts no required attempt while isPaused.
	inconclusive []inconclusiveRefusal[K]
	isPaused     bool
}

// A Failure is the latest reason why one replica has not served a call.
type Failure[K comparable] struct {
	Replica K
	Err     error
}

type callFailure[K comparable] struct {
	replica *replicaState[K]
	// member was a current one in the Caller's generation.
	member     schema.MemberID
	generation int
	err        error
	count      int
	retryAt    time.Duration
}

// Cancel ends the call, and returns what each replica did last.
func (c *Call[K]) Cancel() (failures []Failure[K]) {
	for _, r := range c.caller.replicas {
		if err := c.describeReplica(r); err != nil {
			failures = append(failures, Failure[K]{r.Key, err})
		}
	}
	c.endCall()
	return failures
}

// ListFailures returns the replicas that are silent, or that have failed any call within period.
func (c *Caller[K]) ListFailures(period time.Duration) (failures []Failure[K]) {
	now := c.getNow()
	for _, r := range c.replicas {
		if r.isSilent && len(r.attempts) > 0 && now-r.silentSince > c.getTimeout() {
			failures = append(failures, Failure[K]{r.Key, ErrNoResponse})
		} else if r.isSuspect && r.err != nil && r.penaltyEnd > now-period {
			failures = append(failures, Failure[K]{r.Key, r.err})
		}
	}
	return failures
}

// describeReplica includes the failures of concurrent calls, since one attempt tests a replica for all.
func (c *Call[K]) describeReplica(r *replicaState[K]) error {
	now, attempt, failure := c.caller.getNow(), c.findAttempt(r), c.findFailure(r)
	switch {
	case r.isSilent && attempt != nil && now-r.silentSince > c.caller.getTimeout():
		return ErrNoResponse
	case attempt != nil && attempt.isAcknowledged:
		return ErrNoResult
	case failure != nil:
		return failure.err
	case r.isSuspect && r.penaltyEnd > c.startedAt:
		return r.err
	default:
		return nil
	}
}

func (c *Call[K]) endCall() {
	c.hasEnded = true
	for len(c.attempts) > 0 {
		c.attempts[0].cancelAttempt()
	}
	if c.element != nil {
		c.caller.redundantCalls.Remove(c.element)
	}
	c.Send, c.Reject = nil, nil // A pending timer must not keep the message alive.
}

func (c *Call[K]) isUrgent() bool { return c.HedgeInterval > 0 }

// isFannedOut reports whether any f+1 replicas suffice. After a permanent refusal they may not, since a
// rejection needs f+1 that respond.
func (c *Call[K]) isFannedOut() bool { return c.IsRedundant && c.countPermanentRefusals() == 0 }

// isLimited reports whether the call is subject to the limit of f+1 connections.
func (c *Call[K]) isLimited() bool {
	return (c.IsRedundant || c.caller.config.SilenceTimeout > 0 || c.isUrgent() && c.MaxAttempts <= c.caller.maxFaulty+1) && c.countPermanentRefusals() == 0
}

func (c *Call[K]) countPermanentRefusals() (count int) {
	for _, failure := range c.failures {
		if isPermanentRefusal(failure.err) {
			count++
		}
	}
	return count
}

func (c *Call[K]) findAttempt(r *replicaState[K]) *Attempt[K] {
	for _, attempt := range c.attempts {
		if attempt.replica == r {
			return attempt
		}
	}
	return nil
}

func (c *Call[K]) findFailure(r *replicaState[K]) *callFailure[K] {
	for _, failure := range c.failures {
		if failure.replica == r {
			return failure
		}
	}
	return nil
}

// isEligible reports whether the call has no attempt at r, and need not wait after a refusal there.
func (c *Call[K]) isEligible(r *replicaState[K]) bool {
	failure := c.findFailure(r)
	return c.findAttempt(r) == nil && (failure == nil || c.caller.awaitTime(failure.retryAt))
}

// orderCandidates starts ranked at FirstRank, and puts first the replicas that have not failed the call, and last those whose
// permanent refusal it has. Among those that have failed any call since its start, retries take turns.
func (c *Call[K]) orderCandidates(ranked []*replicaState[K]) []*replicaState[K] {
	first := c.FirstRank % len(ranked)
	candidates := slices.Concat(ranked[first:], ranked[:first])
	getFailureClass := func(r *replicaState[K]) int {
		switch failure := c.findFailure(r); {
		case failure == nil || failure.count == 0:
			return 0
		case isPermanentRefusal(failure.err):
			return 2
		default:
			return 1
		}
	}
	slices.SortStableFunc(candidates, func(a, b *replicaState[K]) int {
		return cmp.Or(getFailureClass(a)-getFailureClass(b), cmp.Compare(max(a.failedAt, c.startedAt), max(b.failedAt, c.startedAt)))
	})
	return candidates
}

// needsRequiredAttempt reports whether every pending attempt, if there is any, may still be declined. No copy replaces the
// first required attempt, or a liar could take over the calls that wait for a correct primary.
func (c *Call[K]) needsRequiredAttempt() bool {
	isBinding := func(a *Attempt[K]) bool { return !a.IsOptional || a.isAcknowledged }
	return !c.hasEnded && !c.isPaused && (!c.isRetry || !slices.ContainsFunc(c.attempts, isBinding))
}

func (c *Call[K]) requeueIfNeeded() {
	if !c.isQueued && c.needsRequiredAttempt() {
		c.caller.queueCall(&c.caller.failedCalls, c)
	}
}

// getTimeout follows the fastest replica, so that a slow liar does not lengthen it.
func (c *Caller[K]) getTimeout() time.Duration {
	var roundTrip time.Duration
	for _, r := range c.replicas {
		if r.roundTrip > 0 && (roundTrip == 0 || r.roundTrip < roundTrip) {
			roundTrip = r.roundTrip
		}
	}
	return min(max(timeoutRoundTrips*roundTrip, minTimeout), maxRetryDelay)
}

// scheduleHedge restarts the timer for a further attempt. A fanned-out call has one only for more than
// f faults, as when the host is partitioned from all its f+1 replicas.
func (c *Call[K]) scheduleHedge() {
	c.timerID++
	caller, timerID, timeout := c.caller, c.timerID, stallTimeout
	switch {
	case len(c.attempts) == 0 || c.isFannedOut() && len(c.attempts) <= caller.maxFaulty:
		return
	case caller.config.SilenceTimeout > 0 && !c.isUrgent() && len(c.attempts) > caller.maxFaulty && c.attempts[0].awaitedDial:
		timeout = caller.drawDelay(QueueTimeoutFactor * caller.config.SilenceTimeout)
	case c.isFannedOut() && caller.config.SilenceTimeout > 0:
		timeout = caller.config.SilenceTimeout
	case c.isUrgent():
		timeout = max(c.HedgeInterval, c.startedAt+c.MinTimeout-caller.getNow())
	case c.IsLinkIdle != nil && c.countIdleAttempts() > caller.maxFaulty:
		timeout = minTimeout
	case !c.isFannedOut():
		timeout = max(c.MinTimeout, caller.drawDoubledDelay(caller.getTimeout(), len(c.attempts)))
	}
	dueAt := caller.getNow() + timeout
	caller.config.Scheduler.After(timeout, func() {
		switch {
		case c.timerID != timerID || len(c.attempts) == 0:
		case caller.config.SilenceTimeout > 0 && !c.isUrgent() && len(c.attempts) > caller.maxFaulty && caller.getNow() > dueAt+minTimeout:
			// The host's own loop is behind, so the replies may be queued there.
			c.scheduleHedge()
		default:
			c.startHedge()
		}
	})
	if len(c.listUsableFallbacks()) > 0 {
		caller.config.Scheduler.After(dialCost, func() {
			if fallbacks := c.listUsableFallbacks(); c.timerID == timerID && len(fallbacks) > 0 {
				if r := caller.chooseReplica(c, fallbacks, true); r != nil {
					c.startAttempt(r, true)
				}
			}
		})
	}
}

func (c *Call[K]) countIdleAttempts() int {
	return c.caller.countReplicas(func(r *replicaState[K]) bool {
		return c.findAttempt(r) != nil && r.isSilent && c.caller.getNow()-r.silentSince >= dialCost && c.IsLinkIdle(r.Key)
	})
}

// listUsableFallbacks returns the connected Fallback replicas if the call is not urgent, and has over f attempts that all await their dials.
func (c *Call[K]) listUsableFallbacks() []*replicaState[K] {
	caller := c.caller
	if c.isUrgent() || len(c.attempts) <= caller.maxFaulty || slices.ContainsFunc(c.attempts, func(a *Attempt[K]) bool { return caller.isConnected(a.replica) }) {
		return nil
	}
	return slices.DeleteFunc(caller.rankReplicas(), func(r *replicaState[K]) bool { return r.Distance != Fallback || !caller.isConnected(r) })
}

// startHedge goes beyond the first f+1 replicas only if none of those has declined. If their dials are
// unanswered, it tries every address in turn: first the one whose last dial is oldest, and of those without any a Fallback.
func (c *Call[K]) startHedge() {
	if c.isFannedOut() && c.caller.getNow() < c.startedAt+QueueTimeoutFactor*c.caller.config.SilenceTimeout && slices.ContainsFunc(c.attempts, (*Attempt[K]).isAccepted) {
		c.scheduleHedge()
		return
	}
	candidates := c.orderCandidates(c.caller.rankReplicas())
	if c.isLimited() {
		candidates = slices.DeleteFunc(candidates, c.caller.exceedsConnectionLimit)
	}
	if c.caller.config.SilenceTimeout > 0 && !c.IsRedundant && c.caller.hasEnoughConnections() { // They wait for the replicas, as another would.
		candidates = slices.DeleteFunc(candidates, c.caller.needsDial)
	}
	switch {
	case c.caller.areDialsUnanswered():
		isMember := func(r *replicaState[K]) bool { return r.Distance != Fallback }
		candidates = append(slices.DeleteFunc(slices.Clone(candidates), isMember), candidates...)
		slices.SortStableFunc(candidates, func(a, b *replicaState[K]) int { return cmp.Compare(a.lastDialNumber, b.lastDialNumber) })
	case c.isUrgent() && len(c.attempts) >= c.MaxAttempts:
		candidates = nil
	case len(c.attempts)+c.countPermanentRefusals() <= c.caller.maxFaulty:
		candidates = candidates[:min(len(candidates), c.caller.maxFaulty+1)]
	}
	if r := c.caller.chooseReplica(c, candidates, true); r != nil {
		c.startAttempt(r, true)
	} else {
		c.scheduleHedge()
	}
}

// recordFailure ends the call if f+1 members have now given the same permanent refusal.
func (c *Call[K]) recordFailure(attempt *Attempt[K], member schema.MemberID, err error) {
	failure := c.findFailure(attempt.replica)
	if failure == nil {
		failure = &callFailure[K]{replica: attempt.replica}
		c.failures = append(c.failures, failure)
	}
	failure.member, failure.generation, failure.err = member, c.caller.generation, err
	if !attempt.isDeclinedBy(err) {
		failure.count++
	}
	if !isPermanentRefusal(err) {
		return
	}
	failure.retryAt = c.caller.getNow() + c.caller.drawDoubledDelay(minTimeout, failure.count)
	var refusals []Failure[K]
	var members []schema.MemberID
	for _, other := range c.failures {
		isFurtherMember := other.member != 0 && other.generation == c.caller.generation && !slices.Contains(members, other.member)
		if isFurtherMember && isPermanentRefusal(other.err) && getRefusal(other.err).Code == getRefusal(err).Code {
			refusals, members = append(refusals, Failure[K]{other.replica.Key, other.err}), append(members, other.member)
		}
	}
	if len(refusals) <= c.caller.maxFaulty {
		c.scheduleHedge()
		return
	}
	reject := c.Reject
	c.endCall()
	reject(refusals)
}
