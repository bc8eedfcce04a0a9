package state

import (
	"fmt"
	"reflect"
	"testing"
)

func listRuleNames(rules *Rules) (names []string) {
	for field, value := range reflect.ValueOf(*rules).Fields() {
		if value.Bool() {
			names = append(names, field.Name)
		}
	}
	return names
}

func TestReleasedVersionsKeepTheirRuleCounts(t *testing.T) {
	t.Parallel()
	for version, expected := range []int{0, 0, 20, 36, 48} {
		requireEqual(t, fmt.Sprint("rule count of version ", version), len(listRuleNames(GetRules(uint16(version)))), expected)
	}
}

// The batch that raises the version beyond this program's still executes, and the caller then stops.
func TestUnknownVersionHasTheLatestRules(t *testing.T) {
	t.Parallel()
	requireEqual(t, "rules", GetRules(MaxStateVersion+1), GetRules(MaxStateVersion))
}
