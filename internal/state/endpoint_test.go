package state

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

func TestLargeServiceWithBothAddressFamiliesIsListed(t *testing.T) {
	h := newServingHarness(t, useVersion1)
	register := func(number int, address string) *schema.Request {
		return h.sign("h1", &schema.Register{Name: makeName(fmt.Sprint("i", number)), Address: address})
	}
	requireListedCount := func(expected int) {
		t.Helper()
		requireEqual(t, "number of listed services", len(nametrie.ListEndpoints(h.getView().Names(), nametrie.DualStackService)), expected)
		h.follower = h.restoreMachine()
	}
	for number := range nametrie.SampleSize {
		h.accept(register(1+number, "10.0.0.1:80"))
	}
	grant := makeGrant("web-*")
	grant.Networks = append(grant.Networks, "fd00::/8")
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}), register(0, "[fd00::1]:80"))
	requireListedCount(0)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	requireListedCount(1)
	requireEqual(t, "endpoint count", h.getView().CountEndpoints(), 4+nametrie.SampleSize+1)

	// A failed replay must leave the follower's counts as they were.
	change, seal := register(0, "10.0.0.1:80"), h.getView().Seal()
	if _, err := h.follower.Replay([][]byte{schema.MarshalEntry(&schema.ChangeEntry{Request: *change}), schema.MarshalEntry(&seal)}, SkipSignatures); err == nil {
		t.Fatal("replay of a repeated slot succeeded")
	}
	h.accept(change)
	requireListedCount(0)
	h.accept(register(0, "[fd00::1]:80"))
	requireListedCount(1)
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("i1")}))
	requireListedCount(0)
}
