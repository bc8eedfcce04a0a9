package names_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// unchangedDelta is the packed delta whose root is that of its base.
var unchangedDelta = []byte{0b11}

// A lie configures a replica or a relay of f, after the resolver has cached web and before web changes.
type lie func(f *fixture, liar *namestest.Faults)

// alterFreshness returns the lie that alters every freshness proof.
func alterFreshness(alter func(f *fixture, proof *verify.FreshnessProof)) lie {
	return func(f *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) {
			if reply.Freshness != nil {
				alter(f, reply.Freshness)
			}
		}
	}
}

// serveHead returns the lie that replies with another head and the empty delta.
func serveHead(getHead func(f *fixture) *schema.Head) lie {
	return func(f *fixture, liar *namestest.Faults) {
		head := getHead(f)
		liar.AlterReply = func(reply *names.SyncReply) { reply.Head, reply.Delta = head, []byte{0} }
	}
}

var lies = map[string]lie{
	"forged endpoint": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) {
			reply.Delta = bytes.ReplaceAll(reply.Delta, []byte{10, 0, 0}, []byte{10, 6, 6})
		}
	},
	"omitted update": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) { reply.Delta = unchangedDelta }
	},
	"update hidden behind a hash": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterRequest = func(request *names.SyncRequest) {
			request.Remove = []delta.Selector{{Prefix: nametrie.ServicePrefix("web")}}
		}
	},
	"absence proof of the empty trie": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) { reply.Delta = []byte{0} }
	},
	"old head with new attestations": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) { reply.Head, reply.Consistency, reply.Delta = nil, nil, unchangedDelta }
	},
	"old head with replayed attestations": func(f *fixture, liar *namestest.Faults) {
		var recorded *names.SyncReply
		liar.AlterReply = func(reply *names.SyncReply) {
			if recorded == nil {
				recorded = new(*reply)
			}
			*reply = *recorded
		}
		f.clock.RunFor(time.Second)
	},
	"old head with the liars' attestations": func(f *fixture, liar *namestest.Faults) {
		oldSize := f.Log.Head.Size
		liar.AlterReply = func(reply *names.SyncReply) {
			reply.Head, reply.Consistency, reply.Delta = nil, nil, unchangedDelta
			for i := 0; reply.Freshness != nil && i < len(reply.Freshness.Attestations); i++ {
				message := verify.AttestationMessage(f.Log.Chain.GenesisHash(), reply.Freshness.Nonces.Root, oldSize)
				reply.Freshness.Attestations[i].Size, reply.Freshness.Attestations[i].Signature = oldSize, schema.Sign(f.Replicas[0].Key, message)
			}
		}
	},
	"no freshness proof": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterRequest = func(request *names.SyncRequest) { request.Nonce = nil }
	},
	"another nonce": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterRequest = func(request *names.SyncRequest) { request.Nonce = new(schema.Hash) }
	},
	"four attestations": alterFreshness(func(_ *fixture, proof *verify.FreshnessProof) { proof.Attestations = proof.Attestations[:4] }),
	"one attestation twice": alterFreshness(func(_ *fixture, proof *verify.FreshnessProof) {
		proof.Attestations[4] = proof.Attestations[3]
	}),
	"attestation of a stranger": alterFreshness(func(_ *fixture, proof *verify.FreshnessProof) { proof.Attestations[4].Member = 99 }),
	"attestation under a retired key": func(f *fixture, liar *namestest.Faults) {
		id := f.Log.Chain.Latest().Members[2].ID
		retiredKey := f.Log.Keys[id]
		f.Log.RotateKey(id)
		alterFreshness(func(f *fixture, proof *verify.FreshnessProof) {
			attestation := &proof.Attestations[2]
			attestation.Signature = schema.Sign(retiredKey, verify.AttestationMessage(f.Log.Chain.GenesisHash(), proof.Nonces.Root, attestation.Size))
		})(f, liar)
	},
	"four cosignatures": func(_ *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) {
			if reply.Head != nil {
				reply.Head.Cosignatures = reply.Head.Cosignatures[:4]
			}
		}
	},
	"smaller head": serveHead(func(*fixture) *schema.Head { return verifytest.NewLog(7).Head }),
	// A quorum has signed this head of the same genesis, which needs more than two liars.
	"forked head": serveHead(func(*fixture) *schema.Head {
		fork := verifytest.NewLog(7)
		for range 20 {
			fork.Commit()
		}
		return fork.Head
	}),
	"unknown epoch": serveHead(func(f *fixture) *schema.Head {
		head := *f.Log.Head
		head.Seal.Epoch = 1000
		return &head
	}),
}

func TestTwoLiarsCauseNoWrongAnswerOrRefusal(t *testing.T) {
	for name, configureLiar := range lies {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			f.requireCurrent("web")
			configureLiar(f, &f.Replicas[0].Faults)
			f.Replicas[1].AlterRequest, f.Replicas[1].AlterReply = f.Replicas[0].AlterRequest, f.Replicas[0].AlterReply
			f.Commit(namestest.MakeEndpoints("web", 5)...)
			f.clock.RunFor(time.Second)
			f.requireCurrent("web")
			f.requireNoRefusal(names.Query{Service: "web", All: true}, 2*names.MaxStaleness)
			f.requireCurrent("db")
		})
	}
}

// When every reply is altered on its way, the only correct outcome is a refusal.
func TestResolverRefusesWhenEveryReplyLies(t *testing.T) {
	t.Parallel()
	for name, configureLiar := range lies {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			f.requireCurrent("web")
			configureLiar(f, &f.Replicas[0].Faults)
			for _, replica := range f.Replicas[1:] {
				replica.AlterRequest, replica.AlterReply = f.Replicas[0].AlterRequest, f.Replicas[0].AlterReply
			}
			size := f.resolver.Status().Head.Size
			f.Commit(namestest.MakeEndpoints("web", 5)...)
			f.clock.RunFor(names.MaxStaleness)
			if answer, err := f.resolve(names.Query{Service: "web", All: true}); !errors.Is(err, names.ErrNotFresh) {
				t.Fatalf("answer is %+v, %v, expected ErrNotFresh", answer.Record, err)
			}
			if actual := f.resolver.Status().Head.Size; actual != size {
				t.Fatalf("resolver moved from size %d to %d", size, actual)
			}
		})
	}
}

func TestRequestedRefreshIntervalIsBounded(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.Replicas[0].AlterReply = func(reply *names.SyncReply) { reply.RefreshInterval = time.Hour }
	f.requireCurrent("web")
	if f.requireNoRefusal(names.Query{Service: "web", All: true}, 9*time.Second); f.client.SyncCount != 5 {
		t.Fatalf("resolver sent %d syncs in 9 s, expected one every 2 s", f.client.SyncCount)
	}
	f.setDown(true, 1, 2)
	f.requireNoRefusal(names.Query{Service: "web", All: true}, 2*names.MaxStaleness)
}
