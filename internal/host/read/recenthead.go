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

func (r *Reader) matchesWallClock() bool {
	return r.env.WallTime().Sub(r.trust.GetHead().Seal.Time.Time()).Abs() <= r.validity/8
}

// checkHeadIsRecent returns errOldHead if the head may have used up half of the validity. It consults the wall clock only without a reference.
func (r *Reader) checkHeadIsRecent() error {
	h, sample := &r.headCheck, r.sampleAge()
	if h.reference == nil {
		if !r.matchesWallClock() {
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

// isHeadAdvancing reports whether the head has kept pace with the clock since the last fetch that found no recent one.
func (r *Reader) isHeadAdvancing() bool {
	earlier, sample := r.headCheck.unconfirmed, r.sampleAge()
	return earlier != nil && sample.age > earlier.age && earlier.measureLag(sample) <= r.validity/2
}

// recordFetch follows a fetch that has found no recent head. It makes the held one the reference if isAccepted is set.
func (r *Reader) recordFetch(isAccepted bool) {
	if h := &r.headCheck; isAccepted {
		h.reference, h.unconfirmed = r.sampleAge(), nil
	} else {
		h.unconfirmed = r.sampleAge()
	}
}

// fetchHeadFromMembers accepts a head that f+1 members cannot improve, or else an advancing one: the host may reach only one replica.
func (r *Reader) fetchHeadFromMembers(done func(error)) {
	scope := r.env.Lifetime.WithTimeout(memberTimeout)
	r.fetchChain(scope, peers.Options{Route: peers.AsFallback}, r.checkHeadIsRecent, func(err error) {
		if scope.Close(); err != nil {
			isAccepted := peers.IsRejected(err, errOldHead.Code) || r.isHeadAdvancing()
			if r.recordFetch(isAccepted); isAccepted {
				err = nil
			}
		}
		done(err)
	})
}

// fetchHeadViaRelays accepts an advancing head that matches the wall clock. After an outage the log's age lags on every host, and they
// must not all ask f+1 members. Relays can replay old heads at any pace, so the members decide about any other advancing head.
// The heads that relays have stored before a cold restart look the same, so it awaitsWallClock while the members refuse the host.
func (r *Reader) fetchHeadViaRelays(caller *sched.Scope, awaitsWallClock bool, done func(error)) {
	checkHead := func() error {
		err := r.checkHeadIsRecent()
		if err == nil || r.isHeadAdvancing() && (!awaitsWallClock || r.matchesWallClock()) {
			return nil
		}
		r.recordFetch(false)
		return err
	}
	scope := r.newRelayedFetchScope(caller)
	r.fetchChain(scope, peers.Options{Route: peers.ViaRelays, WaitsAtRelays: true}, checkHead, func(err error) {
		switch scope.Close(); {
		case err != nil && !peers.IsRejected(err, errOldHead.Code):
			done(err)
		case r.checkHeadIsRecent() == nil:
			done(nil)
		case err != nil || r.matchesWallClock():
			r.recordFetch(true)
			done(nil)
		default:
			r.peers.RequestAdmission(r.env.Lifetime, func(isRefused bool) {
				if isRefused {
					r.fetchHeadViaRelays(caller, true, done)
				} else {
					r.fetchHeadFromMembers(done)
				}
			})
		}
	})
}

// newRelayedFetchScope bounds a shared fetch, which reaches the replicas only after a long wait, or in time for the deadline of caller.
func (r *Reader) newRelayedFetchScope(caller *sched.Scope) *sched.Scope {
	if !caller.IsDeadlineFinal() {
		return r.env.Lifetime.WithTimeout(relayedFetchTimeout)
	}
	remaining, _ := caller.GetRemainingTime()
	timeout := min(relayedFetchTimeout, max(remaining/2, memberTimeout))
	scope := r.env.Lifetime.WithExpectedTimeout(timeout)
	scope.After(timeout, func() { scope.Cancel(context.DeadlineExceeded) })
	return scope
}

// replaceOldHead returns the host's head once it may date a request.
func (r *Reader) replaceOldHead(scope *sched.Scope, startedAt time.Duration, done func(*schema.Head, error)) {
	if r.checkHeadIsRecent() == nil {
		done(r.trust.GetHead(), nil)
		return
	}
	r.headCheck.fetch.Join(scope, func(done func(error)) {
		if r.peers.HasRelays() {
			r.fetchHeadViaRelays(scope, false, done)
		} else {
			r.fetchHeadFromMembers(done)
		}
	}, func(err error) {
		if errors.Is(err, context.DeadlineExceeded) {
			r.replaceOldHead(scope, startedAt, done)
		} else {
			env.ThenRun(done, func() { done(r.trust.GetHead(), nil) })(err)
		}
	}, func() { done(nil, r.peers.NewWaitError(scope.Err(), startedAt)) })
}
