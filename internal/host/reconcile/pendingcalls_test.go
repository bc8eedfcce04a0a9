package reconcile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

func (m *model) requireCommit(r *Reconciler, operation schema.Operation) {
	m.t.Helper()
	if err := m.sendCall(r, operation); err != nil {
		m.t.Fatalf("%T has returned %v", operation, err)
	}
}

func (m *model) requireUnknownOutcome(r *Reconciler, operation schema.Operation) {
	m.t.Helper()
	if err := m.sendCall(r, operation); !errors.As(err, new(*submit.OutcomeUnknownError)) {
		m.t.Fatalf("%T has returned %v, expected an unknown outcome", operation, err)
	}
}

func TestUnknownCallCancelsNoEarlierChange(t *testing.T) {
	for outage, expectedEntry := range map[time.Duration]string{0: "Register a z", 2 * modelValidity: "Register a y"} {
		m := newModel(t)
		r := m.startAgent("a=x")
		m.skipEntries()
		m.isUnavailable = true
		r.SetEndpoint(makeName("a"), &Endpoint{Address: "y"})
		m.requireUnknownOutcome(r, &schema.Register{Name: makeName("a"), Address: "z"})
		m.RunFor(outage)
		m.isUnavailable = false
		m.requireEntries(expectedEntry)
	}
}

func TestUnknownCallCancelsNoRepairOfALostRelease(t *testing.T) {
	m := newModel(t)
	r := m.startProcess("")
	m.requireCommit(r, &schema.Register{Name: makeName("a"), Address: "x"})
	loseEntries := m.saveState()
	m.requireCommit(r, &schema.Release{Name: makeName("a")})
	m.entries = nil
	loseEntries()
	r.ObserveLoss(func(*schema.Head) bool { return false })
	m.RunUntil(time.Minute, func() bool { return r.Holds(makeName("a")) })
	m.isUnavailable = true
	m.requireUnknownOutcome(r, &schema.Register{Name: makeName("a"), Address: "y"})
	m.RunFor(2 * modelValidity)
	m.isUnavailable = false
	m.requireEntries("Deregister a", "Release a")
}

func TestCallThatHasCommittedIsKeptAfterItsRequestHasExpired(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	m.isLosingReceipts = true
	m.requireUnknownOutcome(r, &schema.Deregister{Name: makeName("a")})
	m.RunFor(2 * modelValidity)
	m.isLosingReceipts = false
	m.removeRegistration("agent", "a")
	m.requireEntries("Deregister a")
}

func TestRetriesOfACallTakeTheMemoryOfOne(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	m.isUnavailable = true
	for range 10 {
		m.requireUnknownOutcome(r, &schema.Register{Name: makeName("a"), Address: "y"})
	}
	if count := len(r.records[makeName("a")].calls); count != 1 {
		t.Errorf("%d calls are pending, expected 1", count)
	}
}

func TestWithdrawalAppliesToTheEndpointOfACall(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=")
	m.skipEntries()
	for range 2 {
		m.requireCommit(r, &schema.Register{Name: makeName("a"), Address: "x"})
		r.SetEndpoint(makeName("a"), nil)
		m.requireEntries("Register a x", "Deregister a")
		r.SetEndpoint(makeName("a"), nil)
		m.requireEntries()
	}
}

func TestRemovalBeforeTheFirstIssueAlsoConcernsACommandsEndpoint(t *testing.T) {
	for _, removal := range []schema.Operation{&schema.Deregister{Name: makeName("a")}, &schema.Release{Name: makeName("a")}} {
		m, keepsInstance := newModel(t), false
		m.refuse = func(operation schema.Operation) *schema.Refusal {
			if o, isDeregister := operation.(*schema.Deregister); isDeregister {
				keepsInstance = o.KeepsInstance
			}
			return nil
		}
		r := m.startProcess("")
		r.Hold(makeName("a"), &modelOwner{isIssueDue: true})
		r.SetEndpoint(makeName("a"), &Endpoint{Address: "x"})
		m.requireCommit(r, removal)
		if m.RunFor(time.Second); !keepsInstance {
			t.Errorf("%T has led to the entries %q, expected a Deregister with KeepsInstance", removal, m.entries)
		}
	}
}

// A renewingOwner is a Renewer that sends each Issue itself, with retries, as an Identity does.
type renewingOwner struct {
	plainOwner
	m          *model
	r          *Reconciler
	name       schema.InstanceName
	isIssueDue bool
	expiresAt  time.Duration
}

func (o *renewingOwner) IsIssueDue() bool          { return o.isIssueDue }
func (o *renewingOwner) HasValidCertificate() bool { return o.m.Now() < o.expiresAt }

func (o *renewingOwner) Renew() {
	if !o.isIssueDue {
		o.isIssueDue = true
		o.r.Lifetime.After(0, o.sendIssue)
	}
}

func (o *renewingOwner) sendIssue() {
	if rec := o.r.records[o.name]; rec == nil || rec.owner != o {
		return
	}
	scope, lifetime := o.r.Lifetime.WithTimeout(requestTimeout), o.m.lifetime
	o.r.SendRenewal(scope, &schema.Issue{Name: o.name}, o.m.newSubmit(scope), func(err error) {
		if scope.Close(); err != nil {
			o.r.Lifetime.After(5*time.Second, o.sendIssue)
			return
		}
		o.isIssueDue, o.expiresAt = false, o.m.Now()+lifetime
		o.r.Lifetime.After(lifetime/2, o.Renew)
	})
}

// An expectation is what the process has asked for one instance.
type expectation struct {
	// owner is nil, a *plainOwner or a *renewingOwner.
	owner Owner
	// addresses has the last one that is certain, and that of each later call with an unknown outcome. An empty one is no endpoint.
	addresses []string
	// lastUnknown, unless nil, is the request of the last change, and nothing has happened that could hide its commit.
	lastUnknown *schema.Request
}

// A history applies random changes and faults to an agent with three instances.
type history struct {
	*model
	r            *Reconciler
	expectations [3]expectation
	loseEntries  func()
}

func (h *history) setOwner(index int) {
	name, e := makeName(fmt.Sprint(index)), &h.expectations[index]
	if e.owner = new(plainOwner); h.random.IntN(2) == 0 { // It starts with a stored certificate.
		owner := &renewingOwner{m: h.model, r: h.r, name: name, expiresAt: h.Now() + h.lifetime}
		h.r.Lifetime.After(time.Minute, owner.Renew)
		e.owner = owner
	}
	h.r.Hold(name, e.owner)
}

func (h *history) setAddress(index int, address string) {
	h.expectations[index].addresses, h.expectations[index].lastUnknown = []string{address}, nil
	h.r.SetEndpoint(makeName(fmt.Sprint(index)), newEndpoint(address, nil))
}

func (h *history) callOperation(index int, operation schema.Operation) {
	_, address := GetInstance(operation)
	err, e := h.sendCall(h.r, operation), &h.expectations[index]
	if unknown, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err); isUnknown {
		e.addresses, e.lastUnknown = append(e.addresses, address), unknown.Request
	} else if err == nil {
		e.addresses, e.lastUnknown = []string{address}, nil
	}
}

// restartAgent declares only the instances that have an owner.
func (h *history) restartAgent() {
	stopProcess(h.r)
	h.r = h.startProcess("agent")
	for index, e := range h.expectations {
		if h.expectations[index] = (expectation{addresses: []string{""}}); e.owner != nil {
			h.setOwner(index)
			h.setAddress(index, e.addresses[0])
		}
	}
	h.r.MarkComplete()
}

// hideCommits follows an event after which the log may no longer show that a call has committed.
func (h *history) hideCommits() {
	for index := range h.expectations {
		h.expectations[index].lastUnknown = nil
	}
}

func (h *history) applyRandomStep() {
	index, address := h.random.IntN(len(h.expectations)), fmt.Sprint("x", h.random.IntN(3))
	name, hasOwner := makeName(fmt.Sprint(index)), h.expectations[index].owner != nil
	switch action, isOpen := h.random.IntN(20), h.incarnations["agent"] != nil; {
	case action < 2:
		h.setOwner(index)
	case action < 5 && hasOwner:
		h.setAddress(index, []string{"", address, address}[action-2])
	case action < 8:
		h.callOperation(index, &schema.Register{Name: name, Address: address})
	case action == 8 && h.r.Holds(name):
		h.callOperation(index, &schema.Deregister{Name: name})
	case action == 9 && h.r.Holds(name):
		h.callOperation(index, &schema.Release{Name: name})
	case action == 10:
		h.expectations[index] = expectation{addresses: []string{""}}
		h.r.Release(name)
	case action == 11:
		h.restartAgent()
	case action == 12 && isOpen:
		h.markDown("agent")
		h.hideCommits()
	case action == 13 && isOpen:
		h.removeRegistration("agent", name.Instance)
		h.hideCommits()
	case action == 14:
		h.isUnavailable, h.withholdingDelay = !h.isUnavailable, time.Duration(h.random.IntN(3))*20*time.Second
	case action == 15:
		h.isLosingReceipts = h.random.IntN(2) == 0
	case action == 16:
		refusals := []func(schema.Operation) *schema.Refusal{
			nil, refuseType[*schema.Issue](schema.Unauthorized), refuseType[*schema.Register](schema.Conflict), refuseType[*schema.Release](schema.QuotaExceeded),
		}
		h.refuse = refusals[h.random.IntN(len(refusals))]
	case action == 17:
		h.loseEntries = h.saveState()
	case action == 18:
		h.loseEntries()
		h.loseEntries = h.saveState()
		h.r.DiscardCommittedState()
		h.hideCommits()
	}
}

func (h *history) checkExpectations(seed uint64) {
	h.t.Helper()
	for index, e := range h.expectations {
		name, address := makeName(fmt.Sprint(index)), ""
		if endpoint := h.incarnations["agent"].endpoints[name]; endpoint != nil {
			address = endpoint.Address
		}
		if h.receipts[e.lastUnknown] != nil {
			e.addresses = e.addresses[len(e.addresses)-1:]
		}
		if !slices.Contains(e.addresses, address) {
			h.t.Fatalf("seed %d: instance %d has the address %q, expected one of %q", seed, index, address, e.addresses)
		}
		if _, isRenewer := e.owner.(Renewer); isRenewer && !h.getLeases()[name].hasCertificate {
			h.t.Fatalf("seed %d: instance %d has no certificate under its lease", seed, index)
		}
		if rec := h.r.records[name]; rec != nil && len(rec.calls) > 0 {
			h.t.Fatalf("seed %d: instance %d still has %d pending calls", seed, index, len(rec.calls))
		}
	}
}

func TestRandomCallsAndFaultsLeaveWhatWasAskedFor(t *testing.T) {
	for seed := range uint64(500) {
		h := &history{model: newModel(t)}
		h.random, h.lifetime = rand.New(rand.NewPCG(seed, 1)), 8*time.Minute
		h.r, h.loseEntries = h.startAgent(), h.saveState()
		h.restartAgent()
		for range 1 + h.random.IntN(40) {
			h.applyRandomStep()
			h.RunFor(modelLatency / 2 << h.random.IntN(16))
		}
		h.isUnavailable, h.isLosingReceipts, h.refuse = false, false, nil
		h.RunFor(15 * time.Minute) // It exceeds maxRequestTimeout.
		h.checkExpectations(seed)
		members := h.listMembers()
		h.onCommit = func() {
			if !slices.Equal(h.listMembers(), members) {
				t.Fatalf("seed %d: the members have changed from %q to %q without a fault", seed, members, h.listMembers())
			}
		}
		h.RunFor(2 * h.lifetime)
		for name, rec := range h.r.records {
			if !rec.isKept() {
				t.Fatalf("seed %d: the record of %s has outlasted its lease", seed, name)
			}
		}
	}
}
