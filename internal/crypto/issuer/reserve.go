package issuer

import "time"

// reserveInterval is the time between two blocks of commitments that a coordinator adds to the reserve
// of each member. It is within the signers' quota, and completes the largest reserve in 15 s.
const reserveInterval = 30 * time.Millisecond

// BuildReserve collects, in the background, this coordinator's commitments for a storm of
// signatureCount signatures. Nonces are half of the cost of a signature, and a reserve takes them out
// of the storm. Call it periodically, with 0 while other work has priority.
func (i *Issuer) BuildReserve(signatureCount int) {
	l := i.coordinator.lanes[BulkLane]
	if len(l.members) == 0 {
		return
	}
	// If only a threshold of members is left, they share the coordination and each signs every target.
	l.reserveSize = min(signatureCount/int(l.sharing.group.Threshold), l.maxReserve)
	if !l.isReserveScheduled {
		l.extendReserve()
	}
}

// extendReserve requests one block for each pool that is below reserveSize. It repeats only while no
// target is pending, so that under load the reserve grows by one block per call of BuildReserve.
func (l *coordinatorLane) extendReserve() {
	isIncomplete := false
	for _, member := range l.members {
		if l.isBusy() || member.disconnected || member.pool.count+MaxCommitmentCount > l.reserveSize {
			continue
		}
		isIncomplete = true
		if member.pool.requestedCount == 0 {
			l.requestCommitments(l.config.Scheduler.Now(), member, MaxCommitmentCount, false)
		}
		l.scheduleDispatch() // which notices a lost request
	}
	l.isReserveScheduled = isIncomplete && len(l.tasks) == 0
	if l.isReserveScheduled {
		l.config.Scheduler.After(reserveInterval, l.extendReserve)
	}
}
