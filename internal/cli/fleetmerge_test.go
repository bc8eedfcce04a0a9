package cli

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/internal/state"
)

func TestImpossibleRequestRatesAreIgnored(t *testing.T) {
	var reports []*memberReport
	for _, rate := range []float64{10, 20, math.MaxFloat64, math.MaxFloat64, -5} {
		relays := []fleetview.Relay{{RelayListing: state.RelayListing{Host: "relay"}, RequestRate: rate}}
		reports = append(reports, &memberReport{Report: fleetview.Report{Summary: new(state.FleetSummary), Relays: relays}})
	}
	merged := new(fleetReport)
	merged.mergeSummaries(reports)
	if _, err := json.Marshal(merged); err != nil || merged.Relays[0].RequestRate != 30 {
		t.Errorf("the rate is %v and the error of its encoding %v, expected 30", merged.Relays[0].RequestRate, err)
	}
}
