package doctor

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// An Observation is every member's report at one time.
type Observation struct {
	// Membership is verified, and Size is that of a verified head.
	Membership *schema.Membership
	Size       int64
	Members    []client.MemberStatus
}

// ObserveCluster asks all members. It fails only if no replica has ever supplied the epoch chain.
func ObserveCluster(ctx context.Context, cluster *blocking.Client) (*Observation, error) {
	members, err := cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	observation := &Observation{Membership: cluster.Chain().Latest(), Members: members}
	if head := cluster.Head(); head != nil {
		observation.Size = head.Size
	}
	return observation, nil
}

// Assess returns the health of s.Members, in their order.
func (s *Observation) Assess() health.Assessment { return s.assessWithout(nil, 0) }

// assessWithout counts the members in stopping as unreachable, and those below minSize as lagging.
func (s *Observation) assessWithout(stopping []string, minSize int64) health.Assessment {
	assessment := health.Assessment{Quorum: s.Membership.Quorum()}
	for _, member := range s.Members {
		name := member.Member.Name
		impairments := s.getImpairments(member) | health.Unreachable.If(slices.Contains(stopping, name)) |
			health.Lagging.If(member.Status != nil && member.Status.Size < minSize)
		assessment.Members = append(assessment.Members, health.Member{Name: name, Impairments: impairments, UnheardPeers: listUnheardPeers(member.Status)})
	}
	assessment.MarkDisconnected()
	if pending := s.findActivatingMembership(); pending != nil {
		assessment.AssessPending(s.Membership, pending, s.assessAddedMember)
	}
	return assessment
}

// findActivatingMembership returns the pending membership that may activate soon according to more than f members, or nil.
func (s *Observation) findActivatingMembership() *schema.Membership {
	for _, member := range s.Members {
		if member.Status == nil {
			continue
		}
		pending := member.Status.PendingMembers
		reporters := s.listReporters("", func(other *client.Status) bool {
			return other.MayActivateSoon && slices.Equal(other.PendingMembers, pending)
		})
		if len(reporters) > s.Membership.MaxFaulty() {
			return &schema.Membership{Members: pending}
		}
	}
	return nil
}

// assessAddedMember requires as many witnesses as getImpairments, since a replica that is not yet a member is not asked.
func (s *Observation) assessAddedMember(added schema.Member) health.Impairments {
	witnesses := s.listReporters("", func(status *client.Status) bool {
		return slices.ContainsFunc(status.Peers, func(peer protocol.PeerStatus) bool {
			return peer.IsPending && peer.Name == added.Name && peer.Impairments == 0
		})
	})
	return health.Unconfirmed.If(len(witnesses) < s.Membership.Quorum()-1)
}

func listUnheardPeers(status *client.Status) (names []string) {
	if status == nil {
		return nil
	}
	for _, peer := range status.Peers {
		if !peer.Voting && !peer.IsPending {
			names = append(names, peer.Name)
		}
	}
	return names
}

// getImpairments also requires that enough others hear the member vote to form a quorum with it.
// That is more than f, and f liars cannot withhold it. A member in a later epoch says nothing about s.Membership.
func (s *Observation) getImpairments(member client.MemberStatus) health.Impairments {
	if member.Status == nil {
		return health.Unreachable
	}
	witnesses := s.listPeerReporters(member.Member.Name, func(peer protocol.PeerStatus) bool {
		return peer.Voting && peer.Channel == protocol.ChannelNormal
	})
	isCurrent := isServing(member.Status) && member.Status.Epoch <= s.Membership.Epoch
	return member.Status.Impairments | health.WrongAddress.If(member.AddressErr != nil) |
		health.Unconfirmed.If(!isCurrent || len(witnesses) < s.Membership.Quorum()-1)
}

// describeProblem says why a member that has impairments does not count. It may quote that member.
func (s *Observation) describeProblem(member client.MemberStatus, impairments health.Impairments) string {
	switch name := member.Member.Name; {
	case member.Status == nil:
		return fmt.Sprintf("%s %v: %v", name, health.Unreachable, member.Err)
	case member.Status.Epoch > s.Membership.Epoch:
		return fmt.Sprintf("%s reports epoch %d, and has supplied no epoch chain beyond epoch %d", name, member.Status.Epoch, s.Membership.Epoch)
	case member.AddressErr != nil && member.Status.IsReady():
		return fmt.Sprintf("%s %v %s: %v", name, health.WrongAddress, member.Member.Address, member.AddressErr)
	case impairments == health.Disconnected, impairments == health.Lagging:
		return fmt.Sprintf("%s %v", name, impairments)
	case member.Status.IsReady():
		return fmt.Sprintf("%s %v by a quorum", name, health.Unconfirmed)
	default:
		return name + " " + member.Status.DescribeProblem()
	}
}

func (s *Observation) countAnswers() int {
	return len(s.listReporters("", func(*client.Status) bool { return true }))
}

// listReporters returns the members, other than the one named subject, whose status meets condition.
func (s *Observation) listReporters(subject string, condition func(*client.Status) bool) (reporters []string) {
	for _, member := range s.Members {
		if member.Status != nil && member.Member.Name != subject && condition(member.Status) {
			reporters = append(reporters, member.Member.Name)
		}
	}
	return reporters
}

// listPeerReporters returns the other members whose view of the named member meets condition.
func (s *Observation) listPeerReporters(name string, condition func(protocol.PeerStatus) bool) []string {
	return s.listReporters(name, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Peers, func(peer protocol.PeerStatus) bool {
			return peer.Name == name && !peer.IsPending && condition(peer)
		})
	})
}

func isServing(status *client.Status) bool {
	return status.Phase == protocol.PhaseServing && status.WaitingFor == ""
}

// FindMajority returns the value that more than half of all members report. At least one of those is honest.
func FindMajority[T any](statuses []client.MemberStatus, getField func(*client.Status) T) (value T, found bool) {
	for _, candidate := range statuses {
		count := 0
		for _, other := range statuses {
			if candidate.Status != nil && other.Status != nil && reflect.DeepEqual(getField(candidate.Status), getField(other.Status)) {
				count++
			}
		}
		if 2*count > len(statuses) {
			return getField(candidate.Status), true
		}
	}
	return value, false
}
