package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// Watch calls callback, on the calling goroutine, with the answer to query and then with each
// change, including ErrNotFresh. A slow callback misses intermediate answers. Watch returns when
// ctx ends or the client is closed.
//
// The endpoints in the client's datacenter come first. If query selects a large service, a port of one or a large alias, they are
// a subset of that datacenter's, as for Dial, and the others are the remote ones of Resolve. Such a watch counts twice towards ErrOverloaded.
func (c *Client) Watch(ctx context.Context, query Query, callback func(Answer, error)) error {
	// Nothing is local to a datacenter that is not a label.
	mayHaveLocalSubset := !query.All && schema.ValidateLabel("datacenter", c.inner.GetConfig().Datacenter) == nil
	small, endSmall := context.WithCancel(ctx)
	defer endSmall()
	isLarge := false
	err := c.inner.Watch(small, blocking.Query(query), func(answer blocking.Answer, err error) {
		isLarge = isLarge || err == nil && !answer.Complete && mayHaveLocalSubset && query.convert().HasLocalSections(answer.Head)
		if isLarge {
			endSmall()
			return
		}
		answer.Endpoints = c.sortLocalFirst(slices.Clone(answer.Endpoints))
		callback(Answer(answer), err)
	})
	if isLarge {
		return c.watchLargeService(ctx, query, callback)
	}
	return err
}

func (q Query) convert() names.Query { return blocking.ConvertQuery(blocking.Query(q)) }

// watchLargeService follows the service's subset and its endpoints in the client's datacenter. It also serves if the service becomes small.
func (c *Client) watchLargeService(ctx context.Context, query Query, callback func(Answer, error)) error {
	resolver, err := c.inner.StartResolver(ctx)
	if err != nil {
		return err
	}
	localQuery := query
	localQuery.Datacenter = c.inner.GetConfig().Datacenter
	var watches sync.WaitGroup
	defer watches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A watch only announces a change, or its error. The answers are read again, so that both have one head.
	changes, failures := make(chan error), make(chan error, 2)
	for _, watched := range []Query{query, localQuery} {
		watches.Go(func() {
			failures <- c.inner.Watch(ctx, blocking.Query(watched), func(_ blocking.Answer, err error) {
				select {
				case changes <- err:
				case <-ctx.Done():
				}
			})
		})
	}
	var previous Answer
	var previousErr error
	for {
		var watchErr error
		select {
		case err := <-failures:
			return err
		case watchErr = <-changes:
		}
		answer, err := c.mergeSubsets(resolver.Lookup, query, localQuery)
		if errors.Is(err, ErrNotCached) || errors.Is(err, ErrOverloaded) { // A watch announces the end of the sync, or of the freshness.
			if err = watchErr; err == nil {
				continue
			}
		}
		if err != nil && previousErr == nil || err == nil && !answer.isSame(previous) {
			callback(answer, err)
		}
		previous, previousErr = answer, err
	}
}

// mergeSubsets returns the endpoints of localQuery, and then the remote ones of query.
func (c *Client) mergeSubsets(lookup names.LookupFunc, query, localQuery Query) (Answer, error) {
	whole, err := lookup(query.convert())
	if err != nil {
		return Answer{}, err
	}
	var endpoints []schema.Endpoint
	if !whole.Complete {
		switch sameHead, local, err := lookup.LookUpBoth(query.convert(), localQuery.convert()); {
		case err == nil:
			whole, endpoints = sameHead, slices.Clone(local.Endpoints)
		case !whole.Stale: // Without a quorum, remote endpoints are better than none.
			return Answer{}, err
		}
	}
	hasLocalSubset := len(endpoints) > 0
	for _, endpoint := range whole.Endpoints {
		if !hasLocalSubset || endpoint.Datacenter != localQuery.Datacenter {
			endpoints = append(endpoints, endpoint)
		}
	}
	return Answer{Endpoints: c.sortLocalFirst(endpoints), Complete: whole.Complete, Head: whole.Head, TTL: whole.TTL, Stale: whole.Stale}, nil
}

// isSame ignores the head and the TTL. The zero Answer equals no other.
func (a Answer) isSame(other Answer) bool {
	return other.Head != nil && a.Complete == other.Complete && a.Stale == other.Stale && slices.Equal(a.Endpoints, other.Endpoints)
}
