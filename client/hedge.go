package client

import (
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// A hedge is a further attempt while earlier ones are pending. A hedged Submit costs the cluster
// another threshold signature, and a timer cannot tell a faulty replica from a busy cluster. So a
// timer only makes the call ask f other replicas for their estimates, and the call hedges to one
// whose estimate shows that every pending attempt should have done better. With the first replica
// that makes f+1 opinions, of which one is honest. See journal/client-hedging.md.
const (
	// firstCheckDelay is the time after which an attempt without an Accepted is checked, and
	// maxTrustedEstimate the longest estimate that postpones that check.
	firstCheckDelay    = 50 * time.Millisecond
	maxTrustedEstimate = 75 * time.Millisecond
	maxCheckInterval   = 4 * time.Second
	// idleEstimate is the largest estimate of a replica that has capacity for duplicates.
	idleEstimate = protocol.MinReportedWait
	// In a busy cluster an attempt is hedged once it has outlasted an estimate of the probed replica
	// by busyHedgeFactor. Its own replica's estimate is no evidence: at the start of a storm no
	// replica knows its drain rate.
	busyHedgeFactor = 4
	probeTimeout    = 2 * time.Second
	// maxUncongestedRoundTrip bounds a probe's duration, with its handshakes, on a healthy network.
	maxUncongestedRoundTrip = 250 * time.Millisecond
	// stalledHedgeDelay separates further hedges once f+1 attempts are pending. One of those is at
	// an honest replica, so the cluster itself is probably stalled.
	stalledHedgeDelay = time.Second
	// surveyLead is how long before its deadline a Submit probes all replicas, so that its error can
	// say whether there is a quorum. By then a probe that is silent for minSilence counts as failed.
	surveyLead = 2 * time.Second
	minSilence = 500 * time.Millisecond
	// readHedgeDelay is the first delay between the attempts of a call other than Submit.
	readHedgeDelay = 100 * time.Millisecond
)

// A pendingAttempt is an attempt's start time with its state.
type pendingAttempt struct {
	startedAt time.Time
	exchangeState
}

// advance starts the attempts and probes that are due, and returns when to call it again.
func (c *call) advance(now time.Time) time.Time {
	pending := c.listPendingAttempts()
	c.collectProbes(now, pending)
	if now.Before(c.pauseEnd) {
		return c.pauseEnd
	}
	for _, t := range c.targets {
		if !t.hedgeAt.IsZero() && !now.Before(t.hedgeAt) {
			// The attempts may have made progress since the probe returned.
			if t.hedgeAt = t.estimate.computeHedgeTime(now, pending); !t.hedgeAt.IsZero() && !now.Before(t.hedgeAt) {
				c.startAttempt(t, now, len(pending))
				return getEarlier(c.checkAt, c.surveyAt)
			}
		}
	}
	if len(pending) == 0 || c.checksOnWakeup || !now.Before(c.checkAt) {
		c.checksOnWakeup = false
		c.check(now, pending)
	}
	if !c.surveyAt.IsZero() && !now.Before(c.surveyAt) {
		c.surveyAt, c.isSurveying = time.Time{}, true
		for _, t := range c.listCandidates() {
			c.startProbe(t, now, pending)
		}
	}
	next := getEarlier(c.checkAt, c.surveyAt)
	for _, t := range c.targets {
		next = getEarlier(next, t.hedgeAt)
	}
	return next
}

// getEarlier returns the earlier of two times, or the first if the second is zero.
func getEarlier(first, second time.Time) time.Time {
	if !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (c *call) isSubmit() bool {
	_, isSubmit := c.message.(*protocol.Submit)
	return isSubmit
}

// startProbe asks t for its estimate, unless a probe or a retry there is already pending.
func (c *call) startProbe(t *target, now time.Time, pending []pendingAttempt) {
	maxDeclinedDials := maxDeclinedCallDials
	if c.isSurveying {
		maxDeclinedDials = 0
	}
	if t.probe != nil || !t.hedgeAt.IsZero() || now.Before(t.retryAt) || !t.connectForProbe(maxDeclinedDials) {
		return
	}
	// Silence is suspect only if a message that was sent later has been answered.
	var notBefore time.Time
	for _, attempt := range pending {
		if attempt.isSilent && attempt.startedAt.After(notBefore) {
			notBefore = attempt.startedAt
		}
	}
	t.probe, t.estimate.requestedAt = t.requestEstimate(notBefore, c.wakeup), now
	signal(c.wakeup) // a shared probe may be done already
}

func (c *call) listPendingAttempts() []pendingAttempt {
	var pending []pendingAttempt
	for _, t := range c.targets {
		if t.attempt != nil {
			pending = append(pending, pendingAttempt{t.attempt.startedAt, t.attempt.getState()})
		}
	}
	return pending
}

// check starts an attempt, or the probes that may justify one, and sets the time of the next check.
func (c *call) check(now time.Time, pending []pendingAttempt) {
	var newestStart time.Time
	for _, attempt := range pending {
		if trustedUntil := attempt.getTrustedUntil(); now.Before(trustedUntil) {
			c.checkAt = trustedUntil
			return
		}
		if attempt.startedAt.After(newestStart) {
			newestStart = attempt.startedAt
		}
	}
	// Checks back off in proportion to the time already waited.
	c.checkAt = now.Add(addJitter(min(max(now.Sub(newestStart), firstCheckDelay), maxCheckInterval)))
	if c.startTrial(now, pending) {
		return
	}
	if len(pending) == 1 && c.isSubmit() && (c.startEarlyHedges(now) || c.deferToBacklogReports(now, pending[0])) {
		return
	}
	probeCount := max(1, c.getMaxFaulty()+1-len(pending))
	for _, t := range c.listCandidates() {
		if now.Before(t.retryAt) {
			c.checkAt = getEarlier(c.checkAt, t.retryAt)
			continue
		}
		switch {
		case len(pending) > 0 && now.Before(t.busyUntil):
			// That is the replica's opinion, and asking further ones would only add to the load.
			c.checkAt = getEarlier(c.checkAt, t.busyUntil)
		case len(pending) == 0 || !c.isSubmit():
			c.startAttempt(t, now, len(pending))
			return
		default:
			c.startProbe(t, now, pending)
		}
		if probeCount--; probeCount == 0 {
			return
		}
	}
}

// getTrustedUntil returns the time until which a short estimate is believed without a probe.
func (a *pendingAttempt) getTrustedUntil() time.Time {
	if a.dueAt.IsZero() || a.dueAt.Sub(a.startedAt) >= protocol.MinReportedWait {
		return time.Time{}
	}
	return a.startedAt.Add(min(addMargin(a.dueAt.Sub(a.startedAt)), maxTrustedEstimate))
}

func addMargin(estimate time.Duration) time.Duration { return estimate*5/4 + 10*time.Millisecond }

func (c *call) startAttempt(t *target, now time.Time, pendingCount int) {
	maxDeclinedDials := 0
	if pendingCount > 0 {
		maxDeclinedDials = maxDeclinedCallDials
	}
	c.cancelEarlyHedge(t)
	t.attempt, t.probe, t.hedgeAt = t.getConnection(maxDeclinedDials).start(c.message, c.wakeup), nil, time.Time{}
	if !c.isSubmit() {
		c.checkAt = now.Add(max(c.minHedgeDelay, computeBackoff(readHedgeDelay, stalledHedgeDelay, pendingCount+1)))
		return
	}
	for _, other := range c.targets {
		other.estimate.overdueAt = time.Time{} // earlier estimates say nothing about this attempt
	}
	c.client.counters.submits.Add(1)
	c.client.counters.hedges.Add(int64(min(pendingCount, 1)))
	delay := firstCheckDelay
	if pendingCount >= c.getMaxFaulty() {
		delay = stalledHedgeDelay
	}
	c.checkAt = now.Add(addJitter(delay))
}

// collectProbes handles the probes that have ended or timed out.
func (c *call) collectProbes(now time.Time, pending []pendingAttempt) {
	for _, t := range c.targets {
		probe := t.probe
		if probe == nil {
			continue
		}
		state := probe.getState()
		if !state.isDone() {
			if now.Sub(probe.startedAt) < probeTimeout {
				continue
			}
			state.err = errNoResponse
		}
		t.probe = nil
		var reply *protocol.EstimateReply
		if state.err == nil {
			reply, state.err = castReply[*protocol.EstimateReply](state.reply)
		}
		if state.err != nil {
			c.recordFailure(t, probe, state.err)
			// A refused probe says nothing about the request, and the next replica is probed at once.
			t.refuser, c.checkAt = nil, time.Time{}
			if c.isSurveying && errors.Is(state.err, errBusy) {
				c.startProbe(t, now, pending) // its dial began before the survey
			}
			continue
		}
		if getRefusal(t.err) == nil {
			t.err = nil
		}
		t.estimate.update(reply.EstimatedWait, probe.startedAt, state.doneAt)
		t.hedgeAt = t.estimate.computeHedgeTime(now, pending)
		if t.hedgeAt.IsZero() && t.estimate.wait > idleEstimate {
			c.postponeCheck(now)
		}
	}
}

// postponeCheck spares a busy cluster further probes, once all probes of a check agree that it is
// busy. It relies on the smallest estimate, so a liar cannot lengthen the delay. The delay shrinks as
// the backlog drains, so that discarded requests arrive elsewhere before the cluster is idle.
func (c *call) postponeCheck(now time.Time) {
	wait, busyCount := maxEstimate, 0
	for _, t := range c.targets {
		if t.probe != nil || !t.hedgeAt.IsZero() || c.checkAt.IsZero() {
			return
		}
		if !t.estimate.returnedAt.IsZero() && t.attempt == nil {
			wait = min(wait, t.estimate.wait)
		}
		if t.estimate.wait > idleEstimate && now.Sub(t.estimate.returnedAt) < 2*maxCheckInterval {
			busyCount++
		}
	}
	if busyCount >= c.getMaxFaulty() {
		c.confirmedBusyAt = now
		c.client.confirmedWait.Store(int64(wait))
	}
	c.checkAt = now.Add(addJitter(min(max(wait, idleEstimate)/2, maxCheckInterval)))
}

// An estimate is the result of a probe.
type estimate struct {
	wait, roundTrip         time.Duration
	requestedAt, returnedAt time.Time
	// overdueAt is the earliest time by which any of this call's probes of the replica, allowing for
	// busyHedgeFactor, expected its backlog to have drained. A past stall cannot postpone it.
	overdueAt time.Time
}

func (e *estimate) update(wait time.Duration, startedAt, returnedAt time.Time) {
	e.wait, e.returnedAt, e.roundTrip = min(wait, maxEstimate), returnedAt, returnedAt.Sub(startedAt)
	if e.wait > idleEstimate {
		e.overdueAt = getEarlier(returnedAt.Add(busyHedgeFactor*e.wait), e.overdueAt)
	}
}

// computeHedgeTime returns the time from which the estimate justifies a hedge against all pending
// attempts, or zero if it does not.
func (e *estimate) computeHedgeTime(now time.Time, pending []pendingAttempt) time.Time {
	hedgeAt := now
	// An estimate does not cover a congested network, which delays the attempt's reply as well.
	if delayedUntil := e.returnedAt.Add(e.roundTrip - maxUncongestedRoundTrip); delayedUntil.After(now) {
		hedgeAt = delayedUntil
	}
	for _, attempt := range pending {
		var justifiedAt time.Time
		switch isIdle := e.wait <= idleEstimate; {
		case !attempt.startedAt.Before(e.requestedAt):
			return time.Time{} // the attempt has not had its own first check yet
		case attempt.isSilent && isIdle:
		case attempt.isSilent:
			// Under load every reply is slow, so the attempt gets the probe's round trip once more.
			justifiedAt = e.returnedAt.Add(e.roundTrip + min(e.wait/2, minSilence))
		case isIdle:
			justifiedAt = attempt.startedAt.Add(addMargin(e.wait))
		case now.Before(e.overdueAt):
			return time.Time{}
		}
		if justifiedAt.After(hedgeAt) {
			hedgeAt = justifiedAt
		}
	}
	return hedgeAt
}
