package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/sim"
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

// The leader and its successor fill their batches from every honest replica's backlog, and leave out
// the renewals. The transport certificates have less time left than the backlog needs.
func TestRenewalPassesCensoringLeadersUnderABacklog(t *testing.T) {
	const backlogSize, remainingValidity = 700, 2 * time.Second
	s := newScenario(t, 2)
	s.require(s.RunFor(time.Second))
	s.BulkWorkDuration = 50 * time.Millisecond
	s.Lie(s.liars, "censor-renewals")
	for _, entry := range s.honest {
		s.workload.Flood(entry, backlogSize)
	}
	s.require(s.RunFor(100 * time.Millisecond))

	status, recoveryConnectionCount := s.honest[0].Node.Status(), s.Network.RecoveryConnectionCount
	s.ClockOffset += status.CertificateExpiry.Sub(status.WallTime) - remainingValidity
	start := s.Now()
	s.require(s.RunUntil(2*remainingValidity, "every replica has renewed", func() bool {
		for _, replica := range s.Replicas {
			if status := replica.Node.Status(); !status.WallTime.Before(status.CertificateExpiry) {
				t.Fatalf("the certificate of %s has expired after %v", replica.Name, s.Now()-start)
			}
		}
		return !slices.ContainsFunc(s.Replicas, func(r *sim.Replica) bool { return r.Node.Stats().Renewals < 2 })
	}))
	t.Logf("the renewals took %v", s.Now()-start)
	if s.Now()-start > 2*maxRenewalLatency {
		t.Errorf("expected at most %v for two leaders", 2*maxRenewalLatency)
	}
	if count := s.Network.RecoveryConnectionCount - recoveryConnectionCount; count > 0 {
		t.Errorf("%d recovery connections were opened, expected none", count)
	}
	for _, censor := range s.liars {
		if censor.CountLies("censor-renewals") == 0 || s.getLeader() == censor.Name {
			t.Errorf("%s censored %d times and the leader is %s, expected it to censor and be replaced", censor.Name, censor.CountLies("censor-renewals"), s.getLeader())
		}
	}
	for _, entry := range s.honest {
		if queued := entry.Node.Status().QueuedRequests; queued < backlogSize/2 {
			t.Errorf("%s has %d queued requests after the renewals, expected at least %d", entry.Name, queued, backlogSize/2)
		}
	}
}
