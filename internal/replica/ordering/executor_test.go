package ordering

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

// An executorFixture is an Executor with a record of its events.
type executorFixture struct {
	*envtest.Replica
	executor Executor
	events   []string
}

func newExecutorFixture(t *testing.T) *executorFixture {
	f := &executorFixture{Replica: envtest.NewReplica(t)}
	recordEvent := func(parts ...any) { f.events = append(f.events, fmt.Sprint(parts...)) }
	f.executor.Init(ExecutorConfig{
		Env: f.Env, FindAdmitted: func(schema.Hash) *Request { return nil },
		OnVerified: func(schema.MemberID, bool) {}, OnDecided: func(*Batch) {}, OnPeersChanged: func() {},
		OnExecuted:    func(batch *Batch, _ *ledger.Batch) { recordEvent("executed ", batch.Slot-f.Stored.Head.Seal.Slot) },
		OnAppended:    func(batches []*ledger.Batch) { recordEvent("appended ", len(batches)) },
		OnJobFinished: func() { recordEvent("finished") },
	}, f.Stored)
	return f
}

// buildProposal returns a batch of member 2 for the slot that is offset after the stored head.
func (f *executorFixture) buildProposal(offset uint64, requests ...[]byte) pbft.Batch {
	payload := wire.Marshal(&state.Batch{Proposer: 2, Time: schema.TimestampOf(f.Clock.WallTime()), Requests: requests})
	return pbft.Batch{Slot: f.Stored.Head.Seal.Slot + offset, Digest: pbft.HashPayload(payload), Payload: payload}
}

func TestDecisionsExecuteInSlotOrderWithOneJob(t *testing.T) {
	f := newExecutorFixture(t)
	for _, offset := range []uint64{2, 4, 1} {
		f.executor.enqueueDecision(term{epoch: f.GetChain().Epoch()}, f.buildProposal(offset))
		f.Clock.RunFor(time.Second)
	}
	if expected := []string{"executed 1", "executed 2", "appended 2", "finished"}; !slices.Equal(f.events, expected) {
		t.Errorf("events are %q, expected %q", f.events, expected)
	}
}

func TestProposalsAndDecisionsOfAnEndedEpochAreNotExecuted(t *testing.T) {
	f := newExecutorFixture(t)
	f.executor.prepareBatch(f.buildProposal(1, f.Source.SignEnroll("host").Marshal()), 2)
	f.executor.enqueueDecision(term{epoch: f.GetChain().Epoch() - 1}, f.buildProposal(1))
	f.Clock.RunFor(time.Second)
	if len(f.events) != 0 {
		t.Errorf("events are %q, expected none", f.events)
	}
}

func TestBackupValidatesRequestsProposerAndTime(t *testing.T) {
	f := newExecutorFixture(t)
	var consensus Consensus
	consensus.Init(ConsensusConfig{Env: f.Env, Proposer: f.newBackup(), Executor: &f.executor, Committer: headlessCommitter{}}, StoredVotes{})
	stale := f.buildProposal(1)
	f.Clock.RunFor(2 * f.GetView().Parameters().MaxClockSkew)
	for _, step := range []struct {
		name     string
		leader   schema.MemberID
		proposal pbft.Batch
		isValid  bool
	}{
		{"valid request", 2, f.buildProposal(1, f.Source.SignEnroll("host").Marshal()), true},
		{"another proposer", 3, f.buildProposal(1), false},
		{"stale time", 2, stale, false},
		{"malformed request", 2, f.buildProposal(1, []byte("malformed")), false},
	} {
		f.executor.prepareBatch(step.proposal, step.leader)
		f.Clock.RunFor(time.Millisecond)
		err := consensus.validateProposal(step.leader, step.proposal)
		if (err == nil) != step.isValid {
			t.Errorf("%s: error is %v, expected validity %v", step.name, err, step.isValid)
		}
	}
}

func TestOnlyAnAcceptedRaiseOfTheMaxClockSkewAdmitsItsBatch(t *testing.T) {
	f := newExecutorFixture(t)
	var consensus Consensus
	consensus.Init(ConsensusConfig{Env: f.Env, Proposer: f.newBackup(), Executor: &f.executor, Committer: headlessCommitter{}}, StoredVotes{})
	signRaise := func(author string, maxSkew time.Duration) []byte {
		parameters := *f.GetView().Parameters()
		parameters.MaxClockSkew = maxSkew
		return f.Source.Sign(author, &schema.SetParameters{Parameters: parameters}).Marshal()
	}
	steps := []struct {
		name     string
		proposal pbft.Batch
		isValid  bool
	}{
		{"sufficient raise", f.buildProposal(1, signRaise("admin", 2*time.Minute)), true},
		{"insufficient raise", f.buildProposal(1, signRaise("admin", 40*time.Second)), false},
		{"unauthorized raise", f.buildProposal(1, signRaise("r2", 2*time.Minute)), false},
		{"later slot", f.buildProposal(2, signRaise("admin", 2*time.Minute)), false},
	}
	f.Clock.RunFor(time.Minute)
	for _, step := range steps {
		f.executor.prepareBatch(step.proposal, 2)
		f.Clock.RunFor(time.Millisecond)
		if err := consensus.validateProposal(2, step.proposal); (err == nil) != step.isValid {
			t.Errorf("%s: error is %v, expected validity %v", step.name, err, step.isValid)
		}
	}
}

func TestOnlyHostsThatGoDownWhileEndpointsAreQueuedCountAsWithdrawing(t *testing.T) {
	var executor Executor
	for _, step := range []struct {
		downCount          int
		hasQueuedEndpoints bool
		expected           int
	}{{1000, false, 0}, {1000, true, 0}, {1300, true, 300}, {900, true, 0}, {1400, false, 0}} {
		if executor.observeDownHosts(step.downCount, step.hasQueuedEndpoints); executor.CountWithdrawingHosts() != step.expected {
			t.Errorf("%d hosts are withdrawing after %+v", executor.CountWithdrawingHosts(), step)
		}
	}
}

// Every head may need this member, and no leader is replaced for that wait.
func TestDecidedBatchDoesNotWaitForTheVerificationOfDistantProposals(t *testing.T) {
	const distantCount = 8
	f, verifiedCount, verifiedBeforeExecution := newExecutorFixture(t), 0, -1
	f.executor.OnVerified = func(schema.MemberID, bool) { verifiedCount++ }
	f.executor.OnExecuted = func(*Batch, *ledger.Batch) { verifiedBeforeExecution = verifiedCount }
	distantRequests := slices.Repeat([][]byte{f.Source.SignEnroll("distant").Marshal()}, 4*VerificationChunk)
	for offset := range uint64(distantCount) {
		f.executor.prepareBatch(f.buildProposal(pipelineDepth+offset, distantRequests...), 2)
	}
	request := f.Source.SignEnroll("host").Marshal()
	f.executor.prepareBatch(f.buildProposal(1, request), 2)
	f.decideSlot(1, request)
	f.Clock.RunFor(time.Second)
	if verifiedBeforeExecution < 1 || verifiedBeforeExecution > distantCount/2 || verifiedCount != distantCount+1 {
		t.Errorf("slot 1 was executed after %d of %d verifications, expected at most %d of %d", verifiedBeforeExecution, verifiedCount, distantCount/2, distantCount+1)
	}
}
