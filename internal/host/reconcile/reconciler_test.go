package reconcile

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

const openEntry = "OpenIncarnation"

func listAddresses(count int) (addresses []string) {
	for index := range count {
		addresses = append(addresses, fmt.Sprintf("i%04d=x", index))
	}
	return addresses
}

func refuseType[T schema.Operation](code schema.RefusalCode) func(schema.Operation) *schema.Refusal {
	return func(operation schema.Operation) *schema.Refusal {
		if _, isRefused := operation.(T); isRefused {
			return &schema.Refusal{Code: code, RetryAfter: 5 * time.Second}
		}
		return nil
	}
}

func TestProgramWithoutInstancesSendsNothing(t *testing.T) {
	m := newModel(t)
	m.startProcess("")
	if m.requireEntries(); len(m.heartbeats) > 0 {
		t.Errorf("sent %d heartbeats, expected none", len(m.heartbeats))
	}
}

// Without a live incarnation the host would stay marked down, and others could take the instances of its commands.
func TestRunningProcessWithoutInstancesEndsItsMark(t *testing.T) {
	m := newModel(t)
	m.startAgent()
	program := m.startProcess("")
	m.startIdentity(program, "a", "x")
	m.RunFor(time.Second)
	program.Release(makeName("a"))
	m.requireEntries(openEntry, openEntry, "Issue a x", "Deregister a", "Release a")
	clear(m.incarnations) // An incarnation without registrations leaves the state with its mark.
	m.commitChange()
	m.requireEntries(openEntry, openEntry)
}

func TestOnlyAnOwnersRemovalKeepsTheInstance(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("kept=", "removed=x")
	m.skipEntries()
	keepsInstance := map[string]bool{}
	m.refuse = func(operation schema.Operation) *schema.Refusal {
		if o, isDeregister := operation.(*schema.Deregister); isDeregister {
			keepsInstance[o.Name.Instance] = o.KeepsInstance
		}
		return nil
	}
	r.SetEndpoint(makeName("kept"), nil)
	r.Release(makeName("removed"))
	m.RunFor(time.Minute)
	if expected := map[string]bool{"kept": true, "removed": false}; !maps.Equal(keepsInstance, expected) {
		t.Errorf("KeepsInstance by instance is %v, expected %v", keepsInstance, expected)
	}
}

func TestUnchangedRestartAndReturnLogOneEntryEach(t *testing.T) {
	m, addresses := newModel(t), listAddresses(3*modelPageSize+1)
	first := m.startAgent(addresses...)
	m.skipEntries()
	stopProcess(first)
	m.onCommit = func() { m.requireMembers(addresses...) }
	second := m.startAgent(addresses...)
	m.requireEntries(openEntry)
	m.onCommit = nil
	m.markDown("agent")
	m.requireEntries(openEntry)
	stopProcess(second)
	m.markDown("agent")
	m.startAgent(addresses...)
	m.requireEntries(openEntry)
	m.requireMembers(addresses...)
}

func TestRestartSendsOnlyTheDifference(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		m := newModel(t)
		first := m.startAgent("changed=x", "hidden=x", "kept=x", "removed=x")
		m.skipEntries()
		if stopProcess(first); isMarked {
			m.markDown("agent")
			m.onCommit = func() {
				if members := m.listMembers(); len(members) > 0 && !slices.Equal(members[len(members)-2:], []string{"changed=y", "kept=x"}) {
					t.Errorf("the members are %q after the entries %q", members, m.entries)
				}
			}
		}
		m.startAgent("added=x", "changed=y", "hidden=", "kept=x")
		m.requireEntries(openEntry, "Register added x", "Register changed y", "Deregister hidden", "Deregister removed", "Release removed")
	}
}

func TestNothingIsReleasedBeforeTheInstancesAreDeclared(t *testing.T) {
	m := newModel(t)
	first := m.startAgent("a=x", "b=x")
	m.skipEntries()
	stopProcess(first)
	second := m.startProcess("agent")
	m.requireEntries(openEntry)
	second.Hold(makeName("a"), new(modelOwner))
	second.SetEndpoint(makeName("a"), &Endpoint{Address: "x"})
	second.MarkComplete()
	m.requireEntries("Deregister b", "Release b")
}

func TestUndecidedEndpointIsKeptOnlyWhileItsIncarnationWasLive(t *testing.T) {
	m := newModel(t)
	restart := func(previous *Reconciler) *Reconciler {
		stopProcess(previous)
		r := m.startProcess("agent")
		r.SetUndecided(makeName("a"), &Endpoint{Address: "x"})
		r.Hold(makeName("a"), new(modelOwner))
		r.MarkComplete()
		return r
	}
	r := m.startAgent("a=x")
	m.skipEntries()
	r = restart(r)
	m.requireEntries(openEntry)

	m.markDown("agent")
	r = restart(r)
	m.After(healthTimeout/2, func() { r.SetEndpoint(makeName("a"), &Endpoint{Address: "x"}) })
	m.requireEntries(openEntry)

	m.markDown("agent")
	m.forbidMember("a=x")
	restart(r)
	m.requireEntries("Register a x unhealthy", openEntry)
}

func TestReturnDoesNotReviveWhatWasWithdrawnDuringTheOutage(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x", "b=x")
	m.skipEntries()
	m.isUnavailable = true
	m.markDown("agent")
	r.Release(makeName("a"))
	m.RunFor(10 * time.Minute)
	m.forbidMember("a=x")
	m.isUnavailable = false
	m.RunFor(3 * time.Second)
	m.requireMembers("b=x")
}

func TestOriginalNeverAdoptsItsClone(t *testing.T) {
	m := newModel(t)
	m.startAgent("own=x", "shared=x")
	m.skipEntries()
	rank := m.incarnations["agent"].Rank
	m.onCommit = func() {
		if !slices.Contains(m.listMembers(), "own=x") {
			t.Errorf("the original's instance is missing after the entries %q", m.entries)
		}
	}
	m.startAgent("shared=y")
	m.requireEntries(openEntry, "Register shared y", openEntry, "Register own x", "Register shared x", "Deregister own", "Release own")
	m.markDown("agent")
	m.requireEntries(openEntry)
	for label, current := range m.incarnations {
		if (label == "agent") == (current.Rank == rank) {
			t.Errorf("process %s has rank %d, and the original's was %d", label, current.Rank, rank)
		}
	}
}

func TestRecoveryRepeatsOnlyWhatWasLost(t *testing.T) {
	for _, isRestartLost := range []bool{false, true} {
		m := newModel(t)
		r := m.startAgent("changed=x", "kept=x", "removed=x")
		m.skipEntries()
		loseEntries := m.saveState()
		expected := []string{"Register added x", "Register changed y", "Deregister removed", "Release removed"}
		if isRestartLost {
			stopProcess(r)
			r, expected = m.startAgent("changed=x", "kept=x", "removed=x"), append(expected, openEntry)
		}
		r.Release(makeName("removed"))
		r.SetEndpoint(makeName("changed"), &Endpoint{Address: "y"})
		if err := m.sendCall(r, &schema.Register{Name: makeName("added"), Address: "x"}); err != nil {
			t.Fatal(err)
		}
		m.skipEntries()
		loseEntries()
		r.DiscardCommittedState()
		m.requireEntries(expected...)
	}
}

func TestCallWithAnUnknownOutcomeIsUndoneOnlyIfARecoveryHasLostIt(t *testing.T) {
	m := newModel(t)
	r := m.startProcess("")
	sendCalls := func(isOutcomeKnown bool, operations ...schema.Operation) {
		t.Helper()
		m.isLosingReceipts = !isOutcomeKnown
		for _, operation := range operations {
			if err := m.sendCall(r, operation); (err == nil) != isOutcomeKnown {
				t.Fatalf("%T has returned %v, expected a known outcome: %t", operation, err, isOutcomeKnown)
			}
		}
	}
	newRegister := func(instance, address string) schema.Operation {
		return &schema.Register{Name: makeName(instance), Address: address}
	}
	sendCalls(true, newRegister("changed", "x"), newRegister("kept", "x"), newRegister("released", "x"))
	sendCalls(false, newRegister("kept", "y"))
	loseEntries, keptSize := m.saveState(), m.logSize
	sendCalls(true, newRegister("changed", "y"), &schema.Release{Name: makeName("released")})
	sendCalls(false, newRegister("changed", "z"), newRegister("released", "z"))
	m.skipEntries()
	loseEntries()
	m.isLosingReceipts = false
	r.ObserveLoss(func(head *schema.Head) bool { return head.Size > keptSize })
	m.requireEntries("Register changed y", "Deregister released", "Release released")
	m.requireMembers("changed=y", "kept=y")
}

func TestOnlyARenewedRegistrationIsRestored(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("closed=x", "renewed=x", "untouched=x")
	m.skipEntries()
	r.Unhold(makeName("closed"), r.records[makeName("closed")].owner)
	m.removeRegistration("agent", "closed")
	m.removeRegistration("agent", "renewed")
	if m.requireEntries("Register renewed x"); r.Holds(makeName("closed")) {
		t.Error("the record of the closed identity outlasts its registration")
	}
}

func TestMovedInstanceIsReportedAndBacksOff(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("moved=x", "other=x")
	m.skipEntries()
	m.markDown("agent")
	m.removeRegistration("agent", "moved")
	m.refuse = refuseType[*schema.Register](schema.Conflict)
	m.requireEntries(openEntry)
	m.RunFor(9 * time.Minute)
	owner := r.records[makeName("moved")].owner.(*modelOwner)
	if !peers.IsRejected(owner.err, schema.Conflict) || m.submitCount > 35 {
		t.Errorf("the error is %v after %d requests, expected a conflict after one every 30 s", owner.err, m.submitCount)
	}
	m.refuse = nil
	if m.requireEntries("Register moved x"); owner.err != nil {
		t.Errorf("the error is %v after the registration", owner.err)
	}
}

func TestReleasesOverTheQuotaDelayNoOtherRequest(t *testing.T) {
	const instanceCount = 2000
	m := newModel(t)
	r := m.startAgent(append(listAddresses(instanceCount), "urgent=x")...)
	m.skipEntries()
	m.refuse = refuseType[*schema.Release](schema.QuotaExceeded)
	for index := range instanceCount {
		r.Release(makeName(fmt.Sprintf("i%04d", index)))
	}
	m.RunFor(time.Second)
	m.requireMembers("urgent=x")
	m.skipEntries()
	r.Release(makeName("urgent"))
	r.SetEndpoint(makeName("added"), &Endpoint{Address: "x"})
	m.RunFor(2 * modelLatency)
	m.requireMembers("added=x")
	if m.RunFor(time.Minute); m.submitCount > 2+13 {
		t.Errorf("sent %d requests in a minute, expected one release every 5 s", m.submitCount)
	}
	m.refuse = nil
	if m.RunFor(time.Minute); len(m.incarnations["agent"].endpoints) != 1 || len(r.records) != 1 {
		t.Errorf("%d registrations and %d records remain, expected 1", len(m.incarnations["agent"].endpoints), len(r.records))
	}
}

func TestPendingReleaseEndsWithItsRegistration(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	m.refuse = refuseType[*schema.Release](schema.QuotaExceeded)
	r.Release(makeName("a"))
	m.requireEntries("Deregister a")
	m.removeRegistration("agent", "a")
	m.requireEntries()
	m.refuse = nil
	m.requireEntries()
}

func TestWithdrawalOvertakesABacklogOfRegistrations(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("urgent=x")
	m.skipEntries()
	for index := range 10 * maxConcurrentRequests {
		r.SetEndpoint(makeName(fmt.Sprint(index)), &Endpoint{Address: "x"})
	}
	m.RunFor(modelLatency / 2)
	r.SetEndpoint(makeName("urgent"), nil)
	if m.RunFor(modelLatency); !slices.Contains(m.entries, "Deregister urgent") {
		t.Errorf("the withdrawal is not among the first %d entries", len(m.entries))
	}
}

func TestOutageBoundsTheRequestsAndTheHeartbeats(t *testing.T) {
	const outage = 10 * time.Minute
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	m.isUnavailable, m.heartbeats = true, nil
	for index := range 5000 {
		r.Hold(makeName(fmt.Sprint(index)), new(modelOwner))
		r.SetEndpoint(makeName(fmt.Sprint(index)), &Endpoint{Address: "x"})
	}
	m.RunFor(outage)
	if maxCount := maxConcurrentRequests * int(outage/(requestTimeout*4/5)); m.submitCount > maxCount || len(m.heartbeats) > int(outage/heartbeat.Interval)+heartbeat.MaxPromptRetries {
		t.Errorf("sent %d requests and %d heartbeats, expected at most %d and one per interval", m.submitCount, len(m.heartbeats), maxCount)
	}
	m.isUnavailable = false
	if m.RunFor(time.Minute); len(m.entries) != 5000 {
		t.Errorf("%d entries follow the outage, expected 5000", len(m.entries))
	}
}

// A poll dials every member, and a whole fleet has the same backlog or the same mark.
func TestTimeoutOrMarkCausesNoPollOfTheMembers(t *testing.T) {
	m := newModel(t)
	m.isUnavailable = true
	r := m.startAgent("a=x")
	m.RunFor(2 * requestTimeout)
	m.isUnavailable = false
	m.requireEntries("OpenIncarnation", "Register a x")
	m.markDown("agent")
	m.startIdentity(r, "b", "x")
	m.requireEntries("OpenIncarnation", "Issue b x")
	if m.pollCount > 0 {
		t.Errorf("the process has polled the members %d times, expected 0", m.pollCount)
	}
}

func TestHeartbeatsPassTwoSilentReplicasAndEndWithTheProcess(t *testing.T) {
	for _, silentCount := range []int{0, 2} {
		m := newModel(t)
		m.silentRankCount = silentCount
		r := m.startAgent("a=x")
		m.RunFor(5 * time.Minute)
		times := append(append([]time.Duration{0}, m.deliveries...), m.Now())
		for index := range len(times) - 1 {
			if gap := times[index+1] - times[index]; gap > heartbeat.Timeout/2 || index > 0 && gap > heartbeat.Interval+time.Second {
				t.Fatalf("with %d silent replicas, no heartbeat arrived for %v", silentCount, gap)
			}
		}
		stopProcess(r)
		m.heartbeats = nil
		if m.RunFor(time.Minute); len(m.heartbeats) > 0 {
			t.Errorf("a stopped process has sent %d heartbeats", len(m.heartbeats))
		}
	}
}

func TestIssueCarriesTheRegistration(t *testing.T) {
	m := newModel(t)
	r := m.startProcess("")
	m.startIdentity(r, "a", "x")
	m.requireEntries(openEntry, "Issue a x")
	m.refuse = refuseType[*schema.Issue](schema.QuotaExceeded)
	m.startIdentity(r, "b", "x")
	m.requireEntries("Register b x")
}

func TestEndpointIsRegisteredIfItsIssueCeasesToBeDue(t *testing.T) {
	m := newModel(t)
	r, owner := m.startProcess(""), &modelOwner{isIssueDue: true}
	r.Hold(makeName("a"), owner)
	r.SetEndpoint(makeName("a"), &Endpoint{Address: "x"})
	m.requireEntries(openEntry)
	owner.isIssueDue = false
	m.requireEntries("Register a x")
}

func TestAddressThatChangesDuringAnIssueIsRegistered(t *testing.T) {
	m := newModel(t)
	r := m.startProcess("")
	m.startIdentity(r, "a", "x")
	m.RunUntil(time.Minute, func() bool { return len(m.entries) == 2 })
	r.SetEndpoint(makeName("a"), &Endpoint{Address: "y"})
	m.requireEntries(openEntry, "Issue a x", "Register a y")
}

func TestProcessWithoutAnIncarnationGetsCertificatesAndNoEndpoint(t *testing.T) {
	m := newModel(t)
	m.refuse = refuseType[*schema.OpenIncarnation](schema.QuotaExceeded)
	r := m.startProcess("")
	owner := m.startIdentity(r, "a", "x")
	err := m.sendCall(r, &schema.Register{Name: makeName("b"), Address: "x"})
	if m.requireEntries("Issue a"); !peers.IsRejected(owner.err, schema.QuotaExceeded) || !peers.IsRejected(err, schema.QuotaExceeded) {
		t.Errorf("the errors are %v and %v, expected the refusal of the incarnation", owner.err, err)
	}
	m.refuse = nil
	if m.requireEntries(openEntry, "Register a x"); owner.err != nil {
		t.Errorf("the error is %v after the registration", owner.err)
	}
}

func TestOpenWithALostReceiptIsNotRepeated(t *testing.T) {
	m := newModel(t)
	m.isLosingReceipts = true
	m.startAgent("a=x")
	m.RunFor(time.Second)
	m.isLosingReceipts = false
	m.requireEntries(openEntry, "Register a x")
}

func TestCallOutcomesAreTrue(t *testing.T) {
	m := newModel(t)
	r, register := m.startProcess(""), &schema.Register{Name: makeName("a"), Address: "x"}
	m.isUnavailable = true
	if err := m.sendCall(r, register); err == nil || errors.As(err, new(*submit.OutcomeUnknownError)) {
		t.Fatalf("the error is %v, expected one without a request", err)
	}
	m.isUnavailable, m.refuse = false, refuseType[*schema.Register](schema.Unauthorized)
	if err := m.sendCall(r, register); !peers.IsRejected(err, schema.Unauthorized) || r.Holds(register.Name) {
		t.Fatalf("the error is %v, expected a rejection that leaves no record", err)
	}
	m.requireEntries(openEntry)

	m.refuse, m.isLosingReceipts = nil, true
	if err := m.sendCall(r, register); !errors.As(err, new(*submit.OutcomeUnknownError)) {
		t.Fatalf("the error is %v, expected an unknown outcome", err)
	}
	m.isLosingReceipts = false
	m.requireEntries("Register a x")
	clear(m.incarnations)
	r.DiscardCommittedState()
	m.requireEntries(openEntry, "Register a x")

	m.markDown(r.process)
	if err := m.sendCall(r, &schema.Register{Name: makeName("b"), Address: "x"}); err != nil {
		t.Fatalf("the error of a call under a marked incarnation is %v, expected none", err)
	}
	m.requireEntries(openEntry, "Register b x")
	if err := m.sendCall(r, &schema.Release{Name: makeName("b")}); err != nil || r.Holds(makeName("b")) {
		t.Fatalf("the error is %v, expected a release that leaves no record", err)
	}
	m.requireEntries("Release b")
}

func TestCallOfAStoppedProcessEnds(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	stopProcess(r)
	if err := m.sendCall(r, &schema.Deregister{Name: makeName("a")}); !peers.IsUnavailable(err) || m.submitCount > 0 {
		t.Errorf("the error is %v after %d requests, expected one without a request", err, m.submitCount)
	}
}

func TestUnhealthyEndpointIsRemovedAfterTheGrantHasEnded(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	m.refuse = refuseType[*schema.Register](schema.Unauthorized)
	r.SetEndpoint(makeName("a"), &Endpoint{"x", schema.EndpointOptions{IsUnhealthy: true}})
	m.requireEntries("Deregister a")
}

func TestRandomHistoriesConverge(t *testing.T) {
	for seed := range uint64(250) {
		m, addresses := newModel(t), map[string]string{}
		m.random = rand.New(rand.NewPCG(seed, 0))
		listDesired := func() (pairs []string) {
			for _, instance := range slices.Sorted(maps.Keys(addresses)) {
				pairs = append(pairs, instance+"="+addresses[instance])
			}
			return pairs
		}
		r, loseEntries := m.startAgent(), m.saveState()
		for range 40 {
			instance, address := fmt.Sprint(m.random.IntN(3)), fmt.Sprint(m.random.IntN(2))
			switch action, isOpen := m.random.IntN(11), m.incarnations["agent"] != nil; {
			case action < 2:
				addresses[instance] = address
				r.Hold(makeName(instance), new(modelOwner))
				r.SetEndpoint(makeName(instance), &Endpoint{Address: address})
			case action == 2:
				addresses[instance] = address
				m.startIdentity(r, instance, address).isIssueDue = false
			case action == 3:
				delete(addresses, instance)
				r.Release(makeName(instance))
			case action == 4:
				stopProcess(r)
				delete(addresses, instance)
				r = m.startAgent(listDesired()...)
			case action == 5 && isOpen:
				m.markDown("agent")
			case action == 6 && isOpen:
				m.removeRegistration("agent", instance)
			case action == 7:
				m.isUnavailable = !m.isUnavailable
			case action == 8:
				m.isLosingReceipts = m.random.IntN(3) == 0
			case action == 9:
				loseEntries = m.saveState()
			case action == 10:
				loseEntries()
				loseEntries = m.saveState()
				r.DiscardCommittedState()
			}
			m.RunFor(modelLatency / 2 << m.random.IntN(12))
		}
		m.isUnavailable, m.isLosingReceipts = false, false
		m.RunFor(15 * time.Minute)
		if members := m.listMembers(); !slices.Equal(members, listDesired()) || len(r.records) != len(addresses) {
			t.Fatalf("seed %d: the members are %q with %d records, expected %q", seed, members, len(r.records), listDesired())
		}
		m.entries = nil
		m.requireEntries()
	}
}
