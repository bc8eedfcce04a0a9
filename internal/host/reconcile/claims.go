package reconcile

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/schema"
)

// This file has what a process needs whose instances other programs claim, and claim again after its restart.

const (
	// exclusiveIssueVersion is the first state version with Issue.IsExclusive.
	exclusiveIssueVersion = 5
	// claimTimeout is how long the end of a mark waits for claims. It delays every other instance, and so is short.
	claimTimeout = 2 * time.Second
)

// HasExclusiveIssues reports whether the latest head has the state version that RequireExclusiveIssue needs. The process has a head.
func (r *Reconciler) HasExclusiveIssues() bool {
	return r.Cluster.GetStateVersion() >= exclusiveIssueVersion
}

// RequireExclusiveIssue follows the Hold of a Renewer. The cluster then refuses its first certificate if a command or another
// process has registered name, and no request changes their endpoint before that certificate.
func (r *Reconciler) RequireExclusiveIssue(name schema.InstanceName) {
	r.records[name].isExclusive = true
}

// AwaitRelease calls done once the pending Release of name, if there is one, has committed, is refused or is overridden.
// It follows each Release at most once. Done must not call the Reconciler.
func (r *Reconciler) AwaitRelease(name schema.InstanceName, done func()) {
	rec := r.records[name]
	if rec == nil || rec.intent != intentRelease {
		done()
		return
	}
	rec.finishRelease()
	rec.onReleased = done
}

func (rec *record) finishRelease() {
	if done := rec.onReleased; done != nil {
		rec.onReleased = nil
		done()
	}
}

// SetAwaitsClaims says whether the process may still declare instances of its predecessor, even after MarkComplete. Meanwhile
// none is released. After a mark their endpoints are withdrawn after claimTimeout, since they may be those of ended programs.
func (r *Reconciler) SetAwaitsClaims(awaitsClaims bool) {
	r.awaitsClaims = awaitsClaims
	r.scheduleAllRecords()
}

// SetAwaitedInstances is SetAwaitsClaims for only the given names. Each call's names are among those of the previous call.
func (r *Reconciler) SetAwaitedInstances(names map[schema.InstanceName]bool) {
	previous := r.awaitedInstances
	if r.awaitedInstances = names; len(names) < len(previous) {
		r.scheduleAllRecords()
	}
}

// CheckInherited reports whether the predecessor has registered name, and the process has neither declared nor released it.
// It waits for the first listing, unless the cluster refuses that or has none. Done must not call the Reconciler.
func (r *Reconciler) CheckInherited(scope *sched.Scope, name schema.InstanceName, done func(bool, error)) {
	switch {
	case scope.Err() != nil:
		done(false, scope.Err())
	case r.hasListing || r.state == stateLive || r.rejection != nil || r.Process == "":
		rec := r.records[name]
		done(rec != nil && rec.intent == intentUndeclared && rec.isRegistered, nil)
	default:
		retry := func() { r.CheckInherited(scope, name, done) }
		env.AwaitEvent(scope, &r.stateChanges, func(struct{}) { retry() }, retry)
	}
}

func (r *Reconciler) keepsUndeclaredInstance(rec *record) bool {
	return (r.awaitsClaims || r.awaitedInstances[rec.name]) && (r.state != stateWithdrawing || !r.hasClaimTimeoutPassed)
}

// hasUnclaimedEndpoint reports whether the end of a mark would restore an endpoint that still awaits its claim.
func (r *Reconciler) hasUnclaimedEndpoint() bool {
	if !r.awaitsClaims && len(r.awaitedInstances) == 0 {
		return false
	}
	for _, rec := range r.records {
		if rec.intent == intentUndeclared && rec.committed != nil && r.keepsUndeclaredInstance(rec) {
			return true
		}
	}
	return false
}
