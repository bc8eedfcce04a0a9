package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const (
	// endpointDialTimeout bounds the dial of each endpoint but the last.
	endpointDialTimeout = 2 * time.Second
	maxDialedEndpoints  = 8
	// maxFallbackEndpoints bounds the additional attempts at remote endpoints of a large service.
	maxFallbackEndpoints = 4
)

// ErrNoEndpoints reports a dial of a service that is proven to have no endpoint.
var ErrNoEndpoints = errors.New("service has no registered endpoint")

// Dial opens a TCP connection to an instance of service. It tries up to 8 fresh endpoints in the
// order of OrderEndpoints. If those are drawn from the local subset of a large service, it then tries up to 4 remote ones.
func (c *Client) Dial(ctx context.Context, service string) (net.Conn, error) {
	return c.dialService(ctx, service, c.inner.GetConfig().DialContext)
}

// DialContext is Dial for http.Transport. The address is a service or its DNS name, with
// or without a port. The port that the instance has registered replaces any other.
func (c *Client) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if !strings.HasPrefix(network, "tcp") {
		return nil, invalid.Errorf("network is %q, expected tcp", network)
	}
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	if err := c.inner.EnsureChain(ctx); err != nil {
		return nil, err
	}
	name := strings.ToLower(strings.TrimSuffix(address, "."))
	if domain := c.Chain().Genesis().Domain; strings.HasSuffix(name, "."+domain) && schema.ValidateService(name) != nil { // A namespace may equal the domain.
		service := schema.SplitDNSName(domain, name).Service
		if schema.ServiceDNSName(domain, service) != name {
			return nil, invalid.Errorf("%q is not the DNS name of a service", name)
		}
		name = service
	}
	return c.Dial(ctx, name)
}

// OrderEndpoints returns a copy of endpoints in random order, with the client's datacenter first.
func (c *Client) OrderEndpoints(endpoints []schema.Endpoint) []schema.Endpoint {
	endpoints = slices.Clone(endpoints)
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return c.sortLocalFirst(endpoints)
}

// sortLocalFirst moves those of the client's datacenter to the front of endpoints, keeps the order otherwise, and returns endpoints.
func (c *Client) sortLocalFirst(endpoints []schema.Endpoint) []schema.Endpoint {
	datacenter := c.inner.GetConfig().Datacenter
	getRank := func(endpoint schema.Endpoint) int {
		if endpoint.Datacenter == datacenter {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(endpoints, func(a, b schema.Endpoint) int { return getRank(a) - getRank(b) })
	return endpoints
}

// lookUpNearby is Lookup, except that the subset of a large service is drawn from the client's datacenter.
// fallback has the remote endpoints of Lookup that nearby omits.
func (c *Client) lookUpNearby(ctx context.Context, service string) (nearby, fallback []schema.Endpoint, err error) {
	answer, err := c.Lookup(ctx, service)
	// No endpoint is in a datacenter that is not a label.
	if err != nil || answer.Complete || schema.ValidateLabel("datacenter", c.inner.GetConfig().Datacenter) != nil {
		return answer.Endpoints, nil, err
	}
	lookup := names.LookupFunc(func(query names.Query) (names.Answer, error) { return c.inner.ResolveRecord(ctx, query) })
	nearby, _, err = lookup.LookUpNearby(names.Query{Service: service}, c.inner.GetConfig().Datacenter)
	if err != nil {
		return nil, nil, err
	}
	// LookUpNearby omits the remote endpoints if there are many local ones, all of which may be unreachable.
	fallback = slices.DeleteFunc(slices.Clone(answer.Endpoints), func(endpoint schema.Endpoint) bool {
		return endpoint.Datacenter == c.inner.GetConfig().Datacenter || slices.Contains(nearby, endpoint)
	})
	return nearby, fallback, nil
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func (c *Client) dialService(ctx context.Context, service string, dial dialFunc) (net.Conn, error) {
	if err := schema.ValidateService(service); err != nil {
		return nil, err
	}
	endpoints, fallback, err := c.lookUpNearby(ctx, service)
	if err == nil && len(endpoints) == 0 {
		err = ErrNoEndpoints
	}
	endpoints = c.OrderEndpoints(endpoints)
	if excess := len(endpoints) - maxDialedEndpoints; excess > 0 {
		// The last endpoints stay, so that a failed datacenter does not take all the attempts.
		endpoints = slices.Delete(endpoints, maxDialedEndpoints/2, maxDialedEndpoints/2+excess)
	}
	if len(endpoints) > 0 { // Otherwise a later answer than that of fallback has proven the service empty.
		endpoints = append(endpoints, c.OrderEndpoints(fallback)[:min(len(fallback), maxFallbackEndpoints)]...)
	}
	for i := 0; i < len(endpoints) && ctx.Err() == nil; i++ {
		dialCtx, cancel := ctx, context.CancelFunc(func() {})
		if i < len(endpoints)-1 {
			dialCtx, cancel = context.WithTimeout(ctx, endpointDialTimeout)
		}
		conn, dialErr := dial(dialCtx, "tcp", endpoints[i].Address)
		cancel()
		if dialErr == nil {
			return conn, nil
		}
		err = errors.Join(err, dialErr)
	}
	return nil, fmt.Errorf("dial service %s: %w", service, cmp.Or(err, ctx.Err()))
}
