package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

func (m *model) requireSubmission(r *Reconciler, request *schema.Request) {
	m.t.Helper()
	var receipt *schema.Receipt
	send := func(scope *sched.Scope, done func(*schema.Receipt, error)) { m.Resubmit(scope, request, done) }
	r.SubmitCall(r.Lifetime, request, send, func(committed *schema.Receipt, _ error) { receipt = committed })
	if !m.RunUntil(time.Minute, func() bool { return receipt != nil }) {
		m.t.Fatal("the request has no receipt")
	}
}

func TestSubmittedCallKeepsItsEffectUnlessALaterOneHasReplacedIt(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	m.skipEntries()
	name := makeName("a")
	request := &schema.Request{Operation: &schema.Register{Name: name, Address: "y", Incarnation: r.id}, Expiry: m.Now() + 24*time.Hour, Sequence: m.sequences[name]}
	m.requireSubmission(r, request)
	r.requestListing(m.logSize)
	m.requireEntries("Register a y")
	m.requireCommit(r, &schema.Register{Name: name, Address: "z"})
	m.requireSubmission(r, request)
	m.requireEntries("Register a z")
}

// commitWithUnknownOutcome returns the request of a call that commits after the program has stopped waiting.
func (m *model) commitWithUnknownOutcome(r *Reconciler, operation schema.Operation) *schema.Request {
	m.t.Helper()
	m.skipEntries()
	m.isLosingReceipts = true
	unknown, isUnknown := errors.AsType[*submit.OutcomeUnknownError](m.sendCall(r, operation))
	if !isUnknown {
		m.t.Fatalf("%T has an outcome", operation)
	}
	m.isLosingReceipts = false
	unknown.Request.Expiry += time.Hour
	m.skipEntries()
	return unknown.Request
}

func TestSubmissionWithAnUnknownOutcomeUndoesNoLaterCall(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	request := m.commitWithUnknownOutcome(r, &schema.Deregister{Name: makeName("a")})
	m.requireCommit(r, &schema.Register{Name: makeName("a"), Address: "y"})
	m.isUnavailable = true
	send := func(scope *sched.Scope, done func(*schema.Receipt, error)) { m.Resubmit(scope, request, done) }
	r.SubmitCall(r.Lifetime.WithTimeout(time.Second), request, send, func(*schema.Receipt, error) {})
	m.RunFor(2 * time.Second)
	m.isUnavailable = false
	m.requireEntries("Register a y")
}

func TestSubmissionCancelsNoLaterChangeThatHasYetToCommit(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("a=x")
	request := m.commitWithUnknownOutcome(r, &schema.Register{Name: makeName("a"), Address: "y"})
	r.SetEndpoint(makeName("a"), &Endpoint{Address: "z"})
	m.requireSubmission(r, request)
	m.requireEntries("Register a z")
}
