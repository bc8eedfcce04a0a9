package client

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// A request that its replica discards can be told from a late one long before its answer is due,
// because no other replica has seen it proposed. So at its first check a Submit goes to f other
// replicas as a protocol.Hedge, which each serves only if the request is
// neglected and it has capacity. With the first replica, one of them is honest.
const (
	// A replica that declines an early hedge gets none for earlyHedgeBackoff, and one connection has at
	// most maxEarlyHedges pending. That keeps the start of a storm from sending every request three times.
	earlyHedgeBackoff = 3 * time.Second
	maxEarlyHedges    = 8
	// earlyHedgeTimeout ends an accepted early hedge, since only a nearly idle replica may accept one.
	earlyHedgeTimeout = 2 * time.Second
	// outdoneTimeout is how long after an early hedge has won the other attempts may still succeed.
	outdoneTimeout = 100 * time.Millisecond
)

// startEarlyHedges reports whether it has started any. A call does so at most once, and must have
// exactly one pending attempt.
func (c *call) startEarlyHedges(now time.Time) (hasStarted bool) {
	submit, isSubmit := c.message.(*protocol.Submit)
	if !isSubmit || c.hasHedgedEarly || c.findAttempted().attempt.connection.isReportedBusy.Load() {
		return false
	}
	c.hasHedgedEarly = true
	candidates := c.listCandidates()
	for _, t := range candidates[:min(len(candidates), c.getMaxFaulty())] {
		if now.Before(t.retryAt) || now.Before(t.busyUntil) || !t.connectForProbe(maxDeclinedCallDials) {
			continue
		}
		if connection := t.getConnection(maxDeclinedCallDials); connection.takesEarlyHedge(now) {
			t.earlyHedge, hasStarted = connection.start(&protocol.Hedge{Request: submit.Request}, c.wakeup), true
			c.client.counters.probes.Add(1)
		}
	}
	return hasStarted
}

// findAttempted returns the first target that has a pending attempt. There must be one.
func (c *call) findAttempted() *target {
	return c.targets[slices.IndexFunc(c.targets, func(t *target) bool { return t.attempt != nil })]
}

// collectEarlyHedges turns those that were accepted into attempts, and drops those that have failed or timed out.
func (c *call) collectEarlyHedges() {
	for _, t := range c.targets {
		if t.attempt != nil && t.attempt.isEarlyHedge && time.Since(t.attempt.startedAt) > earlyHedgeTimeout && t.attempt.getState().doneAt.IsZero() {
			t.attempt.cancel()
			t.attempt, c.checkAt = nil, time.Time{}
		}
		hedge := t.earlyHedge
		if hedge == nil {
			continue
		}
		state := hedge.getState()
		switch c.wasSent = c.wasSent || state.wasSent; {
		case getRefusal(state.err) != nil:
			// This says nothing about the request: a replica of an earlier version refuses it as malformed.
			t.earlyHedge, c.checkAt = nil, time.Time{}
			hedge.connection.postponeEarlyHedges()
		case state.err != nil:
			t.earlyHedge, c.checkAt = nil, time.Time{}
			c.recordFailure(t, hedge, state.err)
		case state.reply != nil || !state.dueAt.IsZero():
			t.attempt, t.earlyHedge, t.probe, t.hedgeAt = hedge, nil, nil, time.Time{}
			if len(c.listPendingAttempts()) > c.getMaxFaulty() {
				c.checkAt = time.Now().Add(addJitter(stalledHedgeDelay))
			}
		}
	}
}

// awaitOutdoneAttempt takes t's attempt out of its call, and penalizes t unless it succeeds soon.
// After a stall all attempts end together, and the order of their replies shows no fault.
func (t *target) awaitOutdoneAttempt() {
	attempt := t.attempt
	t.attempt = nil
	time.AfterFunc(outdoneTimeout, func() {
		if attempt.cancel(); attempt.getState().reply == nil {
			t.penalize(penaltyOutdone)
		}
	})
}

// cancelEarlyHedge ends t's early hedge, if it has one.
func (c *call) cancelEarlyHedge(t *target) {
	if hedge := t.earlyHedge; hedge != nil {
		hedge.cancel()
		t.earlyHedge, c.wasSent = nil, c.wasSent || hedge.getState().wasSent
	}
}

func (c *connection) takesEarlyHedge(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.earlyHedgeCount < maxEarlyHedges && !now.Before(c.nextEarlyHedge)
}

func (c *connection) postponeEarlyHedges() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextEarlyHedge = time.Now().Add(earlyHedgeBackoff)
}
