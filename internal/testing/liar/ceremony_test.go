package liar_test

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/schema"
)

// The liars' peers reject their requests for a while after each empty one, and the liars keep sending them again.
func TestEmptyRequestsInPlaceOfCeremonyStepsCostBoundedTime(t *testing.T) {
	s := newScenario(t, 2)
	s.honest, s.liars = s.Replicas[:5], s.Replicas[5:]
	s.Lie(s.liars)
	emptyCount := 0
	s.Network.Intercept = func(from, _ *sim.Replica, payload []byte) [][]byte {
		if !slices.Contains(s.liars, from) {
			return [][]byte{payload}
		}
		message, _ := peermsg.Messages.Unmarshal(payload)
		var requests [][]byte
		switch message := message.(type) {
		case *peermsg.Forward:
			requests = message.Requests
		case *peermsg.Bundle:
			requests = message.Requests
		case *peermsg.Watch:
			requests = message.Requests
		}
		for index, encoded := range requests {
			if request, err := schema.ParseRequest(encoded); err == nil {
				if _, isStep := request.Operation.(*schema.KeyCeremony); isStep {
					requests[index] = nil
					payload = peermsg.Messages.Marshal(message)
					emptyCount++
				}
			}
		}
		return [][]byte{payload}
	}
	s.administer(&schema.RefreshShares{})
	if first, settled := s.measureFirstAndSettledLatency(); first > maxFirstLatency || settled > maxSettledLatency {
		t.Errorf("expected at most %v at first and %v when settled", maxFirstLatency, maxSettledLatency)
	}
	s.checkLookups(s.workload)
	if view := s.honest[0].Node.Status().View; view != 0 {
		t.Errorf("the view is %d, expected 0 under an honest leader", view)
	}
	if emptyCount == 0 {
		t.Error("no ceremony step was replaced by an empty request")
	}
}
