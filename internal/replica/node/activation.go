package node

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file decides when a member of a pending membership takes its steps in the key ceremony. The ceremony needs
// each of them, so the membership activates only while they all run and hold the retained log.

// lostLogTimeout is how long a backfill must fail before the missing part of the log counts as lost.
const lostLogTimeout = time.Minute

// activationTimers hold times of the Scheduler.
type activationTimers struct {
	// lastLogSourceTime is when the log last may have had a holder among the members.
	lastLogSourceTime time.Duration
	// delayStart is when an absent peer first delayed this member's acknowledgement of delayedCeremonyID.
	delayStart        time.Duration
	delayedCeremonyID uint64
}

// mayAdvanceCeremony reports whether this replica may submit its next ceremony step now.
func (n *Node) mayAdvanceCeremony() bool {
	view := n.committer.GetView()
	if (&schema.Membership{Members: view.PendingMembers()}).ByID(n.peers.GetSelf()) == nil {
		return true
	}
	return n.hearsPendingQuorum() && !n.awaitsBackfill() && (!view.IsConfirmingMembership() || !n.delayForAbsentPeers())
}

// delayForAbsentPeers reports whether the acknowledgement must wait for another member of the pending membership.
//
// From state version 3 on it waits for one round's window in each ceremony. After that the state itself requires a
// new acknowledgement from the absent member, and a liar that hides from one member cannot make that one seem to stall.
func (n *Node) delayForAbsentPeers() bool {
	if len(n.listAbsentPendingPeers()) == 0 {
		return false
	}
	view, timers := n.committer.GetView(), &n.activationTimers
	if timers.delayedCeremonyID != view.LastCeremonyID() {
		timers.delayedCeremonyID, timers.delayStart = view.LastCeremonyID(), n.scheduler.Now()
	}
	return view.Parameters().StateVersion < 3 || n.scheduler.Now()-timers.delayStart <= view.RoundWindow()
}

// listAbsentPendingPeers returns the names of the other members of the pending membership that are silent or backfilling.
func (n *Node) listAbsentPendingPeers() (names []string) {
	blocking := health.Unreachable | health.LacksLog.If(!n.isLogLost())
	for _, member := range n.committer.GetView().PendingMembers() {
		if member.ID != n.peers.GetSelf() && n.peers.GetImpairments(n.peers.Find(member.ID))&blocking != 0 {
			names = append(names, member.Name)
		}
	}
	return names
}

// hearsPendingQuorum reports whether a quorum of the pending membership could vote.
// One that has lost its data does not count, since its rotation would need a quorum of the others.
func (n *Node) hearsPendingQuorum() bool {
	membership, count := schema.Membership{Members: n.committer.GetView().PendingMembers()}, 0
	for _, member := range membership.Members {
		other := n.peers.Find(member.ID)
		if member.ID == n.peers.GetSelf() && n.keys.MayVote() || other != nil && n.peers.IsResponsive(other) && !other.Announced.HasLostVotes {
			count++
		}
	}
	return count >= membership.Quorum()
}

func (n *Node) awaitsBackfill() bool { return !n.ledger.HoldsRetainedLog() && !n.isLogLost() }

// recordLogSources runs at each maintenance. A member that does not answer may hold the log, unless the admins accept its loss.
func (n *Node) recordLogSources() {
	assessment := n.assessHealth()
	requiredCount := len(assessment.Members)
	if n.committer.GetView().AcceptsLogLoss() {
		requiredCount = assessment.Quorum
	}
	lacking := slices.DeleteFunc(assessment.Members, func(member health.Member) bool { return member.Impairments&health.LacksLog == 0 })
	if len(lacking) < requiredCount {
		n.activationTimers.lastLogSourceTime = n.scheduler.Now()
	}
}

// isLogLost reports whether, for lostLogTimeout, the members have said that they lack part of the log and have supplied
// no more of it. Such a cluster must still be able to replace its members.
func (n *Node) isLogLost() bool {
	return min(n.scheduler.Now()-n.activationTimers.lastLogSourceTime, n.syncer.MeasureBackfillStall()) >= lostLogTimeout
}

// mustKeepLog reports whether this replica is a new member whose acknowledgement may still activate its membership.
// The acknowledgement takes at most one state.MaxActivationWindow to commit, and counts for at most another.
func (n *Node) mustKeepLog() bool {
	view, target := n.executor.GetView(), n.committer.GetTarget()
	return !n.peers.IsMember() && view.IsConfirmingMembership() && n.ledger.HoldsRetainedLog() &&
		target != nil && target.Seal.Age-view.Seal().Age <= 2*state.MaxActivationWindow
}
