package names_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

func TestStaleLookupNeedsOnlyALaggingReplica(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeEndpoints("other", 4)...)
	f.Replicas[6].Lagging = true
	f.Commit(makeRemoval("web", "i0"), makeRemoval("db", "i0"))
	f.requireCurrent("web")
	f.setDown(true, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(6 * time.Second)
	for service, expectedCount := range map[string]int{"db": 2, "other": 4, "web": 2, "absent": 0} {
		answer, err := f.resolve(names.Query{Service: service, All: true, AllowStale: true})
		if err != nil || !answer.Stale || len(answer.Endpoints) != expectedCount {
			t.Fatalf("%s gives %+v, %v, expected %d stale endpoints", service, answer.Record, err, expectedCount)
		}
	}
	if _, err := f.resolve(names.Query{Service: "db", All: true}); !errors.Is(err, names.ErrNotFresh) {
		t.Fatalf("error is %v, expected ErrNotFresh", err)
	}
	f.setDown(false, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(10 * time.Second)
	if answer, err := f.resolve(names.Query{Service: "db", All: true, AllowStale: true}); err != nil || answer.Stale || len(answer.Endpoints) != 1 {
		t.Fatalf("answer is %+v, %v, expected 1 fresh endpoint", answer, err)
	}
}

func TestStaleLookupAcceptsAnEarlierEpochUnlessARecoveryDroppedIt(t *testing.T) {
	for index := range 20 { // Each resolver draws other delays.
		f, isDropped := newFixture(t, names.ResolverConfig{}), index == 0
		for range index {
			f.NewResolver(names.ResolverConfig{})
		}
		f.Replicas[6].ReplyDelay = time.Second
		f.Replicas[6].Lagging = true
		f.Commit()
		f.Log.RotateKey(1)
		f.PublishHead()
		f.setDown(true, 1, 2, 3, 4, 5, 6)
		f.resolver, f.client = f.NewResolver(names.ResolverConfig{MayBeDropped: func(*schema.Head) bool { return isDropped }})
		if answer, err := f.resolve(names.Query{Service: "db", AllowStale: true}); (err != nil) != isDropped || answer.Stale == isDropped {
			t.Errorf("with isDropped %t the answer is %+v, %v", isDropped, answer, err)
		}
	}
}

// The instance is a member under the lagging replica's head, and absent under the resolver's.
func TestStalePairOfAnswersHasOneHead(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeEndpoints("other", 4)...)
	f.Replicas[6].Lagging = true
	f.Commit(makeRemoval("web", "i0"))
	f.requireCurrent("web")
	f.setDown(true, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(6 * time.Second)
	first, second, err := names.LookupFunc(f.resolve).LookUpBoth(names.Query{Service: "web", Instance: "i0", AllowStale: true}, names.Query{Service: "other", AllowStale: true})
	if err != nil {
		t.Fatal(err)
	}
	if first.Head.Size != second.Head.Size || len(first.Endpoints) != 1 || len(second.Endpoints) != 4 {
		t.Fatalf("%d and %d endpoints under heads %d and %d, expected 1 and 4 under one head", len(first.Endpoints), len(second.Endpoints), first.Head.Size, second.Head.Size)
	}
	cachedQuery, otherQuery := names.Query{Service: "web", All: true, AllowStale: true}, names.Query{Service: "other", AllowStale: true}
	f.setDown(true, 7)
	if _, _, err := names.LookupFunc(f.resolve).LookUpBoth(cachedQuery, otherQuery); !errors.Is(err, names.ErrNotFresh) {
		t.Fatalf("without a replica, records under two heads give error %v, expected ErrNotFresh", err)
	}
	f.setDown(false, 7)
	f.clock.RunFor(6 * time.Second)
	first, second, err = names.LookupFunc(f.resolve).LookUpBoth(cachedQuery, otherQuery)
	if err != nil || first.Head.Size != second.Head.Size || len(first.Endpoints) != 3 {
		t.Fatalf("a cached and an uncached record give %+v, %+v, %v, expected 3 endpoints and one head", first, second, err)
	}
	if answer, err := f.resolver.Lookup(cachedQuery); err != nil || len(answer.Endpoints) != 2 {
		t.Fatalf("the cached record is %+v, %v, expected the 2 endpoints under the resolver's head", answer, err)
	}
}

func TestStalePairThatTheCacheProvesNeedsNoReplica(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeEndpoints("other", 4)...)
	f.Replicas[6].Lagging = true
	f.Commit(makeRemoval("web", "i0"))
	f.requireCurrent("web")
	f.requireCurrent("db")
	f.setDown(true, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(6 * time.Second)
	lagging, err := f.resolve(names.Query{Service: "other", AllowStale: true})
	if err != nil {
		t.Fatal(err)
	}
	derived, cached, err := names.LookupFunc(f.resolver.Lookup).LookUpBoth(names.Query{Service: "web", Instance: "i0", AllowStale: true}, names.Query{Service: "db", All: true, AllowStale: true})
	if err != nil || len(derived.Endpoints) != 0 || derived.Head.Size != cached.Head.Size || cached.Head.Size <= lagging.Head.Size {
		t.Fatalf("the answers are %+v, %+v, %v, expected an absence and a record under the resolver's head", derived, cached, err)
	}
}

// A sync that starts at a relay, or at an unresponsive replica, continues after its timeout has refused the
// fresh lookups. The agent repeats those with AllowStale, and a DNS query has 4.5 s in total.
func TestStaleLookupDoesNotWaitForASyncThatHasTimedOut(t *testing.T) {
	const dnsQueryTimeout = 4500 * time.Millisecond
	for _, test := range []struct {
		relayCount               int
		hasHead, followsARefusal bool
	}{{0, false, true}, {1, false, true}, {1, false, false}, {1, true, true}, {1, true, false}} {
		f, _ := newRelayFixture(t, test.relayCount)
		f.Commit(namestest.MakeServices(20, 2)...)
		if test.hasHead {
			f.requireCurrent("web")
			f.clock.RunFor(11 * time.Minute) // The idle resolver stops syncing, as a paused one does.
		}
		f.setDown(true, 1, 2, 3)
		startedAt := f.clock.Now()
		if test.followsARefusal {
			if _, err := f.resolve(names.Query{Service: "db"}); !errors.Is(err, names.ErrNotFresh) {
				t.Fatalf("%+v: error is %v, expected ErrNotFresh", test, err)
			}
		}
		answer, err := f.resolve(names.Query{Service: "db", AllowStale: true})
		if elapsed := f.clock.Now() - startedAt; err != nil || len(answer.Endpoints) != 2 || elapsed >= dnsQueryTimeout {
			t.Errorf("%+v: the result after %v is %+v, %v, expected 2 endpoints within %v", test, elapsed, answer, err, dnsQueryTimeout)
		}
	}
}

func TestStaleLookupsDoNotAbortASlowSyncAfterUnresponsiveRelays(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	relays[0].Down = true
	for _, replica := range f.Replicas {
		replica.ReplyDelay = 2500 * time.Millisecond
	}
	f.clock.After(3500*time.Millisecond, func() {
		f.resolver.Resolve(names.Query{Service: "web", AllowStale: true}, func(names.Answer, error) {})
	})
	if answer, err := f.resolve(names.Query{Service: "db", AllowStale: true}); err != nil || answer.Stale {
		t.Errorf("the result is %+v, %v, expected a fresh answer", answer, err)
	}
}

// A relay that reaches no replica can confirm no key, so a stale lookup of an uncached name needs a replica.
func TestNewResolverBehindARelayNeedsOneReplicaForAStaleLookup(t *testing.T) {
	f, _ := newRelayFixture(t, 1)
	query := names.Query{Service: "db", AllowStale: true}
	f.setDown(true, 1, 2, 3, 4, 5, 6, 7)
	if _, err := f.resolve(query); !errors.Is(err, names.ErrNotFresh) {
		t.Errorf("without a replica the error is %v, expected ErrNotFresh", err)
	}
	f.setDown(false, 7)
	if answer, err := f.resolve(query); err != nil || !answer.Stale || len(answer.Endpoints) != 2 {
		t.Errorf("with one replica the result is %+v, %v, expected 2 stale endpoints", answer, err)
	}
}

// newFallbackFixture returns a fixture without a quorum, in which a sync that has timed out has started the fallback.
// It also returns one stale query for each of serviceCount uncached services.
func newFallbackFixture(t *testing.T, serviceCount int) (f *fixture, queries []names.Query) {
	f, _ = newRelayFixture(t, 1)
	endpoints := namestest.MakeServices(serviceCount, 2)
	f.Commit(endpoints...)
	for pair := range slices.Chunk(endpoints, 2) {
		queries = append(queries, names.Query{Service: pair[0].Service, AllowStale: true})
	}
	f.startFallback()
	return f, queries
}

func (f *fixture) startFallback() {
	f.requireCurrent("web")
	f.setDown(true, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(7 * time.Second)
	if _, err := f.resolve(names.Query{Service: "db", AllowStale: true}); err != nil || f.resolver.Status().CachedNames != 1 {
		f.Fatalf("error is %v and status is %+v, expected an answer that only the fallback caches", err, f.resolver.Status())
	}
}

// restoreQuorumForOneSync ends with every replica down.
func (f *fixture) restoreQuorumForOneSync() {
	f.Helper()
	f.setDown(false, 1, 2, 3, 4, 5, 6)
	if !f.clock.RunUntil(15*time.Second, func() bool { return f.resolver.Status().TTL > 0 }) {
		f.Fatal("the resolver is stale 15 s after the quorum has returned")
	}
	f.setDown(true, 1, 2, 3, 4, 5, 6, 7)
	f.clock.RunFor(10 * time.Second)
}

func TestShortQuorumKeepsTheNamesOfTheFallback(t *testing.T) {
	f, _ := newFallbackFixture(t, 1)
	f.restoreQuorumForOneSync()
	if answer, err := f.resolver.Lookup(names.Query{Service: "db", AllowStale: true}); err != nil || !answer.Stale || len(answer.Endpoints) != 2 {
		t.Errorf("service db gives %+v and %v, expected 2 stale endpoints", answer.Record, err)
	}
}

// The newer answer is derived from the service's record, which is then evicted.
func TestStaleAnswerNeverReturnsToAnInheritedRecord(t *testing.T) {
	f, _ := newFallbackFixture(t, 1)
	instance := names.Query{Service: "s0", Instance: "i0", AllowStale: true}
	if answer, err := f.resolve(instance); err != nil || len(answer.Endpoints) != 1 {
		t.Fatalf("the instance gives %+v and %v, expected its endpoint", answer.Record, err)
	}
	f.Commit(makeRemoval("s0", "i0"))
	f.restoreQuorumForOneSync()
	f.setDown(false, 7)
	if _, err := f.resolve(names.Query{Service: "s0", AllowStale: true}); err != nil {
		t.Fatal(err)
	}
	for range 24 {
		if answer, err := f.resolver.Lookup(instance); err == nil && len(answer.Endpoints) > 0 {
			t.Fatalf("the removed instance gives %v at %v", answer.Endpoints, f.clock.Now())
		}
		f.clock.RunFor(30 * time.Second)
	}
}

func TestNamesOfTheFallbackStayCachedAfterAFreshSync(t *testing.T) {
	f, queries := newFallbackFixture(t, 40)
	for _, query := range queries {
		if _, err := f.resolve(query); err != nil {
			t.Fatal(err)
		}
	}
	f.setDown(false, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(15 * time.Second)
	f.requireCurrent("web")
	f.setDown(true, 1, 2, 3, 4, 5, 6, 7)
	f.clock.RunFor(10 * time.Second)
	for _, query := range queries {
		if answer, err := f.resolver.Lookup(query); err != nil || !answer.Stale || len(answer.Endpoints) != 2 {
			t.Fatalf("%s gives %+v, %v, expected 2 stale endpoints", query.Service, answer, err)
		}
	}
}

// On a slow link, the view would expire during a refresh that adds many large services.
func TestRefreshInheritsABoundedEndpointCount(t *testing.T) {
	const serviceCount = 8
	for endpointCount, expectedAddedCount := range map[int]int{48: 2, 100: 1} {
		f, _ := newRelayFixture(t, 1)
		endpoints := namestest.MakeServices(serviceCount, endpointCount)
		f.Commit(endpoints...)
		f.startFallback()
		var queries []names.Query
		for service := range slices.Chunk(endpoints, endpointCount) {
			query := names.Query{Service: service[0].Service, All: true, AllowStale: true}
			if _, err := f.resolve(query); err != nil {
				t.Fatal(err)
			}
			queries = append(queries, query)
		}
		f.setDown(false, 1, 2, 3, 4, 5, 6)
		maxAddedCount := 0
		for range 200 {
			cachedCount := f.resolver.Status().CachedNames
			f.clock.RunFor(100 * time.Millisecond)
			maxAddedCount = max(maxAddedCount, f.resolver.Status().CachedNames-cachedCount)
		}
		if maxAddedCount != expectedAddedCount {
			t.Errorf("one refresh has added %d services with %d endpoints, expected %d", maxAddedCount, endpointCount, expectedAddedCount)
		}
		for _, query := range queries {
			if _, err := f.resolver.Lookup(query); err != nil {
				t.Errorf("%s with %d endpoints gives %v, expected an answer", query.Service, endpointCount, err)
			}
		}
	}
}

// On a slow link, the replies to back-to-back syncs of the fallback would delay every other reply beyond its timeout.
func TestFailedFallbackSyncsOnlyAfterAnotherTimeout(t *testing.T) {
	f, queries := newFallbackFixture(t, 80)
	f.resolver.SetRelays(nil)
	fallbackRequestCount := 0
	for _, replica := range f.Replicas {
		replica.Down, replica.ReplyDelay = false, 10*time.Second
		replica.AlterRequest = func(request *names.SyncRequest) {
			if !request.IsRelayTier && request.Held != nil && !slices.ContainsFunc(request.Held.Selectors, func(s delta.Selector) bool { return !s.Sampled }) {
				fallbackRequestCount++ // Only the first resolver caches a query with All.
			}
		}
	}
	for index, query := range queries[1:] {
		if index == len(queries)/2 {
			fallbackRequestCount = 0
		}
		f.resolver.Resolve(query, func(names.Answer, error) {})
		f.clock.RunFor(500 * time.Millisecond)
	}
	if fallbackRequestCount != 0 {
		t.Errorf("the fallback has sent %d requests in the last 20 s, expected 0", fallbackRequestCount)
	}
	if _, err := f.resolver.Lookup(names.Query{Service: "db", AllowStale: true}); err != nil {
		t.Errorf("a name that the suspended fallback caches gives %v, expected an answer", err)
	}
	f.setDown(true, 1, 2, 3, 4, 5, 6)
	f.Replicas[6].ReplyDelay = 0
	f.clock.RunFor(13 * time.Second)
	if _, err := f.resolve(queries[0]); err != nil || fallbackRequestCount == 0 {
		t.Errorf("error is %v after %d requests of the fallback, expected an answer from it", err, fallbackRequestCount)
	}
}
