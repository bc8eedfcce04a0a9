package doctor

import "testing"

func TestWithheldRevocationListFailsTheCheck(t *testing.T) {
	observation := newObservation("aabbccd")
	check := func(r *Report) { r.checkRevocationLists(observation) }
	for number := 1; number <= 4; number++ {
		requireFindings(t, check)
		observation.getStatus(number).RevocationListsWithheldUntil = 1_800_000_000_000
	}
	requireFindings(t, check, "failure a correction of the clocks has left the cluster without a CRL until 2027-01-15T08:00:00Z")
}
