package names_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// A slowScheduler delays the result of each job by *delay.
type slowScheduler struct {
	sched.Scheduler
	delay *time.Duration
}

func (s slowScheduler) Go(class sched.Class, work, done func()) {
	s.Scheduler.Go(class, work, func() { s.After(*s.delay, done) })
}

// newSlowFixture returns a fixture whose replicas take *batchDuration for each batch of replies. They build 512 in that time.
func newSlowFixture(t *testing.T, batchDuration *time.Duration) *fixture {
	f := &fixture{T: t, clock: new(sched.Virtual)}
	f.Cluster = namestest.NewCluster(f.clock, oneWayDelay, func(config *names.ServerConfig) { config.Scheduler = slowScheduler{f.clock, batchDuration} })
	f.Commit(namestest.MakeEndpoints("web", 3)...)
	return f
}

// A crowd is resolvers without names, which follow their server's interval and verify nothing.
type crowd struct {
	servedCount, refusalCount int
	// maxAge is the longest time from a nonce to the reply after its own, and maxLatency that to its own.
	maxAge, maxLatency time.Duration
}

func (f *fixture) joinCrowd(c *crowd, server interface{ NewSession() *names.Session }, count int) {
	for range count {
		session, request := server.NewSession(), &names.SyncRequest{Nonce: new(schema.Hash), Held: new(names.HeldSelection)}
		var previousStart time.Duration
		var startSync func()
		startSync = func() {
			startedAt := f.clock.Now()
			session.HandleSync(wire.Marshal(request), func(payload []byte, refusal *schema.Refusal) {
				var reply names.SyncReply
				if refusal != nil || wire.Unmarshal(payload, &reply) != nil {
					c.refusalCount++
					return
				}
				if request.Held == nil {
					c.maxAge = max(c.maxAge, f.clock.Now()-previousStart)
				} else {
					c.servedCount++
				}
				c.maxLatency, previousStart = max(c.maxLatency, f.clock.Now()-startedAt), startedAt
				request.Held, request.Size, request.NameRoot = nil, f.Log.Head.Size, f.Trie.Root()
				f.clock.After(startedAt+reply.GetRefreshInterval()-f.clock.Now(), startSync)
			})
		}
		startSync()
	}
}

func TestResolversThatArriveTogetherSpreadWithoutALongerInterval(t *testing.T) {
	t.Parallel()
	f, c := newSlowFixture(t, new(40*time.Millisecond)), new(crowd)
	server := f.Replicas[0].Server
	f.joinCrowd(c, server, 4000)
	f.clock.RunFor(3 * time.Second)
	firstLatency := c.maxLatency
	c.maxLatency = 0
	if f.clock.RunFor(2 * time.Second); firstLatency < 300*time.Millisecond || c.maxLatency > 260*time.Millisecond || server.Stats().RefreshInterval != names.RefreshInterval {
		t.Errorf("latency has gone from %v to %v at an interval of %v, expected 260ms at most, at 800ms", firstLatency, c.maxLatency, server.Stats().RefreshInterval)
	}
}

func TestBusyRelayDelaysNoChangeByMoreThanItsLongerInterval(t *testing.T) {
	t.Parallel()
	f, relays := newRelayFixture(t, 1)
	f.joinCrowd(new(crowd), relays[0], 1000)
	f.requireCurrent("web")
	for range 10 {
		f.clock.RunFor(130 * time.Millisecond)
		f.Commit()
		if !f.clock.RunUntil(1250*time.Millisecond, func() bool { return f.resolver.Status().Head.Size == f.Log.Head.Size }) {
			t.Fatal("a change has taken over 1.25s")
		}
	}
	if interval := relays[0].Stats().RefreshInterval; interval != 1100*time.Millisecond {
		t.Errorf("interval is %v, expected 1.1s", interval)
	}
}

// The server can build 2,560 replies a second, and 10,000 resolvers arrive.
func TestSaturatedServerKeepsItsResolversFreshAndTakesNoFurtherOne(t *testing.T) {
	t.Parallel()
	batchDuration := 200 * time.Millisecond
	f, c := newSlowFixture(t, &batchDuration), new(crowd)
	server := f.Replicas[0].Server
	for range 100 {
		f.joinCrowd(c, server, 100)
		f.clock.RunFor(100 * time.Millisecond)
	}
	f.clock.RunFor(names.MaxStaleness)
	if c.servedCount < 3000 || c.refusalCount == 0 || c.maxAge > names.MaxStaleness-100*time.Millisecond {
		t.Fatalf("the resolvers have %+v, expected at least 3,000 fresh ones and some refusals", *c)
	}
	batchDuration, c.refusalCount = 0, 0
	f.clock.RunFor(2 * time.Second)
	if f.joinCrowd(c, server, 1); c.refusalCount > 0 || server.Stats().RefreshInterval != names.RefreshInterval {
		t.Errorf("%d refusals at an interval of %v after the load, expected none, at 800ms", c.refusalCount, server.Stats().RefreshInterval)
	}
}

// Direct syncs wait 3 s at each replica that the relay may use, as in a burst from 40,000 hosts.
func TestBurstKeepsNoResolverOfARelayStale(t *testing.T) {
	t.Parallel()
	var batchDuration time.Duration
	f, c := newSlowFixture(t, &batchDuration), new(crowd)
	relay := f.NewRelay()
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relay)
	for _, replica := range f.Replicas[:3] {
		f.joinCrowd(c, replica.Server, 4000)
	}
	f.clock.RunFor(time.Second)
	f.requireCurrent("web")
	batchDuration = 400 * time.Millisecond
	syncCount := f.client.SyncCount
	f.requireChanges(4)
	if f.requireNoReplicaSync(syncCount); c.maxLatency < 3*time.Second {
		t.Errorf("direct syncs have taken %v, expected 3s", c.maxLatency)
	}
}

func TestLargeDeltasAloneDelayNoChange(t *testing.T) {
	for relayCount := range 2 {
		f, relays := newRelayFixture(t, relayCount)
		endpoints := namestest.MakeEndpoints("large", 100)
		sched.Every(f.clock, 50*time.Millisecond, func() { // Each delta has 20 kB.
			for index := range endpoints {
				endpoints[index].Address = fmt.Sprintf("%0200d", f.Log.Head.Size)
			}
			f.Commit(endpoints...)
		})
		for range 64 {
			f.resolver, _ = f.NewResolver(names.ResolverConfig{}, relays...)
			_, _ = f.resolver.Watch(names.Query{Service: "large", All: true}, func(names.Answer, error) {})
		}
		f.clock.RunFor(2 * time.Second)
		for range 4 {
			size := f.Log.Head.Size
			if !f.clock.RunUntil(time.Second, func() bool { return f.resolver.Status().Head.Size > size }) {
				t.Fatalf("%d relays: a change has taken over 1s", relayCount)
			}
		}
	}
}

// newRegionFixture returns a resolver that ranks two relays of its own datacenter first, and then two of another.
func newRegionFixture(t *testing.T) (*fixture, []*namestest.Relay) {
	f, relays := newRelayFixture(t, 4)
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relays...)
	f.startChurn()
	f.requireCurrent("web")
	return f, relays
}

func TestLossOfADatacentersRelaysReachesNoReplica(t *testing.T) {
	t.Parallel()
	faults := map[string]namestest.Faults{
		"silent": {Down: true}, "killed": {RefusesConnections: true}, "lying": {AlterReply: func(reply *names.SyncReply) { reply.Freshness = nil }},
	}
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		for phase := range 4 {
			f, relays := newRegionFixture(t)
			f.requireNoRefusal(allWebQuery, time.Second+time.Duration(phase)*names.RefreshInterval/4)
			relays[0].Faults, relays[1].Faults = faults[name], faults[name]
			f.requireChanges(2)
			f.requireNoReplicaSync(0)
		}
	}
}

func TestRestartOfAllRelaysInTurnReachesNoReplica(t *testing.T) {
	t.Parallel()
	f, relays := newRegionFixture(t)
	for _, relay := range slices.Concat(relays, relays) {
		relay.RefusesConnections = true
		f.requireNoRefusal(allWebQuery, time.Second)
		f.RestartRelay(relay)
		f.requireNoRefusal(allWebQuery, time.Second)
	}
	f.requireChanges(1)
	f.requireNoReplicaSync(0)
}
