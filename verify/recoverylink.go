package verify

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/schema"
)

// ErrDropped reports a head whose entries a recovery in the chain has removed from the log. It also matches ErrInvalid.
var ErrDropped = invalid.MarkError(errors.New("an admin recovery has dropped it"))

// Generation returns that of the last recovery, or 0.
func (c *Chain) Generation() uint64 { return c.epochs[c.Epoch()].generation }

// GetSigningDomain returns what replaces the genesis hash in the votes and attestations of the latest epoch.
func (c *Chain) GetSigningDomain() schema.Hash { return c.GetSigningDomainAt(c.Epoch()) }

// GetSigningDomainAt is GetSigningDomain for epoch, or for the latest one if epoch follows that.
func (c *Chain) GetSigningDomainAt(epoch uint64) schema.Hash {
	return schema.ComputeSigningDomain(c.genesisHash, c.epochs[min(epoch, c.Epoch())].generation)
}

// ListRecoveries returns the recoveries of the chain, oldest first.
func (c *Chain) ListRecoveries() []*schema.SignedRecovery { return slices.Clip(c.recoveries) }

// GetLastRecovery returns the recovery that has started the latest generation, or nil.
func (c *Chain) GetLastRecovery() *schema.SignedRecovery {
	if len(c.recoveries) == 0 {
		return nil
	}
	return c.recoveries[len(c.recoveries)-1]
}

// FindDroppingRecovery returns the first recovery that has removed the end of a log of size, whose last seal is of
// epoch, or nil. For the entry at an index, size is that index plus 1.
func (c *Chain) FindDroppingRecovery(epoch uint64, size int64) *schema.SignedRecovery {
	for _, recovery := range c.recoveries {
		if recovery.Plan.DropsPosition(epoch, size) {
			return recovery
		}
	}
	return nil
}

// TruncateBeforeLoss returns the chain as it was before the recovery that has dropped head, or the receiver if none has.
func (c *Chain) TruncateBeforeLoss(head *schema.Head) *Chain {
	if recovery := c.FindDroppingRecovery(head.Seal.Epoch, head.Size); recovery != nil {
		return c.truncateToEpoch(recovery.Plan.Epoch)
	}
	return c
}

// SelectForReceipt returns the chain under which to verify a stored receipt. That precedes a recovery that has dropped
// the receipt's head and kept its entry, since such a head extends the kept tree. Otherwise it is the receiver.
func (c *Chain) SelectForReceipt(receipt *schema.Receipt) *Chain {
	if c.FindDroppingRecovery(receipt.Head.Seal.Epoch, receipt.Index+1) != nil {
		return c
	}
	return c.TruncateBeforeLoss(&receipt.Head)
}

// GetStartSize returns the size of the log before the first batch of epoch, which must be in the chain. It is 0 for epoch 0.
func (c *Chain) GetStartSize(epoch uint64) int64 {
	if epoch == 0 {
		return 0
	}
	return c.links[epoch-1].GetStartSize()
}

// GetLastBoundary returns the last head in the chain that no recovery has dropped, or nil.
func (c *Chain) GetLastBoundary() *schema.Head {
	for i := len(c.links) - 1; i >= 0; i-- {
		if link := &c.links[i]; link.Recovery == nil && c.FindDroppingRecovery(link.GetEndedEpoch(), link.Boundary.Size) == nil {
			return &link.Boundary
		}
	}
	return nil
}

// GetSyncEpoch returns the last epoch that is known to have a head, so that no recovery can replace its link. The holder
// of the chain asks others for the links from that epoch on. Head is its latest verified head, or nil.
func (c *Chain) GetSyncEpoch(head *schema.Head) uint64 {
	epoch := c.Epoch()
	for epoch > 0 && (head == nil || head.Seal.Epoch < epoch) && (epoch == c.Epoch() || c.links[epoch].Recovery != nil) {
		epoch--
	}
	return epoch
}

// Merge is Extend for links that may be of another branch. It switches to that branch if that has a higher generation,
// and otherwise returns the receiver itself. It fails if the switch would drop GetSyncEpoch(head).
func (c *Chain) Merge(links []schema.EpochLink, head *schema.Head) (*Chain, error) {
	index := slices.IndexFunc(links, func(link schema.EpochLink) bool {
		epoch := link.GetEndedEpoch()
		return epoch < c.Epoch() && !isSameLink(&link, &c.links[epoch])
	})
	if index < 0 {
		return c.Extend(links)
	}
	forkEpoch := links[index].GetEndedEpoch()
	other, err := c.truncateToEpoch(forkEpoch).Extend(links[index:])
	switch {
	case err != nil:
		return nil, err
	case other.Generation() < c.Generation():
		return c, nil
	case other.Generation() == c.Generation() || forkEpoch < c.GetSyncEpoch(head):
		return nil, invalid.Errorf("a link of generation %d contradicts the known end of epoch %d", other.Generation(), forkEpoch)
	default:
		return other, nil
	}
}

// isSameLink ignores the signatures, which may differ between copies.
func isSameLink(a, b *schema.EpochLink) bool {
	if a.Recovery != nil && b.Recovery != nil {
		return a.Recovery.Plan.Digest() == b.Recovery.Plan.Digest()
	}
	return a.Recovery == b.Recovery && a.Boundary.Tree == b.Boundary.Tree
}

func (c *Chain) truncateToEpoch(epoch uint64) *Chain {
	truncated := *c
	truncated.links, truncated.epochs = c.links[:epoch], c.epochs[:epoch+1]
	for len(truncated.recoveries) > 0 && truncated.GetLastRecovery().Plan.Epoch >= epoch {
		truncated.recoveries = truncated.recoveries[:len(truncated.recoveries)-1]
	}
	if truncated.Latest().Authority == nil {
		truncated.root = nil
	}
	return &truncated
}

// CheckRecoveryPlan checks that plan is valid and ends the latest epoch, and that the admins of its control record approve it.
func (c *Chain) CheckRecoveryPlan(plan *schema.RecoveryPlan, approvals []schema.Approval) error {
	switch startSize := c.GetStartSize(c.Epoch()); {
	case plan.Epoch > c.Epoch() || plan.ParentGeneration > c.Generation():
		return fmt.Errorf("%w: the recovery ends epoch %d of generation %d, and the chain has epoch %d of generation %d",
			ErrUnknownEpoch, plan.Epoch, plan.ParentGeneration, c.Epoch(), c.Generation())
	case plan.Epoch != c.Epoch() || plan.ParentGeneration != c.Generation():
		return invalid.Errorf("recovery ends epoch %d of generation %d, expected epoch %d of generation %d", plan.Epoch, plan.ParentGeneration, c.Epoch(), c.Generation())
	case plan.GetMaxSize() < startSize:
		return invalid.Errorf("recovery covers %d entries, expected at least the %d with which epoch %d starts", plan.GetMaxSize(), startSize, plan.Epoch)
	}
	for _, earlier := range c.recoveries {
		if earlier.Plan.ReplacesRoot && plan.Kept.Size < earlier.Plan.GetStartSize() && !plan.ReplacesRoot {
			return invalid.Errorf("recovery keeps the root, and drops the entries with which generation %d has replaced it", earlier.Plan.Generation)
		}
	}
	if err := errors.Join(plan.Validate(), c.checkAuthority(plan.Control.Authority)); err != nil {
		return err
	}
	return c.CheckPlanApprovals(plan, &plan.Control.Admins, approvals)
}

// CheckPlanApprovals checks that the threshold of admins approves plan. It ignores the approvals of other keys.
func (c *Chain) CheckPlanApprovals(plan *schema.RecoveryPlan, admins *schema.Admins, approvals []schema.Approval) error {
	selected := slices.DeleteFunc(slices.Clone(approvals), func(approval schema.Approval) bool { return !slices.Contains(admins.Keys, approval.Key) })
	return CheckApprovals(admins, plan.ApprovalMessage(c.genesisHash), selected)
}

// FindRecoverySigner returns the member with id, and the key with which it signs plan, or nil. Plan ends the latest epoch.
func (c *Chain) FindRecoverySigner(plan *schema.RecoveryPlan, id schema.MemberID) *schema.Member {
	if member := c.Latest().ByID(id); member != nil {
		return member
	}
	return plan.FindMember(id)
}

// ListRecoveryMemberships returns the memberships of which a quorum must sign plan. Plan ends the latest epoch, which is first.
func (c *Chain) ListRecoveryMemberships(plan *schema.RecoveryPlan) []*schema.Membership {
	return append([]*schema.Membership{c.Latest()}, plan.ListMemberships()...)
}

// RequiresQuorumOf reports whether the link of plan needs the signatures of a quorum of members. Plan ends the latest epoch.
// A member of that epoch may have another key in members, since a rotation keeps its key directory.
func (c *Chain) RequiresQuorumOf(plan *schema.RecoveryPlan, members schema.MemberList) bool {
	isSameSigner := func(listed, member schema.Member) bool {
		return listed.ID == member.ID && (c.Latest().ByID(member.ID) != nil || plan.FindMember(member.ID).SigningKey == member.SigningKey)
	}
	return slices.ContainsFunc(c.ListRecoveryMemberships(plan), func(membership *schema.Membership) bool {
		return slices.EqualFunc(membership.Members, members, isSameSigner)
	})
}

// VerifyRecoverySignature checks one member's signature of plan, which ends the latest epoch.
func (c *Chain) VerifyRecoverySignature(plan *schema.RecoveryPlan, signature schema.Cosignature) error {
	member := c.FindRecoverySigner(plan, signature.Member)
	if member == nil {
		return invalid.Errorf("signer with ID %d is a member neither of the ended epoch nor of the recovery", signature.Member)
	}
	if !isValidSignature(member.SigningKey, plan.SignatureMessage(c.genesisHash), signature.Signature) {
		return invalid.Errorf("recovery signature of %s is invalid", member.Name)
	}
	return nil
}

// checkRecoveryLink requires a quorum of the next members too. The ended epoch may have a boundary that adds them,
// and only they are sure to know whether the epoch after that boundary has committed a batch. The same holds for the other members.
func (c *Chain) checkRecoveryLink(link *schema.EpochLink) error {
	recovery := link.Recovery
	if err := c.CheckRecoveryPlan(&recovery.Plan, recovery.Approvals); err != nil {
		return err
	}
	if link.Next.Digest(c.genesisHash) != recovery.Plan.BuildMembership().Digest(c.genesisHash) {
		return invalid.Errorf("next membership differs from that of the recovery")
	}
	var previous schema.MemberID
	for _, signature := range recovery.Signatures {
		if signature.Member <= previous {
			return invalid.Errorf("signer with ID %d follows ID %d, expected ascending IDs", signature.Member, previous)
		}
		previous = signature.Member
		if err := c.VerifyRecoverySignature(&recovery.Plan, signature); err != nil {
			return err
		}
	}
	for _, membership := range c.ListRecoveryMemberships(&recovery.Plan) {
		signerCount := 0
		for _, signature := range recovery.Signatures {
			if membership.ByID(signature.Member) != nil {
				signerCount++
			}
		}
		if signerCount < membership.Quorum() {
			return invalid.Errorf("%d members of epoch %d have signed the recovery, expected at least %d", signerCount, membership.Epoch, membership.Quorum())
		}
	}
	return nil
}

// VerifyExecutionReport checks that a member of the latest epoch has signed report in the latest generation.
func (c *Chain) VerifyExecutionReport(report *schema.ExecutionReport) error {
	member := c.Latest().ByID(report.Member)
	if member == nil {
		return invalid.Errorf("reporter with ID %d is not a member of epoch %d", report.Member, c.Epoch())
	}
	if !isValidSignature(member.SigningKey, report.Message(c.GetSigningDomain()), report.Signature) {
		return invalid.Errorf("execution report of %s is invalid in epoch %d", member.Name, c.Epoch())
	}
	return nil
}

// VerifyControlReport checks that a member of the latest epoch has signed report for control in the latest generation.
func (c *Chain) VerifyControlReport(report schema.ControlReport, control *schema.ControlRecord) error {
	if member := c.Latest().ByID(report.Member); member == nil || !isValidSignature(member.SigningKey, report.Message(c.GetSigningDomain(), control), report.Signature) {
		return invalid.Errorf("control report of member %d is invalid in epoch %d", report.Member, c.Epoch())
	}
	return nil
}

// VerifyControlProof checks that more than f members, or else plan.ControlSource, have seen plan.Control in force at plan.ControlSize or later.
func (c *Chain) VerifyControlProof(plan *schema.RecoveryPlan, reports []schema.ControlReport) error {
	reporters := map[schema.MemberID]bool{}
	for _, report := range reports {
		if report.Size >= plan.ControlSize && c.VerifyControlReport(report, &plan.Control) == nil {
			reporters[report.Member] = true
		}
	}
	if maxFaulty := c.Latest().MaxFaulty(); len(reporters) <= maxFaulty && !reporters[plan.ControlSource] {
		return invalid.Errorf("%d members report the control record at size %d or later, expected more than %d", len(reporters), plan.ControlSize, maxFaulty)
	}
	return nil
}

// ListKeptTrees returns the trees that recoveries have kept, except those that a later one has dropped.
func (c *Chain) ListKeptTrees() (trees []schema.Tree) {
	for _, recovery := range c.recoveries {
		kept := recovery.Plan.Kept
		trees = append(slices.DeleteFunc(trees, func(earlier schema.Tree) bool { return earlier.Size >= kept.Size }), kept)
	}
	return trees
}

// VerifyTreeProof checks that consensus has decided the tree of proof, and that no recovery has dropped it.
func (c *Chain) VerifyTreeProof(proof *schema.TreeProof) error {
	if proof.Head != nil {
		if proof.Head.Tree != proof.Tree {
			return invalid.Errorf("head of size %d does not prove the tree of size %d", proof.Head.Size, proof.Tree.Size)
		}
		return c.VerifyHead(proof.Head)
	}
	if len(proof.Reports) == 0 && slices.Contains(c.ListKeptTrees(), proof.Tree) {
		return nil
	}
	if maxFaulty := c.Latest().MaxFaulty(); len(proof.Reports) <= maxFaulty {
		return invalid.Errorf("tree of size %d has no head and %d execution reports, expected more than %d", proof.Tree.Size, len(proof.Reports), maxFaulty)
	}
	var previous schema.MemberID
	for _, report := range proof.Reports {
		if report.Member <= previous {
			return invalid.Errorf("reporter with ID %d follows ID %d, expected ascending IDs", report.Member, previous)
		}
		previous = report.Member
		if !slices.Contains(report.Trees, proof.Tree) {
			return invalid.Errorf("execution report of member %d lacks the tree of size %d", report.Member, proof.Tree.Size)
		}
		if err := c.VerifyExecutionReport(&report); err != nil {
			return err
		}
	}
	return nil
}
