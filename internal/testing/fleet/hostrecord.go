package fleet

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"
	"time"
)

const (
	hostRecordVersion = 1
	// recordedBits makes a recorded lookup latency up to 6% too high, and a histogram small.
	recordedBits = 5
)

// A hostEntry is what one host observed in one second of the schedule. A host record is a gzip stream
// of entries as JSON lines. It is flushed every second, so a killed host loses at most one entry and
// the histograms of its current phase. Times are schedule times in microseconds.
type hostEntry struct {
	// Header is set in the first entry of a record.
	Header *hostHeader `json:"header,omitempty"`
	Second int         `json:"s"`
	lookupCounts
	// Requests holds the scheduled start and the latency of each verified request.
	Requests       [][2]int64 `json:"q,omitempty"`
	FailedRequests [][2]int64 `json:"f,omitempty"`
	// Changes holds the sequence number and the confirmation time of each change of a probe name.
	Changes [][2]int64 `json:"c,omitempty"`
	// Observations holds, for each change seen by DNS, its sequence number, the time of the first
	// answer that had it, and the start of the last query that returned an earlier one.
	Observations [][3]int64 `json:"o,omitempty"`
	// Certificates is the number of instances whose files got a first valid certificate.
	Certificates int `json:"certificates,omitempty"`
	// Ready is the time at which every instance had one.
	Ready  int64    `json:"ready,omitempty"`
	Errors []string `json:"errors,omitempty"`

	// The remaining fields are set in the last second of a phase, and cover that phase.
	Lookup       *Histogram `json:"lookup,omitempty"`
	LookupCall   *Histogram `json:"lookup_call,omitempty"`
	AgentPeakKiB int64      `json:"agent_peak_kib,omitempty"`
}

type hostHeader struct {
	Version   int   `json:"version"`
	HostIndex int   `json:"host"`
	HostCount int   `json:"hosts"`
	Started   int64 `json:"started"`
}

// lookupCounts classifies DNS queries: a correct answer, SERVFAIL, no response, or anything else.
type lookupCounts struct {
	Answered   int64 `json:"a,omitempty"`
	Refused    int64 `json:"r,omitempty"`
	Unanswered int64 `json:"u,omitempty"`
	Wrong      int64 `json:"w,omitempty"`
}

func (c *lookupCounts) add(other lookupCounts) {
	c.Answered += other.Answered
	c.Refused += other.Refused
	c.Unanswered += other.Unanswered
	c.Wrong += other.Wrong
}

// A hostRecorder collects the current entry from several goroutines.
type hostRecorder struct {
	output *gzip.Writer

	mutex              sync.Mutex
	entry              hostEntry
	lookup, lookupCall Histogram
	errorCounts        map[string]int
}

func newHostRecorder(output io.Writer, header hostHeader) *hostRecorder {
	return &hostRecorder{output: gzip.NewWriter(output), entry: hostEntry{Header: &header}, errorCounts: make(map[string]int)}
}

func (r *hostRecorder) update(change func(*hostEntry)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.entry)
}

// recordError keeps the first maxErrorSamples errors of each kind.
func (r *hostRecorder) recordError(kind string, err error) {
	r.update(func(entry *hostEntry) {
		r.errorCounts[kind]++
		if r.errorCounts[kind] <= maxErrorSamples {
			entry.Errors = append(entry.Errors, fmt.Sprintf("%s: %.300s", kind, err))
		}
	})
}

// recordAnswer counts a correct answer, with its latency from the scheduled and the actual start.
func (r *hostRecorder) recordAnswer(latency, callLatency time.Duration) {
	r.update(func(entry *hostEntry) {
		entry.Answered++
		r.lookup.Record(roundLatencyUp(latency))
		r.lookupCall.Record(roundLatencyUp(callLatency))
	})
}

func roundLatencyUp(latency time.Duration) time.Duration {
	return latency | (1<<max(0, bits.Len64(uint64(max(0, latency)))-recordedBits) - 1)
}

// writeEntry writes the current entry as that of second, and starts the next.
func (r *hostRecorder) writeEntry(second int, endsPhase bool) error {
	r.mutex.Lock()
	entry := r.entry
	r.entry = hostEntry{}
	if endsPhase {
		entry.Lookup, entry.LookupCall = new(r.lookup), new(r.lookupCall)
		r.lookup, r.lookupCall = Histogram{}, Histogram{}
	}
	r.mutex.Unlock()
	entry.Second = second
	return errors.Join(json.NewEncoder(r.output).Encode(&entry), r.output.Flush())
}

// readHostRecord returns the complete entries of a record, which may have been cut off.
func readHostRecord(input io.Reader) ([]hostEntry, error) {
	reader, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	var entries []hostEntry
	for decoder := json.NewDecoder(reader); ; {
		var entry hostEntry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries)+1, err)
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 || entries[0].Header == nil || entries[0].Header.Version != hostRecordVersion || entries[0].Header.HostCount < 1 {
		return nil, fmt.Errorf("no header of a host record of version %d", hostRecordVersion)
	}
	return entries, nil
}

func fromMicroseconds(count int64) time.Duration { return time.Duration(count) * time.Microsecond }
