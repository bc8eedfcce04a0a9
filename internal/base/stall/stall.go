// Package stall separates the requests that a pause of the answers has queued from a server's load. They wait for a leader and
// for no processor, and they need their hedges most then, since the faulty leaders are entry replicas too.
package stall

import "time"

// A pause explains rateFactor times the last rate of the answers, for up to maxPause.
const rateFactor, maxPause = 2, time.Second

// An Allowance is the number of pending requests that a recent pause explains. The zero value has seen no pause.
type Allowance struct {
	count     int
	expiresAt time.Duration
}

// Update records that pending requests have had no answer for pause, after answerRate a second. The largest count
// lasts for drainTime, in which those requests are answered.
func (a *Allowance) Update(now, pause, drainTime time.Duration, answerRate float64) {
	if count := int(rateFactor * answerRate * min(pause, maxPause).Seconds()); count >= a.count || now > a.expiresAt {
		*a = Allowance{count, now + drainTime}
	}
}

// GetCount returns the number as of the last Update.
func (a *Allowance) GetCount() int { return a.count }
