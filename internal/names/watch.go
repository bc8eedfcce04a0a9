package names

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/schema"
)

type watch struct {
	query    Query
	callback func(Answer, error)
	// The last callback had record and stale, or ErrNotFresh if refused is set.
	record  *Record
	stale   bool
	refused bool
	// isUnauthorized is set if a callback since the last answer had a refusal of the resolver's key.
	isUnauthorized bool
	cancelled      bool
	isReserved     bool
	// isInFallback is set while the fallback has a waiter for query.
	isInFallback bool
	// syncError is set if, since the last answer, neither the resolver nor its fallback could fetch a stale record.
	syncError error
}

// Watch keeps query cached, and calls callback on the loop with its first answer and then with each
// that differs: other endpoints, or ErrNotFresh when the deadline passes and once more if its cause becomes
// an Unauthorized refusal, or ErrAnswerTooLarge. Changes between two syncs are coalesced. Callback never runs before Watch
// has returned or after cancel, which must be called on the loop.
func (r *Resolver) Watch(query Query, callback func(Answer, error)) (cancel func(), err error) {
	switch err := query.Validate(); {
	case err != nil:
		return nil, err
	case r.closed:
		return nil, ErrClosed
	case r.isAtWatchLimit(query.isReserved()):
		return nil, ErrOverloaded
	}
	added := &watch{query: query, callback: callback, isReserved: query.isReserved()}
	r.watches = append(r.watches, added)
	r.config.Scheduler.After(0, func() { r.notifyWatch(added) })
	r.scheduleExchange()
	return func() {
		added.cancelled = true
		r.watches = slices.DeleteFunc(r.watches, func(other *watch) bool { return other == added })
	}, nil
}

func (r *Resolver) isAtWatchLimit(isReserved bool) bool {
	count := 0
	for _, w := range r.watches {
		if w.isReserved == isReserved {
			count++
		}
	}
	return count >= maxWatches || isReserved && count >= maxReservedWatches
}

// awaitsStaleRecord reports whether w is a program's watch with AllowStale that has no answer before a sync.
func (r *Resolver) awaitsStaleRecord(w *watch) bool {
	if !w.query.AllowStale || w.isReserved {
		return false
	}
	_, err := r.Lookup(w.query)
	return errors.Is(err, ErrNotCached)
}

func (r *Resolver) notifyWatches() {
	for _, watch := range slices.Clone(r.watches) {
		r.notifyWatch(watch)
	}
}

func (r *Resolver) notifyWatch(w *watch) {
	if w.cancelled || r.closed {
		return
	}
	answer, err := r.Lookup(w.query)
	if errors.Is(err, ErrNotCached) && w.stale && r.view.Load().getTTL(r.config.Scheduler.Now()) > 0 {
		return // the record came from the fallback, and a later sync adds the query
	}
	if errors.Is(err, ErrNotCached) && w.record != nil {
		err = ErrNotFresh // the deadline has passed while a sync is in progress
	} else if errors.Is(err, ErrNotCached) && w.syncError != nil {
		err = w.syncError
	}
	refusal := getRefusal(err)
	isUnauthorized := refusal != nil && refusal.Code == schema.Unauthorized
	switch {
	case (errors.Is(err, ErrNotFresh) || isFinalError(err)) && (!w.refused || isUnauthorized && !w.isUnauthorized):
		w.record, w.refused, w.isUnauthorized = nil, true, isUnauthorized
		w.callback(Answer{}, err)
	case err == nil && w.isNewAnswer(answer):
		w.record, w.stale, w.refused, w.isUnauthorized, w.syncError = answer.Record, answer.Stale, false, false, nil
		w.callback(answer, nil)
	}
}

// isNewAnswer reports whether answer needs a callback. A fresh record that Lookup has derived waits for the sync that
// caches it. A stale one may stay derived or come from the fallback, so it is compared by contents and not by identity.
func (w *watch) isNewAnswer(answer Answer) bool {
	switch {
	case !answer.Stale:
		return answer.current.Load() && (answer.Record != w.record || w.stale)
	case w.record == nil || !w.stale:
		return true
	default:
		return answer.Record != w.record && (answer.Complete != w.record.Complete || !slices.Equal(answer.Endpoints, w.record.Endpoints))
	}
}
