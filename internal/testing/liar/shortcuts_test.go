package liar_test

import (
	"testing"
	"time"
)

func TestAbusedShortcutsDelayNoRequestAndReplaceNoLeader(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"flood-stalled-bundles", "complain-in-advance", "request-storage"} {
		t.Run(behaviour, func(t *testing.T) {
			s := newScenario(t, 2)
			replaceLeadingLiars(s)
			s.Lie(s.liars, behaviour, "no-storage")
			s.workload.Avoid(s.liars...)
			if latency := s.measureLatency(3 * time.Second); latency > maxSettledLatency {
				t.Errorf("the slowest certificate took %v, expected at most %v", latency, maxSettledLatency)
			}
			s.requireLies(behaviour)
			s.requireView(2)
		})
	}
}
