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
	// maxContinuedSkews bounds, in units of max_clock_skew, how far ahead of a backup's wall clock a correct leader continues the
	// log's time: by two beyond the clock that it follows, which is one from its own, which is one from the backup's.
	maxContinuedSkews = 4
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

// computeDateRange returns the limits of a member whose wall clock shows wallTime.
func (e *Executor) computeDateRange(wallTime time.Time) dateRange {
	maxSkew := e.GetView().Parameters().MaxClockSkew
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

// computeBatchDate returns the date of a batch that this member proposes now. It meets the minimum of the peer
// whose clock is furthest ahead within max_clock_skew. A lie in peerOffsets cannot move it beyond the logClock.
func (e *Executor) computeBatchDate(peerOffsets []time.Duration) schema.Timestamp {
	var maxOffset time.Duration
	for _, offset := range peerOffsets {
		if offset <= e.GetView().Parameters().MaxClockSkew {
			maxOffset = max(maxOffset, offset)
		}
	}
	date := e.Scheduler.WallTime()
	if minimum := e.computeDateRange(date.Add(maxOffset)).minimum; minimum.After(date) {
		date = minimum
	}
	return schema.TimestampOf(date)
}

// continuesLogTime reports whether a member that expects a correction may accept batch, which is none. After the clocks have
// stepped back, the slower ones call for a correction and the faster ones refuse it, and neither may have a quorum.
func (e *Executor) continuesLogTime(batch *Batch) bool {
	logTime, maxSkew := e.clock.getTime(e.Scheduler.Now()), e.GetView().Parameters().MaxClockSkew
	isCorrection := func(b *Batch) bool { return logTime.Sub(b.time.Time()) > 2*maxSkew }
	lead := logTime.Sub(e.Scheduler.WallTime())
	if lead <= 2*maxSkew || lead > maxContinuedSkews*maxSkew || batch.time.Time().After(logTime) || isCorrection(batch) {
		return false
	}
	// A leader that alternated between both in its pipeline would add to the log's age each time.
	return !slices.ContainsFunc(e.prepared, func(b *Batch) bool { return b.Slot < batch.Slot && isCorrection(b) })
}

// checkDateLag complains about a leader whose proposal would slow the log's time. Such a proposal may only have been
// delayed, so it is refused only if it may hold a step of a key ceremony, whose safety depends on the log's time.
func (c *Consensus) checkDateLag(leader schema.MemberID, batch *Batch, minimum time.Time) error {
	lag, maxLag, now := minimum.Sub(batch.time.Time()), maxDateLag+c.Proposer.GetDeadline(), c.Scheduler.Now()
	if lag > maxLag && now >= c.staleUntil {
		c.Proposer.ReportLeaderFault(leader, "it dates its batches behind the log's time")
	}
	if lag <= maxLag-c.Executor.ageBounds.getWithheldAge(now) { // A low MaxAge has used up that much of maxLag.
		return nil
	}
	if batch.isDeferred || slices.ContainsFunc(batch.requests, isCeremonyStep) {
		return fmt.Errorf("batch may hold a step of a key ceremony, and is dated %v behind the log's time", lag)
	}
	return nil
}

func isCeremonyStep(r *Request) bool {
	_, isStep := r.Verified.Operation.(*schema.KeyCeremony)
	return isStep
}
