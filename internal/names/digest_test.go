package names_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// alterSigned returns the lie that alters every reply with signed changes.
func alterSigned(alter func(f *fixture, reply *names.SyncReply)) lie {
	return func(f *fixture, liar *namestest.Faults) {
		liar.AlterReply = func(reply *names.SyncReply) {
			if reply.Signed != nil {
				alter(f, reply)
			}
		}
	}
}

// alterRequest returns the lie that has the correct members sign the result of another request.
func alterRequest(alter func(f *fixture, request *names.SyncRequest)) lie {
	return func(f *fixture, liar *namestest.Faults) {
		liar.AlterRequest = func(request *names.SyncRequest) { alter(f, request) }
	}
}

var digestLies = map[string]lie{
	"forged change": alterSigned(func(_ *fixture, reply *names.SyncReply) {
		reply.Signed.Changes = bytes.ReplaceAll(reply.Signed.Changes, []byte{10, 0, 0}, []byte{10, 6, 6})
	}),
	"omitted change":    alterSigned(func(_ *fixture, reply *names.SyncReply) { reply.Signed.Changes = nil }),
	"omitted head":      alterSigned(func(_ *fixture, reply *names.SyncReply) { reply.Head, reply.Consistency = nil, nil }),
	"omitted digest":    alterSigned(func(_ *fixture, reply *names.SyncReply) { reply.Signed = nil }),
	"four signatures":   alterSigned(func(_ *fixture, r *names.SyncReply) { r.Signed.Proof.Signatures = r.Signed.Proof.Signatures[:4] }),
	"a signature twice": alterSigned(func(_ *fixture, r *names.SyncReply) { r.Signed.Proof.Signatures[4] = r.Signed.Proof.Signatures[3] }),
	"a non-member":      alterSigned(func(_ *fixture, r *names.SyncReply) { r.Signed.Proof.Signatures[4].Member = 99 }),
	"signatures for another epoch": alterSigned(func(f *fixture, reply *names.SyncReply) {
		proof := &reply.Signed.Proof
		message := verify.DigestMessage(f.Log.Chain.GenesisHash(), 1, f.Log.Head.Size, f.Trie.Root(), proof.Digests.Root)
		for index, signature := range proof.Signatures {
			proof.Signatures[index].Signature = schema.Sign(f.Log.Keys[signature.Member], message)
		}
	}),
	"digest of another nonce": alterRequest(func(_ *fixture, request *names.SyncRequest) { request.Nonce = new(schema.Hash) }),
	"digest of another base":  alterRequest(func(f *fixture, request *names.SyncRequest) { request.NameRoot = f.Trie.Root() }),
	"digest of another selection": alterRequest(func(_ *fixture, request *names.SyncRequest) {
		request.Remove = []trie.Selector{{Prefix: nametrie.ServicePrefix("web")}}
	}),
}

// replyCounts counts the replies to nonces by their kind.
type replyCounts struct{ signed, proven int }

// startDigests caches web, waits until the resolver gets signed changes, and counts the replies from then.
func (f *fixture) startDigests() *replyCounts {
	f.requireCurrent("web")
	f.requireNoRefusal(allWebQuery, time.Second)
	counts := new(replyCounts)
	for _, replica := range f.Replicas {
		replica.AlterReply = func(reply *names.SyncReply) {
			if reply.Signed != nil {
				counts.signed++
			} else if reply.Freshness != nil {
				counts.proven++
			}
		}
	}
	return counts
}

func corruptDigestSignature(message *names.PeerMessage) {
	if message.DigestResponse != nil {
		message.DigestResponse.Signature[0]++
	}
}

func TestTwoFaultyMembersCannotForceProofs(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"bad signatures": func(f *fixture) {
			f.Replicas[1].AlterPeerMessage, f.Replicas[2].AlterPeerMessage = corruptDigestSignature, corruptDigestSignature
		},
		"silent entry replicas": func(f *fixture) { f.setDown(true, 1, 2) },
		"members that missed the selection": func(f *fixture) {
			f.setDown(true, 4, 5)
			f.requireCurrent("db")
			f.clock.RunFor(time.Second)
			f.setDown(false, 4, 5)
			f.setDown(true, 6, 7)
		},
		"epoch change within a round": func(f *fixture) {
			f.Replicas[0].AlterPeerMessage = func(message *names.PeerMessage) {
				if message.DigestRequest != nil && f.Log.Chain.Epoch() == 0 {
					f.Log.RotateKey(2)
					f.PublishHead()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			counts := f.startDigests()
			injectFault(f)
			f.requireChanges(2)
			if counts.proven > 0 || counts.signed == 0 {
				t.Errorf("replies are %+v, expected only signed ones", *counts)
			}
		})
	}
}

func TestProofsReplaceDigestsWithoutAQuorumOfSigners(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	counts := f.startDigests()
	f.requireChanges(1)
	record := f.requireCurrent("web").Record
	for _, replica := range f.Replicas[4:] {
		replica.AlterPeerMessage = corruptDigestSignature
	}
	f.requireNoRefusal(allWebQuery, names.MaxStaleness)
	if f.requireCurrent("web").Record != record || counts.proven == 0 {
		t.Errorf("replies are %+v, expected proofs that keep the unchanged Record", *counts)
	}
	f.requireChanges(2)
	f.Replicas[4].AlterPeerMessage, *counts = nil, replyCounts{}
	f.requireChanges(5)
	if counts.signed == 0 {
		t.Errorf("replies are %+v, expected signed ones again", *counts)
	}
}

func TestMemberSignsOnlyAnAttestedRoundOfKnownVersions(t *testing.T) {
	for name, alter := range map[string]func(*names.DigestRequest){
		"unaltered":         func(*names.DigestRequest) {},
		"smaller size":      func(r *names.DigestRequest) { r.Size-- },
		"later nonce":       func(r *names.DigestRequest) { r.Nonces[0][0]++ },
		"four attestations": func(r *names.DigestRequest) { r.Attestations = r.Attestations[:4] },
		"unknown name root": func(r *names.DigestRequest) { r.NameRoot[0]++ },
		"unknown base":      func(r *names.DigestRequest) { r.Bases[0][0]++ },
		"unknown selection": func(r *names.DigestRequest) { r.Definitions = nil },
		"nonce index":       func(r *names.DigestRequest) { r.Queries[0].NonceIndex = 2 },
		"short prefix":      func(r *names.DigestRequest) { r.Definitions[0].Add[0] = trie.Selector{} },
	} {
		f := newFixture(t, names.ResolverConfig{})
		var recorded []byte
		f.Replicas[0].AlterPeerMessage = func(message *names.PeerMessage) { recorded = wire.Marshal(message) }
		f.startDigests()
		f.resolver.Close()
		var message names.PeerMessage
		if err := wire.Unmarshal(recorded, &message); err != nil {
			t.Fatal(err)
		}
		alter(message.DigestRequest)
		hasSigned := false
		f.Replicas[2].AlterPeerMessage = func(m *names.PeerMessage) { hasSigned = m.DigestResponse.Signature != schema.Signature{} }
		_ = f.Replicas[2].Server.Receive(2, wire.Marshal(&message))
		f.clock.RunFor(time.Second)
		if hasSigned != (name == "unaltered") {
			t.Errorf("%s: the member has signed: %t", name, hasSigned)
		}
	}
}

func TestSignedChangesServeEveryKindOfQuery(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.startDigests()
	// The last step exceeds changes.MaxLength.
	for _, count := range []int{0, 1, 48, 49, 300, 5000} {
		endpoints := namestest.MakeEndpoints("api", count)
		for index := range endpoints {
			endpoints[index].Address = fmt.Sprintf("10.0.0.1:%d", count)
		}
		f.Commit(endpoints...)
		f.requireNoRefusal(allWebQuery, time.Second)
		instance, err := f.resolve(names.Query{Service: "api", Instance: "i0"})
		if err != nil || !slices.Equal(instance.Endpoints, endpoints[:min(count, 1)]) {
			t.Fatalf("%d instances: i0 gives %+v and %v", count, instance.Record, err)
		}
		all := f.requireCurrent("api")
		sample, err := f.resolve(names.Query{Service: "api"})
		isForeign := func(e schema.Endpoint) bool { return !slices.Contains(all.Endpoints, e) }
		if err != nil || sample.Complete != (count <= 48) || len(sample.Endpoints) < min(count, 32) || slices.ContainsFunc(sample.Endpoints, isForeign) {
			t.Fatalf("%d instances: the sample is %+v with error %v", count, sample.Record, err)
		}
		derived, err := f.resolver.Lookup(names.Query{Service: "api", Instance: "i1"})
		if err != nil || (len(derived.Endpoints) == 1) != (count > 1) {
			t.Fatalf("%d instances: i1 gives %+v and %v from the cached service", count, derived.Record, err)
		}
	}
}

func TestReleasedResolverGetsFullProofs(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	session := f.Replicas[0].Server.NewSession()
	selection := trie.NewSelection(trie.Sample{MaxLeaves: 48}).Update([]trie.Selector{{Prefix: nametrie.ServicePrefix("web"), Sampled: true}}, nil)
	partial, head := trie.Partial{}, new(schema.Head)
	for count := range 3 {
		f.Commit(namestest.MakeEndpoints("web", 4+count)...)
		result := f.sendSync(session, &names.SyncRequest{
			Nonce: new(schema.Hash), Size: head.Size, NameRoot: head.Seal.NameRoot,
			Held: &names.HeldSelection{Sample: selection.Sample(), Selectors: selection.Selectors()},
		})
		f.clock.RunFor(time.Second)
		reply, chain := result.reply, f.Log.Chain
		var err error
		partial, err = trie.CheckDelta(partial, reply.Delta, f.Trie.Root(), selection)
		err = errors.Join(err, chain.VerifyHead(reply.Head), verify.CheckConsistency(head.Tree, reply.Head.Tree, reply.Consistency),
			chain.VerifyFreshness(reply.Head, schema.Hash{}, reply.Freshness))
		if err != nil || reply.ReplyOptions != (names.ReplyOptions{}) {
			t.Fatalf("reply has the options %+v and the error %v, expected neither", reply.ReplyOptions, err)
		}
		head, f.Replicas[0].IsCongested = reply.Head, true
	}
}

func TestOnlyAReplicaWithManySessionsUsesDigests(t *testing.T) {
	f := &fixture{T: t, clock: new(sched.Virtual)}
	f.Cluster = namestest.NewCluster(f.clock, oneWayDelay, func(config *names.ServerConfig) { config.MinDigestSessions = 4 })
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{})
	f.Commit(namestest.MakeEndpoints("web", 1)...)
	counts := f.startDigests()
	for _, step := range []struct {
		sessionCount int
		isSigned     bool
	}{{3, false}, {4, true}, {2, true}, {1, false}} {
		var others []*names.Session
		for range step.sessionCount - 1 {
			others = append(others, f.Replicas[0].Server.NewSession())
			f.startSync(others[len(others)-1], nil)
		}
		*counts = replyCounts{}
		f.requireChanges(1)
		if (counts.signed > counts.proven) != step.isSigned {
			t.Errorf("replies are %+v with %d sessions, expected signed ones: %t", *counts, step.sessionCount, step.isSigned)
		}
		for _, session := range others {
			session.Close()
		}
	}
}
