package largefleet

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

// The suffixes of a Prometheus counter of time, and of the two totals of a histogram of durations.
const totalSuffix, sumSuffix, countSuffix = "_seconds_total", "_seconds_sum", "_seconds_count"

// A timerSampler follows the metrics of a server that count time.
type timerSampler struct {
	mutex sync.Mutex
	// last is nil before the first response.
	last, growth map[string]float64
}

// run fetches url once in sampleInterval, until ctx ends.
func (s *timerSampler) run(ctx context.Context, url string) {
	for ; ctx.Err() == nil; fleet.SleepUntil(ctx, time.Now().Add(sampleInterval)) {
		if text, err := devcluster.FetchURL(ctx, url); err == nil { // A faulty server keeps its last sample.
			s.addSample(string(text))
		}
	}
}

// addSample takes the text of /metrics. A value below the last one follows a restart, and counts from 0.
func (s *timerSampler) addSample(text string) {
	values := map[string]float64{}
	for line := range strings.Lines(text) {
		series, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(number, 64); err == nil && isTimer(series) {
			values[series] = value
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	growth := map[string]float64{}
	for series, value := range values {
		if s.last != nil && value >= s.last[series] {
			growth[series] = s.growth[series] + value - s.last[series]
		} else if s.last != nil {
			growth[series] = s.growth[series] + value
		}
	}
	s.last, s.growth = values, growth
}

// getGrowth returns that since the first sample. Nothing modifies the result afterwards.
func (s *timerSampler) getGrowth() map[string]float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.growth
}

// isTimer holds for a series of Septet's own with one of the three suffixes.
func isTimer(series string) bool {
	name, _, _ := strings.Cut(series, "{")
	return strings.HasPrefix(name, "septet_") && (strings.HasSuffix(name, totalSuffix) || strings.HasSuffix(name, sumSuffix) || strings.HasSuffix(name, countSuffix))
}

// seriesSyntax matches the parts of a series that a report omits: the prefix, the suffix and the names of labels.
var seriesSyntax = regexp.MustCompile(`^septet_(replica_|relay_)?|_seconds_(total|sum)|[a-z_]+="|["}]`)

// describeTimers divides each counter by elapsed, which gives a share of time or a mean number of waiting requests.
// It omits idle states and results that round to 0. For a histogram it gives the mean and the rate.
func describeTimers(timers map[string]float64, elapsed time.Duration) string {
	var parts []string
	for _, series := range slices.Sorted(maps.Keys(timers)) {
		name, value := strings.NewReplacer("{", ".", ",", ".").Replace(seriesSyntax.ReplaceAllString(series, "")), timers[series]
		if ratio := value / elapsed.Seconds(); strings.Contains(series, totalSuffix) && ratio >= 0.005 && !strings.HasSuffix(name, ".idle") {
			parts = append(parts, fmt.Sprintf("%s %.2f", name, ratio))
		} else if count := timers[strings.Replace(series, sumSuffix, countSuffix, 1)]; count > 0 && strings.Contains(series, sumSuffix) {
			parts = append(parts, fmt.Sprintf("%s %.0f ms (%.0f/s)", name, 1000*value/count, count/elapsed.Seconds()))
		}
	}
	return strings.Join(parts, ", ")
}
