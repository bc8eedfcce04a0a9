package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// In a storm every host has a late request. If each opened two more connections for its probes, the
// handshakes would cost more than the certificates. So a replica that announces a long wait is first
// asked to back it with the signed reports of f others. See journal/sparse-hosts.md.
const (
	// maxReportedDelay bounds how long reports, which a liar may replay, keep a call from probing.
	// It starts again whenever f other replicas confirm the backlog directly.
	maxReportedDelay = 30 * time.Second
	// reportGrace is the time that the members need to exchange reports when a storm starts.
	reportGrace = 250 * time.Millisecond
	// maxProbeConnections bounds what all the clients of a process open for probes, so that a
	// process with thousands of clients stays within its limit on open files.
	maxProbeConnections = 4096
)

var probeConnectionCount atomic.Int64

// deferToBacklogReports reports whether the probes of other replicas can wait, because attempt's
// replica has shown that the cluster is busy or is about to. It then sets the time of the next check.
func (c *call) deferToBacklogReports(now time.Time, attempt pendingAttempt) bool {
	age := now.Sub(attempt.startedAt)
	remaining := maxReportedDelay - min(age, now.Sub(c.confirmedBusyAt))
	if attempt.dueAt.IsZero() || attempt.isSilent || remaining <= 0 {
		return false
	}
	home := c.findAttempted()
	wasBusy := attempt.dueAt.Sub(attempt.startedAt) >= protocol.MinReportedWait
	if !home.attempt.connection.isReportedBusy.Load() {
		interval := max(firstCheckDelay, age/8)
		if c.ownProbe == nil {
			// This also shows whether the replica still runs: one with a backlog is quiet too.
			c.ownProbe = home.requestEstimate(now.Add(-interval), c.wakeup)
		}
		probe, state := c.ownProbe, c.ownProbe.getState()
		if deadline := probe.startedAt.Add(probeTimeout); !state.isDone() && wasBusy && now.Before(deadline) {
			c.checkAt, c.checksOnWakeup = deadline, true
			return true
		} else if !state.isDone() {
			c.checkAt = now.Add(addJitter(interval))
			return false
		}
		probe.reportedOnce.Do(func() {
			if reply, isEstimate := state.reply.(*protocol.EstimateReply); isEstimate {
				probe.connection.startReportRenewal(c.client.verifyBacklogs(reply, probe.connection.getPeer()))
			}
		})
	}
	if c.ownProbe = nil; home.attempt.connection.isReportedBusy.Load() {
		c.checkAt, c.checksOnWakeup = now.Add(remaining), true
		return true
	}
	return wasBusy && age < reportGrace
}

// startReportRenewal lets one verified wait postpone the checks of all the calls on the connection.
// They have no timer meanwhile, because thousands of timers would starve the sockets' readers.
func (c *connection) startReportRenewal(wait time.Duration) {
	if wait >= protocol.MinReportedWait && c.isReportedBusy.CompareAndSwap(false, true) {
		c.client.runInBackground(func() {
			for wait >= protocol.MinReportedWait {
				c.client.confirmedWait.Store(int64(wait))
				wait = c.renewReport(addJitter(min(wait/2, maxCheckInterval)))
			}
			c.isReportedBusy.Store(false)
			c.wakeCalls()
		})
	}
}

// renewReport returns the verified wait after delay, or 0 if there is none or no request needs it.
func (c *connection) renewReport(delay time.Duration) time.Duration {
	select {
	case <-time.After(delay):
	case <-c.ctx.Done():
		return 0
	}
	if !c.wakeOldestCall() { // it may be due for a trial
		return 0
	}
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	c.client.counters.probes.Add(1)
	reply, err := roundTrip[*protocol.EstimateReply](ctx, c, &protocol.GetEstimate{})
	if err != nil {
		return 0
	}
	return c.client.verifyBacklogs(reply, c.getPeer())
}

func (c *connection) wakeCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range c.pending {
		if !e.state.dueAt.IsZero() {
			e.wakeSubscribers()
		}
	}
}

// wakeOldestCall reports whether the replica has accepted any pending request.
func (c *connection) wakeOldestCall() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var oldest *exchange
	for _, e := range c.pending {
		if !e.state.dueAt.IsZero() && (oldest == nil || e.id < oldest.id) {
			oldest = e
		}
	}
	if oldest != nil {
		oldest.wakeSubscribers()
	}
	return oldest != nil
}

// verifyBacklogs returns the shortest wait that sender and f other members report, or 0.
func (c *Client) verifyBacklogs(reply *protocol.EstimateReply, sender *schema.Member) time.Duration {
	latest, wait := c.Chain().Latest(), reply.EstimatedWait
	if sender == nil || len(reply.Backlogs) != latest.MaxFaulty() {
		return 0
	}
	reporters := []schema.MemberID{sender.ID}
	for _, report := range reply.Backlogs {
		member := latest.ByID(report.Member)
		if member == nil || slices.Contains(reporters, member.ID) || c.isLongBefore(report.Size) ||
			!edsig.Verify(member.SigningKey, report.SignedMessage(c.config.GenesisHash), report.Signature) {
			return 0
		}
		reporters, wait = append(reporters, member.ID), min(wait, report.Wait)
	}
	return wait
}

// isLongBefore reports whether the client has seen a head that is more than a moment of a storm
// beyond size.
func (c *Client) isLongBefore(size int64) bool {
	const stormEntriesPerSecond = 20_000
	head := c.Head()
	return head != nil && head.Size-size > stormEntriesPerSecond
}

// connectForProbe reports whether the replica is connected, or the process could afford to dial it.
func (r *replica) connectForProbe(maxDeclinedDials int) bool {
	r.mutex.Lock()
	isConnected := r.connection != nil && r.connection.isUsable()
	r.mutex.Unlock()
	if isConnected {
		return true
	}
	if probeConnectionCount.Add(1) > maxProbeConnections {
		probeConnectionCount.Add(-1)
		return false
	}
	context.AfterFunc(r.getConnection(maxDeclinedDials).ctx, func() { probeConnectionCount.Add(-1) })
	return true
}
