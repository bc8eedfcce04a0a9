package calling

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

const (
	// A replica is abandoned if it has held a call slownessFactor times as long as another took to serve
	// it, and at its rate would need slownessFactor times as long again for the host's other calls.
	slownessFactor = 2
	// A declined attempt becomes a required one once its call has waited elsewhere for overdueFactor times
	// the RetryAfter. A replica's RetryAfter is a quarter of its wait, so that is four times the wait.
	overdueFactor = 16
	// A correct replica takes turns among hosts, so the first result of n calls is overdue n times
	// sooner, up to maxTurnsPerWait: a turn may cover many calls.
	maxTurnsPerWait = 8
)

// ErrInvalidReply marks, for Attempt.Finish, a reply that only a faulty replica sends.
var ErrInvalidReply = errors.New("invalid reply")

// Errors from Call.Cancel.
var (
	ErrNoResponse = errors.New("no response")
	ErrNoResult   = errors.New("accepted the request and did not commit it in time")
)

// ClassifyVerification returns the error for Attempt.Finish, given that of a reply's verification: nil
// and a refusal stay as they are, and any other error is an ErrInvalidReply.
func ClassifyVerification(err error) error {
	if err == nil || getRefusal(err) != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalidReply, err)
}

// An Attempt is one transmission of a call to one replica. Once it has ended, only a result has an effect.
type Attempt[K comparable] struct {
	Replica K
	// IsOptional lets the replica decline the attempt under load.
	IsOptional bool

	call      *Call[K]
	replica   *replicaState[K]
	cancel    func()
	startedAt time.Duration
	// number counts the attempts at the replica.
	number, earlierResultCount int
	isAcknowledged, hasEnded   bool
	// awaitedDial is set if the replica was not connected at the start.
	awaitedDial bool
}

func (c *Call[K]) startAttempt(r *replicaState[K], isOptional bool) {
	caller, now := c.caller, c.caller.getNow()
	cost := caller.getCost(r, (isOptional || c.isRetry) && r.getBackoff(c.IsRedundant).isSuspect)
	caller.budget.spend(now, cost)
	if c.IsRedundant && cost > 0 {
		caller.requestDebtEnd = caller.budget.getAvailableAt(now, cost, false)
	}
	if caller.needsDial(r) {
		caller.closeSurplusConnection()
		caller.dialCount++
		r.lastDialNumber = caller.dialCount
	}
	if !r.isSilent {
		r.isSilent, r.silentSince = true, now
	}
	attempt := &Attempt[K]{Replica: r.Key, IsOptional: isOptional, call: c, replica: r, startedAt: now, earlierResultCount: r.resultCount, awaitedDial: !caller.isConnected(r)}
	r.startedCount++
	attempt.number = r.startedCount
	c.attempts, r.attempts = append(c.attempts, attempt), append(r.attempts, attempt)
	c.isRetry = c.isRetry || !isOptional || !c.IsRedundant
	if c.isUrgent() {
		r.hasHadUrgentCall = true
	} else {
		r.unacknowledgedCount++
	}
	if c.IsRedundant {
		r.redundantCount++
	}
	attempt.cancel = c.Send(attempt)
	c.scheduleHedge()
}

// Acknowledge records that the replica has queued the call.
func (a *Attempt[K]) Acknowledge() {
	if a.hasEnded || a.isAcknowledged {
		return
	}
	caller, r := a.call.caller, a.replica
	if r.unacknowledgedCount >= r.window {
		r.window *= 2
	}
	if r.unacknowledgedCount >= r.optionalWindow {
		r.optionalWindow *= 2
	}
	a.leaveWindow()
	a.isAcknowledged = true
	r.isSilent, r.roundTrip = false, caller.getNow()-a.startedAt
	r.minRoundTrip = min(cmp.Or(r.minRoundTrip, r.roundTrip), r.roundTrip)
	r.isSuspect, r.readBackoff.isSuspect = false, false
	caller.scheduleDispatch(caller.getNow())
}

// Finish ends the attempt. A nil err is a verified result, and ends the call. Otherwise err wraps a
// *schema.Refusal or ErrInvalidReply, or is a failure of the connection. Member is the
// current member that has authenticated at the replica, or 0.
func (a *Attempt[K]) Finish(member schema.MemberID, err error) {
	if a.hasEnded {
		if err == nil { // The attempt was cancelled while its reply was being verified.
			a.call.endCall()
		}
		return
	}
	isAnswered := err == nil || isPermanentRefusal(err)
	if isAnswered {
		a.Acknowledge()
	}
	a.replica.isSilent = false
	a.removeAttempt()
	if err == nil {
		a.recordResult()
		return
	}
	if a.isInconclusive(err) {
		a.recordInconclusiveRefusal(member, err)
		return
	}
	// Only the first decline of a run may cause a duplicate, so duplicates cannot overdraw the budget.
	isFirstDecline := a.isDeclinedBy(err) && a.startedAt >= a.replica.getBackoff(a.call.IsRedundant).optionalRetryAt
	if !isAnswered {
		a.call.caller.recordFailure(a.replica, err, a.IsOptional, a.call.IsRedundant)
	}
	a.call.recordFailure(a, member, err)
	if isFirstDecline && a.isCallOverdue(err) && a.call.mayDuplicate() {
		a.call.startAttempt(a.replica, false)
	}
	a.call.requeueIfNeeded()
}

// isDeclinedBy reports whether err is the load signal.
func (a *Attempt[K]) isDeclinedBy(err error) bool {
	refusal := getRefusal(err)
	return a.IsOptional && refusal != nil && refusal.Code == schema.Overloaded
}

// mayDuplicate reports whether at most f replicas await their retry time or hold a required attempt of the call. One of f+1 is correct.
func (c *Call[K]) mayDuplicate() bool {
	return c.caller.countReplicas(func(r *replicaState[K]) bool {
		attempt := c.findAttempt(r)
		return c.caller.getNow() < r.retryAt || attempt != nil && !attempt.IsOptional
	}) <= c.caller.maxFaulty
}

// isCallOverdue reports whether the declining replica, loaded as it is, would have done far better than
// every pending attempt has. So a lasting load does not leave a call with a replica that discards it.
func (a *Attempt[K]) isCallOverdue(decline error) bool {
	now, refusal := a.call.caller.getNow(), getRefusal(decline)
	return len(a.call.attempts) > 0 && !slices.ContainsFunc(a.call.attempts, func(pending *Attempt[K]) bool {
		expectedDelay := now - a.startedAt
		switch {
		case pending.countLaterResults() > 0:
			expectedDelay += refusal.RetryAfter
		case pending.isAcknowledged:
			expectedDelay += refusal.RetryAfter / time.Duration(min(len(pending.replica.attempts), maxTurnsPerWait))
		}
		return (now-pending.startedAt-minTimeout)/overdueFactor <= expectedDelay
	})
}

// recordResult ends the call, and penalizes the replicas that the result proves slow or wrong.
func (a *Attempt[K]) recordResult() {
	call, caller, r, now := a.call, a.call.caller, a.replica, a.call.caller.getNow()
	if a.startedAt >= r.demotedAt { // A demoted replica keeps its pending attempts, whose results do not refute the demotion.
		r.err, r.penaltyEnd, r.penaltyCount = nil, 0, 0
	}
	if call.IsRedundant {
		r.resultCount, r.resultAt, r.lastServedNumber = r.resultCount+1, now, max(r.lastServedNumber, a.number)
	}
	if call.IsRedundant && (call.IsProxied || caller.config.SilenceTimeout > 0) {
		r.capacity.AddResult(now)
	}
	slower := slices.DeleteFunc(slices.Clone(call.attempts), func(other *Attempt[K]) bool { return !other.isSlowerThan(now - a.startedAt) })
	call.endCall()
	for _, other := range slower {
		if call.IsRedundant {
			other.abandonUnlessDraining()
		} else {
			caller.penalizeReplica(other.replica, ErrNoResponse, faultPenalty)
		}
	}
	for _, failure := range call.failures {
		if failure.replica != r && isPermanentRefusal(failure.err) {
			caller.penalizeReplica(failure.replica, failure.err, faultPenalty)
		}
	}
	call.chargeInconclusiveRefusals(r)
	if len(slower) > 0 {
		caller.substitute = r
	}
}

// abandonUnlessDraining follows another replica's result. After a stall of the cluster a late attempt can win by a moment,
// so a replica that holds further calls has minTimeout to serve them at an adequate rate.
func (a *Attempt[K]) abandonUnlessDraining() {
	caller, r, heldCount := a.call.caller, a.replica, len(a.replica.attempts)
	switch {
	case !a.isAcknowledged || heldCount == 0:
		caller.abandonReplica(r, ErrNoResult, faultPenalty)
	case !r.isOnProbation:
		r.isOnProbation = true
		caller.config.Scheduler.After(minTimeout, func() {
			if r.isOnProbation = false; slownessFactor*a.countLaterResults() < min(heldCount, len(r.attempts)+1) {
				substitute := caller.substitute
				caller.abandonReplica(r, ErrNoResult, a.getSlownessPenalty())
				caller.substitute = substitute
			}
		})
	}
}

// getSlownessPenalty is short for a replica that has served some of a relay's backlog. Correct replicas do so at unequal
// rates, and a relay that avoids one sends its copies to other replicas than its datacenter's further relays do.
func (a *Attempt[K]) getSlownessPenalty() time.Duration {
	if a.call.IsProxied && a.countLaterResults() > 0 {
		return maxRetryDelay
	}
	return faultPenalty
}

// countLaterResults returns how many other calls the replica has served since the attempt started.
func (a *Attempt[K]) countLaterResults() int { return a.replica.resultCount - a.earlierResultCount }

// hasAdequateRate reports whether the replica's results since the attempt started are enough for the calls that it holds.
func (a *Attempt[K]) hasAdequateRate() bool {
	return slownessFactor*a.countLaterResults() >= len(a.replica.attempts)
}

// isSkipped reports whether the replica has served an attempt that is later by more than the calls that it holds.
func (a *Attempt[K]) isSkipped() bool {
	return a.replica.lastServedNumber > a.number+len(a.replica.attempts)
}

// isInDrainingBacklog reports whether the replica has an adequate rate and a recent result.
func (a *Attempt[K]) isInDrainingBacklog() bool {
	return a.hasAdequateRate() && !a.call.caller.awaitTime(a.replica.resultAt+maxRetryDelay)
}

// isSlowerThan reports whether a pending attempt shows a fault, given that another took latency. A required
// one does if it has had as much time, and is not even acknowledged.
func (a *Attempt[K]) isSlowerThan(latency time.Duration) bool {
	elapsed := a.call.caller.getNow() - a.startedAt
	if !a.isAcknowledged && !a.IsOptional {
		return elapsed >= latency
	}
	return elapsed > slownessFactor*latency && !a.hasAdequateRate()
}

func (a *Attempt[K]) isAccepted() bool { return a.isAcknowledged }

func (a *Attempt[K]) leaveWindow() {
	if !a.isAcknowledged && !a.call.isUrgent() {
		a.replica.unacknowledgedCount--
	}
}

func (a *Attempt[K]) cancelAttempt() {
	a.removeAttempt()
	a.cancel()
}

func (a *Attempt[K]) removeAttempt() {
	isThis := func(other *Attempt[K]) bool { return other == a }
	a.call.attempts, a.replica.attempts = slices.DeleteFunc(a.call.attempts, isThis), slices.DeleteFunc(a.replica.attempts, isThis)
	a.hasEnded = true
	if a.call.IsRedundant {
		a.replica.redundantCount--
	}
	a.leaveWindow()
	a.call.caller.scheduleDispatch(a.call.caller.getNow())
}
