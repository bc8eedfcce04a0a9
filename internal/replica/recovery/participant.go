package recovery

import (
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// releasingStateVersion is the first state version in which every cosigner of a head has stored its size.
const releasingStateVersion = 4

// Config holds the inputs of a Participant.
type Config struct {
	env.Env
	Keys     *keystore.Store
	Executor interface {
		GetSize() int64
		GetView() *state.View
		ModifyLedger(job func() ([]*ledger.Batch, error), observe func([]*ledger.Batch))
	}
	Committer interface {
		GetHead() *schema.Head
		GetTarget() *schema.Head
		ListPendingTrees() []schema.Tree
		FindView(schema.Tree) *state.View
	}
	// LegacyRecords is not nil.
	LegacyRecords *LegacyRecords
	// GetLargestLog describes the largest log of the latest generation that the replica has had, in any data directory.
	GetLargestLog func() keystore.SizeMark
	// MayAppend is false while a job owns the ledger, or while growth would hide a rollback.
	MayAppend func() bool
	// FetchTree asks the peers for the next entries toward a tree that consensus has decided.
	FetchTree func(schema.Tree)
	// LacksUnexpiredTiles reports a gap in the log that no pruning explains.
	LacksUnexpiredTiles func() bool
	// OnPromised is called once MayVote has become false, before the signature is returned.
	OnPromised func()
	// Broadcast sends a message to every peer, and MayReport says whether the replica may sign a control report for them.
	Broadcast func(peermsg.Message)
	MayReport func() bool
	// OnConfirmed is called when GetSignableSize has grown without an append. It must not call the Participant before it returns.
	OnConfirmed func()
}

// A Participant signs and applies recoveries.
type Participant struct {
	Config
	// fetchGoal is the last tree whose proof a call has given. It is zero before the first.
	fetchGoal schema.Tree
	// observedControl is the version of the last control record that has been compared with the stored one.
	observedControl state.ControlVersion
	// legacyControl is nil once the stored control record covers the files of state version 3.
	legacyControl *keystore.LegacyControl
	// lastStoredPage is that of the last view whose history pages this process has stored.
	lastStoredPage schema.HistoryPageID
	// awaitedPage is the last that an approved plan has needed and the key directory has lacked.
	awaitedPage schema.HistoryPageID
	confirmation
}

// Init must precede all other calls.
func (p *Participant) Init(config Config) {
	p.Config = config
	p.earlyReports = map[schema.MemberID][]schema.ControlReport{}
	legacy, err := p.Keys.ReadLegacyControl()
	if err != nil {
		p.Logger.Warn("continuing without a part of the control record of an earlier release", "error", err)
	}
	p.legacyControl = &legacy
}

// Start stores what a crash after an append has left unstored, and finds the record that awaits its confirmation.
// An error must stop the replica.
func (p *Participant) Start() error {
	// With a stale record, the member cannot tell what it has signed, so it binds itself to the executed one.
	if err := p.storeControl(true); err != nil {
		return err
	}
	return p.examineView(p.Executor.GetView())
}

// GetPhase returns the current phase.
func (p *Participant) GetPhase() protocol.RecoveryPhase {
	head := p.Committer.GetHead()
	switch {
	case p.IsPromised():
		return protocol.RecoveryPromised
	case !p.isApplied(p.Executor.GetView()):
		return protocol.RecoveryApplying
	case p.GetChain().Generation() > 0 && (head == nil || head.Seal.Generation < p.GetChain().Generation()):
		return protocol.RecoveryResuming
	default:
		return protocol.RecoveryIdle
	}
}

// IsPromised reports whether this member has signed a plan whose link may exist, and has yet to receive that or a later one.
//
// A quorum has cosigned a head above the plans' size, or of a later generation than their parent, before any of them promised.
// None of those can sign the plans afterwards.
func (p *Participant) IsPromised() bool {
	promise := &p.Keys.Record.Promise
	if promise.Generation <= p.GetChain().Generation() {
		return false
	}
	target := p.Committer.GetTarget()
	return target == nil || target.Seal.StateVersion < releasingStateVersion || target.Size <= promise.MaxSize && target.Seal.Generation <= promise.ParentGeneration
}

// MayVote reports whether the phase permits votes, cosignatures and attestations.
func (p *Participant) MayVote() bool { return !p.IsPromised() && p.isApplied(p.Executor.GetView()) }

// IsResumed reports whether the committed state is of the latest generation.
func (p *Participant) IsResumed() bool {
	head := p.Committer.GetHead()
	return p.GetChain().Generation() == 0 || head != nil && head.Seal.Generation == p.GetChain().Generation()
}

// isApplied reports whether view has all batches of the last recovery.
func (p *Participant) isApplied(view *state.View) bool {
	last := p.GetChain().GetLastRecovery()
	return last == nil || view.Seal().Generation == last.Plan.Generation && view.LogSize() >= last.Plan.GetStartSize()
}

// Continue fetches the next entries that a recovery keeps, or pads the log. Call it at each poll, and whenever the log has grown.
func (p *Participant) Continue() {
	size, goal := p.Executor.GetSize(), p.fetchGoal
	if !p.isApplied(p.Executor.GetView()) {
		plan := &p.GetChain().GetLastRecovery().Plan
		if size >= plan.Kept.Size {
			p.padLog(plan)
			return
		}
		// A smaller fetchGoal is a prefix of the kept tree, and may be all that the members still hold.
		if goal.Size <= size || goal.Size > plan.Kept.Size {
			goal = plan.Kept
		}
	}
	// Catch-up reaches any tree below a committed head of the latest generation, unless the entries of that head are lost.
	if size < goal.Size && (goal == p.fetchGoal || ledger.GetHeadSize(p.Committer.GetTarget()) < goal.Size) {
		p.FetchTree(goal)
	}
}

func (p *Participant) padLog(plan *schema.RecoveryPlan) {
	if !p.MayAppend() || p.Ledger.NeedsSnapshot() {
		return
	}
	pages, err := state.LoadHistoryPages(plan, p.Keys.FindHistoryPage)
	if err != nil && p.Executor.GetSize() == plan.Kept.Size { // It has not signed the plan, and awaits the pages or the first head.
		return
	}
	p.Executor.ModifyLedger(func() ([]*ledger.Batch, error) { return p.Ledger.ExecuteRecovery(plan, pages...) }, func([]*ledger.Batch) {
		p.Logger.Warn("applied an admin recovery", "generation", plan.Generation, "kept_size", plan.Kept.Size, "size", plan.GetStartSize())
	})
}
