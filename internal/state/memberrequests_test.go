package state

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestRequestDoesNotApplyToALaterMemberOfTheSameName(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*schema.Parameters){"version 3": func(*schema.Parameters) {}, "replaced before the upgrade": useVersion2} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t, edit)
			replacement := h.makeMember("new-r4")
			replacement.Name = "r4"
			h.accept(h.signAsAdmins(&schema.ChangeMembership{Remove: []string{"r4"}, Add: []schema.Member{replacement}}))
			operations := []schema.Operation{
				&schema.SetMemberAddress{Member: "r4", Address: "moved.test:7000"}, &schema.RequireRotation{Member: "r4"}, h.signReplacement("r4", "r6").Operation,
			}
			var delayed []*schema.Request
			for _, operation := range operations {
				delayed = append(delayed, h.signAsAdmins(operation))
			}
			h.runCeremony()
			requireEqual(t, "key of r4", h.getView().Membership().ByName("r4").SigningKey, replacement.SigningKey)
			h.renewMembers()
			h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
			for i, operation := range operations {
				h.refuse(schema.Superseded, "another change has committed", delayed[i])
				h.accept(h.signAsAdmins(operation))
			}
		})
	}
}

func TestRotationThatPredatesARequirementDoesNotClearIt(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	earlier := h.signRotation("r1", "leaked")
	h.accept(h.signAsAdmins(&schema.RequireRotation{Member: "r1"}), earlier)
	requireEqual(t, "requirement after the earlier rotation", h.getView().IsRotationRequired(1), true)
	h.accept(h.signRotation("leaked", "fresh"))
	requireEqual(t, "requirement after the later rotation", h.getView().IsRotationRequired(1), false)
}

func TestRotationsThatPredateARequirementUseTheQuota(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	var rotations []*schema.Request
	for i, key := 0, "r1"; i <= rejoinBurst; i, key = i+1, fmt.Sprint("key", i) {
		rotations = append(rotations, h.signRotation(key, fmt.Sprint("key", i)))
	}
	h.accept(h.signAsAdmins(&schema.RequireRotation{Member: "r1"}))
	h.accept(rotations[:rejoinBurst]...)
	h.refuse(schema.Overloaded, "rotations", rotations[rejoinBurst])
	h.accept(h.signRotation(fmt.Sprint("key", rejoinBurst-1), "fresh"))
}
