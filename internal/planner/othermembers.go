package planner

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// listMissingMembers returns the promised members of status of which plan needs no quorum.
func (s *survey) listMissingMembers(plan *schema.RecoveryPlan, status *protocol.RecoveryStatus) []schema.MemberList {
	return slices.DeleteFunc(slices.Clone(status.PromisedMembers), func(members schema.MemberList) bool { return s.chain.RequiresQuorumOf(plan, members) })
}

// selectPromiseHolders returns the participants whose promised members keep them from signing plan, and the others.
func (s *survey) selectPromiseHolders(plan *schema.RecoveryPlan) (refusing, accepting []*member) {
	for _, member := range s.listParticipants() {
		if len(s.listMissingMembers(plan, member.status)) > 0 {
			refusing = append(refusing, member)
		} else {
			accepting = append(accepting, member)
		}
	}
	return refusing, accepting
}

// selectOtherMembers adds promised members to plan and to s until a quorum accepts plan. A list may be a liar's, so it
// adds none if the others are a quorum, and prefers those that most participants report.
func (p *Planner) selectOtherMembers(s *survey, plan *schema.RecoveryPlan) *Error {
	if err := s.checkParticipants(); err != nil {
		return err
	}
	for {
		refusing, accepting := s.selectPromiseHolders(plan)
		if s.isQuorum(accepting) {
			return nil
		}
		var extensions []extension
		for _, member := range refusing {
			if extended, isValid := s.extendPlan(plan, member.status); isValid {
				extensions = append(extensions, extended)
			}
		}
		slices.SortStableFunc(extensions, func(a, b extension) int { return cmp.Compare(a.refusalCount, b.refusalCount) })
		if len(extensions) == 0 {
			return newError(Implausible, refusing, "%s claim to have signed recoveries with other members that no plan can list, and the others are no quorum; "+
				"start every member", formatNames(refusing))
		}
		selected := extensions[max(0, slices.IndexFunc(extensions, func(e extension) bool { return e.survey.checkParticipants() == nil }))]
		for _, members := range selected.plan.OtherMembers {
			p.addMemberAddresses(members)
		}
		if *s, *plan = selected.survey, selected.plan; !s.isQuorum(s.listParticipants()) {
			missing := s.selectMembers((*member).isMissing)
			return newError(Unreachable, missing, "%s have signed a recovery with other members, of which a quorum must sign too; start %s", formatNames(refusing), formatNames(missing))
		}
	}
}

// An extension is a plan with further OtherMembers, and its survey.
type extension struct {
	plan         schema.RecoveryPlan
	survey       survey
	refusalCount int
}

// extendPlan adds the promised members of status to copies of plan and s.
func (s *survey) extendPlan(plan *schema.RecoveryPlan, status *protocol.RecoveryStatus) (e extension, isValid bool) {
	e.plan, e.survey = *plan, *s
	e.plan.OtherMembers = slices.Concat(plan.OtherMembers, s.listMissingMembers(plan, status))
	e.survey.memberships, e.survey.members = slices.Clone(s.memberships), slices.Clone(s.members)
	for _, membership := range e.plan.ListMemberships()[1+len(plan.OtherMembers):] {
		if membership.Validate() != nil {
			return e, false
		}
		e.survey.addMembership(membership)
	}
	refusing, _ := s.selectPromiseHolders(&e.plan)
	e.refusalCount = len(refusing)
	return e, len(e.plan.OtherMembers) <= schema.MaxOtherMemberLists && len(s.listMissingMembers(&e.plan, status)) == 0
}
