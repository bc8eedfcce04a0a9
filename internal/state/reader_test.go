package state

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// newReader returns a Reader of the chunks of source under the harness's latest seal.
func (h *harness) newReader(source func() *View) *Reader {
	var mutex sync.Mutex
	return &Reader{FetchChunk: func(cursor SnapshotCursor, accept func(*schema.Seal, []byte) error) error {
		mutex.Lock()
		defer mutex.Unlock()
		encoded, _, err := source().EncodeSnapshotChunk(cursor)
		h.requireNoError(err)
		return accept(new(h.getView().Seal()), encoded)
	}}
}

func TestReaderListsEveryInstanceWhileTheStateChanges(t *testing.T) {
	t.Parallel()
	const instanceCount = 10_000
	h, chunkCount := newServingHarness(t), 0
	h.machine.Execute(1, h.now, h.makeUnsignedIssues(0, instanceCount))
	instances, err := h.newReader(func() *View {
		chunkCount++
		return h.machine.Execute(1, h.now, h.makeUnsignedIssues(100*chunkCount, 100)).View
	}).ListInstances()
	h.requireNoError(err)
	names := map[schema.InstanceName]bool{}
	for _, instance := range instances {
		names[instance.InstanceName] = true
	}
	if len(names) != instanceCount || len(instances) != instanceCount || chunkCount < 3 {
		t.Fatalf("%d chunks have %d instances with %d names, expected %d in at least 3 chunks", chunkCount, len(instances), len(names), instanceCount)
	}
}

func TestReaderRejectsAStateThatLacksARecord(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	earlier := h.getView()
	h.accept(h.signEnroll("token", "h3", "h3"))
	hosts, err := h.newReader(func() *View { return earlier }).ListHosts()
	if err == nil {
		t.Fatalf("hosts are %+v, expected an error", hosts)
	}
}

func TestReaderRestoresTheNamesOfVersion1(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.setOperator("deploy", "web-*")
	groups, err := h.newReader(h.getView).ListGroups()
	h.requireNoError(err)
	operators, err := h.newReader(h.getView).ListOperators()
	h.requireNoError(err)
	requireEqual(t, "names", fmt.Sprint(len(groups), groups[0].Name, len(operators), operators[0].Name), "1web1deploy")
}

func TestReaderCountsTheEndpointsThatALookupReturns(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	requireNames := func(expected string) {
		t.Helper()
		names, err := h.newReader(h.getView).ListNames()
		h.requireNoError(err)
		slices.SortFunc(names, func(a, b NameListing) int { return strings.Compare(a.Service, b.Service) })
		requireEqual(t, "names", fmt.Sprint(names), expected)
		for _, name := range names {
			requireEqual(t, "leaf count of "+name.Service, h.getView().Names().Subtree(nametrie.ServicePrefix(name.Service)).Len(), name.EndpointCount)
		}
	}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
	first, second := h.startProcess("h1", "agent"), h.startProcess("h2", "agent")
	h.accept(first.signAliased("web-shop", "a", "wiki"),
		h.sign("h2", &schema.Register{Name: makeName("b"), Address: "10.0.0.2:1", Options: &schema.EndpointOptions{IsUnhealthy: true}}), second.signRegister("c", "10.0.0.2:2"))
	requireNames("[{@wiki 1 0} {web-shop 2 1}]")
	first.kill()
	requireNames("[{@wiki 1 0} {web-shop 1 2}]")
	h.accept(second.signAliased("web-shop", "c", "wiki"))
	requireNames("[{@wiki 1 1} {web-shop 1 2}]")
	second.kill()
	requireNames("[{@wiki 2 0} {web-shop 2 1}]")
}
