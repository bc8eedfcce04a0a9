package reconcile

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// SubmitCall commits a signed request with send. If that is an earlier call of the process, which the cluster had refused with
// an unknown outcome, the call is pending again, unless the process has since changed the desired state. A receipt may be that of
// an old entry, so the committed state decides its effect.
func (r *Reconciler) SubmitCall(scope *sched.Scope, signed *schema.Request, send func(*sched.Scope, func(*schema.Receipt, error)), done func(*schema.Receipt, error)) {
	var fields operationFields
	if signed != nil {
		fields = copyOperation(signed.Operation)
	}
	if fields.operation == nil || r.state != stateLive || *fields.incarnation == 0 || *fields.incarnation != r.id {
		send(scope, done)
		return
	}
	endpoint, setsEndpoint := fields.getEffect()
	existing := r.records[fields.name]
	if !setsEndpoint || existing != nil && (len(existing.calls) > 0 || signed.Sequence < existing.minCallSequence) { // Pending calls have their own order.
		send(scope, done)
		return
	}
	isNew := !r.Holds(fields.name)
	rec := r.ensureRecord(fields.name)
	if isNew {
		rec.intent = intentUndeclared
	}
	_, isRelease := signed.Operation.(*schema.Release)
	pending := &pendingCall{request: &request{endpoint: endpoint, setsEndpoint: true, isRelease: isRelease}, isSubmitted: true}
	rec.calls = append(rec.calls, pending)
	rec.cancelJob()
	r.scheduleRecord(rec)
	send(scope, func(receipt *schema.Receipt, err error) {
		if receipt == nil {
			r.finishPendingCall(rec, pending, nil, err)
		} else {
			pending.signed = signed
			r.awaitListing(pending, receipt.Index+1)
		}
		if r.records[fields.name] == rec { // A later change may have overridden the call, and ended the record.
			r.scheduleRecord(rec)
		}
		done(receipt, err)
	})
}

// noteUnknownCall records that the program has got the request of pending, and so may pass it to SubmitCall.
func (r *Reconciler) noteUnknownCall(rec *record, pending *pendingCall, sequence uint64) {
	r.nextUnknownSequence = max(r.nextUnknownSequence, sequence+1)
	if slices.Contains(rec.calls, pending) { // A recovery may have lowered the sequence numbers.
		rec.minCallSequence = min(rec.minCallSequence, sequence)
	} else if pending.request != nil && pending.setsEndpoint {
		rec.minCallSequence = max(rec.minCallSequence, sequence+1)
	}
}
