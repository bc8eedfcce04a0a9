package fleet

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

var errRequestFailed = errors.New("request failed")

// A Summary merges the host records of one scenario. A request belongs to the phase in which it was
// scheduled, a lookup to that in which it ended, and a name change to that in which it was confirmed.
type Summary struct {
	schedule      Schedule
	instanceCount int
	phases        []phaseSummary
	seconds       []secondSummary
	// changes holds the confirmed changes of each probe's writer.
	changes   map[int][][2]int64
	observers []probeObserver
	errors    []string
}

type phaseSummary struct {
	lookupCounts
	// hostCount is the number of hosts that recorded the first second of the phase.
	hostCount          int
	outcomes           []Outcome
	lookup, lookupCall Histogram
	agentPeakKiB       int64
	// For the agents that started in the phase: their number, the time that each took to deliver all
	// its certificates, and when in the phase the first certificate and the last one were delivered.
	startedCount                int
	readyDurations              []time.Duration
	firstDelivery, lastDelivery time.Duration
}

type secondSummary struct {
	lookupCounts
	certificateCount int
	// latencies holds those of the requests that were scheduled in the second.
	latencies []time.Duration
}

type probeObserver struct {
	writer       int
	observations [][3]int64
}

// NewSummary returns an empty summary of a fleet of instanceCount instances.
func NewSummary(schedule Schedule, instanceCount int) *Summary {
	return &Summary{
		schedule: schedule, instanceCount: instanceCount, changes: make(map[int][][2]int64),
		phases: make([]phaseSummary, len(schedule)), seconds: make([]secondSummary, schedule.getEnd()/time.Second),
	}
}

// AddRecord merges what one RunHost wrote.
func (s *Summary) AddRecord(input io.Reader) error {
	entries, err := readHostRecord(input)
	if err != nil {
		return err
	}
	header := entries[0].Header
	observer := probeObserver{writer: findProbeWriter(header.HostIndex, header.HostCount)}
	for i := range entries {
		entry := &entries[i]
		if entry.Second < 0 || entry.Second >= len(s.seconds) {
			return fmt.Errorf("record has second %d, expected 0 to %d by the schedule", entry.Second, len(s.seconds)-1)
		}
		s.addEntry(entry, i == 0)
		s.changes[header.HostIndex] = append(s.changes[header.HostIndex], entry.Changes...)
		observer.observations = append(observer.observations, entry.Observations...)
		for _, message := range entry.Errors {
			s.errors = append(s.errors, fmt.Sprintf("second %d, host %d: %s", entry.Second, header.HostIndex, message))
		}
	}
	s.addAgentStart(entries)
	s.observers = append(s.observers, observer)
	return nil
}

func (s *Summary) addEntry(entry *hostEntry, isFirst bool) {
	at := time.Duration(entry.Second) * time.Second
	index := s.schedule.findTime(at)
	phase, second := &s.phases[index], &s.seconds[entry.Second]
	if isFirst || at == s.schedule[index].start {
		phase.hostCount++
	}
	phase.add(entry.lookupCounts)
	second.add(entry.lookupCounts)
	second.certificateCount += entry.Certificates + len(entry.Requests)
	phase.agentPeakKiB = max(phase.agentPeakKiB, entry.AgentPeakKiB)
	if entry.Lookup != nil && entry.LookupCall != nil {
		phase.lookup.Merge(entry.Lookup)
		phase.lookupCall.Merge(entry.LookupCall)
	}
	s.addRequests(entry.Requests, nil)
	s.addRequests(entry.FailedRequests, errRequestFailed)
}

func (s *Summary) addRequests(requests [][2]int64, err error) {
	for _, request := range requests {
		scheduled, latency := min(max(0, fromMicroseconds(request[0])), s.schedule.getEnd()-1), fromMicroseconds(request[1])
		index, second := s.schedule.findTime(scheduled), &s.seconds[scheduled/time.Second]
		scheduled -= s.schedule[index].start
		s.phases[index].outcomes = append(s.phases[index].outcomes, Outcome{scheduled, scheduled + min(latency, 2*hostRequestTimeout), DescribeFailure(err)})
		second.latencies = append(second.latencies, latency)
	}
}

func (s *Summary) addAgentStart(entries []hostEntry) {
	index := s.schedule.findTime(time.Duration(entries[0].Second) * time.Second)
	phase, phaseStart := &s.phases[index], s.schedule[index].start
	phase.startedCount++
	for _, entry := range entries {
		if end := time.Duration(entry.Second+1)*time.Second - phaseStart; entry.Certificates > 0 && (phase.firstDelivery == 0 || end < phase.firstDelivery) {
			phase.firstDelivery = end
		}
		if entry.Ready != 0 {
			phase.readyDurations = append(phase.readyDurations, fromMicroseconds(entry.Ready-entries[0].Header.Started))
			phase.lastDelivery = max(phase.lastDelivery, fromMicroseconds(entry.Ready)-phaseStart)
		}
	}
}

// A visibility holds, for each pair of a change and an observer, the time from the change's
// confirmation until the observer saw it or a later one.
type visibility struct {
	delays []time.Duration
	// maxStaleness is the longest time after a confirmation at which a query got an earlier address.
	maxStaleness time.Duration
}

// computeVisibility returns the visibility in each phase. It omits the changes before an observer's
// first observation and after its last.
func (s *Summary) computeVisibility() []visibility {
	results := make([]visibility, len(s.phases))
	for _, observer := range s.observers {
		for _, change := range s.changes[observer.writer] {
			index := slices.IndexFunc(observer.observations, func(observation [3]int64) bool { return observation[0] >= change[0] })
			if index <= 0 {
				continue
			}
			result := &results[s.schedule.findTime(fromMicroseconds(change[1]))]
			result.delays = append(result.delays, max(0, fromMicroseconds(observer.observations[index][1]-change[1])))
			result.maxStaleness = max(result.maxStaleness, fromMicroseconds(observer.observations[index][2]-change[1]))
		}
	}
	return results
}

func (s *Summary) countScheduledRequests(index int) int {
	phase := &s.schedule[index]
	if phase.Burst {
		return phase.RequestRate*phase.Seconds + s.instanceCount
	}
	return phase.RequestRate * phase.Seconds
}

// Err returns an error if an answer was wrong or too old, a request failed, or an agent was never ready.
func (s *Summary) Err() error {
	var problems []error
	for i, result := range s.computeVisibility() {
		phase, name := &s.phases[i], s.schedule[i].Name
		if phase.Wrong > 0 {
			problems = append(problems, fmt.Errorf("phase %q: %d answers were wrong", name, phase.Wrong))
		}
		if result.maxStaleness > names.MaxStaleness {
			problems = append(problems, fmt.Errorf("phase %q: an answer was %v behind a change, expected at most %v", name, result.maxStaleness, names.MaxStaleness))
		}
		verified, expected := SummarizeOutcomes("", phase.outcomes).Verified, s.countScheduledRequests(i)
		if s.schedule[i].Interrupted {
			expected = len(phase.outcomes)
		}
		if verified != int64(expected) {
			problems = append(problems, fmt.Errorf("phase %q: %d requests were verified, expected %d", name, verified, expected))
		}
		if missing := phase.startedCount - len(phase.readyDurations); missing > 0 {
			problems = append(problems, fmt.Errorf("phase %q: %d agents did not deliver all their certificates", name, missing))
		}
	}
	return errors.Join(problems...)
}
