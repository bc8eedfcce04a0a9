package read

import (
	"context"
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/schema"
)

// A request expires relative to the head that dates it, so a stale or lying replica could make it expire before
// it is sent. This file makes the host sign only with a head that is recent, or that f+1 members cannot improve.

// relayedFetchTimeout bounds one fetch of a recent head through relays.
const relayedFetchTimeout = 2 * time.Minute

var errOldHead = &schema.Refusal{Code: schema.Expired, Reason: "its latest head may be too old to date a request"}

// An ageSample is the log's age at a time of the host's monotonic clock. Age does not gain on real time, so a later
// head that has kept pace with that clock is as recent as the sample was.
type ageSample struct{ age, sampledAt time.Duration }

// measureLag returns by how much less the age has advanced than the clock, from s to later.
func (s *ageSample) measureLag(later *ageSample) time.Duration {
	return later.sampledAt - s.sampledAt - (later.age - s.age)
}

// A headCheck is the state of replaceOldHead.
type headCheck struct {
	fetch env.SharedOperation
	// reference is nil until a head has been accepted. unconfirmed is that of a fetch that too few members answered.
	reference, unconfirmed *ageSample
}

// GetRecentHead returns a head that is recent enough to date a request.
func (r *Reader) GetRecentHead(scope *sched.Scope, done func(*schema.Head, error)) {
	checkHead := func() error {
		if r.trust.GetHead() == nil {
			return errNoHead
		}
		return nil
	}
	r.fetchChainUnless(scope, r.trust.GetHeadAge() < r.validity/4, checkHead, env.ThenRun(done, func() { r.replaceOldHead(scope, r.env.Now(), done) }))
}

func (r *Reader) sampleAge() *ageSample { return &ageSample{r.trust.GetHead().Seal.Age, r.env.Now()} }

// checkHeadIsRecent returns errOldHead if the head may have used up half of the validity. Only a host without a reference consults the wall clock.
func (r *Reader) checkHeadIsRecent() error {
	h, sample := &r.headCheck, r.sampleAge()
	if h.reference == nil {
		if r.env.WallTime().Sub(r.trust.GetHead().Seal.Time.Time()).Abs() > r.validity/8 {
			return errOldHead
		}
		h.reference = sample
	}
	lag := h.reference.measureLag(sample)
	if lag > r.validity/2 {
		return errOldHead
	}
	if lag < 0 {
		h.reference = sample
	}
	h.unconfirmed = nil
	return nil
}

// recordFetch follows a fetch that has found no recent head, and reports whether the held one becomes the reference.
// Unless isConfirmed by f+1 members, it must have kept pace since an earlier fetch: the host may reach only one replica.
func (r *Reader) recordFetch(isConfirmed bool) bool {
	h, sample := &r.headCheck, r.sampleAge()
	isAdvancing := h.unconfirmed != nil && sample.age > h.unconfirmed.age && h.unconfirmed.measureLag(sample) <= r.validity/2
	if isConfirmed || isAdvancing {
		h.reference, h.unconfirmed = sample, nil
		return true
	}
	h.unconfirmed = sample
	return false
}

// checkHeadIsAdvancing is checkHeadIsRecent, and also accepts a head that has kept pace since the last reply. After an outage
// the log's age lags on every host, and they must not all ask f+1 members.
func (r *Reader) checkHeadIsAdvancing() error {
	if err := r.checkHeadIsRecent(); err != nil && !r.recordFetch(false) {
		return err
	}
	return nil
}

// newFetchScope bounds a shared fetch. One through relays reaches the replicas only after a long wait, or in time for the deadline of caller.
func (r *Reader) newFetchScope(caller *sched.Scope) *sched.Scope {
	switch remaining, _ := caller.GetRemainingTime(); {
	case !r.peers.HasRelays():
		return r.env.Lifetime.WithTimeout(memberTimeout)
	case caller.IsDeadlineFinal():
		timeout := min(relayedFetchTimeout, max(remaining/2, memberTimeout))
		scope := r.env.Lifetime.WithExpectedTimeout(timeout)
		scope.After(timeout, func() { scope.Cancel(context.DeadlineExceeded) })
		return scope
	default:
		return r.env.Lifetime.WithTimeout(relayedFetchTimeout)
	}
}

// replaceOldHead returns the host's head once it may date a request.
func (r *Reader) replaceOldHead(scope *sched.Scope, startedAt time.Duration, done func(*schema.Head, error)) {
	if r.checkHeadIsRecent() == nil {
		done(r.trust.GetHead(), nil)
		return
	}
	r.headCheck.fetch.Join(scope, func(done func(error)) {
		fetchScope, check := r.newFetchScope(scope), r.checkHeadIsRecent
		if r.peers.HasRelays() {
			check = r.checkHeadIsAdvancing
		}
		r.fetchChain(fetchScope, peers.Options{Route: peers.ViaRelays, WaitsAtRelays: true}, check, func(err error) {
			if fetchScope.Close(); err != nil && r.recordFetch(peers.IsRejected(err, errOldHead.Code)) {
				err = nil
			}
			done(err)
		})
	}, func(err error) {
		if errors.Is(err, context.DeadlineExceeded) {
			r.replaceOldHead(scope, startedAt, done)
		} else {
			env.ThenRun(done, func() { done(r.trust.GetHead(), nil) })(err)
		}
	}, func() { done(nil, r.peers.NewWaitError(scope.Err(), startedAt)) })
}
