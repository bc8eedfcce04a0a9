package names

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// Errors of a lookup. Test for them with errors.Is.
var (
	// ErrNotFresh reports that no quorum has confirmed the resolver's head within MaxStaleness.
	ErrNotFresh = errors.New("no fresh quorum-signed name data")
	// ErrNotCached reports that Lookup cannot answer before a sync. Call Resolve.
	ErrNotCached = errors.New("name is not cached")
	// ErrOverloaded reports that too many lookups or watches are waiting for a sync.
	ErrOverloaded = errors.New("too many uncached names")
	// ErrInvalidName reports a name that cannot be registered.
	ErrInvalidName = errors.New("invalid name")
	// ErrAnswerTooLarge reports a name whose endpoints exceed the limit of one answer.
	ErrAnswerTooLarge = errors.New("answer is too large")
	// ErrClosed reports a Resolver that has been closed.
	ErrClosed = errors.New("resolver is closed")
)

// isFinalError reports whether err is one of Lookup that no sync would change.
func isFinalError(err error) bool {
	return errors.Is(err, ErrInvalidName) || errors.Is(err, ErrAnswerTooLarge)
}

// A Query names a set of endpoints.
type Query struct {
	// Service is a service name, schema.AliasPrefix and an alias, or a member name followed by schema.ReplicaSuffix.
	Service string
	// Instance, if not empty, selects that one instance.
	Instance string
	// All selects every endpoint. Otherwise a service with more than nametrie.SampleSize endpoints gives a
	// proven random subset, so that its churn costs each resolver little.
	All bool
	// AllowStale accepts signed data whose freshness no quorum has confirmed.
	AllowStale bool
	// The next three need state version 2, and Withdrawn excludes the other two.
	// Port selects the endpoints that have that named port, with its number in their addresses.
	Port string
	// Datacenter selects the endpoints there of a service or alias that has more than 48. For an alias or with Port, it needs state version 4.
	Datacenter string
	// Withdrawn selects the endpoints that other queries omit, because they are unhealthy or their host is down.
	Withdrawn bool
	// Tag selects the endpoints that have that tag, in lower case. It needs state version 4, and excludes Port and Withdrawn.
	Tag string
	// Details, with All and without Instance, selects the input of nametrie.JoinDetails.
	Details bool

	// prefersFallback takes a stale answer from the fallback, if there is one, even if the resolver's own view proves it.
	prefersFallback bool
}

// normalize returns the key under which the query's Record is cached.
func (q Query) normalize() Query {
	q.All, q.AllowStale, q.prefersFallback = q.All && q.Instance == "", false, false
	return q
}

// Validate returns an error that wraps ErrInvalidName unless the name could be registered.
func (q Query) Validate() error {
	if q.isReserved() {
		return nil
	}
	err := q.validateService()
	if err == nil && q.Instance != "" {
		err = schema.ValidateLabel("instance ID", q.Instance)
	}
	if err == nil {
		err = q.validateSection()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidName, err)
	}
	return nil
}

// instanceSelectorBits shortens the selector of an instance, so that a full selection fits in a
// request. A Record is filtered by name, so a collision costs only bytes.
const instanceSelectorBits = nametrie.ServiceBits + 64

func (q Query) getSelector() delta.Selector {
	subtree := q.getSection().GetSubtreeName(q.Service)
	if q.Instance != "" {
		key := nametrie.Key(schema.InstanceName{Service: subtree, Instance: q.Instance})
		return delta.Selector{Prefix: trie.NewPrefix(key, instanceSelectorBits)}
	}
	return delta.Selector{Prefix: nametrie.ServicePrefix(subtree), Sampled: !q.All}
}

// A Record is the proven result of a Query. It is shared and must not be modified. A cached Record
// keeps its identity until its contents change.
type Record struct {
	// Endpoints is in key order. It is empty if the name is proven absent.
	Endpoints []schema.Endpoint
	// Complete is false if Endpoints is a subset of a large service.
	Complete bool

	query    Query
	selector delta.Selector
	// values holds the leaves as a valueList encodes them. The strings of Endpoints share its memory.
	values    string
	leafCount int
	decoding  sync.Once
	// current is set while the latest view caches the Record.
	current atomic.Bool
	usedAt  atomic.Int64
	// addedAt is the start of the sync that added query to the cache.
	addedAt time.Duration
}

// absentRecord answers for every name whose absence the view proves without caching it.
var absentRecord = &Record{Complete: true}

// markUsed writes at most every 100 ms, so that readers on many cores share the cache line. That still
// ranks a busy name above occasional ones when only a few can stay.
func (r *Record) markUsed(now time.Duration) {
	if now-time.Duration(r.usedAt.Load()) > 100*time.Millisecond {
		r.usedAt.Store(int64(now))
	}
}

// An Answer is a Record with the evidence for it.
type Answer struct {
	*Record
	// Head is the committed head under which the Record is proven.
	Head *schema.Head
	// TTL is how much longer the answer may be used. It is 0 if Stale is set.
	TTL time.Duration
	// Stale is set only for a query with AllowStale.
	Stale bool
}

// Lookup answers from memory. It may be called from any goroutine, and neither locks nor allocates
// for a cached name, except at the first use of a changed one that was idle. It returns ErrNotCached if a sync could give an answer, and
// ErrNotFresh if the deadline has passed and the last attempt to extend it has failed.
func (r *Resolver) Lookup(query Query) (Answer, error) {
	view, now := r.view.Load(), r.config.Scheduler.Now()
	record := view.records[query.normalize()]
	if record != nil {
		record.markUsed(now)
	} else if err := query.Validate(); err != nil {
		return Answer{}, err
	}
	ttl := view.getTTL(now)
	if ttl == 0 && !query.AllowStale {
		if view.refreshError != nil {
			return Answer{}, view.refreshError
		}
		return Answer{}, ErrNotCached
	}
	if ttl == 0 && query.prefersFallback && r.fallback.Load() != nil {
		return r.lookUpInFallback(query)
	}
	if record == nil {
		// An uncached name does not keep the resolver syncing, so an expired view may only mean that it is idle.
		if ttl == 0 && view.refreshError == nil {
			return Answer{}, ErrNotCached
		}
		record = view.deriveRecord(query.normalize())
		if record == nil && ttl == 0 {
			return r.lookUpInFallback(query)
		} else if record == nil {
			return Answer{}, view.explainMiss(query.normalize(), now)
		}
	}
	record.decodeOnce()
	return Answer{Record: record, Head: view.head, TTL: ttl, Stale: ttl == 0}, nil
}

// Revalidate returns the TTL that a Lookup would now give for record, or 0 if it would not return
// record as fresh. It lets a caller reuse what it has derived from a Record. Like Lookup, it may be
// called from any goroutine.
func (r *Resolver) Revalidate(record *Record) time.Duration {
	// The view is read first: publishView clears the flag before it stores a later deadline.
	view, now := r.view.Load(), r.config.Scheduler.Now()
	if !record.current.Load() {
		return 0
	}
	record.markUsed(now)
	return view.getTTL(now)
}

// ResolverStatus describes a Resolver at one moment.
type ResolverStatus struct {
	// Head is nil before the first sync.
	Head *schema.Head
	// TTL is the time until lookups are refused, or 0 if they are.
	TTL time.Duration
	// Err is the cause if the last attempt to confirm freshness has failed.
	Err         error
	CachedNames int
}

// Status may be called from any goroutine.
func (r *Resolver) Status() ResolverStatus {
	view := r.view.Load()
	return ResolverStatus{view.head, view.getTTL(r.config.Scheduler.Now()), view.refreshError, len(view.records)}
}
