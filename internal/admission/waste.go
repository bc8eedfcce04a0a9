package admission

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/schema"
)

// The leader looks inside only a sample of the requests, and every replica verifies all that it proposes. These
// limits bound the waste, which is requests that add no entry. They are in units of MeasureCost.
const (
	// A sender that exceeds this rate and burst of waste is throttled for throttleDuration. The burst
	// covers a window that is forwarded again after a view change.
	wasteRate, wasteBurst = 500, 3 * WindowRequests
	throttleDuration      = time.Minute
	// The throttle is above wasteRate, so a sender that goes on wasting stays throttled.
	throttledRate, throttledBurst = 600, 256

	// A batch is wasteful if more than half of it, and at least minBatchWaste, is waste.
	minBatchWaste = 256
	// An honest leader may fill its pipeline once for each of two liars, and once with duplicates.
	wastefulBatchBurst    = 24
	wastefulBatchInterval = 5 * time.Second

	bytesPerUnit = 512
)

// MeasureCost returns the cost of a request in units of about one signature check.
func MeasureCost(length int) int { return 1 + length/bytesPerUnit }

// A WasteMeter throttles the senders of waste at the leader, and notices a leader that does not.
// Times are those of a sched.Scheduler.
type WasteMeter struct {
	senders         map[schema.MemberID]*senderWaste
	wastefulBatches *rate.Limiter
}

type senderWaste struct {
	waste, throttle *rate.Limiter
	throttledUntil  time.Duration
}

func toTime(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }

// Admit reports whether the leader should pool a request of sender.
func (m *WasteMeter) Admit(now time.Duration, sender schema.MemberID, length int) bool {
	s := m.senders[sender]
	return s == nil || now >= s.throttledUntil || s.throttle.AllowN(toTime(now), MeasureCost(length))
}

// ChargeSender records that a request which this leader took from sender was waste.
func (m *WasteMeter) ChargeSender(now time.Duration, sender schema.MemberID, length int) {
	if m.senders == nil {
		m.senders = map[schema.MemberID]*senderWaste{}
	}
	s := m.senders[sender]
	if s == nil {
		s = &senderWaste{waste: rate.NewLimiter(wasteRate, wasteBurst), throttle: rate.NewLimiter(throttledRate, throttledBurst)}
		m.senders[sender] = s
	}
	if !s.waste.AllowN(toTime(now), MeasureCost(length)) {
		s.throttledUntil = now + throttleDuration
	}
}

// ThrottleSender throttles a sender that is known to be faulty, without its burst.
func (m *WasteMeter) ThrottleSender(now time.Duration, sender schema.MemberID) {
	m.ChargeSender(now, sender, wasteBurst*bytesPerUnit)
}

// ChargeLeader records the cost of a batch and of its waste, and reports whether the leader has
// proposed more wasteful batches than an honest one would.
func (m *WasteMeter) ChargeLeader(now time.Duration, cost, waste int) (isExcessive bool) {
	if waste < minBatchWaste || 2*waste <= cost {
		return false
	}
	if m.wastefulBatches == nil {
		m.wastefulBatches = rate.NewLimiter(rate.Every(wastefulBatchInterval), wastefulBatchBurst)
	}
	return !m.wastefulBatches.AllowN(toTime(now), 1)
}

// ObserveLeaderChange starts the new leader's allowance. Senders keep their records.
func (m *WasteMeter) ObserveLeaderChange() { m.wastefulBatches = nil }
