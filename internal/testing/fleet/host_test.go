package fleet

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const testSchedule = `phase = [
	{name = "steady", seconds = 2, requests_per_second = 70},
	{name = "burst", seconds = 8, burst = true},
]`

func parseTestSchedule(t testing.TB) Schedule {
	schedule, err := ParseSchedule(strings.NewReader(testSchedule))
	if err != nil {
		t.Fatal(err)
	}
	return schedule
}

func TestPublishedScheduleIsValid(t *testing.T) {
	text, err := os.ReadFile("../../../tools/fleet/scenario.toml")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := ParseSchedule(bytes.NewReader(text)); err != nil {
		t.Error(err)
	}
}

func TestHostsTogetherMakeEveryScheduledRequest(t *testing.T) {
	schedule, p := parseTestSchedule(t), newPlan("test", 100, 7)
	steadyTimes, burstInstances, count := make(map[time.Duration]bool), make(map[int]bool), 0
	for host := range p.hostCount {
		for _, request := range schedule.listRequests(p, host) {
			count++
			if request.scheduled == schedule[1].start {
				burstInstances[request.instance] = true
			} else {
				steadyTimes[request.scheduled] = true
			}
		}
	}
	if len(steadyTimes) != 140 || len(burstInstances) != 100 || count != 240 {
		t.Errorf("%d steady and %d burst requests among %d, expected 140 and 100 among 240", len(steadyTimes), len(burstInstances), count)
	}
}

func encodeResponse(t testing.TB, query *dnsQuery, code dnsmessage.RCode, instances ...int) []byte {
	message := dnsmessage.Message{Header: dnsmessage.Header{Response: true, RCode: code}}
	for _, instance := range instances {
		message.Answers = append(message.Answers, dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{Name: query.name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.AResource{A: netip.MustParseAddrPort(getAddress(instance)).Addr().As4()},
		})
	}
	packet, err := message.Pack()
	if err != nil {
		t.Fatal(err)
	}
	return packet
}

func TestDNSAnswersAreCheckedAgainstThePlan(t *testing.T) {
	const first = addressCount - 1 // The service's addresses wrap around the network.
	p := &plan{serviceStarts: []int{first, first + 2}}
	query, _ := newDNSQuery("service", "test")
	for _, test := range []struct {
		instances             []int
		isComplete, isCorrect bool
	}{
		{[]int{first + 1, first}, true, true},
		{[]int{first}, false, true},
		{nil, false, true},
		{[]int{first}, true, false},
		{[]int{first, first}, true, false},
		{[]int{first - 1}, false, false},
		{[]int{first + 2}, false, false},
	} {
		offsets, err := query.parseResponse(encodeResponse(t, query, dnsmessage.RCodeSuccess, test.instances...), nil)
		err = errors.Join(err, p.checkOffsets(0, offsets, test.isComplete))
		if (err == nil) != test.isCorrect {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
	if _, err := query.parseResponse(encodeResponse(t, query, dnsmessage.RCodeServerFailure), nil); !errors.Is(err, errRefused) {
		t.Errorf("SERVFAIL gives %v, expected errRefused", err)
	}
}

// encodeRecord returns the record of a host that was killed while writing the entry after entries.
func encodeRecord(t testing.TB, host int, entries ...hostEntry) []byte {
	var output bytes.Buffer
	recorder := newHostRecorder(&output, hostHeader{Version: hostRecordVersion, HostIndex: host, HostCount: 2})
	entries[0].Header = recorder.entry.Header
	for second, entry := range entries {
		recorder.entry = entry
		if err := recorder.writeEntry(second, false); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := io.WriteString(recorder.output, `{"s":`); errors.Join(err, recorder.output.Flush()) != nil {
		t.Fatal("cannot write the incomplete entry")
	}
	return output.Bytes()
}

func TestSummaryReportsViolationsInTruncatedRecords(t *testing.T) {
	summary := NewSummary(parseTestSchedule(t), 1)
	for _, record := range [][]byte{
		encodeRecord(t, 0, hostEntry{Ready: 1, Changes: [][2]int64{{1, 0}, {2, 1e6}}}, hostEntry{lookupCounts: lookupCounts{Wrong: 3}}),
		encodeRecord(t, 1, hostEntry{Observations: [][3]int64{{1, 5e5, 0}, {2, 71e5, 7e6}}}, hostEntry{Requests: [][2]int64{{0, 100}, {2e6, 100}}}),
	} {
		if err := summary.AddRecord(bytes.NewReader(record)); err != nil {
			t.Fatal(err)
		}
	}
	const expected = `phase "steady": 3 answers were wrong
phase "steady": an answer was 6s behind a change, expected at most 5s
phase "steady": 1 requests were verified, expected 140
phase "steady": 1 agents did not deliver all their certificates`
	if err := summary.Err(); err == nil || err.Error() != expected {
		t.Errorf("error is:\n%v\nexpected:\n%s", err, expected)
	}
}

func FuzzHostInputs(f *testing.F) {
	schedule := parseTestSchedule(f)
	query, _ := newDNSQuery("service", "test")
	f.Add([]byte(testSchedule))
	f.Add(encodeResponse(f, query, dnsmessage.RCodeSuccess, 1, 2))
	f.Add(encodeRecord(f, 0, hostEntry{Requests: [][2]int64{{-1, 1 << 60}}}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = ParseSchedule(bytes.NewReader(data))
		_, _ = query.parseResponse(data, nil)
		if summary := NewSummary(schedule, 1); summary.AddRecord(bytes.NewReader(data)) == nil {
			summary.WriteText(io.Discard)
		}
	})
}
