package admission

import "time"

// An allowance is a token bucket that can be overdrawn, since waste is known only once it is executed. It is
// stored as the time at which it is full again.
type allowance struct{ fullAt time.Duration }

// charge takes count tokens from a bucket that gains one per interval.
func (a *allowance) charge(now, interval time.Duration, count int) {
	a.fullAt = max(a.fullAt, now) + time.Duration(count)*interval
}

// countUsed returns how many tokens the bucket lacks.
func (a *allowance) countUsed(now, interval time.Duration) int {
	return int((a.fullAt - now) / interval)
}

// limitUsed forgives all but maxCount tokens.
func (a *allowance) limitUsed(now, interval time.Duration, maxCount int) {
	a.fullAt = min(a.fullAt, now+time.Duration(maxCount)*interval)
}
