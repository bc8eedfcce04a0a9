package names_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// An earlyScheduler's timers run 0.1% fast. A real loop's timers and its Now are different clocks.
type earlyScheduler struct{ sched.Scheduler }

func (s earlyScheduler) After(delay time.Duration, callback func()) {
	s.Scheduler.After(delay-delay/1000, callback)
}

func TestRelayToleratesEarlyTimers(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	relay, err := names.NewRelay(earlyScheduler{f.clock}, f.client, rand.NewChaCha8([32]byte{}), 1, func() bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	if f.clock.RunFor(10 * time.Second); relay.Status().TTL == 0 {
		t.Fatalf("status is %+v, expected a fresh mirror", relay.Status())
	}
}

func TestFalseHeadsDoNotDisplaceOtherResolvers(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	f.requireCurrent("web")
	f.clock.RunFor(time.Second)
	var sessions []*names.Session
	for range 40 {
		sessions = append(sessions, relays[0].NewSession())
	}
	requestCount := 0
	sched.Every(f.clock, 20*time.Millisecond, func() {
		for _, session := range sessions {
			requestCount++
			request := names.SyncRequest{Nonce: new(schema.Hash), Size: f.Log.Head.Size - 1, LogRoot: tlog.RecordHash(fmt.Append(nil, requestCount)), Held: new(names.HeldSelection)}
			session.HandleSync(wire.Marshal(&request), func([]byte, *schema.Refusal) {})
		}
	})
	for count := range 20 {
		f.Commit(namestest.MakeEndpoints("web", 4+count)...)
		f.requireNoRefusal(allWebQuery, 200*time.Millisecond)
	}
	f.requireNoReplicaSync(0)
}
