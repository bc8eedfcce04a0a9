package recovery

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
)

// Prepare answers a PrepareRecovery. It starts to fetch the call's tree if the proof is valid, and otherwise ignores it.
func (p *Participant) Prepare(call *protocol.PrepareRecovery) *protocol.RecoveryStatus {
	var floor *protocol.ControlFloor
	if call.Kept != nil && p.checkKept(call.Kept) == nil {
		p.fetchKept(call.Kept)
		floor = p.describeFloor(call.Kept.Tree)
	}
	chain, control, largest := p.GetChain(), p.getControl(), p.getLargestLog()
	status := &protocol.RecoveryStatus{
		Phase: p.GetPhase(), Epoch: chain.Epoch(), Generation: chain.Generation(), SignedGeneration: p.Keys.Record.Promise.Generation,
		LearnerNonce: p.Keys.GetLearnerMark(), ExecutedSize: largest.Size, IsExecutedSizeKnown: p.isExecutedSizeKnown(), ExecutedTime: largest.PeakSealTime,
		Report: p.signReport(largest.GetTree()), LogSize: p.Executor.GetSize(), LacksTiles: p.LacksUnexpiredTiles(), SizeBeforeGap: p.Ledger.Log.FindSizeBeforeGap(),
		Head: p.Committer.GetHead(), Control: *control.Record, ControlSize: control.Size, PromisedMembers: p.listPromisedMembers(), Floor: floor,
	}
	if control.Record.HasReports() {
		report, _ := p.signControlReport(control.Record, control.Size)
		status.ControlSignature = report.Signature
	}
	if p.IsPromised() {
		status.PromisedPlans = p.Keys.Record.Promise.Plans
	}
	if target := p.Committer.GetTarget(); target != nil && target.Size > status.LogSize {
		status.AwaitedHead = target
	}
	return status
}

func (p *Participant) describeFloor(kept schema.Tree) *protocol.ControlFloor {
	found := p.findFloor(kept)
	if found == nil {
		return nil
	}
	floor := &protocol.ControlFloor{Control: *found.Record, Size: found.Size, Reports: slices.Clone(found.Reports)}
	if report, isMember := p.signControlReport(found.Record, found.Size); isMember {
		floor.Reports = append(floor.Reports, report)
	}
	return floor
}

func (p *Participant) fetchKept(proof *schema.TreeProof) {
	if proof.Tree.Size > p.Executor.GetSize() {
		p.fetchGoal = proof.Tree
		p.Continue()
	}
}

// getLargestLog returns the largest log of the chain's generation. A recovery has kept all that matters of the earlier ones.
func (p *Participant) getLargestLog() keystore.SizeMark {
	largest := p.GetLargestLog()
	if last := p.GetChain().GetLastRecovery(); last != nil && largest.Generation < last.Plan.Generation {
		largest.Size, largest.Root = last.Plan.Kept.Size, last.Plan.Kept.Root
	}
	return largest
}

func (p *Participant) isExecutedSizeKnown() bool {
	return p.Keys.Learner == nil || p.Keys.Record.UnknownSize != keystore.UnknownSize{Key: schema.PublicKeyOf(p.Keys.Signing), Generation: p.GetChain().Generation()}
}

// signReport lists the last executed trees, and largest unless its root is unknown.
func (p *Participant) signReport(largest schema.Tree) (report schema.ExecutionReport) {
	member := p.GetChain().Latest().ByKey(schema.PublicKeyOf(p.Keys.Signing))
	if member == nil {
		return report
	}
	trees := slices.DeleteFunc(append(p.Committer.ListPendingTrees(), largest), func(tree schema.Tree) bool { return tree == schema.Tree{Size: tree.Size} })
	slices.SortStableFunc(trees, func(a, b schema.Tree) int { return cmp.Compare(a.Size, b.Size) })
	trees = slices.Compact(trees)
	report = schema.ExecutionReport{Member: member.ID, Trees: trees[max(0, len(trees)-schema.MaxReportedTrees):]}
	report.Signature = schema.Sign(p.Keys.Signing, report.Message(p.GetChain().GetSigningDomain()))
	return report
}
