package livenessv3

import (
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/schema"
)

// A member that has started, joined or been cut off does not know which heartbeats it has lost or missed. It adopts
// for each host the deadline by which a quorum of other members would all suspect it. One of those is correct and has
// any heartbeat that reached a quorum. After an outage of the cluster no quorum reports a deadline.

const (
	// deliveryDelay is the time within which a heartbeat that this member has lost reaches the others.
	deliveryDelay = 2 * time.Second
	// transferInterval is the time between requests, and twice the least time between two reports to one peer.
	transferInterval = time.Second
)

// A deadlineTransfer is the state of the latest DeadlineRequest.
type deadlineTransfer struct {
	nonce       schema.Hash
	requestedAt time.Duration
	// reporters is nil unless a request is open. deadlines has at most one of each for every host.
	reporters map[schema.MemberID]bool
	deadlines map[heartbeat.HostID][]time.Duration
	// reportedAt is the time of this member's last report to each peer.
	reportedAt map[schema.MemberID]time.Duration
}

// transferDeadlines asks the other members for their deadlines while those of this member are uncertain.
func (d *Detector) transferDeadlines(now time.Duration) {
	transfer := &d.transfer
	if now-transfer.requestedAt < transferInterval {
		return
	}
	transfer.reporters, transfer.deadlines = nil, nil
	if !slices.ContainsFunc(d.tracker.hosts, func(host trackedHost) bool { return host.canAdoptDeadline(now) }) {
		return
	}
	if _, err := io.ReadFull(d.config.Random, transfer.nonce[:]); err != nil {
		d.config.Logger.Error("cannot create the nonce of a request for deadlines", "error", err)
		return
	}
	transfer.requestedAt, transfer.reporters, transfer.deadlines = now, map[schema.MemberID]bool{}, map[heartbeat.HostID][]time.Duration{}
	d.broadcast(&liveness.DeadlineRequest{Nonce: transfer.nonce})
}

// IsAdoptingDeadlines reports whether this member lacks the deadline of a host. The restart of another member would
// then leave fewer members that have them, and with fewer than a quorum no member adopts any.
func (d *Detector) IsAdoptingDeadlines() bool {
	return !d.hasAllHosts || d.tracker.hasUncertainHost(d.config.Scheduler.Now())
}

func (h *trackedHost) canAdoptDeadline(requestedAt time.Duration) bool {
	return h.isUncertainAt(requestedAt) && requestedAt-h.uncertainAt >= deliveryDelay
}

// reportDeadlines sends nothing while this member would not vote by its deadlines.
func (d *Detector) reportDeadlines(now time.Duration, to schema.MemberID, request *liveness.DeadlineRequest) {
	if now-d.activeAt > maxInterruption || d.isAbstaining(now) || now-d.transfer.reportedAt[to] < transferInterval/2 {
		return
	}
	d.transfer.reportedAt[to] = now
	report := &DeadlineReport{Nonce: request.Nonce}
	for index := range d.tracker.hosts {
		if host := &d.tracker.hosts[index]; !host.hasOnlySenders && !host.isUncertainAt(now) && len(report.Hosts) < maxReportedHosts {
			remaining := max(d.tracker.getDeadline(host)-now, 0)
			report.Hosts = append(report.Hosts, HostDeadline{host.id, remaining.Truncate(time.Millisecond) + time.Millisecond})
		}
	}
	d.config.Send(to, Messages.Marshal(report))
}

func (d *Detector) receiveDeadlines(now time.Duration, from schema.MemberID, report *DeadlineReport) {
	transfer := &d.transfer
	if transfer.reporters == nil || report.Nonce != transfer.nonce || transfer.reporters[from] {
		return
	}
	transfer.reporters[from] = true
	isCounted := make([]bool, len(d.tracker.hosts))
	for _, reported := range report.Hosts {
		index, found := d.tracker.indexByID[reported.ID]
		// A correct member reports no more, and a liar must not leave a host with a later deadline.
		if !found || isCounted[index] || reported.Remaining > heartbeat.Timeout+time.Millisecond {
			continue
		}
		isCounted[index] = true
		host := &d.tracker.hosts[index]
		if host.uncertainAt > transfer.requestedAt-deliveryDelay {
			continue
		}
		deadlines := append(transfer.deadlines[host.id], now+max(reported.Remaining, 0))
		transfer.deadlines[host.id] = deadlines
		if quorum := d.membership.Quorum(); len(deadlines) >= quorum {
			slices.Sort(deadlines)
			host.observedSince, host.isUncertain = min(host.observedSince, deadlines[quorum-1]-heartbeat.Timeout), false
		}
	}
}
