// Package statetimer measures how long a component is in each of its states, such as waiting for one of its limits.
package statetimer

import (
	"maps"
	"time"
)

// The states of a component that runs one job at a time.
const (
	Idle = "idle"
	Busy = "busy"
)

// Totals holds a duration for each state that has occurred.
type Totals map[string]time.Duration

// A Timer accumulates Totals from its first Set. Times are those of a sched.Scheduler, and the zero value is ready to use.
type Timer struct {
	state     string
	enteredAt time.Duration
	totals    Totals
}

// Set ends the current state, unless that is state.
func (t *Timer) Set(now time.Duration, state string) {
	switch {
	case state == t.state:
		return
	case t.totals == nil:
		t.totals = Totals{}
	default:
		t.totals[t.state] += now - t.enteredAt
	}
	t.state, t.enteredAt = state, now
}

// GetTotals returns a copy of the totals up to now.
func (t *Timer) GetTotals(now time.Duration) Totals {
	totals := maps.Clone(t.totals)
	if totals != nil {
		totals[t.state] += now - t.enteredAt
	}
	return totals
}
