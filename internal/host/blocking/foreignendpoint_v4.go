package blocking

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// listingVersion is the first state version in which a process can tell its predecessor's endpoints from those of others.
const listingVersion = 4

// FindForeignEndpoint replaces the condition of NewExclusiveIdentity under state version 4, and otherwise returns "". It returns
// the address under which name is a member of its service, unless this process holds name. It follows CheckInherited, sees
// every change that has committed before the call, and waits while there is no quorum.
func (c *Client) FindForeignEndpoint(ctx context.Context, name schema.InstanceName) (string, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	for {
		var skipsLookup bool
		err := c.RunOnLoop(func() {
			skipsLookup = c.core.Endpoints.Holds(name) || c.Head() != nil && c.core.Endpoints.HasExclusiveIssues()
		})
		if err != nil || skipsLookup {
			return "", err
		}
		if address, err := c.findLatestAddress(ctx, name); !errors.Is(err, ErrNotFresh) {
			return address, c.addClosure(err)
		}
		select {
		case <-ctx.Done():
			return "", context.Cause(ctx)
		case <-time.After(lookupPollInterval):
		}
	}
}

// findLatestAddress returns "" for an instance without an endpoint, or whose endpoint is withdrawn.
func (c *Client) findLatestAddress(ctx context.Context, name schema.InstanceName) (string, error) {
	resolver, err := c.StartResolver(ctx)
	if err != nil {
		return "", err
	}
	answer, err := resolver.ResolveLatest(ctx, ConvertQuery(Query{Service: name.Service, Instance: name.Instance}))
	if err != nil || len(answer.Endpoints) == 0 || answer.Head.Seal.StateVersion < listingVersion {
		return "", err
	}
	withdrawn, err := c.Resolve(ctx, Query{Service: name.Service, All: true, Withdrawn: true})
	if err != nil || slices.ContainsFunc(withdrawn.Endpoints, func(endpoint schema.Endpoint) bool { return endpoint.InstanceName == name }) {
		return "", err
	}
	return answer.Endpoints[0].Address, nil
}
