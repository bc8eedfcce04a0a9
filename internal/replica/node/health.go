package node

import (
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

// A lagDetector holds the largest known committed size at each recent maintenance run, oldest first.
type lagDetector [peers.SilenceTimeout / env.MaintenanceInterval]int64

func (l *lagDetector) recordTarget(size int64) {
	copy(l[:], l[1:])
	l[len(l)-1] = size
}

func (l *lagDetector) isLagging(committedSize int64) bool { return committedSize < l[0] }

// getImpairments returns what this replica reports about itself, to peers and to operators.
func (n *Node) getImpairments() health.Impairments {
	return health.CannotVote.If(!n.mayVote()) |
		health.CannotAttest.If(!n.mayAttest()) |
		health.LacksShares.If(!n.signer.HoldsShares() || n.renewer.NeedsNewCeremony()) |
		health.LacksCertificate.If(!n.renewer.HasCertificate()) |
		health.Lagging.If(n.lag.isLagging(n.committer.GetSize())) |
		health.CannotWrite.If(n.failed) |
		health.LacksLog.If(!n.ledger.HoldsRetainedLog()) |
		health.WrongClock.If(health.IsClockWrong(n.peers.ListClockOffsets(), n.committer.GetView().Parameters().MaxClockSkew)) |
		n.diskHealth.getImpairments()
}

// listImpairmentCauses returns what an operator needs in order to end an impairment.
func (n *Node) listImpairmentCauses() []string {
	causes := append(n.diskHealth.listCauses(), n.renewer.ListRefusals()...)
	if n.renewer.NeedsNewCeremony() && n.peers.IsMember() && n.committer.GetView().Parameters().StateVersion == 1 {
		causes = append(causes, "at state version 1 it obtains shares only from `septet shares refresh`")
	}
	return causes
}

// assessHealth returns this replica's view of the members of the latest epoch.
func (n *Node) assessHealth() health.Assessment {
	assessment := health.Assessment{Quorum: n.chain.Latest().Quorum()}
	for _, member := range n.chain.Latest().Members {
		other := n.peers.Find(member.ID)
		assessed := health.Member{Name: member.Name, Impairments: n.peers.GetImpairments(other)}
		if member.ID == n.peers.GetSelf() {
			assessed.Impairments, assessed.UnheardPeers = n.getImpairments(), n.peers.ListUnheardPeers()
		} else if other != nil {
			assessed.UnheardPeers = other.Announced.UnheardPeers
		}
		assessment.Members = append(assessment.Members, assessed)
	}
	assessment.MarkDisconnected()
	return assessment
}

// lostLogTimeout is how long a backfill must fail before the missing part of the log counts as lost.
const lostLogTimeout = time.Minute

// mayAdvanceCeremony is false on a member of a pending membership that lacks the retained log. The
// ceremony needs each of them, so the membership activates only once they all hold the log.
func (n *Node) mayAdvanceCeremony() bool {
	pending := schema.Membership{Members: n.committer.GetView().PendingMembers()}
	return pending.ByID(n.peers.GetSelf()) == nil || n.hearsPendingQuorum() && (n.ledger.HoldsRetainedLog() || n.isLogLost())
}

// hearsPendingQuorum keeps a late acknowledgement from activating a membership in which too few members could vote.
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

// isLogLost reports whether a quorum of members lack part of the log and no peer supplies any more
// of it. Such a cluster must still be able to replace its members.
func (n *Node) isLogLost() bool {
	assessment, lackingCount := n.assessHealth(), 0
	for _, member := range assessment.Members {
		if member.Impairments&health.LacksLog != 0 {
			lackingCount++
		}
	}
	return lackingCount >= assessment.Quorum && n.syncer.MeasureBackfillStall() >= lostLogTimeout
}
