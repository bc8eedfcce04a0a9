package state

import (
	"math"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestMemberIDsContinueAfterTheLostIDThatACorrectMemberReports(t *testing.T) {
	h := newServingHarness(t, useVersion3)
	signReport := func(author string, lostID schema.MemberID) *schema.Request {
		return h.sign(author, &schema.ReportLostMemberID{LastMemberID: lostID})
	}
	lastID := h.getView().LastMemberID()
	h.refuse(schema.Conflict, "no loss", signReport("r1", lastID+2))
	h.recordLoss(h.signTruncation(h.getView().LogSize() + 6))
	h.refuse(schema.Unauthorized, "a member", signReport("h1", lastID+2))
	h.refuse(schema.Superseded, "already used", signReport("r1", lastID))
	h.accept(signReport("r1", math.MaxUint16))
	h.refuse(schema.Superseded, "already reported", signReport("r1", lastID+3))
	requireEqual(t, "last ID after f reports", h.getView().LastMemberID(), lastID)
	requireEqual(t, "AcceptsLostMemberID for a later size", h.getView().AcceptsLostMemberID(2, lastID+2, h.getView().LogSize()), false)
	restored := h.restoreMachine().View()
	requireEqual(t, "AcceptsLostMemberID of r1 after a restart", restored.AcceptsLostMemberID(1, lastID+2, 1), false)
	requireEqual(t, "AcceptsLostMemberID of r2 after a restart", restored.AcceptsLostMemberID(2, lastID+2, 1), true)

	h.accept(signReport("r2", lastID+2))
	requireEqual(t, "last ID after f+1 reports", h.getView().LastMemberID(), lastID+2)
	h.accept(signReport("r2", math.MaxUint16))
	requireEqual(t, "last ID after f+1 reports of the maximum", h.getView().LastMemberID(), lastID+maxReportedMemberIDs)
}
