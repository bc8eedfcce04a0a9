package state

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// RecordedChanges is the content of a plan's key state, for the admins who sign it.
type RecordedChanges struct {
	// Keys describes each of the cluster's own roots, a rotation that has no root yet, and the sharing.
	Keys []string
	// InForce has the admins' operations whose authority the record grants, and Repeated those of the lost entries that the recovery applies.
	InForce, Repeated []schema.Operation
}

// ReadRecordedChanges decodes the key state of plan. Repeated has the operations of plan's pages only if the caller supplies those.
func ReadRecordedChanges(plan *schema.RecoveryPlan, pages ...*schema.HistoryPage) (*RecordedChanges, error) {
	keys := new(keyState)
	if err := wire.Unmarshal(plan.Control.KeyState, keys); err != nil {
		return nil, fmt.Errorf("key state: %w", err)
	}
	history := keys.Revocations.prependPages(plan, pages)
	revocations, err := decodeRevocations(history.getEncoded())
	if err != nil {
		return nil, err
	}
	changes := &RecordedChanges{Keys: keys.describeKeys(plan.Control.Authority), InForce: keys.listOperations(&plan.Control)}
	for _, recorded := range revocations {
		if history.isRepeated(&recorded, plan.Kept.Size) {
			changes.Repeated = append(changes.Repeated, recorded.Operation)
		}
	}
	return changes, nil
}

func (k *keyState) describeKeys(authority *schema.Authority) (lines []string) {
	roots := k.Roots.Bundle.Roots
	if len(roots) == 0 && authority != nil {
		roots = []schema.Root{{Status: schema.RootActive, Certificate: authority.RootCertificate}}
	}
	for _, root := range roots {
		line := fmt.Sprintf("root %d: %s, SHA-256 %x", root.ID, root.Status, sha256.Sum256(root.Certificate))
		if permitted := k.Roots.getPermittedNames(root.ID); permitted != "" {
			line += fmt.Sprintf(", also permits %q", permitted)
		}
		lines = append(lines, line)
	}
	if id := k.Roots.LastRootID; id != 0 && k.Roots.Bundle.FindRoot(id) == nil {
		lines = append(lines, fmt.Sprintf("root %d: has no certificate yet, also permits %q", id, k.Roots.getPermittedNames(id)))
	}
	if k.Sharing != nil {
		lines = append(lines, fmt.Sprintf("key shares: sharing %d, of the roots %v", k.Sharing.ID, k.Sharing.Roots))
	}
	return lines
}

func (k *keyState) listOperations(control *schema.ControlRecord) (operations []schema.Operation) {
	if !k.Pending.isEmpty() {
		change := &schema.ChangeMembership{Add: k.Pending.Add, AcceptsLogLoss: k.AcceptsLogLoss}
		for _, member := range control.Members {
			if slices.Contains(k.Pending.Remove, member.ID) {
				change.Remove = append(change.Remove, member.Name)
			}
		}
		operations = append(operations, change)
	}
	for _, root := range k.ExtraRoots {
		operations = append(operations, &schema.SetExtraRoot{ExtraRoot: root})
	}
	for _, id := range slices.Concat(k.RetiringRSARoots, k.ActiveRSARoots) {
		operations = append(operations, &schema.ActivateRSARoot{Root: id})
	}
	if k.Roots.DistributionPoint != "" {
		operations = append(operations, &schema.SetDistributionPoint{URL: k.Roots.DistributionPoint})
	}
	return operations
}
