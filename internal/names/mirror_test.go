package names_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// startChurn commits a batch that adds a service every 30 ms.
func (f *fixture) startChurn() {
	sched.Every(f.clock, 30*time.Millisecond, func() { f.Commit(namestest.MakeEndpoints(fmt.Sprint("other", f.Log.Head.Size), 5)...) })
}

func (f *fixture) requireReady(relay *namestest.Relay, timeout time.Duration) {
	f.Helper()
	if !f.clock.RunUntil(timeout, func() bool { return relay.Status().TTL > 0 }) {
		f.Fatalf("relay has status %+v after %v, expected a fresh mirror", relay.Status(), timeout)
	}
}

// One delta has room for 2^19 leaves.
func TestRelayMirrorsMoreNamesThanOneReplyHolds(t *testing.T) {
	testutil.SkipIfShort(t, "it builds two tries of 560,000 names")
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeServices(20_000, 28)...)
	f.startChurn()
	relay := f.NewRelay()
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relay)
	f.client.IsPartitioned = true
	f.requireReady(relay, 2*time.Second)
	f.requireCurrent("s19999")
	f.requireCurrent("web")
	f.requireChanges(1)
}

func TestMirrorFillsPastTwoLiars(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeServices(5*delta.PageSize/20, 10)...)
	f.startChurn()
	for index, replica := range f.Replicas[:2] {
		replyCount := 0
		replica.AlterReply = func(reply *names.SyncReply) {
			if replyCount++; replyCount > 1 { // Each liar supplies one page.
				reply.Delta[len(reply.Delta)/2+index]++
			}
		}
	}
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{Mirror: true})
	f.requireCurrent("web")
	f.client.IsPartitioned = true
	for service := range 5 * delta.PageSize / 20 {
		if answer, err := f.resolver.Lookup(names.Query{Service: fmt.Sprint("s", service)}); err != nil || len(answer.Endpoints) != 10 {
			t.Fatalf("service %d gives %+v and %v, expected 10 endpoints", service, answer.Record, err)
		}
	}
}

func TestMirrorStartsAgainOnlyIfACorrectReplicaCannotContinueIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeServices(delta.PageSize/8, 10)...)
	f.startChurn()
	relay := f.NewRelay()
	mirror, _ := f.NewResolver(names.ResolverConfig{Mirror: true}, relay)
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relay)
	f.clock.RunFor(time.Second)
	f.requireCurrent("web")
	filledLength := relay.Upstream.ReplyLength
	for _, replica := range f.Replicas[:2] {
		replica.AlterRequest = func(request *names.SyncRequest) { request.NameRoot[0]++ }
	}
	if f.requireChanges(1); relay.Upstream.ReplyLength > filledLength*3/2 {
		t.Errorf("relay has received %d bytes, expected no second fill of %d", relay.Upstream.ReplyLength, filledLength)
	}

	relay.Upstream.IsPartitioned, relay.Down = true, true
	f.clock.RunFor(4 * names.MaxStaleness)
	relay.Upstream.IsPartitioned, relay.Down, f.client.IsPartitioned = false, false, true
	f.requireReady(relay, 2*names.MaxStaleness)
	f.clock.RunFor(3 * names.MaxStaleness)
	f.requireChanges(1)
	if answer, err := mirror.Lookup(allWebQuery); err != nil || len(answer.Endpoints) != 5 {
		t.Errorf("the agent's mirror gives %+v and %v, expected 5 endpoints", answer.Record, err)
	}
}

// The second relay has had none of the heads of the first, and takes over its resolvers without a proof from the replicas.
func TestResolversOfAFailedRelayGetOnlyChangesFromAnother(t *testing.T) {
	t.Parallel()
	f, relays := newRelayFixture(t, 2)
	f.Commit(namestest.MakeEndpoints("large", 500)...)
	f.startChurn()
	relays[1].RefusesConnections = true
	var resolvers []*names.Resolver
	for range 40 {
		resolver, client := f.NewResolver(names.ResolverConfig{}, relays...)
		_, _ = resolver.Watch(names.Query{Service: "large", All: true}, func(names.Answer, error) {})
		resolvers, client.IsPartitioned = append(resolvers, resolver), true
		f.clock.RunFor(37 * time.Millisecond)
	}
	f.clock.RunFor(time.Second)
	relays[0].RefusesConnections, relays[1].RefusesConnections = true, false
	f.clock.RunFor(2 * names.RefreshInterval)
	stats := relays[1].Stats()
	if stats.Syncs < uint64(len(resolvers)) || stats.ReplyBytes > 3000*stats.Syncs || relays[1].Upstream.FetchCount > 0 {
		t.Errorf("the second relay has the counters %+v after %d fetches, expected 40 small replies and no fetch", stats, relays[1].Upstream.FetchCount)
	}
}

// The liar supplies each page just before the hedge, under the head of its last nonce. It refuses a complete mirror as the
// correct replicas do once they have dropped that head.
func TestLiarCannotFillAMirrorUnderAHeadThatNoReplicaRetains(t *testing.T) {
	testutil.SkipIfShort(t, "it builds two tries of 420,000 names")
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeServices(13*delta.PageSize/32, 32)...)
	f.startChurn()
	liar, fillCount := f.Replicas[0], 0
	liar.AlterRequest = func(request *names.SyncRequest) {
		liar.Lagging = request.Nonce == nil
		f.PublishHead()
		switch {
		case !request.Mirror.NeedsPage:
			liar.ReplyDelay = 0
			request.NameRoot[0]++
		case request.Mirror.LastKey == nil:
			fillCount++
		default:
			liar.ReplyDelay = min(max(liar.ReplyDelay*4/3, 600*time.Millisecond), 1900*time.Millisecond)
		}
	}
	mirror, _ := f.NewResolver(names.ResolverConfig{Mirror: true})
	if !f.clock.RunUntil(time.Minute, func() bool { return mirror.Status().TTL > 0 }) || fillCount != 1 {
		t.Errorf("mirror has TTL %v after %d fills, expected a fresh one after 1", mirror.Status().TTL, fillCount)
	}
}
