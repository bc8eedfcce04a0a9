package admission

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/schema"
)

// These limits bound waste, which is validly signed requests that add no entry. They are in units
// of MeasureCost.
const (
	// A sender that exceeds this rate and burst of waste is throttled for throttleDuration. The burst
	// covers a window that is forwarded again after a view change.
	wasteRate, wasteBurst = 500, MaxSenderCost
	throttleDuration      = time.Minute
	// The throttle is above wasteRate, so a sender that goes on wasting stays throttled.
	throttledRate, throttledBurst = 600, 256

	// A correct leader passes on less than this of each member's waste: the sender's own allowance, and
	// what its two lanes and its queue for verification held when it was throttled.
	leaderWasteRate, leaderWasteBurst = 2 * wasteRate, wasteBurst + MaxSenderCost + maxUrgentCost + 2*MaxWindowCost

	// A sender's stalled requests are verified in advance up to this rate and burst, whether or not they add entries.
	stalledRate, stalledBurst = wasteRate, 2048

	bytesPerUnit = 512
)

// These limits bound costly waste, which is refused requests whose examination takes operations on curve points.
const (
	// A sender gets one per costlyInterval, after a burst of costlyBurst. Beyond that its costly requests are ignored.
	costlyInterval, costlyBurst = 50 * time.Millisecond, 64
	// leaderCostlyBurst also covers, for each member, what the batches in flight examine before it is charged.
	leaderCostlyBurst = 32 * costlyBurst
	// WatchedCostlyInterval is the least time between the wasted costly requests that a correct member forwards for one origin,
	// after a short burst. The leader charges each twice at most, so five faulty origins use half of that member's allowance.
	WatchedCostlyInterval = 20 * costlyInterval
)

// MeasureCost returns the cost of a request in units of about one signature check.
func MeasureCost(length int) int { return 1 + length/bytesPerUnit }

// A WasteMeter throttles the senders of waste at the leader, and notices a leader that does not.
// Times are those of a sched.Scheduler.
type WasteMeter struct {
	senders      map[schema.MemberID]*senderWaste
	leaderWaste  *rate.Limiter
	leaderCostly allowance
}

type senderWaste struct {
	waste, throttle *rate.Limiter
	stalled         *rate.Limiter
	throttledUntil  time.Duration
	costly          allowance
	// excusedSize is the size of the log whose entries ExcuseSender has used.
	excusedSize int64
}

func toTime(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }

// Admit reports whether to look at a request of sender.
func (m *WasteMeter) Admit(now time.Duration, sender schema.MemberID, length int) bool {
	s := m.senders[sender]
	return s == nil || now >= s.throttledUntil || s.throttle.AllowN(toTime(now), MeasureCost(length))
}

func (m *WasteMeter) getSender(sender schema.MemberID) *senderWaste {
	if m.senders == nil {
		m.senders = map[schema.MemberID]*senderWaste{}
	}
	s := m.senders[sender]
	if s == nil {
		s = &senderWaste{waste: rate.NewLimiter(wasteRate, wasteBurst), throttle: rate.NewLimiter(throttledRate, throttledBurst)}
		s.stalled = rate.NewLimiter(stalledRate, stalledBurst)
		m.senders[sender] = s
	}
	return s
}

// AdmitStalled reports whether to verify a stalled request of sender, with cost, before it is forwarded or proposed.
func (m *WasteMeter) AdmitStalled(now time.Duration, sender schema.MemberID, cost int) bool {
	return m.getSender(sender).stalled.AllowN(toTime(now), cost)
}

// ChargeSender records that a request of sender was waste.
func (m *WasteMeter) ChargeSender(now time.Duration, sender schema.MemberID, length int) {
	if s := m.getSender(sender); !s.waste.AllowN(toTime(now), MeasureCost(length)) {
		s.throttledUntil = now + throttleDuration
	}
}

// ExcuseSender reports whether to waive the charge for a logged request of sender. Each of the last recentCount entries of a
// log with logSize pays for one, however often sender repeats a request.
func (m *WasteMeter) ExcuseSender(sender schema.MemberID, logSize, recentCount int64) bool {
	s := m.getSender(sender)
	if s.excusedSize >= logSize {
		return false
	}
	s.excusedSize = max(s.excusedSize, logSize-recentCount) + 1
	return true
}

// ChargeLeader records the cost of the waste in a batch, and reports whether the leader has proposed
// more than a correct one takes from memberCount members.
func (m *WasteMeter) ChargeLeader(now time.Duration, waste, memberCount int) (isExcessive bool) {
	if m.leaderWaste == nil {
		m.leaderWaste = rate.NewLimiter(rate.Limit(memberCount*leaderWasteRate), memberCount*leaderWasteBurst)
	}
	return !m.leaderWaste.AllowN(toTime(now), waste)
}

// AdmitCostly reports whether to examine or propose a costly request of sender.
func (m *WasteMeter) AdmitCostly(now time.Duration, sender schema.MemberID) bool {
	return m.getSender(sender).costly.countUsed(now, costlyInterval) < costlyBurst
}

// ChargeCostlySender records that a costly request of sender was examined and refused.
func (m *WasteMeter) ChargeCostlySender(now time.Duration, sender schema.MemberID) {
	m.getSender(sender).costly.charge(now, costlyInterval, 1)
}

// ChargeCostlyLeader is ChargeLeader for count requests that were examined and refused.
func (m *WasteMeter) ChargeCostlyLeader(now time.Duration, count, memberCount int) (isExcessive bool) {
	interval := costlyInterval / time.Duration(memberCount)
	m.leaderCostly.charge(now, interval, count)
	return m.leaderCostly.countUsed(now, interval) > memberCount*leaderCostlyBurst
}

// ObserveLeaderChange starts the new leader's allowance. Senders keep their records.
func (m *WasteMeter) ObserveLeaderChange() { m.leaderWaste, m.leaderCostly = nil, allowance{} }
