package state

import (
	"math"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

func TestSharingIsRestoredOnlyByMoreThanFEqualVotes(t *testing.T) {
	t.Parallel()
	h, dropped := newServingHarness(t, useVersion3), newServingHarness(t, useVersion3)
	first := h.getView().Sharing()
	dropped.accept(dropped.signAsAdmins(&schema.RefreshShares{}))
	dropped.runCeremony()
	later := dropped.getView().Sharing()
	forged := &dkg.Sharing{ID: later.ID, Roots: first.Roots, Groups: first.Groups}
	signVote := func(member string, sharing *dkg.Sharing) *schema.Request {
		return h.sign(member, &schema.RestoreSharing{Sharing: wire.Marshal(sharing)})
	}
	h.accept(h.signAsAdmins(&schema.RefreshShares{}))

	h.refuse(schema.Unauthorized, "a member", signVote("h1", later))
	h.refuse(schema.Conflict, "not a later one", signVote("r1", first))
	h.refuse(schema.Conflict, "not a later one", signVote("r1", &dkg.Sharing{ID: later.ID, Roots: later.Roots, Groups: append(later.Groups[1:2:2], later.Groups[0])}))
	h.accept(signVote("r4", forged), signVote("r1", later))
	h.refuse(schema.Superseded, "already voted", signVote("r4", forged))
	h.follower = h.restoreMachine()
	requireEqual(t, "sharing after two different votes", h.getView().Sharing(), first)
	h.accept(signVote("r2", later))
	requireEqual(t, "sharing", string(wire.Marshal(h.getView().Sharing())), string(wire.Marshal(later)))

	h.secrets = dropped.secrets
	h.runCeremony()
	requireEqual(t, "sharing ID after the pending ceremony", h.getView().Sharing().ID, later.ID+2)
}

func TestOneSharingVoteCannotExhaustTheCeremonyIDs(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	active := h.getView().Sharing()
	h.accept(h.sign("r1", &schema.RestoreSharing{Sharing: wire.Marshal(&dkg.Sharing{ID: math.MaxUint64, Roots: active.Roots, Groups: active.Groups})}))
	requireEqual(t, "last ceremony ID", h.getView().LastCeremonyID(), active.ID+maxDroppedCeremonies)
}

func TestSharingWithoutARootIsRestoredOnlyAfterItsRetirement(t *testing.T) {
	t.Parallel()
	for retiredRoot := range schema.RootID(2) {
		h, dropped := newServingHarness(t, useVersion3), newServingHarness(t, useVersion3)
		for _, branch := range []*harness{h, dropped} {
			branch.publishNextRoot(0)
			if retiredRoot == 0 {
				branch.accept(branch.signAsAdmins(&schema.ActivateRoot{Root: 1}))
			}
		}
		dropped.accept(dropped.signAsAdmins(&schema.RetireRoot{Root: retiredRoot}))
		dropped.runCeremony()
		active, later := h.getView().Sharing(), dropped.getView().Sharing()
		signVote := func(member string, sharing *dkg.Sharing) *schema.Request {
			return h.sign(member, &schema.RestoreSharing{Sharing: wire.Marshal(sharing)})
		}
		h.refuse(schema.Conflict, "not a later one", signVote("r1", later))

		h.accept(h.signAsAdmins(&schema.RetireRoot{Root: retiredRoot}))
		retiredGroups := []frost.Group{*active.FindRootGroup(retiredRoot), *active.GetLogGroup()}
		for root := range schema.RootID(3) {
			h.refuse(schema.Conflict, "not a later one", signVote("r1", &dkg.Sharing{ID: later.ID, Roots: []schema.RootID{root}, Groups: retiredGroups}))
		}
		h.accept(signVote("r1", later), signVote("r2", later))
		requireEqual(t, "sharing", string(wire.Marshal(h.getView().Sharing())), string(wire.Marshal(later)))

		h.follower, h.secrets = h.restoreMachine(), dropped.secrets
		h.runCeremony()
		requireEqual(t, "key after the pending ceremony", h.getView().Sharing().FindRootGroup(1-retiredRoot).PublicKey, active.FindRootGroup(1-retiredRoot).PublicKey)
	}
}
