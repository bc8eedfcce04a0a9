package fleetview

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

var startTime = time.Unix(1_800_000_000, 0)

func makeName(number int) schema.InstanceName {
	return schema.InstanceName{Service: "web", Instance: fmt.Sprint("i", number)}
}

func (r *Recorder) refuse(now time.Time, signer string, number int, code schema.RefusalCode) {
	r.RecordRefusal(now, signer, &schema.Issue{Name: makeName(number)}, &schema.Refusal{Code: code, Reason: "reason"})
}

func TestFloodOfOneHostDisplacesNoOtherHost(t *testing.T) {
	t.Parallel()
	var recorder Recorder
	recorder.refuse(startTime, "victim", -1, schema.Unauthorized)
	for number := range 100_000 {
		recorder.refuse(startTime.Add(time.Second), "flooder", number, schema.Unauthorized)
	}
	report := recorder.BuildReport(startTime.Add(time.Minute), nil, schema.InstanceName{})
	if report.RefusalCount != maxRefusalsPerSigner+1 || report.Refusals[maxRefusalsPerSigner].Signer != "victim" {
		t.Errorf("the report is %+v, expected %d refusals of flooder and then that of victim", report, maxRefusalsPerSigner)
	}
}

func TestReportIsBoundedAndListsAsManySignersAsItCan(t *testing.T) {
	t.Parallel()
	var recorder Recorder
	for host := range 2 * maxSigners {
		for number := range 3 {
			recorder.refuse(startTime, fmt.Sprint("h", host), 3*host+number, schema.Unauthorized)
		}
	}
	report, signers := recorder.BuildReport(startTime, nil, schema.InstanceName{}), map[string]bool{}
	for _, refusal := range report.Refusals {
		signers[refusal.Signer] = true
	}
	if report.RefusalCount != 3*maxSigners || len(report.Refusals) != MaxListedRefusals || len(signers) != MaxListedRefusals {
		t.Errorf("the report lists %d of %d refusals, of %d signers", len(report.Refusals), report.RefusalCount, len(signers))
	}
	if own := recorder.BuildReport(startTime, nil, makeName(3*maxSigners)).Refusals; len(own) != 1 || own[0].Signer != fmt.Sprint("h", maxSigners) {
		t.Errorf("the refusals of an instance that the whole report omits are %+v, expected one", own)
	}
}

func TestReportOmitsRepeatedTransientAndOldRefusals(t *testing.T) {
	t.Parallel()
	var recorder Recorder
	recorder.refuse(startTime, "h", 1, schema.Unauthorized)
	recorder.refuse(startTime, "h", 2, schema.Unauthorized)
	later := startTime.Add(RefusalRetention + time.Second)
	recorder.refuse(later, "h", 2, schema.Unauthorized)
	recorder.refuse(later, "h", 3, schema.Superseded)
	refusals := recorder.BuildReport(later, nil, schema.InstanceName{}).Refusals
	if len(refusals) != 1 || refusals[0].Instance != makeName(2) || refusals[0].Operation != "Issue" {
		t.Errorf("the refusals are %+v, expected only the Issue of web/i2", refusals)
	}
}

func TestRelayLoadIsThatOfTheLastWholeWindow(t *testing.T) {
	t.Parallel()
	var recorder Recorder
	start, relays := startTime.Truncate(loadWindow), []state.RelayListing{{Host: "relay"}}
	for elapsed := time.Duration(0); elapsed < loadWindow; elapsed += heartbeat.Interval {
		recorder.RecordRelayLoad(start.Add(elapsed), "relay", 700, 2*int(heartbeat.Interval.Seconds()))
	}
	for windowCount, expected := range []Relay{{relays[0], 0, 0}, {relays[0], 700, 2}, {relays[0], 0, 0}} {
		if actual := recorder.BuildReport(start.Add(time.Duration(windowCount)*loadWindow), relays, schema.InstanceName{}).Relays; !slices.Equal(actual, []Relay{expected}) {
			t.Errorf("after %d windows the relays are %+v, expected %+v", windowCount, actual, expected)
		}
	}
}

func TestAgeHistoryIsBoundedAndNeverBelowTheAgeOfAnEntry(t *testing.T) {
	t.Parallel()
	const count, step = 10 * maxAgeSamples, ageResolution / 3
	var history ageHistory
	for index := range int64(count) {
		history = history.addSample(ageSample{index + 1, time.Duration(index) * step})
	}
	if len(history) > maxAgeSamples {
		t.Fatalf("there are %d samples, expected at most %d", len(history), maxAgeSamples)
	}
	for index := range int64(count) {
		if excess := history.getMaxAge(index) - time.Duration(index)*step; excess < 0 || excess >= ageResolution && count-index < maxAgeSamples {
			t.Fatalf("the bound for entry %d exceeds its age by %v", index, excess)
		}
	}
	if history = history.addSample(ageSample{5, time.Hour}); history.getMaxAge(4) != time.Hour || history.getMaxAge(5) < 1000*time.Hour {
		t.Errorf("after a recovery to size 5 the samples are %v", history)
	}
}

// A fakeLog has a seal at the end of every batchLength entries, of which the first idleBatchCount are a minute apart and the others 100 ms.
type fakeLog struct{ firstIndex, batchLength, readCount int64 }

const idleBatchCount = 100

func (l *fakeLog) getAge(index int64) time.Duration {
	batch := index / l.batchLength
	return time.Duration(min(batch, idleBatchCount))*time.Minute + time.Duration(max(batch-idleBatchCount, 0))*100*time.Millisecond
}

func (l *fakeLog) ReadEntries(start, end int64, _ int) ([][]byte, error) {
	if l.readCount++; start < l.firstIndex {
		return nil, fmt.Errorf("entry %d is missing", start)
	}
	entries := make([][]byte, end-start)
	for index := start; index < end; index++ {
		if (index+1)%l.batchLength == 0 {
			entries[index-start] = schema.MarshalEntry(&schema.Seal{StateVersion: 4, Age: l.getAge(index)})
		}
	}
	return entries, nil
}

func TestEntriesFromBeforeTheStartAreDatedFromTheLog(t *testing.T) {
	t.Parallel()
	for _, log := range []*fakeLog{{batchLength: 2}, {batchLength: 4000}, {batchLength: 10, firstIndex: 777}} {
		size, recorder := 6000*log.batchLength, &Recorder{Log: log}
		presentAge := log.getAge(size - 1)
		recorder.ages = recorder.ages.addSample(ageSample{size, presentAge})
		for range 20 {
			log.readCount = 0
			if recorder.fillAgeGaps(presentAge - time.Hour); log.readCount > 2*maxLogReads {
				t.Fatalf("a scan has made %d reads, expected about %d at most", log.readCount, maxLogReads)
			}
		}
		for index := log.firstIndex; index < size; index += log.batchLength/2 + 1 {
			age := log.getAge(index)
			if excess := recorder.ages.getMaxAge(index) - age; excess < 0 || presentAge-age < time.Hour-2*time.Minute && excess > 2*ageResolution+(presentAge-age)/agePrecision {
				t.Fatalf("with %+v, the bound for entry %d of age %v exceeds that by %v", *log, index, age, excess)
			}
		}
	}
}
