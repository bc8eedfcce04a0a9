package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// A lagDetector holds the largest known committed size at each recent maintenance run, oldest first.
type lagDetector [silenceTimeout / maintenanceInterval]int64

func (l *lagDetector) recordTarget(size int64) {
	copy(l[:], l[1:])
	l[len(l)-1] = size
}

func (l *lagDetector) isLagging(committedSize int64) bool { return committedSize < l[0] }

// getImpairments returns what this replica reports about itself, to peers and to operators.
func (n *Node) getImpairments() health.Impairments {
	return health.CannotVote.If(!n.mayVote()) |
		health.CannotAttest.If(!n.mayAttest()) |
		health.LacksShares.If(!n.signing.holdsShares || n.selfMaintenance.needsNewCeremony) |
		health.LacksCertificate.If(!n.selfMaintenance.hasCertificate()) |
		health.Lagging.If(n.lag.isLagging(n.committer.getSize())) |
		health.CannotWrite.If(n.failed) |
		health.LacksLog.If(!n.ledger.HoldsRetainedLog()) |
		health.WrongClock.If(health.IsClockWrong(n.peers.listClockOffsets(), n.committer.view.Parameters().MaxClockSkew)) |
		n.diskHealth.getImpairments()
}

// listImpairmentCauses returns what an operator needs in order to end an impairment.
func (n *Node) listImpairmentCauses() []string {
	causes := append(n.diskHealth.listCauses(), n.selfMaintenance.refusals[:]...)
	if n.selfMaintenance.needsNewCeremony && n.peers.isMember && n.committer.view.Parameters().StateVersion == 1 {
		causes = append(causes, "at state version 1 it obtains shares only from `septet shares refresh`")
	}
	return slices.DeleteFunc(causes, func(cause string) bool { return cause == "" })
}

func (t *peerTable) getPeerImpairments(p *peer) health.Impairments {
	if p == nil || !t.isResponsive(p) {
		return health.Unreachable
	}
	return p.announced.Impairments&health.All | health.Unconfirmed.If(p.channel != protocol.ChannelNormal)
}

// assessHealth returns this replica's view of the members of the latest epoch.
func (n *Node) assessHealth() health.Assessment {
	assessment := health.Assessment{Quorum: n.chain.Latest().Quorum()}
	for _, member := range n.chain.Latest().Members {
		other := n.peers.find(member.ID)
		assessed := health.Member{Name: member.Name, Impairments: n.peers.getPeerImpairments(other)}
		if member.ID == n.peers.self {
			assessed.Impairments, assessed.UnheardPeers = n.getImpairments(), n.peers.listUnheardPeers()
		} else if other != nil {
			assessed.UnheardPeers = other.announced.UnheardPeers
		}
		assessment.Members = append(assessment.Members, assessed)
	}
	assessment.MarkDisconnected()
	return assessment
}
