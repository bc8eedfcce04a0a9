package liveness

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

// A member that has started, joined or been cut off does not know which heartbeats it has lost or missed. It adopts
// for each incarnation the deadline by which a quorum of other members would all suspect it. One of those is correct and
// has any heartbeat that a quorum has acknowledged. After an outage of the cluster no quorum reports a deadline.

const (
	// transferInterval is the time between requests, and twice the least time between two reports to one peer.
	transferInterval = time.Second
	// deadlineUnit lets one byte hold heartbeat.Timeout.
	deadlineUnit = 100 * time.Millisecond
)

// A deadlineTransfer is the state of the latest DeadlineRequest.
type deadlineTransfer struct {
	nonce       schema.Hash
	requestedAt time.Duration
	// reports is nil unless a request is open.
	reports map[schema.MemberID]receivedReport
	// reportedAt is the time of this member's last report to each peer.
	reportedAt map[schema.MemberID]time.Duration
}

type receivedReport struct {
	*DeadlineReport
	receivedAt time.Duration
}

// transferDeadlines asks the other members for their deadlines while those of this member are uncertain.
func (d *Detector) transferDeadlines(now time.Duration) {
	transfer := &d.transfer
	if now-transfer.requestedAt < transferInterval {
		return
	}
	transfer.reports = nil
	if !d.tracker.containsUncertainSlot(now, func(s *slot) bool { return s.canAdoptDeadline(now) }) {
		return
	}
	if nonce, ok := d.drawNonce(); ok {
		transfer.nonce, transfer.requestedAt, transfer.reports = nonce, now, map[schema.MemberID]receivedReport{}
		d.broadcast(&DeadlineRequest{nonce})
	}
}

// IsAdoptingDeadlines reports whether this member lacks the deadline of an incarnation. The restart of another member
// would then leave fewer members that have them, and with fewer than a quorum no member adopts any.
func (d *Detector) IsAdoptingDeadlines() bool {
	return d.trackedSize == 0 || d.tracker.hasUncertainDeadline(d.config.Scheduler.Now())
}

// canAdoptDeadline waits until each heartbeat that this member has lost is too old to reach the others in time.
func (s *slot) canAdoptDeadline(requestedAt time.Duration) bool {
	return s.isUncertain && requestedAt-s.uncertainAt >= heartbeat.MaxAckDelay
}

// reportDeadlines sends nothing while this member would not vote by its deadlines.
func (d *Detector) reportDeadlines(now time.Duration, to schema.MemberID, request *DeadlineRequest) {
	if now-d.activeAt > maxInterruption || d.isAbstaining(now) || now-d.transfer.reportedAt[to] < transferInterval/2 {
		return
	}
	d.transfer.reportedAt[to] = now
	report := &DeadlineReport{Nonce: request.Nonce, LogSize: d.trackedSize, Remaining: make([]byte, min(len(d.tracker.slots), maxReportedIndexes))}
	for index := range report.Remaining {
		if s := &d.tracker.slots[index]; s.host != nil && !s.isUncertainAt(now) && s.getDeadline() <= now+heartbeat.Timeout {
			report.Remaining[index] = byte(max(s.getDeadline()-now, 0)/deadlineUnit + 1)
		}
	}
	d.config.Send(to, Messages.Marshal(report))
}

func (d *Detector) receiveDeadlines(now time.Duration, from schema.MemberID, report *DeadlineReport) {
	transfer, quorum := &d.transfer, d.membership.Quorum()
	if _, hasReported := transfer.reports[from]; transfer.reports == nil || report.Nonce != transfer.nonce || hasReported {
		return
	}
	report.Remaining = slices.Clone(report.Remaining)
	if transfer.reports[from] = (receivedReport{report, now}); len(transfer.reports) < quorum {
		return
	}
	var reports []receivedReport
	for _, received := range transfer.reports { // adoptDeadline does not depend on the order
		reports = append(reports, received)
	}
	for index := range d.tracker.slots {
		if s := &d.tracker.slots[index]; s.host != nil && s.uncertainAt <= transfer.requestedAt-heartbeat.MaxAckDelay {
			s.adoptDeadline(index, reports, quorum)
		}
	}
}

// adoptDeadline can only lower the deadline of the slot at index.
func (s *slot) adoptDeadline(index int, reports []receivedReport, quorum int) {
	deadlines := make([]time.Duration, 0, schema.MaxMembers)
	for _, report := range reports {
		if index >= len(report.Remaining) || int64(s.id) >= report.LogSize {
			continue
		}
		// A correct member reports no more, and a liar must not leave an incarnation with a later deadline.
		if remaining := time.Duration(report.Remaining[index]) * deadlineUnit; remaining > 0 && remaining <= heartbeat.Timeout+deadlineUnit {
			deadlines = append(deadlines, report.receivedAt+remaining)
		}
	}
	if len(deadlines) >= quorum {
		slices.Sort(deadlines)
		s.observedSince, s.isUncertain = min(s.observedSince, deadlines[quorum-1]-heartbeat.Timeout), false
	}
}
