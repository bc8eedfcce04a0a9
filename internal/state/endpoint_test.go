package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

func TestLargeServiceWithBothAddressFamiliesIsListed(t *testing.T) {
	t.Parallel()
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

func TestRaiseToVersion4AddsTheLocalSectionsOfPortsAndAliases(t *testing.T) {
	t.Parallel()
	const instanceCount = nametrie.SampleSize + 1
	h := newServingHarness(t, useVersion3)
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
	options := &schema.EndpointOptions{Aliases: []string{"wiki"}, Ports: []schema.NamedPort{{Name: "grpc", Number: 1}}}
	for number := range instanceCount {
		h.accept(h.sign("h1", &schema.Register{Name: makeName(fmt.Sprint("i", number)), Address: "10.0.0.1:80", Options: options}))
	}
	requireLocalCount := func(expected int) {
		t.Helper()
		count := 0
		for _, value := range h.getView().Names().All() {
			if kind := decodeRecord[nametrie.Leaf](value).Section.Kind; kind == nametrie.LocalPort || kind == nametrie.LocalAlias {
				count++
			}
		}
		requireEqual(t, "number of local leaves", count, expected)
	}
	requireLocalCount(0)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	requireLocalCount(2 * instanceCount)
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("i0")}))
	requireLocalCount(0)
	h.requireModelAgrees()
}

func TestEndpointOptionsAreValidated(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.refuse(schema.Conflict, "state version 2", h.signMonitored("h1", "a", "10.0.0.1:1"))
	for reason, ports := range map[string][]schema.NamedPort{
		"DNS label": {{Name: "A", Number: 1}}, "number 0": {{Name: "a"}}, "distinct": {{Name: "a", Number: 1}, {Name: "a", Number: 2}},
		"at most 62": {{Name: strings.Repeat("a", 63), Number: 1}},
	} {
		h.refuse(schema.Malformed, reason, h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1", Options: &schema.EndpointOptions{Ports: ports}}))
	}
	issue := makeIssue("a", "")
	issue.Options = &schema.EndpointOptions{IsMonitored: true}
	h.refuse(schema.Malformed, "need an address", h.sign("h1", issue))
}

// The incremental updates must give the leaves that an independent model derives, across every change of layout.
func TestSectionsMatchTheirModel(t *testing.T) { runUnderBothMarks(t, testSectionsMatchTheirModel) }

func testSectionsMatchTheirModel(t *testing.T, h *harness) {
	random := rand.New(rand.NewPCG(1, 2))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
	const instanceCount = nametrie.SampleSize + 12
	agents := []*testProcess{h.startAgent("h1"), h.startAgent("h2")}
	signRegister := func(number int) *schema.Request {
		options := &schema.EndpointOptions{IsUnhealthy: random.IntN(8) == 0, Aliases: []string{"wiki"}[:number%3/2]}
		if random.IntN(2) == 0 {
			options.Ports = []schema.NamedPort{{Name: fmt.Sprint("p", random.IntN(2)), Number: uint16(1 + random.IntN(2))}}
		}
		if h.getView().Rules().HasLabels && number%4 == 0 {
			tags := []string{"Blue", "blue", "not a label", "\u212a", strings.Repeat("x", number*20)}
			options.Labels = schema.Labels{Tags: tags[(number+len(options.Ports))%len(tags):], Metadata: map[string]string{"version": fmt.Sprint(options.Ports)}}
		}
		agents[number%2].reopenIfDown()
		return agents[number%2].signEndpoint(makeName(fmt.Sprint("i", number)), fmt.Sprint("10.0.0.1:", 1+random.IntN(2)), options)
	}
	seenLayouts := map[serviceLayout]bool{}
	for step := range 150 {
		number := random.IntN(instanceCount)
		switch agent := agents[number%2]; {
		case step%30 == 0:
			var requests []*schema.Request
			for number := range instanceCount {
				requests = append(requests, signRegister(number))
			}
			h.accept(requests...)
		case step%5 < 2:
			h.execute(agent.signMark())
		case step%5 == 2:
			h.execute(agent.signDeregister(fmt.Sprint("i", number)))
		case step%5 == 3:
			agent.reopen()
			h.follower = h.restoreMachine()
		default:
			h.accept(signRegister(number))
		}
		summary := loadSummary(h.getView().records, "web-shop", h.machine.indexes.services.getService("web-shop").counts)
		seenLayouts[summary.getLayout(GetRules(2))] = true
	}
	requireEqual(t, "number of layouts", len(seenLayouts), 4)
	h.requireModelAgrees()
}

func TestNameWithoutALiveEndpointIsFlaggedFromVersion5(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion4)
	requireFlaggedNames := func(expected string) {
		t.Helper()
		var flagged []string
		for _, name := range []string{"@wiki", "web-blue", "web-green"} {
			leaf := nametrie.MakeUnavailabilityLeaf(name)
			if _, isFlagged := h.getView().Names().Get(leaf.GetKey()); isFlagged || len(h.listDownMembers(name)) > 0 {
				flagged = append(flagged, name)
			}
		}
		requireEqual(t, "flagged names", strings.Join(flagged, " "), expected)
		h.checkInvariants()
	}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
	blue, green := h.startAgent("h1"), h.startAgent("h2")
	h.accept(blue.signAliased("web-blue", "a", "wiki"))
	blue.kill()
	requireFlaggedNames("")
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	requireFlaggedNames("@wiki web-blue")
	h.requireAddresses("web-blue", "10.0.0.1:1")
	h.accept(green.signAliased("web-green", "a", "wiki"))
	requireFlaggedNames("web-blue")
	blue.reopen()
	requireFlaggedNames("")
	greenName := schema.InstanceName{Service: "web-green", Instance: "a"}
	h.accept(green.signEndpoint(greenName, "10.0.0.1:1", &schema.EndpointOptions{IsUnhealthy: true, Aliases: []string{"wiki"}}))
	requireFlaggedNames("")
	h.accept(h.sign("h1", &schema.Release{Name: schema.InstanceName{Service: "web-blue", Instance: "a"}}))
	requireFlaggedNames("@wiki")
	h.accept(h.sign("h2", &schema.Release{Name: greenName}))
	requireFlaggedNames("")
	h.requireModelAgrees()
}
