package node

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

// The entries that a recovery gives up without a truncation may return before it has committed a batch. The members then
// fetch them, and the recovery that replaces it keeps them. See journal/bugs/recovery/loss-replaced-recovery-revokes-kept.md.

// stalledRecoveryTimeout is how long a recovery has to commit a batch while its members ignore the abandoned ones, which may lie.
const stalledRecoveryTimeout = 10 * time.Second

// mayFollowAbandoned reports whether the pending recovery has stalled, so that an abandoned member may supply head. That excludes
// the boundary of the epoch, after which the learners would vote in an epoch that no recovery covers.
func (a *adminRecovery) mayFollowAbandoned(head *schema.Head) bool {
	terms := a.store.GetPendingTerms(a.GetChain().Epoch())
	return terms != nil && terms.Head == nil && !a.store.MayHaveTruncated(head) && a.Scheduler.Now() >= a.acceptedAt+stalledRecoveryTimeout &&
		a.executor.GetView().Seal().Time <= min(terms.Time, head.Seal.Time) && head.Seal.MembershipDigest == a.executor.GetView().Seal().MembershipDigest &&
		!a.mayQuorumBeAhead()
}

// recordPeerHead takes the unverified head of a peer, which may be nil.
func (a *adminRecovery) recordPeerHead(from schema.MemberID, head *schema.Head) {
	if a.isLost(head) {
		a.lostHeadSizes[from] = head.Size
	} else {
		delete(a.lostHeadSizes, from)
	}
}

// mayQuorumBeAhead reports whether the pending recovery may have completed beyond a partition. It has not if a quorum
// announces no later batch or a lost head, since two quorums share a correct member.
func (a *adminRecovery) mayQuorumBeAhead() bool {
	stalledCount := 1
	for _, other := range a.peers.ListResponsiveMembers() {
		if other.Announced.ExecutedSlot <= a.executor.GetSlot() || other.Announced.Size <= a.lostHeadSizes[other.ID] {
			stalledCount++
		}
	}
	return stalledCount < a.GetChain().Latest().Quorum()
}

// recordReturnedHead takes a verified head that the pending recovery has given up, before its entries are fetched.
func (a *adminRecovery) recordReturnedHead(head *schema.Head) {
	previous := a.returned
	if size := a.executor.GetSize(); size > a.returned.Tree.Size {
		a.returned.StartSize = size
	}
	if head.Size > a.returned.Tree.Size {
		a.returned.Tree = head.Tree
	}
	terms := a.store.GetPendingTerms(a.GetChain().Epoch())
	if terms == nil || terms.Head != nil {
		return
	}
	if a.returned.RecoveryTime = terms.Time; a.returned == previous {
		return
	}
	if err := keystore.WriteReturnMark(a.keyDirectory, a.returned); err != nil {
		a.Logger.Warn("cannot store the sizes of the returned entries; a restart may revoke their certificates", "error", err)
	}
}

// loadReturnMark restores a.returned if its recovery is still pending and the log has its tree. A restart discards
// the returned head, so the recovered branch may fill the sizes that were not fetched.
func (a *adminRecovery) loadReturnMark() {
	mark, err := keystore.ReadReturnMark(a.keyDirectory)
	if err != nil {
		a.Logger.Warn("continuing without the sizes of the returned entries", "error", err)
	}
	isPending := slices.ContainsFunc(a.store.Pending, func(r schema.RecoveryRecord) bool { return r.Link == nil && r.Terms.Time == mark.RecoveryTime })
	if isPending && a.holdsTree(mark.Tree) {
		a.returned = mark
	}
}

// isUnused reports whether a quorum had cosigned the sizes that later keeps of the loss of earlier before this member reached them.
//
// The date of the head proves nothing, since a faulty leader can backdate a batch that follows earlier. But the first head to reach a size
// after earlier has more than f correct cosigners. They keep earlier, and their votes record its loss.
func (a *adminRecovery) isUnused(earlier, later *schema.Recovery) bool {
	keptSize := min(earlier.Terms.LostSize, later.Tree.Size)
	return a.returned.StartSize < keptSize && keptSize <= a.returned.Tree.Size && a.isLossUnopened(earlier)
}

func (a *adminRecovery) isLossUnopened(request *schema.Recovery) bool {
	view := a.executor.GetView()
	return view.NeedsRecordLoss(request) && !view.HasOpenedLoss(request)
}

// checkEntriesRemainLost refuses a recovery that truncates nothing, and would revoke the certificates of entries that have returned.
func (a *adminRecovery) checkEntriesRemainLost(request *schema.Recovery) *schema.Refusal {
	switch view := a.committer.GetView(); {
	case recovery.IsTruncating(request) || !a.isLossUnopened(request):
		return nil
	case a.store.IsReplaced(request):
		return schema.Refuse(schema.Superseded, "a later recovery keeps entries that the recovery to size %d gives up", request.Tree.Size)
	case view.LogSize() > request.Tree.Size && view.Seal().Time <= request.Terms.Time:
		// The refusal is temporary, since the others may have applied request and committed an earlier batch again.
		return schema.Refuse(schema.Unavailable, "%s has received the entries %d to %d, which the recovery gives up; create another recovery",
			a.Name, request.Tree.Size, min(view.LogSize(), request.Terms.LostSize)-1)
	default:
		return nil
	}
}

// mustWithholdRecordLoss reports whether a pending recovery that truncates nothing may be unable to commit its first batch.
// A RecordLoss would stay queued, and commit even after another recovery has replaced this one. Only the view of a learner
// is sure to have started after the recovery, unless it abstains. Its RecordLoss then prompts a view change, which needs the survivors.
func (a *adminRecovery) mustWithholdRecordLoss() bool {
	terms := a.store.GetPendingTerms(a.GetChain().Epoch())
	return terms != nil && terms.Head == nil && terms.LostSize > 0 && a.committer.GetView().Seal().Time <= terms.Time &&
		(a.keys.Learner == nil || !a.consensus.IsViewActive())
}
