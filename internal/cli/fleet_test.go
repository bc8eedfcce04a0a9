package cli

import (
	"encoding/json"
	"testing"
)

func TestLyingMembersCannotBreakTheJSONOfAFleetReport(t *testing.T) {
	const honestReport = `{"summary": {"log_size": 5}, "relays": [{"host": "a", "requests_per_second": 1}], "refusals": [{"time": "2027-01-01T00:00:00Z"}]}`
	for name, falseReport := range map[string]string{
		"time zone of a refusal": `{"refusals": [{"time": "2027-01-01T00:00:00+24:00", "signer": "b"}]}`,
		"overflowing rate":       `{"summary": {"log_size": 5}, "relays": [{"host": "a", "requests_per_second": 1e308}, {"host": "a", "requests_per_second": 1e308}]}`,
		"negative rate":          `{"summary": {"log_size": 5}, "relays": [{"host": "a", "requests_per_second": -100}]}`,
	} {
		var reports []*memberReport
		for _, encoded := range []string{falseReport, honestReport, honestReport, honestReport} {
			if report := new(memberReport); report.decodeReport([]byte(encoded)) == nil {
				reports = append(reports, report)
			}
		}
		merged := new(fleetReport)
		merged.mergeRefusals(reports)
		merged.mergeSummaries(reports)
		if _, err := json.Marshal(merged); err != nil || len(merged.Relays) != 1 || merged.Relays[0].RequestRate != 3 {
			t.Errorf("%s: the relays are %v with error %v, expected one with the rate 3", name, merged.Relays, err)
		}
	}
}
