// Package reconcile makes the log hold the endpoints that one process wants, for as long as the process runs.
//
// The desired state is in memory. The committed state comes from a proven listing of the process's incarnation and from
// receipts. The Reconciler sends the difference. It stores nothing and replays nothing: after a start, a down mark,
// a recovery or a change by somebody else, it reads the listing again. See journal/host-reconciler.md.
//
// Invariants:
//   - Each instance has one record of its desired state. Only the process changes that: with a method, or a call that commits.
//   - While the process keeps an instance, its registration is restored, and the lease of its endpoint does not lapse.
//   - Every method and callback runs on the Scheduler's loop, and no map order decides anything.
//   - A request names the process's own incarnation, and so changes no registration of another live process. See request.isCommand for the exception.
//   - A process adopts only an incarnation of an older process, or its own, so two processes never take turns.
//   - An incarnation that is marked down is adopted only after its outdated endpoints are withdrawn, or after withdrawalTimeout.
//   - A change of one instance does no work for the others. Withdrawals, registrations and releases have separate
//     limits, so none waits for a later kind. Within a kind, namespaces are served round robin.
//   - A failure never causes more requests than the success would have, apart from its retries, which back off.
package reconcile

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// A Build returns the operation of a request each time that it is signed, or nil to end the call without a request.
type Build = func(*schema.Head) schema.Operation

// A Page is a verified part of a listing.
type Page struct {
	*registry.Page
	Head *schema.Head
}

// A Cluster is the Reconciler's access to the replicas. Each done runs once, also if scope is cancelled.
type Cluster interface {
	heartbeat.Cluster
	// GetRecentHead may return the head of one replica. GetHead returns one that is not older than its call, and dials
	// every member for it. GetLargerHead returns one above size, through the relays if those can.
	GetRecentHead(scope *sched.Scope, done func(*schema.Head, error))
	GetHead(scope *sched.Scope, done func(*schema.Head, error))
	GetLargerHead(scope *sched.Scope, size int64, done func(*schema.Head, error))
	// GetStateVersion returns the version of the latest head of any request or name sync.
	GetStateVersion() uint16
	ReadPage(scope *sched.Scope, call *protocol.GetRegistrations, done func(Page, error))
	// Execute commits a request of the host. A validity of 0 is the configured one.
	Execute(scope *sched.Scope, validity time.Duration, build Build, done func(*schema.Receipt, error))
	// Resubmit sends a signed request again. If that has committed and not expired, the receipt is the original one.
	Resubmit(scope *sched.Scope, request *schema.Request, done func(*schema.Receipt, error))
	// GetLeaseLifetime returns the cluster's certificate lifetime, or 0 until that is known. The first call starts to follow it.
	GetLeaseLifetime() time.Duration
	// Watch calls callback with the first fresh answer to query and with each change, until scope is cancelled.
	Watch(scope *sched.Scope, query names.Query, callback func(names.Answer))
	// NewWaitError returns the error of a call that has waited since startedAt, and has sent nothing.
	NewWaitError(cause error, startedAt time.Duration) error
}

// Config configures a Reconciler. Every field but Process and KeepsCalledEndpoints is required.
type Config struct {
	// The end of its Lifetime withdraws nothing: the cluster does once the heartbeats have ended.
	*env.Env
	Cluster     Cluster
	GenesisHash schema.Hash
	// Process is the label under which a process succeeds an earlier one on its host. Such a process must call
	// MarkComplete. If it is empty, the process has no predecessor and no successor.
	Process string
	// KeepsCalledEndpoints makes the process keep an endpoint of SendCall as it does that of an Owner.
	KeepsCalledEndpoints bool
	// Entropy is unpredictable, except in a simulation.
	Entropy io.Reader
}

// An Endpoint is what a name shows of an instance. It is never modified, and nil stands for no endpoint.
type Endpoint struct {
	Address string
	Options schema.EndpointOptions
}

// An Owner keeps an instance. Unless it is a Renewer, the Reconciler extends the lease of its endpoint.
type Owner interface {
	// SetEndpointError takes the reason why the endpoint is not as desired, and nil once it is.
	SetEndpointError(error)
}

// A Renewer is an Owner whose certificates take and extend the lease.
type Renewer interface {
	Owner
	// IsIssueDue reports whether SendRenewal is running or about to be called, so that no Register is needed.
	IsIssueDue() bool
	// HasValidCertificate reports whether the latest certificate is neither expired, nor revoked, nor of a retired root.
	HasValidCertificate() bool
	// Renew makes an Issue due, unless one is. It must not call the Reconciler before it returns.
	Renew()
}

// A Reconciler holds the desired endpoints of one process. It does nothing until it has an instance or a Process.
type Reconciler struct {
	Config
	// Adoptions reports that a newer process has adopted this one's incarnation. Unless a subscriber ends the
	// Lifetime, this one then registers its instances again under another label.
	Adoptions sched.Event[struct{}]

	records map[schema.InstanceName]*record
	// recordCounts counts the records of each namespace.
	recordCounts map[string]int
	// nextUnknownSequence is above the sequence number of every call whose outcome the program has got as unknown.
	nextUnknownSequence uint64
	// isComplete says that an instance which is committed and not desired is no longer wanted.
	isComplete       bool
	skipsGracePeriod bool
	// awaitsClaims is the argument of SetAwaitsClaims.
	awaitsClaims bool
	// awaitedInstances is the argument of SetAwaitedInstances.
	awaitedInstances map[schema.InstanceName]bool

	session
	lanes
	signer     *heartbeat.Signer
	heartbeats heartbeatTask
	extensions extensionSchedule
}

// New returns a Reconciler. With a Process, it starts to look for its predecessor.
func New(config Config) *Reconciler {
	r := &Reconciler{Config: config, records: map[schema.InstanceName]*record{}, recordCounts: map[string]int{}, isComplete: config.Process == ""}
	r.signer = heartbeat.NewSigner(config.GenesisHash, config.Entropy)
	r.session = session{process: config.Process, nonce: config.Random.Uint64(), stateScope: config.Lifetime.NewChild()}
	if config.Process == "" {
		r.process = r.drawProcessLabel()
	} else {
		r.heartbeats.isSuccessor = true
		config.After(0, func() {
			r.startHeartbeats()
			r.leaveIdleState()
		})
	}
	return r
}

func (r *Reconciler) drawProcessLabel() string {
	return fmt.Sprintf("%.40s-%016x", cmp.Or(r.Process, "program"), r.Random.Uint64())
}

// Hold makes the process keep name. It leaves an endpoint that this process has set as it is.
func (r *Reconciler) Hold(name schema.InstanceName, owner Owner) {
	rec := r.ensureRecord(name)
	rec.owner, rec.err, rec.isReleasedByCall = owner, nil, false
	rec.hasIssueFailed, rec.isIssueOverQuota, rec.isExclusive = false, false, false
	if rec.intent == intentUndeclared || rec.intent == intentRelease {
		r.setIntent(rec, intentPublish, nil)
	} else {
		r.scheduleRecord(rec)
	}
}

// Unhold ends the Hold of owner. The endpoint stays until its lease lapses. One that is not registered yet is given up.
func (r *Reconciler) Unhold(name schema.InstanceName, owner Owner) {
	rec := r.records[name]
	if rec == nil || rec.owner != owner {
		return
	}
	rec.owner, rec.err = nil, nil
	switch {
	case rec.intent != intentPublish || rec.isKeptByCall:
	case rec.isUnused():
		r.deleteRecord(rec)
	case isMember(rec.desired) && rec.isUncertain:
		r.setIntent(rec, intentAbandoned, rec.committed)
	case isMember(rec.desired) && !isEqual(rec.desired, rec.committed):
		r.setIntent(rec, intentPublish, rec.committed)
	default:
		r.scheduleRecord(rec)
	}
}

// SetEndpoint makes endpoint the desired one of name. Nil also removes that of an ended process or a command, unless
// the process has withdrawn the endpoint already.
func (r *Reconciler) SetEndpoint(name schema.InstanceName, endpoint *Endpoint) {
	rec := r.ensureRecord(name)
	isWithdrawn := rec.isManaged && rec.intent == intentPublish && rec.desired == nil
	rec.isForced = rec.isForced || endpoint == nil && !isWithdrawn
	r.declareIntent(rec, intentPublish, endpoint)
}

// RepeatEndpoint is SetEndpoint with a request even if the log seems to hold endpoint.
func (r *Reconciler) RepeatEndpoint(name schema.InstanceName, endpoint *Endpoint) {
	r.ensureRecord(name).isForced = true
	r.SetEndpoint(name, endpoint)
}

// SetUndecided says that name has endpoint, whose health is not known until SetEndpoint. What is committed stays
// meanwhile, unless the incarnation is marked down: the endpoint is then registered as unhealthy.
func (r *Reconciler) SetUndecided(name schema.InstanceName, endpoint *Endpoint) {
	r.declareIntent(r.ensureRecord(name), intentUndecided, endpoint)
}

// Release withdraws the endpoint of name at once, and ends its lease when the host's quota allows.
func (r *Reconciler) Release(name schema.InstanceName) {
	rec := r.ensureRecord(name)
	rec.owner, rec.isForced = nil, rec.isForced || rec.desired != nil
	r.declareIntent(rec, intentRelease, nil)
}

// SkipGracePeriod is for a process whose predecessor stops once it is adopted. What only that has wanted is released without a delay.
func (r *Reconciler) SkipGracePeriod() {
	r.skipsGracePeriod, r.isInGracePeriod = true, false
	r.scheduleAllRecords()
}

// MarkComplete says that every instance of the process has been declared. Any other that its predecessor holds is released.
func (r *Reconciler) MarkComplete() {
	if !r.isComplete {
		r.isComplete = true
		r.scheduleAllRecords()
	}
}

// Holds reports whether the process has, or wants, a registration of name.
func (r *Reconciler) Holds(name schema.InstanceName) bool { return r.records[name] != nil }

// CountInstances counts the names for which Holds is true, in namespace and in all. That includes those whose release is pending.
func (r *Reconciler) CountInstances(namespace string) (namespaceCount, totalCount int) {
	return r.recordCounts[namespace], len(r.records)
}

// HasListing reports whether Holds and CountInstances cover what a predecessor has left.
func (r *Reconciler) HasListing() bool { return r.hasListing }

// A Status describes the registration of one instance. It is comparable.
type Status struct {
	// IsSettled says that the log holds the desired endpoint, and that every fresh lookup reflects that.
	IsSettled bool
	// IsUnhealthyRemoved says that the desired endpoint is unhealthy, and that the log cannot hold it as such.
	IsUnhealthyRemoved bool
	changedAt          time.Duration
}

// GetStatus returns the zero Status unless the process holds name.
func (r *Reconciler) GetStatus(name schema.InstanceName) Status {
	rec := r.records[name]
	if rec == nil {
		return Status{}
	}
	target, hasTarget := r.getTarget(rec)
	status := Status{IsUnhealthyRemoved: hasTarget && target != rec.desired, changedAt: max(rec.committedAt, r.enteredAt)}
	status.IsSettled = hasTarget && r.state == stateLive && !r.isRefreshing && r.isConverged(rec) && r.Now()-status.changedAt > names.MaxStaleness
	return status
}

func (r *Reconciler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.Random.Int64N(int64(limit)))
}

// ObserveLoss follows a recovery, which has dropped the heads for which isLost holds. A call with an unknown outcome that
// was signed under one of those has no effect, and the log may lack the requests before it too.
func (r *Reconciler) ObserveLoss(isLost func(*schema.Head) bool) {
	for _, rec := range r.listRecords() {
		rec.calls = slices.DeleteFunc(rec.calls, func(pending *pendingCall) bool { return pending.signed != nil && isLost(pending.head) })
		for _, pending := range rec.calls {
			pending.finalSize = 0 // That log may be lost.
		}
		if rec.intent == intentAbandoned && rec.signedHead != nil && isLost(rec.signedHead) {
			rec.intent = intentPublish
		}
	}
	r.DiscardCommittedState()
}

// DiscardCommittedState makes the Reconciler read the log again. Call it after a change of the host key.
func (r *Reconciler) DiscardCommittedState() {
	for _, rec := range r.records {
		rec.isUncertain, rec.extendedAt = rec.isUncertain || rec.isRegistered, 0
	}
	r.minLogSize, r.listedSize, r.failureCount = 0, 0, 0
	if r.state != stateIdle || r.Process != "" {
		r.readIncarnation(r.Cluster.GetHead)
	}
}
