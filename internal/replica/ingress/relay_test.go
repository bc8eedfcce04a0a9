package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func getKey(label string) schema.PublicKey { return schema.PublicKeyOf(verifytest.DeriveKey(label)) }

// newRelayFixture has the granted relays relay-0 and relay-1, and the hosts host-0 to host-199.
func newRelayFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t)}
	log := f.Source
	grant := schema.Grant{Services: []string{schema.RelayGrant}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 10}
	log.Execute(log.Sign("admin", &schema.SetGroup{Group: "relays", Grant: grant}),
		log.Sign("admin", &schema.CreateToken{TokenKey: getKey("relay token"), Group: "relays", Lifetime: time.Hour, MaxUses: 2}))
	var enrolments []*schema.Request
	for _, name := range []string{"relay-0", "relay-1"} {
		enrolments = append(enrolments, log.Sign("relay token", &schema.Enroll{Host: name, Datacenter: "east", HostKey: getKey(name)}, name))
	}
	for index := range 200 {
		enrolments = append(enrolments, log.SignEnroll(fmt.Sprint("host-", index)))
	}
	log.Execute(enrolments...)
	log.Publish()
	f.Stored.Batches = f.ReplaySource()
	f.initFrontend()
	return f
}

func (f *fixture) submitRelayed(relay *Client, id uint64, host string, encoded []byte) *protocol.RelayedSubmit {
	call := &protocol.RelayedSubmit{Host: getKey(host), Nonce: [16]byte{byte(id)}, Request: encoded}
	if refusal := relay.SubmitRelayed(id, call, f.recordReply); refusal != nil {
		f.RequireNoError(refusal)
	}
	return call
}

func (f *fixture) signRegister(host string, index int) []byte {
	name := schema.InstanceName{Service: "web", Instance: fmt.Sprint(host, "-", index)}
	return f.Source.Sign(host, &schema.Register{Name: name, Address: "10.0.0.1:80"}).Marshal()
}

func TestRelayedRefusalIsSignedForOneCallAndOneEncoding(t *testing.T) {
	f := newRelayFixture(t)
	member, genesis := &f.GetChain().Latest().Members[0], f.GetChain().GenesisHash()
	for _, relay := range []string{"relay-0", "unknown relay"} {
		f.replies = nil
		call := f.submitRelayed(f.frontend.NewClient(getKey(relay)), 1, "unknown", f.signRegister("unknown", 0))
		f.Clock.RunFor(time.Millisecond)
		signed, isSigned := f.replies[0].(*protocol.SignedRefusal)
		if !isSigned || signed.Refusal.Code != schema.Unauthorized || !signed.IsSignedBy(member, genesis, call) {
			t.Fatalf("reply to %s is %v, expected a valid signed refusal as unauthorized", relay, f.replies[0])
		}
		laterCall, otherRequest := *call, *call
		laterCall.Nonce[1], otherRequest.Request = 1, f.signRegister("unknown", 1)
		if signed.IsSignedBy(member, genesis, &laterCall) || signed.IsSignedBy(member, genesis, &otherRequest) {
			t.Error("the refusal is valid for another nonce or request")
		}
	}
}

func TestOnlyAGrantedRelaySelectsTheAccount(t *testing.T) {
	f := newRelayFixture(t)
	for index, step := range []struct {
		caller, host string
		expected     admission.Payer
	}{
		{"relay-0", "host-1", admission.Payer{Relay: "host relay-0", Account: "host host-1"}},
		{"relay-0", "unknown", admission.Payer{Relay: "host relay-0", Account: unenrolledAccount}},
		{"host-0", "host-1", admission.Payer{Account: "host host-0"}},
	} {
		client := f.frontend.NewClient(getKey(step.caller))
		f.submitRelayed(client, 1, step.host, f.signRegister("host-1", index))
		if payer := client.awaited[1].payer; payer != step.expected {
			t.Errorf("%s pays for %s as %+v, expected %+v", step.caller, step.host, payer, step.expected)
		}
	}
}

func TestInvalidRequestsSlowOnlyTheirHostOrRelay(t *testing.T) {
	for name, test := range map[string]struct {
		hostCount   int
		honestRelay string
	}{"one hostile host": {1, "relay-0"}, "a relay that names many hosts": {199, "relay-1"}} {
		f := newRelayFixture(t)
		relay := f.frontend.NewClient(getKey("relay-0"))
		for index := range 5000 {
			f.submitRelayed(relay, uint64(index), fmt.Sprint("host-", index%test.hostCount), fmt.Append(nil, index))
		}
		f.Clock.RunFor(time.Second)
		f.submitRelayed(f.frontend.NewClient(getKey(test.honestRelay)), 1, "host-199", f.signRegister("host-199", 0))
		f.Clock.RunFor(time.Millisecond)
		if len(f.forwarded) != 1 || len(f.replies) > 400 || f.frontend.checkHedge(admission.Payer{}) != nil {
			t.Errorf("%s: %d valid requests were forwarded and %d invalid ones examined in 1s, and a hedge gets %v; expected 1, at most 400 and no refusal",
				name, len(f.forwarded), len(f.replies), f.frontend.checkHedge(admission.Payer{}))
		}
	}
}

func TestBacklogLeavesRoomForOtherHostsAndRelays(t *testing.T) {
	f, request := newFixture(t), make([]byte, schema.MaxRequestLength)
	b := &f.frontend.backlog
	for index := range 100 {
		for b.reserve(admission.Payer{Relay: "flooding", Account: admission.Account(fmt.Sprint(index))}, len(request), maxBacklogBytes) {
		}
		if index == 0 && b.total.GetTotal() > maxBacklogBytes/4 {
			t.Errorf("one host of a relay holds %d bytes, expected at most %d", b.total.GetTotal(), maxBacklogBytes/4)
		}
	}
	if total := b.total.GetTotal(); total > maxBacklogBytes/2 || !b.reserve(admission.Payer{Relay: "other", Account: "0"}, len(request), maxBacklogBytes) {
		t.Errorf("one relay holds %d bytes, expected at most %d and room for another", total, maxBacklogBytes/2)
	}
}

func TestQueuedRequestIsDroppedOnlyWithItsLastCallerAndNeverARemoval(t *testing.T) {
	f := newRelayFixture(t)
	f.frontend.windowRequests, f.frontend.reservedCount = f.frontend.windowLimit.Get(0)+interactiveReserve, interactiveReserve
	first, second := f.frontend.NewClient(getKey("relay-0")), f.frontend.NewClient(getKey("relay-1"))
	shared := f.signRegister("host-0", 0)
	removal := f.Source.Sign("host-1", &schema.Deregister{Name: schema.InstanceName{Service: "web", Instance: "stopped"}}).Marshal()
	f.submitRelayed(second, 1, "host-0", shared)
	for id, encoded := range [][]byte{shared, removal, f.signRegister("host-2", 0)} {
		f.submitRelayed(first, uint64(id), fmt.Sprint("host-", id), encoded)
	}
	f.Clock.RunFor(time.Millisecond)
	first.Close()
	if count := f.frontend.CountUnanswered(); count != 2 || f.frontend.GetCounters().DroppedCount != 1 {
		t.Errorf("%d requests remain after the first relay has gone, expected 2", count)
	}
	second.Cancel(1)
	f.frontend.windowRequests = 0
	f.frontend.fillWindow()
	if len(f.forwarded) != 1 || string(f.forwarded[0].Encoded) != string(removal) || f.frontend.CountUnanswered() != 1 {
		t.Errorf("%d requests were forwarded, expected only the removal", len(f.forwarded))
	}
}

func TestRequestBehindABacklogIsCheckedOnlyWhenItLeavesTheQueue(t *testing.T) {
	f := newRelayFixture(t)
	f.frontend.windowRequests, f.frontend.reservedCount = f.frontend.windowLimit.Get(0)+interactiveReserve, interactiveReserve
	relay := f.frontend.NewClient(getKey("relay-0"))
	f.submitRelayed(relay, 0, "host-0", f.signRegister("host-0", 0))
	f.Clock.RunFor(time.Millisecond)
	forged := f.signRegister("host-1", 0)
	forged[len(forged)-2] ^= 1
	f.submitRelayed(relay, 1, "host-1", forged)
	f.submitRelayed(relay, 2, "host-2", f.signRegister("host-2", 0))
	f.Clock.RunFor(time.Millisecond)
	if len(f.replies) != 0 || relay.awaited[2].submission.Verified.Request != nil {
		t.Fatalf("a queued request was checked, and the replies are %v", f.replies)
	}
	f.frontend.reservedCount = 0 // Hosts with one request use the reserve.
	f.frontend.fillWindow()
	f.Clock.RunFor(time.Millisecond)
	if len(f.forwarded) != 2 || len(f.replies) != 1 || f.frontend.checkingCount+f.frontend.checkingCost != 0 {
		t.Errorf("%d requests were forwarded and %d refused, expected 2 and 1", len(f.forwarded), len(f.replies))
	}
}
