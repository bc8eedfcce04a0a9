package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestLyingMembersCannotBreakTheJSONOfAFleetReport(t *testing.T) {
	const honestReport = `{"summary": {"log_size": 5}, "relays": [{"host": "a", "requests_per_second": 1}], "refusals": [{"time": "2027-01-01T00:00:00Z"}]}`
	for name, falseReport := range map[string]string{
		"time zone of a refusal": `{"refusals": [{"time": "2027-01-01T00:00:00+24:00", "signer": "b"}]}`,
		"overflowing rate":       `{"summary": {"log_size": 5}, "relays": [{"host": "a", "requests_per_second": 1e308}, {"host": "a", "requests_per_second": 1e308}]}`,
		"negative rate":          `{"summary": {"log_size": 5}, "relays": [{"host": "a", "requests_per_second": -100}]}`,
	} {
		var reports []*memberReport
		for index, encoded := range []string{falseReport, honestReport, honestReport, honestReport} {
			if report := (&memberReport{member: fmt.Sprint("r", index+1)}); report.decodeReport([]byte(encoded)) == nil {
				reports = append(reports, report)
			}
		}
		merged := &fleetReport{maxFaulty: 1}
		merged.mergeRefusals(reports)
		merged.mergeSummaries(reports)
		if _, err := json.Marshal(merged); err != nil || len(merged.Relays) != 1 || merged.Relays[0].RequestRate != 3 {
			t.Errorf("%s: the relays are %v with error %v, expected one with the rate 3", name, merged.Relays, err)
		}
	}
}

func mergeEncodedReports(t *testing.T, encodedReports []string) *fleetReport {
	var reports []*memberReport
	for index, encoded := range encodedReports {
		reports = append(reports, &memberReport{member: fmt.Sprint("r", index+1)})
		testutil.RequireNoError(t, reports[index].decodeReport([]byte(encoded)))
	}
	merged := &fleetReport{maxFaulty: 2}
	merged.mergeRefusals(reports)
	merged.mergeSummaries(reports)
	return merged
}

func TestTwoLiarsChangeNoCountOrRowOfAFleetReport(t *testing.T) {
	const honestReport = `{"summary": {"log_size": 5, "instances": 10, "datacenters": [{"name": "east", "up": 4, "down": 1}], "overdue_count": 1, "overdue": [{"service": "web", "instance": "a", "host": "h1"}]},
		"relays": [{"host": "h2", "address": "10.0.0.2:1", "processes": 3}], "refusals": [{"time": "2027-01-01T00:00:00Z", "signer": "h1", "reason": "wait 1s"}]}`
	const falseDatacenter, falseOverdue, falseRelay = `{"name": "west", "up": 9}`, `{"service": "web", "instance": "b"}`, `{"host": "h3"}`
	repeatRow := func(row string) string { return strings.Repeat(row+",", 3) + row }
	for name, falseReport := range map[string]string{
		"omits": `{"summary": {"log_size": 5}}`,
		"alters": `{"summary": {"log_size": 5, "instances": 999, "datacenters": [{"name": "east", "up": 99}], "overdue_count": 7, "overdue": [{"service": "web", "instance": "a", "host": "h9"}]},
			"relays": [{"host": "h2", "address": "10.0.0.9:1", "down": true, "processes": 99}], "refusals": [{"time": "2030-01-01T00:00:00Z", "signer": "h1", "reason": "wait 9h"}]}`,
		"invents": fmt.Sprintf(`{"summary": {"log_size": 9, "datacenters": [%s], "overdue": [%s]}, "relays": [%s]}`, repeatRow(falseDatacenter), repeatRow(falseOverdue), repeatRow(falseRelay)),
	} {
		for count := 5; count <= 7; count++ {
			for first := range count {
				reports := slices.Repeat([]string{honestReport}, count)
				expected := mergeEncodedReports(t, reports)
				reports[first], reports[(first+1)%count] = falseReport, falseReport
				actual := mergeEncodedReports(t, reports)
				expected.Refusals[0].Reporters = actual.Refusals[0].Reporters
				if actual.String() != expected.String() || expected.Summary.InstanceCount != 10 || len(expected.Summary.Datacenters)+len(expected.Summary.Overdue)+len(expected.Relays) != 3 {
					t.Fatalf("with %d members, of which r%d and the next %s, the report is\n%s\nexpected\n%s", count, first+1, name, actual, expected)
				}
			}
		}
	}
}

func TestFleetReportMarksWhatLiarsCouldHaveChosen(t *testing.T) {
	const summary, refusal = `{"summary": {"log_size": 5}}`, `{"summary": {"log_size": 5}, "refusals": [{"signer": "h1"}]}`
	for _, test := range []struct {
		reports                                []string
		isSummaryConfirmed, isRefusalConfirmed bool
	}{
		{[]string{refusal, refusal, summary, summary, summary}, true, false},
		{[]string{refusal, refusal, refusal, summary}, false, true},
	} {
		text := mergeEncodedReports(t, test.reports).String()
		if strings.Contains(text, "UNCONFIRMED") == test.isSummaryConfirmed || strings.Contains(text, "(unconfirmed)") == test.isRefusalConfirmed {
			t.Errorf("the report is %q, expected a confirmed summary to be %t and a confirmed refusal %t", text, test.isSummaryConfirmed, test.isRefusalConfirmed)
		}
	}
}
