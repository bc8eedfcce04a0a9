package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// upgradeWithoutAdmin3 returns a loss of 100 entries under state version 2 that signers have signed. It then removes admin3.
func upgradeWithoutAdmin3(t *testing.T, signers ...string) (*harness, *schema.RecordLoss) {
	h := newServingHarness(t, useVersion2)
	keptSize := h.getView().LogSize()
	operation := h.signRecovery(keptSize, keptSize+100, signers...)
	admins := schema.Admins{Threshold: 2, Keys: []schema.PublicKey{h.deriveKey("admin1"), h.deriveKey("admin2")}}
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: admins}))
	h.raiseStateVersion()
	return h, operation
}

func TestUpgradeRecordsALossThatEnoughRemainingAdminsHaveSigned(t *testing.T) {
	t.Parallel()
	h, operation := upgradeWithoutAdmin3(t, "admin1", "admin2", "admin3")
	keptSize := operation.Recovery.Tree.Size
	h.refuse(schema.Unauthorized, "not the key of an admin", h.sign("r1", h.signRecovery(keptSize, keptSize+100, "admin1", "h1")))
	h.refuse(schema.Unauthorized, "signed twice", h.sign("r1", h.signRecovery(keptSize, keptSize+100, "admin1", "admin1", "admin3")))
	h.refuse(schema.Unauthorized, "0 admins have signed", h.sign("r1", h.signRecovery(keptSize, keptSize+100)))
	h.accept(h.sign("r1", operation))
	requireEqual(t, "revocation of the last dropped index", h.isRevoked(keptSize+99), true)
}

func TestOneMemberCannotRecordALossThatNeedsARemovedAdmin(t *testing.T) {
	t.Parallel()
	h, operation := upgradeWithoutAdmin3(t, "admin1", "admin3")
	earlierRequest := h.sign("h1", makeIssue("earlier", ""))
	h.accept(h.sign("r1", operation))
	requireEqual(t, "loss is opened", h.hasOpenedLoss(operation), false)
	requireEqual(t, "padding before the next request", h.accept(earlierRequest) >= operation.Recovery.Terms.LostSize, false)
	h.requireRevoked()
}

// upgradeWithReplacedSigners returns a loss of 100 entries under state version 2, one of whose two signers is no admin any more.
func upgradeWithReplacedSigners(t *testing.T) (*harness, *schema.RecordLoss) {
	h := newServingHarness(t, useVersion2)
	operation := h.signTruncation(h.getView().LogSize() + 100)
	admins := schema.Admins{Threshold: 2, Keys: []schema.PublicKey{h.deriveKey("admin1"), h.deriveKey("admin3")}}
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: admins}))
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 3
	h.accept(h.sign("admin1", &schema.SetParameters{Parameters: parameters}, "admin3"))
	return h, operation
}

func TestVotesRecordALossWhoseSignersWereReplaced(t *testing.T) {
	t.Parallel()
	h, operation := upgradeWithReplacedSigners(t)
	recovery := &operation.Recovery
	lastIndex := recovery.Terms.LostSize - 1
	h.accept(h.sign("r1", operation))
	h.refuse(schema.Superseded, "already voted", h.sign("r1", operation))
	h.accept(h.sign("r3", h.signRecovery(recovery.Tree.Size, lastIndex+2, "admin1", "admin2")))
	requireEqual(t, "revocation after two differing votes", h.isRevoked(lastIndex), false)

	h.accept(h.sign("r3", operation))
	requireEqual(t, "revocation after two matching votes", h.isRevoked(lastIndex), true)
	h.refuse(schema.Superseded, "already recorded", h.sign("r4", operation))
}

func TestLossVotesOfAFaultyMemberAreBoundedAndSupersedeNothing(t *testing.T) {
	t.Parallel()
	h, operation := upgradeWithReplacedSigners(t)
	signForgedVote := func(lostSize int64) *schema.Request {
		return h.sign("r4", h.signRecoveryTerms(1, &schema.RecoveryTerms{Time: maxBatchTime, LostSize: lostSize}, "admin2"))
	}
	for i := range int64(maxLossVotesPerMember) {
		h.accept(signForgedVote(1000 + i))
	}
	h.refuse(schema.Conflict, "undecided votes", signForgedVote(999))
	h.requireRevoked()
	h.recordLoss(operation)
	requireEqual(t, "revocation", h.isRevoked(operation.Recovery.Terms.LostSize-1), true)
}

func TestLaterLossDoesNotEndTheVoteOnAnEarlierOne(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	earlier := h.signTruncation(h.getView().LogSize() + 2)
	lostIndex, keptIndex := h.accept(h.sign("h1", makeIssue("other", ""))), h.accept(h.sign("h1", makeIssue("kept", "")))
	h.advanceAge(time.Second)
	later := h.signTruncation(h.getView().LogSize() + 100)
	h.accept(h.sign("r1", earlier))
	h.accept(h.sign("r1", later))
	h.accept(h.sign("r2", earlier))
	requireEqual(t, "revocation in the earlier loss", h.isRevoked(lostIndex), true)
	requireEqual(t, "revocation between the losses", h.isRevoked(keptIndex), false)
	h.refuse(schema.Superseded, "already recorded", h.sign("r2", later))
}
