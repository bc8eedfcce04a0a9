package planner

import (
	"cmp"
	"fmt"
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

// selectOtherMembers adds the fewest promised lists with which a quorum accepts plan, to plan and to s. A list may be
// a liar's, and name replicas that never sign. So it takes one without the admins' approvals only if the approved ones give
// no quorum, and returns a warning for each that at most f participants need.
func (p *Planner) selectOtherMembers(s *survey, plan *schema.RecoveryPlan) (warnings []string, err *Error) {
	if err := s.checkParticipants(); err != nil {
		return nil, err
	}
	if _, accepting := s.selectPromiseHolders(plan); s.isQuorum(accepting) {
		return nil, nil
	}
	extensions := s.listExtensions(plan)
	refusing := slices.MinFunc(extensions, compareRefusalCounts).refusing
	extensions = slices.DeleteFunc(extensions, func(e extension) bool {
		return !s.isQuorum(e.accepting) || !e.survey.isQuorum(slices.Concat(e.accepting, e.survey.selectMembers((*member).isMissing)))
	})
	if len(extensions) == 0 {
		return nil, newError(Implausible, refusing, "%s claim to have signed recoveries with other members that no plan can list, and the others are no quorum; "+
			"start every member, and --abandon fewer", formatNames(refusing))
	}
	extensions = s.selectApprovedExtensions(extensions, &plan.Control.Admins)
	for _, e := range extensions {
		p.addMemberAddresses(slices.Concat(e.plan.OtherMembers...))
	}
	slices.SortStableFunc(extensions, func(a, b extension) int {
		return cmp.Or(cmp.Compare(len(a.plan.OtherMembers), len(b.plan.OtherMembers)), compareRefusalCounts(a, b))
	})
	index := slices.IndexFunc(extensions, func(e extension) bool { return e.survey.isQuorum(e.accepting) })
	if index < 0 {
		holders, _ := s.selectPromiseHolders(plan)
		missing := extensions[0].survey.selectMembers((*member).isMissing)
		return nil, newError(Unreachable, missing, "%s have signed a recovery with other members, of which a quorum must sign too; start %s", formatNames(holders), formatNames(missing))
	}
	warnings = s.explainUnconfirmedLists(&extensions[index])
	*s, *plan = extensions[index].survey, extensions[index].plan
	return warnings, nil
}

// An extension is a plan with OtherMembers, its survey, and the result of selectPromiseHolders.
type extension struct {
	plan                schema.RecoveryPlan
	survey              survey
	refusing, accepting []*member
}

func compareRefusalCounts(a, b extension) int { return cmp.Compare(len(a.refusing), len(b.refusing)) }

// listExtensions returns an extension for each set of valid reported lists that plan can hold, the empty set included.
func (s *survey) listExtensions(plan *schema.RecoveryPlan) []extension {
	var reported []schema.MemberList
	extensions := []extension{s.extendPlan(plan, nil)}
	for _, participant := range s.listParticipants() {
		for _, members := range s.listMissingMembers(plan, participant.status) {
			isRepeated := slices.ContainsFunc(reported, func(other schema.MemberList) bool { return slices.Equal(other, members) })
			if isRepeated || (&schema.Membership{Members: members}).ValidateAfter(s.chain.Latest()) != nil {
				continue
			}
			reported = append(reported, members)
			for _, e := range extensions {
				if len(e.plan.OtherMembers) < schema.MaxOtherMemberLists {
					extensions = append(extensions, s.extendPlan(plan, append(slices.Clip(e.plan.OtherMembers), members)))
				}
			}
		}
	}
	return extensions
}

// selectApprovedExtensions returns those of extensions whose lists are all of plans that admins have approved, or else all.
// A correct member has no such plan for a promise from before state version 5, or from under other admins.
func (s *survey) selectApprovedExtensions(extensions []extension, admins *schema.Admins) []extension {
	var approvedLists []schema.MemberList
	for _, participant := range s.listParticipants() {
		for _, earlier := range participant.status.PromisedPlans {
			// A liar may have kept the plan of a completed recovery, whose members need not exist any more.
			if earlier.Plan.Generation > s.chain.Generation() && s.chain.CheckPlanApprovals(&earlier.Plan, admins, earlier.Approvals) == nil {
				approvedLists = append(approvedLists, earlier.Plan.Control.Members)
			}
		}
	}
	isUnapproved := func(members schema.MemberList) bool {
		return !slices.ContainsFunc(approvedLists, func(approved schema.MemberList) bool { return slices.Equal(approved, members) })
	}
	selected := slices.DeleteFunc(slices.Clone(extensions), func(e extension) bool { return slices.ContainsFunc(e.plan.OtherMembers, isUnapproved) })
	if len(selected) == 0 {
		return extensions
	}
	return selected
}

// extendPlan adds lists to copies of plan and s.
func (s *survey) extendPlan(plan *schema.RecoveryPlan, lists []schema.MemberList) (e extension) {
	e.plan, e.survey = *plan, *s
	e.plan.OtherMembers = lists
	e.survey.memberships, e.survey.members = slices.Clone(s.memberships), slices.Clone(s.members)
	for _, membership := range e.plan.ListMemberships()[1:] {
		e.survey.addMembership(membership)
	}
	e.refusing, e.accepting = e.survey.selectPromiseHolders(&e.plan)
	return e
}

// explainUnconfirmedLists counts only the participants of s, since a forged list may add any number of others.
func (s *survey) explainUnconfirmedLists(e *extension) (warnings []string) {
	for i := range e.plan.OtherMembers {
		reduced := e.plan
		reduced.OtherMembers = slices.Delete(slices.Clone(e.plan.OtherMembers), i, i+1)
		reporters := s.selectParticipants(func(status *protocol.RecoveryStatus) bool {
			return len(s.listMissingMembers(&reduced, status)) > len(s.listMissingMembers(&e.plan, status))
		})
		if len(reporters) <= s.getMaxFaulty() {
			warnings = append(warnings, fmt.Sprintf("only %s report the members of an earlier plan; if those members do not sign, plan again with %s",
				formatNames(reporters), s.formatAbandonFlag(reporters)))
		}
	}
	return warnings
}
