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

// FindForeignEndpoint returns the address under which name is a member of its service, unless this process holds name. It returns
// "" on the word of a fresh lookup, and an address only if the log had it at the call. It waits while there is no quorum.
// ReleasedAddress, unless empty, is one that this process has released so recently that a fresh lookup may still show it.
func (c *Client) FindForeignEndpoint(ctx context.Context, name schema.InstanceName, releasedAddress string) (string, error) {
	var latest *schema.Head
	for {
		var isHeld, hasListing bool
		if err := c.RunOnLoop(func() { isHeld, hasListing = c.core.Endpoints.Holds(name), c.core.Endpoints.HasListing() }); err != nil || isHeld {
			return "", err
		}
		answer, err := c.awaitFirstAnswer(ctx, Query{Service: name.Service, Instance: name.Instance})
		switch {
		case err != nil:
		case len(answer.Endpoints) == 0 || answer.Endpoints[0].Address == releasedAddress || answer.Head.Seal.StateVersion < listingVersion:
			return "", nil
		case latest == nil:
			latest, err = c.GetHead(ctx)
		case hasListing && answer.Head.Size >= latest.Size:
			var withdrawn Answer
			if withdrawn, err = c.Resolve(ctx, Query{Service: name.Service, All: true, Withdrawn: true}); err != nil {
				break
			}
			if slices.ContainsFunc(withdrawn.Endpoints, func(endpoint schema.Endpoint) bool { return endpoint.InstanceName == name }) {
				return "", nil
			}
			return answer.Endpoints[0].Address, nil
		}
		if err != nil && !errors.Is(err, ErrNotFresh) {
			return "", err
		}
		select {
		case <-ctx.Done():
			return "", context.Cause(ctx)
		case <-time.After(lookupPollInterval):
		}
	}
}

// awaitFirstAnswer uses a watch, which syncs for an uncached name. Resolve could derive its absence from the previous sync.
func (c *Client) awaitFirstAnswer(ctx context.Context, query Query) (answer Answer, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasResult := false
	watchErr := c.Watch(ctx, query, func(first Answer, firstErr error) {
		answer, err, hasResult = first, firstErr, true
		cancel()
	})
	if !hasResult {
		return Answer{}, watchErr
	}
	return answer, err
}
