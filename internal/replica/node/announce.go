package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

func (n *Node) buildAnnounce() *peermsg.Announce {
	announce := &peermsg.Announce{
		Generation: n.chain.Generation(), Epoch: n.chain.Epoch(), SyncEpoch: n.getSyncEpoch(), Size: n.committer.GetSize(),
		Voting: n.mayVote(), HasLostVotes: !n.keys.MayVote(), Impairments: n.getImpairments(), Wait: n.frontend.EstimateOwnWait(), Load: int64(n.frontend.CountLoad()),
	}
	announce.FirstIndex, announce.Backfill = n.ledger.Log.FirstIndex(), n.syncer.GetBackfillStatus()
	announce.MissingEnd = n.ledger.Log.FindMissingEnd(announce.Size)
	announce.UnheardPeers, announce.WallTime = n.peers.ListUnheardPeers(), schema.TimestampOf(n.scheduler.WallTime())
	return announce
}

// boundCommittedSize returns a size that no committed head exceeds. That needs the executed sizes of so many voters that
// every quorum includes a correct one of them.
func (n *Node) boundCommittedSize() (size int64, isKnown bool) {
	var sizes []int64
	if n.mayVote() {
		sizes = append(sizes, n.executor.GetSize())
	}
	for _, member := range n.peers.ListResponsiveMembers() {
		if member.Announced.Voting && member.Announced.Generation == n.chain.Generation() {
			sizes = append(sizes, max(member.Announced.Size, n.committer.GetEarlySize(member.ID)))
		}
	}
	membership := n.chain.Latest()
	// At most that many members report a size below that of a committed head: those outside its quorum, and the liars in it.
	maxLowerCount := len(membership.Members) - membership.Quorum() + membership.MaxFaulty()
	if len(sizes) <= maxLowerCount {
		return 0, false
	}
	slices.Sort(sizes)
	return sizes[maxLowerCount], true
}

func (n *Node) announceTo(id schema.MemberID) { n.peers.Send(id, n.buildAnnounce()) }

func (n *Node) receiveAnnounce(from *peers.Peer, announce *peermsg.Announce) {
	n.peers.RecordAnnounce(from, announce)
	// The target is passed on before it is executed here. Peers that hold its entries but missed its
	// quorum announce a smaller size, and would never be asked for them.
	isBehind, epoch := announce.Size < n.committer.GetTargetSize() || announce.Epoch < n.chain.Epoch(), announce.Epoch
	if announce.Generation != n.chain.Generation() {
		isBehind, epoch = announce.Generation < n.chain.Generation(), announce.SyncEpoch
	}
	if isBehind && n.headUpdates.Allow(from.ID, n.scheduler.Now(), env.PollInterval/2) {
		update := n.buildHeadUpdate(epoch)
		if announce.Size < n.committer.GetSize() && n.syncer.IsGoalUnconfirmed() {
			n.peers.Send(from.ID, n.buildHeadUpdate(epoch)) // a head that the peer can reach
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
	}
}
