package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/sim"
	"github.com/lomafreight/septet/schema"
)

// maxRenewalLatency is from the moment at which a renewal is due to the new certificate's use.
const maxRenewalLatency = 500 * time.Millisecond

// The liars stay up with what they have recorded, and answer every restarting replica first.
func TestColdRestartTrustsNoOldForgedOrHugeCheckpoint(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"replay", "forge-heads", "stall-transfers"} {
		t.Run(behaviour, func(t *testing.T) {
			s := newScenario(t, 2)
			s.Lie(s.liars, behaviour)
			s.measureLatency(time.Second)
			s.honest[0].Crash() // it falls an epoch behind, so it depends on what it is told
			s.require(s.workload.Administer(&schema.RequireRotation{Member: s.honest[1].Name}))
			s.measureLatency(time.Second)
			for _, replica := range s.honest {
				replica.Crash()
			}
			s.ClockOffset = 7 * time.Hour
			for _, replica := range s.honest {
				replica.Start()
			}
			if latency := s.measureLatency(time.Second); latency > 5*time.Second {
				t.Errorf("the first certificates took %v", latency)
			}
			s.requireLies(behaviour)
			s.require(s.workload.Drain(5*time.Second, s.honest...))
			if epoch := s.honest[0].Node.Status().Epoch; epoch != 2 {
				t.Errorf("epoch is %d, expected 2: a replica has taken itself for rolled back", epoch)
			}
		})
	}
}

// measureRenewal makes every transport certificate due, and returns the time until the honest
// replicas have renewed.
func (s *scenario) measureRenewal() time.Duration {
	s.Helper()
	start := s.Now()
	s.ClockOffset += 4 * time.Hour
	s.require(s.RunUntil(10*time.Second, "the honest replicas have renewed", func() bool {
		return !slices.ContainsFunc(s.honest, func(r *sim.Replica) bool { return r.Node.Stats().Renewals < 2 })
	}))
	s.Logf("the renewals took %v", s.Now()-start)
	return s.Now() - start
}

func TestRenewalPassesACensoringLeader(t *testing.T) {
	s := newScenario(t, 1)
	s.require(s.RunFor(time.Second))
	s.Lie(s.liars, "censor-renewals")
	if latency := s.measureRenewal(); latency > maxRenewalLatency {
		t.Errorf("expected at most %v", maxRenewalLatency)
	}
	s.requireLies("censor-renewals")
}

func TestRenewalPassesABacklog(t *testing.T) {
	s := newScenario(t, 1)
	s.require(s.RunFor(time.Second))
	// Bulk work is slow, so that signing and not ordering limits the rate, as on real machines.
	s.BulkWorkDuration = 50 * time.Millisecond
	entry := s.honest[0]
	s.workload.Flood(entry, 3000)
	s.require(s.RunFor(300 * time.Millisecond))
	if latency := s.measureRenewal(); latency > maxRenewalLatency {
		t.Errorf("expected at most %v", maxRenewalLatency)
	}
	if queued := entry.Node.Status().QueuedRequests; queued < 2000 {
		t.Errorf("%d requests are queued after the renewals, expected at least 2000", queued)
	}
}
