package reconcile

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// refreshInterval is the least time between two listings that changes by others cause.
const refreshInterval = time.Second

// A listing is the committed state of the process.
type listing struct {
	// incarnation is nil if there is none.
	incarnation   *registry.Incarnation
	registrations []registry.Registration
	// logSize is that of the first page. No other page is older.
	logSize int64
}

// readListing starts again if the incarnation is replaced between two pages.
func (r *Reconciler) readListing(scope *sched.Scope, done func(*listing, error)) {
	var found *listing
	var readPage func(first schema.Hash, minSize int64)
	readPage = func(first schema.Hash, minSize int64) {
		call := &protocol.GetRegistrations{HostKey: schema.PublicKeyOf(r.Cluster.GetHostKey()), Process: r.process, First: first, MinSize: minSize}
		r.Cluster.ReadPage(scope, call, func(page Page, err error) {
			switch err = cmp.Or(err, scope.Err()); {
			case err != nil:
				done(nil, err)
				return
			case found == nil:
				found = &listing{incarnation: page.Incarnation, logSize: page.Head.Size}
				r.updateHeartbeats(page.Incarnation)
			case page.Incarnation == nil || page.Incarnation.ID != found.incarnation.ID:
				found = nil
				readPage(schema.Hash{}, page.Head.Size)
				return
			}
			found.registrations = append(found.registrations, page.Registrations...)
			if page.Next == nil {
				done(found, nil)
			} else {
				readPage(*page.Next, found.logSize)
			}
		})
	}
	readPage(schema.Hash{}, r.minLogSize)
}

// replaceCommittedState applies a listing after which no earlier request matters: it names another incarnation, a recovery
// has superseded it, or the listing that follows an adoption will cover it.
func (r *Reconciler) replaceCommittedState(found *listing, isOwn bool) {
	if isOwn {
		r.deleteLapsedRecords(found)
	}
	for _, rec := range r.records {
		rec.committedSize, rec.isUncertain, rec.latest = 0, false, nil
		for _, pending := range rec.calls {
			if pending.signed != nil && (found.incarnation == nil || found.incarnation.Status != registry.Live) {
				pending.finalSize = found.logSize // Its incarnation is about to be replaced.
			}
		}
	}
	r.applyListing(found)
}

// deleteLapsedRecords forgets each instance that is not kept, and whose registration or endpoint somebody else has removed.
// Nothing extends its lease, so registering it again would keep it for ever. Releasing it could remove a command's endpoint.
func (r *Reconciler) deleteLapsedRecords(found *listing) {
	addresses := make(map[schema.InstanceName]string, len(found.registrations))
	for _, registration := range found.registrations {
		addresses[registration.Name] = registration.Address
	}
	for _, rec := range r.listRecords() {
		address, isListed := addresses[rec.name]
		isSettled := !rec.isKept() && rec.intent != intentUndecided && rec.callCount == 0 && len(rec.calls) == 0 && (rec.intent == intentRelease || r.isConverged(rec))
		switch {
		case !isSettled || !rec.isRegistered || rec.committedSize > found.logSize:
		case !isListed:
			r.deleteRecord(rec)
		case address == "":
			rec.desired = nil
		}
	}
}

// applyListing updates each record that has no later receipt. The caller schedules the records.
func (r *Reconciler) applyListing(found *listing) {
	listed := make(map[schema.InstanceName]*Endpoint, len(found.registrations))
	for _, registration := range found.registrations {
		listed[registration.Name] = newEndpoint(registration.Address, registration.Options)
		if r.records[registration.Name] == nil {
			r.addRecord(&record{name: registration.Name, intent: intentUndeclared})
		}
	}
	for _, rec := range r.listRecords() {
		endpoint, isListed := listed[rec.name]
		switch {
		case rec.committedSize > found.logSize:
			continue
		case !isListed && rec.intent == intentUndeclared && len(rec.calls) == 0:
			r.deleteRecord(rec)
		case !isEqual(endpoint, rec.committed):
			rec.isUncertain = rec.isUncertain || rec.latest != nil
			rec.committed, rec.committedAt = endpoint, r.Now()
		}
		if isEqual(rec.committed, rec.desired) {
			rec.committed = rec.desired // One copy is enough.
		}
		rec.committedSize, rec.isRegistered = found.logSize, isListed
	}
	r.hasListing, r.listedSize = true, found.logSize
	if r.revision = 0; found.incarnation != nil {
		r.revision = found.incarnation.Revision
	}
}

// requestListing makes the next listing one of a log with at least minSize entries, and reads it unless the state does.
func (r *Reconciler) requestListing(minSize int64) {
	r.minLogSize = max(r.minLogSize, minSize)
	if r.state == stateLive {
		r.refreshListing()
	}
}

// refreshListing reads the listing again in stateLive, while requests continue.
func (r *Reconciler) refreshListing() {
	if r.isRefreshing {
		return
	}
	r.isRefreshing = true
	scope := r.stateScope
	var readUntilCurrent func(failureCount int)
	readUntilCurrent = func(failureCount int) {
		call, startedAt := scope.WithTimeout(r.computeTimeout(failureCount)), r.Now()
		r.readListing(call, func(found *listing, err error) {
			call.Close()
			switch {
			case scope.Err() != nil:
			case err != nil:
				r.Logger.Warn("cannot read the registrations of this process", "error", err)
				scope.After(r.computeRetryDelay(failureCount+1, startedAt), func() { readUntilCurrent(failureCount + 1) })
			case found.incarnation == nil || found.incarnation.ID != r.id || found.incarnation.Status != registry.Live:
				r.handleListing(found)
			default:
				r.deleteLapsedRecords(found)
				r.applyListing(found)
				r.scheduleAllRecords()
				scope.After(refreshInterval, func() {
					if r.isRefreshing = false; r.minLogSize > found.logSize {
						r.refreshListing()
					}
				})
			}
		})
	}
	readUntilCurrent(0)
}
