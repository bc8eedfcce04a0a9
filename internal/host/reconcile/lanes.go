package reconcile

import (
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxConcurrentRequests bounds the withdrawals in flight, and separately the registrations.
	maxConcurrentRequests = 256
	maxConcurrentReleases = 16
	// A process may also have one release in flight for this many records, even while other requests are queued. A
	// controller's pending releases count as records, so they cannot grow without bound.
	recordsPerReservedRelease = 256
	// requestTimeout doubles with each failure, up to maxRequestTimeout, so that a long backlog cannot outlast every request.
	requestTimeout    = 30 * time.Second
	maxRequestTimeout = 10 * time.Minute
	// issueCheckInterval bounds the delay of a registration whose Issue has ceased to be due.
	issueCheckInterval = 5 * time.Second
)

// A lane is the queue of the records that need one kind of request. A queued record has no timer.
type lane struct {
	queue        recordQueue
	runningCount int
}

func (l *lane) isEmpty() bool { return l.queue.isEmpty() && l.runningCount == 0 }

type lanes struct {
	withdrawals, registrations, releases lane
	// awaitingIssue has the records whose owner's Issue will carry the registration. It is checked every issueCheckInterval.
	awaitingIssue   lane
	isIssueCheckDue bool
	dispatchCall    sched.DeferredCall
	// isOverQuota is set from the refusal of a release until the next commit of one. Meanwhile one is in flight at most,
	// and none before releaseAt.
	isOverQuota bool
	releaseAt   time.Duration
}

func (rec *record) moveToLane(next *lane) {
	if rec.lane == next {
		return
	}
	if rec.lane != nil {
		rec.lane.queue.removeRecord(rec)
	}
	if rec.lane = next; next != nil {
		next.queue.addRecord(rec)
	}
}

// chooseLane returns nil if rec needs no request of the Reconciler now.
func (r *Reconciler) chooseLane(rec *record) *lane {
	if last := rec.getLastCall(); last != nil {
		return r.chooseCallLane(rec, last)
	}
	target, hasTarget := r.getTarget(rec)
	switch {
	case !hasTarget || rec.hasJob() || r.records[rec.name] != rec || r.state != stateLive && r.state != stateWithdrawing:
		return nil
	case r.isConverged(rec):
		// A running Issue would take the lease again.
		if r.state == stateLive && rec.callCount == 0 && (rec.intent == intentRelease || rec.intent == intentUndeclared) {
			return &r.releases
		}
		return nil
	case rec.latest != nil && isEqual(rec.latest.endpoint, target):
		return nil
	case r.state == stateWithdrawing:
		if rec.committed != nil {
			return &r.withdrawals
		}
		return nil
	case !isMember(target):
		return &r.withdrawals
	case rec.awaitsIssue(target):
		return &r.awaitingIssue
	default:
		return &r.registrations
	}
}

// awaitsIssue reports whether the registration of target is left to the next Issue of the owner. After a failed one that
// holds only for an instance without a valid certificate, which joins no service, unless another endpoint of it resolves.
func (rec *record) awaitsIssue(target *Endpoint) bool {
	renewer, isRenewer := rec.owner.(Renewer)
	if isRenewer && rec.isExclusive { // A Register would replace the endpoint of another author.
		return true
	}
	if !isRenewer || !renewer.IsIssueDue() || rec.isIssueOverQuota {
		return false
	}
	return !rec.hasIssueFailed || !renewer.HasValidCertificate() && (!isMember(rec.committed) || isEqual(rec.committed, target))
}

// scheduleRecord must follow each change of rec.
func (r *Reconciler) scheduleRecord(rec *record) {
	r.requestDispatch()
	r.resolveFinalCalls(rec)
	if rec.isUnused() && rec.desired == nil && rec.intent != intentRelease {
		r.deleteRecord(rec)
		return
	}
	r.maintainLease(rec)
	if rec.intent == intentPublish && len(rec.calls) == 0 && r.state == stateLive && r.isConverged(rec) {
		rec.failureCount = 0
		rec.cancelJob()
		rec.setError(nil)
	}
	rec.moveToLane(r.chooseLane(rec))
}

func (r *Reconciler) scheduleAllRecords() {
	for _, rec := range r.listRecords() {
		r.scheduleRecord(rec)
	}
}

func (r *Reconciler) requestDispatch() { r.dispatchCall.Request(r.Scheduler, r.dispatchRequests) }

func (r *Reconciler) dispatchRequests() {
	r.dispatchLane(&r.withdrawals, maxConcurrentRequests)
	r.dispatchLane(&r.registrations, maxConcurrentRequests)
	releaseLimit := min(len(r.records)/recordsPerReservedRelease, maxConcurrentRequests)
	if r.withdrawals.queue.isEmpty() && r.registrations.queue.isEmpty() { // They share the host's rate limit.
		releaseLimit = max(releaseLimit, maxConcurrentReleases)
	}
	switch {
	case !r.isOverQuota:
		r.dispatchLane(&r.releases, releaseLimit)
	case r.Now() >= r.releaseAt:
		r.dispatchLane(&r.releases, min(releaseLimit, 1))
	}
	if !r.awaitingIssue.queue.isEmpty() && !r.isIssueCheckDue {
		r.isIssueCheckDue = true
		r.Lifetime.After(issueCheckInterval, r.checkAwaitedIssues)
	}
}

func (r *Reconciler) checkAwaitedIssues() {
	r.isIssueCheckDue = false
	for _, rec := range r.awaitingIssue.queue.listRecords() {
		rec.moveToLane(r.chooseLane(rec))
	}
	r.requestDispatch()
}

func (r *Reconciler) dispatchLane(l *lane, limit int) {
	for l.runningCount < limit && !l.queue.isEmpty() && r.Lifetime.Err() == nil {
		rec := l.queue.selectNextRecord()
		if chosen := r.chooseLane(rec); chosen != l {
			rec.moveToLane(chosen)
			r.requestDispatch()
			continue
		}
		rec.moveToLane(nil)
		if last := rec.getLastCall(); last != nil {
			r.resubmitCall(rec, last, l)
		} else {
			r.startJob(rec, l)
		}
	}
}

// startJob sends the request that rec needs from l.
func (r *Reconciler) startJob(rec *record, l *lane) {
	target, _ := r.getTarget(rec)
	var operation schema.Operation
	switch {
	case l == &r.releases:
		operation = &schema.Release{Name: rec.name}
	case target == nil:
		operation = &schema.Deregister{Name: rec.name, KeepsInstance: rec.owner != nil && !rec.isExclusive}
	default:
		operation = &schema.Register{Name: rec.name, Address: target.Address, Options: &target.Options}
	}
	job, q, startedAt := r.stateScope.NewChild(), new(request), r.Now()
	rec.job = job
	l.runningCount++
	call := job.WithTimeout(r.computeTimeout(rec.failureCount))
	r.Cluster.Execute(call, 0, func(head *schema.Head) schema.Operation {
		r.beginRequest(rec, q, head, operation)
		rec.markUncertain(q)
		return r.bindOperation(operation)
	}, func(receipt *schema.Receipt, err error) {
		call.Close()
		l.runningCount--
		r.finishRequest(rec, q, receipt)
		switch {
		case job.Err() != nil: // The intent or the state has changed.
		case err != nil:
			r.handleJobFailure(rec, target, err, startedAt)
		case l == &r.releases:
			r.Logger.Info("instance released", "instance", rec.name.String())
			r.isOverQuota = false
			r.deleteRecord(rec)
		default:
			if target == nil {
				r.Logger.Info("endpoint withdrawn", "instance", rec.name.String())
			}
			rec.cancelJob()
		}
		r.scheduleRecord(rec)
	})
}

// handleJobFailure ends the job of rec, at once or after a delay.
func (r *Reconciler) handleJobFailure(rec *record, target *Endpoint, err error, startedAt time.Duration) {
	refusal := findRefusal(err)
	switch {
	case refusal.Code == schema.IncarnationEnded && r.state == stateLive:
		r.readIncarnation(r.getHeadAfterListing)
		return
	case refusal.Code == schema.QuotaExceeded && target == nil:
		r.deferReleases(submit.GetQuotaDelay(&refusal), err)
		rec.cancelJob()
		return
	case refusal.Code == schema.Unauthorized && target != nil && target.Options.IsUnhealthy:
		rec.isUnhealthyRefused = true
		rec.cancelJob()
		return
	}
	r.Logger.Warn("cannot update the endpoint", "instance", rec.name.String(), "error", err)
	if refusal.Code != 0 && !rec.isKept() && r.state == stateLive {
		r.deleteRecord(rec) // The next listing brings back a registration that still exists.
		return
	}
	r.retryJob(rec, err, startedAt)
}

// retryJob ends the job of rec after a backoff.
func (r *Reconciler) retryJob(rec *record, err error, startedAt time.Duration) {
	rec.setError(err)
	rec.failureCount++
	rec.job.After(r.computeRetryDelay(rec.failureCount, startedAt), func() {
		rec.cancelJob()
		r.scheduleRecord(rec)
	})
}

func (r *Reconciler) deferReleases(delay time.Duration, err error) {
	if !r.isOverQuota && r.Now() > r.releaseAt+env.MaxRetryDelay {
		r.Logger.Warn("releases wait for the host's quota", "error", err)
	}
	r.isOverQuota, r.releaseAt = true, r.Now()+delay
	r.Lifetime.After(delay, r.requestDispatch)
}

func (r *Reconciler) computeTimeout(failureCount int) time.Duration {
	return backoff.Compute(r.Random, requestTimeout, maxRequestTimeout, failureCount+1)
}

// computeRetryDelay counts the backoff from the start of the failed attempt, so a request is pending whenever an outage ends.
func (r *Reconciler) computeRetryDelay(failureCount int, startedAt time.Duration) time.Duration {
	return startedAt + r.ComputeRetryDelay(failureCount) - r.Now()
}

// findRefusal returns the reason that f+1 members have given for err, or the zero Refusal.
func findRefusal(err error) schema.Refusal {
	if rejected := submit.FindRejection(err); rejected != nil {
		return rejected.Refusal
	}
	return schema.Refusal{}
}
