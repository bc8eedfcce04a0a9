package fleet

import (
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const maxPrintedErrors = 10

// WriteText writes the figures of each phase as Markdown tables, and then samples of the errors.
func (s *Summary) WriteText(w io.Writer) {
	writeHeader(w, "Requests", "Scheduled", "Verified", "Failed", "Last at (s)", "p50 (ms)", "p99 (ms)", "p99.9 (ms)", "Max (ms)", "Longest stall (ms)")
	for i, phase := range s.schedule {
		if r, count := SummarizeOutcomes("", s.phases[i].outcomes), s.countScheduledRequests(i); count > 0 {
			fmt.Fprintf(w, "| %s | %d | %d | %d | %.1f | %.0f | %.0f | %.0f | %.0f | %.0f |\n", phase.Name, count, r.Verified, r.Failed, r.Seconds, r.P50, r.P99, r.P999, r.Max, r.MaxStall)
		}
	}
	writeHeader(w, "Lookups", "Hosts", "Answered a second", "Refused", "Unanswered", "Wrong", "p50 (ms)", "p99 (ms)", "p99.9 (ms)", "p99 from schedule (ms)", "Agent peak (MB)")
	for i, phase := range s.schedule {
		p := &s.phases[i]
		compute := func(h *Histogram, quantile float64) float64 { return toMilliseconds(h.ComputeQuantile(quantile)) }
		fmt.Fprintf(w, "| %s | %d | %d | %d | %d | %d | %.2f | %.2f | %.2f | %.2f | %.1f |\n", phase.Name, p.hostCount, p.Answered/int64(phase.Seconds), p.Refused, p.Unanswered, p.Wrong,
			compute(&p.lookupCall, 0.5), compute(&p.lookupCall, 0.99), compute(&p.lookupCall, 0.999), compute(&p.lookup, 0.99), float64(p.agentPeakKiB)*1024/1e6)
	}
	writeHeader(w, "Name changes", "Observations", "Visible p50 (ms)", "p99 (ms)", "Max (ms)", "Oldest answer (ms)")
	for i, v := range s.computeVisibility() {
		if len(v.delays) > 0 {
			fmt.Fprintf(w, "| %s | %d | %d | %d | %d | %d |\n", s.schedule[i].Name, len(v.delays), computeQuantile(v.delays, 0.5).Milliseconds(),
				computeQuantile(v.delays, 0.99).Milliseconds(), computeQuantile(v.delays, 1).Milliseconds(), v.maxStaleness.Milliseconds())
		}
	}
	writeHeader(w, "Agent starts", "Started", "Ready", "Start to ready p50 (s)", "p99 (s)", "Max (s)", "First certificate by (s)", "Last at (s)")
	for i, phase := range s.schedule {
		if p := &s.phases[i]; p.startedCount > 0 {
			fmt.Fprintf(w, "| %s | %d | %d | %.1f | %.1f | %.1f | %.0f | %.1f |\n", phase.Name, p.startedCount, len(p.readyDurations), computeQuantile(p.readyDurations, 0.5).Seconds(),
				computeQuantile(p.readyDurations, 0.99).Seconds(), computeQuantile(p.readyDurations, 1).Seconds(), p.firstDelivery.Seconds(), p.lastDelivery.Seconds())
		}
	}
	for _, message := range s.errors[:min(len(s.errors), maxPrintedErrors)] {
		fmt.Fprintln(w, "\nerror:", message)
	}
}

func writeHeader(w io.Writer, columns ...string) {
	fmt.Fprintf(w, "\n| %s |\n|---|%s\n", strings.Join(columns, " | "), strings.Repeat("--:|", len(columns)-1))
}

// WriteTimeline writes one CSV row for each second of the schedule.
func (s *Summary) WriteTimeline(w io.Writer) error {
	rows := [][]string{{"second", "phase", "certificates", "request_p99_ms", "answered", "refused", "unanswered", "wrong"}}
	for i, second := range s.seconds {
		row := []string{strconv.Itoa(i), s.schedule[s.schedule.findTime(time.Duration(i)*time.Second)].Name, strconv.Itoa(second.certificateCount), ""}
		if len(second.latencies) > 0 {
			row[3] = strconv.FormatFloat(toMilliseconds(computeQuantile(second.latencies, 0.99)), 'f', 1, 64)
		}
		for _, count := range []int64{second.Answered, second.Refused, second.Unanswered, second.Wrong} {
			row = append(row, strconv.FormatInt(count, 10))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// computeQuantile returns a quantile of durations, which it sorts, or 0 if there are none.
func computeQuantile(durations []time.Duration, quantile float64) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[int(math.Ceil(quantile*float64(len(durations))))-1]
}
