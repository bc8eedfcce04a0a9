package histogram

import (
	"testing"
	"time"
)

func TestHistogramQuantilesCoverOnlyTheInterval(t *testing.T) {
	var durations Histogram
	durations.Observe(time.Hour)
	earlier := durations
	for _, milliseconds := range []int{11, 15, 20, 700} {
		durations.Observe(time.Duration(milliseconds) * time.Millisecond)
	}
	interval := durations.Subtract(&earlier)
	for quantile, expected := range map[float64]time.Duration{0.375: 15 * time.Millisecond, 0.75: 20 * time.Millisecond, 1: time.Second} {
		if actual := interval.EstimateQuantile(quantile); actual != expected {
			t.Errorf("quantile %v is %v, expected %v", quantile, actual, expected)
		}
	}
	if overflow, empty := earlier.EstimateQuantile(0.5), new(Histogram).EstimateQuantile(0.5); overflow != time.Minute || empty != 0 {
		t.Errorf("medians of an overflowed and an empty histogram are %v and %v, expected 1m and 0", overflow, empty)
	}
}
