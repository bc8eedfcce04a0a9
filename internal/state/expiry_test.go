package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func (h *harness) countRecords(kind recordKind) int {
	return h.getView().records.Subtree(kind.prefix()).Len()
}

func (h *harness) signHostRotation(oldKey, newKey string) *schema.Request {
	return h.sign(oldKey, &schema.RotateHostKey{NewKey: h.deriveKey(newKey)}, newKey)
}

func TestRevokedHostExpiresAndItsKeysStayRetired(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	hostCount, principalCount := h.countRecords(kindHost), h.countRecords(kindPrincipal)
	withheld := h.signEnroll("token", "h3", "key-0")
	h.accept(h.signEnroll("token", "h3", "key-0"))
	for i := range hostRotationBurst {
		h.accept(h.signHostRotation(fmt.Sprint("key-", i), fmt.Sprint("key-", i+1)))
	}
	h.refuse(schema.Overloaded, "key rotations", h.signHostRotation(fmt.Sprint("key-", hostRotationBurst), "excess"))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h3"}))
	h.refuse(schema.Conflict, "retired", withheld)
	h.follower = h.restoreMachine()
	h.advanceAge(schema.MaxValidity)
	requireEqual(t, "principal count at the deadline", h.countRecords(kindPrincipal), principalCount+hostRotationBurst+1)
	h.advanceAge(time.Second)
	requireEqual(t, "host count", h.countRecords(kindHost), hostCount)
	h.refuse(schema.Expired, "expired", withheld)
	h.accept(h.signAsAdmins(h.makeToken("new-token", "web", 1)))
	for _, key := range []string{"key-0", fmt.Sprint("key-", hostRotationBurst)} {
		h.refuse(schema.Conflict, "retired", h.signEnroll("new-token", "h3", key))
	}
}

func TestDelayedRevocationSparesALaterHostOfTheSameName(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	delayed := h.signWithKey(h.deriveKey("admin1"), schema.MaxAdminValidity, &schema.RevokeHost{Host: "h1"})
	delayed.Approve(h.hash, h.keys[h.deriveKey("admin2")])
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.advanceAge(schema.MaxValidity + time.Second)
	h.refuse(schema.NotFound, "does not exist", delayed)
	h.accept(h.signAsAdmins(h.makeToken("new-token", "web", 1)), h.signEnroll("new-token", "h1", "new-key"))
	h.refuse(schema.Superseded, "host h1", delayed)
}
