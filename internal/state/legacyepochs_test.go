package state

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// buildLostEpochsEntry skips lostCount entries and 5 epochs, in which the first member has changed its key.
func buildLostEpochsEntry(view *View, lostCount int64) *schema.LostEpochsEntry {
	next := *view.Membership()
	next.Epoch, next.Members = next.Epoch+5, slices.Clone(next.Members)
	next.Members[0].SigningKey = schema.PublicKeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return &schema.LostEpochsEntry{Boundary: schema.Tree{Size: view.LogSize() + lostCount}, Slot: view.Seal().Slot + 100, Next: next}
}

func TestLostEpochsEndAtTheSizeAndSlotOfTheBoundary(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int64{2, MaxBatchEntries, MaxBatchEntries + 1, 2*MaxBatchEntries + 2} {
		h := newServingHarness(t, useVersion3)
		machine, follower, entry := h.restoreMachine(), h.restoreMachine(), buildLostEpochsEntry(h.getView(), lostCount)
		for machine.View().AcceptsLostEpochs(entry) {
			entries := machine.ExecuteLostEpochs(entry).Entries
			requireEqual(t, "batch is within MaxBatchEntries", len(entries) <= MaxBatchEntries, true)
			_, err := follower.Replay(entries, CheckSignatures)
			testutil.RequireNoError(t, err)
		}
		view := follower.View()
		requireEqual(t, "log size", view.LogSize(), entry.Boundary.Size)
		requireEqual(t, "slot", view.Seal().Slot, entry.Slot)
		requireEqual(t, "membership digest", view.Seal().MembershipDigest, entry.Next.Digest(view.origin.hash))
		requireEqual(t, "retired key may read names", view.MayReadNames(h.getView().Membership().Members[0].SigningKey), false)
	}
}

func TestLostEpochsChangeOnlySigningKeys(t *testing.T) {
	t.Parallel()
	view := newServingHarness(t, useVersion3).getView()
	for name, editEntry := range map[string]func(*schema.LostEpochsEntry){
		"another address":  func(e *schema.LostEpochsEntry) { e.Next.Members[1].Address = "other.invalid:7700" },
		"another member":   func(e *schema.LostEpochsEntry) { e.Next.Members[1].ID += 10 },
		"fewer members":    func(e *schema.LostEpochsEntry) { e.Next.Members = e.Next.Members[1:] },
		"no authority":     func(e *schema.LostEpochsEntry) { e.Next.Authority = nil },
		"the same epoch":   func(e *schema.LostEpochsEntry) { e.Next.Epoch = view.Membership().Epoch },
		"an executed slot": func(e *schema.LostEpochsEntry) { e.Slot = view.Seal().Slot },
		"one lost entry":   func(e *schema.LostEpochsEntry) { e.Boundary.Size = view.LogSize() + 1 },
	} {
		entry := buildLostEpochsEntry(view, 10)
		if editEntry(entry); view.AcceptsLostEpochs(entry) {
			t.Errorf("an entry with %s is accepted", name)
		}
	}
}
