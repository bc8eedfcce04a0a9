package names

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// A Resolver's head only grows, so a replica that is behind that head, or behind the latest epoch, cannot serve it.
// Without a quorum such a replica may be the only one. A second Resolver, the fallback, then fetches the uncached
// names of stale lookups and watches. It starts without a head, sends no nonce, and is closed by the next fresh sync.
// It also serves the stale lookups that would otherwise wait for a sync that continues after replyTimeout.

// errEarlierEpoch reports a head that the latest known epoch has superseded.
var errEarlierEpoch = errors.New("head precedes the end of its epoch")

// mayBeBehind reports whether a replica that has failed a sync with err might serve a resolver without a head.
func mayBeBehind(err error) bool {
	refusal := getRefusal(err)
	return refusal != nil && refusal.Code != schema.Overloaded || errors.Is(err, errEarlierEpoch)
}

// startFallback creates or resumes the fallback if no quorum has confirmed the view. It serves the waiting stale lookups and later ones.
func (r *Resolver) startFallback() {
	if r.owner != nil || r.getActiveFallback() != nil || !r.hasLostQuorum() {
		return
	}
	if r.fallback.Load() == nil {
		fallback, _ := NewResolver(ResolverConfig{Scheduler: r.config.Scheduler, Cluster: r.config.Cluster, Random: r.random, MayBeDropped: r.config.MayBeDropped}) // r.random never fails
		fallback.owner = r
		r.fallback.Store(fallback)
	}
	r.fallback.Load().isSuspended = false
	for _, waiter := range slices.Clone(r.waiters) {
		r.resolveInFallback(waiter.query)
	}
}

// requireFallback is startFallback for a replica that may serve only the fallback, which is then never suspended.
func (r *Resolver) requireFallback() {
	r.startFallback()
	if fallback := r.getActiveFallback(); fallback != nil {
		fallback.isRequired = true
	}
}

// getActiveFallback returns nil if there is no fallback or it is suspended.
func (r *Resolver) getActiveFallback() *Resolver {
	if fallback := r.fallback.Load(); fallback != nil && !fallback.isSuspended {
		return fallback
	}
	return nil
}

// HasStaleLookup reports whether a lookup waits that accepts a stale answer. It must run on the loop.
func (r *Resolver) HasStaleLookup() bool { return slices.ContainsFunc(r.waiters, waiter.allowsStale) }

func (r *Resolver) hasLostQuorum() bool {
	current := r.view.Load()
	return current.refreshError != nil && current.getTTL(r.config.Scheduler.Now()) == 0
}

// resolveInFallback ends the waiter for query if the fallback gets its record first.
func (r *Resolver) resolveInFallback(query Query) {
	if fallback := r.getActiveFallback(); fallback != nil && query.AllowStale {
		fallback.Resolve(query, func(Answer, error) {
			// One pass answers all the waiters that a sync has served.
			if !r.isAnswerScheduled {
				r.isAnswerScheduled = true
				r.config.Scheduler.After(0, func() {
					r.isAnswerScheduled = false
					r.answerWaiters(nil)
				})
			}
		})
	}
}

// failStaleWatches handles the failure of a sync without a nonce. Each watch that needed it gets its record from the fallback, or else syncError.
func (r *Resolver) failStaleWatches(syncError error) {
	fallback := r.getActiveFallback()
	for _, w := range r.watches {
		switch {
		case w.isInFallback || !r.awaitsStaleRecord(w):
		case fallback == nil:
			w.syncError = syncError
		default:
			w.isInFallback = true
			fallback.Resolve(w.query, func(_ Answer, err error) {
				w.isInFallback = false
				if err != nil && !errors.Is(err, ErrClosed) {
					w.syncError = syncError
				}
				r.config.Scheduler.After(0, func() { r.notifyWatch(w) })
			})
		}
	}
}

// resolvePreferringFallback adds no waiter to r while the fallback exists: r may cache the record, and then no sync would end that waiter.
func (r *Resolver) resolvePreferringFallback(query Query, done func(Answer, error)) {
	query.prefersFallback = false
	r.dropInherited(func(record inheritedRecord) bool { return record.query == query.normalize() }) // Its head is not that of the other record.
	fallback := r.fallback.Load()
	if fallback == nil || !query.AllowStale {
		r.Resolve(query, done)
		return
	}
	fallback.Resolve(query, func(answer Answer, err error) {
		if errors.Is(err, ErrClosed) {
			r.Resolve(query, done)
		} else {
			done(answer, err)
		}
	})
}

func (r *Resolver) isFallbackSyncing() bool {
	fallback := r.fallback.Load()
	return fallback != nil && len(fallback.waiters) > 0
}

// lookUpInFallback is Lookup for a query that an expired view cannot answer.
func (r *Resolver) lookUpInFallback(query Query) (Answer, error) {
	if record, found := r.getInherited()[query.normalize()]; found && !query.prefersFallback {
		record.decodeOnce()
		return Answer{Record: record.Record, Head: record.head, Stale: true}, nil
	}
	if fallback := r.fallback.Load(); fallback != nil {
		return fallback.Lookup(query)
	}
	return Answer{}, ErrNotCached
}

func (r *Resolver) closeFallback() {
	if fallback := r.fallback.Swap(nil); fallback != nil {
		fallback.Close()
	}
}
