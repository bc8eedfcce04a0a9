package planner

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

const testCallTimeout = 3 * time.Second

// A fakeReplica answers with the status that its test has set.
type fakeReplica struct {
	schema.Member
	key    ed25519.PrivateKey
	chain  *verify.Chain
	status protocol.RecoveryStatus
	// executed is what its ExecutionReport lists.
	executed []schema.Tree
	// fetchesKept makes it catch up with each tree that it is offered.
	fetchesKept, isDown bool
	signRefusal         *schema.Refusal
	signCount           int
}

// A fixture is a Network of seven replicas that hold the log. The first three are learners.
type fixture struct {
	*testing.T
	log          *verifytest.Log
	genesisChain *verify.Chain
	replicas     []*fakeReplica
	now          time.Time
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, log: verifytest.NewLog(7)}
	f.genesisChain, f.now = f.log.Chain, f.log.Time.Time()
	f.log.RotateKey(1)
	f.log.Commit()
	for _, member := range f.log.Chain.Latest().Members {
		f.addReplica(member, f.log.Keys[member.ID])
	}
	for _, learner := range f.replicas[:3] {
		learner.status.LearnerNonce = schema.Hash{byte(learner.ID)}
	}
	return f
}

func (f *fixture) addReplica(member schema.Member, key ed25519.PrivateKey) *fakeReplica {
	r := &fakeReplica{Member: member, key: key, chain: f.log.Chain, status: protocol.RecoveryStatus{
		ExecutedSize: f.log.Size(), IsExecutedSizeKnown: true, LogSize: f.log.Size(), Head: f.log.Head, Control: f.log.PlanRecovery(0).Control, ControlSize: 2,
	}}
	f.replicas = append(f.replicas, r)
	return r
}

// editReplicas applies edit to the replicas with the given numbers, from 1.
func (f *fixture) editReplicas(edit func(*fakeReplica), numbers ...int) {
	for _, number := range numbers {
		edit(f.replicas[number-1])
	}
}

func (f *fixture) setExecutedSize(size int64, numbers ...int) {
	f.editReplicas(func(r *fakeReplica) { r.status.ExecutedSize = size }, numbers...)
}

func (f *fixture) stopReplicas(numbers ...int) {
	f.editReplicas(func(r *fakeReplica) { r.isDown = true }, numbers...)
}

// commitAt commits a batch that only the replicas with the given numbers hold.
func (f *fixture) commitAt(numbers ...int) *schema.Head {
	head := f.log.Commit()
	f.editReplicas(func(r *fakeReplica) {
		r.status.Head, r.status.LogSize, r.status.ExecutedSize = head, head.Size, head.Size
	}, numbers...)
	return head
}

func (f *fixture) Now() time.Time { return f.now }

func (f *fixture) Sleep(delay time.Duration) error {
	f.now = f.now.Add(delay)
	return nil
}

func (f *fixture) CallAll(calls []Call) (replies []Reply) {
	var delay time.Duration
	for _, call := range calls {
		index := slices.IndexFunc(f.replicas, func(r *fakeReplica) bool { return r.Address == call.Address && !r.isDown })
		if index < 0 {
			replies, delay = append(replies, Reply{Err: errors.New("no response")}), testCallTimeout
			continue
		}
		message, err := f.handleCall(f.replicas[index], call.Message)
		replies = append(replies, Reply{schema.PublicKeyOf(f.replicas[index].key), message, err})
	}
	f.now = f.now.Add(delay)
	return replies
}

func (f *fixture) handleCall(r *fakeReplica, call protocol.Message) (protocol.Message, error) {
	switch call := call.(type) {
	case *protocol.GetChain:
		return &protocol.ChainReply{Links: r.chain.LinksFrom(call.Epoch), Head: r.status.Head}, nil
	case *protocol.OfferLinks:
		if merged, err := r.chain.Merge(call.Links, nil); err == nil {
			r.chain = merged
		}
		if recovery := r.chain.GetLastRecovery(); recovery != nil && r.chain.Generation() > r.status.Head.Seal.Generation {
			r.status.Head = f.resumeLog(recovery)
		}
		return &protocol.EpochReply{Epoch: r.chain.GetSyncEpoch(nil)}, nil
	case *protocol.PrepareRecovery:
		if call.Kept != nil && r.fetchesKept {
			r.status.LogSize = max(r.status.LogSize, call.Kept.Tree.Size)
		}
		status := r.status
		status.Epoch, status.Generation, status.Report = r.chain.Epoch(), r.chain.Generation(), schema.ExecutionReport{Member: r.ID, Trees: r.executed}
		status.Report.Signature = schema.Sign(r.key, status.Report.Message(r.chain.GetSigningDomain()))
		status.ControlSignature = schema.Sign(r.key, status.GetControlReport(r.ID).Message(r.chain.GetSigningDomain(), &status.Control))
		return &status, nil
	case *protocol.SignRecovery:
		if r.signRefusal != nil {
			return nil, r.signRefusal
		}
		r.signCount++
		return &protocol.RecoverySignature{Cosignature: schema.Cosignature{Member: r.ID, Signature: schema.Sign(r.key, call.Plan.SignatureMessage(r.chain.GenesisHash()))}}, nil
	default:
		return nil, schema.Refuse(schema.Malformed, "%T is not a call", call)
	}
}

// resumeLog returns the first head after recovery.
func (f *fixture) resumeLog(recovery *schema.SignedRecovery) *schema.Head {
	if f.log.Chain.Generation() < recovery.Plan.Generation {
		f.log.ApplyRecovery(&recovery.Plan)
		f.log.Commit()
	}
	return f.log.Head
}

func (f *fixture) newPlanner() *Planner {
	return New(Config{Network: f, Chain: f.genesisChain, Timeout: 8 * time.Second, CollectPages: state.CollectHistoryPages})
}

// requirePlan returns the approved request for options.
func (f *fixture) requirePlan(options Options) *protocol.SignRecovery {
	f.Helper()
	p := f.newPlanner()
	p.SyncChain()
	request, err := p.Plan(options)
	if err != nil {
		f.Fatal(err)
	}
	request.Approvals = f.log.SignRecovery(&request.Plan).Recovery.Approvals
	if err := errors.Join(p.GetChain().CheckRecoveryPlan(&request.Plan, request.Approvals), p.GetChain().VerifyTreeProof(&request.Kept)); err != nil {
		f.Fatal(err)
	}
	return request
}

func (f *fixture) requireSizes(options Options, keptSize, lostSize int64) *schema.RecoveryPlan {
	f.Helper()
	plan := &f.requirePlan(options).Plan
	if plan.Kept.Size != keptSize || plan.LostSize != lostSize {
		f.Fatalf("the plan has the kept size %d and the lost size %d, expected %d and %d", plan.Kept.Size, plan.LostSize, keptSize, lostSize)
	}
	return plan
}

func (f *fixture) requireRefusal(options Options, cause Cause, fragment string) {
	f.Helper()
	p := f.newPlanner()
	p.SyncChain()
	_, err := p.Plan(options)
	f.requireError(err, cause, fragment)
}

func (f *fixture) requireError(err error, cause Cause, fragment string) {
	f.Helper()
	if failure, isPlanned := errors.AsType[*Error](err); !isPlanned || failure.Cause != cause || !strings.Contains(err.Error(), fragment) {
		f.Fatalf("the error is %#v, expected the cause %d and the text %q", err, cause, fragment)
	}
}
