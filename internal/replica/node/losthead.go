package node

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

// isLostBy reports whether request gives up head, which may be nil, and the log lacks its entries.
func (a *adminRecovery) isLostBy(request *schema.Recovery, head *schema.Head) bool {
	return head != nil && (recovery.IsGivenUp(request, head) || a.isBoundaryInLostRange(request, head)) && !a.holdsTree(head.Tree)
}

// isBoundaryInLostRange reports whether head ends the epoch of request at a size that the recovered branch pads.
// Its time is irrelevant, since a leader whose clock was ahead may have dated a dropped batch after the recovery.
func (a *adminRecovery) isBoundaryInLostRange(request *schema.Recovery, head *schema.Head) bool {
	terms := request.Terms
	if head.Seal.StateVersion < 3 || head.Seal.Epoch != terms.Epoch || !request.IsSizeLost(head.Size) {
		return false
	}
	membership, err := a.GetChain().Membership(terms.Epoch)
	return err == nil && head.Seal.MembershipDigest != membership.Digest(a.GetChain().GenesisHash())
}

// isLost is isLostBy for any recovery whose epoch has not ended, or whose dropped epochs may still verify.
// Afterwards, the epoch chain refuses head, unless isSkipped holds.
func (a *adminRecovery) isLost(head *schema.Head) bool {
	replayable := a.findReplayableRecovery()
	return a.isSkipped(head) || replayable != nil && a.isLostBy(replayable, head) && head.Seal.Epoch >= a.GetChain().Epoch() ||
		slices.ContainsFunc(a.store.Pending, func(r schema.RecoveryRecord) bool { return r.Link == nil && a.isLostBy(&r.Recovery, head) })
}

// isLinkDropped reports whether the link of boundary, which may be nil, does not belong in the epoch chain.
func (a *adminRecovery) isLinkDropped(boundary *schema.Head) bool {
	return a.isLost(boundary) && !a.isSkipped(boundary)
}

// isReplayable reports whether record is of an earlier epoch, and signatures of its dropped branch may form
// a quorum in this epoch, whose number that branch may have used. Liars can sign again with any key.
func (a *adminRecovery) isReplayable(record *schema.RecoveryRecord) bool {
	latest := a.GetChain().Latest()
	recovered, err := a.GetChain().Membership(record.Terms.Epoch)
	if err != nil || recovered.Epoch == latest.Epoch {
		return false
	}
	signerCount := latest.MaxFaulty()
	for _, member := range latest.Members {
		if recovered.ByKey(member.SigningKey) != nil {
			signerCount++
		}
	}
	return signerCount >= latest.Quorum()
}

// mustRetireKey reports whether this member's signing key keeps a loss replayable. From state version 3 on,
// the padding ends the recovered epoch above every dropped head instead.
func (a *adminRecovery) mustRetireKey() bool {
	return slices.ContainsFunc(a.store.Complete, func(record schema.RecoveryRecord) bool {
		recovered, err := a.GetChain().Membership(record.Terms.Epoch)
		return err == nil && record.Link.Boundary.Seal.StateVersion < 3 && record.Terms.MayLoseEntries(recovered) &&
			recovered.ByKey(schema.PublicKeyOf(a.keys.Signing)) != nil && a.isReplayable(&record)
	})
}

// findReplayableRecovery returns the last recovery for which isReplayable holds. It returns nil from
// pendingUntil on, since a head of the recovered branch may be dated before the recovery too.
func (a *adminRecovery) findReplayableRecovery() (last *schema.Recovery) {
	if a.Scheduler.Now() >= a.pendingUntil {
		return nil
	}
	for _, record := range slices.Concat(a.store.Complete, a.store.Pending) {
		if (last == nil || last.Terms.Time <= record.Terms.Time) && a.isReplayable(&record) {
			last = &record.Recovery
		}
	}
	return last
}

func (a *adminRecovery) mayRepeatDroppedEpoch() bool { return a.findReplayableRecovery() != nil }

// discardLostHeads stops waiting for entries that an admin recovery has given up. It also runs at
// every start, since a crash may follow the write of the recovery's record.
func (n *Node) discardLostHeads() {
	if n.adminRecovery.isLinkDropped(ledger.GetLastBoundary(n.chain)) {
		n.chain = n.chain.Truncate(n.executor.GetSize())
		if n.stopOnError(n.ledger.SaveChain(n.chain)) {
			return
		}
		n.adoptChain()
	}
	if n.adminRecovery.isLost(n.committer.GetTarget()) {
		n.committer.DiscardTarget()
		n.handleTargetDropped(n.committer.GetHead())
	}
	n.consensus.DiscardLostCheckpoint()
	n.startup.observeChain(n.adminRecovery.store.IsPendingIn(n.chain.Epoch()))
}

// findLostBoundary returns the first boundary of links that is lost, or nil.
func (n *Node) findLostBoundary(links []schema.EpochLink) *schema.Head {
	for i := range links {
		if n.adminRecovery.isLinkDropped(&links[i].Boundary) {
			return &links[i].Boundary
		}
	}
	return nil
}

// provesLaterEpoch reports whether the recovered epoch has ended, and update.Head is dated after the recovery and follows
// update.Links. The recovered branch has then ended their epochs too, so replaceDroppedLinks can replace a dropped one.
func (n *Node) provesLaterEpoch(update *peermsg.HeadUpdate) bool {
	replayable, head := n.adminRecovery.findReplayableRecovery(), update.Head
	if replayable == nil || head == nil || head.Seal.Time <= replayable.Terms.Time || n.adminRecovery.store.IsPendingIn(n.chain.Epoch()) {
		return false
	}
	extended, err := n.chain.Extend(update.Links)
	return err == nil && head.Size >= ledger.GetHeadSize(ledger.GetLastBoundary(extended)) && extended.VerifyHead(head) == nil
}

// followPeerHead fetches what a peer holds when the target does not lead there: the target's entries may be
// lost, or a participant has a head that the recovery would give up. Nothing waits for that head, since the peer may lie.
func (n *Node) followPeerHead(from schema.MemberID, update *peermsg.HeadUpdate) {
	head := cmp.Or(n.findLostBoundary(update.Links), update.Head)
	if ledger.GetHeadSize(head) <= n.committer.GetSize() {
		return
	}
	mayFollow := n.syncer.IsGoalUnconfirmed()
	if n.adminRecovery.store.MayHaveDropped(head.Seal.Epoch, head.Tree) {
		maySupply := n.adminRecovery.store.IsParticipant(n.chain.Epoch(), n.peers.Find(from).Name) || n.adminRecovery.mayFollowAbandoned(head)
		if maySupply && n.adminRecovery.isLost(head) {
			mayFollow = n.adminRecovery.confirmPeerHead(from, head)
		}
		mayFollow = mayFollow && maySupply && head.Seal.Epoch == n.chain.Epoch()
	}
	if mayFollow && head.Size != ledger.GetHeadSize(n.syncer.GetGoal()) && n.chain.VerifyHead(head) == nil {
		if n.adminRecovery.isLost(head) {
			n.adminRecovery.recordReturnedHead(head)
		}
		n.syncer.FetchTowardPeerHead(from, head)
		n.committer.LearnHead(head)
	}
}
