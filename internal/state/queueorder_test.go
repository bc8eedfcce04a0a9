package state

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// In any other order, each batch hashes a long path for each leaf. The restored follower has no cached order.
func TestMarkedEndpointsLeaveInTheOrderOfTheirLeaves(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	dead, live := h.startProcess("h1", "agent"), h.startProcess("h2", "agent")
	h.accept(live.signRegister("live", otherAddress))
	h.accept(dead.signTaggedIssues("i", 200, schema.MaxTags)...)
	listDeadMembers := func() []schema.Endpoint {
		return slices.DeleteFunc(nametrie.ListEndpoints(h.getView().Names(), "web-shop"), func(e schema.Endpoint) bool { return e.Instance == "live" })
	}
	members := listDeadMembers()
	dead.kill()
	const revokedIndex = 100
	h.follower = h.restoreMachine()
	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: members[revokedIndex].InstanceName}))
	members = slices.Delete(members, revokedIndex, revokedIndex+1)
	requireEqual(t, "backlog after two batches", h.getView().HasQueuedEndpoints(), true)
	for ; h.getView().HasQueuedEndpoints(); h.execute() {
		remaining := listDeadMembers()
		requireEqual(t, "the remaining members are the last in leaf order", slices.Equal(remaining, members[len(members)-len(remaining):]), true)
		h.follower = h.restoreMachine()
	}
	h.requireAddresses("web-shop", otherAddress)
	requireEqual(t, "cached orders", len(h.machine.indexes.sortedRegistrations), 0)
	h.checkInvariants()
	h.requireModelAgrees()
}

func TestRevokedLeasesEndInTheOrderOfTheirLeaves(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.startProcess("h1", "agent").signTaggedIssues("i", 200, schema.MaxTags)...)
	listLeases := func() (names []schema.InstanceName) {
		for _, value := range h.getView().records.Scan(kindInstance.prefix()) {
			if record := decodeRecord[instance](value); record.Host != "" {
				names = append(names, record.Name)
			}
		}
		slices.SortFunc(names, func(a, b schema.InstanceName) int { return compareKeys(nametrie.Key(a), nametrie.Key(b)) })
		return names
	}
	leases := listLeases()
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	requireEqual(t, "backlog", h.getView().HasQueuedEndpoints(), true)
	for ; h.getView().HasQueuedEndpoints(); h.execute() {
		remaining := listLeases()
		requireEqual(t, "the remaining leases are the last in leaf order", slices.Equal(remaining, leases[len(leases)-len(remaining):]), true)
		h.follower = h.restoreMachine()
	}
	requireEqual(t, "remaining leases", len(listLeases()), 0)
	h.requireModelAgrees()
}
