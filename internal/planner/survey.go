package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A member is one possible signer, with its answer to a survey.
type member struct {
	schema.Member
	// answeredAddress is where it has authenticated, which may differ from its logged Address.
	answeredAddress string
	isAbandoned     bool
	// status is nil unless it is a participant: it has answered, has the whole chain and is not abandoned.
	status  *protocol.RecoveryStatus
	failure error
}

func (m *member) isParticipant() bool { return m.status != nil }
func (m *member) isMissing() bool     { return m.status == nil && !m.isAbandoned }
func (m *member) isLearner() bool     { return m.status != nil && m.status.LearnerNonce != schema.Hash{} }

// A survey holds one round of answers. Each member's numbers are only its own word.
type survey struct {
	chain     *verify.Chain
	addresses []string
	replies   []Reply
	// kept, unless nil, is the tree for which the members have stated their floors.
	kept *schema.TreeProof
	// isAbandoned selects the members whose answers are ignored.
	isAbandoned func(schema.Member) bool
	// memberships holds those of which a quorum must sign, the chain's latest first. Members is their union, by ID.
	memberships []*schema.Membership
	members     []*member
}

// runSurvey brings every replica to one chain, and asks it for its status and to fetch kept, which may be nil.
func (p *Planner) runSurvey(kept *schema.TreeProof, isAbandoned func(schema.Member) bool) *survey {
	p.SyncChain()
	p.offerChain()
	if kept != nil && p.chain.VerifyTreeProof(kept) != nil {
		kept = nil // the chain has changed
	}
	s := &survey{chain: p.chain, addresses: p.addresses, kept: kept, replies: p.callEveryAddress(&protocol.PrepareRecovery{Kept: kept}), isAbandoned: isAbandoned}
	for _, reply := range s.replies {
		if status, err := getMessage[*protocol.RecoveryStatus](reply); err == nil {
			p.addHead(status.Head)
			p.addHead(status.AwaitedHead)
		}
	}
	s.addMembership(p.chain.Latest())
	return s
}

// addMembership requires a quorum of membership too. A member of an earlier one keeps its key of that.
func (s *survey) addMembership(membership *schema.Membership) {
	s.memberships = append(s.memberships, membership)
	for _, added := range membership.Members {
		if !slices.ContainsFunc(s.members, func(m *member) bool { return m.ID == added.ID }) {
			s.members = append(s.members, s.buildMember(added, membership))
		}
	}
	slices.SortFunc(s.members, func(a, b *member) int { return cmp.Compare(a.ID, b.ID) })
}

func (s *survey) buildMember(identity schema.Member, membership *schema.Membership) *member {
	m := &member{Member: identity, isAbandoned: s.isAbandoned(identity)}
	if m.isAbandoned {
		return m
	}
	index := slices.IndexFunc(s.replies, func(reply Reply) bool { return reply.Key == identity.SigningKey })
	if index < 0 {
		m.failure = errors.New("it has not been asked yet")
		if index = slices.Index(s.addresses, identity.Address); index >= 0 {
			m.failure = s.replies[index].Err
			if s.replies[index].Key != (schema.PublicKey{}) {
				m.failure = fmt.Errorf("the replica at %s does not use the member's signing key of epoch %d", identity.Address, membership.Epoch)
			}
		}
		return m
	}
	m.answeredAddress = s.addresses[index]
	switch status, err := getMessage[*protocol.RecoveryStatus](s.replies[index]); {
	case err != nil:
		m.failure = err
	case status.Epoch != s.chain.Epoch() || status.Generation != s.chain.Generation():
		m.failure = fmt.Errorf("it reports epoch %d of generation %d, expected epoch %d of generation %d", status.Epoch, status.Generation, s.chain.Epoch(), s.chain.Generation())
	default:
		m.status = status
	}
	return m
}

func (s *survey) selectMembers(isSelected func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !isSelected(m) })
}

// selectParticipants calls isSelected only for members with a status.
func (s *survey) selectParticipants(isSelected func(*protocol.RecoveryStatus) bool) []*member {
	return s.selectMembers(func(m *member) bool { return m.isParticipant() && isSelected(m.status) })
}

func (s *survey) listParticipants() []*member { return s.selectMembers((*member).isParticipant) }

func (s *survey) getMaxFaulty() int { return s.chain.Latest().MaxFaulty() }

// isQuorum reports whether members include a quorum of every membership.
func (s *survey) isQuorum(members []*member) bool {
	return !slices.ContainsFunc(s.memberships, func(membership *schema.Membership) bool {
		count := 0
		for _, member := range members {
			if membership.ByID(member.ID) != nil {
				count++
			}
		}
		return count < membership.Quorum()
	})
}

// findQuorumBound returns the least value that covers those of a quorum among members, or false if they are no quorum.
func findQuorumBound[T cmp.Ordered](s *survey, members []*member, getValue func(*protocol.RecoveryStatus) T) (bound T, exists bool) {
	sorted := sortByValue(members, getValue)
	for i, member := range sorted {
		if s.isQuorum(sorted[:i+1]) {
			return getValue(member.status), true
		}
	}
	return bound, false
}

// findConfirmedValue returns the largest value that more than f of members in the latest epoch reach, so that a correct one does, or zero.
func findConfirmedValue[T cmp.Ordered](s *survey, members []*member, getValue func(*protocol.RecoveryStatus) T) (value T) {
	members = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return s.chain.Latest().ByID(m.ID) == nil })
	if index := len(members) - 1 - s.getMaxFaulty(); index >= 0 {
		value = getValue(sortByValue(members, getValue)[index].status)
	}
	return value
}

// extendBound returns the largest of bound and those values of members that are at most limit.
func extendBound[T cmp.Ordered](bound, limit T, members []*member, getValue func(*protocol.RecoveryStatus) T) T {
	for _, member := range members {
		if value := getValue(member.status); value <= limit {
			bound = max(bound, value)
		}
	}
	return bound
}

func sortByValue[T cmp.Ordered](members []*member, getValue func(*protocol.RecoveryStatus) T) []*member {
	return slices.SortedStableFunc(slices.Values(members), func(a, b *member) int { return cmp.Compare(getValue(a.status), getValue(b.status)) })
}

// formatAbandonFlag returns the flag that abandons added beside the members that are abandoned already.
func (s *survey) formatAbandonFlag(added []*member) string {
	return "--abandon " + strings.Join(listNames(s.selectMembers(func(m *member) bool { return m.isAbandoned || slices.Contains(added, m) })), ",")
}

// checkParticipants requires a quorum of participants.
func (s *survey) checkParticipants() *Error {
	quorum := s.chain.Latest().Quorum()
	if remaining := s.selectMembers(func(m *member) bool { return !m.isAbandoned }); !s.isQuorum(remaining) {
		return newError(InvalidOptions, nil, "--abandon leaves only %s, expected a quorum of %d", cmp.Or(formatNames(remaining), "no member"), quorum)
	}
	if s.isQuorum(s.listParticipants()) {
		return nil
	}
	missing := s.selectMembers((*member).isMissing)
	return newError(Unreachable, missing, "%d members can take part, expected a quorum of %d; start %s; if fewer than %[2]d members still have their key directories, "+
		"the cluster needs a new genesis", len(s.listParticipants()), quorum, formatNames(missing))
}
