package names_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// newLoadedRelay returns a relay whose crowd has resolverCount resolvers. From then on, each batch of replies and each update of
// its mirror takes *jobDuration.
func newLoadedRelay(t *testing.T, resolverCount int, jobDuration *time.Duration) (*fixture, *namestest.Relay, *crowd) {
	f, c, loadedDuration := newSlowFixture(t, new(time.Duration)), new(crowd), *jobDuration
	*jobDuration, f.Scheduler = 0, slowScheduler{f.clock, jobDuration}
	relay := f.NewRelay()
	f.clock.RunFor(time.Second)
	for range 10 {
		f.joinCrowd(c, relay, resolverCount/10)
		f.clock.RunFor(100 * time.Millisecond)
	}
	f.clock.RunFor(2 * time.Second)
	*jobDuration = loadedDuration
	return f, relay, c
}

// sendHedge sends the sync of a resolver whose last reply came from another server.
func (f *fixture) sendHedge(session *names.Session) {
	request := &names.SyncRequest{Nonce: new(schema.Hash), Held: new(names.HeldSelection), Size: f.Log.Head.Size, NameRoot: f.Trie.Root()}
	session.HandleSync(wire.Marshal(request), func([]byte, *schema.Refusal) { session.Close() })
}

// While the endpoints of a region are withdrawn, all relays are slow together, and each gets the hedges of the others' resolvers.
func TestKnownBugHedgesLeaveALoadedRelaysResolversStale(t *testing.T) {
	t.Parallel()
	measureAge := func(hasHedges bool) time.Duration {
		f, relay, own := newLoadedRelay(t, 1000, new(550*time.Millisecond))
		if hasHedges {
			sched.Every(f.clock, time.Millisecond, func() { f.sendHedge(relay.NewSession()) })
		}
		f.clock.RunFor(10 * time.Second)
		return own.maxAge
	}
	if age := measureAge(false); age >= names.MaxStaleness {
		t.Fatalf("maxAge is %v without hedges, expected less than %v", age, names.MaxStaleness)
	}
	if age := measureAge(true); age < names.MaxStaleness {
		t.Errorf("maxAge is %v with hedges, expected the known bug: at least %v", age, names.MaxStaleness)
	}
}
