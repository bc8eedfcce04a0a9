package evidence

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Loss explains a Conflict: an admin recovery has dropped one of its heads, so correct members have cosigned both.
type Loss struct {
	// Generation is that of the recovery, or 0 for one from before state version 4.
	Generation uint64 `json:"generation,omitempty"`
	// The dropped branch had at least DroppedSize entries, of which the log is sure to keep KeptSize.
	KeptSize    int64              `json:"kept_size"`
	DroppedSize int64              `json:"dropped_size"`
	Admins      []schema.PublicKey `json:"admins"`
	// AreAdminsVerified is false if only members say that these keys were the admins, as colluders could.
	AreAdminsVerified bool `json:"admins_verified"`
}

func (l *Loss) String() string {
	text := fmt.Sprintf("an admin recovery dropped entries %d to at least %d; signed by %v", l.KeptSize, l.DroppedSize-1, l.Admins)
	if !l.AreAdminsVerified {
		text += "; unless those keys were the admins at that time, this is a fork, which `septet audit` in a new --dir reports"
	}
	return text
}

// NewLoss describes recovery, which is in chain and has dropped a head of droppedSize entries. It counts the approvals as
// verified if they satisfy one of knownAdmins, whose elements may be nil.
func NewLoss(chain *verify.Chain, recovery *schema.SignedRecovery, droppedSize int64, knownAdmins ...*schema.Admins) *Loss {
	plan := &recovery.Plan
	loss := &Loss{Generation: plan.Generation, KeptSize: plan.Kept.Size, DroppedSize: max(droppedSize, plan.LostSize)}
	for _, approval := range recovery.Approvals {
		// The chain has checked only the approvals of the plan's own admins.
		if chain.CheckPlanApprovals(plan, &schema.Admins{Threshold: 1, Keys: []schema.PublicKey{approval.Key}}, recovery.Approvals) == nil {
			loss.Admins = append(loss.Admins, approval.Key)
		}
	}
	loss.AreAdminsVerified = slices.ContainsFunc(knownAdmins, func(admins *schema.Admins) bool {
		return admins != nil && chain.CheckPlanApprovals(plan, admins, recovery.Approvals) == nil
	})
	return loss
}

// FindExplainingRecovery returns the first recovery of chain before which correct members may have cosigned head on
// a branch that it drops, or nil. Only the tree and the signatures of head need be authentic.
func FindExplainingRecovery(chain *verify.Chain, head *schema.Head) *schema.SignedRecovery {
	for _, recovery := range chain.ListRecoveries() {
		if head.Size > recovery.Plan.Kept.Size && mayPrecede(chain, head, &recovery.Plan) {
			return recovery
		}
	}
	return nil
}

// mayPrecede cannot rely on the epoch of head, which a cosignature does not cover, nor on its time. Members keep their keys through a recovery.
func mayPrecede(chain *verify.Chain, head *schema.Head, plan *schema.RecoveryPlan) bool {
	switch {
	case HasProvenSeal(head):
		return head.Seal.Generation < plan.Generation
	case head.Size <= plan.GetMaxSize():
		return true
	case IsCommitted(chain, head) && !plan.ReplacesRoot: // only a loss that replaces the root may have an unknown size
		return false
	default: // a member that has not signed the plan may have executed further batches
		resumed, cosigners := plan.BuildMembership(), ListCosigners(chain, head)
		return head.Seal.Epoch <= plan.Epoch || len(cosigners) == 0 ||
			slices.ContainsFunc(cosigners, func(member schema.Member) bool { return resumed.ByKey(member.SigningKey) != nil })
	}
}

// IsCommitted reports whether a quorum has signed the tree of head: with their own keys, or with their shares of the log key.
func IsCommitted(chain *verify.Chain, head *schema.Head) bool {
	membership, err := chain.Membership(head.Seal.Epoch)
	return chain.HasOriginSignature(head) || err == nil && len(ListCosigners(chain, head)) >= membership.Quorum()
}

// HasProvenSeal reports whether the seal of head is the last entry of its tree, so that each signature covers that seal.
func HasProvenSeal(head *schema.Head) bool {
	const maxTreeSize = 1 << 62 // the arithmetic of package tlog overflows above it
	leaf := tlog.RecordHash(schema.MarshalEntry(&head.Seal))
	return head.Size <= maxTreeSize && tlog.CheckRecord(tlog.RecordProof(head.SealProof), head.Size, head.Root, head.Size-1, leaf) == nil
}

// ExcludesUnknownRecovery reports whether no recovery that a chain lacks can explain a contradiction of the two heads.
// That needs both seals, since they name their generations.
func ExcludesUnknownRecovery(first, second *schema.Head) bool {
	isConclusive := func(head *schema.Head) bool {
		return HasProvenSeal(head) && state.GetRules(head.Seal.StateVersion).RecoversByLink
	}
	return isConclusive(first) && isConclusive(second)
}
