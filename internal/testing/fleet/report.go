package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
)

// maxErrorSamples bounds the error messages of each kind in a Report.
const maxErrorSamples = 5

// A Report is the result of a storm or of one shard. Latencies cover verified requests.
type Report struct {
	RunID     string  `json:"run_id"`
	Verified  int64   `json:"verified"`
	Failed    int64   `json:"failed"`
	Seconds   float64 `json:"seconds"`
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"`
	// MaxStall is the longest time for which a request was outstanding and none was verified.
	MaxStall float64 `json:"max_stall_ms"`
	// HostCompletion is zero in a merged report.
	HostCompletion HostCompletion `json:"host_completion,omitzero"`

	// Lookups counts correct answers, LookupsRefused errors and LookupsWrong incorrect answers.
	Lookups        int64 `json:"lookups"`
	LookupsRefused int64 `json:"lookups_refused"`
	LookupsWrong   int64 `json:"lookups_wrong"`
	Resolvers      int   `json:"resolvers"`
	// LookupSeconds ends with the last lookup. It exceeds Seconds if the lookups fell behind.
	LookupSeconds    float64 `json:"lookup_seconds"`
	LookupsPerSecond float64 `json:"lookups_per_second"`
	LookupP50        float64 `json:"lookup_p50_ms"`
	LookupP99        float64 `json:"lookup_p99_ms"`
	LookupP999       float64 `json:"lookup_p999_ms"`
	// LookupCallP99 excludes the generator's delay between a lookup's scheduled and actual start.
	LookupCallP99 float64 `json:"lookup_call_p99_ms"`

	// These partition the lookups. A host counts as StayedUp until it restarts while timing.
	StayedUp    LookupCounts `json:"stayed_up,omitzero"`
	Restarted   LookupCounts `json:"restarted,omitzero"`
	Overflowing LookupCounts `json:"overflowing,omitzero"`

	// A change's delay lasts from its receipt to the first fresh answer that has it on one other host.
	// ChangesUnseen of the ChangesObserved had none within names.MaxStaleness of the end.
	ChangesObserved int64   `json:"changes_observed"`
	ChangesUnseen   int64   `json:"changes_unseen"`
	ChangeP50       float64 `json:"change_p50_ms"`
	ChangeP99       float64 `json:"change_p99_ms"`

	// HostTraffic covers the hosts that look up names and do not overflow, and SyncTraffic those of
	// them that make no request.
	HostTraffic Traffic `json:"host_traffic,omitzero"`
	SyncTraffic Traffic `json:"sync_traffic,omitzero"`

	Hostile HostileCounts `json:"hostile,omitzero"`

	// Stats is the sum over all hosts while timing.
	blocking.Stats
	// CPUSeconds is the generator's own processor time while timing.
	CPUSeconds   float64  `json:"generator_cpu_seconds"`
	Errors       []string `json:"errors,omitempty"`
	LookupErrors []string `json:"lookup_errors,omitempty"`

	Timeline   []Second    `json:"timeline,omitempty"`
	Histograms *Histograms `json:"histograms,omitempty"`
}

// LookupCounts count the lookups of one kind of host.
type LookupCounts struct {
	Correct int64 `json:"correct"`
	Refused int64 `json:"refused"`
}

func (c *LookupCounts) add(other LookupCounts) {
	c.Correct += other.Correct
	c.Refused += other.Refused
}

func (c *LookupCounts) String() string {
	return fmt.Sprintf("%d of %d", c.Refused, c.Correct+c.Refused)
}

// A Second holds the operations that ended in one second after the start.
type Second struct {
	Verified       int64   `json:"verified"`
	Failed         int64   `json:"failed"`
	Max            float64 `json:"max_ms"`
	Lookups        int64   `json:"lookups"`
	LookupsRefused int64   `json:"lookups_refused"`
}

// Histograms hold the latencies behind a Report's quantiles.
type Histograms struct {
	Request    Histogram `json:"request"`
	Lookup     Histogram `json:"lookup"`
	LookupCall Histogram `json:"lookup_call"`
	Change     Histogram `json:"change"`
}

// An Outcome is the result of one request. Its times are relative to the start.
type Outcome struct {
	Scheduled, Ended time.Duration
	// Failure is the text of the error, or empty for a verified request.
	Failure string
}

func newReport(runID string) *Report { return &Report{RunID: runID, Histograms: new(Histograms)} }

// DescribeFailure returns the Outcome.Failure for err, which may be nil.
func DescribeFailure(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// SummarizeOutcomes returns the counts, the latencies and the longest stall of outcomes.
func SummarizeOutcomes(runID string, outcomes []Outcome) *Report {
	r := newReport(runID)
	for _, o := range outcomes {
		second := r.getSecond(o.Ended)
		r.Seconds = max(r.Seconds, o.Ended.Seconds())
		if o.Failure != "" {
			r.Failed++
			second.Failed++
			r.Errors = AppendSamples(r.Errors, o.Failure)
			continue
		}
		latency := o.Ended - o.Scheduled
		r.Verified++
		second.Verified++
		r.Max, second.Max = max(r.Max, toMilliseconds(latency)), max(second.Max, toMilliseconds(latency))
		r.Histograms.Request.Record(latency)
	}
	r.MaxStall = toMilliseconds(computeMaxStall(outcomes))
	r.computeFigures()
	return r
}

func computeMaxStall(outcomes []Outcome) time.Duration {
	outcomes = slices.SortedFunc(slices.Values(outcomes), func(a, b Outcome) int { return cmp.Compare(a.Ended, b.Ended) })
	// outstandingSince[i] is the earliest start among the requests that end no sooner than request i.
	outstandingSince := make([]time.Duration, len(outcomes))
	earliest := time.Duration(math.MaxInt64)
	for i, o := range slices.Backward(outcomes) {
		earliest = min(earliest, o.Scheduled)
		outstandingSince[i] = earliest
	}
	var maxStall, stallStart, previousEnd time.Duration
	for i, o := range outcomes {
		if outstandingSince[i] > previousEnd {
			stallStart = outstandingSince[i]
		}
		maxStall, previousEnd = max(maxStall, o.Ended-stallStart), o.Ended
		if o.Failure == "" {
			stallStart = o.Ended
		}
	}
	return maxStall
}

// MergeReports combines the reports of a storm's shards, which must have histograms. The longest
// stall is that of any one shard.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	merged := newReport(reports[0].RunID)
	for i, report := range reports {
		if report.Histograms == nil || report.RunID != merged.RunID {
			return nil, fmt.Errorf("report %d is of run %q, expected one of run %q with histograms", i+1, report.RunID, merged.RunID)
		}
		merged.add(report)
	}
	return merged, nil
}

func (r *Report) add(other *Report) {
	r.Verified += other.Verified
	r.Failed += other.Failed
	r.Lookups += other.Lookups
	r.LookupsRefused += other.LookupsRefused
	r.LookupsWrong += other.LookupsWrong
	r.Resolvers += other.Resolvers
	r.LookupSeconds = max(r.LookupSeconds, other.LookupSeconds)
	r.StayedUp.add(other.StayedUp)
	r.Restarted.add(other.Restarted)
	r.Overflowing.add(other.Overflowing)
	r.ChangesObserved += other.ChangesObserved
	r.ChangesUnseen += other.ChangesUnseen
	r.HostTraffic.add(other.HostTraffic)
	r.SyncTraffic.add(other.SyncTraffic)
	r.Hostile.add(other.Hostile)
	addStats(&r.Stats, other.Stats, 1)
	r.CPUSeconds += other.CPUSeconds
	r.Seconds, r.Max, r.MaxStall = max(r.Seconds, other.Seconds), max(r.Max, other.Max), max(r.MaxStall, other.MaxStall)
	r.Errors = AppendSamples(r.Errors, other.Errors...)
	r.LookupErrors = AppendSamples(r.LookupErrors, other.LookupErrors...)
	for i, source := range other.Timeline {
		second := r.getSecond(time.Duration(i) * time.Second)
		second.Verified += source.Verified
		second.Failed += source.Failed
		second.Lookups += source.Lookups
		second.LookupsRefused += source.LookupsRefused
		second.Max = max(second.Max, source.Max)
	}
	r.Histograms.Request.Merge(&other.Histograms.Request)
	r.Histograms.Lookup.Merge(&other.Histograms.Lookup)
	r.Histograms.LookupCall.Merge(&other.Histograms.LookupCall)
	r.Histograms.Change.Merge(&other.Histograms.Change)
	r.computeFigures()
}

// computeFigures sets the rates and quantiles from the counts and histograms.
func (r *Report) computeFigures() {
	if r.Seconds > 0 {
		r.PerSecond, r.LookupsPerSecond = math.Round(float64(r.Verified)/r.Seconds), math.Round(float64(r.Lookups)/max(r.Seconds, r.LookupSeconds))
	}
	compute := func(h *Histogram, quantile float64) float64 { return toMilliseconds(h.ComputeQuantile(quantile)) }
	requests, lookups := &r.Histograms.Request, &r.Histograms.Lookup
	r.P50, r.P99, r.P999 = min(r.Max, compute(requests, 0.5)), min(r.Max, compute(requests, 0.99)), min(r.Max, compute(requests, 0.999))
	r.LookupP50, r.LookupP99, r.LookupP999 = compute(lookups, 0.5), compute(lookups, 0.99), compute(lookups, 0.999)
	r.LookupCallP99 = compute(&r.Histograms.LookupCall, 0.99)
	r.ChangeP50, r.ChangeP99 = compute(&r.Histograms.Change, 0.5), compute(&r.Histograms.Change, 0.99)
}

// Err returns an error if a request failed or a lookup got a wrong answer.
func (r *Report) Err() error {
	if r.Failed > 0 || r.LookupsWrong > 0 {
		return fmt.Errorf("%d requests failed and %d lookups got a wrong answer", r.Failed, r.LookupsWrong)
	}
	return nil
}

// WriteText writes the report for a reader.
func (r *Report) WriteText(w io.Writer) {
	for i, s := range r.Timeline {
		fmt.Fprintf(w, "%4d s  %7d verified  %5d failed  max %9.1f ms  %8d lookups  %6d refused\n", i, s.Verified, s.Failed, s.Max, s.Lookups, s.LookupsRefused)
	}
	fmt.Fprintf(w, "run %s: %d verified and %d failed in %.2f s (%.0f/s)\n", r.RunID, r.Verified, r.Failed, r.Seconds, r.PerSecond)
	fmt.Fprintf(w, "latency: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms; longest stall %.1f ms\n", r.P50, r.P99, r.P999, r.Max, r.MaxStall)
	if r.HostCompletion != (HostCompletion{}) {
		fmt.Fprintln(w, "hosts finished:", r.HostCompletion)
	}
	if r.Lookups+r.LookupsRefused+r.LookupsWrong > 0 {
		fmt.Fprintf(w, "lookups on %d hosts: %d correct (%.0f/s), %d refused, %d wrong; p50 %.3f ms, p99 %.3f ms (%.4f ms in the call)\n",
			r.Resolvers, r.Lookups, r.LookupsPerSecond, r.LookupsRefused, r.LookupsWrong, r.LookupP50, r.LookupP99, r.LookupCallP99)
	}
	if r.Restarted != (LookupCounts{}) || r.Overflowing != (LookupCounts{}) {
		fmt.Fprintf(w, "refused: %v on hosts that stayed up, %v on restarted hosts, %v on overflowing hosts\n", &r.StayedUp, &r.Restarted, &r.Overflowing)
	}
	if r.ChangesObserved > 0 {
		fmt.Fprintf(w, "a change on another host: p50 %.0f ms, p99 %.0f ms; %d of %d not seen\n", r.ChangeP50, r.ChangeP99, r.ChangesUnseen, r.ChangesObserved)
	}
	if r.HostTraffic.HostSeconds > 0 {
		fmt.Fprintln(w, "traffic of a resolving host:", &r.HostTraffic)
	}
	if r.SyncTraffic.HostSeconds > 0 {
		fmt.Fprintln(w, "traffic of one that only syncs:", &r.SyncTraffic)
	}
	if r.Hostile.Sent > 0 {
		fmt.Fprintln(w, "hostile hosts:", &r.Hostile)
	}
	fmt.Fprintf(w, "generator: %.1f s of CPU, %d submits, %d hedges, %d probes, %d dials\n", r.CPUSeconds, r.Submits, r.Hedges, r.Probes, r.Dials)
	for _, message := range slices.Concat(r.Errors, r.LookupErrors) {
		fmt.Fprintln(w, "error:", message)
	}
}

func (r *Report) getSecond(elapsed time.Duration) *Second {
	index := int(max(0, elapsed) / time.Second)
	for len(r.Timeline) <= index {
		r.Timeline = append(r.Timeline, Second{})
	}
	return &r.Timeline[index]
}

// AppendSamples appends each of messages that is new, up to a small limit.
func AppendSamples(samples []string, messages ...string) []string {
	for _, message := range messages {
		if len(samples) < maxErrorSamples && !slices.Contains(samples, message) {
			samples = append(samples, message)
		}
	}
	return samples
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Nanosecond)) / float64(time.Millisecond)
}

// addStats adds factor times stats to sum.
func addStats(sum *blocking.Stats, stats blocking.Stats, factor int64) {
	sum.Dials += factor * stats.Dials
	sum.Submits += factor * stats.Submits
	sum.Hedges += factor * stats.Hedges
	sum.Probes += factor * stats.Probes
	sum.RelayDials += factor * stats.RelayDials
}
