package state

import "github.com/lomafreight/septet/schema"

// MaxCostlyRefusals is how many costly requests of one member a batch examines and refuses. It refuses that
// member's further ones unexamined, from state version 3 on.
const MaxCostlyRefusals = 8

// IsCostly reports whether the refusal of a valid request can need operations on curve points. Only a
// member's request reaches those.
func (v *View) IsCostly(request *VerifiedRequest) bool {
	if request.Refusal != nil || !MayBeCostly(request.Request) {
		return false
	}
	return v.cluster.Membership.ByKey(request.Author) != nil || v.cluster.findPendingMember(request.Author) != nil
}

// MayBeCostly reports whether IsCostly holds in some state. A request with approvals, which anybody can add, is refused
// before any operation on curve points.
func MayBeCostly(request *schema.Request) bool {
	switch request.Operation.(type) {
	case *schema.KeyCeremony, *schema.MarkHostsDown, *schema.MarkIncarnationsDown, *schema.PublishAuthority, *schema.RestoreSharing:
		return len(request.Approvals) == 0
	default:
		return false
	}
}

// planWithinCostLimit is planOperation under MaxCostlyRefusals.
func (t *transaction) planWithinCostLimit(request *VerifiedRequest, target *instance) (effect, Outcome) {
	isCostly := t.base.IsCostly(request)
	if isCostly && t.rules.BoundsExpensiveRefusals && t.costlyRefusalCounts[request.Author] == MaxCostlyRefusals {
		return nil, Outcome{Refusal: t.refuseForBatchLimit("the batch has already refused %d requests of this member", MaxCostlyRefusals), ExceedsBatchLimit: true}
	}
	apply, refusal := t.planOperation(request, target)
	if refusal == nil {
		return apply, Outcome{Index: t.getNextIndex()}
	}
	if isCostly {
		if t.costlyRefusalCounts == nil {
			t.costlyRefusalCounts = map[schema.PublicKey]int{}
		}
		t.costlyRefusalCounts[request.Author]++
	}
	return nil, Outcome{Refusal: refusal, IsCostly: isCostly, ExceedsBatchLimit: refusal == t.scratch.batchLimitRefusal}
}
