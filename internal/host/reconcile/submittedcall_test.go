package reconcile

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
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
