package ingress

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/schema"
)

func TestBacklogLeavesInTheOrderOfTheNameTrieAndOlderSweepsFirst(t *testing.T) {
	const hostCount = 20
	f := newFixture(t)
	for host := range hostCount {
		f.CommitEnrolment(fmt.Sprint("host-", host))
	}
	f.Stored.Batches = f.ReplaySource()
	f.initFrontend()
	f.frontend.windowRequests, f.frontend.reservedCount = f.frontend.windowLimit.Get(0)+interactiveReserve, interactiveReserve
	for step, delay := range []time.Duration{time.Second, maxSweepAge, time.Second, time.Second} {
		for host := range hostCount {
			issue := audittest.NewIssue(fmt.Sprintf("s%d-%d", step/2, step*hostCount+host), "i", "")
			f.submitRequest(f.Source.Sign(fmt.Sprint("host-", host), issue).Marshal())
		}
		f.Clock.RunFor(delay)
	}
	f.frontend.windowRequests = 0
	f.frontend.fillWindow()
	if len(f.forwarded) != 4*hostCount {
		t.Fatalf("%d requests were forwarded, expected %d", len(f.forwarded), 4*hostCount)
	}
	for sweep, requests := range [][]*ordering.Request{f.forwarded[:2*hostCount], f.forwarded[2*hostCount:]} {
		var prefixes []trie.Prefix
		for _, request := range requests {
			service := request.Verified.Operation.(*schema.Issue).Name.Service
			if service[:2] == fmt.Sprint("s", sweep) {
				prefixes = append(prefixes, nametrie.ServicePrefix(service))
			}
		}
		if len(prefixes) != len(requests) || !slices.IsSortedFunc(prefixes, trie.Prefix.Compare) {
			t.Errorf("sweep %d has the prefixes %v, expected %d in order", sweep, prefixes, len(requests))
		}
	}
}
