package liar

import (
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
)

// This file holds the behaviours that abuse stalled bundles, advance complaints and stored checkpoints.

// floodStalledBundles makes every recipient acknowledge an empty bundle to all members, as often as its storage allows.
func (l *Liar) floodStalledBundles() bool {
	return l.repeatDuringTick(func() {
		for range 3 {
			l.broadcast(new(peermsg.Bundle))
		}
	})
}

// copyBundle gives the leader a correct member's requests before their bundle is proposable, in a bundle that no other member holds.
func (l *Liar) copyBundle(p *packet, bundle *peermsg.Bundle) bool {
	leader := l.getMembership().ByName(l.Node.GetViewLeaderName())
	if leader == nil || leader.ID == l.directory.Self || l.isAccomplice(p.peer) {
		return false
	}
	requests := slices.Clone(bundle.Requests)
	slices.Reverse(requests)
	l.send(leader.ID, &peermsg.Bundle{Requests: requests})
	l.forwardToLeader(requests)
	return true
}

// complainInAdvance follows each Status with a complaint about the next view.
func (l *Liar) complainInAdvance(p *packet, status *pbft.Status) bool {
	advance := &pbft.Status{View: status.View, Complaint: l.signVote(pbft.Vote{Statement: l.makeComplaint(status.View + 1)})}
	l.config.Scheduler.After(0, func() { l.send(p.peer, wrapConsensus(l.Node.Chain().Epoch(), advance)) })
	return l.complain(p, status)
}

// requestStorage has every member store each signed head, and acknowledges a size that the log never reaches.
func (l *Liar) requestStorage(p *packet, published *peermsg.Published) bool {
	if l.isAccomplice(p.peer) {
		return false
	}
	l.broadcast(&peermsg.StoreCheckpoint{Head: published.Head})
	l.send(p.peer, &peermsg.CheckpointStored{Size: math.MaxInt64})
	return true
}
