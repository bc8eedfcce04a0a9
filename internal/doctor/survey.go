package doctor

import (
	"context"
	"slices"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/schema"
)

// A Survey is every member's report at one time.
type Survey struct {
	// Membership is verified, and Size is that of a verified head that predates the reports.
	Membership *schema.Membership
	Size       int64
	Members    []client.MemberStatus
}

// TakeSurvey asks all members. It fails only if no replica has ever supplied the epoch chain.
func TakeSurvey(ctx context.Context, cluster *client.Client) (*Survey, error) {
	members, err := cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	survey := &Survey{Membership: cluster.Chain().Latest(), Members: members}
	if head := cluster.Head(); head != nil {
		survey.Size = head.Size
	}
	return survey, nil
}

func (s *Survey) countAnswers() int {
	return len(s.listReporters("", func(*client.Status) bool { return true }))
}

// listReporters returns the members, other than the one named subject, whose status meets condition.
func (s *Survey) listReporters(subject string, condition func(*client.Status) bool) (reporters []string) {
	for _, member := range s.Members {
		if member.Status != nil && member.Member.Name != subject && condition(member.Status) {
			reporters = append(reporters, member.Member.Name)
		}
	}
	return reporters
}

// listPeerReporters returns the other members whose view of the named member meets condition.
func (s *Survey) listPeerReporters(name string, condition func(protocol.PeerStatus) bool) []string {
	return s.listReporters(name, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Peers, func(peer protocol.PeerStatus) bool { return peer.Name == name && condition(peer) })
	})
}

func isServing(status *client.Status) bool {
	return status.Phase == protocol.PhaseServing && status.WaitingFor == ""
}
