package node

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

// A liar that holds lost entries can give each member another part of them. A recovery with a signed loss
// therefore has every participant truncate its log to the signed tree, once. Until the epoch ends, a participant
// then fetches only what a correct one has committed since. See journal/truncation-at-a-recovery.md.

// ErrTruncationDue is the failure of a Node that must be opened again. No component can undo a batch in memory.
var ErrTruncationDue = errors.New("an admin recovery truncates the log")

// mustTruncate reports whether request gives up this member's entries after its tree. It is false once the
// cluster has continued, so that nobody can replay an old request.
func (a *adminRecovery) mustTruncate(request *schema.Recovery) bool {
	return a.isTruncationCurrent(request) &&
		(slices.Contains(request.Terms.Survivors, a.Name) || a.keys.Learner != nil && slices.Contains(request.Marks, a.keys.Learner.Mark))
}

// isTruncationCurrent reports whether request truncates, and neither a stored recovery nor an executed batch follows it.
func (a *adminRecovery) isTruncationCurrent(request *schema.Recovery) bool {
	return recovery.IsTruncating(request) && !a.store.IsSuperseded(request) && a.executor.GetView().Seal().Time <= request.Terms.Time
}

// checkLearnersRemain refuses a truncation unless each of its marks is still that of a member. The admins have
// given up entries because those members had lost them, and one whose volume has returned may hold them.
// The same holds for any loss of indexes that this member has committed, since it revokes their certificates.
func (a *adminRecovery) checkLearnersRemain(request *schema.Recovery) *schema.Refusal {
	lostSize := request.Terms.LostSize
	revokesCommitted := request.Tree.Size < lostSize && lostSize <= a.committer.GetSize() && !a.store.IsSuperseded(request)
	if !a.isTruncationCurrent(request) && !revokesCommitted {
		return nil
	}
	learnerCount := 0
	if slices.Contains(request.Marks, a.keys.GetLearnerMark()) {
		learnerCount++
	}
	for _, other := range a.peers.List() {
		// Marks are public, so a liar that the admins did not count as a learner could announce one.
		if !slices.Contains(slices.Concat(request.Terms.Survivors, request.Terms.Abandoned), other.Name) && slices.Contains(request.Marks, other.Announced.LearnerMark) {
			learnerCount++
		}
	}
	if learnerCount >= len(request.Marks) {
		return nil
	}
	return schema.Refuse(schema.Unavailable, "%s hears from %d of the recovery's %d learners; start the others, "+
		"or create another recovery if their data has returned", a.Name, learnerCount, len(request.Marks))
}

// mayHaveResharedAfter reports whether a truncation to head may delete the activation of the executed sharing. The
// threshold keys would be lost with it, since a member erases its earlier shares once that has committed.
func (a *adminRecovery) mayHaveResharedAfter(head *schema.Head) bool {
	executed, committed := a.executor.GetView(), a.committer.GetView()
	if sharing := committed.Sharing(); sharing != nil && sharing.ID == a.executor.GetSharingID() && committed.LogSize() <= head.Size {
		return false
	}
	return executed.Sharing() != nil && executed.SharingAge() >= head.Seal.Age // several batches may have one age
}

// requestTruncation stops the Node. It accepts record, which has been checked, at its next start.
func (a *adminRecovery) requestTruncation(record *schema.RecoveryRecord) *schema.Refusal {
	if head := record.Terms.Head; head.Tree != record.Tree || a.GetChain().VerifyHead(head) != nil {
		return schema.Refuse(schema.Conflict, "the recovery's head of size %d does not prove its tree of size %d", head.Size, record.Tree.Size)
	}
	for _, member := range selectKeptChain(&record.Recovery, a.GetChain()).Latest().Members {
		latest := a.GetChain().Latest().ByID(member.ID)
		if latest != nil && latest.SigningKey != member.SigningKey && !slices.Contains(record.Terms.Abandoned, member.Name) {
			return schema.Refuse(schema.Conflict, "a rotation after size %d has erased the signing key of %s; create another recovery", record.Tree.Size, member.Name)
		}
	}
	a.StopOnError(cmp.Or(recovery.SaveTruncation(a.dataDirectory, record), ErrTruncationDue))
	return schema.Refuse(schema.Unavailable, "%s is truncating its log to size %d", a.Name, record.Tree.Size)
}

// applyTruncation performs a requested truncation, and returns what the ledger holds afterwards. The request
// is removed last, so a crash repeats every step. After an error the ledger is closed.
func (n *Node) applyTruncation(stored *ledger.Stored) (*ledger.Stored, error) {
	directory := n.config.DataDirectory
	record, err := recovery.ReadTruncation(directory, stored.Chain.GenesisHash())
	if err != nil { // The peers or the admins send it again.
		n.ledger.ReportDamage(recovery.TruncationFileName, errors.Join(err, recovery.RemoveTruncation(directory)))
	}
	if record == nil {
		return stored, nil
	}
	n.logger.Warn("truncating the log by admin recovery", "size", n.ledger.Log.Size(), "new_size", record.Tree.Size)
	err = n.resetLogSizeMark(0) // the truncation may empty the log
	if err == nil {
		err = n.ledger.Truncate(record.Terms.Head.Size, selectKeptChain(&record.Recovery, stored.Chain))
	}
	err = errors.Join(err, n.ledger.Close())
	if err == nil && skipsEpochs(&record.Recovery, stored.Chain) {
		err = n.padSkippedEpochs(&record.Recovery, stored.Chain)
	}
	store, _ := recovery.Open(directory, stored.Chain) // the peers send damaged records again
	if err == nil && !store.Contains(&record.Recovery) {
		err = store.AddTruncation(record)
	}
	if err == nil {
		err = recovery.RemoveTruncation(directory)
	}
	if err != nil {
		return nil, err
	}
	return n.openLedger()
}

// recordAcceptance notes whether the pending records of a peer include the recovery that is in force here.
func (a *adminRecovery) recordAcceptance(from schema.MemberID, pending []schema.RecoveryRecord) {
	terms := a.store.GetPendingTerms(a.GetChain().Epoch())
	_, isKnown := a.peerTrees[from]
	if terms != nil && !isKnown && slices.ContainsFunc(pending, func(r schema.RecoveryRecord) bool { return r.Terms.Time == terms.Time }) {
		a.peerTrees[from] = schema.Tree{}
	}
}

// confirmPeerHead records a participant's head that is dated before the recovery, and reports whether it may be
// fetched. After a truncation, more than f peers must have sent it since their own: a view change has then carried it over.
func (a *adminRecovery) confirmPeerHead(from schema.MemberID, head *schema.Head) bool {
	if a.store.GetPendingTerms(a.GetChain().Epoch()).Head == nil {
		return true
	}
	if _, hasAccepted := a.peerTrees[from]; hasAccepted {
		a.peerTrees[from] = head.Tree
	}
	senderCount := 0
	for _, tree := range a.peerTrees {
		if tree == head.Tree {
			senderCount++
		}
	}
	return senderCount > a.GetChain().Latest().MaxFaulty()
}
