package names_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// A delayingClient makes member 1 delay its correct replies. The delay grows to maxDelay by 100 ms a
// second, which is slow enough to stay ahead of an adaptive hedge.
type delayingClient struct {
	*namestest.Client
	fixture  *fixture
	maxDelay time.Duration
}

func (c *delayingClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	if member != 1 {
		c.Client.Sync(member, payload, reply)
		return
	}
	delay := min(c.fixture.clock.Now()/10, c.maxDelay)
	c.Client.Sync(member, payload, func(payload []byte, err error) {
		c.fixture.clock.After(delay, func() { reply(payload, err) })
	})
}

func TestTwoFaultyReplicasCannotFakeCongestion(t *testing.T) {
	t.Parallel()
	const serviceCount = 20
	for _, maxDelay := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second, 2800 * time.Millisecond, 4 * time.Second} {
		// Member 2 is correct, or is silent, or is silent and member 1 stops answering after a minute.
		for _, silentCount := range []int{0, 1, 2} {
			t.Run(fmt.Sprintf("delay=%v/silent=%d", maxDelay, silentCount), func(t *testing.T) {
				f := newFixture(t, names.ResolverConfig{})
				resolver := f.resolver
				f.client.Tier = names.NewTier(&delayingClient{Client: f.client, fixture: f, maxDelay: maxDelay})
				for service := range serviceCount {
					f.Commit(namestest.MakeEndpoints(fmt.Sprint("s", service), 2)...)
				}
				f.setDown(silentCount > 0, 2)
				for step := 0; step < 1800 && !t.Failed(); step++ {
					f.setDown(silentCount > 1 && step >= 1200, 1)
					resolver.Resolve(names.Query{Service: fmt.Sprint("s", step%serviceCount)}, func(_ names.Answer, err error) {
						if err != nil {
							t.Errorf("lookup at %v: %v", f.clock.Now(), err)
						}
					})
					if f.clock.RunFor(50 * time.Millisecond); step > 40 && resolver.Status().TTL == 0 {
						t.Errorf("resolver is stale at %v", f.clock.Now())
					}
				}
			})
		}
	}
}

// An erraticClient makes members 1 and 2 delay, drop, decline and refuse syncs at random.
type erraticClient struct {
	*namestest.Client
	fixture *fixture
	random  *rand.Rand
	delays  map[schema.MemberID]time.Duration
}

func (c *erraticClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	const maxDelay = 3 * time.Second
	clock, delay := c.fixture.clock, c.delays[member]
	var request names.SyncRequest
	_ = wire.Unmarshal(payload, &request)
	switch draw := c.random.IntN(20); {
	case member > 2:
	case request.Held != nil && draw%2 == 0:
		clock.After(oneWayDelay, func() { reply(nil, protocol.RefuseFor(2*time.Second, schema.Overloaded, "false saturation")) })
		return
	case draw == 0:
		return
	case draw == 1:
		clock.After(delay+oneWayDelay, func() { reply(nil, schema.Refuse(schema.Overloaded, "false refusal")) })
		return
	case draw < 4:
		delay = time.Duration(c.random.Int64N(int64(maxDelay)))
	case draw < 6:
		delay = 0
	default:
		delay = min(delay*time.Duration(10+c.random.IntN(10))/10+50*time.Millisecond, maxDelay)
	}
	c.delays[member] = delay
	c.Client.Sync(member, payload, func(payload []byte, err error) {
		clock.After(delay, func() { reply(payload, err) })
	})
}

func TestTwoErraticReplicasCauseNoRefusal(t *testing.T) {
	t.Parallel()
	const serviceCount = 20
	for seed := range byte(30) {
		f := newFixture(t, names.ResolverConfig{})
		_, base := f.NewResolver(names.ResolverConfig{})
		client := &erraticClient{base, f, rand.New(rand.NewPCG(uint64(seed), 1)), map[schema.MemberID]time.Duration{}}
		base.Tier = names.NewTier(client)
		resolver, err := names.NewResolver(names.ResolverConfig{Scheduler: f.clock, Cluster: client, Random: rand.NewChaCha8([32]byte{seed})})
		if err != nil {
			t.Fatal(err)
		}
		for _, replica := range f.Replicas[:2*(seed%2)] {
			replica.AlterReply = func(reply *names.SyncReply) { reply.RefreshInterval = time.Hour }
		}
		for service := range serviceCount {
			f.Commit(namestest.MakeEndpoints(fmt.Sprint("s", service), 2)...)
		}
		for step := range 600 {
			resolver.Resolve(names.Query{Service: fmt.Sprint("s", step%serviceCount)}, func(_ names.Answer, err error) {
				if err != nil {
					t.Fatalf("seed %d: lookup at %v: %v", seed, f.clock.Now(), err)
				}
			})
			f.clock.RunFor(50 * time.Millisecond)
		}
	}
}

// A lying leader can stall every replica once, with batches of invalid requests, before it is replaced.
func TestOneStallOfAllReplicasShedsNoName(t *testing.T) {
	const serviceCount = 8
	for _, stallDuration := range []time.Duration{1500 * time.Millisecond, 2100 * time.Millisecond, 2700 * time.Millisecond} {
		f := newFixture(t, names.ResolverConfig{})
		for service := range serviceCount {
			f.Commit(namestest.MakeEndpoints(fmt.Sprint("s", service), 2)...)
		}
		const stallStart, recoveryDelay = 3 * time.Second, 900 * time.Millisecond
		for step := 0; f.clock.Now() < 10*time.Second; step++ {
			var delay time.Duration
			if elapsed := f.clock.Now() - stallStart; elapsed >= 0 && elapsed < time.Second {
				delay = stallDuration
			} else if elapsed >= 0 && elapsed < time.Second+stallDuration {
				delay = recoveryDelay
			}
			for _, replica := range f.Replicas {
				replica.ReplyDelay = delay
			}
			f.resolver.Resolve(names.Query{Service: fmt.Sprint("s", step%serviceCount)}, func(_ names.Answer, err error) {
				if err != nil {
					t.Fatalf("stall of %v: lookup at %v: %v", stallDuration, f.clock.Now(), err)
				}
			})
			f.clock.RunFor(20 * time.Millisecond)
		}
	}
}
