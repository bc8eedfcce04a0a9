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

// FindForeignEndpoint returns the address under which name is a member of its service, unless this process holds name. It sees
// every change that has committed before the call, and waits while there is no quorum.
func (c *Client) FindForeignEndpoint(ctx context.Context, name schema.InstanceName) (string, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	// Without the listing, an endpoint may be that of this process's predecessor.
	for needsListing := false; ; {
		var isHeld, hasListing bool
		if err := c.RunOnLoop(func() { isHeld, hasListing = c.core.Endpoints.Holds(name), c.core.Endpoints.HasListing() }); err != nil || isHeld {
			return "", err
		}
		if hasListing || !needsListing {
			address, err := c.findLatestAddress(ctx, name)
			if !errors.Is(err, ErrNotFresh) && (address == "" || hasListing) {
				return address, c.addClosure(err)
			}
			needsListing = address != ""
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
