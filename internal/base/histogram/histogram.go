// Package histogram counts durations in fixed buckets, for metrics and the status page.
package histogram

import (
	"slices"
	"time"
)

// Bounds are the inclusive upper bounds of a Histogram's buckets.
var Bounds = [...]time.Duration{
	2 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 35 * time.Millisecond,
	50 * time.Millisecond, 75 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond, 250 * time.Millisecond,
	500 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 30 * time.Second, time.Minute,
}

// A Histogram counts durations. It is a plain value, so a copy is a snapshot.
type Histogram struct {
	// Counts is not cumulative. Its last element counts the durations above every bound.
	Counts     [len(Bounds) + 1]uint64
	SumSeconds float64
}

// Observe counts one duration.
func (h *Histogram) Observe(duration time.Duration) {
	index, _ := slices.BinarySearch(Bounds[:], duration)
	h.Counts[index]++
	h.SumSeconds += duration.Seconds()
}

// Count returns the number of durations.
func (h *Histogram) Count() (count uint64) {
	for _, bucketCount := range h.Counts {
		count += bucketCount
	}
	return count
}

// GetCumulativeCounts returns the number of durations up to each bound in seconds, as Prometheus expects it.
func (h *Histogram) GetCumulativeCounts() map[float64]uint64 {
	counts, cumulativeCount := map[float64]uint64{}, uint64(0)
	for index, bound := range Bounds {
		cumulativeCount += h.Counts[index]
		counts[bound.Seconds()] = cumulativeCount
	}
	return counts
}

// Subtract returns the durations that were counted since the copy earlier was taken.
func (h *Histogram) Subtract(earlier *Histogram) *Histogram {
	difference := &Histogram{SumSeconds: h.SumSeconds - earlier.SumSeconds}
	for index := range h.Counts {
		difference.Counts[index] = h.Counts[index] - earlier.Counts[index]
	}
	return difference
}

// EstimateQuantile interpolates within a bucket, as Prometheus does. Quantile is in (0, 1]. The
// result is 0 for an empty Histogram, and at most the last bound.
func (h *Histogram) EstimateQuantile(quantile float64) time.Duration {
	rank, lowerBound := quantile*float64(h.Count()), time.Duration(0)
	if rank == 0 {
		return 0
	}
	for index, upperBound := range Bounds {
		count := float64(h.Counts[index])
		if rank <= count {
			return lowerBound + time.Duration(float64(upperBound-lowerBound)*rank/count)
		}
		rank, lowerBound = rank-count, upperBound
	}
	return lowerBound
}
