package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A plan also covers the members whose numbers exceed those of a quorum by at most these amounts. They can then sign in
// place of a liar, and a liar's claim costs little.
const (
	sizeTolerance       = 4096
	generationTolerance = 1024
)

// Options hold what the operator knows and what the admins permit. A plan uses a permission only if it must.
type Options struct {
	// Heads are those of receipts and of the operator's machine. The plan keeps each that verifies under GetChain, or declares its loss.
	Heads []*schema.Head
	// Abandoned names the members that take no part.
	Abandoned []string
	// AcceptsLoss permits the loss of confirmed entries, and MayReplaceRoot one that no CRL can list.
	AcceptsLoss, MayReplaceRoot bool
	// ControlMember, unless empty, names the member whose control record the plan takes on that member's word.
	ControlMember string
	// OnWarning, unless nil, gets each consequence of the returned plan that the plan itself does not state.
	OnWarning func(string)
}

// A draft is the result of one survey. It has either a request or an error.
type draft struct {
	request *protocol.SignRecovery
	err     *Error
	// claimed is the tree that the members are asked to fetch next, or nil.
	claimed *schema.TreeProof
	// isOptimal is set if every member can sign the request, and none has more to offer.
	isOptimal bool
	// warnings are for Options.OnWarning.
	warnings []string
}

// Plan returns the request for the admins' approvals. It changes nothing at the members, except that they catch up.
// An error that is no cancellation is an *Error.
func (p *Planner) Plan(options Options) (*protocol.SignRecovery, error) {
	for _, head := range options.Heads {
		p.addHead(head)
	}
	var last draft
	var progress int64
	progressTime := p.network.Now()
	err := p.poll(func() bool {
		s := p.runSurvey(last.claimed, func(m schema.Member) bool { return slices.Contains(options.Abandoned, m.Name) })
		last = p.buildDraft(s, &options)
		if current := s.measureProgress(); current != progress {
			progress, progressTime = current, p.network.Now()
		}
		switch {
		case last.isOptimal, last.err != nil && (last.err.Cause == InvalidOptions || last.err.Cause == Unnecessary):
			return true
		case last.err != nil && (last.err.Cause == Unreachable || last.err.Cause == Lagging):
			return false
		default:
			return p.network.Now().Sub(progressTime) >= settleTimeout
		}
	})
	if err == nil && last.err != nil {
		err = last.err
	}
	if err == nil && options.OnWarning != nil {
		for _, warning := range last.warnings {
			options.OnWarning(warning)
		}
	}
	return last.request, err
}

// measureProgress returns a number that changes when a member joins or its log grows.
func (s *survey) measureProgress() (sum int64) {
	for _, member := range s.listParticipants() {
		sum += 1 + member.status.LogSize
	}
	return sum
}

func (p *Planner) buildDraft(s *survey, options *Options) (d draft) {
	plan := &schema.RecoveryPlan{ParentGeneration: s.chain.Generation(), Epoch: s.chain.Epoch()}
	var held *schema.TreeProof
	d.claimed, held = s.findTrees(s.listProofs(p.heads), options.AcceptsLoss)
	if d.err = cmp.Or(s.checkNames(options), s.checkParticipants(), s.checkNecessity()); d.err != nil {
		return d
	}
	if held == nil {
		d.err = s.explainUnconfirmedTree(d.claimed)
		return d
	}
	plan.Kept = held.Tree
	if d.err = s.selectControl(plan, options.ControlMember); d.err != nil {
		return d
	}
	p.addMemberAddresses(plan.Control.Members)
	s.addMembership(plan.BuildMembership())
	if d.warnings, d.err = p.selectOtherMembers(s, plan); d.err != nil {
		return d
	}
	if d.err = cmp.Or(s.selectGeneration(plan, p.network.Now()), s.checkKeptAndControl(plan)); d.err != nil {
		return d
	}
	s.listMembers(plan)
	unverifiedWarning := s.explainUnverifiedEntries(plan.Kept)
	if unverifiedWarning != "" {
		d.warnings = append(d.warnings, unverifiedWarning)
	}
	if knownSize := p.findKnownSize(plan); unverifiedWarning != "" || knownSize > plan.Kept.Size || !s.isQuorum(s.listSigners(plan)) {
		if d.claimed != held {
			d.err = s.explainUnconfirmedTree(d.claimed)
			return d
		}
		if d.err = s.declareLoss(plan, knownSize, p.findLostTime(s), options); d.err != nil {
			return d
		}
	}
	if signers := s.listSigners(plan); !s.isQuorum(signers) {
		others := s.selectMembers(func(m *member) bool { return !m.isAbandoned && !slices.Contains(signers, m) })
		d.err = newError(Implausible, others, "only %s could sign a recovery to size %d; start or repair %s", formatNames(signers), plan.Kept.Size, formatNames(others))
		return d
	}
	d.request = &protocol.SignRecovery{Plan: *plan, Kept: *held}
	s.addControlProof(d.request, options.ControlMember)
	d.warnings = append(d.warnings, p.selectHistoryPages(s, &d.request.Plan)...)
	d.isOptimal = d.claimed == held && len(d.warnings) == 0 && len(s.listSigners(plan)) == len(s.selectMembers(func(m *member) bool { return !m.isAbandoned }))
	return d
}

// checkNames accepts the name of a member of the latest epoch, or of a participant's control record or promise.
func (s *survey) checkNames(options *Options) *Error {
	for _, name := range options.Abandoned {
		isListed := func(status *protocol.RecoveryStatus) bool {
			return slices.ContainsFunc(slices.Concat(status.Control.Members, slices.Concat(status.PromisedMembers...)), func(m schema.Member) bool { return m.Name == name })
		}
		if s.chain.Latest().ByName(name) == nil && len(s.selectParticipants(isListed)) == 0 {
			return newError(InvalidOptions, nil, "--abandon: epoch %d has no member named %q", s.chain.Epoch(), name)
		}
	}
	if name := options.ControlMember; name != "" && (s.chain.Latest().ByName(name) == nil || slices.Contains(options.Abandoned, name)) {
		return newError(InvalidOptions, nil, "--control-from: epoch %d has no participant named %q", s.chain.Epoch(), name)
	}
	return nil
}

// silentVoterAdvice covers liars that claim to vote, and so would otherwise block the recovery.
const silentVoterAdvice = "; if the cluster stays halted, --abandon the members that do not vote"

// checkNecessity refuses to interrupt a quorum of voters.
func (s *survey) checkNecessity() *Error {
	voters := s.selectMembers(func(m *member) bool {
		return m.isParticipant() && !m.isLearner() && m.status.Phase == protocol.RecoveryIdle
	})
	if !s.isQuorum(voters) {
		return nil
	}
	if learners := s.selectMembers((*member).isLearner); len(learners) > 0 {
		return newError(Unnecessary, nil, "%d members have their data, which is a quorum, so %s can rejoin without a recovery%s", len(voters), formatNames(learners), silentVoterAdvice)
	}
	return newError(Unnecessary, nil, "no reachable member has lost its data, so there is nothing to recover%s", silentVoterAdvice)
}

// selectGeneration exceeds what a quorum has signed. No cluster signs one generation per second, so a report above the Unix time
// is false. Unlike a constant limit, that one cannot be exhausted by a liar whose claim the plan must cover.
func (s *survey) selectGeneration(plan *schema.RecoveryPlan, now time.Time) *Error {
	getGeneration := func(status *protocol.RecoveryStatus) uint64 {
		return max(status.SignedGeneration, s.chain.Generation())
	}
	limit := max(uint64(max(0, now.Unix())), s.chain.Generation()+generationTolerance)
	bound, _ := findQuorumBound(s, s.listParticipants(), getGeneration)
	if bound > limit {
		claimants := s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return getGeneration(status) > limit })
		return newError(Implausible, claimants, "%s claim to have signed a generation above %d, and the others are no quorum; start every member, and check this machine's clock",
			formatNames(claimants), limit)
	}
	plan.Generation = 1 + extendBound(bound, min(bound+generationTolerance, limit), s.listParticipants(), getGeneration)
	return nil
}

// checkKeptAndControl requires that a quorum holds the kept tree, and that one accepts the control record.
func (s *survey) checkKeptAndControl(plan *schema.RecoveryPlan) *Error {
	if !s.isQuorum(s.selectMembers(func(m *member) bool { return m.isParticipant() && !s.isLagging(plan, m) })) {
		lagging := s.selectMembers(func(m *member) bool { return m.isParticipant() && s.isLagging(plan, m) })
		return newError(Lagging, lagging, "%s have not caught up with the log of size %d; repeat the command once they have, or give it a longer --timeout", formatNames(lagging), plan.Kept.Size)
	}
	if !s.isQuorum(s.listControlAcceptors(plan)) {
		return s.explainUnconfirmedControl(s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return !s.acceptsControl(plan, status) }))
	}
	return nil
}

// isLagging reports whether participant must fetch kept entries first. One that only OtherMembers names has no peers to ask.
func (s *survey) isLagging(plan *schema.RecoveryPlan, participant *member) bool {
	return participant.status.LogSize < plan.Kept.Size && (s.chain.Latest().ByID(participant.ID) != nil || plan.BuildMembership().ByID(participant.ID) != nil)
}

// listMembers sets the learners of plan, and the members that take no part.
func (s *survey) listMembers(plan *schema.RecoveryPlan) {
	for _, member := range s.members {
		if !member.isParticipant() {
			plan.Abandoned = append(plan.Abandoned, member.ID)
		} else if member.isLearner() {
			plan.Learners = append(plan.Learners, schema.RecoveredLearner{Member: member.ID, Nonce: member.status.LearnerNonce})
		}
	}
}

// listSigners returns the participants that, by their own reports, can sign plan.
func (s *survey) listSigners(plan *schema.RecoveryPlan) []*member {
	return s.selectMembers(func(m *member) bool {
		status := m.status
		return m.isParticipant() && status.SignedGeneration < plan.Generation && !s.isLagging(plan, m) && s.acceptsControl(plan, status) && len(s.listMissingMembers(plan, status)) == 0 &&
			status.ExecutedSize <= plan.GetMaxSize() && (status.IsExecutedSizeKnown || plan.AcceptsLoss())
	})
}

// findKnownSize returns a size that the log has certainly had.
func (p *Planner) findKnownSize(plan *schema.RecoveryPlan) int64 {
	size := max(plan.Kept.Size, plan.ControlSize, p.chain.GetStartSize(plan.Epoch))
	if head := p.getLargestHead(); head != nil {
		size = max(size, head.Size)
	}
	return size
}

func (p *Planner) findLostTime(s *survey) schema.Timestamp {
	lostTime := findConfirmedValue(s, s.listParticipants(), func(status *protocol.RecoveryStatus) schema.Timestamp { return status.ExecutedTime })
	for _, head := range p.heads {
		lostTime = max(lostTime, head.Seal.Time)
	}
	return max(lostTime, schema.TimestampOf(p.network.Now()))
}
