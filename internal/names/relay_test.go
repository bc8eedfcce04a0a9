package names_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

var allWebQuery = names.Query{Service: "web", All: true}

// newRelayFixture returns a fixture whose resolver uses relayCount relays that are ready.
func newRelayFixture(t *testing.T, relayCount int) (*fixture, []*namestest.Relay) {
	f := newFixture(t, names.ResolverConfig{})
	var relays []*namestest.Relay
	for range relayCount {
		relays = append(relays, f.NewRelay())
	}
	f.clock.RunFor(time.Second)
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relays...)
	return f, relays
}

// requireChanges commits changeCount changes to web, and checks that each appears with no refusal.
func (f *fixture) requireChanges(changeCount int) {
	f.Helper()
	for range changeCount {
		f.Commit(namestest.MakeEndpoints("web", len(nametrie.ListEndpoints(f.Trie, "web"))+1)...)
		f.requireNoRefusal(allWebQuery, names.MaxStaleness)
		f.requireCurrent("web")
	}
}

func (f *fixture) requireNoReplicaSync(since int) {
	f.Helper()
	if f.client.SyncCount != since {
		f.Fatalf("resolver sent %d syncs to replicas, expected 0", f.client.SyncCount-since)
	}
}

func TestRelayServesChangesMissesAndEpochs(t *testing.T) {
	f, _ := newRelayFixture(t, 1)
	f.requireCurrent("web")
	for count := range 5 {
		f.Log.RotateKey(schema.MemberID(1 + count))
		f.Commit(slices.Concat(namestest.MakeEndpoints("web", 4+count), namestest.MakeEndpoints(fmt.Sprint("new", count), 2))...)
		f.requireNoRefusal(allWebQuery, time.Second)
		f.requireCurrent("web")
		f.requireCurrent(fmt.Sprint("new", count))
		f.requireCurrent(fmt.Sprint("absent", count))
	}
	f.requireNoReplicaSync(0)
}

func TestRelayCostsReplicasTheSameForAnyResolverCount(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	var resolvers []*names.Resolver
	for range 100 {
		resolver, _ := f.NewResolver(names.ResolverConfig{Continuous: true}, relays...)
		resolvers = append(resolvers, resolver)
		f.clock.RunFor(7 * time.Millisecond)
	}
	syncCount := relays[0].Upstream.SyncCount
	for count := range 20 {
		f.Commit(namestest.MakeEndpoints("web", 4+count)...)
		f.clock.RunFor(100 * time.Millisecond)
	}
	if count := relays[0].Upstream.SyncCount - syncCount; count > 21 {
		t.Errorf("relay sent %d syncs in 2 s, expected at most 21", count)
	}
	if count := relays[0].Upstream.FetchCount; count > 0 {
		t.Errorf("relay fetched %d consistency proofs, expected 0", count)
	}
	f.clock.RunFor(time.Second)
	for index, resolver := range resolvers {
		if status := resolver.Status(); status.TTL == 0 || status.Head.Size != f.Log.Head.Size {
			t.Fatalf("resolver %d has status %+v, expected a fresh head of size %d", index, status, f.Log.Head.Size)
		}
	}
}

// relayFaults are those that only a relay can have, or that cost a resolver time.
var relayFaults = map[string]lie{
	"silence":    func(_ *fixture, liar *namestest.Faults) { liar.Down = true },
	"long delay": func(_ *fixture, liar *namestest.Faults) { liar.ReplyDelay = 4 * time.Second },
	"longest interval and delay": func(_ *fixture, liar *namestest.Faults) {
		liar.ReplyDelay = 2300 * time.Millisecond
		liar.AlterReply = func(reply *names.SyncReply) { reply.RefreshInterval = time.Hour }
	},
	"longest interval, then silence": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) { reply.RefreshInterval, liar.Down = time.Hour, true }
	},
	"no relay proof": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) { reply.Relayed = nil }
	},
	"new nonce tree with replayed attestations": func(f *fixture, liar *namestest.Faults) {
		var recorded *verify.FreshnessProof
		liar.AlterReply = func(reply *names.SyncReply) {
			if recorded == nil {
				recorded = reply.Freshness
			} else {
				reply.Head, reply.Consistency, reply.Delta, reply.Freshness = nil, nil, unchangedDelta, recorded
			}
		}
		f.clock.RunFor(time.Second)
	},
	"no consistency proof": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) { reply.Consistency = nil }
	},
}

// TestFaultyRelaysCauseNoRefusal has every relay faulty and the first two replicas silent.
func TestFaultyRelaysCauseNoRefusal(t *testing.T) {
	t.Parallel()
	faults := maps.Clone(lies)
	maps.Copy(faults, relayFaults)
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f, relays := newRelayFixture(t, 3)
			f.requireCurrent("web")
			f.setDown(true, 1, 2)
			f.requireNoRefusal(allWebQuery, names.MaxStaleness)
			for _, relay := range relays {
				injectFault(f, &relay.Faults)
			}
			f.requireChanges(3)
		})
	}
}

// TestFaultyRelayCannotExtendTheDeadline leaves the resolver no replica to fall back to.
func TestFaultyRelayCannotExtendTheDeadline(t *testing.T) {
	t.Parallel()
	faults := maps.Clone(lies)
	maps.Copy(faults, relayFaults)
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f, relays := newRelayFixture(t, 1)
			f.client.IsPartitioned = true
			f.requireCurrent("web")
			injectFault(f, &relays[0].Faults)
			previous := nametrie.ListEndpoints(f.Trie, "web")
			f.Commit(namestest.MakeEndpoints("web", 4)...)
			expected := nametrie.ListEndpoints(f.Trie, "web")
			for changedAt := f.clock.Now(); f.clock.Now() < changedAt+3*names.MaxStaleness; f.clock.RunFor(10 * time.Millisecond) {
				answer, err := f.resolver.Lookup(allWebQuery)
				if err != nil || slices.Equal(answer.Endpoints, expected) {
					continue
				}
				if age := f.clock.Now() + answer.TTL - changedAt; !slices.Equal(answer.Endpoints, previous) || age > names.MaxStaleness {
					t.Fatalf("answer %v is valid until %v after the change, expected %v", answer.Endpoints, age, expected)
				}
			}
		})
	}
}

func TestResolverMovesToAnotherRelayAndReturnsFromReplicas(t *testing.T) {
	t.Parallel()
	f, relays := newRelayFixture(t, 2)
	f.requireCurrent("web")
	used := slices.IndexFunc(relays, func(relay *namestest.Relay) bool { return relay.Stats().Syncs > 0 })
	relays[used].Down = true
	f.requireChanges(2)
	f.requireNoReplicaSync(0)

	relays[1-used].Down = true
	f.requireChanges(20)
	relays[used].Down = false
	f.requireChanges(10)
	syncCount := f.client.SyncCount
	f.requireChanges(2)
	f.requireNoReplicaSync(syncCount)
}

func TestRelayFetchesOneProofForAHeadFromBeforeItsStart(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	relays[0].Down, relays[0].Upstream.IsPartitioned = true, true
	f.requireCurrent("web")
	f.client.IsPartitioned = true
	for range 20 {
		f.Commit(namestest.MakeEndpoints("web", 5)...)
	}
	f.RestartRelay(relays[0])
	f.clock.RunFor(2 * names.MaxStaleness)
	if f.requireCurrent("web"); relays[0].Upstream.FetchCount != 1 {
		t.Errorf("relay fetched %d consistency proofs, expected 1", relays[0].Upstream.FetchCount)
	}
}

func TestRelayRefusesWithoutQuorumAndRecovers(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	f.requireCurrent("web")
	f.setDown(true, 5, 6, 7)
	f.clock.RunFor(names.MaxStaleness)
	if _, err := f.resolve(allWebQuery); !errors.Is(err, names.ErrNotFresh) || !strings.Contains(err.Error(), "no quorum") {
		t.Fatalf("lookup gives %v, expected ErrNotFresh for lack of a quorum", err)
	}
	if status := relays[0].Status(); status.TTL > 0 {
		t.Errorf("relay's mirror has TTL %v, expected 0", status.TTL)
	}
	if answer, err := f.resolve(names.Query{Service: "db", AllowStale: true}); err != nil || !answer.Stale || len(answer.Endpoints) != 2 {
		t.Fatalf("stale read gives %+v and %v, expected 2 stale endpoints", answer, err)
	}
	f.setDown(false, 5, 6, 7)
	f.clock.RunFor(2 * names.MaxStaleness)
	syncCount := f.client.SyncCount
	f.requireChanges(1)
	f.requireNoReplicaSync(syncCount)
}

// A relay would pass such a proof on, and its resolvers would reject it.
func TestRelayRejectsANestedProofFromAReplica(t *testing.T) {
	f, _ := newRelayFixture(t, 1)
	f.client.IsPartitioned = true
	var nested *verify.RelayProof
	f.Replicas[0].AlterRequest = func(request *names.SyncRequest) {
		nested = &verify.RelayProof{Nonces: schema.Tree{Size: 1, Root: tlog.RecordHash(request.Nonce[:])}}
		*request.Nonce = schema.Hash(nested.Nonces.Root)
	}
	f.Replicas[0].AlterReply = func(reply *names.SyncReply) { reply.Relayed = nested }
	f.requireCurrent("web")
	f.requireChanges(1)
}

// FuzzRelayedReply overwrites part of every genuine reply of a relay.
func FuzzRelayedReply(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(1100), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		cluster, relays := newRelayFixture(t, 1)
		relays[0].AlterReply = func(reply *names.SyncReply) {
			payload := wire.Marshal(reply)
			copy(payload[int(offset)%len(payload):], patch)
			if patched := new(names.SyncReply); wire.Unmarshal(payload, patched) == nil {
				*reply = *patched
			}
		}
		cluster.requireCurrent("web")
	})
}
