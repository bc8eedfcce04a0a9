package names_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// loadedLatency is that of a loaded replica.
const loadedLatency = 900 * time.Millisecond

// A dialingClient has no connection to a member until that has accepted a sync.
type dialingClient struct {
	*namestest.Client
	caller *calling.Caller[schema.MemberID]
	states map[schema.MemberID]calling.ConnectionState
	// The members up to lastRefusingMember refuse every sync.
	lastRefusingMember schema.MemberID
	// If isRacing, member 1 withholds its reply until a hedge starts.
	isRacing     bool
	releaseReply func()
	fixture      *fixture
	dialCount    int
}

func newDialingResolver(f *fixture, seed byte) (*names.Resolver, *dialingClient) {
	_, base := f.NewResolver(names.ResolverConfig{})
	c := &dialingClient{Client: base, fixture: f, releaseReply: func() {}, states: map[schema.MemberID]calling.ConnectionState{}}
	var replicas []calling.Replica[schema.MemberID]
	for _, replica := range f.Replicas {
		replicas = append(replicas, calling.Replica[schema.MemberID]{Key: replica.ID, Distance: calling.Fallback + calling.Distance(replica.ID)})
	}
	c.caller = calling.New(calling.Config[schema.MemberID]{
		Scheduler: f.clock, Random: rand.New(rand.NewPCG(uint64(seed), 1)),
		GetConnectionState: func(member schema.MemberID) calling.ConnectionState { return c.states[member] },
		Disconnect:         func(member schema.MemberID) { delete(c.states, member) },
	}, replicas, 2)
	base.Tier = names.NewTier(c)
	return testutil.Must(names.NewResolver(names.ResolverConfig{Scheduler: f.clock, Cluster: c, Random: rand.NewChaCha8([32]byte{seed}), Continuous: true})), c
}

func (c *dialingClient) GetCaller() *calling.Caller[schema.MemberID] { return c.caller }

func (c *dialingClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	if c.states[member] != calling.Connected {
		c.dialCount++
	}
	if member != 1 {
		c.fixture.clock.After(0, c.releaseReply)
		c.releaseReply = func() {}
	}
	c.Client.Sync(member, payload, func(payload []byte, err error) {
		c.states[member] = calling.Connected
		if member <= c.lastRefusingMember {
			payload, err = nil, schema.Refuse(schema.Unavailable, "no quorum")
		}
		if member == 1 && c.isRacing {
			c.releaseReply = func() { reply(payload, err) }
			return
		}
		reply(payload, err)
	})
}

func (f *fixture) setLoad(latency time.Duration) {
	for _, replica := range f.Replicas {
		replica.IsCongested, replica.ReplyDelay = latency > 0, latency
	}
}

// measureStaleness runs for duration, and returns the longest and the total time without a fresh view.
func (f *fixture) measureStaleness(resolver *names.Resolver, duration time.Duration) (longest, total time.Duration) {
	const step = 50 * time.Millisecond
	var current time.Duration
	for range duration / step {
		f.clock.RunFor(step)
		if resolver.Status().TTL > 0 {
			current = 0
			continue
		}
		current, total = current+step, total+step
		longest = max(longest, current)
	}
	return longest, total
}

var liarFaults = map[string]func(*fixture, *dialingClient){
	"one is silent":       func(f *fixture, _ *dialingClient) { f.Replicas[0].ReplyDelay = time.Hour },
	"one is slow":         func(f *fixture, _ *dialingClient) { f.Replicas[0].ReplyDelay = 4 * time.Second },
	"one races the hedge": func(_ *fixture, c *dialingClient) { c.isRacing = true },
	"one refuses":         func(_ *fixture, c *dialingClient) { c.lastRefusingMember = 1 },
	"two are silent": func(f *fixture, _ *dialingClient) {
		f.Replicas[0].ReplyDelay, f.Replicas[1].ReplyDelay = time.Hour, time.Hour
	},
	"two are slow": func(f *fixture, _ *dialingClient) {
		f.Replicas[0].ReplyDelay, f.Replicas[1].ReplyDelay = 4*time.Second, 4*time.Second
	},
	"two refuse": func(_ *fixture, c *dialingClient) { c.lastRefusingMember = 2 },
}

// A liarCase has a key of liarFaults, and the latency of the load during which that fault starts.
type liarCase struct {
	faultName string
	latency   time.Duration
	seed      byte
}

var refusalsAtTheStartOfALoad = liarCase{"two refuse", 2 * loadedLatency, 0}

func (c liarCase) measureStaleness(t *testing.T) (longest, total time.Duration) {
	f := newFixture(t, names.ResolverConfig{})
	resolver, client := newDialingResolver(f, c.seed)
	f.clock.RunFor(3 * time.Second)
	f.setLoad(c.latency)
	f.clock.RunFor(time.Duration(c.seed) * 2300 * time.Millisecond) // The resolver becomes paced.
	liarFaults[c.faultName](f, client)
	return f.measureStaleness(resolver, 3*time.Minute)
}

func TestLiarsCannotHoldAResolverUnderALastingLoad(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{500 * time.Millisecond, loadedLatency, 2 * loadedLatency} {
		t.Run(latency.String(), func(t *testing.T) {
			t.Parallel()
			for name := range liarFaults {
				for seed := range byte(3) {
					if (liarCase{name, latency, seed}) == refusalsAtTheStartOfALoad {
						continue
					}
					if longest, total := (liarCase{name, latency, seed}).measureStaleness(t); total > 0 {
						t.Errorf("%s, seed %d: stale for %v at once and %v in total, expected never", name, seed, longest, total)
					}
				}
			}
		})
	}
}

// A refusal ends a sync after 3 s, just before the reply to its second hedge. See journal/bugs/names/refusals-end-a-slow-sync.md.
func TestKnownBugTwoRefusalsMakeAResolverStaleAtTheStartOfALoad(t *testing.T) {
	t.Parallel()
	switch _, total := refusalsAtTheStartOfALoad.measureStaleness(t); {
	case total == 0:
		t.Error("the resolver was never stale: the bug is fixed, so return this case to TestLiarsCannotHoldAResolverUnderALastingLoad")
	case total > 1500*time.Millisecond:
		t.Errorf("the resolver was stale for %v, expected at most 1.5s", total)
	}
}

// Two liars that drop syncs must not make a resolver stale, at any phase of its refreshes and with a dial for each hedge.
func TestHedgesAtLoadedReplicasDoNotMissTheDeadline(t *testing.T) {
	t.Parallel()
	for seed := range byte(20) {
		f := newFixture(t, names.ResolverConfig{})
		resolver, client := newDialingResolver(f, seed)
		f.setLoad(loadedLatency)
		f.clock.RunFor(2*time.Second + time.Duration(seed)*200*time.Millisecond)
		liarFaults["two are silent"](f, client)
		if f.clock.RunUntil(10*time.Second, func() bool { return resolver.Status().TTL == 0 }) {
			t.Errorf("seed %d: the resolver is stale at %v", seed, f.clock.Now())
		}
	}
}

func TestHedgeThatOutlastsItsSyncMovesTheResolver(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	resolver, client := newDialingResolver(f, 0)
	f.clock.RunFor(3 * time.Second)
	f.setLoad(2300 * time.Millisecond)
	liarFaults["two are silent"](f, client)
	if longest, _ := f.measureStaleness(resolver, 2*time.Minute); longest > 15*time.Second {
		t.Errorf("the resolver was stale for %v at once, expected at most 15s", longest)
	}
}

func TestSaturatedClusterGetsFewDialsFromAResolver(t *testing.T) {
	t.Parallel()
	const duration = 2 * time.Minute
	for _, latency := range []time.Duration{2 * loadedLatency, 4 * time.Second, 6 * time.Second} {
		f := newFixture(t, names.ResolverConfig{})
		_, client := newDialingResolver(f, 0)
		f.clock.RunFor(3 * time.Second)
		f.setLoad(latency)
		client.dialCount = 0
		f.clock.RunFor(duration)
		if expected := 3; client.dialCount > expected || len(client.states) > 3 {
			t.Errorf("latency %v: %d dials left %d connections, expected at most %d, and 3", latency, client.dialCount, len(client.states), expected)
		}
	}
}
