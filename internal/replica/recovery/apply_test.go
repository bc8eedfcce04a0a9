package recovery_test

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestMemberFetchesAndPadsBeforeItVotes(t *testing.T) {
	f := newFixture(t)
	call, kept := f.planRecovery(), f.CommitEnrolment("host")
	call.Plan.Kept, call.Plan.LostSize = kept.Tree, kept.Size+20
	f.chain = f.buildChain(f.approve(call))
	f.restart()
	f.Continue()
	f.requirePhase(protocol.RecoveryApplying, false)
	if status := f.getStatus(); !slices.Contains(f.fetchedTrees, kept.Tree) || status.ExecutedSize != kept.Size {
		t.Fatalf("the fetched trees are %v and the executed size is %d, expected the kept tree of size %d", f.fetchedTrees, status.ExecutedSize, kept.Size)
	}

	f.executeSource()
	f.Continue()
	f.requirePhase(protocol.RecoveryResuming, true)
	if f.GetSize() != call.Plan.GetStartSize() || f.IsResumed() {
		t.Fatalf("the size is %d and IsResumed is %v, expected %d and false", f.GetSize(), f.IsResumed(), call.Plan.GetStartSize())
	}
	f.head = &schema.Head{Seal: schema.Seal{Generation: 1}}
	f.requirePhase(protocol.RecoveryIdle, true)
}

func TestLowerLinkDoesNotEndAPromise(t *testing.T) {
	f := newFixture(t)
	first := f.approve(f.planRecovery())
	f.requireSignature(first)
	second := f.approve(f.planRecovery())
	f.requireSignature(second)
	f.chain = f.buildChain(first)
	f.Continue()
	f.requirePhase(protocol.RecoveryPromised, false)
}

func TestFindKeptSize(t *testing.T) {
	f := newFixture(t)
	original, keptSize := f.chain, f.head.Size
	lossy := f.planRecovery()
	lossy.Plan.LostSize, lossy.Plan.Abandoned = keptSize+50, []schema.MemberID{2}
	lossyChain := f.buildChain(f.approve(lossy))
	sibling := f.planRecovery()
	sibling.Plan.Generation, sibling.Plan.Kept.Size, sibling.Plan.Abandoned = 2, keptSize+10, []schema.MemberID{2}
	siblingChain := f.buildChain(f.approve(sibling))

	for name, test := range map[string]struct {
		log       recovery.StoredLog
		isSibling bool
		member    string
		expected  int64
	}{
		"a participant's lost entries":          {recovery.StoredLog{Size: keptSize + 30, Chain: original}, false, "r1", keptSize},
		"an abandoned member's lost entries":    {recovery.StoredLog{Size: keptSize + 30, Chain: original}, false, "r2", 0},
		"an abandoned member that is behind":    {recovery.StoredLog{Size: keptSize - 1, Chain: original}, false, "r2", keptSize - 1},
		"an abandoned member without a loss":    {recovery.StoredLog{Size: keptSize + 30, Chain: original}, true, "r2", keptSize + 10},
		"the new generation, with a lost chain": {recovery.StoredLog{Size: keptSize + 90, Generation: 1, Chain: original}, false, "r2", keptSize + 90},
		"the padding of a replaced link":        {recovery.StoredLog{Size: keptSize + 52, Generation: 1, Chain: lossyChain}, true, "r1", keptSize},
	} {
		chain := lossyChain
		if test.isSibling {
			chain = siblingChain
		}
		size, err := recovery.FindKeptSize(test.log, chain, test.member)
		if size != test.expected || errors.Is(err, commit.ErrContradictedLog) != (test.expected == 0) {
			t.Errorf("%s: the kept size is %d with the error %v, expected %d", name, size, err, test.expected)
		}
	}
}

func TestLinkRecoversOnlyTheLossThatItNames(t *testing.T) {
	f := newFixture(t)
	keys, call := f.Participant.Keys, f.planRecovery()
	f.RequireNoError(keys.MarkLearner())
	call.Plan.Learners = []schema.RecoveredLearner{{Member: 1, Nonce: keys.GetLearnerMark()}}
	chain := f.buildChain(f.approve(call))
	if !recovery.IsLearnerRecovered(chain, &keys.Keys) || recovery.IsLearnerRecovered(f.chain, &keys.Keys) {
		t.Error("expected the learner to be recovered with the link only")
	}
	f.RequireNoError(keys.MarkLearner())
	if recovery.IsLearnerRecovered(chain, &keys.Keys) {
		t.Error("the link also recovers a later loss, which may include votes of its generation")
	}
}

func TestSelectChainPrefersTheHigherGenerationInEitherDirectory(t *testing.T) {
	f := newFixture(t)
	recovered, ownKey := f.buildChain(f.approve(f.planRecovery())), schema.PublicKeyOf(f.Participant.Keys.Signing)
	f.Source.RotateKey(1)
	ordinary := f.Source.GetChain()
	if recovery.SelectChain(ordinary, recovered, ownKey).Generation() != 1 || recovery.SelectChain(recovered, ordinary, ownKey) != recovered {
		t.Error("an ordinary link without a later head outranks a recovery")
	}
	if recovery.SelectChain(f.chain, ordinary, ownKey).Epoch() != ordinary.Epoch() {
		t.Error("the links that only the key directory holds are ignored")
	}
}

// writeLegacyFile stores value as programs of state version 3 did.
func (f *fixture) writeLegacyFile(name string, value []byte, logSize int64) {
	data := slices.Concat([]byte{1}, value, wire.Marshal(new(schema.Timestamp(logSize))))
	checksum := sha256.Sum256(data)
	f.RequireNoError(disk.WriteFile(f.keyDirectory, name, append(data, checksum[:]...), 0o600))
}

func TestFilesOfVersion3ExtendTheControlRecordUntilTheLogCoversThem(t *testing.T) {
	f := newFixture(t)
	admins := schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(verifytest.DeriveKey("successor"))}}
	f.Source.Execute(f.Source.Sign("admin", &schema.SetAdmins{Admins: admins}))
	changeSize := f.Source.Publish().Size
	f.RequireNoError(f.keyDirectory.Remove(keystore.RecordFileName))
	f.writeLegacyFile("admins", wire.Marshal(&admins), changeSize)
	f.writeLegacyFile("peak-member-id", wire.Marshal(new(schema.MemberID(9))), changeSize)
	f.writeLegacyFile("view", nil, 0)
	for range 2 {
		f.restart()
		status := f.getStatus()
		if control := status.Control; !slices.Equal(control.Admins.Keys, admins.Keys) || control.LastMemberID != 9 || status.ControlSize != changeSize {
			t.Fatalf("the control record of size %d has the admins %v and the last ID %d, expected those of the files", status.ControlSize, control.Admins.Keys, control.LastMemberID)
		}
	}

	f.executeSource()
	f.restart()
	files, err := f.keyDirectory.List()
	if control := f.getStatus().Control; err != nil || !slices.Equal(files, []string{keystore.RecordFileName, "secrets"}) || !control.Equal(f.view.BuildControl()) {
		t.Errorf("the key directory has %v with the error %v, expected only the secrets and the record of the executed state", files, err)
	}
}
