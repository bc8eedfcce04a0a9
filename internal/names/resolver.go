package names

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// MaxStaleness bounds how far a fresh answer is behind the latest committed change.
	MaxStaleness = 5 * time.Second
	// RefreshInterval is the time between nonces. It leaves 200 ms of a second for a change to
	// commit and for the sync that carries it.
	RefreshInterval = 800 * time.Millisecond

	// maxRefreshInterval bounds the interval that a loaded replica may ask for. It leaves time to
	// pass over two silent members before the deadline.
	maxRefreshInterval = 2 * time.Second
	// driftMargin covers the local clock's rate error and the delivery of an answer.
	driftMargin = 100 * time.Millisecond
	// maxWaiters bounds the lookups that await a sync, and waiterTimeout their wait behind others.
	maxWaiters    = 4096
	waiterTimeout = 2*replyTimeout + time.Second
	// A server may shift a sample of 32 by maxSampleOffset ranks, so half of it is in every answer that a liar can give.
	maxSampleOffset = 8
	// maxWatches leaves half of the selectors for lookups.
	maxWatches = MaxSelectors / 2
	// maxReservedWatches is the separate limit for reserved queries, so that a program's watches never displace its client's own.
	maxReservedWatches = 16
)

// A Cluster is a Resolver's access to the replicas.
type Cluster interface {
	Tier
	// Chain returns the latest verified epoch chain.
	Chain() *verify.Chain
}

// A ResolverConfig configures a Resolver. Scheduler, Cluster and Random are required.
type ResolverConfig struct {
	Scheduler sched.Scheduler
	Cluster   Cluster
	// Relays, if not nil, are asked before the replicas.
	Relays Tier
	// Random seeds the nonces, which must be unpredictable. It is read once.
	Random io.Reader
	// Continuous keeps the head fresh while no name is cached. Otherwise such a Resolver is silent.
	Continuous bool
	// Mirror holds the whole trie, so that no lookup of a service waits for a sync. It is off
	// because every change in the fleet then costs this resolver bandwidth and memory; turn it on
	// for a host that looks up more than MaxSelectors names. See journal/names-partial-trie.md.
	Mirror bool
	// MayBeDropped reports whether a known admin recovery may have dropped a head. If it is nil, stale answers
	// come from no head that precedes the latest epoch.
	MayBeDropped func(*schema.Head) bool
	// GetHead, if not nil, returns the host's latest verified head, or nil. A mirror needs its state version to fill over a slow link.
	GetHead func() *schema.Head
}

// A Resolver is the client's side of the name service. Lookup, Revalidate and Status may be called
// from any goroutine, and all other methods on the loop.
type Resolver struct {
	config ResolverConfig
	view   atomic.Pointer[view]
	random *rand.ChaCha8
	// viewChange, unless nil, is closed when view is replaced.
	viewChange atomic.Pointer[chan struct{}]

	waiters []waiter
	watches []*watch
	closed  bool

	// exchange is the sync in progress, if any. There is one at a time.
	exchange *exchange
	// timerAt is the time of the earliest pending call of startExchange.
	timerAt    time.Duration
	timerSet   bool
	refreshAt  time.Duration
	nextSyncAt time.Duration
	// nonceCreatedAt is the start of the last sync with a nonce.
	nonceCreatedAt time.Duration
	// isRefreshRequested is set from requestRefresh until the next nonce.
	isRefreshRequested bool
	// sessionServer answered the last sync, so its session has the selection.
	sessionServer any
	// correctLatency is the least that a correct replica needed for the last sync. A hedge with less time is futile.
	correctLatency time.Duration
	// lastLatency is that of the attempt that completed the last sync.
	lastLatency time.Duration
	// maxRelayHedgeInterval is the result of boundRelayHedgeInterval for the last sync.
	maxRelayHedgeInterval time.Duration
	// statedQueueDelay is by how much the server has lengthened the last interval.
	statedQueueDelay time.Duration
	// mustReduce is set if the last sync was large and slow, although the server had no queue.
	mustReduce bool
	// mustRestart is set if the last sync exceeded a reply without any addition, and hasSyncFailed if it failed at all.
	mustRestart, hasSyncFailed bool
	// wholeSelectionDeadline is 0 unless a sync has lacked a base since the last reply to one that had it.
	wholeSelectionDeadline time.Duration
	// hasFillTimedOut is set once no server has supplied a page of the mirror in time.
	hasFillTimedOut bool
	// Until samplesFirstUntil, each query with All is a partial name first.
	samplesFirstUntil time.Duration
	additionLimit     additionLimit
	// isHeadRelayed is set if a relay has answered the last sync.
	isHeadRelayed bool
	relayHealth   *calling.RelayHealth
	// relayQueries are those of WatchRelays.
	relayQueries []Query
	// downstream is the Relay whose mirror this Resolver is, or nil.
	downstream *Relay
	// fallback may be nil. See fallback.go.
	fallback          atomic.Pointer[Resolver]
	isAnswerScheduled bool
	// A failed sync suspends a fallback unless isRequired is set: the abandoned replies of two resolvers can saturate
	// a slow link. A suspended fallback still answers from its cache.
	isSuspended, isRequired bool
	// owner is the Resolver whose fallback this is, or nil.
	owner          *Resolver
	inherited      atomic.Pointer[inheritedRecords]
	inheritedQueue []inheritedRecord
}

// A waiter is a Resolve call that awaits a sync.
type waiter struct {
	query    Query
	deadline time.Duration
	done     func(Answer, error)
	// syncError is set if a sync for query has failed, and only the fallback can still answer.
	syncError error
}

func (w waiter) allowsStale() bool { return w.query.AllowStale }

// NewResolver returns a Resolver with an empty cache. Call it on the loop, or before the loop runs.
func NewResolver(config ResolverConfig) (*Resolver, error) {
	var seed [32]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read the resolver's seed: %w", err)
	}
	r := &Resolver{config: config, random: rand.NewChaCha8(seed), relayHealth: new(calling.RelayHealth)}
	r.additionLimit.nameCount = maxAddedNames
	sample := delta.Sample{Path: r.generateHash(), MaxLeaves: nametrie.SampleSize, MaxOffset: maxSampleOffset}
	initial := &view{partial: delta.NewPartial(sample), selectionID: r.random.Uint64(), records: map[Query]*Record{}}
	if config.Mirror {
		initial.mirror = &delta.Mirror{Sample: sample}
		initial.fill = initial.makeEmptyFill(nil)
	}
	r.view.Store(initial)
	r.scheduleExchange()
	return r, nil
}

func (r *Resolver) generateHash() (hash schema.Hash) {
	for word := range slices.Chunk(hash[:], 8) {
		binary.BigEndian.PutUint64(word, r.random.Uint64())
	}
	return hash
}

// Resolve calls done once with the answer to query: before it returns if Lookup has one, and
// otherwise after the syncs that it takes. The name then stays cached until it is idle.
func (r *Resolver) Resolve(query Query, done func(Answer, error)) {
	switch answer, err := r.Lookup(query); {
	case err == nil || isFinalError(err):
		done(answer, err)
	case r.closed:
		done(Answer{}, ErrClosed)
	case r.exchange != nil && r.exchange.hasTimedOut && errors.Is(err, ErrNotFresh):
		done(Answer{}, err)
	case len(r.waiters) >= maxWaiters:
		done(Answer{}, ErrOverloaded)
	case query.prefersFallback:
		r.resolvePreferringFallback(query, done)
	default:
		if query.AllowStale && r.exchange != nil && r.exchange.hasTimedOut {
			r.startFallback()
		}
		r.waiters = append(r.waiters, waiter{query: query, deadline: r.config.Scheduler.Now() + waiterTimeout, done: done})
		if len(r.waiters) == 1 {
			r.limitLookupDelay()
		}
		r.resolveInFallback(query)
		r.scheduleExchange()
	}
}

// Close stops syncing and ends every pending Resolve and watch with ErrClosed.
func (r *Resolver) Close() {
	r.closeFallback()
	if r.exchange != nil {
		r.exchange.cancelCalls()
	}
	waiters, watches := r.waiters, r.watches
	r.closed, r.exchange, r.waiters, r.watches = true, nil, nil, nil
	for _, waiter := range waiters {
		waiter.done(Answer{}, ErrClosed)
	}
	for _, watch := range watches {
		watch.callback(Answer{}, ErrClosed)
	}
}

// publishView makes an update visible. Revalidate depends on the order of these steps.
func (r *Resolver) publishView(u *update) {
	cmp.Or(r.owner, r).dropInherited(u.view.canAnswer)
	for _, record := range u.retired {
		record.current.Store(false)
	}
	r.storeView(u.view)
	for _, record := range u.created {
		record.current.Store(u.view.records[record.query] == record)
	}
}

func (r *Resolver) storeView(next *view) {
	r.view.Store(next)
	if changed := r.viewChange.Swap(nil); changed != nil {
		close(*changed)
	}
}

// setRefreshError publishes the current view with another refreshError.
func (r *Resolver) setRefreshError(err error) {
	next := *r.view.Load()
	next.refreshError = err
	r.storeView(&next)
}

// answerWaiters ends the Resolve calls that the last sync has decided. syncError is not nil if it
// had no nonce and failed, in which case no replica serves this resolver.
func (r *Resolver) answerWaiters(syncError error) {
	waiters, now := r.waiters, r.config.Scheduler.Now()
	r.waiters = nil
	for _, waiter := range waiters {
		waiter.syncError = cmp.Or(syncError, waiter.syncError)
		switch answer, err := r.Lookup(waiter.query); {
		case !errors.Is(err, ErrNotCached):
			waiter.done(answer, err)
		case r.closed:
			waiter.done(Answer{}, ErrClosed)
		case waiter.syncError != nil && (!r.isFallbackSyncing() || now > waiter.deadline):
			waiter.done(Answer{}, waiter.syncError)
		case now > waiter.deadline && r.view.Load().getTTL(now) > 0:
			waiter.done(Answer{}, r.view.Load().describeProgress(waiter.query, ErrOverloaded))
		default:
			r.waiters = append(r.waiters, waiter)
		}
	}
}
