package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestLookupGivesSubsetOrAll(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	const instanceCount = 100
	for i := range instanceCount {
		_, err := c.Register(ctx, schema.InstanceName{Service: "web", Instance: fmt.Sprint(i)}, fmt.Sprintf("192.0.2.1:%d", i+1))
		testutil.RequireNoError(t, err)
	}
	if _, err := c.ResolveCached(client.Query{Service: "web"}); !errors.Is(err, client.ErrNotCached) {
		t.Errorf("error before the first lookup is %v, expected ErrNotCached", err)
	}
	if subset, err := c.Lookup(ctx, "web"); err != nil || subset.Complete || len(subset.Endpoints) == 0 || subset.TTL <= 0 {
		t.Errorf("Lookup gives %+v and %v, expected a fresh subset", subset, err)
	}
	if all, err := c.LookupAll(ctx, "web"); err != nil || !all.Complete || len(all.Endpoints) != instanceCount {
		t.Errorf("LookupAll gives %d endpoints and %v, expected %d", len(all.Endpoints), err, instanceCount)
	}
	if _, err := c.Dial(ctx, "absent"); !errors.Is(err, client.ErrNoEndpoints) {
		t.Errorf("error is %v, expected ErrNoEndpoints", err)
	}
	if _, err := c.Lookup(ctx, "not a name"); !errors.Is(err, client.ErrInvalidName) {
		t.Errorf("error is %v, expected ErrInvalidName", err)
	}
}

func TestWatchFollowsChangesAndTheLossOfQuorum(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := c.Watch(watchCtx, client.Query{Service: "web"}, func(answer client.Answer, err error) {
		switch {
		case errors.Is(err, client.ErrNotFresh):
			cancel()
		case len(answer.Endpoints) == 0:
			cluster.Move(1)
			_, err := c.Register(ctx, webInstance, "192.0.2.1:80")
			testutil.RequireNoError(t, err)
		default:
			cluster.Stop(1)
			cluster.Stop(2)
			cluster.Stop(3)
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("Watch returned %v, expected a refusal after the loss of quorum", err)
	}
	if _, err := c.Lookup(ctx, "web"); !errors.Is(err, client.ErrNotFresh) {
		t.Errorf("error is %v, expected ErrNotFresh", err)
	}
	answer, err := newClient(t, cluster).Resolve(ctx, client.Query{Service: "web", AllowStale: true})
	if err != nil || !answer.Stale || len(answer.Endpoints) != 1 {
		t.Errorf("stale read gives %+v and %v, expected one stale endpoint", answer, err)
	}
}

func TestMirrorAnswersEveryFirstLookupFromMemory(t *testing.T) {
	ctx, cluster := startCluster(t)
	registrar, mirror := newClient(t, cluster), newClient(t, cluster, func(config *client.Config) { config.MirrorNames = true })
	for _, address := range []string{"192.0.2.1:80", "192.0.2.2:80"} {
		_, err := registrar.Register(ctx, webInstance, address)
		testutil.RequireNoError(t, err)
		for _, query := range []client.Query{{Service: "web"}, {Service: "web", All: true}, {Service: "web", Instance: "a"}} {
			for {
				answer, err := mirror.ResolveCached(query)
				if len(answer.Endpoints) == 1 && answer.Endpoints[0].Address == address {
					break
				}
				if ctx.Err() != nil {
					t.Fatalf("%+v gives %+v and %v, expected %s", query, answer, err, address)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

func TestResolveOnceLeavesOnlyUsedNamesCached(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	for _, service := range []string{"used", "unused"} {
		for i := range 4 {
			_, err := c.Register(ctx, schema.InstanceName{Service: service, Instance: fmt.Sprint(i)}, "192.0.2.1:80")
			testutil.RequireNoError(t, err)
		}
	}
	_, err := c.Lookup(ctx, "used")
	testutil.RequireNoError(t, err)
	resolver, err := c.GetInner().StartResolver(ctx)
	testutil.RequireNoError(t, err)
	expectedCount := resolver.Status().CachedNames
	for _, service := range []string{"used", "unused"} {
		if answer, err := resolver.ResolveOnce(ctx, names.Query{Service: service}); err != nil || len(answer.Endpoints) != 4 {
			t.Fatalf("%s gives %+v and %v, expected 4 endpoints", service, answer, err)
		}
	}
	for resolver.Status().CachedNames > expectedCount {
		testutil.RequireNoError(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	_, err = c.ResolveCached(client.Query{Service: "used"})
	testutil.RequireNoError(t, err)
}

// Each replica must supply its new key, and any recovery before it, while it is still unauthenticated.
func TestFirstLookupSucceedsAfterEveryKeyHasRotated(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	for _, id := range allMembers {
		cluster.RotateKey(id)
	}
	_, err := c.Lookup(ctx, "web")
	testutil.RequireNoError(t, err)
}
