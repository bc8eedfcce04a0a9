package state

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestLostSerialsStayRevokedForTheLifetimeThatACorrectMemberReports(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	lifetime, lostIndex := h.getView().Parameters().CertificateLifetime, h.getView().LogSize()+5
	signReport := func(author string, reported time.Duration) *schema.Request {
		return h.sign(author, &schema.ReportLostLifetime{Lifetime: reported})
	}
	h.refuse(schema.Conflict, "no loss", signReport("r1", 3*lifetime))
	h.recordLoss(h.signTruncation(lostIndex + 1))
	h.refuse(schema.Unauthorized, "a member", signReport("h1", 3*lifetime))
	h.refuse(schema.Superseded, "already revoked", signReport("r1", lifetime))
	h.refuse(schema.Conflict, "expected at most", signReport("r1", schema.MaxCertificateLifetime+time.Second))
	h.accept(signReport("r1", schema.MaxCertificateLifetime))
	h.refuse(schema.Superseded, "already reported", signReport("r1", 4*lifetime))
	h.accept(signReport("r2", 3*lifetime))

	h.advanceWithRenewals(2 * lifetime)
	requireEqual(t, "revocation after 2 lifetimes", h.isRevoked(lostIndex), true)
	h.advanceWithRenewals(2 * lifetime)
	requireEqual(t, "revocation after 4 lifetimes", h.isRevoked(lostIndex), false)
}

func TestMemberIDsContinueAfterTheLostIDThatACorrectMemberReports(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	signReport := func(author string, lostID schema.MemberID) *schema.Request {
		return h.sign(author, &schema.ReportLostMemberID{LastMemberID: lostID})
	}
	lastID := h.getView().cluster.LastMemberID
	h.refuse(schema.Conflict, "no loss", signReport("r1", lastID+2))
	h.recordLoss(h.signTruncation(h.getView().LogSize() + 6))
	h.refuse(schema.Unauthorized, "a member", signReport("h1", lastID+2))
	h.refuse(schema.Superseded, "already used", signReport("r1", lastID))
	h.accept(signReport("r1", math.MaxUint16))
	h.refuse(schema.Superseded, "already reported", signReport("r1", lastID+3))
	requireEqual(t, "last ID after f reports", h.getView().cluster.LastMemberID, lastID)

	h.accept(signReport("r2", lastID+2))
	requireEqual(t, "last ID after f+1 reports", h.getView().cluster.LastMemberID, lastID+2)
	h.accept(signReport("r2", math.MaxUint16))
	requireEqual(t, "last ID after f+1 reports of the maximum", h.getView().cluster.LastMemberID, lastID+maxReportedMemberIDs)
}

func TestLostRetirementIsRepeatedOnceACorrectMemberReportsIt(t *testing.T) {
	t.Parallel()
	for isCancelled, expected := range map[bool]string{false: "0 retired, 1 active", true: "0 active, 1 retired"} {
		for isActivated, recovered := range map[bool]string{false: "0 active, 1 pending", true: "0 retiring, 1 active"} {
			t.Run(fmt.Sprint(recovered, " to ", expected), func(t *testing.T) {
				h := newServingHarness(t, useVersion3)
				h.publishNextRoot(0)
				if isActivated {
					h.accept(h.signAsAdmins(&schema.ActivateRoot{Root: 1}))
				}
				report := &schema.ReportLostRetirement{NewRootKey: h.getView().cluster.Root.Entry.CAKey, IsCancelled: isCancelled}
				h.refuse(schema.Conflict, "no loss", h.sign("r1", report))
				h.recordLoss(h.signTruncation(h.getView().LogSize() + 6))
				h.refuse(schema.Unauthorized, "a member", h.sign("h1", report))
				h.refuse(schema.Superseded, "no rotation", h.sign("r1", &schema.ReportLostRetirement{}))
				h.accept(h.sign("r1", report))
				h.refuse(schema.Superseded, "already reported", h.sign("r1", report))
				h.accept(h.sign("r3", &schema.ReportLostRetirement{NewRootKey: report.NewRootKey, IsCancelled: !isCancelled}))
				h.requireRoots(recovered)

				h.accept(h.sign("r2", report))
				h.requireRoots(expected)

				h.runCeremony()
				h.publishNextRoot(0)
				next := &schema.ReportLostRetirement{NewRootKey: h.getView().cluster.Root.Entry.CAKey, IsCancelled: isCancelled}
				h.refuse(schema.Conflict, "no loss", h.sign("r1", next))
				h.advanceWithRenewals(testLifetime / 10)
				h.recordLoss(h.signTruncation(h.getView().LogSize() + 6))
				h.accept(h.sign("r1", next))
				h.requireRoots(expected + ", 2 pending")
			})
		}
	}
}
