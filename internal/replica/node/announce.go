package node

import (
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

func (n *Node) buildAnnounce() *peermsg.Announce {
	announce := &peermsg.Announce{Epoch: n.chain.Epoch(), Size: n.committer.GetSize(), Voting: n.mayVote(), Impairments: n.getImpairments(), Wait: n.intake.EstimateOwnWait()}
	announce.FirstIndex, announce.Backfill = n.ledger.Log.FirstIndex(), n.syncer.GetBackfillStatus()
	announce.MissingEnd = n.ledger.Log.FindMissingEnd(announce.Size)
	announce.UnheardPeers, announce.WallTime = n.peers.ListUnheardPeers(), schema.TimestampOf(n.scheduler.WallTime())
	announce.ExecutedSharingID, announce.Load = n.executor.GetSharingID(), int64(n.intake.CountUnanswered())
	announce.HasLostVotes, announce.LearnerMark = !n.keys.MayVote(), n.keys.GetLearnerMark()
	announce.LostLogSize = n.sizeMarks.peakLogSize
	announce.ExecutedSlot = n.executor.GetSlot()
	n.consensus.DescribeUncommittedBatches(announce, n.adminRecovery.findTermsKeepingBatches(n.committer.GetView()) != nil)
	return announce
}

func (n *Node) announceTo(id schema.MemberID) { n.peers.Send(id, n.buildAnnounce()) }

func (n *Node) receiveAnnounce(from *peers.Peer, announce *peermsg.Announce) {
	n.peers.RecordAnnounce(from, announce)
	if n.adminRecovery.findTermsKeepingBatches(n.executor.GetView()) != nil {
		n.consensus.RetryProposals()
	}
	// The target is passed on before it is executed here. Peers that hold its entries but missed its
	// quorum announce a smaller size, and would never be asked for them.
	isBehind := announce.Size < n.committer.GetTargetSize() || announce.Epoch < n.chain.Epoch()
	if isBehind && n.headUpdates.Allow(from.ID, n.scheduler.Now(), env.PollInterval/2) {
		update := n.buildHeadUpdate(announce.Epoch)
		if announce.Size < n.committer.GetSize() && n.syncer.IsGoalUnconfirmed() {
			n.peers.Send(from.ID, n.buildHeadUpdate(announce.Epoch)) // a head that the peer can reach
		}
		update.Head = n.committer.GetTarget()
		n.peers.Send(from.ID, update)
	}
	n.syncer.ContinueCatchUp()
}

func (n *Node) answerHello(from *peers.Peer, hello *peermsg.Hello) {
	if n.helloReplies.Allow(from.ID, n.scheduler.Now(), env.PollInterval/2) {
		n.peers.Send(from.ID, &peermsg.HelloReply{
			Nonce:          hello.Nonce,
			HeadUpdate:     *n.buildHeadUpdate(hello.Epoch),
			NewestVote:     n.consensus.GetNewestVote(from.ID),
			NewestCosigned: n.committer.GetNewestCosigned(from.ID),
		})
		n.adminRecovery.sendRecords(from)
	}
}
