package ordering

import (
	"bytes"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// signLoss returns a recovery to the stored head, and a member's RecordLoss for it.
func (f *executorFixture) signLoss() (*schema.Recovery, *Request) {
	head := f.Stored.Head
	recovery := &schema.Recovery{Tree: head.Tree, Marks: []schema.Hash{{1}}, Terms: &schema.RecoveryTerms{Time: head.Seal.Time + 1, LostSize: head.Size + 100}}
	adminKey := verifytest.DeriveKey("admin")
	recovery.Approvals = []schema.Approval{{Key: schema.PublicKeyOf(adminKey), Signature: schema.Sign(adminKey, recovery.ApprovalMessage(f.GetChain().GenesisHash()))}}
	return recovery, f.verifyRequest(f.Source.Sign("r3", &schema.RecordLoss{Recovery: *recovery}))
}

func TestLeaderProposesOnlyTheRecordLossOfAnAwaitedLoss(t *testing.T) {
	f := newExecutorFixture(t)
	recovery, record := f.signLoss()
	p, other := f.newBackup(), f.verifyRequest(f.Source.SignEnroll("host"))
	p.Consensus.FindAwaitedLoss, p.lastActivity = func() *schema.Recovery { return recovery }, f.Clock.Now()
	f.executor.cache.addRequest(other)
	f.executor.cache.addRequest(record)

	p.addToPool(3, other, true)
	if requests, isDue := p.takeBatch(); isDue || p.isTimed(other) {
		t.Errorf("without a RecordLoss, the batch has %d requests and isDue = %t, and isTimed = %t; expected neither", len(requests), isDue, p.isTimed(other))
	}
	p.addToPool(3, record, true)
	if requests, isDue := p.takeBatch(); !isDue || len(requests) != 1 || !bytes.Equal(requests[0], record.Encoded) {
		t.Errorf("the batch has %d requests and isDue = %t, expected only the RecordLoss", len(requests), isDue)
	}
}

func TestBackupPreparesOnlyTheRecordLossOfAnAwaitedLoss(t *testing.T) {
	for _, test := range []struct {
		name                                            string
		isTruncating, hasOther, isBackdated, isExpected bool
	}{
		{name: "only the record", isTruncating: true, isExpected: true},
		{name: "another request", hasOther: true},
		{name: "a backdated request after a truncation", isTruncating: true, hasOther: true, isBackdated: true},
		{name: "a batch that another member may have executed", hasOther: true, isBackdated: true, isExpected: true},
	} {
		f := newExecutorFixture(t)
		recovery, record := f.signLoss()
		f.Clock.RunFor(time.Second)
		batch := &state.Batch{Proposer: 2, Time: schema.TimestampOf(f.Clock.WallTime()), Requests: [][]byte{record.Encoded}}
		if test.isTruncating {
			recovery.Terms.Head = f.Stored.Head
		}
		if test.hasOther {
			batch.Requests = [][]byte{f.Source.SignEnroll("host").Marshal(), record.Encoded}
		}
		if test.isBackdated {
			batch.Time = recovery.Terms.Time
		}
		var consensus Consensus
		consensus.Init(ConsensusConfig{
			Env: f.Env, Proposer: f.newBackup(), Executor: &f.executor, Committer: emptyCommitter{},
			IsRecovering: func() bool { return true }, FindAwaitedLoss: func() *schema.Recovery { return recovery },
		}, StoredVotes{})
		payload := wire.Marshal(batch)
		proposal := pbft.Batch{Slot: f.Stored.Head.Seal.Slot + 1, Digest: pbft.HashPayload(payload), Payload: payload}
		f.executor.prepareBatch(proposal, 2)
		f.Clock.RunFor(time.Millisecond) // verifies the requests
		if err := consensus.validateProposal(2, proposal); (err == nil) != test.isExpected {
			t.Errorf("%s: validateProposal returned %v, expected acceptance = %t", test.name, err, test.isExpected)
		}
	}
}
