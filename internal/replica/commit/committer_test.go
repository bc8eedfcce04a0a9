package commit_test

import (
	"math"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A fixture is a started Committer whose ledger lacks the batch of the head next.
type fixture struct {
	*envtest.Replica
	committer commit.Committer
	next      *schema.Head
	mayVote   bool
	// committed and target are those of the last events.
	committed, target *schema.Head
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t), mayVote: true}
	f.committer.Init(commit.Config{
		Env: f.Env, Keys: f.Keys, Peers: &f.Peers, Executor: f,
		GetSignableSize: func() int64 { return math.MaxInt64 },
		MayVote:         func() bool { return f.mayVote }, GetCatchUpGoal: func() *schema.Head { return nil },
		OnTarget: func(head *schema.Head) { f.target = head },
		OnCommit: func(head *schema.Head, _ []*state.View) { f.committed = head },
	}, f.Stored)
	f.committer.Start()
	f.next, f.committed = f.CommitEnrolment("host"), nil
	return f
}

// receiveCosign delivers a cosignature of next by the key of signer.
func (f *fixture) receiveCosign(from *peers.Peer, signer string) {
	message := f.next.CosignatureMessage(f.GetChain().Origin(), f.next.Seal.CosignatureTime())
	f.committer.ReceiveCosign(from, &peermsg.Cosign{Size: f.next.Size, Signature: schema.Sign(verifytest.DeriveKey(signer), message)})
}

func TestHeadNeedsAQuorumOfDistinctValidCosignatures(t *testing.T) {
	f := newFixture(t)
	others := f.Peers.List()
	f.receiveCosign(others[0], others[0].Name) // ahead of the batch
	f.committer.AddBatches(f.ReplaySource())
	for _, index := range []int{1, 2, 2} {
		f.receiveCosign(others[index], others[index].Name)
	}
	f.receiveCosign(others[3], "another key")
	if f.committed != nil || !slices.Equal(f.Peers.Culprits, []schema.MemberID{others[3].ID}) {
		t.Fatalf("4 valid cosignatures give head %v and culprits %v, expected no head and member %d", f.committed, f.Peers.Culprits, others[3].ID)
	}
	f.receiveCosign(others[4], others[4].Name)
	if f.committed == nil || f.committed.Tree != f.next.Tree {
		t.Fatalf("5 valid cosignatures give head %v, expected tree %v", f.committed, f.next.Tree)
	}
	f.RequireNoError(f.GetChain().VerifyHead(f.committed))
}

func TestReplicaCosignsOnlyOnceItMayVote(t *testing.T) {
	f := newFixture(t)
	f.mayVote = false
	f.committer.AddBatches(f.ReplaySource())
	if len(f.Peers.Sent) != 0 {
		t.Fatalf("a learner has sent %v", f.Peers.Sent)
	}
	f.mayVote = true
	f.committer.CosignPending()
	f.committer.CosignPending()
	if len(f.Peers.Sent) != 1 {
		t.Errorf("%d cosignatures were sent, expected 1", len(f.Peers.Sent))
	}
}

func TestTargetIsCommittedOnlyOnceExecuted(t *testing.T) {
	f := newFixture(t)
	f.committer.LearnHead(f.next)
	if f.target != f.next || f.committed != nil {
		t.Fatal("expected an unexecuted head to become the target only")
	}
	f.committer.AddBatches(f.ReplaySource())
	if f.committed != f.next || f.committer.GetView().LogSize() != f.next.Size {
		t.Error("the executed target is not committed")
	}
}

func TestHeadThatContradictsTheLogStopsTheReplica(t *testing.T) {
	f := newFixture(t)
	f.committer.AddBatches(f.ReplaySource())
	f.committer.LearnHead(envtest.NewReplica(t).CommitEnrolment("another-host"))
	if f.Failure == nil || f.committed != nil {
		t.Errorf("a fork gives failure %v and head %v, expected a failure and no head", f.Failure, f.committed)
	}
}

func TestExecutionLagIsThatBehindACorrectPeer(t *testing.T) {
	f := newFixture(t)
	size := f.committer.Executor.GetSize()
	for index, step := range []struct{ lead, expected int64 }{{1 << 40, 0}, {1 << 50, 0}, {30, 30}, {20, 30}, {50, 50}} {
		f.committer.ReceiveCosign(f.Peers.List()[index], &peermsg.Cosign{Size: size + step.lead})
		if lag := f.committer.GetExecutionLag(); lag != step.expected {
			t.Errorf("lag is %d after %d peers' cosignatures, expected %d", lag, index+1, step.expected)
		}
	}
}
