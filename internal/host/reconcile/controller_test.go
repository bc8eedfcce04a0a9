package reconcile

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// This file tests what a controller needs, which acts for many namespaces and has a standby.

func TestBacklogOfOneNamespaceDoesNotDelayAnother(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("first=x")
	m.skipEntries()
	for index := range 10 * maxConcurrentRequests {
		r.SetEndpoint(schema.InstanceName{Service: "web.busy", Instance: fmt.Sprint(index)}, &Endpoint{Address: "x"})
	}
	r.SetEndpoint(schema.InstanceName{Service: "web.quiet", Instance: "last"}, &Endpoint{Address: "x"})
	if m.RunFor(modelLatency * 3 / 2); !slices.Contains(m.entries, "Register last x") {
		t.Errorf("the registration of the other namespace is not among the first %d entries", len(m.entries))
	}
}

func TestBacklogOfRegistrationsDoesNotStarveReleases(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("ended=x")
	m.skipEntries()
	for index := range 10 * maxConcurrentRequests {
		r.SetEndpoint(schema.InstanceName{Service: "web.busy", Instance: fmt.Sprint(index)}, &Endpoint{Address: "x"})
	}
	r.Release(makeName("ended"))
	if m.RunFor(3 * modelLatency); !slices.Contains(m.entries, "Release ended") {
		t.Errorf("the release is not among the first %d entries", len(m.entries))
	}
}

func TestInstancesAreCountedFromTheListingUntilTheirRelease(t *testing.T) {
	m := newModel(t)
	name := schema.InstanceName{Service: "web.shop", Instance: "a"}
	predecessor := m.startAgent("other=x")
	predecessor.SetEndpoint(name, &Endpoint{Address: "x"})
	m.skipEntries()
	stopProcess(predecessor)

	r := m.startProcess("agent")
	requireCounts := func(hasListing bool, expectedNamespaceCount, expectedTotalCount int) {
		t.Helper()
		if namespaceCount, totalCount := r.CountInstances("shop"); r.HasListing() != hasListing || namespaceCount != expectedNamespaceCount || totalCount != expectedTotalCount {
			t.Fatalf("HasListing is %v with %d of %d instances, expected %v with %d of %d", r.HasListing(), namespaceCount, totalCount, hasListing, expectedNamespaceCount, expectedTotalCount)
		}
	}
	requireCounts(false, 0, 0)
	m.skipEntries()
	requireCounts(true, 1, 2)
	r.Release(name)
	requireCounts(true, 1, 2)
	m.skipEntries()
	requireCounts(true, 0, 1)
}

func TestProcessThatStopsOnItsAdoptionRegistersNothingAgain(t *testing.T) {
	m := newModel(t)
	predecessor := m.startAgent("outdated=x", "shared=x")
	predecessor.Adoptions.Subscribe(func(struct{}) { stopProcess(predecessor) })
	m.skipEntries()
	m.startAgent("shared=x")
	m.requireEntries(openEntry, "Deregister outdated", "Release outdated")
}
