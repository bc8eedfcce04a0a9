package liar_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/schema"
)

// countEmptySeals runs the workload for duration, and returns how many batches added only a seal.
func (s *scenario) countEmptySeals(duration time.Duration) (count int) {
	s.Helper()
	start := len(s.Entries())
	s.require(s.RunFor(duration))
	entries := s.Entries()
	for index := start; index < len(entries); index++ {
		if schema.IsSeal(entries[index]) && schema.IsSeal(entries[index-1]) {
			count++
		}
	}
	return count
}

// requireBoundedWaste requires prompt certificates, and at most the burst and the three empty seals a second of a correct leader.
func (s *scenario) requireBoundedWaste() {
	s.Helper()
	s.workload.Avoid(s.liars...)
	s.workload.Interval, s.workload.MaxLatency = requestInterval, 0
	const seconds, maxCount = 3, 3*3 + 32
	if count := s.countEmptySeals(seconds * time.Second); count > maxCount {
		s.Errorf("%d batches added only a seal in %d s, expected at most %d", count, seconds, maxCount)
	}
	s.require(s.workload.Drain(time.Second, s.honest...))
	if s.workload.MaxLatency > maxSettledLatency {
		s.Errorf("the slowest certificate took %v, expected at most %v", s.workload.MaxLatency, maxSettledLatency)
	}
}

func TestLeadersThatWasteBatchesAreReplaced(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"empty-batches", "refused-batches", "costly-batches"} {
		t.Run(behaviour, func(t *testing.T) {
			s := newScenario(t, 2)
			s.require(s.workload.Drain(time.Second))
			s.workload.Interval = 0 // A request behind a full pipeline would have the leader replaced for lateness.
			s.Lie(s.liars, behaviour)
			s.require(s.RunUntil(5*time.Second, "an honest member leads", func() bool { return s.getLeader() == s.honest[0].Name }))
			s.requireLies(behaviour)
			s.requireBoundedWaste()
			s.requireView(2)
		})
	}
}

func TestBackupsThatForwardWasteAddFewSealsAndReplaceNoLeader(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"forward-refused", "forward-expiring", "forward-complaints"} {
		t.Run(behaviour, func(t *testing.T) {
			s := newScenario(t, 2)
			replaceLeadingLiars(s)
			s.Lie(s.liars, behaviour)
			s.require(s.RunFor(2 * time.Second))
			s.requireLies(behaviour)
			s.requireBoundedWaste()
			s.requireView(2)
		})
	}
}

// signConflict returns count requests of the workload's host, of which the state accepts only one.
func (s *scenario) signConflict(instance string, count int) (encodings [][]byte) {
	view := s.honest[0].Node.CommittedView()
	for port := range count {
		operation := &schema.Register{Name: schema.InstanceName{Service: "conflict", Instance: instance}, Address: fmt.Sprint("10.0.0.1:", 1+port)}
		request, err := schema.NewRequest(s.Genesis.Hash(), s.workload.Key, schema.NextSequence(0, view.LogSize()), view.Seal().Age+time.Minute, operation)
		s.require(err)
		encodings = append(encodings, request.Marshal())
	}
	return encodings
}

// Each request is executable when the leader gets it, so even a paced leader proposes it at once.
func TestConflictingRequestsOfAFaultyHostReplaceNoLeader(t *testing.T) {
	s := newScenario(t, 2)
	replaceLeadingLiars(s)
	s.workload.Interval = time.Second
	emptySealCount := 0
	for round := range 150 {
		for _, encoded := range s.signConflict(fmt.Sprint("i", round), 8) {
			s.honest[0].Node.Receive(s.getID(s.liars[0]), peermsg.Messages.Marshal(&peermsg.Forward{Slot: math.MaxUint64, Requests: [][]byte{encoded}}))
			emptySealCount += s.countEmptySeals(6 * time.Millisecond)
		}
	}
	if emptySealCount < 350 {
		t.Errorf("%d batches added only a seal, expected at least 350, which exceeds a leader's allowance", emptySealCount)
	}
	s.requireView(2)
}

// The requests are valid at their entry replicas, and all but one are stale when they reach the leader.
func TestHeldRequestsOfCorrectEntriesAreAnsweredAndReplaceNoLeader(t *testing.T) {
	s := newScenario(t, 2)
	replaceLeadingLiars(s)
	s.Lie(s.liars, "forward-refused")
	s.workload.Interval = time.Minute
	s.require(s.RunFor(time.Second))
	s.delayMessages(func(_ *scenario, _, _ *sim.Replica, message any) time.Duration {
		switch message.(type) {
		case *peermsg.Forward, *peermsg.Watch:
			return 30 * time.Millisecond
		}
		return 0
	})
	unansweredCount := 0
	for round := range 5 {
		for index, encoded := range s.signConflict(fmt.Sprint("i", round), len(s.honest)) {
			unansweredCount++
			s.workload.Call(s.honest[index], &protocol.Submit{Request: encoded}, func(protocol.Message, error) { unansweredCount-- })
		}
		s.require(s.RunUntil(time.Second, "all requests are answered", func() bool { return unansweredCount == 0 }))
	}
	s.requireView(2)
}
