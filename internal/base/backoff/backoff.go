// Package backoff computes the delays between attempts.
//
// Invariant: every delay is drawn from the caller's random source, so that hosts which fail together do not retry
// together, and a simulation stays deterministic.
package backoff

import (
	"math/rand/v2"
	"time"
)

// maxDoublings keeps a delay of up to a day from overflowing.
const maxDoublings = 16

// AddJitter returns a duration within 20% of duration. A nil random is the global source, for callers off an event loop.
func AddJitter(random *rand.Rand, duration time.Duration) time.Duration {
	return Draw(random, duration-duration/5, duration+duration/5)
}

// Draw returns a uniformly random duration from minimum to maximum. Random may be nil, as for AddJitter.
func Draw(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	drawInteger := rand.Int64N
	if random != nil {
		drawInteger = random.Int64N
	}
	return minimum + time.Duration(drawInteger(int64(max(maximum-minimum, 0))+1))
}

// Double returns initial, doubled for each of failureCount after the first, and at most maximum.
func Double(initial, maximum time.Duration, failureCount int) time.Duration {
	return min(maximum, initial<<min(max(failureCount-1, 0), maxDoublings))
}

// Compute is Double with jitter.
func Compute(random *rand.Rand, initial, maximum time.Duration, failureCount int) time.Duration {
	return AddJitter(random, Double(initial, maximum, failureCount))
}
