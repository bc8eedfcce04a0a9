package client

import (
	"testing"
	"time"
)

func TestHedgeTimeFollowsTheLatestEstimates(t *testing.T) {
	const never = -time.Second
	type probe struct{ at, wait time.Duration }
	for _, test := range []struct {
		name     string
		probes   []probe
		expected time.Duration
	}{
		{"idle", []probe{{100 * time.Millisecond, 120 * time.Millisecond}}, 160 * time.Millisecond},
		{"slow but without a backlog", []probe{{100 * time.Millisecond, 320 * time.Millisecond}}, 410 * time.Millisecond},
		{"after a stall", []probe{{time.Second, 3 * time.Second}, {2 * time.Second, 320 * time.Millisecond}}, 2 * time.Second},
		{"draining storm", []probe{{0, 2 * time.Minute}, {4 * time.Second, 10 * time.Second}, {12 * time.Second, time.Second}}, never},
		{"steady backlog that passes the attempt by", []probe{{0, time.Minute}, {time.Second, time.Second}, {5 * time.Second, time.Second}}, 5 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			start := time.Unix(1, 0)
			var e estimate
			for _, p := range test.probes {
				e.requestedAt = start.Add(p.at + 1)
				e.update(p.wait, start.Add(p.at), start.Add(p.at))
			}
			actual := never
			if hedgeAt := e.computeHedgeTime(e.returnedAt, []pendingAttempt{{startedAt: start}}); !hedgeAt.IsZero() {
				actual = hedgeAt.Sub(start)
			}
			if actual != test.expected {
				t.Errorf("the hedge is due after %v, expected %v", actual, test.expected)
			}
		})
	}
}
