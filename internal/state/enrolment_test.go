package state

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestEndedTokenRepeatsOnlyItsOwnEnrolment(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "other", Grant: makeGrant("other")}))
	h.accept(h.signAsAdmins(h.makeToken("other-token", "other", 1)), h.signAsAdmins(h.makeToken("second-token", "web", 1)))
	h.refuse(schema.Conflict, "group web", h.signEnroll("other-token", "h1", "h1"))
	h.accept(h.signEnroll("second-token", "h2", "h2"))
	h.skipAge(3 * schema.MaxValidity)
	requireEqual(t, "token count", h.countRecords(kindToken), 0)
	h.refuse(schema.Unauthorized, "remains in group web", h.signEnroll("other-token", "h1", "h1"))
	h.refuse(schema.Unauthorized, "join token", h.signEnroll("never-a-token", "h1", "h1"))
	h.accept(h.signEnroll("token", "h1", "h1"), h.signEnroll("second-token", "h2", "h2"))
}

func TestEnrolmentInADeletedGroupCannotBeRepeated(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.DeleteGroup{Group: "web"}))
	h.refuse(schema.Unauthorized, "deleted", h.signEnroll("token", "h1", "h1"))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web")}))
	h.refuse(schema.Unauthorized, "deleted", h.signEnroll("token", "h1", "h1"))
}
