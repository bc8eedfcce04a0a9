package node

import (
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// findUnrecordedLoss returns the earliest accepted recovery for which the committed state needs a RecordLoss of this member, or nil.
// Until then this member admits no other request, since its entry would take an index of the dropped branch.
func (a *adminRecovery) findUnrecordedLoss() (earliest *schema.Recovery) {
	for _, record := range slices.Concat(a.store.Complete, a.store.Pending) {
		if (earliest == nil || record.Terms.Time < earliest.Terms.Time) && a.committer.GetView().AcceptsRecordLoss(a.peers.GetSelf(), &record.Recovery) {
			earliest = &record.Recovery
		}
	}
	return earliest
}

// findAwaitedLoss returns the latest recovery of this epoch whose loss the executed state has yet to open, or nil.
// This member waits for the votes of others only if a quorum has accepted the recovery and none replaces it, since they may never come otherwise.
func (a *adminRecovery) findAwaitedLoss() *schema.Recovery {
	view, hasQuorum := a.executor.GetView(), len(a.peerTrees)+1 >= a.GetChain().Latest().Quorum()
	for i := len(a.store.Pending) - 1; i >= 0; i-- {
		pending := &a.store.Pending[i].Recovery
		if pending.Terms.Epoch == a.GetChain().Epoch() && !view.HasOpenedLoss(pending) &&
			(hasQuorum && !a.store.IsReplaced(pending) && view.NeedsRecordLoss(pending) || view.AcceptsRecordLoss(a.peers.GetSelf(), pending)) {
			return pending
		}
	}
	return nil
}

// checkLostSize refuses a recovery that understates its dropped branch, as that of an earlier command line can.
//
// A quorum has held each lost entry, and all of those but the abandoned members announce its size. If f liars can
// make up that number against a correct command line, the recovery needs their votes anyway.
func (a *adminRecovery) checkLostSize(request *schema.Recovery, view *state.View) *schema.Refusal {
	membership, signedSize := view.Membership(), max(request.Tree.Size, request.Terms.LostSize)
	if view.Seal().StateVersion < 3 || !request.Terms.MayLoseEntries(membership) || a.executor.GetView().Seal().Time > request.Terms.Time {
		return nil
	}
	var names []string
	if a.sizeMarks.peakLogSize > signedSize {
		names = append(names, a.Name)
	}
	for _, other := range a.peers.List() {
		if other.Announced.LostLogSize > signedSize && !slices.Contains(request.Terms.Abandoned, other.Name) {
			names = append(names, other.Name)
		}
	}
	if len(names) < max(membership.Quorum()-len(request.Terms.Abandoned), membership.MaxFaulty()+1) {
		return nil
	}
	return schema.Refuse(schema.Conflict, "%s have lost logs of more than the %d entries that the recovery names, so lost certificates would stay valid; "+
		"upgrade the septet command and create another recovery", strings.Join(names, ", "), signedSize)
}

// findLossOperation returns what the committed state needs from this member to record a loss, or nil.
func (n *Node) findLossOperation() schema.Operation {
	if unrecorded := n.adminRecovery.findUnrecordedLoss(); unrecorded != nil {
		return &schema.RecordLoss{Recovery: *unrecorded}
	}
	if n.hasUnreportedRetirement() {
		return new(n.retirementMark.Retirement)
	}
	if mark := &n.lifetimeMark; n.committer.GetView().AcceptsLostLifetime(n.peers.GetSelf(), mark.Lifetime, mark.LogSize) {
		return &schema.ReportLostLifetime{Lifetime: mark.Lifetime}
	}
	if mark := &n.memberIDMark; n.committer.GetView().AcceptsLostMemberID(n.peers.GetSelf(), mark.LastMemberID, mark.LogSize) {
		return &schema.ReportLostMemberID{LastMemberID: mark.LastMemberID}
	}
	return nil
}

// submitRecordLoss requests the next batch of padding or reports the lost retirement, lifetime or member ID, unless such a request is unanswered.
func (n *Node) submitRecordLoss() {
	operation := n.findLossOperation()
	if operation == nil || n.adminRecovery.isRecordingLoss || !n.startup.isComplete() || !n.peers.IsMember() || n.adminRecovery.mustWithholdRecordLoss() {
		return
	}
	view := n.committer.GetView()
	request, err := schema.NewRequest(n.chain.GenesisHash(), n.keys.Signing, schema.NextSequence(0, selectRequestLogSize(view, operation)),
		view.Seal().Age+schema.MaxValidity, operation)
	if n.stopOnError(err) {
		return
	}
	n.adminRecovery.isRecordingLoss = true
	n.intake.SubmitOwn(request.Marshal(), func(protocol.Message) { n.adminRecovery.isRecordingLoss = false })
}

// selectRequestLogSize returns the kept size for a RecordLoss whose recovery has committed no batch and may yet be replaced.
// Its vote is then provisional, even if view has some returned entries.
func selectRequestLogSize(view *state.View, operation schema.Operation) int64 {
	o, isRecordLoss := operation.(*schema.RecordLoss)
	if isRecordLoss && o.Recovery.Terms.Head == nil && view.Seal().Time <= o.Recovery.Terms.Time && !view.HasOpenedLoss(&o.Recovery) {
		return min(view.LogSize(), o.Recovery.Tree.Size)
	}
	return view.LogSize()
}
