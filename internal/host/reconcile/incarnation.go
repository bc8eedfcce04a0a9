package reconcile

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

const (
	// openValidity is short, because an OpenIncarnation that a liar has withheld revives the endpoints of a dead process.
	openValidity = 30 * time.Second
	// After a mark, the adoption waits this long for health results, and for the withdrawal of outdated endpoints.
	healthTimeout     = time.Second
	withdrawalTimeout = 5 * time.Second
	// withdrawalPollInterval is how often it checks for both.
	withdrawalPollInterval = 20 * time.Millisecond
	// gracePeriod lets a predecessor that still runs, such as the original of a clone, register again what the
	// adopting process does not want.
	gracePeriod = names.MaxStaleness + time.Second
)

// A state is the stage of the process's incarnation.
//
//	stateIdle -> stateReading -> stateLive -> stateReading ...
//	             stateReading -> [stateWithdrawing ->] stateOpening -> stateReading
type state uint8

const (
	// stateIdle has no incarnation, and needs none.
	stateIdle state = iota
	// stateReading awaits the listing of the process, or the end of the delay after a failure.
	stateReading
	// stateWithdrawing removes outdated endpoints from an incarnation that is marked down.
	stateWithdrawing
	// stateOpening awaits the commit of an OpenIncarnation.
	stateOpening
	// stateLive sends requests.
	stateLive
)

// A session is what the Reconciler knows about its incarnation.
type session struct {
	state     state
	enteredAt time.Duration
	// stateScope holds all work of the current state.
	stateScope *sched.Scope
	startCall  sched.DeferredCall
	// stateChanges wakes the calls that wait for stateLive. It follows that state, stateWithdrawing and each rejection.
	stateChanges sched.Event[struct{}]

	// process, nonce and rank go into each OpenIncarnation.
	process string
	nonce   uint64
	rank    schema.IncarnationID
	// hasSentOpen says that the log may have an incarnation of this process.
	hasSentOpen bool
	// id is the incarnation that requests name in stateLive and stateWithdrawing.
	id schema.IncarnationID
	// hasListing is set once the records reflect a listing.
	hasListing bool
	// minLogSize is the size of the oldest acceptable listing, and listedSize that of the last one.
	minLogSize, listedSize int64
	// revision is that of the last listing. IsRefreshing is set while another one is due in stateLive.
	revision     int64
	isRefreshing bool
	// isInGracePeriod is set from the adoption of a live incarnation until gracePeriod after its listing.
	isInGracePeriod bool
	// hasClaimTimeoutPassed is set in stateWithdrawing after claimTimeout.
	hasClaimTimeoutPassed bool

	// failureCount counts the failures since the last stateLive. Rejection, unless nil, is why the last has failed.
	failureCount int
	rejection    error
}

func (r *Reconciler) enterState(next state) *sched.Scope {
	previous, scope := r.stateScope, r.Lifetime.NewChild()
	r.state, r.enteredAt, r.stateScope, r.isRefreshing = next, r.Now(), scope, false
	previous.Close()
	return scope
}

func (r *Reconciler) leaveIdleState() {
	if r.state == stateIdle {
		r.readIncarnation(r.Cluster.GetRecentHead)
	}
}

// awaitStep returns the scope of one call of the current state, and a function that reports whether its result is
// a success that still matters. That function retries after a failure.
func (r *Reconciler) awaitStep() (call *sched.Scope, checkResult func(error) bool) {
	scope, startedAt := r.stateScope, r.Now()
	call = scope.WithTimeout(r.computeTimeout(r.failureCount))
	return call, func(err error) bool {
		call.Close()
		if err != nil && scope.Err() == nil {
			r.handleSessionFailure(err, startedAt)
		}
		return err == nil && scope.Err() == nil
	}
}

func (r *Reconciler) handleSessionFailure(err error, startedAt time.Duration) {
	if r.state == stateOpening && submit.FindRejection(err) != nil { // Nobody will maintain the endpoints of the predecessor.
		r.stopHeartbeats()
	}
	scope := r.enterState(stateReading)
	r.failureCount, r.rejection = r.failureCount+1, nil
	getHead, isObsolete := r.Cluster.GetRecentHead, errors.Is(err, submit.ErrObsolete)
	if isObsolete {
		getHead = r.getHeadAfterListing
	} else if submit.FindRejection(err) != nil {
		getHead = r.Cluster.GetHead
	}
	if scope.After(r.computeRetryDelay(r.failureCount, startedAt), func() { r.readIncarnation(getHead) }); isObsolete {
		return
	}
	r.Logger.Warn("cannot open an incarnation, without which no endpoint of this process resolves", "error", err)
	for _, rec := range r.listRecords() {
		if rec.desired != nil {
			rec.setError(err)
		}
	}
	if rejected := submit.FindRejection(err); rejected != nil {
		r.rejection = rejected
		r.stateChanges.Publish(struct{}{})
	}
}

// getHeadAfterListing follows a refusal which shows that the log has changed since the last listing.
func (r *Reconciler) getHeadAfterListing(scope *sched.Scope, done func(*schema.Head, error)) {
	r.Cluster.GetLargerHead(scope, r.listedSize, done)
}

// readIncarnation decides the next state from a listing that is not older than the result of getHead. Since
// OpenIncarnation names its predecessor, an outdated listing only delays it.
func (r *Reconciler) readIncarnation(getHead func(*sched.Scope, func(*schema.Head, error))) {
	r.enterState(stateReading)
	call, checkResult := r.awaitStep()
	getHead(call, func(head *schema.Head, err error) {
		if checkResult(err) {
			r.minLogSize = max(r.minLogSize, head.Size)
			r.readOwnListing()
		}
	})
}

func (r *Reconciler) readOwnListing() {
	if r.Process == "" && !r.hasSentOpen { // No other process has this label.
		r.handleListing(&listing{logSize: r.minLogSize})
		return
	}
	r.enterState(stateReading)
	call, checkResult := r.awaitStep()
	r.readListing(call, func(found *listing, err error) {
		if checkResult(err) {
			r.handleListing(found)
		}
	})
}

func (r *Reconciler) handleListing(found *listing) {
	current := found.incarnation
	r.listedSize = found.logSize
	isOwn := current != nil && current.Nonce == r.nonce
	if isOwn {
		r.rank = current.Rank
	}
	switch {
	case current != nil && !isOwn && r.rank != 0 && current.Rank > r.rank:
		if r.Adoptions.Publish(struct{}{}); r.Lifetime.Err() != nil {
			return
		}
		r.Logger.Error("a newer process has taken over this one's registrations; check for a clone of this host", "process", r.process, "incarnation", current.ID)
		r.process = r.drawProcessLabel()
		r.handleListing(&listing{logSize: found.logSize})
	case current == nil:
		// A process that the cluster has seen, or will, must be live even without instances: its host is down otherwise.
		if r.replaceCommittedState(found, false); len(r.records) > 0 || r.Process != "" || r.hasSentOpen {
			r.openIncarnation(0)
		} else {
			r.enterState(stateIdle)
			r.failureCount, r.rejection = 0, nil
		}
	case current.Status != registry.Live:
		r.Logger.Warn("the cluster has marked this process down; restoring its endpoints", "incarnation", current.ID)
		r.id, r.isInGracePeriod = current.ID, false
		r.replaceCommittedState(found, isOwn)
		r.withdrawOutdatedEndpoints(func() { r.openIncarnation(current.ID) })
	case !isOwn:
		r.isInGracePeriod = !r.skipsGracePeriod
		r.openIncarnation(current.ID)
	default:
		r.id = current.ID
		r.replaceCommittedState(found, true)
		r.followIncarnation()
	}
}

// openIncarnation signs one request. If that is superseded or expires, the predecessor may have changed.
func (r *Reconciler) openIncarnation(predecessor schema.IncarnationID) {
	r.enterState(stateOpening)
	r.hasSentOpen = true
	r.startHeartbeats()
	var operation schema.Operation = &schema.OpenIncarnation{Process: r.process, Nonce: r.nonce, Predecessor: predecessor, Rank: r.rank}
	call, checkResult := r.awaitStep()
	r.Cluster.Execute(call, openValidity, func(*schema.Head) (first schema.Operation) {
		first, operation = operation, nil
		return first
	}, func(receipt *schema.Receipt, err error) {
		if !checkResult(err) {
			return
		}
		r.heartbeats.isSuccessor = false
		if r.minLogSize = max(r.minLogSize, receipt.Index+1); r.rank == 0 {
			r.rank = schema.IncarnationID(receipt.Index)
		}
		r.readOwnListing() // The last requests of the predecessor may have committed since its listing.
	})
}

// withdrawOutdatedEndpoints calls done once the end of the mark would restore no endpoint that the process does not
// want, or after withdrawalTimeout. That counts from MarkComplete.
func (r *Reconciler) withdrawOutdatedEndpoints(done func()) {
	scope := r.enterState(stateWithdrawing)
	r.hasClaimTimeoutPassed = false
	r.stateChanges.Publish(struct{}{})
	r.scheduleAllRecords()
	timeout := withdrawalTimeout
	var waited time.Duration
	var undecided []*record
	var poll func()
	poll = func() {
		if r.isComplete && waited == 0 {
			undecided = r.listRecords()
		}
		undecided = slices.DeleteFunc(undecided, func(rec *record) bool { return rec.intent != intentUndecided || !isMember(rec.committed) })
		if waited >= healthTimeout {
			for _, rec := range undecided {
				unhealthy := *rec.desired
				unhealthy.Options.IsUnhealthy = true
				r.setIntent(rec, intentPublish, &unhealthy)
			}
		}
		if waited >= claimTimeout && r.hasUnclaimedEndpoint() {
			r.hasClaimTimeoutPassed = true
			timeout += claimTimeout
			r.scheduleAllRecords()
		}
		if r.isComplete && (len(undecided) == 0 && r.withdrawals.isEmpty() && !r.hasUnclaimedEndpoint() || waited >= timeout) {
			done()
			return
		}
		if r.isComplete {
			waited += withdrawalPollInterval
		}
		scope.After(withdrawalPollInterval, poll)
	}
	poll()
}

// enterLiveState starts the requests that have waited for an incarnation.
func (r *Reconciler) enterLiveState() *sched.Scope {
	scope := r.enterState(stateLive)
	r.failureCount, r.rejection = 0, nil
	r.stateChanges.Publish(struct{}{})
	r.scheduleAllRecords()
	return scope
}

func (r *Reconciler) followIncarnation() {
	id, scope := r.id, r.enterLiveState()
	if r.isInGracePeriod {
		scope.After(gracePeriod, func() {
			r.isInGracePeriod = false
			r.scheduleAllRecords()
		})
	}
	r.Cluster.Watch(scope, names.GetIncarnationQuery(id), func(answer names.Answer) {
		switch status, found := answer.GetIncarnationStatus(); {
		case answer.Head.Size <= int64(id):
		case !found || status.IsDown:
			r.minLogSize = max(r.minLogSize, answer.Head.Size)
			r.readOwnListing()
		case status.Revision > r.revision:
			r.requestListing(answer.Head.Size)
		}
	})
}
