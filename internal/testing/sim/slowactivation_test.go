package sim

import (
	"testing"
	"time"
)

// A request of a new member needs more than state.ActivationWindow to commit over these links.
func TestMembershipActivatesOverSlowLinks(t *testing.T) {
	runAtEachStateVersion(t, func(s *replacementScenario) {
		s.cluster.Network.MinDelay, s.cluster.Network.MaxDelay = 800*time.Millisecond, 800*time.Millisecond
		require(s.T, s.workload.Administer(s.change))
		require(s.T, s.cluster.RunUntil(3*time.Minute, "the change has activated", s.isActivated))
	})
}
