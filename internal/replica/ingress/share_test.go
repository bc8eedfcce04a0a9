package ingress

import (
	"math"
	"testing"
)

func TestUnexecutedShareFollowsTheBacklogsAndHasAFloor(t *testing.T) {
	f := newFixture(t)
	for name, test := range map[string]struct {
		peerLoads [6]int64
		expected  int
	}{
		"equal":           {[6]int64{20000, 20000, 20000, 20000, 20000, 20000}, unexecutedPerMember},
		"twice as long":   {[6]int64{10000, 10000, 10000, 10000, 10000, 10000}, 7 * unexecutedPerMember / 4},
		"the only one":    {[6]int64{}, 7 * unexecutedPerMember},
		"two huge claims": {[6]int64{math.MaxInt64, math.MaxInt64, 20000, 20000, 20000, 20000}, unexecutedPerMember},
		"a shorter one":   {[6]int64{20000, 20000, 30000, 30000, 30000, 30000}, 7 * unexecutedPerMember / 9},
		"far shorter":     {[6]int64{1e6, 1e6, 1e6}, minUnexecuted},
	} {
		for index, other := range f.Peers.List() {
			other.Announced.Load = test.peerLoads[index]
		}
		if share := f.frontend.computeMaxUnexecuted(20000); share != test.expected {
			t.Errorf("%s: share is %d, expected %d", name, share, test.expected)
		}
	}
}
