package state

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const (
	revocationsText  = "revocations of certificates, instances, hosts and tokens, and changes and removals of operators and groups"
	groupChangesText = "all changes of groups' grants; repeat those after the revocations and removals"
)

// ListLostChanges describes each kind of change that plan undoes if the lost entries have one. The effect of every other
// operation of the admins is in plan.Control. The list is empty for a lossless plan.
func ListLostChanges(plan *schema.RecoveryPlan) []string {
	if !plan.AcceptsLoss() {
		return nil
	}
	changes := []string{"new operators, groups and tokens, enrolments, and changes of instances and endpoints, with the revocations by moves"}
	rules := GetRules(plan.Control.Parameters.StateVersion)
	if !rules.RecoversByLink {
		changes = append(changes, "changes of the parameters, root rotations, the CRL URL and extra roots, "+
			"if the key directories were last used by 846c52b0 or earlier; check the parameters below")
	}
	if !rules.RecordsAdminDecisions {
		changes = append(changes, "required key rotations, and --accept-log-loss of a pending membership change")
	}
	keys := new(keyState)
	if err := wire.Unmarshal(plan.Control.KeyState, keys); err != nil {
		return append(changes, fmt.Sprintf("any revocation or change of the roots, whose record this program cannot read: %v", err))
	}
	switch history := keys.Revocations.prependPages(plan, nil); {
	case history == nil:
		changes = append(changes, revocationsText)
	case history.FirstIndex > plan.Kept.Size:
		changes = append(changes, fmt.Sprintf("%s, before entry %d", revocationsText, history.FirstIndex), groupChangesText)
	}
	for _, hash := range keys.ExtraRootHashes {
		changes = append(changes, fmt.Sprintf("the addition and the new CRLs of the extra root with SHA-256 %x", hash[:]))
	}
	for _, id := range keys.RSARoots {
		switch {
		case int64(id) >= plan.Kept.Size:
			changes = append(changes, fmt.Sprintf("all changes of RSA key %d, which the lost entries have added", id))
		case rules.RecordsAdminDecisions:
			changes = append(changes, fmt.Sprintf("the certification of RSA key %d or its assignment to JWTs, and then also its activation", id))
		default:
			changes = append(changes, fmt.Sprintf("the certification of RSA key %d, its assignment to JWTs, and its activation", id))
		}
	}
	if rules.KeepsModulusFingerprints {
		changes = append(changes, "the refusal to add a retired RSA dealing again, for one that the lost entries have added")
	}
	return changes
}
