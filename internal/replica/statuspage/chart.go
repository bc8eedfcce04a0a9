package statuspage

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/histogram"
)

// The viewBox of a chart, as in overview.html.
const chartWidth, chartHeight = 1000, 100

// maxLegendAge bounds the age of a value in a legend. It spans the heartbeats of an idle leader.
const maxLegendAge = 12 * time.Second

// A chart is a plot over the time up to the latest sample.
type chart struct {
	Title, Scope string
	// Maximum labels the top of the vertical axis, and Span the start of the horizontal one.
	Maximum, Span string
	Lines         []line
}

// A line is one series as an SVG path, with the text of its latest value if that is recent.
type line struct {
	Name, Class, Path, Latest string
}

// A series derives a value from two consecutive samples. NaN leaves a gap.
type series struct {
	name, class string
	getValue    func(previous, current *sample) float64
}

// buildCharts returns three charts of the cluster, then three of this replica's own clients.
// Samples must not be empty.
func buildCharts(samples []sample) []chart {
	return []chart{
		plot(samples, "Voting members", "heard by this replica", float64(samples[len(samples)-1].members), formatNumber,
			series{"quorum", "threshold", func(_, current *sample) float64 { return float64(current.quorum) }},
			series{"voting", "primary", func(_, current *sample) float64 { return float64(current.voters) }}),
		plotRate(samples, "Committed changes", "in the whole cluster", func(s *sample) float64 {
			if !s.isCurrent {
				return math.NaN()
			}
			return float64(s.changeCount)
		}),
		plotLatency(samples, "Commit latency", "proposal to cosigned head", func(s *sample) *histogram.Histogram { return &s.commitDurations }),
		plot(samples, "Queued requests", "from this replica's clients", 10, formatNumber,
			series{"requests", "primary", func(_, current *sample) float64 { return float64(current.queueLength) }}),
		plotRate(samples, "Resolver syncs", "from this replica's clients", func(s *sample) float64 { return float64(s.syncCount) }),
		plotLatency(samples, "Request latency", "from this replica's clients", func(s *sample) *histogram.Histogram { return &s.requestDurations }),
	}
}

func plotRate(samples []sample, title, scope string, getCounter func(*sample) float64) chart {
	return plot(samples, title, scope, 10, formatNumber, series{"per second", "primary", func(previous, current *sample) float64 {
		return (getCounter(current) - getCounter(previous)) / current.takenAt.Sub(previous.takenAt).Seconds()
	}})
}

func plotLatency(samples []sample, title, scope string, getHistogram func(*sample) *histogram.Histogram) chart {
	newSeries := func(name, class string, quantile float64) series {
		return series{name, class, func(previous, current *sample) float64 {
			if durations := getHistogram(current).Subtract(getHistogram(previous)); durations.Count() > 0 {
				return durations.EstimateQuantile(quantile).Seconds()
			}
			return math.NaN()
		}}
	}
	formatSeconds := func(seconds float64) string { return formatDuration(time.Duration(seconds * float64(time.Second))) }
	return plot(samples, title, scope, 0.01, formatSeconds, newSeries("p99", "secondary", 0.99), newSeries("median", "primary", 0.5))
}

// plot draws each interval between two samples as a horizontal step. The vertical axis runs from 0
// to at least minimumRange.
func plot(samples []sample, title, scope string, minimumRange float64, formatValue func(float64) string, allSeries ...series) chart {
	values, maximum := make([][]float64, len(allSeries)), minimumRange
	for i, s := range allSeries {
		for j := 1; j < len(samples); j++ {
			value := s.getValue(&samples[j-1], &samples[j])
			values[i] = append(values[i], value)
			if value > maximum {
				maximum = roundUp(value)
			}
		}
	}
	span := selectSpan(samples)
	getAge := func(index int) time.Duration { return samples[len(samples)-1].takenAt.Sub(samples[index].takenAt) }
	getX := func(index int) float64 { return max(0, chartWidth*(1-getAge(index).Seconds()/span.Seconds())) }
	result := chart{Title: title, Scope: scope, Maximum: formatValue(maximum), Span: formatDuration(span)}
	for i, s := range allSeries {
		var path strings.Builder
		latest, command := "", 'M'
		for j, value := range values[i] {
			if math.IsNaN(value) {
				command = 'M'
				continue
			}
			fmt.Fprintf(&path, "%c%.1f %.1fH%.1f", command, getX(j), chartHeight*(1-value/maximum), getX(j+1))
			command = 'L'
			if getAge(j+1) <= maxLegendAge {
				latest = formatValue(value)
			}
		}
		result.Lines = append(result.Lines, line{Name: s.name, Class: s.class, Path: path.String(), Latest: latest})
	}
	return result
}

// selectSpan returns the shortest of three spans that covers the samples.
func selectSpan(samples []sample) time.Duration {
	for _, span := range []time.Duration{time.Minute, 5 * time.Minute} {
		if samples[len(samples)-1].takenAt.Sub(samples[0].takenAt) <= span {
			return span
		}
	}
	return historyLength
}

// roundUp returns the smallest of 1, 2 or 5 times a power of ten that is at least value.
func roundUp(value float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= value {
			return factor * power
		}
	}
	return 10 * power
}
