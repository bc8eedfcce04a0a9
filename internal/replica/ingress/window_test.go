package ingress

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
)

func TestUnexecutedWindowFollowsTheRateTheDistanceAndTheLag(t *testing.T) {
	for _, test := range []struct {
		roundTrip    time.Duration
		executionLag int64
		expected     int
	}{{0, 0, unexecutedPerMember}, {70 * time.Millisecond, 0, admission.MaxWindowCost}, {0, 24, unexecutedPerMember - 24}, {0, 5000, minUnexecuted}} {
		f := newFixture(t)
		f.roundTrip, f.executionLag, f.frontend.Peers = test.roundTrip, test.executionLag, loadedPeers{&f.Peers}
		for range 8000 {
			f.frontend.windowLimit.ObserveAnswer(f.Clock.Now(), time.Millisecond, 0)
		}
		request := f.Source.SignEnroll("host")
		for number := range 2 * admission.MaxWindowCost {
			encoded := fmt.Append(nil, number)
			s := f.frontend.addSubmission(encoded, sha256.Sum256(encoded), &waiter{payer: admission.Payer{Account: admission.Account(encoded)}})
			s.Verified, s.admitted = state.VerifiedRequest{Request: request}, true
			f.frontend.queueSubmission(s)
		}
		f.frontend.fillWindow()
		f.Clock.RunFor(time.Second)
		if len(f.forwarded) != test.expected || f.longestForward > peermsg.MaxForwardedRequests {
			t.Errorf("with round trips of %v, %d requests are forwarded and %d at once, expected %d and at most %d", test.roundTrip, len(f.forwarded), f.longestForward, test.expected, peermsg.MaxForwardedRequests)
		}
		if times := f.frontend.GetWindowTimes(); times[limitedByUnexecuted]+times[limitedByCost] != time.Second {
			t.Errorf("the window's times are %v, expected 1s at a limit of the unexecuted requests", times)
		}
	}
}

// loadedPeers are six members with the backlog of this one.
type loadedPeers struct{ *envtest.Peers }

func (loadedPeers) ListResponsiveMembers() []*peers.Peer {
	return slices.Repeat([]*peers.Peer{{Announced: peermsg.Announce{Load: 2 * admission.MaxWindowCost}}}, 6)
}

func TestOverloadThatLengthensRoundTripsDoesNotEnlargeTheWindow(t *testing.T) {
	var limits []int
	for _, loadDelay := range []time.Duration{0, 130 * time.Millisecond} {
		f := newFixture(t)
		f.roundTrip, f.loadDelay = 20*time.Millisecond, loadDelay
		var submissions []*submission
		for number := range 100 {
			encoded := fmt.Append(nil, number)
			s := f.frontend.addSubmission(encoded, sha256.Sum256(encoded), &waiter{reply: func(protocol.Message) {}})
			s.Verified.Request, s.inWindow, s.forwardedAt = f.Source.SignEnroll("host"), true, f.Clock.Now()
			submissions = append(submissions, s)
		}
		f.Clock.RunFor(1500 * time.Millisecond)
		for _, s := range submissions {
			f.frontend.finishSubmission(s, nil)
		}
		limits = append(limits, f.frontend.windowLimit.Get(f.Clock.Now()))
	}
	if limits[0] != limits[1] {
		t.Errorf("the window's limit is %d under load, expected %d as without", limits[1], limits[0])
	}
}

func TestQuietAccountEntersAWindowThatIsFarAboveItsLimit(t *testing.T) {
	f := newFixture(t)
	f.frontend.windowRequests = 4 * f.frontend.windowLimit.Get(0)
	request := f.Source.SignEnroll("host")
	var submissions []*submission
	for number := range interactiveReserve + 1 {
		encoded := fmt.Append(nil, number)
		own := &waiter{payer: admission.Payer{Account: admission.Account(encoded)}, reply: func(protocol.Message) {}}
		s := f.frontend.addSubmission(encoded, sha256.Sum256(encoded), own)
		s.Verified, s.admitted = state.VerifiedRequest{Request: request}, true
		f.frontend.queueSubmission(s)
		submissions = append(submissions, s)
	}
	for answerCount := range 2 {
		f.frontend.fillWindow()
		if expected := interactiveReserve + answerCount; len(f.forwarded) != expected {
			t.Fatalf("%d requests are forwarded after %d answers, expected %d", len(f.forwarded), answerCount, expected)
		}
		f.frontend.finishSubmission(submissions[answerCount], nil)
	}
}

func TestWindowHasHeadroomOnlyAtAHighRateOfAnswers(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	for answerRate, expected := range map[int]time.Duration{fullHeadroomRate / 4: roundTrip, 2 * fullHeadroomRate: transitHeadroom * roundTrip} {
		f := newFixture(t)
		f.roundTrip = roundTrip
		for range 5 * answerRate {
			f.Clock.RunFor(time.Second / time.Duration(answerRate))
			f.frontend.windowLimit.ObserveAnswer(f.Clock.Now(), roundTrip, f.frontend.computeBacklogTime(roundTripsToAnswer))
		}
		if allowed := f.frontend.computeBacklogTime(1); allowed != expected {
			t.Errorf("at %d answers a second the window allows %v for a round trip, expected %v", answerRate, allowed, expected)
		}
	}
}
