package cli

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/state"
)

func TestSearchRefusesAFilterThatNothingCanMatch(t *testing.T) {
	t.Chdir(t.TempDir())
	for arguments, expectedOutput := range map[string]string{
		"--operation SetGruop":       "SetGroup",
		"--operation revoke":         "RevokeHost",
		"--host web-17.example.com":  "expected one name",
		"--instance web/a":           "expected one name",
		"--since 1h --until 2h":      "not before --until",
		"--operation RenewEnrolment": "Enroll",
	} {
		runCommandLine(t, "log search "+arguments, exitInvalidInput, expectedOutput)
	}
	for _, operation := range []string{"issue", "Revoke*", "gap", "timeshift"} {
		runCommandLine(t, "log search --host web-* --instance a* --operation "+operation, exitFailure, "has no search index")
	}
}

func TestSearchTakesAnAmbiguousSerialNumberBothWays(t *testing.T) {
	for text, expected := range map[string][]int64{"1267": {1267, 0x1267}, "126": {126}, "0x1267": {0x1267}, "12A7": {0x12a7}, "serial=1267": {0x1267}} {
		if actual, err := parseSerialReadings(text); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("--serial %s selects %v with error %v, expected %v", text, actual, err, expected)
		}
	}
}

func TestInstanceListFindsTheInstancesOfAnAlias(t *testing.T) {
	row := &state.InstanceListing{Aliases: []string{"wiki"}}
	row.Service = "web"
	for pattern, expected := range map[string]bool{"web": true, "@wiki": true, "@w*": true, "wiki": false, "@web": false} {
		if actual := matchesPattern(instanceTable.filters["service"](row), pattern, false); actual != expected {
			t.Errorf("--service %s matches: %t, expected %t", pattern, actual, expected)
		}
	}
}
