package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

// makeEndpoints returns endpoints of web in datacenter, with the numbers from first to last.
func makeEndpoints(datacenter string, first, last int) (endpoints []schema.Endpoint) {
	for number := first; number <= last; number++ {
		name := schema.InstanceName{Service: "web", Instance: fmt.Sprint(datacenter, "-", number)}
		endpoints = append(endpoints, schema.Endpoint{InstanceName: name, Address: fmt.Sprintf("192.0.2.%s:%d", datacenter[1:], number), Datacenter: datacenter})
	}
	return endpoints
}

type watchResult struct {
	client.Answer
	err error
}

// startWatch returns the results of a watch of a client in r1. It fails the test for an answer with a repeated endpoint or a local one after a remote one.
func startWatch(ctx context.Context, t *testing.T, c *client.Client, query client.Query) (waitForResult func(description string, isExpected func(watchResult) bool) watchResult) {
	ctx, cancel := context.WithCancel(ctx)
	results, ended := make(chan watchResult, 100), make(chan error)
	go func() {
		ended <- c.Watch(ctx, query, func(answer client.Answer, err error) { results <- watchResult{answer, err} })
	}()
	t.Cleanup(func() {
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("Watch returned %v, expected the cancellation", err)
		}
	})
	return func(description string, isExpected func(watchResult) bool) watchResult {
		t.Helper()
		for {
			select {
			case <-ctx.Done():
				t.Fatalf("timeout while waiting for %s", description)
			case result := <-results:
				for index, endpoint := range result.Endpoints {
					if slices.Index(result.Endpoints, endpoint) != index || endpoint.Datacenter == "r1" && index >= result.countLocal() {
						t.Fatalf("the endpoints are %v, expected each once and the local ones first", result.Endpoints)
					}
				}
				if isExpected(result) {
					return result
				}
			}
		}
	}
}

// countLocal counts the local endpoints at the front.
func (r watchResult) countLocal() int {
	if index := slices.IndexFunc(r.Endpoints, func(endpoint schema.Endpoint) bool { return endpoint.Datacenter != "r1" }); index >= 0 {
		return index
	}
	return len(r.Endpoints)
}

func TestFirstAnswerOfAWatchHasTheLocalEndpointsFirst(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ localCount, remoteCount, minLocalCount int }{{10, 900, 10}, {1, 900, 1}, {0, 900, 0}, {300, 900, 32}, {40, 9, 40}, {5, 5, 5}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			ctx, cluster := startCluster(t)
			cluster.AddLargeService(slices.Concat(makeEndpoints("r1", 1, test.localCount), makeEndpoints("r2", 1, test.remoteCount)))
			for _, allowStale := range []bool{false, true} {
				first := startWatch(ctx, t, newClient(t, cluster), client.Query{Service: "web", AllowStale: allowStale})("an answer", func(result watchResult) bool { return !result.Stale })
				if first.err != nil || first.countLocal() < test.minLocalCount || test.remoteCount == 900 && first.countLocal() == len(first.Endpoints) {
					t.Errorf("%d of %d endpoints are local with error %v, expected at least %d and remote ones", first.countLocal(), len(first.Endpoints), first.err, test.minLocalCount)
				}
			}
		})
	}
}

func TestWatchOfAPortOrAnAliasHasTheLocalEndpointsFirst(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.AddLargeService(slices.Concat(makeEndpoints("r1", 1, 10), makeEndpoints("r2", 1, 900)),
		nametrie.Section{Kind: nametrie.Port, Label: "grpc"}, nametrie.Section{Kind: nametrie.Alias, Label: "wiki"})
	for _, query := range []client.Query{{Service: "web", Port: "grpc"}, {Service: "@wiki"}} {
		first := startWatch(ctx, t, newClient(t, cluster), query)("an answer", func(watchResult) bool { return true })
		if first.err != nil || first.countLocal() != 10 || len(first.Endpoints) == 10 {
			t.Errorf("%+v: %d of %d endpoints are local with error %v, expected 10 and remote ones", query, first.countLocal(), len(first.Endpoints), first.err)
		}
	}
}

func TestWatchFollowsTheLocalEndpointsOfAGrowingService(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.AddLargeService(makeEndpoints("r1", 1, 2))
	waitForResult := startWatch(ctx, t, newClient(t, cluster), client.Query{Service: "web"})
	waitForResult("the small service", func(result watchResult) bool { return result.Complete && result.countLocal() == 2 })
	cluster.AddLargeService(makeEndpoints("r2", 1, 900))
	if large := waitForResult("the large service", func(result watchResult) bool { return result.err == nil && !result.Complete }); large.countLocal() != 2 {
		t.Errorf("%d endpoints are local, expected 2", large.countLocal())
	}
	cluster.AddLargeService(makeEndpoints("r1", 3, 3))
	waitForResult("the new local endpoint", func(result watchResult) bool { return result.countLocal() == 3 })

	cluster.SetFault(func(call mockcluster.Call) { call.Reply(mockcluster.Refuse(schema.Unavailable, "no quorum")) }, allMembers...)
	waitForResult("ErrNotFresh", func(result watchResult) bool { return errors.Is(result.err, client.ErrNotFresh) })
	cluster.SetFault(nil, allMembers...)
	waitForResult("the end of the outage", func(result watchResult) bool { return result.countLocal() == 3 })
}

func TestCloseEndsTheWatchOfALargeService(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.AddLargeService(makeEndpoints("r2", 1, 900))
	c := newClient(t, cluster)
	if err := c.Watch(ctx, client.Query{Service: "web"}, func(client.Answer, error) { go c.Close() }); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Watch returned %v, expected ErrClosed", err)
	}
}
