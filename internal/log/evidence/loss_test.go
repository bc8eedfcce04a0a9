package evidence

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func buildConflictOf(log *verifytest.Log, other *schema.Head) *Conflict {
	return &Conflict{Committed: *log.Head, Other: *other, PrefixRoot: testutil.Must(tlog.TreeHash(other.Size, log)), PrefixProof: log.ProveConsistency(other.Size, log.Head.Size)}
}

// The members keep their keys through a recovery, so the author of a file can claim any epoch for a cosignature.
func TestDroppedHeadProvesNothingInAnyEpoch(t *testing.T) {
	t.Parallel()
	for _, lostSize := range []int64{0, 100} {
		f := newFixture()
		dropped := f.log.Fork()
		dropped.Commit()
		f.log.ApplyRecovery(f.log.PlanRecovery(lostSize))
		f.log.RotateKey(7)
		for epoch := range f.log.Chain.Epoch() + 1 {
			conflict := buildConflictOf(f.log, dropped.Head)
			conflict.Other.Seal.Epoch, conflict.Other.Cosignatures = epoch, dropped.Head.Cosignatures[:4]
			if finding, err := f.verify(conflict); err == nil {
				t.Errorf("with the lost size %d and epoch %d the finding is %+v, expected an error", lostSize, epoch, finding)
			}
		}
	}
}

func TestHeadAfterARecoveryProvesNothingUnderTheEarlierChain(t *testing.T) {
	t.Parallel()
	f := newFixture()
	recovered := f.log.Fork()
	recovered.ApplyRecovery(recovered.PlanRecovery(0))
	other := recovered.Commit()
	for f.log.Size() < other.Size {
		f.log.Commit()
	}
	conflict := buildConflictOf(f.log, other)
	if finding, err := f.verify(conflict); err == nil {
		t.Errorf("the finding is %+v, expected an error", finding)
	}
	if conflict.Other.Seal.Epoch--; ExcludesUnknownRecovery(other, &conflict.Other) {
		t.Error("ExcludesUnknownRecovery holds for an altered seal")
	}
}

func TestFalseCosignatureAfterARecoveryNeedsItsSealOrALaterKey(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.log.ApplyRecovery(f.log.PlanRecovery(0))
	f.log.RotateKey(1)
	fork := f.log.Fork()
	fork.NameRoot[0]++
	f.log.Commit()
	for _, test := range []struct {
		member            schema.MemberID
		hasSeal, isProven bool
	}{{2, true, true}, {2, false, false}, {1, false, true}} {
		other := *fork.Fork().Commit()
		if other.Cosignatures = []schema.Cosignature{fork.Cosign(&other, test.member)}; !test.hasSeal {
			other.SealProof = nil
		}
		if _, err := f.verify(buildConflictOf(f.log, &other)); (err == nil) != test.isProven {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestVotesOfTwoGenerationsAreNoEquivocation(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.log.ApplyRecovery(f.log.PlanRecovery(0))
	signVote := func(generation uint64, digest byte) pbft.Vote {
		vote := pbft.Vote{Statement: pbft.Statement{Phase: pbft.PhaseCommit, Epoch: 2, Slot: 99}, Endorsement: pbft.Endorsement{Member: 1}}
		vote.Digest[0] = digest
		vote.Sign(schema.ComputeSigningDomain(f.log.Chain.GenesisHash(), generation), pbft.Ed25519{Key: f.log.Keys[1]})
		return vote
	}
	for generation, isProven := range []bool{false, true} {
		if _, err := f.verify(&Equivocation{pbft.Equivocation{First: signVote(1, 1), Second: signVote(uint64(generation), 2)}}); (err == nil) != isProven {
			t.Errorf("error for votes of generations 1 and %d is %v, expected a proof: %t", generation, err, isProven)
		}
	}
}
