package doctor

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/protocol"
)

// A StopVerdict says whether the other members can carry the cluster.
type StopVerdict struct {
	Safe bool `json:"safe"`
	// Healthy names the remaining members that count, of which RequiredCount are needed.
	Healthy       []string `json:"healthy"`
	RequiredCount int      `json:"required"`
	Quorum        int      `json:"quorum"`
	// Problems says why each other remaining member does not count. It may quote that member.
	Problems []string `json:"problems"`
}

// CheckStop decides whether a quorum and spareCount more healthy members remain without those in
// stopping. A member can lie to everyone about its own health, so only a spare makes the verdict
// independent of each single member. SpareCount is capped so that one member of a healthy cluster
// may always stop, provided that it tolerates a fault.
func (s *Survey) CheckStop(stopping []string, spareCount int) StopVerdict {
	quorum := s.Membership.Quorum()
	verdict := StopVerdict{
		Healthy: []string{}, Problems: []string{}, Quorum: quorum,
		RequiredCount: quorum + max(0, min(spareCount, len(s.Membership.Members)-quorum-1)),
	}
	for _, member := range s.Members {
		if name := member.Member.Name; slices.Contains(stopping, name) {
			continue
		} else if problem := s.describeUnhealthy(member); problem != "" {
			verdict.Problems = append(verdict.Problems, name+" "+problem)
		} else {
			verdict.Healthy = append(verdict.Healthy, name)
		}
	}
	verdict.Safe = len(verdict.Healthy) >= verdict.RequiredCount
	return verdict
}

// describeUnhealthy returns "" for a member that serves, has caught up, and is heard to vote by
// enough others to form a quorum with it. That is more than f, and f liars cannot withhold it.
func (s *Survey) describeUnhealthy(member client.MemberStatus) string {
	witnesses := s.listPeerReporters(member.Member.Name, func(peer protocol.PeerStatus) bool {
		return peer.Voting && peer.Channel == protocol.ChannelNormal
	})
	switch status, expectedCount := member.Status, s.Membership.Quorum()-1; {
	case status == nil:
		return fmt.Sprintf("does not answer: %v", member.Err)
	case !isServing(status):
		return fmt.Sprintf("is in phase %s and waits for %s", status.Phase, status.WaitingFor)
	case status.Size < s.Size:
		return fmt.Sprintf("has log size %d, expected at least %d", status.Size, s.Size)
	case len(witnesses) < expectedCount:
		return fmt.Sprintf("votes on the normal channel according to %d other members, expected %d", len(witnesses), expectedCount)
	default:
		return ""
	}
}
