package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/testing/sim"
)

// A shortened run has shortFaultDelay before the fault, and two phases of phaseDuration after it. Its
// first healthyDuration, whose requests end before the fault, and its last phase are weighted to stand for the omitted time.
const (
	shortFaultDelay  = 500 * time.Millisecond
	healthyDuration  = 300 * time.Millisecond
	phaseDuration    = 2 * time.Second
	timelineInterval = 200 * time.Millisecond
)

// A measurement summarizes one run.
type measurement struct {
	P50, P99, P999, Stall     time.Duration
	ViewChangeCount           uint64
	CoreCount, BytesPerSecond float64
}

func (m measurement) String() string {
	return fmt.Sprintf("p50=%d p99=%d p99.9=%d stall=%d views=%d cores=%.2f MB/s=%.1f",
		m.P50.Milliseconds(), m.P99.Milliseconds(), m.P999.Milliseconds(), m.Stall.Milliseconds(), m.ViewChangeCount, m.CoreCount, m.BytesPerSecond/1e6)
}

func measureStorm(storm sim.Storm, isShortened bool) (measurement, error) {
	getWeight := func(sim.Sample) float64 { return 1 }
	if isShortened {
		healthyWeight := max(0, 1+float64(storm.FaultDelay-shortFaultDelay)/float64(healthyDuration))
		steadyWeight := float64(storm.Duration-storm.FaultDelay)/float64(phaseDuration) - 1
		storm.FaultDelay, storm.Duration = shortFaultDelay, shortFaultDelay+2*phaseDuration
		getWeight = func(sample sim.Sample) float64 {
			switch {
			case sample.Start < healthyDuration:
				return healthyWeight
			case sample.Start < shortFaultDelay+phaseDuration:
				return 1
			default:
				return max(0, steadyWeight)
			}
		}
	}
	result, err := storm.Run()
	if err != nil {
		return measurement{}, err
	}
	if storm.Log != nil {
		writeTimeline(storm.Log, result.Samples, storm.Duration)
	}
	return summarizeResult(result, getWeight), nil
}

func summarizeResult(result *sim.StormResult, getWeight func(sim.Sample) float64) measurement {
	m := measurement{ViewChangeCount: result.ViewChangeCount, CoreCount: result.CoreCount, BytesPerSecond: result.BytesPerSecond}
	var totalWeight, lowerWeight float64
	for i, sample := range result.Samples {
		previous := result.Samples[max(0, i-1)]
		m.Stall = max(m.Stall, sample.Start+sample.Latency-previous.Start-previous.Latency)
		totalWeight += getWeight(sample)
	}
	quantiles := map[float64]*time.Duration{0.5: &m.P50, 0.99: &m.P99, 0.999: &m.P999}
	for _, sample := range slices.SortedFunc(slices.Values(result.Samples), func(a, b sim.Sample) int { return cmp.Compare(a.Latency, b.Latency) }) {
		for fraction, quantile := range quantiles {
			if lowerWeight < fraction*totalWeight {
				*quantile = sample.Latency
			}
		}
		lowerWeight += getWeight(sample)
	}
	return m
}

// writeTimeline prints the largest latency of the requests that start in each timelineInterval.
func writeTimeline(w io.Writer, samples []sim.Sample, duration time.Duration) {
	maxima := make([]int64, duration/timelineInterval+1)
	for _, sample := range samples {
		index := sample.Start / timelineInterval
		maxima[index] = max(maxima[index], sample.Latency.Milliseconds())
	}
	fmt.Fprintf(w, "largest latency in ms of each %v: %v\n", timelineInterval, maxima)
}
