package reconcile

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// An intent is what the process wants for an instance.
type intent uint8

const (
	// intentPublish keeps the desired endpoint, or none, in the log.
	intentPublish intent = iota
	// intentUndecided awaits the health of the desired endpoint.
	intentUndecided
	// intentAbandoned follows the end of an owner whose last request has no outcome. The Reconciler neither completes nor undoes that.
	intentAbandoned
	// intentUndeclared is that of an instance which only the listing or a pending call has. It is released unless the process declares it.
	intentUndeclared
	// intentRelease removes the endpoint, then the lease, and then the record.
	intentRelease
)

// A record is the desired and the committed state of one instance.
type record struct {
	name schema.InstanceName
	// owner may be nil. Unless isKept, the record ends with its registration.
	owner Owner
	// Only the process's own calls change the next five fields, apart from the end of a registration that is not kept.
	intent  intent
	desired *Endpoint
	// isManaged says that the process has set or withdrawn the endpoint.
	isManaged bool
	// isKeptByCall says that desired is the effect of a call under Config.KeepsCalledEndpoints.
	isKeptByCall bool
	// isReleasedByCall says that the program has released an instance with an owner, and needs no lease until its next renewal.
	isReleasedByCall bool
	// isExclusive lasts from RequireExclusiveIssue until the owner's first certificate.
	isExclusive bool
	// onReleased, unless nil, is the callback of AwaitRelease.
	onReleased func()
	// calls holds the pending calls in the order of their sequence numbers.
	calls []*pendingCall
	// hasForwardedCall says that a call was refused with an unknown outcome. No request follows it before the next change.
	hasForwardedCall bool
	// minCallSequence is above the sequence number of each call with an unknown outcome that a later change has overridden.
	minCallSequence uint64

	// isUnhealthyRefused says that the host may no longer register the desired unhealthy endpoint, which is removed instead.
	isUnhealthyRefused bool
	// hasIssueFailed and isIssueOverQuota describe the last call of SendRenewal.
	hasIssueFailed, isIssueOverQuota bool
	// needsCertificate lasts from when the process has no registration, or may have released it, until its next renewal.
	// An earlier certificate may be of a released lease, and may outlast the registration.
	needsCertificate bool
	// extendedAt is the Unix time in milliseconds at which the last request that has extended the lease was signed, or 0.
	extendedAt int64

	// committed is the incarnation's endpoint in a log of size committedSize. IsRegistered says that it has a registration there.
	committed     *Endpoint
	committedSize int64
	committedAt   time.Duration
	isRegistered  bool
	// isUncertain says that the log may hold another endpoint, and isForced that a request is needed whatever it holds.
	// The commit of the latest request clears both.
	isUncertain, isForced bool
	// latest is the request with the highest sequence number that sets the endpoint, while that has no outcome.
	latest *request
	// signedHead dates the last request that sets the endpoint and is no call, or is nil before the first.
	signedHead *schema.Head
	// callCount counts the running calls of SendCall and SendRenewal.
	callCount int

	// job, unless it is nil or cancelled, is the Reconciler's own request, or the delay before its retry.
	job          *sched.Scope
	failureCount int
	err          error
	// element is in the queue of lane, unless that is nil.
	lane    *lane
	element *list.Element
}

// A request is one call that changes a record.
type request struct {
	// endpoint is what the log holds after it, if setsEndpoint is set. An Issue without an address keeps the endpoint.
	endpoint     *Endpoint
	setsEndpoint bool
	// isCommand is set for a program's removal while the process neither has nor wants a registration. That can only concern
	// the endpoint of another author, so it names no incarnation.
	isCommand bool
	// isRelease is set for a Release, and mayKeepForeignEndpoint if that names an incarnation without a registration.
	isRelease, mayKeepForeignEndpoint bool
	// head dates the request, and signedAt is the Unix time in milliseconds.
	head     *schema.Head
	signedAt int64
}

func isEqual(first, second *Endpoint) bool {
	if first == nil || second == nil {
		return first == second
	}
	return first.Address == second.Address && first.Options.Equal(&second.Options)
}

func isMember(endpoint *Endpoint) bool { return endpoint != nil && !endpoint.Options.IsUnhealthy }

// newEndpoint returns nil if address is empty. Options may be nil.
func newEndpoint(address string, options *schema.EndpointOptions) *Endpoint {
	if address == "" {
		return nil
	}
	endpoint := &Endpoint{address, options.Get()}
	endpoint.Options.Sender, endpoint.Options.IsMonitored = 0, false
	return endpoint
}

func (r *Reconciler) ensureRecord(name schema.InstanceName) *record {
	rec := r.records[name]
	if rec == nil {
		rec = &record{name: name, committedSize: r.listedSize}
		r.addRecord(rec)
	}
	if r.state == stateIdle {
		r.startCall.Request(r.Scheduler, r.leaveIdleState)
	}
	return rec
}

func (r *Reconciler) addRecord(rec *record) {
	r.records[rec.name] = rec
	r.recordCounts[getNamespace(rec.name)]++
}

// deleteRecord only clears a record that a call is using.
func (r *Reconciler) deleteRecord(rec *record) {
	rec.finishRelease()
	if rec.callCount > 0 || len(rec.calls) > 0 {
		rec.intent, rec.desired, rec.isRegistered, rec.isForced = intentUndeclared, nil, false, false
	} else if r.records[rec.name] == rec {
		delete(r.records, rec.name)
		namespace := getNamespace(rec.name)
		if r.recordCounts[namespace]--; r.recordCounts[namespace] == 0 {
			delete(r.recordCounts, namespace)
		}
	}
	rec.moveToLane(nil)
	rec.cancelJob()
}

// listRecords returns the records in the order of their names.
func (r *Reconciler) listRecords() []*record {
	return slices.SortedFunc(maps.Values(r.records), compareRecords)
}

func compareRecords(a, b *record) int {
	return cmp.Or(cmp.Compare(a.name.Service, b.name.Service), cmp.Compare(a.name.Instance, b.name.Instance))
}

// isKept reports whether the process restores the registration of rec and keeps its lease.
func (rec *record) isKept() bool { return rec.owner != nil || rec.isKeptByCall }

// declareIntent is setIntent for a change by the process, which overrides its earlier calls.
func (r *Reconciler) declareIntent(rec *record, intent intent, desired *Endpoint) {
	rec.overrideCalls()
	rec.minCallSequence = r.nextUnknownSequence
	rec.isManaged, rec.isKeptByCall = intent == intentPublish, false
	r.setIntent(rec, intent, desired)
}

// setIntent interrupts the request for an earlier intent. The next one has a higher sequence number, so that cannot undo it.
func (r *Reconciler) setIntent(rec *record, intent intent, desired *Endpoint) {
	if intent != intentRelease {
		rec.finishRelease()
	}
	if intent != rec.intent || !isEqual(desired, rec.desired) {
		rec.intent, rec.desired, rec.isUnhealthyRefused, rec.failureCount = intent, desired, false, 0
		rec.cancelJob()
	}
	r.scheduleRecord(rec)
}

// getTarget returns the endpoint that the log should hold for rec, unless that is to be left as it is.
func (r *Reconciler) getTarget(rec *record) (target *Endpoint, hasTarget bool) {
	switch {
	case len(rec.calls) > 0 || rec.intent == intentUndecided || rec.intent == intentAbandoned:
		return nil, false
	case rec.intent == intentUndeclared:
		return nil, r.isComplete && !r.isInGracePeriod && !r.keepsUndeclaredInstance(rec)
	default:
		if rec.desired != nil && rec.desired.Options.IsUnhealthy && rec.isUnhealthyRefused {
			return nil, true
		}
		return rec.desired, true
	}
}

func (r *Reconciler) isConverged(rec *record) bool {
	target, hasTarget := r.getTarget(rec)
	return !hasTarget || !rec.isUncertain && !rec.isForced && isEqual(target, rec.committed)
}

// beginRequest is called each time that q is signed, under head. Until it has an outcome, the caller must either make
// q a pending call or call markUncertain.
func (r *Reconciler) beginRequest(rec *record, q *request, head *schema.Head, operation schema.Operation) {
	q.endpoint, q.setsEndpoint = copyOperation(operation).getEffect()
	_, q.isRelease = operation.(*schema.Release)
	q.head, q.signedAt = head, r.WallTime().UnixMilli()
	if q.setsEndpoint {
		rec.latest = q
	} else if rec.latest == q {
		rec.latest = nil
	}
}

// markUncertain notes that q, which is no pending call, may commit without a receipt.
func (rec *record) markUncertain(q *request) {
	if q.setsEndpoint {
		rec.signedHead, rec.isUncertain = q.head, rec.isUncertain || !isEqual(q.endpoint, rec.committed)
	}
	rec.needsCertificate = rec.needsCertificate || q.isRelease
}

// finishRequest takes the outcome of q. Receipt is nil unless it has committed. Receipts may arrive in any order.
func (r *Reconciler) finishRequest(rec *record, q *request, receipt *schema.Receipt) {
	isLatest := rec.latest == q
	if isLatest {
		rec.latest = nil
	}
	if receipt == nil {
		return
	}
	if isLatest {
		rec.isUncertain, rec.isForced = false, false
	}
	if q.endpoint != nil || !q.setsEndpoint {
		rec.extendedAt = q.signedAt
	}
	if receipt.Index >= rec.committedSize && !q.isCommand {
		if q.setsEndpoint && q.endpoint == nil && !q.isRelease && !rec.isRegistered && rec.owner == nil && rec.intent != intentRelease {
			r.requestListing(receipt.Index + 1) // A Deregister does not show whether a registration exists, whose end would delete rec.
		}
		rec.isRegistered = true
		if q.setsEndpoint {
			rec.committed, rec.committedSize, rec.committedAt = q.endpoint, receipt.Index+1, r.Now()
			if isEqual(rec.committed, rec.desired) {
				rec.committed = rec.desired // One copy is enough.
			}
		}
	}
}

// isUnused reports whether the log has, and will have, no registration for rec.
func (rec *record) isUnused() bool {
	return !rec.isKept() && !rec.isRegistered && !rec.isUncertain && !rec.isForced && rec.callCount == 0 && len(rec.calls) == 0 && rec.latest == nil
}

func (rec *record) hasJob() bool { return rec.job != nil && rec.job.Err() == nil }

func (rec *record) cancelJob() {
	if job := rec.job; job != nil {
		rec.job = nil
		job.Close()
	}
}

func (rec *record) setError(err error) {
	if rec.owner != nil && (err != nil || rec.err != nil) {
		rec.err = err
		rec.owner.SetEndpointError(err)
	}
}
