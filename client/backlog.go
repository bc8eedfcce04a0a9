package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/edsig"
	"github.com/lomafreight/septet/internal/protocol"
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
	if attempt.dueAt.IsZero() || min(age, now.Sub(c.confirmedBusyAt)) > maxReportedDelay {
		return false
	}
	home := c.findAttempted()
	if busyUntil := home.attempt.connection.getReportedBusyUntil(); now.Before(busyUntil) {
		c.ownProbe, c.checkAt = nil, busyUntil
		return true
	}
	interval := max(firstCheckDelay, age/8)
	if c.ownProbe == nil {
		// This also shows whether the replica still runs: one with a backlog is quiet too.
		c.ownProbe = home.requestEstimate(now.Add(-interval), c.wakeup)
	}
	probe, state := c.ownProbe, c.ownProbe.getState()
	wasBusy := attempt.dueAt.Sub(attempt.startedAt) >= protocol.MinReportedWait
	if !state.isDone() {
		c.checkAt = now.Add(addJitter(interval))
		return wasBusy && now.Sub(probe.startedAt) < min(max(2*age, reportGrace), probeTimeout)
	}
	c.ownProbe = nil
	probe.reportedOnce.Do(func() {
		if reply, isEstimate := state.reply.(*protocol.EstimateReply); isEstimate {
			probe.connection.recordReportedWait(c.client.verifyBacklogs(reply, probe.connection.getPeer()))
		}
	})
	if busyUntil := probe.connection.getReportedBusyUntil(); now.Before(busyUntil) {
		c.checkAt = busyUntil
		return true
	}
	return wasBusy && age < reportGrace
}

// recordReportedWait lets one verified reply postpone the checks of all the calls on the connection.
func (c *connection) recordReportedWait(wait time.Duration) {
	if wait >= protocol.MinReportedWait {
		c.client.confirmedWait.Store(int64(wait))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reportedBusyUntil = time.Now().Add(addJitter(min(wait/2, maxCheckInterval)))
	}
}

func (c *connection) getReportedBusyUntil() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reportedBusyUntil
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
