package client

import (
	"errors"
	"slices"
	"time"
)

// In a storm a replica that discards requests looks like a busy one until the others have drained.
// But a correct replica takes turns among its hosts, so a host with many requests gets a steady
// series of answers. If that series stops, one request is hedged as a trial, and if another replica
// answers it first, the host moves all the others. See journal/latency-under-faults.md.
const (
	// A trial needs minTrialRequests pending requests, and no answer for minNeglectDuration and for
	// neglectFactor times the expected interval between two answers.
	minTrialRequests   = 16
	minNeglectDuration = 2 * time.Second
	neglectFactor      = 8
)

var errNeglected = errors.New("accepted requests and answered none, while another replica did")

// startTrial hedges the call if its turn has come to test a replica, and reports whether it has.
func (c *call) startTrial(now time.Time, pending []pendingAttempt) bool {
	hedgeCount, backlog := c.getMaxFaulty()+1-len(pending), time.Duration(c.client.confirmedWait.Load())
	isDue := func(t *target) bool {
		return t.attempt != nil && t.attempt.connection.claimTrial(now, t.attempt.startedAt, backlog)
	}
	if !c.isSubmit() || hedgeCount <= 0 || !slices.ContainsFunc(c.targets, isDue) {
		return false
	}
	candidates := c.listCandidates()
	for i, t := range candidates[:min(len(candidates), hedgeCount)] {
		c.startAttempt(t, now, len(pending)+i)
	}
	return true
}

// claimTrial reports whether the call that has waited here since start should be a trial. If so, the
// next one is not due before the same time has passed again. Backlog is the cluster's wait.
func (c *connection) claimTrial(now, start time.Time, backlog time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) < minTrialRequests || now.Before(c.nextTrial) {
		return false
	}
	duration := min(now.Sub(start), now.Sub(c.committedAt))
	if duration < max(minNeglectDuration, neglectFactor*backlog/time.Duration(len(c.pending))) {
		return false
	}
	c.nextTrial = now.Add(duration)
	return true
}

// cancelNeglected withdraws the accepted requests that started before winnerStart, if the replica
// has answered none since outdone started. Their calls then choose another replica.
func (c *connection) cancelNeglected(outdone *exchange, winnerStart time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(outdone.startedAt) < minNeglectDuration || c.committedAt.After(outdone.startedAt) {
		return
	}
	for _, e := range c.pending {
		if !e.state.dueAt.IsZero() && e.startedAt.Before(winnerStart) {
			e.cancelLocked(errNeglected)
		}
	}
}
