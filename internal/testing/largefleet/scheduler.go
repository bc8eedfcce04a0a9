package largefleet

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

// A timer of at least minCoarseDelay fires up to timerResolution late, together with all others of that interval.
const minCoarseDelay, timerResolution = 500 * time.Millisecond, 10 * time.Millisecond

// A hostScheduler is the loop that the hosts of a shard share. They set over 100,000 long timers a second in all,
// each of which would otherwise start a goroutine and wake the loop.
type hostScheduler struct {
	*sched.Loop
	// clockOffset is the length of all outages so far.
	clockOffset time.Duration
	// timers holds the callbacks of each interval of timerResolution.
	timers map[time.Duration][]func()
}

func (s *hostScheduler) WallTime() time.Time { return time.Now().Add(s.clockOffset) }

func (s *hostScheduler) After(delay time.Duration, callback func()) {
	if delay < minCoarseDelay {
		s.Loop.After(delay, callback)
		return
	}
	now := s.Now()
	dueAt := (now + delay).Truncate(timerResolution) + timerResolution
	if s.timers[dueAt] = append(s.timers[dueAt], callback); len(s.timers[dueAt]) > 1 {
		return
	}
	s.Loop.After(dueAt-now, func() {
		for _, due := range s.timers[dueAt] {
			due()
		}
		delete(s.timers, dueAt)
	})
}
