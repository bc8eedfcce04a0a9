package audittest

import (
	"maps"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// PlanRecovery returns the plan that keeps the last Publish, and takes the chain, the keys and the control record of
// lost. The plan is lossless if lost is l.
func (l *Log) PlanRecovery(lost *Log) *schema.RecoveryPlan {
	view := lost.Machine.View()
	plan := &schema.RecoveryPlan{
		Generation: lost.chain.Generation() + 1, ParentGeneration: lost.chain.Generation(), Epoch: lost.chain.Epoch(),
		Kept: l.head.Tree, Control: *view.BuildControl(), ControlSize: view.LogSize(),
	}
	if lost != l {
		plan.LostSize, plan.LostTime = view.LogSize(), view.Seal().Time
		maps.Copy(l.keys, lost.keys)
		l.secrets, l.Time = maps.Clone(lost.secrets), max(l.Time, lost.Time)
		l.ForgetEpochs(lost.chain)
	}
	return plan
}

// AddRecoveryLink extends the chain by plan, which every member signs and the keys of admins approve.
func (l *Log) AddRecoveryLink(plan *schema.RecoveryPlan, admins ...string) {
	recovery := &schema.SignedRecovery{Plan: *plan}
	for _, admin := range admins {
		key := verifytest.DeriveKey(admin)
		recovery.Approvals = append(recovery.Approvals, schema.Approval{Key: schema.PublicKeyOf(key), Signature: schema.Sign(key, plan.ApprovalMessage(l.hash))})
	}
	for _, member := range l.chain.Latest().Members {
		signature := schema.Sign(l.keys[member.SigningKey], plan.SignatureMessage(l.hash))
		recovery.Signatures = append(recovery.Signatures, schema.Cosignature{Member: member.ID, Signature: signature})
	}
	l.ForgetEpochs(testutil.Must(l.chain.Extend([]schema.EpochLink{schema.NewRecoveryLink(recovery)})))
}

// ExecuteRecoveryBatch runs the next batch of plan, and reports whether that was its last.
func (l *Log) ExecuteRecoveryBatch(plan *schema.RecoveryPlan) bool {
	result := l.Machine.ExecuteRecovery(plan)
	l.unstored = append(l.unstored, result.Entries...)
	return result.View.EndsEpoch()
}

// ApplyRecovery adds the link of plan, pads the log, and publishes the first head of the new generation.
func (l *Log) ApplyRecovery(plan *schema.RecoveryPlan, admins ...string) {
	l.AddRecoveryLink(plan, admins...)
	for isLast := false; !isLast; {
		isLast = l.ExecuteRecoveryBatch(plan)
	}
	l.RenewMembers()
	l.Publish()
}
