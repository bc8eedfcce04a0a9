package cli

import (
	"fmt"
	"testing"
)

// All members report the same log size, and the liar has the median's index.
func TestKnownBugOneLiarSuppliesTheCountsOfAFleetReport(t *testing.T) {
	const liarIndex, trueCount, falseCount = 3, 10, 999
	reports := make([]*memberReport, 7)
	for index := range reports {
		reports[index] = &memberReport{member: fmt.Sprint("r", index+1)}
		if err := reports[index].decodeReport([]byte(`{"summary": {"log_size": 5}}`)); err != nil {
			t.Fatal(err)
		}
		reports[index].Summary.InstanceCount = trueCount
	}
	reports[liarIndex].Summary.InstanceCount = falseCount
	merged := new(fleetReport)
	merged.mergeSummaries(reports)
	if merged.Summary.InstanceCount != falseCount {
		t.Errorf("the report has %d instances, so the bug is fixed: invert this test, and remove the known issue", merged.Summary.InstanceCount)
	}
}
