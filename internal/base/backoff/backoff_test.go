package backoff_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
)

func TestDelayDoublesUpToTheMaximumWithJitter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for failureCount, expected := range map[int]time.Duration{0: time.Second, 1: time.Second, 3: 4 * time.Second, 7: time.Minute, 1000: time.Minute} {
		lowest, highest := 2*expected, time.Duration(0)
		for range 1000 {
			delay := backoff.Compute(random, time.Second, time.Minute, failureCount)
			lowest, highest = min(lowest, delay), max(highest, delay)
		}
		if lowest < expected*8/10 || lowest > expected*9/10 || highest > expected*12/10 || highest < expected*11/10 {
			t.Errorf("delays after %d failures span %v to %v, expected %v ± 20%%", failureCount, lowest, highest, expected)
		}
	}
}
