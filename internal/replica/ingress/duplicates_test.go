package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
)

func (f *fixture) closeWindow() {
	f.frontend.windowRequests, f.frontend.reservedCount = f.frontend.windowLimit.Get(0)+interactiveReserve, interactiveReserve
}

// Each call costs a reply, and a relayed one a signature, although all of them take one turn.
func TestDuplicatesOfOneShareAreBoundedAndLeaveRoomForTheAuthor(t *testing.T) {
	const callCount, maxExpected = 199, 16
	for _, caller := range []string{"relay-0", "host-0"} {
		f := newRelayFixture(t)
		forged := f.signRegister("host-199", 0)
		forged[len(forged)-2] ^= 1
		for index := range callCount {
			call := &protocol.RelayedSubmit{Host: getKey(fmt.Sprint("host-", index)), Request: forged}
			if refusal := f.frontend.NewClient(getKey(caller)).SubmitRelayed(1, call, f.recordReply); refusal != nil && !refusal.Code.Temporary() {
				t.Fatalf("call %d of %s gets %v, expected no permanent refusal", index, caller, refusal)
			}
		}
		f.submitRelayed(f.frontend.NewClient(getKey("relay-0")), 1, "host-199", forged)
		f.submitRelayed(f.frontend.NewClient(getKey("relay-1")), 1, "host-1", forged)
		f.Clock.RunFor(time.Second)
		if len(f.replies) > maxExpected {
			t.Errorf("%s obtained %d signed refusals of one request, expected at most %d", caller, len(f.replies), maxExpected)
		}
		f.requireEmptyBacklog(t)
	}
}

// Each cancellation once looked at all earlier calls, so closing a connection with 100,000 stopped the event loop for 37 s.
func TestCancelledDuplicatesAreBounded(t *testing.T) {
	f := newRelayFixture(t)
	host, request := f.frontend.NewClient(getKey("host-0")), f.signRegister("host-0", 0)
	for id := range uint64(100) {
		_ = host.Submit(id, request, f.recordReply) // The later calls are refused.
		f.Clock.RunFor(time.Millisecond)
		host.Cancel(id)
	}
	if charge := f.frontend.backlog.total.GetTotal(); len(f.forwarded) != 1 || charge > 10*minBacklogCharge {
		t.Errorf("%d requests were forwarded and the calls hold %d bytes, expected 1 and those of at most 10 calls", len(f.forwarded), charge)
	}
}

func TestThrottledDuplicatesDoNotHideTheLoadOfOthers(t *testing.T) {
	const honestCount = 100
	f := newRelayFixture(t)
	f.closeWindow()
	honest, lying := f.frontend.NewClient(getKey("relay-0")), f.frontend.NewClient(getKey("relay-1"))
	for index := range honestCount {
		f.submitRelayed(honest, uint64(index), fmt.Sprint("host-", index), f.signRegister(fmt.Sprint("host-", index), 0))
	}
	f.Clock.RunFor(time.Millisecond)
	for index := range 3000 {
		f.submitRelayed(lying, uint64(index), fmt.Sprint("host-", index%200), fmt.Append(nil, index/3))
	}
	f.Clock.RunFor(time.Second)
	if load := f.frontend.CountLoad(); load < honestCount || load > 2*honestCount {
		t.Errorf("the load is %d, expected the %d honest requests and few others", load, honestCount)
	}
}

func TestFullShareOfARelayRefusesNoOtherCaller(t *testing.T) {
	f := newRelayFixture(t)
	request := f.signRegister("host-0", 0)
	f.submitRelayed(f.frontend.NewClient(getKey("relay-0")), 1, "unknown", request)
	for index, charge := 0, maxBacklogBytes; charge >= minBacklogCharge/2; index++ {
		if !f.frontend.backlog.reserve(admission.Payer{Relay: "host relay-0", Account: admission.Account(fmt.Sprint(index))}, charge, maxBacklogBytes) {
			charge /= 2
		}
	}
	if refusal := f.frontend.NewClient(getKey("host-0")).Submit(1, request, func(reply protocol.Message) {
		if refused, isRefused := reply.(*protocol.Refused); isRefused {
			t.Errorf("the author gets %v, expected no refusal", refused.Refusal)
		}
	}); refusal != nil {
		t.Fatal(refusal)
	}
	f.Clock.RunFor(time.Millisecond)
	if len(f.forwarded) != 1 || len(f.replies) != 0 {
		t.Errorf("%d requests were forwarded and the relay has %d replies, expected 1 and 0", len(f.forwarded), len(f.replies))
	}
}

// The author of an enrolment is its token, so the enrolling host calls with another key.
func TestDuplicatesOfOtherHostsLeaveRoomForAnEnrollingHost(t *testing.T) {
	f := newRelayFixture(t)
	relay, enrolment := f.frontend.NewClient(getKey("relay-0")), f.Source.SignEnroll("new host").Marshal()
	for id := range uint64(2 * maxDuplicates) {
		_ = relay.SubmitRelayed(id, &protocol.RelayedSubmit{Host: getKey("host-0"), Request: enrolment}, f.recordReply) // The later calls are refused.
	}
	f.submitRelayed(relay, 2*maxDuplicates, "new host", enrolment)
}
