package names_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// A slowClient delays each sync by *delay, and counts the attempts per member.
type slowClient struct {
	*namestest.Client
	fixture       *fixture
	delay         *time.Duration
	attemptCounts map[schema.MemberID]int
}

func (c *slowClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	c.attemptCounts[member]++
	c.fixture.clock.After(*c.delay, func() { c.Client.Sync(member, payload, reply) })
}

func TestOverloadBoundsAttemptsAndRecovers(t *testing.T) {
	const overloadDuration, maxAttemptCount = 2 * time.Minute, 75
	for _, overloadDelay := range []time.Duration{3500 * time.Millisecond, 7 * time.Second} {
		f, delay := newFixture(t, names.ResolverConfig{}), overloadDelay
		var clients []*slowClient
		var resolvers []*names.Resolver
		for i := range byte(20) {
			_, base := f.NewResolver(names.ResolverConfig{})
			client := &slowClient{base, f, &delay, map[schema.MemberID]int{}}
			base.Tier = names.NewTier(client)
			resolver, err := names.NewResolver(names.ResolverConfig{Scheduler: f.clock, Cluster: client, Random: rand.NewChaCha8([32]byte{i, 1}), Continuous: true})
			if err != nil {
				t.Fatal(err)
			}
			clients, resolvers = append(clients, client), append(resolvers, resolver)
		}
		f.clock.RunFor(overloadDuration)
		for _, client := range clients {
			attemptCount := 0
			for _, count := range client.attemptCounts {
				attemptCount += count
			}
			if len(client.attemptCounts) > 3 || attemptCount > maxAttemptCount {
				t.Fatalf("delay %v: attempts per member are %v, expected at most %d on 3 members", overloadDelay, client.attemptCounts, maxAttemptCount)
			}
		}
		isStale := func(resolver *names.Resolver) bool { return resolver.Status().TTL == 0 }
		delay = 0
		if f.clock.RunFor(overloadDelay + time.Second); slices.ContainsFunc(resolvers, isStale) {
			t.Fatalf("delay %v: a resolver is stale 1 s after the last slow reply", overloadDelay)
		}
		f.setDown(true, 1, 2)
		if f.clock.RunUntil(10*time.Second, func() bool { return slices.ContainsFunc(resolvers, isStale) }) {
			t.Fatalf("delay %v: a resolver is stale with two silent replicas after the overload", overloadDelay)
		}
	}
}

func TestCongestedReplicasServeTheResolversOfSilentOnes(t *testing.T) {
	for seed := range byte(20) {
		f := newFixture(t, names.ResolverConfig{})
		resolver, _ := f.NewResolver(names.ResolverConfig{Continuous: true})
		for _, replica := range f.Replicas {
			replica.IsCongested = true
		}
		f.clock.RunFor(2*time.Second + time.Duration(seed)*100*time.Millisecond)
		f.setDown(true, 1, 2)
		if f.clock.RunUntil(10*time.Second, func() bool { return resolver.Status().TTL == 0 }) {
			t.Fatalf("seed %d: resolver is stale at %v", seed, f.clock.Now())
		}
	}
}

func TestLargeDeltasShareRounds(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	query, endpoints := names.Query{Service: "large", All: true}, namestest.MakeEndpoints("large", 500)
	sched.Every(f.clock, 100*time.Millisecond, func() {
		for i := range endpoints {
			endpoints[i].Address = fmt.Sprintf("name-that-is-not-packed.example:%d", f.Log.Head.Size)
		}
		f.Commit(endpoints...)
	})
	for i := range byte(16) {
		resolver, _ := f.NewResolver(names.ResolverConfig{Random: rand.NewChaCha8([32]byte{i, 2})})
		resolver.Resolve(query, func(names.Answer, error) {})
		f.resolver = resolver
		f.clock.RunFor(50 * time.Millisecond)
	}
	f.clock.RunFor(3 * time.Second)
	before := f.Replicas[0].Server.Stats()
	f.Replicas[0].AlterReply = func(reply *names.SyncReply) {
		if len(reply.Delta) <= 16<<10 {
			t.Errorf("a delta has %d bytes, expected over 16 KiB", len(reply.Delta))
		}
	}
	f.requireNoRefusal(query, 4*time.Second)
	f.Replicas[0].AlterReply = nil
	// Each cohort of 100 ms has exactly one round, which the two resolvers that fall into it share.
	if after := f.Replicas[0].Server.Stats(); after.Rounds-before.Rounds != 40 || after.Syncs-before.Syncs != 80 {
		t.Errorf("%d syncs took %d rounds in 4 s, expected 80 in 40", after.Syncs-before.Syncs, after.Rounds-before.Rounds)
	}
}

func TestMissesKeepTheHeadAtALoadedServer(t *testing.T) {
	for name, addLoad := range map[string]func(*fixture){
		"congested link": func(f *fixture) { f.Replicas[0].IsCongested = true },
		"burst of misses": func(f *fixture) {
			for range 300 {
				request := &names.SyncRequest{Held: new(names.HeldSelection)}
				f.Replicas[0].Server.NewSession().HandleSync(wire.Marshal(request), func([]byte, *schema.Refusal) {})
			}
		},
	} {
		f := newFixture(t, names.ResolverConfig{})
		head := f.requireCurrent("db").Head
		f.Commit(namestest.MakeEndpoints("other", 1)...)
		addLoad(f)
		if answer := f.requireCurrent("web"); answer.Head != head || f.Log.Head.Size == head.Size {
			t.Errorf("%s: answer has a head of size %d, expected the resolver's %d, below the latest %d", name, answer.Head.Size, head.Size, f.Log.Head.Size)
		}
	}
}

// A narrowbandClient delays each reply by *byteDelay for each of its bytes.
type narrowbandClient struct {
	*namestest.Client
	fixture   *fixture
	byteDelay *time.Duration
}

func (c *narrowbandClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	c.Client.Sync(member, payload, func(payload []byte, err error) {
		c.fixture.clock.After(*c.byteDelay*time.Duration(len(payload)), func() { reply(payload, err) })
	})
}

func TestCongestionShedsNamesAndKeepsTheBusiestFresh(t *testing.T) {
	const serviceCount = 40
	f, byteDelay := newFixture(t, names.ResolverConfig{}), time.Duration(0)
	f.client.Tier = names.NewTier(&narrowbandClient{f.client, f, &byteDelay})
	endpoints := namestest.MakeServices(serviceCount, 5)
	lookupCount, refusalCount := 0, 0
	sched.Every(f.clock, 200*time.Millisecond, func() {
		for i := range endpoints {
			endpoints[i].Address = fmt.Sprintf("name-that-is-not-packed.example:%d", f.Log.Head.Size)
		}
		f.Commit(endpoints...)
		lookupCount++
		f.resolver.Resolve(names.Query{Service: fmt.Sprint("s", lookupCount%serviceCount)}, func(_ names.Answer, err error) {
			if err != nil {
				refusalCount++
			}
		})
	})
	f.requireCurrent("web")
	// At the last delay, a delta of all the services takes about 8 s.
	for ; byteDelay < 500*time.Microsecond; byteDelay += 10 * time.Microsecond {
		f.requireNoRefusal(names.Query{Service: "web", All: true}, time.Second)
	}
	if cached := f.resolver.Status().CachedNames; cached >= serviceCount {
		t.Errorf("%d names are cached during the congestion, expected fewer than %d", cached, serviceCount)
	}
	byteDelay = 0
	f.clock.RunFor(15 * time.Second)
	refusalCount = 0
	if f.clock.RunFor(10 * time.Second); refusalCount > 0 || f.resolver.Status().CachedNames < serviceCount {
		t.Errorf("%d refusals and %d cached names after the congestion, expected 0 and at least %d", refusalCount, f.resolver.Status().CachedNames, serviceCount)
	}
}
