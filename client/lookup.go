package client

import (
	"context"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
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

// A Query names a set of endpoints.
type Query struct {
	Service string
	// Instance, if not empty, selects that one instance.
	Instance string
	// All selects every endpoint. Otherwise a large service gives a random subset of about 32.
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
	// Tag selects the endpoints that have that tag, which must be a DNS label in lower case. It needs state version 4, and excludes Port and Withdrawn.
	Tag string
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
// That subset is drawn from all datacenters. Dial and Watch prefer the client's.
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
	answer, err := c.inner.Resolve(ctx, blocking.Query(query))
	return Answer(answer), err
}

// ResolveCached is Resolve without waiting. It returns ErrNotCached where Resolve would wait.
func (c *Client) ResolveCached(query Query) (Answer, error) {
	answer, err := c.inner.ResolveCached(blocking.Query(query))
	return Answer(answer), err
}

// StartResolver starts the resolver, as the first lookup would. It contacts a replica only if the
// client has no epoch chain.
func (c *Client) StartResolver(ctx context.Context) error {
	_, err := c.inner.StartResolver(ctx)
	return err
}
