package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/schema"
)

func TestLeaderCannotAdvanceLogAgeBeyondRealTime(t *testing.T) {
	s := newScenario(t, 2)
	getAge := func() time.Duration { return s.honest[0].Node.CommittedView().Seal().Age }
	s.Lie(s.liars, "advance-age")
	s.require(s.RunFor(3 * time.Second))
	s.requireLies("advance-age")
	if maxAge := s.Now() + s.Genesis.Parameters.MaxClockSkew; getAge() > maxAge {
		t.Errorf("log age is %v after %v, expected at most %v", getAge(), s.Now(), maxAge)
	}
	s.require(s.workload.Drain(5*time.Second, s.honest...))
}

// The liars date their batches like heartbeats, from the earliest to the latest date that the clocks admit after a jump.
func TestLeaderCannotSplitAClockJumpIntoAgeSteps(t *testing.T) {
	for _, jump := range []time.Duration{40 * time.Second, 5 * time.Minute} {
		t.Run(jump.String(), func(t *testing.T) {
			s := newScenario(t, 2)
			getAge := func() time.Duration { return s.honest[0].Node.CommittedView().Seal().Age }
			s.Lie(s.liars, "unlimited-age")
			s.require(s.RunFor(time.Second))
			startAge, startTime := getAge(), s.Now()
			s.ClockOffset += jump
			for offset := -29 * time.Second; offset < 30*time.Second; offset += 9 * time.Second {
				s.liars[0].ClockOffset, s.liars[1].ClockOffset = offset, offset
				s.require(s.RunFor(400 * time.Millisecond))
			}
			s.require(s.workload.Drain(5*time.Second, s.honest...))
			if gain, limit := getAge()-startAge, s.Now()-startTime+s.Genesis.Parameters.MaxAgeStep(); gain > limit {
				t.Errorf("log age has advanced by %v, expected at most %v", gain, limit)
			}
		})
	}
}

func TestLeaderCannotStopTheLogAge(t *testing.T) {
	s := newScenario(t, 2)
	s.require(s.RunFor(3 * time.Second))
	s.Lie(s.liars, "stop-age")
	s.require(s.RunFor(10 * time.Second))
	s.requireLies("stop-age")
	s.require(s.workload.Drain(5*time.Second, s.honest...))
	if age := s.honest[0].Node.CommittedView().Seal().Age; age < s.Now()-3*time.Second {
		t.Errorf("log age is %v after %v, expected at most 3s less", age, s.Now())
	}
}

func (s *scenario) getID(replica *sim.Replica) schema.MemberID {
	return s.Genesis.Membership().ByName(replica.Name).ID
}

func (s *scenario) requireView(expected uint64) {
	s.Helper()
	if view := s.honest[len(s.honest)-1].Node.Status().View; view != expected {
		s.Errorf("the view is %d, expected %d", view, expected)
	}
}

// A delayRule returns the added delay of a peermsg.Message, or of the pbft.Message inside it.
type delayRule func(s *scenario, from, to *sim.Replica, message any) time.Duration

func (s *scenario) delayMessages(getDelay delayRule) {
	s.Network.Intercept = func(from, to *sim.Replica, payload []byte) [][]byte {
		var message any
		message, _ = peermsg.Messages.Unmarshal(payload)
		if consensus, isConsensus := message.(*peermsg.Consensus); isConsensus {
			envelope, _ := pbft.DecodeMessage(consensus.Payload)
			message = envelope.Message
		}
		delay := getDelay(s, from, to, message)
		if delay <= 0 {
			return [][]byte{payload}
		}
		s.After(delay+s.Network.MaxDelay, func() { to.Node.Receive(s.getID(from), payload) })
		return nil
	}
}

// isLiarsProposal also covers the vote alone, which a leader retransmits.
func (s *scenario) isLiarsProposal(from *sim.Replica, message any) bool {
	switch message.(type) {
	case *pbft.Proposal, *pbft.Vote:
		return slices.Contains(s.liars, from)
	}
	return false
}

// None of these leaves a proof, and each stays below the timeouts of consensus.
func TestSlowLeadersAreReplacedInBoundedTime(t *testing.T) {
	for name, getDelay := range map[string]delayRule{
		"every proposal slightly late": func(s *scenario, from, _ *sim.Replica, message any) time.Duration {
			if s.isLiarsProposal(from, message) {
				return 60 * time.Millisecond
			}
			return 0
		},
		"a tenth of the time stalled": func(s *scenario, from, _ *sim.Replica, message any) time.Duration {
			if s.isLiarsProposal(from, message) {
				return 100*time.Millisecond - s.Now()%time.Second
			}
			return 0
		},
		"no proposals and a late new view": func(s *scenario, from, _ *sim.Replica, message any) time.Duration {
			if _, isNewView := message.(*pbft.NewView); isNewView && from == s.liars[1] || s.isLiarsProposal(from, message) {
				return 800 * time.Millisecond
			}
			return 0
		},
		"withhold-slot": nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 2)
			s.Network.MinDelay = s.Network.MaxDelay
			if getDelay == nil {
				s.Lie(s.liars, name)
			} else {
				s.delayMessages(getDelay)
			}
			s.workload.Avoid(s.liars...) // A leader that gets a request directly has one message delay to spare.
			s.workload.Interval = 20 * time.Millisecond
			s.require(s.RunUntil(5*time.Second, "an honest member leads", func() bool { return s.getLeader() == s.honest[0].Name }))
			s.require(s.RunFor(time.Second))
			s.require(s.workload.Drain(time.Second))
			s.requireView(2)
			s.Logf("slowest certificate: %v", s.workload.MaxLatency)
			if s.workload.MaxLatency > 500*time.Millisecond {
				t.Error("expected at most 500ms")
			}
		})
	}
}

func TestLeaderIsKeptThroughFaultsOfOthers(t *testing.T) {
	for name, getDelay := range map[string]delayRule{
		"two entry replicas leave out the leader": func(s *scenario, from, to *sim.Replica, _ any) time.Duration {
			if to == s.Replicas[0] && slices.Contains(s.Replicas[5:], from) {
				return time.Hour
			}
			return 0
		},
		"late cosignatures block the pipeline": func(_ *scenario, _, _ *sim.Replica, message any) time.Duration {
			if _, isCosign := message.(*peermsg.Cosign); isCosign {
				return 700 * time.Millisecond
			}
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 1)
			s.delayMessages(getDelay)
			s.workload.Interval = 20 * time.Millisecond
			s.require(s.RunFor(3 * time.Second))
			s.require(s.workload.Drain(10 * time.Second))
			s.requireView(0)
		})
	}
}

func TestMembersBehindACutLinkToTheLeaderServeWithoutDelay(t *testing.T) {
	s := newScenario(t, 1)
	leader, distant := s.Replicas[0], s.Replicas[5:]
	s.Network.IsBlocked = func(from, to *sim.Replica) bool {
		return from == leader && slices.Contains(distant, to) || to == leader && slices.Contains(distant, from)
	}
	s.workload.Prefer(distant...)
	s.measureLatency(2 * time.Second) // they learn to do without the leader's signature shares
	s.workload.Prefer(distant...)
	if latency := s.measureLatency(time.Second); latency > 100*time.Millisecond {
		t.Errorf("the slowest certificate took %v, expected at most 100ms", latency)
	}
	s.requireView(0)
}

// forwardWaste has each liar forward 256 requests, signed for genesis, that add no entry.
func (s *scenario) forwardWaste(genesis schema.Hash) {
	operation := &schema.Deregister{Name: schema.InstanceName{Service: "waste", Instance: "waste"}}
	for _, sender := range s.liars {
		key, forward := s.GenerateKey(), new(peermsg.Forward)
		for sequence := range uint64(256) {
			request, err := schema.NewRequest(genesis, key, sequence, 0, operation)
			s.require(err)
			forward.Requests = append(forward.Requests, request.Marshal())
		}
		s.honest[0].Node.Receive(s.getID(sender), peermsg.Messages.Marshal(forward))
	}
}

func TestBurstsOfWasteAreThrottledAndReplaceNoLeader(t *testing.T) {
	s := newScenario(t, 2)
	replaceLeadingLiars(s)
	countWaste := func(roundCount int) uint64 {
		before := s.honest[1].Node.Stats().WastedRequests
		for range roundCount {
			s.forwardWaste(s.Genesis.Hash())
			s.require(s.RunFor(50 * time.Millisecond))
		}
		return s.honest[1].Node.Stats().WastedRequests - before
	}
	burst, perSecond := countWaste(32), countWaste(20)
	if burst == 0 || perSecond > 1500 {
		t.Errorf("%d requests were wasted at first, then %d per second; expected some, then at most 1500", burst, perSecond)
	}
	s.require(s.workload.Drain(time.Second))
	s.requireView(2)
}

func TestInvalidRequestsAreNeverExecuted(t *testing.T) {
	for _, isBadlySigned := range []bool{false, true} {
		t.Run(fmt.Sprint("isBadlySigned=", isBadlySigned), func(t *testing.T) {
			s := newScenario(t, 2)
			before := s.honest[1].Node.Stats().WastedRequests
			s.HasBadlySignedRequests = isBadlySigned
			s.Lie(s.liars, "invalid-batches", "invalid-requests")
			s.workload.Avoid(s.liars...)
			latency := s.measureLatency(3 * time.Second)
			s.requireLies("invalid-batches", "invalid-requests")
			s.requireView(2)
			if count := s.honest[1].Node.Stats().WastedRequests - before; count > 0 || latency > 250*time.Millisecond {
				t.Errorf("%d invalid requests were executed and the slowest certificate took %v, expected none and at most 250ms", count, latency)
			}
		})
	}
}
