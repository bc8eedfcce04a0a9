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
	drawFraction := rand.Float64
	if random != nil {
		drawFraction = random.Float64
	}
	return time.Duration(float64(duration) * (0.8 + 0.4*drawFraction()))
}

// Double returns initial, doubled for each of failureCount after the first, and at most maximum.
func Double(initial, maximum time.Duration, failureCount int) time.Duration {
	return min(maximum, initial<<min(max(failureCount-1, 0), maxDoublings))
}

// Compute is Double with jitter.
func Compute(random *rand.Rand, initial, maximum time.Duration, failureCount int) time.Duration {
	return AddJitter(random, Double(initial, maximum, failureCount))
}
