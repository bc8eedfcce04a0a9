package node

import (
	"fmt"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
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
	return health.Unconfirmed.If(n.isUnheard()) |
		health.CannotVote.If(!n.mayVote()) |
		health.CannotAttest.If(!n.mayVote()) |
		health.LacksShares.If(n.peers.IsMember() && !n.signer.HoldsShares() || n.renewer.NeedsNewCeremony()) |
		health.LacksCertificate.If(!n.renewer.HasCertificate()) |
		health.Lagging.If(n.lag.isLagging(n.committer.GetSize())) |
		health.CannotWrite.If(n.failed) |
		health.LacksLog.If(!n.ledger.HoldsRetainedLog()) |
		health.WrongClock.If(health.IsClockWrong(n.peers.ListClockOffsets(), n.committer.GetView().Parameters().MaxClockSkew)) |
		n.diskHealth.getImpairments()
}

// isUnheard reports whether this replica votes and hears a quorum, of which too few hear it in turn.
func (n *Node) isUnheard() bool {
	return n.mayVote() && n.hasQuorum() && n.peers.CountVoters()-len(n.peers.ListUnreachedVoters()) < n.chain.Latest().Quorum()
}

// listImpairmentCauses returns what an operator needs in order to end an impairment.
func (n *Node) listImpairmentCauses() []string {
	causes := append(n.diskHealth.listCauses(), n.renewer.ListRefusals()...)
	if view := n.committer.GetView(); n.renewer.NeedsNewCeremony() && n.peers.GetSelf() != 0 && !view.AcceptsResharingRequest(n.peers.IsMember()) {
		causes = append(causes, fmt.Sprintf("at state version %d it obtains shares only from `septet shares refresh`", view.Parameters().StateVersion))
	}
	return causes
}

// assessHealth returns this replica's view of the members of the latest epoch, and of a pending membership.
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
	if view := n.committer.GetView(); view.MayActivateSoon() {
		assessment.AssessPending(n.chain.Latest(), &schema.Membership{Members: view.PendingMembers()}, n.assessAddedMember)
	}
	return assessment
}

// assessAddedMember returns the impairments that a member which the pending change adds would have after the activation.
func (n *Node) assessAddedMember(member schema.Member) health.Impairments {
	if member.ID == n.peers.GetSelf() {
		return n.getImpairments()&^health.NonMemberImpairments | health.CannotVote.If(!n.keys.MayVote())
	}
	other := n.peers.Find(member.ID)
	if other == nil || other.Channel == protocol.ChannelDown { // Its last announcement may arrive after its channel has closed.
		return health.Unreachable
	}
	return n.peers.GetImpairments(other)&^health.NonMemberImpairments | health.CannotVote.If(other.Announced.HasLostVotes)
}
