package transport

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// simulateLink writes as fast as p allows into a FIFO link of capacity bytes per second, whose delay the pacer
// learns one pacingInterval late. It returns the used fraction of the link and its longest queue.
func simulateLink(p *pacer, capacity float64, duration time.Duration) (utilization float64, maxDelay time.Duration) {
	start, idleAt, reportedDelay, byteCount := time.Now(), time.Now(), time.Duration(0), 0
	adjustedAt := start
	for time.Since(start) < duration {
		delay := max(0, time.Until(idleAt))
		if time.Since(adjustedAt) >= pacingInterval {
			p.adjustRate(reportedDelay)
			reportedDelay, adjustedAt = delay, time.Now()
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
			byteCount     int
			peerByteCount int64
			expectedRate  float64
		}{{1000, 0, initialReplyRate}, {10 << 20, 0, minReplyRate}, {10 << 20, 500_000, 20e6}} {
			for range 200 {
				p.paceBytes(test.byteCount)
				time.Sleep(time.Millisecond)
				if p.endInterval(test.peerByteCount) {
					p.adjustRate(time.Second)
				}
			}
			if math.Round(p.rate) != test.expectedRate {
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

func TestDelayIgnoresClockOffsetsOutliersAndOldRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var estimator delayEstimator
		const period = baseDelayPeriod + time.Second
		for index, step := range []struct{ pause, delay, expected time.Duration }{
			{0, 20, 0}, {0, 90, 0}, {0, 20, 0}, {0, 50, 0}, {0, 50, 30}, {period, 50, 30}, {period, 50, 0}, {0, 10, 0},
		} {
			time.Sleep(step.pause)
			estimator.recordReport(transitTime(step.delay - time.Hour))
			if delay := estimator.getDelay(); delay != step.expected {
				t.Errorf("queueing delay after report %d is %v, expected %v", index, delay, step.expected)
			}
		}
	})
}

func TestPeersReportTransitTimesToEachOther(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	estimator := &a.getRemote(b.entry.ID).links[LaneControl].current.Load().delay
	waitUntil(t, "a transit time is reported", func() bool {
		estimator.mutex.Lock()
		defer estimator.mutex.Unlock()
		return estimator.reports[0] > 0 && time.Duration(estimator.reports[0]) < testTimeout // both have one clock
	})
}
