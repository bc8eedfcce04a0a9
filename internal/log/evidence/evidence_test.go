package evidence

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A fixture is two logs with one genesis and the same keys, which diverge in epoch 1.
type fixture struct {
	log, fork *verifytest.Log
	// The heads of each branch after the divergence, in order of size.
	heads, forkHeads []*schema.Head
}

func newFixture() *fixture {
	f := &fixture{log: verifytest.NewLog(7), fork: verifytest.NewLog(7)}
	f.log.RotateKey(1)
	f.fork.RotateKey(1)
	f.fork.NameRoot[0]++
	for range 3 {
		f.heads, f.forkHeads = append(f.heads, f.log.Commit()), append(f.forkHeads, f.fork.Commit())
	}
	return f
}

func (f *fixture) signVote(member schema.MemberID, edit func(*pbft.Vote)) pbft.Vote {
	vote := pbft.Vote{Statement: pbft.Statement{Phase: pbft.PhaseCommit, Epoch: 1, Slot: 9}, Endorsement: pbft.Endorsement{Member: member}}
	edit(&vote)
	vote.Sign(f.log.Chain.GenesisHash(), pbft.Ed25519{Key: f.log.Keys[member]})
	return vote
}

func (f *fixture) buildEquivocation(editSecond func(*pbft.Vote)) Proof {
	return &Equivocation{pbft.Equivocation{First: f.signVote(1, func(*pbft.Vote) {}), Second: f.signVote(1, editSecond)}}
}

// buildConflict sets the log's head at index against the fork's, with the cosignatures of cosigners.
func (f *fixture) buildConflict(index, forkIndex int, cosigners ...schema.MemberID) *Conflict {
	conflict := &Conflict{Committed: *f.heads[index], Other: *f.forkHeads[forkIndex]}
	conflict.Other.Cosignatures = nil
	for _, id := range cosigners {
		conflict.Other.Cosignatures = append(conflict.Other.Cosignatures, f.fork.Cosign(&conflict.Other, id))
	}
	if index > forkIndex {
		conflict.PrefixRoot, conflict.PrefixProof = f.heads[forkIndex].Root, f.log.ProveConsistency(conflict.Other.Size, conflict.Committed.Size)
	} else if index < forkIndex {
		conflict.PrefixRoot, conflict.PrefixProof = f.forkHeads[index].Root, f.fork.ProveConsistency(conflict.Committed.Size, conflict.Other.Size)
	}
	return conflict
}

func (f *fixture) verify(proof Proof) (*Finding, error) {
	return Verify(Marshal(f.log.Chain, proof), f.log.Chain.GenesisHash())
}

func listCulprits(finding *Finding) string {
	var names []string
	for _, culprit := range finding.Culprits {
		names = append(names, culprit.Name)
	}
	return strings.Join(names, " ")
}

func changeDigest(vote *pbft.Vote) { vote.Digest[0]++ }

func TestValidProofsNameTheCulprits(t *testing.T) {
	f := newFixture()
	for name, test := range map[string]struct {
		proof    Proof
		kind     Kind
		culprits string
	}{
		"two votes":           {f.buildEquivocation(changeDigest), KindEquivocation, "r1"},
		"one cosigner":        {f.buildConflict(1, 1, 6), KindFalseCosignature, "r6"},
		"repeated cosigner":   {f.buildConflict(1, 1, 6, 6, 6, 6, 6), KindFalseCosignature, "r6"},
		"two cosigners":       {f.buildConflict(1, 1, 6, 7), KindFalseCosignature, "r6 r7"},
		"three cosigners":     {f.buildConflict(1, 1, 5, 6, 7), KindFork, "r5"},
		"fork of equal size":  {f.buildConflict(1, 1, 3, 4, 5, 6, 7), KindFork, "r3 r4 r5"},
		"fork that is longer": {f.buildConflict(0, 2, 3, 4, 5, 6, 7), KindFork, "r3 r4 r5"},
		"fork that is short":  {f.buildConflict(2, 0, 1, 2, 3, 4, 5), KindFork, "r1 r2 r3 r4 r5"},
	} {
		finding, err := f.verify(test.proof)
		if err != nil || finding.Kind != test.kind || listCulprits(finding) != test.culprits {
			t.Errorf("%s: got %+v and error %v, expected %s by %s", name, finding, err, test.kind, test.culprits)
		}
	}
}

func TestHonestSignaturesProveNothing(t *testing.T) {
	f := newFixture()
	editConflict := func(edit func(*Conflict)) Proof {
		conflict := f.buildConflict(2, 0, 1)
		edit(conflict)
		return conflict
	}
	for name, proof := range map[string]Proof{
		"one vote twice":           f.buildEquivocation(func(v *pbft.Vote) { v.Serial++ }),
		"votes in two views":       f.buildEquivocation(func(v *pbft.Vote) { v.Digest[0], v.View = 1, 1 }),
		"votes in two slots":       f.buildEquivocation(func(v *pbft.Vote) { v.Digest[0], v.Slot = 1, 10 }),
		"votes in two epochs":      f.buildEquivocation(func(v *pbft.Vote) { v.Digest[0], v.Epoch = 1, 0 }),
		"votes in two phases":      f.buildEquivocation(func(v *pbft.Vote) { v.Digest[0], v.Phase = 1, pbft.PhasePrepare }),
		"one head twice":           &Conflict{Committed: *f.heads[0], Other: *f.heads[0], PrefixRoot: f.forkHeads[0].Root},
		"consistent heads":         editConflict(func(c *Conflict) { c.Other = *f.heads[0] }),
		"unproven prefix":          editConflict(func(c *Conflict) { c.Other, c.PrefixRoot = *f.heads[0], f.forkHeads[0].Root }),
		"uncommitted head":         editConflict(func(c *Conflict) { c.Committed.Cosignatures = c.Committed.Cosignatures[1:] }),
		"another tree's signature": editConflict(func(c *Conflict) { c.Other.Cosignatures = f.heads[0].Cosignatures }),
		"unknown epoch":            editConflict(func(c *Conflict) { c.Other.Seal.Epoch = 9 }),
	} {
		if finding, err := f.verify(proof); err == nil {
			t.Errorf("%s: proves %+v", name, finding)
		}
	}
	if _, err := Verify(Marshal(f.log.Chain, f.buildConflict(1, 1, 6)), schema.Hash{1}); err == nil {
		t.Error("a proof was accepted for another genesis")
	}
}

// Whatever the input, only r1, whose key made the seeds, can be named.
func FuzzVerify(f *testing.F) {
	fixture := newFixture()
	for _, proof := range []Proof{fixture.buildEquivocation(changeDigest), fixture.buildConflict(2, 0, 1)} {
		encoded := Marshal(fixture.log.Chain, proof)
		f.Add(encoded)
		f.Add(slices.Concat(encoded[:len(magic)], []byte{formatVersion + 1}, encoded[len(magic)+1:]))
		f.Add(bytes.Clone(encoded[:len(encoded)/2]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if finding, err := Verify(data, fixture.log.Chain.GenesisHash()); err == nil && listCulprits(finding) != "r1" {
			t.Errorf("the input proves %+v", finding)
		}
	})
}
