package recovery

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Sign answers a SignRecovery. The promise is durable before the signature exists, and a repeated call returns the same one.
// The reply is a protocol.RecoverySignature or a protocol.MissingHistoryPage.
func (p *Participant) Sign(call *protocol.SignRecovery) (protocol.Message, *schema.Refusal) {
	plan := &call.Plan
	if !p.isApplied(p.Executor.GetView()) && p.GetChain().GetLastRecovery().Plan.Digest() == plan.Digest() { // The link has preceded the pages.
		if reply, _ := p.checkHistoryPages(plan); reply != nil {
			return reply, nil
		}
	}
	if refusal := p.checkPlanFitsChain(call); refusal != nil {
		return nil, refusal
	}
	self := p.findSelf(plan)
	if self == nil {
		return nil, schema.Refuse(schema.NotFound, "the signing key of %s is a member's neither in the ended epoch nor in the recovery", p.Name)
	}
	if p.Keys.Record.Promise.PlanDigest != plan.Digest() {
		if refusal := p.checkNewPlan(call, self.ID); refusal != nil {
			return nil, refusal
		}
		if reply, refusal := p.checkHistoryPages(plan); reply != nil || refusal != nil {
			return reply, refusal
		}
		if err := p.storePromise(plan, call.Approvals); p.StopOnError(err) {
			return nil, schema.Refuse(schema.Unavailable, "%s cannot store its promise: %v", p.Name, err)
		}
		p.Logger.Warn("signed an admin recovery; not voting until its link arrives", "generation", plan.Generation, "kept_size", plan.Kept.Size, "lost_size", plan.LostSize)
		p.OnPromised()
	}
	signature := schema.Sign(p.Keys.Signing, plan.SignatureMessage(p.GetChain().GenesisHash()))
	return &protocol.RecoverySignature{Cosignature: schema.Cosignature{Member: self.ID, Signature: signature}}, nil
}

func (p *Participant) checkPlanFitsChain(call *protocol.SignRecovery) *schema.Refusal {
	chain, plan := p.GetChain(), &call.Plan
	switch err := chain.CheckRecoveryPlan(plan, call.Approvals); {
	case err == nil:
		return nil
	case plan.ParentGeneration < chain.Generation() || plan.ParentGeneration == chain.Generation() && plan.Epoch < chain.Epoch():
		return schema.Refuse(schema.Superseded, "%s has a later epoch chain: %v", p.Name, err)
	case errors.Is(err, verify.ErrUnknownEpoch):
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s lacks links of the epoch chain: %v", p.Name, err)
	case plan.Validate() == nil && chain.CheckPlanApprovals(plan, &plan.Control.Admins, call.Approvals) != nil:
		return schema.Refuse(schema.Unauthorized, "recovery: %v", err)
	default:
		return schema.Refuse(schema.Malformed, "%v", err)
	}
}

// findSelf returns the member as which this replica signs plan, or nil.
func (p *Participant) findSelf(plan *schema.RecoveryPlan) *schema.Member {
	ownKey := schema.PublicKeyOf(p.Keys.Signing)
	for _, membership := range p.GetChain().ListRecoveryMemberships(plan) {
		for _, member := range membership.Members {
			if signer := p.GetChain().FindRecoverySigner(plan, member.ID); signer.SigningKey == ownKey {
				return signer
			}
		}
	}
	return nil
}

// checkNewPlan checks the control record last, since the kept entries may change this member's own.
func (p *Participant) checkNewPlan(call *protocol.SignRecovery, self schema.MemberID) *schema.Refusal {
	plan := &call.Plan
	if signed := p.Keys.Record.Promise.Generation; plan.Generation <= signed {
		return schema.Refuse(schema.Superseded, "%s has signed a recovery of generation %d, and this one has generation %d", p.Name, signed, plan.Generation)
	}
	if slices.ContainsFunc(p.listPromisedMembers(), func(members schema.MemberList) bool { return !p.GetChain().RequiresQuorumOf(plan, members) }) {
		return schema.Refuse(schema.Conflict, "%s has signed a recovery with other members, and this one needs no quorum of them; create another recovery", p.Name)
	}
	if refusal := p.checkLoss(plan, self); refusal != nil {
		return refusal
	}
	if call.Kept.Tree != plan.Kept {
		return schema.Refuse(schema.Malformed, "the proof is of a tree of size %d, expected the kept tree of size %d", call.Kept.Tree.Size, plan.Kept.Size)
	}
	if refusal := p.checkKept(&call.Kept); refusal != nil {
		return refusal
	}
	// A member that only the plan names may have no connection to the others, and their quorum checks the control record.
	if size := p.Executor.GetSize(); size < plan.Kept.Size && p.GetChain().Latest().ByID(self) != nil {
		p.fetchKept(&call.Kept)
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s has %d entries and has not caught up with %d", p.Name, size, plan.Kept.Size)
	}
	return p.checkControl(call, self)
}

// checkLoss refuses a plan that loses more than it says, or whose reason for a loss has ended.
func (p *Participant) checkLoss(plan *schema.RecoveryPlan, self schema.MemberID) *schema.Refusal {
	isOtherLoss := func(learner schema.RecoveredLearner) bool {
		return learner.Member == self && learner.Nonce != p.Keys.GetLearnerMark()
	}
	switch size := p.getLargestLog().Size; {
	case size > plan.GetMaxSize():
		return schema.Refuse(schema.Conflict, "the log of %s has had %d entries, and the recovery covers %d, so it may lose a confirmed entry; create another recovery",
			p.Name, size, plan.GetMaxSize())
	case !plan.AcceptsLoss() && !p.isExecutedSizeKnown():
		return schema.Refuse(schema.Conflict, "the key directory of %s lacks the size of its lost log, so it signs only a recovery with --accept-loss", p.Name)
	case plan.AcceptsLoss() && slices.ContainsFunc(plan.Learners, isOtherLoss):
		return schema.Refuse(schema.Conflict, "the data directory of %s has changed since the admins accepted the loss; create another recovery", p.Name)
	default:
		return nil
	}
}

// checkKept requires that consensus has decided the tree of proof, on the branch of this member's log and chain.
func (p *Participant) checkKept(proof *schema.TreeProof) *schema.Refusal {
	if err := p.GetChain().VerifyTreeProof(proof); err != nil {
		return schema.Refuse(schema.Conflict, "kept tree: %v", err)
	}
	if proof.Head != nil && p.LegacyRecords.HasDropped(proof.Head) {
		return schema.Refuse(schema.Conflict, "the file %s of %s shows that an earlier recovery has dropped the log of size %d; restore a mirror of the recovered log",
			LegacyFileName, p.Name, proof.Tree.Size)
	}
	// A log that lacks the tile is emptied when the link arrives, and fetched again.
	if stored, err := p.Ledger.Log.TreeAt(proof.Tree.Size); err == nil && stored.Hash != proof.Tree.Root {
		return schema.Refuse(schema.Conflict, "the log of %s does not contain the recovery's tree of size %d", p.Name, proof.Tree.Size)
	}
	return nil
}

// checkControl refuses a plan that undoes a change of the control record that is kept or may be committed, or with which the cluster could not sign.
func (p *Participant) checkControl(call *protocol.SignRecovery, self schema.MemberID) *schema.Refusal {
	chain, plan, own := p.GetChain(), &call.Plan, p.getControl()
	// The member's log shows that no record but own is in force from own.Size to knownSize.
	knownSize := p.Executor.GetSize()
	if plan.ControlSize < own.Size && !plan.Control.Equal(own.Record) {
		if floor := p.findFloor(plan.Kept); floor != nil {
			own, knownSize = floor.StoredControl, min(knownSize, max(floor.Size, plan.Kept.Size))
		}
	}
	if err := chain.CheckPlanApprovals(plan, &own.Record.Admins, call.Approvals); err != nil {
		return schema.Refuse(schema.Unauthorized, "recovery: the admins that %s has seen in force at size %d must sign: %v", p.Name, own.Size, err)
	}
	sharing, err := state.CheckControl(chain.Genesis(), &plan.Control)
	switch {
	case err != nil:
		return schema.Refuse(schema.Malformed, "%v", err)
	case plan.ControlSize < own.Size && !plan.Control.Equal(own.Record):
		return schema.Refuse(schema.Conflict, "%s has a control record of size %d, and the recovery returns to that of size %d; create another recovery", p.Name, own.Size, plan.ControlSize)
	case plan.ControlSize < chain.GetStartSize(chain.Epoch()) && p.changesMembers(plan) && !plan.Control.Equal(own.Record):
		return schema.Refuse(schema.Conflict, "the recovery returns to members from before epoch %d; create another recovery", chain.Epoch())
	case sharing != nil && slices.Contains(sharing.Holders(), self) && p.Keys.Threshold.HasErasedShares(sharing.ID):
		return schema.Refuse(schema.Conflict, "a resharing has erased the shares of %s in sharing %d, so the recovered cluster could not sign; restore a later log; "+
			"if none exists, the cluster needs a new genesis", p.Name, sharing.ID)
	case sharing != nil && slices.Contains(sharing.Holders(), self) && !plan.Control.Equal(own.Record) && sharing.CheckShares(p.Keys.Threshold.GetShares(sharing)) != nil:
		return schema.Refuse(schema.Conflict, "%s holds no shares of sharing %d, which only the recovery names", p.Name, sharing.ID)
	case plan.Control.Equal(own.Record):
		return nil
	default:
		return p.checkLaterControl(call, own.Record, knownSize)
	}
}

// checkLaterControl refuses a control record other than own, unless a later log has it. Before state version 4, own may
// be a merger of several files, and so differ from the record of the same log at another member.
func (p *Participant) checkLaterControl(call *protocol.SignRecovery, own *schema.ControlRecord, knownSize int64) *schema.Refusal {
	plan, view := &call.Plan, p.Executor.GetView()
	if state.GetRules(own.Parameters.StateVersion).RecoversByLink && p.isApplied(view) && plan.ControlSize <= knownSize {
		return schema.Refuse(schema.Conflict, "the log of %s has another control record at size %d; create another recovery", p.Name, plan.ControlSize)
	}
	if err := p.GetChain().VerifyControlProof(plan, call.ControlReports); err != nil && (own.HasReports() || plan.Control.HasReports()) {
		return schema.Refuse(schema.Conflict, "%s has another control record, and %v; create another recovery", p.Name, err)
	}
	return nil
}

func (p *Participant) changesMembers(plan *schema.RecoveryPlan) bool {
	return !slices.Equal(plan.Control.Members, p.GetChain().Latest().Members)
}

// listPromisedMembers returns the members of each plan to which this member is promised. If the link of such a plan exists,
// only a quorum of them knows whether its epoch has a head, so every later plan must need their signatures too.
func (p *Participant) listPromisedMembers() []schema.MemberList {
	if !p.IsPromised() {
		return nil
	}
	return p.Keys.Record.Promise.Members
}

func (p *Participant) storePromise(plan *schema.RecoveryPlan, approvals []schema.Approval) error {
	record := p.Keys.Record
	promise := keystore.Promise{Generation: plan.Generation, ParentGeneration: plan.ParentGeneration, PlanDigest: plan.Digest(), MaxSize: plan.GetMaxSize()}
	if p.IsPromised() {
		promise.MaxSize = max(promise.MaxSize, record.Promise.MaxSize)
	}
	promise.Members = slices.DeleteFunc(slices.Clone(p.listPromisedMembers()), func(members schema.MemberList) bool {
		return slices.EqualFunc(members, plan.Control.Members, func(a, b schema.Member) bool { return a.ID == b.ID })
	})
	promise.Plans = slices.DeleteFunc(slices.Clone(record.Promise.Plans), func(earlier schema.SignedRecovery) bool {
		return !slices.ContainsFunc(promise.Members, func(members schema.MemberList) bool { return slices.Equal(members, earlier.Plan.Control.Members) })
	})
	promise.Members = append(promise.Members, plan.Control.Members)
	if plan.Control.HasReports() {
		promise.Plans = append(promise.Plans, schema.SignedRecovery{Plan: *plan, Approvals: approvals})
	}
	record.Promise = promise
	return p.Keys.SetRecord(record)
}
