package admission

import "time"

// These limits bound empty seals, which are batches that add no entry for a request. The log keeps the hash
// of each for good.
const (
	// MaxHoldDuration is the time between the proposals of a paced leader that has no executable request.
	MaxHoldDuration = 500 * time.Millisecond
	// A leader is paced while empty seals exceed one per pacingInterval, after a burst of pacingBurst. The
	// overdraft, of up to pacingBurst more, covers the batches that were in flight.
	pacingInterval, pacingBurst = time.Second, 32
	// A correct leader makes less than one per leaderSealInterval: one per pacingInterval and one per MaxHoldDuration.
	leaderSealInterval, leaderSealBurst = 250 * time.Millisecond, 8 * pacingBurst
)

// A SealMeter paces a leader that makes empty seals, and notices one that is not paced. Times are those of a
// sched.Scheduler. The zero value is ready to use.
type SealMeter struct{ pacing, leader allowance }

// ObserveEmptySeal records an empty seal of any proposer.
func (m *SealMeter) ObserveEmptySeal(now time.Duration) {
	m.pacing.charge(now, pacingInterval, 1)
	m.pacing.limitUsed(now, pacingInterval, 2*pacingBurst)
}

// IsPaced reports whether a leader must hold requests that it expects to add no entry.
func (m *SealMeter) IsPaced(now time.Duration) bool {
	return m.pacing.countUsed(now, pacingInterval) >= pacingBurst
}

// ChargeLeader records an empty seal of the leader, and reports whether it has made more than a correct one does.
// Once half of its burst is used, a seal is free if isJustified, which may be slow, reports that a paced leader
// could have proposed it.
func (m *SealMeter) ChargeLeader(now time.Duration, isJustified func() bool) (isExcessive bool) {
	if m.leader.countUsed(now, leaderSealInterval) >= leaderSealBurst/2 && isJustified() {
		return false
	}
	m.leader.charge(now, leaderSealInterval, 1)
	return m.leader.countUsed(now, leaderSealInterval) > leaderSealBurst
}

// ObserveLeaderChange starts the new leader's allowance.
func (m *SealMeter) ObserveLeaderChange() { m.leader = allowance{} }
