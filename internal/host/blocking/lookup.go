package blocking

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/lookup"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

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

// firstContactTimeout is the time after which a Watch reports that the resolver cannot start.
const firstContactTimeout = 3 * time.Second

// Query is client.Query, which documents it.
type Query struct {
	Service    string
	Instance   string
	All        bool
	AllowStale bool
	Port       string
	Datacenter string
	Withdrawn  bool
	Tag        string
}

// Answer is client.Answer, which documents it.
type Answer struct {
	Endpoints []schema.Endpoint
	Complete  bool
	Head      *schema.Head
	TTL       time.Duration
	Stale     bool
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
// cached and up to date until it is idle, and a lookup is a memory read. An empty answer is not older
// than this client's own registration of the service.
func (c *Client) Resolve(ctx context.Context, query Query) (Answer, error) {
	answer, err := c.resolveQuery(ctx, query)
	// The bound applies if an admin recovery has dropped the registration.
	for waited := time.Duration(0); err == nil && waited < names.MaxStaleness && c.registrations.isMissingFrom(query.Service, &answer); waited += lookupPollInterval {
		select {
		case <-ctx.Done():
			return Answer{}, ctx.Err()
		case <-time.After(lookupPollInterval):
			answer, err = c.resolveQuery(ctx, query)
		}
	}
	return answer, err
}

func (c *Client) resolveQuery(ctx context.Context, query Query) (Answer, error) {
	if answer, err := c.ResolveCached(query); !errors.Is(err, ErrNotCached) {
		return answer, err
	}
	answer, err := c.ResolveRecord(ctx, ConvertQuery(query))
	return convertAnswer(answer), err
}

// ResolveCached is Resolve without waiting. It returns ErrNotCached where Resolve would wait.
func (c *Client) ResolveCached(query Query) (Answer, error) {
	answer, err := c.core.Lookups.Lookup(ConvertQuery(query))
	if err != nil && c.lifetime.Err() != nil { // A closed resolver keeps the error of its last sync, which callers would retry.
		return Answer{}, ErrClosed
	}
	return convertAnswer(answer), err
}

// Watch calls callback, on the calling goroutine, with the answer to query and then with each
// change, including ErrNotFresh. A slow callback misses intermediate answers. Watch returns when
// ctx ends or the client is closed.
func (c *Client) Watch(ctx context.Context, query Query, callback func(Answer, error)) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	var resolver *names.Blocking
	started := make(chan error, 1)
	go func() {
		var err error
		resolver, err = c.StartResolver(ctx)
		started <- err
	}()
	var err error
	select {
	case err = <-started:
	case <-time.After(firstContactTimeout):
		callback(Answer{}, fmt.Errorf("%w: no replica has supplied the epoch chain within %v", ErrNotFresh, firstContactTimeout))
		err = <-started
	}
	if err != nil {
		return err
	}
	return c.addClosure(resolver.Watch(ctx, ConvertQuery(query), func(answer names.Answer, err error) { callback(convertAnswer(answer), err) }))
}

// addClosure makes an error of the resolver match ErrClosed if the client is closed.
func (c *Client) addClosure(err error) error {
	if err == nil || c.lifetime.Err() == nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrClosed, err)
}

func convertAnswer(answer names.Answer) Answer {
	if answer.Record == nil {
		return Answer{}
	}
	return Answer{Endpoints: answer.Endpoints, Complete: answer.Complete, Head: answer.Head, TTL: answer.TTL, Stale: answer.Stale}
}

// StartResolver starts the resolver, as the first lookup would, and returns it.
func (c *Client) StartResolver(ctx context.Context) (*names.Blocking, error) {
	if resolver := c.resolver.Load(); resolver != nil {
		return resolver, nil
	}
	return Await(ctx, c, func(scope *sched.Scope, done func(*names.Blocking, error)) {
		c.core.Lookups.StartResolver(scope, env.Then(done, func(resolver *names.Resolver) { done(c.wrapResolver(resolver), nil) }))
	})
}

// wrapResolver runs on the loop.
func (c *Client) wrapResolver(resolver *names.Resolver) *names.Blocking {
	if c.resolver.Load() == nil {
		c.resolver.Store(names.NewBlocking(resolver, c.loop.Post))
	}
	return c.resolver.Load()
}

// ConvertQuery returns the query of the resolver for q.
func ConvertQuery(q Query) names.Query {
	return names.Query{Service: q.Service, Instance: q.Instance, All: q.All, AllowStale: q.AllowStale, Port: q.Port, Datacenter: q.Datacenter, Withdrawn: q.Withdrawn, Tag: q.Tag}
}

// ResolveRecord is Resolve with the resolver's own types.
func (c *Client) ResolveRecord(ctx context.Context, query names.Query) (names.Answer, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	resolver, err := c.StartResolver(ctx)
	if err != nil {
		return names.Answer{}, lookup.DescribeStartFailure(err)
	}
	answer, err := resolver.Resolve(ctx, query)
	return answer, c.addClosure(err)
}
