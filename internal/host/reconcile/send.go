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
	if !r.version3.isActive() {
		*fields.incarnation = r.id
	}
	if endpoint, _ := fields.getEffect(); endpoint != nil {
		r.version3.addSender(&endpoint.Options)
		if *fields.options = &endpoint.Options; endpoint.Options.Equal(nil) {
			*fields.options = nil
		}
	}
	return fields.operation
}

// SendRenewal commits issue with the desired endpoint of its instance, which the process holds. If the cluster refuses
// the process an incarnation, the request has no endpoint, so that no certificate depends on that.
func (r *Reconciler) SendRenewal(scope *sched.Scope, issue *schema.Issue, send Submit, done func(error)) {
	sendUnbound := func(done func(*schema.Receipt, error)) {
		send(func(*schema.Head) schema.Operation { return issue }, done)
	}
	c := r.newCall(scope, issue.Name, send)
	c.getOperation = func() schema.Operation {
		completed := *issue
		if target, _ := r.getTarget(c.rec); target != nil {
			options := target.Options
			options.Aliases = issue.Options.Get().Aliases // They are in the certificate too.
			completed.Address, completed.Options = target.Address, &options
		}
		return &completed
	}
	c.finish = func(_ *schema.Receipt, err error) {
		c.rec.callCount--
		c.rec.isIssueOverQuota = findRefusal(err).Code == schema.QuotaExceeded
		done(err)
		r.finishCall(c.rec)
	}
	c.reject = func(error) { sendUnbound(c.finish) }
	c.start()
}

// SendCall commits a program's own Issue, Register, Deregister or Release under the incarnation. Its effect becomes the desired state.
func (r *Reconciler) SendCall(scope *sched.Scope, operation schema.Operation, send Submit, done func(error)) {
	fields := copyOperation(operation)
	_, setsEndpoint := fields.getEffect()
	if r.rejection != nil { // Its cause may have ended.
		r.rejection = nil
		r.readIncarnation(r.Cluster.GetHead)
	}
	c := r.newCall(scope, fields.name, send)
	rec, isSigned, wasUncertain := c.rec, false, false
	c.getOperation = func() schema.Operation {
		if setsEndpoint {
			isSigned, wasUncertain = true, rec.isUncertain && (!isSigned || wasUncertain)
			r.setIntent(rec, intentCalled, rec.desired)
		}
		return operation
	}
	c.finish = func(receipt *schema.Receipt, err error) {
		rec.callCount--
		_, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err)
		switch {
		case !isSigned || rec.intent != intentCalled: // The program has set an endpoint since.
		case receipt != nil:
			r.adoptEffect(rec, operation)
		case rec.latest == nil && (!isUnknown || findRefusal(err).Code != 0): // A refused call is not followed by another request.
			rec.intent, rec.isUncertain = intentPublish, wasUncertain
		}
		r.finishCall(rec)
		done(err)
	}
	c.reject = func(rejection error) { c.finish(nil, rejection) }
	c.start()
}

// ObserveCommit takes a request of the host whose call had an unknown outcome, and that the program has submitted again.
func (r *Reconciler) ObserveCommit(operation schema.Operation, receipt *schema.Receipt) {
	fields := copyOperation(operation)
	endpoint, setsEndpoint := fields.getEffect()
	if rec := r.records[fields.name]; rec != nil && rec.intent == intentCalled && rec.latest == nil && setsEndpoint {
		q := new(request)
		rec.beginRequest(q, rec.signedHead, endpoint, true)
		r.finishRequest(rec, q, receipt)
		r.adoptEffect(rec, operation)
		r.finishCall(rec)
	}
}

// adoptEffect follows the commit of a program's call. What is committed becomes the desired state.
func (r *Reconciler) adoptEffect(rec *record, operation schema.Operation) {
	if rec.desired = rec.committed; rec.latest != nil {
		return
	}
	rec.intent, rec.isUnhealthyRefused = intentPublish, false
	if _, isRelease := operation.(*schema.Release); isRelease && rec.committed == nil {
		rec.isRegistered = false
	}
}

func (r *Reconciler) finishCall(rec *record) {
	if rec.isUnused() && rec.desired == nil && (rec.intent == intentPublish || rec.intent == intentCalled) {
		r.deleteRecord(rec)
	} else {
		r.scheduleRecord(rec)
	}
}

// A call commits one operation under the live incarnation, or under the next one if that ends first.
type call struct {
	*Reconciler
	scope     *sched.Scope
	rec       *record
	startedAt time.Duration
	send      Submit
	// getOperation runs each time that the request is signed.
	getOperation func() schema.Operation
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
	q, stateScope, sentVersion := new(request), c.stateScope, c.version3.stateVersion
	c.send(func(head *schema.Head) schema.Operation {
		if stateScope.Err() != nil {
			return nil
		}
		operation := c.getOperation()
		endpoint, setsEndpoint := copyOperation(operation).getEffect()
		q.isCommand = setsEndpoint && endpoint == nil && !c.rec.isRegistered && !c.rec.isUncertain && c.rec.desired == nil
		if c.rec.beginRequest(q, head, endpoint, setsEndpoint); q.isCommand {
			return operation
		}
		return c.bindOperation(operation)
	}, func(receipt *schema.Receipt, err error) {
		c.finishRequest(c.rec, q, receipt)
		isEnded := peers.IsRejected(err, schema.IncarnationEnded)
		if isEnded && stateScope.Err() == nil {
			c.readIncarnation(c.getHeadAfterListing)
		}
		if isEnded || errors.Is(err, submit.ErrObsolete) {
			c.start()
		} else {
			c.retryIfVersion3HasEnded(c.scope, sentVersion, err, c.start, func() { c.finish(receipt, err) })
		}
	})
}
