package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRefusalOfARecoveryNamesTheMembersThatHaveNotReplied(t *testing.T) {
	f, call := newReturningEntriesFixture(t, 0)
	crashAll(f.survivors[1], f.lost[0])
	f.lost[0].Start()
	require(t, f.cluster.RunFor(2*time.Second))
	signRecoveryCall(f.cluster, call)
	const expected = "r1 is starting and waits for a quorum of 5 members; no reply from r4, r5, r7"
	if err := sendRecoveryCall(t, f.Client, f.lost[:1], call); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the recovery returned %v, expected %q", err, expected)
	}
}
