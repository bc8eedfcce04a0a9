package recovery_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A fixture is member 1 of seven, with an executor and a committer that the test controls.
type fixture struct {
	*envtest.Replica
	recovery.Participant
	t            *testing.T
	keyDirectory *memdisk.Disk
	chain        *verify.Chain
	view         *state.View
	head, target *schema.Head
	pendingTrees []schema.Tree
	largestLog   keystore.SizeMark
	fetchedTrees []schema.Tree
	views        map[schema.Tree]*state.View
	sent         []peermsg.Message
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t), t: t, keyDirectory: memdisk.New(4)}
	testutil.Must(keystore.Create(f.keyDirectory, rand.Reader))
	f.chain, f.view, f.head = f.Source.GetChain(), f.Replica.GetView(), f.Source.GetHead()
	f.target, f.largestLog = f.head, keystore.SizeMark{Size: f.head.Size, Root: f.head.Root}
	f.views = map[schema.Tree]*state.View{f.head.Tree: f.view}
	f.restart()
	return f
}

// restart loses all that is not durable in the key directory.
func (f *fixture) restart() {
	f.keyDirectory.Crash()
	keys, env := testutil.Must(keystore.Open(f.keyDirectory, rand.Reader)), f.Env
	f.RequireNoError(keys.LoadRecord())
	keys.Signing, env.GetChain = verifytest.DeriveKey("r1"), func() *verify.Chain { return f.chain }
	f.Participant = recovery.Participant{}
	f.Init(recovery.Config{
		Env: env, Keys: keys, Executor: f, Committer: f, LegacyRecords: new(recovery.LegacyRecords), OnPromised: func() {},
		GetLargestLog: func() keystore.SizeMark { return f.largestLog }, MayAppend: func() bool { return true },
		LacksUnexpiredTiles: func() bool { return false },
		FetchTree:           func(tree schema.Tree) { f.fetchedTrees = append(f.fetchedTrees, tree) },
		Broadcast:           func(message peermsg.Message) { f.sent = append(f.sent, message) }, MayReport: func() bool { return true }, OnConfirmed: func() {},
	})
	f.RequireNoError(f.Start())
}

func (f *fixture) GetSize() int64                  { return f.view.LogSize() }
func (f *fixture) GetView() *state.View            { return f.view }
func (f *fixture) GetHead() *schema.Head           { return f.head }
func (f *fixture) GetTarget() *schema.Head         { return f.target }
func (f *fixture) ListPendingTrees() []schema.Tree { return f.pendingTrees }

func (f *fixture) FindView(tree schema.Tree) *state.View { return f.views[tree] }

func (f *fixture) ModifyLedger(job func() ([]*ledger.Batch, error), observe func([]*ledger.Batch)) {
	batches := testutil.Must(job())
	observe(batches)
	f.observeBatch(batches[len(batches)-1])
}

func (f *fixture) observeBatch(batch *ledger.Batch) {
	f.view = batch.View
	f.largestLog = keystore.SizeMark{Generation: f.view.Seal().Generation, Size: batch.Tree.Size, Root: batch.Tree.Root}
	f.views[batch.Tree] = batch.View
	f.RequireNoError(f.StoreControl())
	f.RequireNoError(f.ObserveBatches([]*ledger.Batch{batch}))
}

// executeSource executes what the Source has published since, without its head or its links.
func (f *fixture) executeSource() {
	batches := f.ReplaySource()
	f.observeBatch(batches[len(batches)-1])
}

func (f *fixture) getStatus() *protocol.RecoveryStatus { return f.Prepare(&protocol.PrepareRecovery{}) }

// planRecovery returns the lossless call that keeps the committed head and this member's control record.
func (f *fixture) planRecovery() *protocol.SignRecovery {
	status := f.getStatus()
	return &protocol.SignRecovery{Kept: *schema.NewHeadProof(f.head), Plan: schema.RecoveryPlan{
		Generation: max(status.Generation, status.SignedGeneration) + 1, ParentGeneration: status.Generation, Epoch: status.Epoch,
		Kept: f.head.Tree, Control: status.Control, ControlSize: status.ControlSize,
	}}
}

// approve has admins, or else the admin of the genesis, approve call.
func (f *fixture) approve(call *protocol.SignRecovery, admins ...string) *protocol.SignRecovery {
	if call.Approvals = nil; len(admins) == 0 {
		admins = []string{"admin"}
	}
	for _, admin := range admins {
		key := verifytest.DeriveKey(admin)
		call.Approvals = append(call.Approvals, schema.Approval{Key: schema.PublicKeyOf(key), Signature: schema.Sign(key, call.Plan.ApprovalMessage(f.chain.GenesisHash()))})
	}
	return call
}

func (f *fixture) requireSignature(call *protocol.SignRecovery) {
	f.t.Helper()
	signature, refusal := f.Sign(call)
	if refusal != nil {
		f.t.Fatalf("generation %d is refused: %v", call.Plan.Generation, refusal)
	}
	f.RequireNoError(f.chain.VerifyRecoverySignature(&call.Plan, signature.(*protocol.RecoverySignature).Cosignature))
}

func (f *fixture) requireRefusal(call *protocol.SignRecovery, expected schema.RefusalCode, reason string) {
	f.t.Helper()
	promise := f.Participant.Keys.Record.Promise
	if _, refusal := f.Sign(call); refusal == nil || refusal.Code != expected || !strings.Contains(refusal.Reason, reason) || f.Participant.Keys.Record.Promise.PlanDigest != promise.PlanDigest {
		f.t.Fatalf("generation %d gives the refusal %v, expected %q with %q, and no promise", call.Plan.Generation, refusal, expected, reason)
	}
}

func (f *fixture) requirePhase(expected protocol.RecoveryPhase, mayVote bool) {
	f.t.Helper()
	if f.GetPhase() != expected || f.MayVote() != mayVote {
		f.t.Fatalf("the phase is %q and MayVote is %v, expected %q and %v", f.GetPhase(), f.MayVote(), expected, mayVote)
	}
}

// buildChain returns the chain with the link of call, which the members 3 to 7 sign.
func (f *fixture) buildChain(call *protocol.SignRecovery) *verify.Chain {
	signed := &schema.SignedRecovery{Plan: call.Plan, Approvals: call.Approvals}
	for id := schema.MemberID(3); id <= 7; id++ {
		signature := schema.Sign(verifytest.DeriveKey(fmt.Sprint("r", id)), call.Plan.SignatureMessage(f.chain.GenesisHash()))
		signed.Signatures = append(signed.Signatures, schema.Cosignature{Member: id, Signature: signature})
	}
	return testutil.Must(f.chain.Merge([]schema.EpochLink{schema.NewRecoveryLink(signed)}, nil))
}

// reportTree returns the proof that the members 2 to 1+count have executed tree.
func (f *fixture) reportTree(tree schema.Tree, count int) schema.TreeProof {
	proof := schema.TreeProof{Tree: tree}
	for _, member := range f.chain.Latest().Members[1 : 1+count] {
		report := schema.ExecutionReport{Member: member.ID, Trees: []schema.Tree{tree}}
		report.Signature = schema.Sign(verifytest.DeriveKey(member.Name), report.Message(f.chain.GetSigningDomain()))
		proof.Reports = append(proof.Reports, report)
	}
	return proof
}
