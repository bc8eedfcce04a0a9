package ordering

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The dates of batches do not show whether time has passed or the clocks have jumped. So each member also bounds the log age by
// its monotonic clock, and a leader whose date would exceed that bound states a MaxAge. See journal/bugs/consensus/log-age-after-a-clock-jump.md.

const (
	// The ceiling gains one part in driftDivisor on the monotonic clock, which covers the drift between members.
	driftDivisor = 1000
	// maxAgeMargin bounds the distance that a leader keeps from its own ceiling, for the backups whose ceilings are lower.
	maxAgeMargin = 500 * time.Millisecond
	// ageRetryDelay is shorter than a tick, so that a ceiling which is slightly below the leader's causes no complaint.
	ageRetryDelay = 2 * time.Millisecond
	// minBackwardStep exceeds the error of reading two clocks.
	minBackwardStep = time.Second
	unboundedAge    = time.Duration(math.MaxInt64)
)

// ageBounds holds one member's limits for the log age after a new batch.
type ageBounds struct {
	// executedAge and maxStep are the age and the MaxAgeStep of the executed state.
	executedAge, maxStep time.Duration
	// acceptedAge is the highest age that this member has executed, proposed or accepted.
	acceptedAge time.Duration
	// ceiling is a token bucket of size maxStep above acceptedAge, as of ceilingAt. Only a vote discards its excess, so a member that
	// fetches the batches of an interval still has that interval's credit. It is 0, and unlimited, until the first vote.
	ceiling, ceilingAt time.Duration
	// wallOffset is the highest lead of the wall clock on the monotonic one since the wall clock last stepped back.
	wallOffset time.Duration
	// floor extrapolates executedAge from floorAt, at the rate of a logClock.
	floor, floorAt time.Duration
	// Until withheldUntil, a MaxAge below the floor may still delay the age.
	withheldUntil time.Duration
}

// observeSeal takes the age and the MaxAgeStep of each executed state.
func (b *ageBounds) observeSeal(now, age, maxStep time.Duration) {
	if age < b.executedAge { // A recovery has dropped batches.
		*b = ageBounds{}
	}
	if b.extrapolateCeiling(now) < age {
		b.ceiling, b.ceilingAt = age, now
	}
	b.floor, b.floorAt = max(b.getFloor(now), age), now
	b.executedAge, b.maxStep, b.acceptedAge = age, maxStep, max(b.acceptedAge, age)
}

// observeClocks credits the ceiling with a forward step of this member's own wall clock, which no leader can cause.
// The next vote cuts that credit to maxStep, as after an outage.
func (b *ageBounds) observeClocks(now time.Duration, wallTime time.Time) {
	offset := time.Duration(wallTime.UnixNano()) - now
	step := offset - b.wallOffset
	if step > 0 && b.ceiling != 0 {
		b.ceiling += step
	}
	if step > 0 || step < -minBackwardStep {
		b.wallOffset = offset
	}
}

func (b *ageBounds) getFloor(now time.Duration) time.Duration {
	elapsed := now - b.floorAt
	return min(b.floor+elapsed-elapsed/slewDivisor, b.executedAge+b.maxStep)
}

// getCeiling returns the highest age that this member accepts, given that the log has reached decidedAge.
func (b *ageBounds) getCeiling(now, decidedAge time.Duration) time.Duration {
	return max(min(b.extrapolateCeiling(now), max(b.acceptedAge, decidedAge)+b.maxStep), decidedAge)
}

func (b *ageBounds) extrapolateCeiling(now time.Duration) time.Duration {
	if b.ceiling == 0 {
		return unboundedAge
	}
	elapsed := now - b.ceilingAt
	return b.ceiling + elapsed + elapsed/driftDivisor
}

// recordVote takes the age of a batch that this member proposes or accepts under ceiling.
func (b *ageBounds) recordVote(now, age, ceiling time.Duration) {
	b.acceptedAge, b.ceiling, b.ceilingAt = max(b.acceptedAge, age), ceiling, now
}

// getWithheldAge returns how far an accepted MaxAge has been below the floor, less what the slower floor has made up since.
func (b *ageBounds) getWithheldAge(now time.Duration) time.Duration {
	return max(b.withheldUntil-now, 0) / slewDivisor
}

// findSealBefore returns the latest known seal on which slot builds: that of the executed state or of a committed head.
func (c *Consensus) findSealBefore(slot uint64) schema.Seal {
	seal := c.Executor.GetView().Seal()
	if head := c.Committer.GetTarget(); head != nil && head.Seal.Slot > seal.Slot && head.Seal.Slot < slot {
		return head.Seal
	}
	return seal
}

// boundAgeByDate returns an upper bound of the age after a batch in slot that has date and no MaxAge.
func (e *Executor) boundAgeByDate(base schema.Seal, slot uint64, date schema.Timestamp) time.Duration {
	earliest, latest := date, max(date, base.Time)
	for _, b := range e.prepared {
		if b.Slot > base.Slot && b.Slot < slot && b.proposer != 0 {
			earliest, latest = min(earliest, b.time), max(latest, b.time)
		}
	}
	step := date.Time().Sub(base.Time.Time())
	if slot == e.GetSlot()+1 {
		return base.Age + min(max(step, 0), e.ageBounds.maxStep)
	}
	if latest.Time().Sub(earliest.Time()) > 2*e.GetView().Parameters().MaxClockSkew || step > unboundedAge-base.Age {
		return unboundedAge // After a correction of the time, an interval counts again.
	}
	return base.Age + max(step, 0)
}

// chooseMaxAge returns the MaxAge of this leader's batch in slot, which is 0 unless date adds more age than the backups may accept.
func (c *Consensus) chooseMaxAge(slot uint64, date schema.Timestamp, isFirstOfTerm bool) (maxAge time.Duration) {
	if !c.Executor.GetView().Rules().LimitsAgePerBatch {
		return 0
	}
	bounds, base, now := &c.Executor.ageBounds, c.findSealBefore(slot), c.Scheduler.Now()
	bounds.observeClocks(now, c.Scheduler.WallTime())
	if isFirstOfTerm { // The backups may not have seen the undecided proposals that this member has accepted.
		bounds.acceptedAge = base.Age
	}
	age, ceiling := c.Executor.boundAgeByDate(base, slot, date), bounds.getCeiling(now, base.Age)
	if margin := min(maxAgeMargin, bounds.maxStep/8); age > ceiling-margin {
		age = max((ceiling - 2*margin).Truncate(time.Millisecond), time.Millisecond) // The second margin spares the next batches a MaxAge.
		maxAge = age
	}
	bounds.recordVote(now, age, ceiling)
	return maxAge
}

// acceptAge checks the age that batch can reach, and records it if it is within this member's bounds.
func (c *Consensus) acceptAge(batch *Batch) error {
	if !c.Executor.GetView().Rules().LimitsAgePerBatch {
		if batch.maxAge != 0 { // A replica of an earlier release would execute it as the null batch.
			return errors.New("batch has a maximum age, which needs state version 5")
		}
		return nil
	}
	bounds, base, now := &c.Executor.ageBounds, c.findSealBefore(batch.Slot), c.Scheduler.Now()
	bounds.observeClocks(now, c.Scheduler.WallTime())
	age, ceiling := c.Executor.boundAgeByDate(base, batch.Slot, batch.time), bounds.getCeiling(now, base.Age)
	var lag time.Duration
	if batch.maxAge != 0 {
		age, lag = min(age, batch.maxAge), max(bounds.getFloor(now)-batch.maxAge, 0)
	}
	if age > ceiling {
		c.scheduleAgeRetry()
		return fmt.Errorf("batch can advance the log age to %v, expected at most %v", age, ceiling)
	}
	if maxLag := maxDateLag + c.Proposer.GetDeadline(); lag > maxLag {
		return fmt.Errorf("batch limits the log age to %v, expected at least %v", batch.maxAge, batch.maxAge+lag-maxLag)
	}
	bounds.recordVote(now, age, ceiling)
	bounds.withheldUntil = max(bounds.withheldUntil, now+lag*slewDivisor)
	return nil
}

func (c *Consensus) scheduleAgeRetry() {
	if !c.isAgeRetryScheduled {
		c.isAgeRetryScheduled = true
		c.Scheduler.After(ageRetryDelay, func() {
			c.isAgeRetryScheduled = false
			c.RetryProposals()
		})
	}
}
