package state

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestOneChangeRemovesAllMembersThatAQuorumCanLack(t *testing.T) {
	t.Parallel()
	growToNine := func(h *harness) *harness {
		for _, name := range []string{"r5", "r6", "r7", "r8", "r9"} {
			h.accept(h.signAsAdmins(&schema.ChangeMembership{Add: []schema.Member{h.makeMember(name)}}))
			h.runCeremony()
		}
		return h
	}
	site := &schema.ChangeMembership{Remove: []string{"r1", "r2", "r3"}}
	h := growToNine(newServingHarness(t, useVersion1))
	h.refuse(schema.Conflict, "at most 2", h.signAsAdmins(site))

	h = growToNine(newServingHarness(t))
	h.refuse(schema.Conflict, "at most 3", h.signAsAdmins(&schema.ChangeMembership{Remove: []string{"r1", "r2", "r3", "r4"}}))
	h.accept(h.signAsAdmins(site))
	h.runCeremony(site.Remove...)
	h.requireMemberIDs(4, 5, 6, 7, 8, 9)
}

// A recovery continues a pending addition, which the admins may then repeat.
func TestRepeatedAdditionNamesTheExistingMember(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	addition := &schema.ChangeMembership{Add: []schema.Member{h.makeMember("r5")}}
	h.accept(h.signAsAdmins(addition))
	h.runCeremony()
	h.refuse(schema.Conflict, "r5 is already a member", h.signAsAdmins(addition))
}
