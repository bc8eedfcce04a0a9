package names_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

func TestRefreshesShareRoundsAndWaitBriefly(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	for range 50 {
		f.NewResolver(names.ResolverConfig{Continuous: true})
		f.clock.RunFor(17 * time.Millisecond)
	}
	f.requireCurrent("web")
	f.clock.RunFor(3 * time.Second)
	before := f.Replicas[0].Server.Stats()
	for range 10 {
		head := f.resolver.Status().Head
		f.Commit(namestest.MakeEndpoints("web", 4)...)
		f.clock.RunUntil(time.Second, func() bool { return f.resolver.Status().Head != head })
		// The reply follows 4 one-way delays and the wait for the cohort.
		if age := names.MaxStaleness - 100*time.Millisecond - f.resolver.Status().TTL; age > 6*oneWayDelay {
			t.Fatalf("a refresh took %v, expected at most %v", age, 6*oneWayDelay)
		}
	}
	if after := f.Replicas[0].Server.Stats(); after.Rounds-before.Rounds > 81 || after.Syncs-before.Syncs < 50*9 {
		t.Errorf("%d syncs took %d rounds in 8 s, expected at least 450 in 10 rounds a second", after.Syncs-before.Syncs, after.Rounds-before.Rounds)
	}
}

// cacheServices creates and caches count services of 30 endpoints, and returns the function that changes them all.
func (f *fixture) cacheServices(count int) (changeAll func()) {
	endpoints := namestest.MakeServices(count, 30)
	changeAll = func() {
		for index := range endpoints {
			endpoints[index].Address = fmt.Sprintf("name-that-is-not-packed.example:%d", f.Log.Head.Size)
		}
		f.Commit(endpoints...)
	}
	changeAll()
	f.clock.RunFor(2 * time.Second)
	for service := range count {
		f.requireCurrent(fmt.Sprint("s", service))
	}
	f.requireCurrent("web")
	return changeAll
}

func TestLateOrMovedResolverGetsOnlyChanges(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.cacheServices(30)
	// A packed delta spells out an address that is no IP address and differs from every other.
	const marker = "unchanged.example"
	endpoints, markerCount := namestest.MakeServices(30, 30), 0
	for index := range endpoints {
		endpoints[index].Address = fmt.Sprintf("%s:%d", marker, 1+index)
	}
	f.Replicas[0].AlterReply = func(reply *names.SyncReply) { markerCount += bytes.Count(reply.Delta, []byte(marker)) }
	f.Commit(endpoints...)
	if f.clock.RunFor(2 * time.Second); markerCount != len(endpoints) {
		t.Fatalf("the deltas hold %d of the changed addresses, expected %d", markerCount, len(endpoints))
	}
	sched.Every(f.clock, 70*time.Millisecond, func() { f.Commit(namestest.MakeEndpoints(fmt.Sprint("other", f.Log.Head.Size), 20)...) })
	f.clock.RunFor(2 * time.Second)
	for _, replica := range f.Replicas {
		replica.AlterReply = func(reply *names.SyncReply) {
			if bytes.Contains(reply.Delta, []byte(marker)) || len(reply.Delta) > 3000 {
				t.Errorf("member %d sends %d bytes at %v, expected no unchanged endpoint", replica.ID, len(reply.Delta), f.clock.Now())
			}
		}
	}
	f.setDown(true, 1, 2)
	f.requireNoRefusal(allWebQuery, names.MaxStaleness)
	for _, delay := range []time.Duration{7 * time.Second, 0} {
		for _, replica := range f.Replicas {
			replica.ReplyDelay = delay
		}
		f.clock.RunFor(10 * time.Second)
	}
	if status := f.resolver.Status(); status.TTL == 0 || status.CachedNames != 31 {
		t.Errorf("status is %+v, expected 31 fresh names", status)
	}
}

func TestResolverDoesNotHedgeTheUsualLatencyOfCongestedReplicas(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.requireCurrent("web")
	for _, replica := range f.Replicas {
		replica.IsCongested, replica.ReplyDelay = true, 1300*time.Millisecond
	}
	countHedges := func() uint64 { return f.Replicas[1].Server.Stats().Syncs + f.Replicas[2].Server.Stats().Syncs }
	f.requireNoRefusal(allWebQuery, names.MaxStaleness)
	initialCount := countHedges() // The first slow reply could be a liar's.
	f.requireNoRefusal(allWebQuery, time.Minute-names.MaxStaleness)
	if laterCount := countHedges() - initialCount; initialCount > 2 || laterCount > 0 || f.client.SyncCount > 35 {
		t.Errorf("resolver sent %d syncs, %d hedges at the start of the load and %d later, expected at most 35, 2 and 0", f.client.SyncCount, initialCount, laterCount)
	}
	f.setDown(true, 1, 2)
	f.Replicas[2].ReplyDelay = 0
	f.requireChanges(2)
}

func TestDeadRelayCausesNoRefusalAtCongestedReplicas(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	for _, replica := range f.Replicas {
		replica.IsCongested = true
	}
	f.requireCurrent("web")
	f.requireNoRefusal(allWebQuery, 2*time.Second)
	relays[0].Down = true
	f.setDown(true, 1, 2)
	f.requireChanges(10)
}

func TestHostWithMoreNamesThanItsCacheHolds(t *testing.T) {
	t.Parallel()
	const serviceCount = names.MaxSelectors * 3 / 2
	f := newFixture(t, names.ResolverConfig{})
	endpoints := namestest.MakeServices(serviceCount, 1)
	f.Commit(endpoints...)
	f.requireCurrent("web")
	f.requireChanges(1)
	answerCount := 0
	for index, endpoint := range slices.Concat(endpoints, endpoints) {
		f.resolver.Resolve(names.Query{Service: endpoint.Service}, func(answer names.Answer, err error) {
			if err == nil && slices.Equal(answer.Endpoints, []schema.Endpoint{endpoint}) {
				answerCount++
			}
		})
		if index%200 == 0 {
			f.Commit(namestest.MakeEndpoints(fmt.Sprint("other", index), 1)...)
			f.requireNoRefusal(allWebQuery, 100*time.Millisecond)
		}
	}
	f.clock.RunFor(time.Second)
	if answerCount != 2*serviceCount || f.client.ReplyLength > 500*answerCount {
		t.Errorf("%d correct answers took %d bytes, expected %d at 500 bytes each at most", answerCount, f.client.ReplyLength, 2*serviceCount)
	}
}

func TestPacedResolverDoesNotHedgeAnOrdinaryDelay(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.Replicas[0].IsCongested = true
	f.requireCurrent("web")
	f.Replicas[0].ReplyDelay = time.Second
	f.requireNoRefusal(allWebQuery, 20*time.Second)
	if stats := f.Replicas[1].Server.Stats(); stats.Syncs > 0 {
		t.Errorf("the second replica has served %d hedges, expected 0", stats.Syncs)
	}
}

// With two members down, every head waits for the slowest of the others, which the rest are ahead of.
func TestLateCommitsRefuseNoLookup(t *testing.T) {
	for relayCount, commitDelay := range []time.Duration{2 * time.Second, 1100 * time.Millisecond} {
		newLateCommitFixture(t, relayCount, commitDelay, 0).requireNoRefusal(allWebQuery, 20*time.Second)
	}
}

// newLateCommitFixture returns five replicas that commit each head commitDelay after they have cosigned it, from offset on.
func newLateCommitFixture(t *testing.T, relayCount int, commitDelay, offset time.Duration) *fixture {
	f, relays := newRelayFixture(t, relayCount)
	for range 8 { // These keep the relay's rounds back to back.
		_, client := f.NewResolver(names.ResolverConfig{Continuous: true}, relays...)
		client.IsPartitioned = relayCount > 0
		f.clock.RunFor(130 * time.Millisecond)
	}
	f.requireCurrent("web")
	f.clock.RunFor(offset)
	f.setDown(true, 6, 7)
	sched.Every(f.clock, 100*time.Millisecond, func() {
		f.Log.Commit()
		head := f.Log.Head
		for _, replica := range f.Replicas {
			replica.CosignedSize = head.Size
			f.clock.After(commitDelay, func() { replica.Server.SetHead(head, f.Trie) })
		}
	})
	f.client.IsPartitioned = relayCount > 0
	return f
}
