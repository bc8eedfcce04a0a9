package state

import (
	"bytes"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// Under state version 3, members that had erased the keys of a restored log kept the epoch chain, padded the log to its last
// boundary without consensus, and resumed in its latest epoch. See journal/bugs/recovery/known-k10-mirror-before-rotation.md.

// canSkipEpochs reports whether a log that ends with seal, and has earlier in force, can resume under later.
// The two memberships may differ only in their signing keys.
func canSkipEpochs(seal *schema.Seal, earlier, later *schema.Membership) bool {
	if !GetRules(seal.StateVersion).TalliesLosses || later.Epoch <= earlier.Epoch || len(later.Members) != len(earlier.Members) {
		return false
	}
	expected := schema.Membership{Epoch: later.Epoch, Members: slices.Clone(earlier.Members), Authority: earlier.Authority}
	for i := range expected.Members {
		expected.Members[i].SigningKey = later.Members[i].SigningKey
	}
	return bytes.Equal(wire.Marshal(&expected), wire.Marshal(later))
}

// AcceptsLostEpochs reports whether the next batch may start with entry. That and a seal must fit below its boundary.
func (v *View) AcceptsLostEpochs(entry *schema.LostEpochsEntry) bool {
	return canSkipEpochs(&v.seal, v.Membership(), &entry.Next) && entry.Boundary.Size-2 >= v.logSize && entry.Slot > v.seal.Slot
}

// ExecuteLostEpochs runs the next batch of padding, for tests of stored logs. AcceptsLostEpochs must hold for entry.
func (m *Machine) ExecuteLostEpochs(entry *schema.LostEpochsEntry) *Result {
	return m.executeTransaction(func(t *transaction) { t.runLostEpochs(entry) })
}

// runLostEpochs pads toward the boundary of entry. The batch that reaches its size takes its slot and membership.
func (t *transaction) runLostEpochs(entry *schema.LostEpochsEntry) {
	t.beginSlot(0, 0)
	if !t.padLog(entry, entry.Boundary.Size) {
		return
	}
	t.seal.Epoch, t.seal.Slot = entry.Next.Epoch-1, entry.Slot
	members := t.editMembership().Members
	for i, next := range entry.Next.Members {
		if next.SigningKey != members[i].SigningKey {
			t.storePrincipal(members[i].SigningKey, roleRetired, next.Name)
			t.storePrincipal(next.SigningKey, roleMember, next.Name)
			members[i].SigningKey = next.SigningKey
		}
	}
	t.editCluster().LastMemberID = max(t.cluster.LastMemberID, entry.LastMemberID)
	t.storeSingletons()
}
