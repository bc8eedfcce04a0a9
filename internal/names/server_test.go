package names_test

import (
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A syncResult is filled in when its reply arrives.
type syncResult struct {
	done    bool
	reply   names.SyncReply
	refusal *schema.Refusal
}

func (f *fixture) startSync(session *names.Session, nonce *schema.Hash) *syncResult {
	return f.sendSync(session, &names.SyncRequest{Nonce: nonce, Held: new(names.HeldSelection)})
}

func (f *fixture) sendSync(session *names.Session, request *names.SyncRequest) *syncResult {
	result := new(syncResult)
	session.HandleSync(wire.Marshal(request), func(payload []byte, refusal *schema.Refusal) {
		if result.done {
			f.Error("sync got two replies")
		}
		result.done, result.refusal = true, refusal
		if refusal == nil {
			if err := wire.Unmarshal(payload, &result.reply); err != nil {
				f.Error(err)
			}
		}
	})
	return result
}

func TestOneRoundProvesEveryNonce(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	server := f.Replicas[0].Server
	for count := 1; count <= 18; count++ {
		var results []*syncResult
		for i := range count {
			results = append(results, f.startSync(server.NewSession(), &schema.Hash{byte(i)}))
		}
		f.clock.RunFor(time.Second)
		for i, result := range results {
			if err := f.Log.Chain.VerifyFreshness(result.reply.Head, schema.Hash{byte(i)}, result.reply.Freshness); err != nil {
				t.Fatalf("nonce %d of %d: %v", i, count, err)
			}
		}
		if rounds := server.Stats().Rounds; rounds != uint64(count) {
			t.Fatalf("%d batches took %d rounds", count, rounds)
		}
	}
}

func TestLaggingServerWaitsForTheAttestedHead(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	lagging := f.Replicas[0]
	lagging.Lagging = true
	f.Commit()
	result := f.startSync(lagging.Server.NewSession(), new(schema.Hash))
	f.clock.RunFor(300 * time.Millisecond)
	if result.done || lagging.AheadHints == 0 {
		t.Fatalf("sync is done: %t, after %d hints; expected it to wait and the replica to be told", result.done, lagging.AheadHints)
	}
	lagging.Lagging = false
	f.PublishHead()
	f.clock.RunFor(0)
	if !result.done || result.reply.Head.Tree != f.Log.Head.Tree {
		t.Fatalf("result is %+v, expected the new head at once", result)
	}
}

func TestServerRefusesWithoutQuorum(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.setDown(true, 6, 7)
	f.Replicas[4].Key = f.Replicas[3].Key // its attestations are invalid
	result := f.startSync(f.Replicas[0].Server.NewSession(), new(schema.Hash))
	f.clock.RunFor(time.Second)
	if result.refusal == nil || result.refusal.Code != schema.Unavailable {
		t.Fatalf("result is %+v, expected Unavailable within 1 s", result)
	}
}

func TestFloodsAreRateLimited(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	server, signatureCount := f.Replicas[0].Server, 0
	f.DropPeerMessage = func() bool { signatureCount++; return true }
	session := server.NewSession()
	for i := range 10_000 {
		if err := server.Receive(2, wire.Marshal(&names.PeerMessage{NonceRoot: tlog.Hash{byte(i), byte(i >> 8)}})); err != nil {
			t.Fatal(err)
		}
		f.startSync(session, nil)
		f.clock.RunFor(100 * time.Microsecond)
	}
	if syncCount := server.Stats().Syncs; signatureCount > 160 || syncCount > 1010 {
		t.Fatalf("floods of one second cost %d signatures and %d syncs", signatureCount, syncCount)
	}
	f.DropPeerMessage = nil
	f.requireCurrent("web")
}

func TestAttestationMustComeFromItsMember(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	if f.Replicas[0].Server.Receive(2, wire.Marshal(&names.PeerMessage{Attestation: &verify.Attestation{Member: 3}})) == nil {
		t.Fatal("member 2 can occupy the attestation of member 3")
	}
}

func FuzzServerInput(f *testing.F) {
	selectors := []delta.Selector{{Prefix: nametrie.ServicePrefix("web"), Sampled: true}, {}}
	f.Add(wire.Marshal(&names.SyncRequest{Nonce: new(schema.Hash), Size: 1, Held: &names.HeldSelection{Selectors: selectors}, Add: selectors}))
	f.Add(wire.Marshal(&names.PeerMessage{Attestation: &verify.Attestation{Member: 2}}))
	cluster := newFixture(nil, names.ResolverConfig{})
	f.Fuzz(func(t *testing.T, payload []byte) {
		server, replyCount := cluster.Replicas[0].Server, 0
		_ = server.Receive(2, payload)
		session := server.NewSession()
		defer session.Close()
		session.HandleSync(payload, func([]byte, *schema.Refusal) { replyCount++ })
		cluster.clock.RunFor(2 * time.Second)
		if replyCount != 1 {
			t.Fatalf("sync got %d replies, expected 1", replyCount)
		}
	})
}

// FuzzSyncReply overwrites part of every genuine reply.
func FuzzSyncReply(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(900), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		cluster := newFixture(t, names.ResolverConfig{})
		cluster.Replicas[0].AlterReply = func(reply *names.SyncReply) {
			payload := wire.Marshal(reply)
			copy(payload[int(offset)%len(payload):], patch)
			if patched := new(names.SyncReply); wire.Unmarshal(payload, patched) == nil {
				*reply = *patched
			}
		}
		cluster.requireCurrent("web")
		cluster.requireChanges(1)
	})
}
