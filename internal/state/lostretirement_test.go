package state

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestLostRetirementIsRepeatedOnceACorrectMemberReportsIt(t *testing.T) {
	for isCancelled, expected := range map[bool]string{false: "0 retired, 1 active", true: "0 active, 1 retired"} {
		for isActivated, recovered := range map[bool]string{false: "0 active, 1 pending", true: "0 retiring, 1 active"} {
			t.Run(fmt.Sprint(recovered, " to ", expected), func(t *testing.T) {
				h := newServingHarness(t, useVersion3)
				h.publishNextRoot(0)
				if isActivated {
					h.accept(h.signAsAdmins(&schema.ActivateRoot{Root: 1}))
				}
				_, isEnded := h.getView().GetRetirement()
				requireEqual(t, "isEnded during the rotation", isEnded, false)
				report := &schema.ReportLostRetirement{NewRootKey: h.getView().cluster.Root.Entry.CAKey, IsCancelled: isCancelled}
				h.refuse(schema.Conflict, "no loss", h.sign("r1", report))
				h.recordLoss(h.signTruncation(h.getView().LogSize() + 6))
				h.refuse(schema.Unauthorized, "a member", h.sign("h1", report))
				h.refuse(schema.Superseded, "no rotation", h.sign("r1", &schema.ReportLostRetirement{}))
				h.accept(h.sign("r1", report))
				h.refuse(schema.Superseded, "already reported", h.sign("r1", report))
				h.accept(h.sign("r3", &schema.ReportLostRetirement{NewRootKey: report.NewRootKey, IsCancelled: !isCancelled}))
				h.requireRoots(recovered)
				restored := h.restoreMachine().View()
				requireEqual(t, "AcceptsLostRetirement of r1", restored.AcceptsLostRetirement(1, report, 1), false)
				requireEqual(t, "AcceptsLostRetirement of r2", restored.AcceptsLostRetirement(2, report, 1), true)
				requireEqual(t, "AcceptsLostRetirement for a later size", restored.AcceptsLostRetirement(2, report, restored.LogSize()), false)

				h.accept(h.sign("r2", report))
				h.requireRoots(expected)
				retirement, _ := h.getView().GetRetirement()
				requireEqual(t, "retirement", retirement, *report)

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
