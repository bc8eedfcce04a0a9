package doctor

import "testing"

func TestCheckGroupsNeedsACorrectReporter(t *testing.T) {
	observation := newObservation("aabbccd")
	observation.getStatus(1).GroupsWithAbsentHosts = []string{"web"}
	observation.getStatus(2).GroupsWithAbsentHosts = []string{"forged", "web", "forged"}
	observation.getStatus(3).GroupsWithAbsentHosts = []string{"forged", "web"}
	requireFindings(t, func(r *Report) { r.checkGroups(observation) }, "warning group web has no max_absence")
}
