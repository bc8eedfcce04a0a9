package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// syncTimeout bounds one sync. The resolver hedges a slow one much earlier.
const syncTimeout = 10 * time.Second

// Errors of a lookup. Test for them with errors.Is.
var (
	// ErrNotFresh reports that no quorum has confirmed the client's name data in the last 5 seconds.
	ErrNotFresh = names.ErrNotFresh
	// ErrNotCached reports that ResolveCached has no answer yet.
	ErrNotCached = names.ErrNotCached
	// ErrOverloaded reports too many concurrent lookups of uncached names, or too many watches.
	ErrOverloaded = names.ErrOverloaded
	// ErrInvalidName reports a name that cannot be registered.
	ErrInvalidName = names.ErrInvalidName
)

// A Query names a set of endpoints.
type Query struct {
	Service string
	// Instance, if not empty, selects that one instance.
	Instance string
	// All selects every endpoint. Otherwise a large service gives a random subset of about 32.
	All bool
	// AllowStale accepts signed data whose freshness no quorum has confirmed.
	AllowStale bool
}

// An Answer is the proven result of a Query.
type Answer struct {
	// Endpoints is empty if the name is proven absent. It is shared and must not be modified.
	Endpoints []schema.Endpoint
	// Complete is false if Endpoints is a subset of a large service.
	Complete bool
	// Head is the committed head under which the answer is proven.
	Head *schema.Head
	// TTL is how much longer the answer is at most 5 seconds behind the latest committed change.
	TTL time.Duration
	// Stale is set, and TTL is zero, only for a query with AllowStale.
	Stale bool
}

// Lookup returns fresh endpoints of service: all of a small service and a subset of a large one.
func (c *Client) Lookup(ctx context.Context, service string) (Answer, error) {
	return c.Resolve(ctx, Query{Service: service})
}

// LookupAll returns all fresh endpoints of service.
func (c *Client) LookupAll(ctx context.Context, service string) (Answer, error) {
	return c.Resolve(ctx, Query{Service: service, All: true})
}

// Resolve answers query. The first lookup of a name waits for a replica. The name then stays
// cached and up to date until it is idle, and a lookup is a memory read.
func (c *Client) Resolve(ctx context.Context, query Query) (Answer, error) {
	if answer, err := c.ResolveCached(query); !errors.Is(err, ErrNotCached) {
		return answer, err
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	resolver, err := c.startResolver(ctx)
	if err != nil {
		return Answer{}, err
	}
	answer, err := resolver.Resolve(ctx, names.Query(query))
	return convertAnswer(answer), err
}

// ResolveCached is Resolve without waiting. It returns ErrNotCached where Resolve would wait.
func (c *Client) ResolveCached(query Query) (Answer, error) {
	resolver := c.resolver.Load()
	if resolver == nil {
		return Answer{}, ErrNotCached
	}
	answer, err := resolver.Lookup(names.Query(query))
	return convertAnswer(answer), err
}

// Watch calls callback, on the calling goroutine, with the answer to query and then with each
// change, including ErrNotFresh. A slow callback misses intermediate answers. Watch returns when
// ctx ends or the client is closed.
func (c *Client) Watch(ctx context.Context, query Query, callback func(Answer, error)) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	resolver, err := c.startResolver(ctx)
	if err != nil {
		return err
	}
	return resolver.Watch(ctx, names.Query(query), func(answer names.Answer, err error) { callback(convertAnswer(answer), err) })
}

func convertAnswer(answer names.Answer) Answer {
	if answer.Record == nil {
		return Answer{}
	}
	return Answer{Endpoints: answer.Endpoints, Complete: answer.Complete, Head: answer.Head, TTL: answer.TTL, Stale: answer.Stale}
}

// StartResolver starts the resolver, as the first lookup would. It contacts a replica only if the
// client has no epoch chain.
func (c *Client) StartResolver(ctx context.Context) error {
	_, err := c.startResolver(ctx)
	return err
}

func (c *Client) startResolver(ctx context.Context) (*names.Blocking, error) {
	if c.getHostKey() == nil {
		return nil, ErrNoHostKey
	}
	if err := c.ensureChain(ctx); err != nil {
		return nil, err
	}
	c.resolverMutex.Lock()
	defer c.resolverMutex.Unlock()
	if resolver := c.resolver.Load(); resolver != nil {
		return resolver, nil
	}
	loop := sched.NewLoop()
	resolver, err := names.NewResolver(names.ResolverConfig{
		Scheduler: loop, Cluster: c.newResolverCluster(loop), Relays: c.newRelayClients(loop), Random: rand.Reader,
		Continuous: c.config.KeepNamesFresh, Mirror: c.config.MirrorNames,
	})
	if err != nil {
		return nil, err
	}
	if !c.runInBackground(func() { loop.Run(c.lifetime); resolver.Close() }) {
		return nil, ErrClosed
	}
	c.resolver.Store(names.NewBlocking(resolver, loop.Post))
	return c.resolver.Load(), nil
}

// startMirror starts the resolver before the first lookup needs it.
func (c *Client) startMirror() {
	for failureCount := 1; ; failureCount++ {
		_, err := c.startResolver(c.lifetime)
		if err == nil {
			return
		}
		select {
		case <-time.After(computeBackoff(minUpdateDelay, maxUpdateDelay, failureCount)):
		case <-c.lifetime.Done():
			return
		}
	}
}

// resolverCluster implements names.Cluster on the client's connections.
type resolverCluster struct {
	client *Client
	loop   *sched.Loop
	// syncing holds the members that owe a reply to a sync. Another would only queue behind it.
	syncing map[schema.MemberID]bool
}

func (c *Client) newResolverCluster(loop *sched.Loop) *resolverCluster {
	return &resolverCluster{c, loop, map[schema.MemberID]bool{}}
}

func (r *resolverCluster) Chain() *verify.Chain { return r.client.Chain() }

func (r *resolverCluster) RankMembers() []schema.MemberID {
	var ids []schema.MemberID
	for _, replica := range r.client.replicas.rankReplicas() {
		if member := replica.getMember(); member != nil && !slices.Contains(ids, member.ID) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func (r *resolverCluster) ExtendChain(member schema.MemberID, done func(error)) {
	r.callMember(member, false, done, func(ctx context.Context, connection *connection) error { return connection.syncChain(ctx) })
}

func (r *resolverCluster) Sync(member schema.MemberID, payload []byte, isSpeculative bool, callback func([]byte, error)) {
	if r.syncing[member] {
		r.loop.Post(func() { callback(nil, names.ErrSaturated) })
		return
	}
	r.syncing[member] = true
	var replyPayload []byte
	done := func(err error) {
		delete(r.syncing, member)
		callback(replyPayload, err)
	}
	r.callMember(member, isSpeculative, done, func(ctx context.Context, connection *connection) (err error) {
		replyPayload, err = connection.sync(ctx, payload)
		return err
	})
}

// sync returns the payload of the reply to a protocol.Sync.
func (c *connection) sync(ctx context.Context, payload []byte) ([]byte, error) {
	reply, err := roundTrip[*protocol.SyncReply](ctx, c, &protocol.Sync{Payload: payload})
	if err != nil {
		return nil, err
	}
	return reply.Payload, nil
}

// callMember runs work off the loop with a connection to a member, and then done on the loop.
func (r *resolverCluster) callMember(id schema.MemberID, isOptional bool, done func(error), work func(context.Context, *connection) error) {
	err := errNotMember
	r.loop.Go(sched.Urgent, func() {
		member := r.Chain().Latest().ByID(id)
		if member == nil {
			return
		}
		ctx, cancel := context.WithTimeout(r.client.lifetime, syncTimeout)
		defer cancel()
		replica := r.client.replicas.findMember(member)
		var connection *connection
		connection, err = replica.connectWithinBudget(isOptional, r.client.replicas.spendDial)
		if err != nil {
			return
		}
		startedAt := time.Now()
		err = work(ctx, connection)
		// A penalty for a replica that is only slow would move the client's other calls too.
		isSlow := errors.Is(err, calling.ErrNoResponse) && connection.hasReceivedSince(startedAt)
		if err == nil || isSlow || getRefusal(err) != nil {
			return
		}
		r.client.replicas.reportFailure(replica, err)
		if !errors.Is(err, calling.ErrDialDeclined) {
			r.client.rediscoverMembers()
		}
	}, func() { done(err) })
}
