package state

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// ListRecordedOperations returns the admins' operations whose authority control.KeyState grants, whether or not a log has them.
// Members accept any record that claims to be later than their own, so the admins who sign a recovery must see these.
func ListRecordedOperations(control *schema.ControlRecord) (operations []schema.Operation, err error) {
	keys := new(keyState)
	if err := wire.Unmarshal(control.KeyState, keys); err != nil {
		return nil, fmt.Errorf("key state: %w", err)
	}
	if !keys.Pending.isEmpty() {
		change := &schema.ChangeMembership{Add: keys.Pending.Add, AcceptsLogLoss: keys.AcceptsLogLoss}
		for _, member := range control.Members {
			if slices.Contains(keys.Pending.Remove, member.ID) {
				change.Remove = append(change.Remove, member.Name)
			}
		}
		operations = append(operations, change)
	}
	for _, root := range keys.ExtraRoots {
		operations = append(operations, &schema.SetExtraRoot{ExtraRoot: root})
	}
	for _, id := range slices.Concat(keys.RetiringRSARoots, keys.ActiveRSARoots) {
		operations = append(operations, &schema.ActivateRSARoot{Root: id})
	}
	if keys.Roots.DistributionPoint != "" {
		operations = append(operations, &schema.SetDistributionPoint{URL: keys.Roots.DistributionPoint})
	}
	return operations, nil
}
