package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestLostSerialsStayRevokedForTheLifetimeThatACorrectMemberReports(t *testing.T) {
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
	requireEqual(t, "AcceptsLostLifetime for a later size", h.getView().AcceptsLostLifetime(2, 3*lifetime, h.getView().LogSize()), false)
	requireEqual(t, "AcceptsLostLifetime after a restart", h.restoreMachine().View().AcceptsLostLifetime(2, 3*lifetime, lostIndex), true)
	h.accept(signReport("r2", 3*lifetime))

	h.advanceWithRenewals(2 * lifetime)
	requireEqual(t, "revocation after 2 lifetimes", h.isRevoked(lostIndex), true)
	h.advanceWithRenewals(2 * lifetime)
	requireEqual(t, "revocation after 4 lifetimes", h.isRevoked(lostIndex), false)
}
