package names_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// regionDelay is the one-way delay between two regions of the large fleet.
const regionDelay = 35 * time.Millisecond

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// drawFaults returns faults with which a server tries to make its resolvers stale. Its held replies go to hold.
func drawFaults(random *rand.Rand, hold func(send func())) (faults namestest.Faults) {
	interval := []time.Duration{680 * time.Millisecond, names.RefreshInterval, time.Hour}[random.IntN(3)]
	faults.AlterReply = func(reply *names.SyncReply) { reply.RefreshInterval = interval }
	switch random.IntN(7) {
	case 0:
		faults.Down = true
	case 1:
		faults.RefusesConnections = true
	case 2:
		code := []schema.RefusalCode{schema.Unavailable, schema.Overloaded, schema.NotFound, schema.Unauthorized}[random.IntN(4)]
		faults.Refusal, faults.ReplyDelay = protocol.RefuseFor(drawDuration(random, 3*time.Second), code, "forged"), drawDuration(random, time.Second)
	case 3:
		faults.ReplyDelay = drawDuration(random, 4*time.Second)
	case 4:
		faults.AlterReply, faults.ReplyDelay = func(reply *names.SyncReply) { reply.Freshness = nil }, drawDuration(random, time.Second)
	case 5:
		faults.HoldReply = hold
	}
	return faults
}

// All relays and two replicas change their faults at random. A held reply leaves just before that of a correct replica.
func TestRandomFaultsOfAllRelaysAndTwoReplicasCauseNoRefusal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, relays := newRelayFixture(t, 1+int(seed%4))
			f.Delay = regionDelay
			f.requireCurrent("web")
			random, faulty := rand.New(rand.NewPCG(seed, 1)), []*namestest.Faults{&f.Replicas[0].Faults, &f.Replicas[1].Faults}
			for _, relay := range relays {
				faulty = append(faulty, &relay.Faults)
			}
			var held []func()
			for _, correct := range f.Replicas[2:] {
				correct.HoldReply = func(send func()) {
					for _, sendHeld := range held {
						sendHeld()
					}
					held = nil
					f.clock.After(time.Millisecond, send)
				}
			}
			for range 15 {
				faults, isShared := drawFaults(random, func(send func()) { held = append(held, send) }), random.IntN(2) == 0
				for _, server := range faulty {
					if *server = faults; !isShared {
						faults = drawFaults(random, func(send func()) { held = append(held, send) })
					}
				}
				f.resolver.Resolve(names.Query{Service: fmt.Sprint("absent", random.Uint32())}, func(_ names.Answer, err error) {
					if err != nil {
						t.Errorf("lookup of an uncached name at %v: %v", f.clock.Now(), err)
					}
				})
				f.requireNoRefusal(allWebQuery, drawDuration(random, 8*time.Second))
			}
		})
	}
}

func TestSilentRelaysDoNotProlongAnOutage(t *testing.T) {
	for duration := 10 * time.Second; duration < 20*time.Second; duration += 1700 * time.Millisecond {
		f, relays := newRelayFixture(t, 3)
		f.requireCurrent("web")
		f.setDown(true, 5, 6, 7)
		f.clock.RunFor(duration)
		for _, relay := range relays {
			relay.Down = true
		}
		f.clock.RunFor(4 * time.Second) // The relays refuse the syncs that they already have.
		f.setDown(false, 5, 6, 7)
		if !f.clock.RunUntil(duration*3/2, func() bool { return f.resolver.Status().TTL > 0 }) {
			t.Fatalf("resolver has status %+v at %v after an outage of %v, expected a fresh one", f.resolver.Status(), duration*3/2, duration)
		}
	}
}

// The replicas cannot serve all the hosts of relays that were slow for a moment.
func TestResolverReturnsToItsRelaysWhenTheReplicasFailIt(t *testing.T) {
	for name, faults := range map[string]namestest.Faults{
		"slow":      {ReplyDelay: 6 * time.Second},
		"saturated": {Refusal: protocol.RefuseFor(2*time.Second, schema.Overloaded, "server is saturated")},
	} {
		t.Run(name, func(t *testing.T) {
			f, relays := newRelayFixture(t, 1)
			f.requireCurrent("web")
			for _, replica := range f.Replicas {
				replica.IsCongested = true
			}
			relays[0].Down = true
			f.requireNoRefusal(allWebQuery, 20*time.Second)
			relays[0].Down, f.client.LinkFaults = false, &faults
			f.requireChanges(3)
		})
	}
}

// The relay's mirror waits for a slow quorum, so the latency says nothing about the host's link.
func TestSlowRoundsOfARelayEvictNoName(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	sched.Every(f.clock, time.Second, f.cacheServices(30))
	relays[0].Upstream.LinkFaults = &namestest.Faults{ReplyDelay: 700 * time.Millisecond}
	if f.requireNoRefusal(allWebQuery, 10*time.Second); f.resolver.Status().CachedNames != 31 {
		t.Errorf("resolver caches %d names, expected all 31", f.resolver.Status().CachedNames)
	}
}

// The liars answer each sync a little later than the last, which is always before a hedge that follows their own latency.
func TestSlowLiarsDoNotHoldTheRoundsOfARelay(t *testing.T) {
	f, _ := newRelayFixture(t, 1)
	f.requireCurrent("web")
	for _, liar := range f.Replicas[:2] {
		liar.AlterRequest = func(*names.SyncRequest) {
			liar.ReplyDelay = min(max(liar.ReplyDelay*5/4, 50*time.Millisecond), 550*time.Millisecond)
		}
	}
	f.requireNoRefusal(allWebQuery, 30*time.Second)
	for count := range 10 {
		f.Commit(namestest.MakeEndpoints("web", 4+count)...)
		if !f.clock.RunUntil(1200*time.Millisecond, func() bool { return f.resolver.Status().Head.Size == f.Log.Head.Size }) {
			t.Fatalf("change %d has not arrived within 1.2 s", count)
		}
	}
}

// The resolver reaches no replica. The delay begins at each point of its interval.
func TestLateCommitsRefuseNoLookupBehindARelay(t *testing.T) {
	newLateCommitFixture(t, 1, 2*time.Second, 0).requireNoRefusal(allWebQuery, 20*time.Second)
	for _, commitDelay := range []time.Duration{1300 * time.Millisecond, 1700 * time.Millisecond} {
		for offset := time.Duration(0); offset < names.RefreshInterval; offset += 130 * time.Millisecond {
			t.Run(fmt.Sprint(commitDelay, " after ", offset), func(t *testing.T) {
				newLateCommitFixture(t, 1, commitDelay, offset).requireNoRefusal(allWebQuery, 20*time.Second)
			})
		}
	}
}

// A lookup may arrive during a sync that the relays delay, and then needs one of its own.
func TestSlowRelaysDelayNoFirstLookupBeyondAQuerysTimeout(t *testing.T) {
	const maxDelay = 3 * time.Second
	f, relays := newRelayFixture(t, 3)
	f.requireCurrent("web")
	random := rand.New(rand.NewPCG(1, 2))
	for _, relay := range relays {
		relay.HoldReply = func(send func()) { f.clock.After(max(drawDuration(random, 8*time.Second)-2*time.Second, 0), send) }
	}
	for number := range 400 {
		startedAt, hasEnded := f.clock.Now(), false
		f.resolver.Resolve(names.Query{Service: fmt.Sprint("uncached", number)}, func(_ names.Answer, err error) { hasEnded = err == nil })
		if !f.clock.RunUntil(maxDelay, func() bool { return hasEnded }) {
			t.Fatalf("the lookup at %v has no answer within %v", startedAt, maxDelay)
		}
		f.clock.RunFor(drawDuration(random, 2*time.Second))
	}
}

func TestMirrorThatReachesOnlyRelaysRefillsAfterAPause(t *testing.T) {
	f, relays := newRelayFixture(t, 3)
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{Mirror: true}, relays...)
	f.client.IsPartitioned = true
	f.requireCurrent("web")
	for _, relay := range relays {
		relay.Down = true
	}
	for count := range 30 {
		f.Commit(namestest.MakeEndpoints("web", 4+count)...)
		f.clock.RunFor(time.Second)
	}
	for _, relay := range relays {
		relay.Down = false
	}
	if !f.clock.RunUntil(30*time.Second, func() bool { return f.resolver.Status().TTL > 0 }) {
		t.Fatalf("mirror has the status %+v, expected a fresh one", f.resolver.Status())
	}
	f.requireCurrent("web")
}
