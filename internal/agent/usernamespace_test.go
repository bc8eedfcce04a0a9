package agent

import (
	"strings"
	"testing"
)

func TestOverflowIDIsAmbiguousUnlessEveryIDIsMapped(t *testing.T) {
	complete, partial := parseIDMap("         0          0 4294967295\n", "65534\n"), parseIDMap("0 1000 1\n1 100000 65536\n", "")
	for _, test := range []struct {
		namespace    userNamespace
		caller       ownership
		expectedText string
	}{
		{userNamespace{complete, complete}, ownership{65534, 65534}, ""},
		{userNamespace{partial, partial}, ownership{1000, -1}, ""},
		{userNamespace{partial, partial}, ownership{65534, -1}, "user ID 65534 for every process"},
		{userNamespace{complete, partial}, ownership{65534, 65534}, "group ID 65534 for every process"},
		{userNamespace{parseIDMap("0 1000 100\n", "99\n"), complete}, ownership{99, -1}, "user ID 99 for every process"},
	} {
		expectError(t, test.namespace.checkUnambiguous(test.caller), test.expectedText)
	}
	for id, expectedText := range map[int]string{0: "", 65536: "", 65537: "user ID 65537 does not exist"} {
		expectError(t, partial.checkMapped("user", id), expectedText)
	}
	expectError(t, complete.checkMapped("user", 4294967295), "does not exist") // chown takes it for no change.
}

func FuzzParseIDMap(f *testing.F) {
	f.Add("0 1000 1\n1 100000 65536\n", "65534\n")
	f.Fuzz(func(t *testing.T, text, overflowText string) {
		if m := parseIDMap(text, overflowText); len(m.ranges) > strings.Count(text, "\n")+1 || m.isAmbiguous(m.overflowID+1) {
			t.Errorf("the map is %+v, expected at most one range for each line and one ambiguous ID", m)
		}
	})
}
