package state

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestUpgradeRecordsALossThatEnoughRemainingAdminsHaveSigned(t *testing.T) {
	h := newServingHarness(t, useVersion2)
	keptSize := h.getView().LogSize()
	operation := h.signRecovery(keptSize, keptSize+100, "admin1", "admin2", "admin3")
	admins := schema.Admins{Threshold: 2, Keys: []schema.PublicKey{h.deriveKey("admin1"), h.deriveKey("admin2")}}
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: admins}))
	h.raiseStateVersion()
	h.refuse(schema.Unauthorized, "not the key of an admin", h.sign("r1", h.signRecovery(keptSize, keptSize+100, "admin1", "admin3")))
	h.refuse(schema.Unauthorized, "signed twice", h.sign("r1", h.signRecovery(keptSize, keptSize+100, "admin1", "admin1", "admin3")))
	h.accept(h.sign("r1", operation))
	requireEqual(t, "revocation of the last dropped index", h.isRevoked(keptSize+99), true)
}
