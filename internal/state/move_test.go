package state

import (
	"slices"
	"testing"
)

func TestMoveRevokesTheCertificatesOfAReleasedLease(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{4, 5} {
		h := newServingHarness(t, useVersion4)
		if version == 5 {
			h.accept(h.signParameters(useLatestVersion))
		}
		holder, taker := h.startProcess("h1", "agent"), h.startProcess("h2", "agent")
		h.accept(taker.signIssue("other", otherAddress))
		released := h.accept(holder.signIssue("db-0", "10.0.0.1:1"))
		h.accept(holder.signRelease("db-0"))
		leased := h.accept(holder.signIssue("db-0", "10.0.0.1:1"))
		holder.kill()
		h.accept(taker.signIssue("db-0", "10.0.0.2:1"))
		if revoked := h.getView().ListRevokedIndexes(); !slices.Contains(revoked, leased) || slices.Contains(revoked, released) != (version == 5) {
			t.Errorf("the batch lists %v as revoked under version %d, of %d and %d", revoked, version, released, leased)
		}
		if version == 5 {
			h.requireRevoked(released, leased)
		} else {
			h.requireRevoked(leased)
		}
	}
}
