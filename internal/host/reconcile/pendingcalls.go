package reconcile

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// A program's call changes the desired state if, and only if, it commits. While its outcome is unknown the record has no
// target. The Reconciler submits the same signed request until it has an outcome, so the effect cannot commit twice.

// A pendingCall is a signed request of SendCall that sets the endpoint and has no outcome.
type pendingCall struct {
	*request
	// signed is nil while the program still waits for the call.
	signed *schema.Request
	// finalSize, unless 0, is the size of a log from after the rejection of the request. The committed state then shows
	// whether it had committed, since the cluster forgets a request when it expires.
	finalSize int64
	// mayCommitLater says that the cause of its refusal may end before it expires. Another request must then supersede it.
	mayCommitLater bool
	// isSubmitted is set for a call of SubmitCall, whose receipt may be that of an entry which a later one has replaced.
	isSubmitted bool
}

// getLastCall returns nil if rec has no pending call.
func (rec *record) getLastCall() *pendingCall {
	if len(rec.calls) == 0 {
		return nil
	}
	return rec.calls[len(rec.calls)-1]
}

func (rec *record) removeCall(pending *pendingCall) {
	rec.calls = slices.DeleteFunc(rec.calls, func(other *pendingCall) bool { return other == pending })
}

// overrideCalls precedes a later change of the desired state. A request for that has a higher sequence number than the calls.
func (rec *record) overrideCalls() {
	for _, pending := range rec.calls {
		rec.isUncertain = true
		rec.needsCertificate = rec.needsCertificate || pending.isRelease
		rec.cancelJob()
	}
	rec.calls, rec.isUncertain, rec.hasForwardedCall = nil, rec.isUncertain || rec.hasForwardedCall, false
}

// finishPendingCall takes the result that the program gets. It has no effect if a later change has overridden pending.
func (r *Reconciler) finishPendingCall(rec *record, pending *pendingCall, receipt *schema.Receipt, err error) {
	unknown, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err)
	if isUnknown {
		r.noteUnknownCall(rec, pending, unknown.Request.Sequence)
	}
	switch {
	case !slices.Contains(rec.calls, pending):
	case receipt != nil:
		r.adoptEffect(rec, pending)
	case isUnknown && unknown.Rejection == nil:
		// The retries of one call take the memory of one, since the committed state decides for all.
		rec.calls = slices.DeleteFunc(rec.calls, func(other *pendingCall) bool {
			return other.signed != nil && other.isRelease == pending.isRelease && isEqual(other.endpoint, pending.endpoint)
		})
		pending.signed = unknown.Request
	default:
		rec.removeCall(pending)
		rec.hasForwardedCall = rec.hasForwardedCall || isUnknown
	}
}

// adoptEffect makes the effect of a call that has committed the desired state. No earlier call can commit after it.
func (r *Reconciler) adoptEffect(rec *record, pending *pendingCall) {
	rec.calls = rec.calls[slices.Index(rec.calls, pending)+1:]
	rec.intent, rec.desired, rec.isUnhealthyRefused = intentPublish, pending.endpoint, false
	rec.isManaged, rec.isKeptByCall = true, pending.endpoint != nil && r.KeepsCalledEndpoints
	if !pending.isRelease {
		return
	}
	rec.needsCertificate, rec.isReleasedByCall = true, true
	rec.isRegistered = rec.isRegistered && rec.committed != nil
	if rec.owner == nil {
		rec.intent = intentUndeclared // A recovery may bring the registration back.
	} else if pending.mayKeepForeignEndpoint {
		rec.isForced = true
	}
}

// resolveFinalCalls ends the calls whose outcome the committed state shows.
func (r *Reconciler) resolveFinalCalls(rec *record) {
	for last := rec.getLastCall(); last != nil && last.finalSize != 0 && last.finalSize <= rec.committedSize; last = rec.getLastCall() {
		if isEqual(last.endpoint, rec.committed) {
			last.isRelease = last.isRelease && !rec.isRegistered // A renewal may have followed it, so only its endpoint is certain.
			r.adoptEffect(rec, last)
		} else {
			rec.removeCall(last)
			rec.isUncertain = rec.isUncertain || last.mayCommitLater
		}
	}
}

// chooseCallLane returns nil unless the Reconciler must submit last, which is the last pending call of rec.
func (r *Reconciler) chooseCallLane(rec *record, last *pendingCall) *lane {
	switch {
	case last.signed == nil || last.finalSize != 0 || rec.hasJob() || r.state != stateLive:
		return nil
	case isMember(last.endpoint):
		return &r.registrations
	default:
		return &r.withdrawals
	}
}

// resubmitCall is the job that gets the outcome of pending. It occupies a slot of l.
func (r *Reconciler) resubmitCall(rec *record, pending *pendingCall, l *lane) {
	job, startedAt := r.stateScope.NewChild(), r.Now()
	rec.job = job
	l.runningCount++
	call := job.WithTimeout(r.computeTimeout(rec.failureCount))
	finish := func(err error, applyResult func()) {
		call.Close()
		l.runningCount--
		switch {
		case job.Err() != nil:
		case err != nil:
			r.retryJob(rec, err, startedAt)
		default:
			rec.cancelJob()
			applyResult()
		}
		r.scheduleRecord(rec)
	}
	r.Cluster.Resubmit(call, pending.signed, func(receipt *schema.Receipt, err error) {
		if code := findRefusal(err).Code; code != 0 && code != schema.QuotaExceeded {
			pending.mayCommitLater = code != schema.Expired && code != schema.Superseded && code != schema.IncarnationEnded
			r.finalizeCall(call, rec, pending, finish)
			return
		}
		finish(err, func() {
			if pending.isSubmitted {
				r.awaitListing(pending, receipt.Index+1)
			} else {
				r.finishRequest(rec, pending.request, receipt)
				r.adoptEffect(rec, pending)
			}
		})
	})
}

// finalizeCall follows the rejection of pending, and requests a listing that shows whether it had committed before.
func (r *Reconciler) finalizeCall(scope *sched.Scope, rec *record, pending *pendingCall, finish func(error, func())) {
	r.Cluster.GetHead(scope, func(head *schema.Head, err error) {
		finish(err, func() { r.awaitListing(pending, head.Size) })
	})
}

// awaitListing lets the state of a log with at least logSize entries decide the outcome of pending.
func (r *Reconciler) awaitListing(pending *pendingCall, logSize int64) {
	pending.finalSize = logSize
	r.requestListing(logSize)
}
