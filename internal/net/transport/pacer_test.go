package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// simulateLink writes as fast as p allows into a FIFO link of capacity bytes per second, whose delay the pacer
// learns one pacingInterval late. It returns the used fraction of the link and its longest queue.
func simulateLink(p *pacer, capacity float64, duration time.Duration) (utilization float64, maxDelay time.Duration) {
	start, idleAt, reportedDelay, byteCount := time.Now(), time.Now(), time.Duration(0), 0
	for time.Since(start) < duration {
		delay := max(0, time.Until(idleAt))
		if time.Since(p.adjustedAt) >= pacingInterval {
			p.adjustRate(reportedDelay)
			reportedDelay = delay
		}
		const bufferDuration = 100 * time.Millisecond
		idleAt = time.Now().Add(min(delay, bufferDuration) + time.Duration(coalesceLength/capacity*float64(time.Second)))
		maxDelay, byteCount = max(maxDelay, delay), byteCount+coalesceLength
		p.paceBytes(coalesceLength)
	}
	return float64(byteCount) / duration.Seconds() / capacity, maxDelay
}

func TestPacerFindsTheCapacityAndKeepsTheQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		for _, capacity := range []float64{40e6, 12e6, 120e6} {
			simulateLink(p, capacity, 4*time.Second)
			utilization, maxDelay := simulateLink(p, capacity, 5*time.Second)
			if utilization < 0.8 || maxDelay > 3*targetLinkDelay {
				t.Errorf("link of %v B/s is used to %.2f with a delay of up to %v, expected 0.8 and %v", capacity, utilization, maxDelay, 3*targetLinkDelay)
			}
		}
	})
}

func TestDelayOfAnotherCauseLeavesTheMinimumRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		for _, test := range []struct {
			byteCount    int
			expectedRate float64
		}{{1000, initialReplyRate}, {10 << 20, minReplyRate}} {
			for range 100 {
				p.paceBytes(test.byteCount)
				time.Sleep(time.Millisecond)
				p.adjustRate(time.Second)
			}
			if p.rate != test.expectedRate {
				t.Errorf("rate after writes of %d bytes is %v, expected %v", test.byteCount, p.rate, test.expectedRate)
			}
		}
	})
}

func TestTwoPeersCanNeitherFakeNorHideALinkDelay(t *testing.T) {
	for _, claimed := range []time.Duration{0, time.Hour} {
		if delay := selectLinkDelay([]time.Duration{claimed, 7, 7, claimed, 7, 7}); delay != 7 {
			t.Errorf("link delay is %v when two of six peers show %v, expected that of the others", delay, claimed)
		}
	}
}

func TestLongerRouteCeasesToCountAsAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var minimum roundTripMinimum
		for _, step := range []struct{ roundTrip, expectedExcess time.Duration }{{20, 0}, {50, 30}, {50, 0}, {10, 0}} {
			if excess := minimum.measureExcess(step.roundTrip); excess != step.expectedExcess {
				t.Errorf("excess of %v is %v, expected %v", step.roundTrip, excess, step.expectedExcess)
			}
			time.Sleep(baseRoundTripPeriod + time.Second)
		}
	})
}
