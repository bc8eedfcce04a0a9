package revocation

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const (
	defaultInterval = time.Minute
	// revokedHostInterval applies instead to a host that may not sync, whose polls replace its syncs.
	revokedHostInterval = 3 * time.Second
	// fetchTimeout starts again with each page, and doubles with each failure.
	fetchTimeout = 5 * time.Second
)

// A poller decides when a Tracker fetches. It runs one fetch at a time.
type poller struct {
	*Tracker
	isFetching bool
	// hasAnnouncement and isDue record the events that have arrived during a fetch.
	hasAnnouncement, isDue bool
	// observedIndex is the argument of ObserveAnnouncement since the last fetch started, or 0.
	observedIndex int64
	// timer is cancelled when another replaces it.
	timer                   *sched.Scope
	pollCount, failureCount int
	// isRefusalExplained says that a quorum has supplied its latest CRL since the host's key was refused.
	isRefusalExplained bool
}

// Start makes the Tracker follow the latest CRL for the rest of the host's lifetime. Later calls have no effect.
func (t *Tracker) Start() {
	if t.poller != nil {
		return
	}
	p := &poller{Tracker: t}
	t.poller = p
	t.startConfirmationTimer(quorumTimeout)
	p.setTimer(0)
	t.config.Lookups.KeepStarting(func(resolver *names.Resolver) { p.watchAnnouncements(resolver, 1) })
}

// ObserveAnnouncement makes a started Tracker fetch the CRL with index, which a fresh head of another resolver announces.
func (t *Tracker) ObserveAnnouncement(index int64) {
	if p := t.poller; p != nil && index > t.RankList(t.GetList()) {
		p.observedIndex, p.hasAnnouncement = index, true
		p.startFetchIfNeeded()
	}
}

func (p *poller) watchAnnouncements(resolver *names.Resolver, failureCount int) {
	_, err := resolver.Watch(names.RevocationListQuery, func(_ names.Answer, err error) {
		if err == nil {
			p.observeQuorum()
		}
		p.hasAnnouncement = true
		p.env.Lifetime.After(0, p.startFetchIfNeeded)
	})
	if err != nil {
		p.env.Lifetime.After(p.env.ComputeRetryDelay(failureCount), func() { p.watchAnnouncements(resolver, failureCount+1) })
	}
}

func (p *poller) setTimer(delay time.Duration) {
	if p.timer != nil {
		p.timer.Close()
	}
	p.timer, p.isDue = p.env.Lifetime.NewChild(), false
	p.timer.After(delay, func() {
		p.isDue = true
		p.startFetchIfNeeded()
	})
}

func (p *poller) startFetchIfNeeded() {
	if p.isFetching || !p.hasAnnouncement && !p.isDue {
		return
	}
	p.hasAnnouncement = false
	index, err := p.lookUpAnnouncedIndex()
	// A revoked host may not sync, and needs the CRL that lists its certificates. Any other loss of
	// freshness waits for the timer, since it may affect the whole fleet at once.
	refusal := peers.GetRefusal(err)
	isFresh, isUnauthorized := err == nil, refusal != nil && refusal.Code == schema.Unauthorized
	p.isRefusalExplained = p.isRefusalExplained && isUnauthorized
	finish := func(err error) { p.finishFetch(isFresh, err) }
	observedIndex := p.observedIndex
	p.isFetching, p.observedIndex = true, 0
	switch list, isCurrent := p.GetCurrentList(); {
	case observedIndex > max(index, p.RankList(list)):
		p.fetchWithTimeout(observedIndex, 0, finish)
	case isCurrent && list.Receipt != nil:
		finish(nil)
	case index > 0:
		p.fetchWithTimeout(index, 0, finish)
	case isFresh && !p.current.Load().wasConfirmed: // State version 1 announces no CRL.
		p.pollWithTimeout(finish)
	case p.isDue || isUnauthorized:
		p.pollCount++
		p.fetchWithTimeout(p.getMinListIndex(), p.pollCount-1, func(err error) {
			if err != nil || !isUnauthorized || p.isRefusalExplained {
				finish(err)
				return
			}
			p.pollWithTimeout(func(err error) {
				p.isRefusalExplained = err == nil
				finish(err)
			})
		})
	default:
		p.isFetching = false
	}
}

func (p *poller) finishFetch(wasFresh bool, err error) {
	interval := p.getInterval()
	if err != nil {
		p.failureCount++
		p.setTimer(backoff.Compute(p.env.Random, time.Second, interval, p.failureCount))
	} else {
		if p.isRefusalExplained && p.config.Interval == 0 {
			interval = min(interval, revokedHostInterval)
		}
		p.failureCount = 0
		p.setTimer(backoff.AddJitter(p.env.Random, interval))
		if wasFresh || p.isRefusalExplained {
			p.editSnapshot(func(next *snapshot) { next.wasConfirmed = true })
		}
	}
	p.isFetching = false
	if p.hasAnnouncement {
		p.env.Lifetime.After(0, p.startFetchIfNeeded)
	}
}

// getInterval returns the time between fetches while no CRL is announced. A CRL is valid for one
// certificate lifetime, so either shows that the admins have lowered it.
func (p *poller) getInterval() time.Duration {
	interval := defaultInterval
	if list := p.GetList(); list != nil {
		interval = min(interval, list.NextUpdate.Sub(list.ThisUpdate)/10)
	}
	if p.certificateLifetime > 0 {
		interval = min(interval, p.certificateLifetime/10)
	}
	return cmp.Or(p.config.Interval, interval)
}

func (p *poller) newPollScope() *sched.Scope {
	return p.newFetchScope(backoff.Compute(p.env.Random, fetchTimeout, defaultInterval, p.failureCount+1))
}

// pollWithTimeout gets the latest CRL without a sync. The one replica that a fetch asks may be behind, or lie.
func (p *poller) pollWithTimeout(done func(error)) {
	scope := p.newPollScope()
	p.pollLatestIndex(scope, env.CloseBefore(scope, func(_ int64, err error) { done(err) }))
}

func (p *poller) fetchWithTimeout(minIndex int64, firstRank int, done func(error)) {
	scope := p.newPollScope()
	p.fetchList(scope, minIndex, peers.Options{FirstRank: firstRank}, env.CloseBefore(scope, func(_ *List, err error) {
		if err != nil && p.env.Lifetime.Err() == nil {
			p.env.Logger.Warn("cannot fetch the revocation list", "error", err)
		}
		done(err)
	}))
}
