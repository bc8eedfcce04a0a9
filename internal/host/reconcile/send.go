package reconcile

import (
	"cmp"
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// This file has the requests that others make for an instance of the process: a renewal, and a program's own call.

// A Submit commits the operation of build, as Cluster.Execute does. It keeps any further result, such as a certificate.
type Submit func(build Build, done func(*schema.Receipt, error))

// An operationFields points into a copy of an Issue, a Register, a Deregister or a Release.
type operationFields struct {
	operation   schema.Operation
	name        schema.InstanceName
	incarnation *schema.IncarnationID
	address     string
	// options is nil for a Deregister and a Release.
	options **schema.EndpointOptions
}

// copyOperation returns zero fields for any other operation.
func copyOperation(operation schema.Operation) operationFields {
	switch original := operation.(type) {
	case *schema.Issue:
		o := *original
		return operationFields{&o, o.Name, &o.Incarnation, o.Address, &o.Options}
	case *schema.Register:
		o := *original
		return operationFields{&o, o.Name, &o.Incarnation, o.Address, &o.Options}
	case *schema.Deregister:
		o := *original
		return operationFields{operation: &o, name: o.Name, incarnation: &o.Incarnation}
	case *schema.Release:
		o := *original
		return operationFields{operation: &o, name: o.Name, incarnation: &o.Incarnation}
	default:
		return operationFields{}
	}
}

// GetInstance returns the name and the address, which may be empty, in an Issue, a Register, a Deregister or a Release.
func GetInstance(operation schema.Operation) (name schema.InstanceName, address string) {
	fields := copyOperation(operation)
	return fields.name, fields.address
}

// getEffect returns the endpoint after the operation, unless it leaves that as it is.
func (f operationFields) getEffect() (endpoint *Endpoint, setsEndpoint bool) {
	if f.options == nil {
		return nil, true
	}
	return newEndpoint(f.address, *f.options), f.address != ""
}

// bindOperation returns a copy of operation that belongs to the incarnation.
func (r *Reconciler) bindOperation(operation schema.Operation) schema.Operation {
	fields := copyOperation(operation)
	*fields.incarnation = r.id
	if endpoint, _ := fields.getEffect(); endpoint != nil {
		if *fields.options = &endpoint.Options; endpoint.Options.Equal(nil) {
			*fields.options = nil
		}
	}
	return fields.operation
}

// SendRenewal commits issue with the desired endpoint of its instance, which the process holds. If the cluster refuses
// the process an incarnation, the request has no endpoint, so that no certificate depends on that.
func (r *Reconciler) SendRenewal(scope *sched.Scope, issue *schema.Issue, send Submit, done func(error)) {
	c := r.newCall(scope, issue.Name, send)
	copyIssue := func() *schema.Issue {
		copied := *issue
		copied.IsExclusive = c.rec.isExclusive && r.HasExclusiveIssues()
		return &copied
	}
	sendUnbound := func(done func(*schema.Receipt, error)) {
		send(func(*schema.Head) schema.Operation { return copyIssue() }, done)
	}
	c.getOperation = func() schema.Operation {
		completed := copyIssue()
		if target, _ := r.getTarget(c.rec); target != nil {
			options := target.Options
			options.Aliases = issue.Options.Get().Aliases // They are in the certificate too.
			completed.Address, completed.Options = target.Address, &options
		}
		return completed
	}
	c.onSigned = c.rec.markUncertain
	finishRenewal := func(_ *schema.Receipt, err error) {
		c.rec.callCount--
		c.rec.isExclusive = c.rec.isExclusive && err != nil
		c.rec.hasIssueFailed, c.rec.isIssueOverQuota = err != nil, findRefusal(err).Code == schema.QuotaExceeded
		done(err)
		r.scheduleRecord(c.rec)
	}
	c.finish = func(receipt *schema.Receipt, err error) {
		if receipt != nil && c.rec.isRegistered {
			c.rec.needsCertificate, c.rec.isReleasedByCall = false, false
		}
		finishRenewal(receipt, err)
	}
	c.reject = func(error) { sendUnbound(finishRenewal) }
	c.start()
}

// SendCall commits a program's own Issue, Register, Deregister or Release under the incarnation. If it commits, even
// after done has got an unknown outcome, its effect becomes the desired state.
func (r *Reconciler) SendCall(scope *sched.Scope, operation schema.Operation, send Submit, done func(error)) {
	name, _ := GetInstance(operation)
	if r.rejection != nil { // Its cause may have ended.
		r.rejection = nil
		r.readIncarnation(r.Cluster.GetHead)
	}
	isNew := !r.Holds(name)
	c, pending := r.newCall(scope, name, send), new(pendingCall)
	rec := c.rec
	if isNew {
		rec.intent = intentUndeclared
	}
	c.getOperation = func() schema.Operation {
		rec.removeCall(pending)
		return operation
	}
	c.onSigned = func(q *request) {
		if pending.request = q; q.setsEndpoint {
			rec.calls, rec.failureCount = append(rec.calls, pending), 0
			rec.cancelJob()
		}
		r.scheduleRecord(rec)
	}
	c.onRestart = func() {
		rec.removeCall(pending)
		r.scheduleRecord(rec)
	}
	c.finish = func(receipt *schema.Receipt, err error) {
		rec.callCount--
		r.finishPendingCall(rec, pending, receipt, err)
		if receipt != nil && !pending.setsEndpoint && rec.intent == intentUndeclared && rec.committed == nil {
			rec.intent = intentPublish // The certificate needs its lease.
		}
		r.scheduleRecord(rec)
		done(err)
	}
	c.reject = func(rejection error) { c.finish(nil, rejection) }
	c.start()
}

// A call commits one operation under the live incarnation, or under the next one if that ends first.
type call struct {
	*Reconciler
	scope     *sched.Scope
	rec       *record
	startedAt time.Duration
	send      Submit
	// getOperation and then onSigned run each time that the request is signed.
	getOperation func() schema.Operation
	onSigned     func(*request)
	// onRestart, unless nil, follows a request that cannot commit, and precedes the wait for the next incarnation.
	onRestart func()
	// Either finish gets the outcome, or reject the reason why the process has no incarnation.
	finish func(*schema.Receipt, error)
	reject func(error)
}

func (r *Reconciler) newCall(scope *sched.Scope, name schema.InstanceName, send Submit) *call {
	rec := r.ensureRecord(name)
	rec.callCount++
	return &call{Reconciler: r, scope: scope, rec: rec, startedAt: r.Now(), send: send}
}

func (c *call) start() {
	switch cause := cmp.Or(c.scope.Err(), c.Lifetime.Err()); {
	case cause != nil:
		c.finish(nil, c.Cluster.NewWaitError(cause, c.startedAt))
	case c.state == stateLive:
		c.submitOperation()
	case c.rejection != nil:
		c.reject(c.rejection)
	default:
		env.AwaitEvent(c.scope, &c.stateChanges, func(struct{}) { c.start() }, c.start)
	}
}

func (c *call) submitOperation() {
	q, stateScope := new(request), c.stateScope
	c.send(func(head *schema.Head) schema.Operation {
		if stateScope.Err() != nil {
			return nil
		}
		rec, operation := c.rec, c.getOperation()
		c.beginRequest(rec, q, head, operation)
		isUnregisteredRemoval := q.setsEndpoint && q.endpoint == nil && !rec.isRegistered
		q.isCommand = isUnregisteredRemoval && !rec.isUncertain && len(rec.calls) == 0 && rec.desired == nil
		q.mayKeepForeignEndpoint = isUnregisteredRemoval && !q.isCommand
		if c.onSigned(q); q.isCommand {
			return operation
		}
		bound := c.bindOperation(operation)
		if deregister, isDeregister := bound.(*schema.Deregister); isDeregister {
			deregister.KeepsInstance = true // The program asks for the removal of a command's endpoint too.
		}
		return bound
	}, func(receipt *schema.Receipt, err error) {
		c.finishRequest(c.rec, q, receipt)
		isEnded := peers.IsRejected(err, schema.IncarnationEnded)
		if isEnded && stateScope.Err() == nil {
			c.readIncarnation(c.getHeadAfterListing)
		}
		if isEnded || errors.Is(err, submit.ErrObsolete) {
			if c.onRestart != nil {
				c.onRestart()
			}
			c.start()
		} else {
			c.finish(receipt, err)
		}
	})
}
