package ordering

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The log's time does not step back, so it would stand still after a batch that is dated ahead, and with it the log's age.
// This file keeps it running: a correct leader continues from the log's time, and the backups replace one that does not.

const (
	// A logClock loses one part in slewDivisor of the elapsed time, so that the log's time returns to the wall clock.
	slewDivisor = 8
	// maxDateLag is how far, beyond the leader's deadline, the date of a proposal may be behind the logClock.
	maxDateLag = 2 * time.Second
)

// A logClock extrapolates the log's time with the monotonic clock. It runs slower than real time, and is set only
// to times of executed batches, so it never leads the wall clock by more than a quorum has accepted.
type logClock struct {
	// sealTime is that of the last executed batch. The clock had the value baseTime at baseAt.
	sealTime, baseTime time.Time
	baseAt             time.Duration
}

func (c *logClock) getTime(now time.Duration) time.Time {
	elapsed := now - c.baseAt
	return c.baseTime.Add(elapsed - elapsed/slewDivisor)
}

// observeSeal sets the clock if sealTime is ahead of it, or has stepped back after a correction of the wall clocks.
func (c *logClock) observeSeal(now time.Duration, sealTime time.Time) {
	if sealTime.After(c.getTime(now)) || sealTime.Before(c.sealTime) {
		c.baseTime, c.baseAt = sealTime, now
	}
	c.sealTime = sealTime
}

// A dateRange holds this member's limits for the date of a new batch.
type dateRange struct {
	// center is the time from which the date may differ by max_clock_skew.
	center time.Time
	// minimum is the date that keeps the log's time running. It is zero after a correction of the wall clock.
	minimum time.Time
}

func (e *Executor) computeDateRange() dateRange {
	wallTime, maxSkew := e.Scheduler.WallTime(), e.GetView().Parameters().MaxClockSkew
	logTime := e.clock.getTime(e.Scheduler.Now())
	switch lead := logTime.Sub(wallTime); {
	case lead > 2*maxSkew:
		return dateRange{center: wallTime}
	case lead > maxSkew: // A member with a slower clock must not refuse the leader that continues from the log's time.
		return dateRange{center: logTime.Add(-maxSkew), minimum: wallTime.Add(maxSkew)}
	default:
		return dateRange{center: wallTime, minimum: logTime}
	}
}

// computeBatchDate returns the date of a batch that this member proposes now.
func (e *Executor) computeBatchDate() schema.Timestamp {
	date := e.Scheduler.WallTime()
	if minimum := e.computeDateRange().minimum; minimum.After(date) {
		date = minimum
	}
	return schema.TimestampOf(date)
}

// checkDateLag complains about a leader whose proposal would slow the log's time. Such a proposal may only have been
// delayed, so it is refused only if it holds a step of a key ceremony, whose safety depends on the log's time.
func (c *Consensus) checkDateLag(leader schema.MemberID, batch *Batch, minimum time.Time) error {
	lag := minimum.Sub(batch.time.Time())
	if lag <= maxDateLag+c.Proposer.GetDeadline() {
		return nil
	}
	c.Proposer.ReportLeaderFault(leader, "it dates its batches behind the log's time")
	if slices.ContainsFunc(batch.requests, isCeremonyStep) {
		return fmt.Errorf("batch holds a step of a key ceremony, and is dated %v behind the log's time", lag)
	}
	return nil
}

func isCeremonyStep(r *Request) bool {
	_, isStep := r.Verified.Operation.(*schema.KeyCeremony)
	return isStep
}
