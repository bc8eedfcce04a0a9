package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// A replica's word admits a key for admissionLifetime, which bounds how long a revoked host still
	// reads names. A key that is in use is checked again after half of that.
	admissionLifetime = time.Minute
	denialLifetime    = 10 * time.Second
	// maxReplicaLag is the log age by which a replica that checks keys may be behind the mirror. It exceeds
	// the interval between the batches of an idle log, since an outage may leave a replica one batch behind.
	maxReplicaLag = 15 * time.Second
	// Checks start at least checkInterval apart, plus keyInterval for each key: 5,000 keys a second.
	checkInterval = 20 * time.Millisecond
	keyInterval   = 200 * time.Microsecond
	// maxQueuedPermits bounds one source's connections that await a check, and twice as many may wait in all.
	// Each holds at most maxWaitingCalls.
	maxQueuedPermits, maxWaitingCalls = 4096, 8
)

// A permit is what a relay knows about the key of one connection.
type permit struct {
	key                        schema.PublicKey
	source                     string
	admittedUntil, deniedUntil time.Duration
	isQueued, isClosed         bool
	// account is the key in permitsByAccount under which the permit was last indexed.
	account schema.Hash
	// mayBeRetired is set from the admission of another key of account to the result of the next check.
	mayBeRetired bool
	// waiting holds the calls that await the check.
	waiting []func(*schema.Refusal)
}

// keyPermits are the permits of open connections with one key.
type keyPermits struct {
	key     schema.PublicKey
	permits []*permit
}

// A keyChecker is a *host.Upstream.
type keyChecker interface {
	CheckKeys(keys []schema.PublicKey, minAge time.Duration, done func(accounts []schema.Hash, err error))
}

// checkFunc is CheckKeys without its minAge.
type checkFunc func(keys []schema.PublicKey, done func(accounts []schema.Hash, err error))

// newKeyCheck returns a checkFunc that ignores the replicas that are behind the mirror's head. Those may lack a
// revocation that precedes the names which the relay serves.
func newKeyCheck(upstream keyChecker, getHead func() *schema.Head) checkFunc {
	return func(keys []schema.PublicKey, done func([]schema.Hash, error)) {
		if head := getHead(); head != nil {
			upstream.CheckKeys(keys, head.Seal.Age-maxReplicaLag, done)
		} else {
			done(nil, errors.New("the mirror has no head yet"))
		}
	}
}

// admission asks the replicas which keys may read names, one batch at a time. It runs on the loop.
type admission struct {
	scheduler   sched.Scheduler
	checkKeys   checkFunc
	queue       fairshare.Queue[*permit]
	queueShares fairshare.Budget[string]
	// permitsByAccount holds the permits of the key that was last admitted for each account.
	permitsByAccount map[schema.Hash]*keyPermits
	// isChecking is set from the scheduling of a batch to its result.
	isChecking  bool
	nextCheckAt time.Duration
	deniedCount uint64
}

func newAdmission(scheduler sched.Scheduler, checkKeys checkFunc) *admission {
	return &admission{scheduler: scheduler, checkKeys: checkKeys, permitsByAccount: map[schema.Hash]*keyPermits{}}
}

// admit calls done once, perhaps before it returns, with nil if the permit's key may read names.
func (a *admission) admit(p *permit, done func(*schema.Refusal)) {
	switch now := a.scheduler.Now(); {
	case now < p.admittedUntil:
		if now >= p.admittedUntil-admissionLifetime/2 {
			a.enqueue(p)
		}
		done(nil)
	case now < p.deniedUntil || p.key == schema.PublicKey{}:
		done(refuseKey(p.key))
	case len(p.waiting) < maxWaitingCalls && a.enqueue(p):
		p.waiting = append(p.waiting, done)
	default:
		done(schema.Refuse(schema.Overloaded, "relay awaits the check of %d keys, and holds %d calls for each", a.queue.Len(), maxWaitingCalls))
	}
}

func (a *admission) isAdmitted(p *permit) bool { return a.scheduler.Now() < p.admittedUntil }

// extendAdmission takes the word of a correct replica, given after confirmedAt, that the client holds an enrolled key. That may
// be another than p.key, so it admits no key, and yields to a pending check.
func (p *permit) extendAdmission(confirmedAt time.Duration) {
	if confirmedAt < p.admittedUntil && !p.isQueued {
		p.admittedUntil = max(p.admittedUntil, confirmedAt+admissionLifetime)
	}
}

func refuseKey(key schema.PublicKey) *schema.Refusal {
	return schema.Refuse(schema.Unauthorized, "the connection's key %s is not enrolled", key)
}

// enqueue reports whether a check of the permit is pending.
func (a *admission) enqueue(p *permit) bool {
	if !p.isQueued && a.queueShares.Reserve(p.source, 1, 2*maxQueuedPermits) {
		p.isQueued = true
		a.queue.Push(fairshare.PriorityConnection, p.source, p)
		a.scheduleCheck()
	}
	return p.isQueued
}

func (a *admission) scheduleCheck() {
	if !a.isChecking && a.queue.Len() > 0 {
		a.isChecking = true
		a.scheduler.After(a.nextCheckAt-a.scheduler.Now(), a.startCheck)
	}
}

func (a *admission) startCheck() {
	batch := make([]*permit, min(a.queue.Len(), protocol.MaxKeysPerCheck))
	keys := make([]schema.PublicKey, len(batch))
	for index := range batch {
		p, _ := a.queue.Pop()
		a.queueShares.Release(p.source, 1)
		batch[index], keys[index] = p, p.key
	}
	startedAt := a.scheduler.Now()
	a.nextCheckAt = startedAt + checkInterval + keyInterval*time.Duration(len(batch))
	a.checkKeys(keys, func(accounts []schema.Hash, err error) {
		for index, p := range batch {
			var refusal *schema.Refusal
			switch {
			case err != nil:
				refusal = schema.Refuse(schema.Unavailable, "relay: check the connection's key: %v", err)
			case accounts[index] == schema.Hash{}:
				a.deniedCount++
				p.admittedUntil, p.deniedUntil, refusal = 0, startedAt+denialLifetime, refuseKey(p.key)
			default:
				p.admittedUntil = startedAt + admissionLifetime
				if !p.mayBeRetired { // Otherwise two valid keys with a false account would be checked in an endless loop.
					a.indexPermit(p, accounts[index])
				}
			}
			waiting := p.waiting
			p.isQueued, p.mayBeRetired, p.waiting = false, false, nil
			for _, done := range waiting {
				done(refusal)
			}
		}
		a.isChecking = false
		a.scheduleCheck()
	})
}

// indexPermit records the admission of p, and checks any other key of account again, since a host has one current key.
// One faulty replica can choose account, so it neither denies a key nor merges the shares of two.
func (a *admission) indexPermit(p *permit, account schema.Hash) {
	a.unindexPermit(p)
	if p.isClosed {
		return
	}
	previous := a.permitsByAccount[account]
	if previous == nil || previous.key != p.key {
		a.permitsByAccount[account] = &keyPermits{key: p.key}
	}
	p.account, a.permitsByAccount[account].permits = account, append(a.permitsByAccount[account].permits, p)
	if previous == nil || previous.key == p.key {
		return
	}
	for _, other := range previous.permits {
		other.mayBeRetired = true
		if !a.enqueue(other) { // A source must not avoid the check by filling its queue.
			other.admittedUntil = 0
		}
	}
}

func (a *admission) unindexPermit(p *permit) {
	if indexed := a.permitsByAccount[p.account]; indexed != nil {
		indexed.permits = slices.DeleteFunc(indexed.permits, func(other *permit) bool { return other == p })
		if len(indexed.permits) == 0 {
			delete(a.permitsByAccount, p.account)
		}
	}
}

// closePermit drops the permit of a closed connection, and its waiting calls.
func (a *admission) closePermit(p *permit) {
	p.isClosed, p.waiting = true, nil
	a.unindexPermit(p)
}
