package client

import (
	"time"

	"github.com/lomafreight/septet/internal/protocol"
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
	maxTrustedEstimate = 100 * time.Millisecond
	maxCheckInterval   = 4 * time.Second
	// idleEstimate is the largest estimate of a replica that has capacity for duplicates.
	idleEstimate = 250 * time.Millisecond
	// busyHedgeFactor is how many times a busy replica's estimate must fit into the time that an
	// attempt still needs or is overdue.
	busyHedgeFactor = 4
	probeTimeout    = 2 * time.Second
	// stalledHedgeDelay separates further hedges once f+1 attempts are pending. One of those is at
	// an honest replica, so the cluster itself is probably stalled.
	stalledHedgeDelay = time.Second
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
				return c.checkAt
			}
		}
	}
	if len(pending) == 0 || !now.Before(c.checkAt) {
		c.check(now, pending)
	}
	next := c.checkAt
	for _, t := range c.targets {
		if !t.hedgeAt.IsZero() && t.hedgeAt.Before(next) {
			next = t.hedgeAt
		}
	}
	return next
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
	_, isSubmit := c.message.(*protocol.Submit)
	probeCount := max(1, c.getMaxFaulty()+1-len(pending))
	for _, t := range c.listCandidates() {
		switch {
		case now.Before(t.retryAt):
			if t.retryAt.Before(c.checkAt) {
				c.checkAt = t.retryAt
			}
			continue
		case len(pending) == 0 || !isSubmit:
			c.startAttempt(t, now, len(pending))
			return
		case t.probe == nil && t.hedgeAt.IsZero():
			t.probe = t.requestEstimate(c.wakeup)
			signal(c.wakeup) // a shared probe may be done already
		}
		if probeCount--; probeCount == 0 {
			return
		}
	}
}

// getTrustedUntil returns the time until which a short estimate is believed without a probe.
func (a *pendingAttempt) getTrustedUntil() time.Time {
	if a.dueAt.IsZero() {
		return time.Time{}
	}
	return a.startedAt.Add(min(addMargin(a.dueAt.Sub(a.startedAt)), maxTrustedEstimate))
}

func addMargin(estimate time.Duration) time.Duration { return estimate*5/4 + 10*time.Millisecond }

func (c *call) startAttempt(t *target, now time.Time, pendingCount int) {
	for _, other := range c.targets {
		other.probe, other.hedgeAt = nil, time.Time{}
	}
	t.attempt = t.connect().start(c.message, c.wakeup)
	delay := addJitter(firstCheckDelay)
	if _, isSubmit := c.message.(*protocol.Submit); !isSubmit {
		delay = computeBackoff(readHedgeDelay, stalledHedgeDelay, pendingCount+1)
	} else if pendingCount >= c.getMaxFaulty() {
		delay = addJitter(stalledHedgeDelay)
	}
	c.checkAt = now.Add(delay)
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
			continue
		}
		t.estimate = estimate{min(reply.EstimatedWait, maxEstimate), probe.startedAt, state.doneAt}
		t.hedgeAt = t.estimate.computeHedgeTime(now, pending)
	}
}

// An estimate is the result of a probe.
type estimate struct {
	wait                  time.Duration
	startedAt, returnedAt time.Time
}

// computeHedgeTime returns the time from which the estimate justifies a hedge against all pending
// attempts, or zero if it does not.
func (e *estimate) computeHedgeTime(now time.Time, pending []pendingAttempt) time.Time {
	hedgeAt := now
	for _, attempt := range pending {
		var justifiedAt time.Time
		switch isIdle := e.wait <= idleEstimate; {
		case attempt.isSilent && isIdle:
		case attempt.isSilent:
			// Under load every reply is slow, so the attempt gets the probe's round trip once more.
			justifiedAt = e.returnedAt.Add(e.returnedAt.Sub(e.startedAt) + firstCheckDelay)
		case isIdle:
			justifiedAt = attempt.startedAt.Add(addMargin(e.wait))
		default:
			dueAt := attempt.dueAt
			if dueAt.IsZero() {
				dueAt = attempt.startedAt
			}
			if now.Sub(dueAt).Abs() <= busyHedgeFactor*e.wait {
				return time.Time{}
			}
		}
		if justifiedAt.After(hedgeAt) {
			hedgeAt = justifiedAt
		}
	}
	return hedgeAt
}
