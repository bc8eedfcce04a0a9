package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const replanAdvice = "create another with `septet recover`"

// Submit has the members sign request, gives them the link, and returns that once the new generation has a head.
// It may be repeated. An error that is no cancellation is an *Error.
func (p *Planner) Submit(request *protocol.SignRecovery) (*schema.SignedRecovery, error) {
	plan := &request.Plan
	for _, id := range plan.Abandoned {
		if member := plan.FindMember(id); member != nil {
			p.abandonedAddresses = append(p.abandonedAddresses, member.Address)
		}
	}
	defer func() { p.abandonedAddresses = nil }()
	p.SyncChain()
	if p.findRecovery(plan) == nil {
		if plan.Epoch != p.chain.Epoch() || plan.ParentGeneration != p.chain.Generation() {
			return nil, newError(Rejected, nil, "the recovery is for epoch %d of generation %d, and the cluster is in epoch %d of generation %d; if it still has no quorum, %s",
				plan.Epoch, plan.ParentGeneration, p.chain.Epoch(), p.chain.Generation(), replanAdvice)
		}
		if err := p.chain.CheckRecoveryPlan(plan, request.Approvals); err != nil {
			return nil, newError(Rejected, nil, "the recovery lacks approvals or is invalid: %v; admins add theirs with `septet request sign`", err)
		}
		for _, membership := range plan.ListMemberships() {
			p.addMemberAddresses(membership.Members)
		}
		if err := p.collectSignatures(request); err != nil {
			return nil, err
		}
	} else if err := p.checkNoLaterLoss(plan); err != nil {
		return nil, err
	}
	recovery := p.findRecovery(plan)
	if err := p.waitForHead(request); err != nil {
		return recovery, err
	}
	return recovery, p.checkIsLatest(plan)
}

// checkIsLatest keeps the head of another recovery from counting as the outcome of plan.
func (p *Planner) checkIsLatest(plan *schema.RecoveryPlan) error {
	if generation := p.chain.Generation(); generation != plan.Generation {
		return newError(Rejected, nil, "the recovery has generation %d, and that of generation %d has followed or replaced it; if the cluster has no quorum, %s",
			plan.Generation, generation, replanAdvice)
	}
	return nil
}

// checkNoLaterLoss refuses the request file of an earlier outage, whose link and head would otherwise pass for a success.
func (p *Planner) checkNoLaterLoss(plan *schema.RecoveryPlan) error {
	if err := p.checkIsLatest(plan); err != nil {
		return err
	}
	s := p.runSurvey(nil, func(schema.Member) bool { return false })
	learners := s.selectMembers(func(m *member) bool {
		return m.isLearner() && !slices.Contains(plan.Learners, schema.RecoveredLearner{Member: m.ID, Nonce: m.status.LearnerNonce})
	})
	if len(learners) > len(s.members)-s.chain.Latest().Quorum() {
		return newError(Rejected, nil, "the recovery was applied earlier, and %s have lost their data since it was planned; %s", formatNames(learners), replanAdvice)
	}
	return nil
}

// findRecovery returns the chain's link of plan, or nil.
func (p *Planner) findRecovery(plan *schema.RecoveryPlan) *schema.SignedRecovery {
	for _, recovery := range p.chain.ListRecoveries() {
		if recovery.Plan.Digest() == plan.Digest() {
			return recovery
		}
	}
	return nil
}

// collectSignatures adds the link of request to the chain.
func (p *Planner) collectSignatures(request *protocol.SignRecovery) error {
	plan, signatures := &request.Plan, map[schema.MemberID]schema.Cosignature{}
	var failure *Error
	err := p.poll(func() bool {
		s := p.runSurvey(&request.Kept, func(m schema.Member) bool { return plan.IsAbandoned(m.ID) })
		if p.findRecovery(plan) != nil { // another submission has completed it
			failure = nil
			return true
		}
		for _, membership := range plan.ListMemberships() {
			s.addMembership(membership)
		}
		if failure = p.checkPlanIsCurrent(s, plan); failure == nil {
			failure = p.requestSignatures(s, request, signatures)
		}
		return failure == nil || failure.Cause == Rejected
	})
	if err == nil && failure != nil {
		err = failure
	}
	return err
}

// checkPlanIsCurrent precedes each request for signatures, since a member that signs stops voting. The admins may
// have taken hours, in which a volume or a member has returned.
func (p *Planner) checkPlanIsCurrent(s *survey, plan *schema.RecoveryPlan) *Error {
	if err := cmp.Or(s.checkParticipants(), s.checkNecessity()); err != nil {
		if err.Cause != Unreachable {
			err.Cause = Rejected
		}
		return err
	}
	_, held := s.findTrees(s.listProofs(p.heads), true)
	switch {
	case plan.Epoch != s.chain.Epoch() || plan.ParentGeneration != s.chain.Generation() || p.findKnownSize(plan) > plan.GetMaxSize():
		return newError(Rejected, nil, "the log has gone beyond the %d entries that the recovery covers; %s", plan.GetMaxSize(), replanAdvice)
	case !plan.AcceptsLoss():
		return nil
	case held != nil && held.Tree.Size > plan.Kept.Size:
		return newError(Rejected, nil, "the members now hold %d entries, and the recovery keeps only %d; %s", held.Tree.Size, plan.Kept.Size, replanAdvice)
	}
	if missing := s.selectMembers((*member).isMissing); len(missing) > 0 {
		return newError(Unreachable, missing, "%s may hold entries that the recovery loses; start them and submit it again, or %s %s",
			formatNames(missing), replanAdvice, s.formatAbandonFlag(missing))
	}
	changed := s.selectMembers(func(m *member) bool {
		return m.isParticipant() && slices.ContainsFunc(plan.Learners, func(l schema.RecoveredLearner) bool { return l.Member == m.ID && l.Nonce != m.status.LearnerNonce })
	})
	if len(changed) > 0 {
		return newError(Rejected, changed, "%s have other data directories than when the loss was planned; %s", formatNames(changed), replanAdvice)
	}
	return nil
}

// requestSignatures asks each participant that signatures lacks. It returns nil once the chain has the link.
func (p *Planner) requestSignatures(s *survey, request *protocol.SignRecovery, signatures map[schema.MemberID]schema.Cosignature) *Error {
	hasSigned := func(m *member) bool { return signatures[m.ID].Member == m.ID }
	asked := s.selectMembers(func(m *member) bool { return m.isParticipant() && !hasSigned(m) })
	awaitedPages := pageRequests{}
	handleReply := func(sender *member, reply Reply) {
		if awaitedPages.addReply(sender, reply) {
			sender.failure = schema.Refuse(schema.Unavailable, "it lacks page %d of the lost revocations", awaitedPages[sender].Number)
			return
		}
		signature, err := getMessage[*protocol.RecoverySignature](reply)
		if err == nil && signature.Member != sender.ID {
			err = fmt.Errorf("its signature names the member ID %d, expected %d", signature.Member, sender.ID)
		}
		if err == nil {
			err = p.chain.VerifyRecoverySignature(&request.Plan, signature.Cosignature)
		}
		if sender.failure = err; err == nil {
			signatures[sender.ID] = signature.Cosignature
		}
	}
	for i, reply := range p.callMembers(asked, request) {
		handleReply(asked[i], reply)
	}
	p.supplyHistoryPages(s, request, awaitedPages, handleReply, func() bool { return s.isQuorum(s.selectMembers(hasSigned)) })
	signers := s.selectMembers(hasSigned)
	if !s.isQuorum(signers) {
		return s.explainMissingSignatures(signers)
	}
	recovery := &schema.SignedRecovery{Plan: request.Plan, Approvals: request.Approvals}
	for _, signer := range signers {
		recovery.Signatures = append(recovery.Signatures, signatures[signer.ID])
	}
	extended, err := p.chain.Extend([]schema.EpochLink{schema.NewRecoveryLink(recovery)})
	if err != nil {
		return newError(Rejected, nil, "the signed recovery is invalid: %v; %s", err, replanAdvice)
	}
	p.setChain(extended)
	return nil
}

func (s *survey) explainMissingSignatures(signers []*member) *Error {
	others := s.selectMembers(func(m *member) bool { return !m.isAbandoned && !slices.Contains(signers, m) })
	undecided := slices.DeleteFunc(slices.Clone(others), func(m *member) bool {
		refusal, isRefused := errors.AsType[*schema.Refusal](m.failure)
		return m.isParticipant() && isRefused && !refusal.Code.Temporary()
	})
	summary := fmt.Sprintf("%d members have signed the recovery, expected a quorum of %d", len(signers), s.chain.Latest().Quorum())
	if s.isQuorum(slices.Concat(signers, undecided)) {
		return newError(Incomplete, others, "%s; submit it again, or %s, and --abandon a member that does not sign", summary, replanAdvice)
	}
	return newError(Rejected, others, "%s; remove the causes below and submit it again, or %s, and --abandon a member that refuses wrongly", summary, replanAdvice)
}

// waitForHead offers the chain and the history pages until the generation of request, or a later one, has a head.
func (p *Planner) waitForHead(request *protocol.SignRecovery) error {
	plan := &request.Plan
	hasHead := func() bool { return p.getLargestHead() != nil && p.getLargestHead().Seal.Generation >= plan.Generation }
	err := p.poll(func() bool {
		p.offerChain()
		p.SyncChain()
		if !hasHead() && plan.FirstRepeatedIndex != 0 {
			p.supplyApplyingMembers(request)
		}
		return hasHead()
	})
	if err != nil || hasHead() {
		return err
	}
	return newError(Incomplete, nil, "a quorum has signed the recovery, and the log has not resumed within %v; follow it with `septet status`, and if it stalls, submit it again or %s", p.timeout, replanAdvice)
}
