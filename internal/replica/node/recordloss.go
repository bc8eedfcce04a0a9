package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// findUnrecordedLoss returns the earliest accepted recovery whose loss the committed state has yet to close, or nil.
// Until then this member admits no other request, since its entry would take an index of the dropped branch.
func (a *adminRecovery) findUnrecordedLoss() (earliest *schema.Recovery) {
	for _, record := range slices.Concat(a.store.Complete, a.store.Pending) {
		if (earliest == nil || record.Terms.Time < earliest.Terms.Time) && a.committer.GetView().NeedsRecordLoss(&record.Recovery) {
			earliest = &record.Recovery
		}
	}
	return earliest
}

// submitRecordLoss requests the next batch of padding, unless such a request is unanswered.
func (n *Node) submitRecordLoss() {
	unrecorded := n.adminRecovery.findUnrecordedLoss()
	if unrecorded == nil || n.adminRecovery.isRecordingLoss || !n.startup.isComplete() || !n.peers.IsMember() {
		return
	}
	view := n.committer.GetView()
	request, err := schema.NewRequest(n.chain.GenesisHash(), n.keys.Signing, schema.NextSequence(0, view.LogSize()),
		view.Seal().Age+schema.MaxValidity, &schema.RecordLoss{Recovery: *unrecorded})
	if n.stopOnError(err) {
		return
	}
	n.adminRecovery.isRecordingLoss = true
	n.intake.SubmitOwn(request.Marshal(), func(protocol.Message) { n.adminRecovery.isRecordingLoss = false })
}
