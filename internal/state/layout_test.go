package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

func (h *harness) countMembers(service string) int {
	return len(nametrie.ListEndpoints(h.getView().Names(), service))
}

func (h *harness) listDownMembers(service string) map[string]bool {
	var leaves []schema.Endpoint
	for _, value := range h.getView().Names().Scan(nametrie.ServicePrefix(nametrie.Section{Kind: nametrie.Details}.GetSubtreeName(service))) {
		leaves = append(leaves, decodeRecord[nametrie.Leaf](value).Endpoint)
	}
	return nametrie.ListDownMembers(leaves)
}

func (h *harness) setOperationRate(operationsPerMinute uint32) {
	grant := makeGrant("web-*")
	grant.OperationsPerMinute = operationsPerMinute
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
}

func TestMarkedEndpointsJoinAndLeaveTheMembersInSteps(t *testing.T) {
	t.Parallel()
	const instanceCount = 200
	h := newServingHarness(t)
	dead, live := h.startProcess("h1", "agent"), h.startProcess("h2", "agent")
	h.accept(dead.signTaggedIssues("i", instanceCount, schema.MaxTags)...)
	for dead.kill(); h.getView().HasQueuedEndpoints(); h.execute() {
		requireEqual(t, "existence of a member", h.countMembers("web-shop") > 0, true)
	}
	requireEqual(t, "members without a live endpoint", h.countMembers("web-shop"), instanceCount)

	h.accept(live.signRegister("live", otherAddress))
	requireEqual(t, "members after one step", h.countMembers("web-shop"), 1+instanceCount-maxMovedEndpoints)
	requireEqual(t, "members that are down", len(h.listDownMembers("web-shop")), instanceCount-maxMovedEndpoints)
	requireEqual(t, "flag of the live member", h.listDownMembers("web-shop")["live"], false)
	h.follower = h.restoreMachine()
	h.execute()
	h.accept(live.signDeregister("live"))
	requireEqual(t, "members after the reversal", h.countMembers("web-shop"), instanceCount-maxMovedEndpoints)
	h.checkInvariants()

	h.accept(live.signRegister("live", otherAddress))
	h.drainQueues()
	h.requireAddresses("web-shop", otherAddress)
	requireEqual(t, "members that are down after the last step", len(h.listDownMembers("web-shop")), 0)
	h.checkInvariants()
	h.requireModelAgrees()
}

// Marks, returns, requests, lapses and revocations overtake the transitions of two services and an alias, across the raise.
func TestRandomTransitionsMatchTheIndependentModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, random := newServingHarness(t, useVersion4), rand.New(rand.NewPCG(seed, 6))
			grant := makeGrant("web-*", "@wiki")
			grant.Networks = append(grant.Networks, "fd00::/8")
			h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
			processes := []*testProcess{h.startProcess("h1", "a"), h.startProcess("h1", "b"), h.startProcess("h2", "a")}
			signRegistration := func(p *testProcess, number int) *schema.Request {
				options := makeTaggedOptions([]int{0, 1 + 63*int(seed%2)}[min(number%4, 1)])
				options.IsUnhealthy, options.Aliases = random.IntN(10) == 0, []string{"wiki"}[:min(number%3, 1)]
				name := schema.InstanceName{Service: fmt.Sprint("web-", number%5/3), Instance: fmt.Sprint(p.host, "-", number)}
				return p.signEndpoint(name, []string{"10.0.0.1:80", "[fd00::1]:80"}[random.IntN(40)/39], options)
			}
			transitionCount := 0
			for step := range 50 {
				var batch []*schema.Request
				large, small := processes[random.IntN(2)], processes[2]
				switch {
				case step == 4:
					batch = append(batch, h.signParameters(useLatestVersion))
				case step%20 == 0:
					processes[0].reopen()
					for number := range 240 {
						batch = append(batch, signRegistration(processes[0], number))
					}
				case step%20 == 1, step%7 == 0:
					batch = append(batch, h.sign("r1", h.pollIndexes(3, 0, 1)))
				case step%13 == 0 && step < 43:
					large.reopen()
				case step == 43:
					batch = append(batch, h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
				}
				for range random.IntN(4) {
					number := 1 + 3*random.IntN(2)
					name := schema.InstanceName{Service: fmt.Sprint("web-", number%5/3), Instance: fmt.Sprint("h2-", number)}
					removal := h.sign("h2", &schema.Deregister{Name: name})
					batch = append(batch, []*schema.Request{signRegistration(large, random.IntN(240)), signRegistration(small, number), removal, removal}[random.IntN(4)])
				}
				h.execute(batch...)
				transitionCount += h.countRecordsOfKinds(kindTransition)
				h.requireNoError(h.machine.CheckInvariants())
				if step%5 == 0 {
					h.follower = h.restoreMachine()
				}
				h.advanceAge(time.Duration(random.IntN(2)*random.IntN(20)) * time.Second)
			}
			if seed%2 == 1 && transitionCount < 5 {
				t.Errorf("the batches have left %d transitions, expected at least 5", transitionCount)
			}
			h.requireModelAgrees()
		})
	}
}

// The model follows each slot of the backlog, also where a request raises the budget or renews an overdue lease.
func TestLapsesOfManyLeavesMatchTheIndependentModel(t *testing.T) {
	t.Parallel()
	const instanceCount = 600
	h := newServingHarness(t)
	p := h.startProcess("h1", "agent")
	h.accept(p.signTaggedIssues("i", instanceCount, schema.MaxTags)...)
	for h.countMembers("web-shop") == instanceCount {
		h.advanceAge(time.Second)
	}
	h.accept(p.signTaggedIssues("j", 10, schema.MaxTags)...)
	h.accept(p.signTaggedIssues("i", 10, schema.MaxTags)...)
	requireEqual(t, "existence of overdue leases", h.countMembers("web-shop") > 20, true)
	h.advanceAge(time.Second)
	for range 4 {
		h.execute()
	}
	requireEqual(t, "members after the backlog", h.countMembers("web-shop"), 20)
	h.checkInvariants()
	h.requireModelAgrees()
}

// An idle leader otherwise proposes one batch in each HeartbeatInterval.
func TestOverdueLeasesCountAsQueuedEndpoints(t *testing.T) {
	t.Parallel()
	const instanceCount = 400
	h := newServingHarness(t)
	h.accept(h.startProcess("h1", "agent").signTaggedIssues("i", instanceCount, schema.MaxTags)...)
	for h.countMembers("web-shop") == instanceCount {
		h.advanceAge(time.Second)
	}
	requireEqual(t, "existence of overdue leases", h.countMembers("web-shop") > 0, true)
	h.drainQueues()
	requireEqual(t, "members after the backlog", h.countMembers("web-shop"), 0)
	h.requireModelAgrees()
}

func TestReturnFromAMarkUsesNoQuota(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.setOperationRate(300)
	p := h.startProcess("h1", "agent")
	h.accept(p.signTaggedIssues("i", 200, schema.MaxTags)...)
	for range 2 {
		p.kill()
		h.drainQueues()
		p.reopen()
		h.drainQueues()
	}
	h.accept(p.signDeregister("i0"), p.signRegister("new", otherAddress), h.sign("h1", makeIssue("job", "")), h.sign("h1", &schema.OpenIncarnation{Process: "other"}))
}

func TestRepeatedChangesOfALayoutDelayOnlyNewEndpointsOfTheirHost(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.setOperationRate(6000)
	h.accept(h.startProcess("h2", "agent").signTaggedIssues("i", nametrie.SampleSize, schema.MaxTags)...)
	p, otherName := h.startProcess("h1", "agent"), schema.InstanceName{Service: "web-other", Instance: "a"}
	h.accept(p.signEndpoint(otherName, otherAddress, nil))
	for range 5 {
		h.accept(p.signRegister("a", otherAddress))
		h.accept(p.signDeregister("a"))
	}
	delay := h.refuse(schema.QuotaExceeded, "49th endpoint", p.signRegister("a", otherAddress))
	h.accept(p.signEndpoint(otherName, otherAddress, nil), p.signIssue("job", ""))
	h.accept(p.signEndpoint(otherName, otherAddress, &schema.EndpointOptions{IsUnhealthy: true}))
	h.accept(h.sign("h1", &schema.Deregister{Name: otherName}))
	h.advanceAge(delay)
	h.accept(p.signRegister("a", otherAddress))
}

func TestRevocationEndsAuthorityAtOnceAndLeasesInSteps(t *testing.T) {
	t.Parallel()
	const instanceCount = 150
	h := newServingHarness(t)
	p := h.startProcess("h1", "agent")
	h.accept(append(p.signTaggedIssues("i", instanceCount, schema.MaxTags), h.sign("h2", makeIssue("other", otherAddress)))...)
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}), h.signAsAdmins(h.makeToken("later", "web", 1)))
	requireEqual(t, "revoked certificates", h.countRecordsOfKinds(kindRevocation), instanceCount)
	h.requireNoError(h.machine.CheckInvariants())
	h.machine = h.restoreMachine()

	last := slices.MaxFunc(h.machine.indexes.listOwned("h1"), compareKeys)
	held, _ := loadRecord[instance](h.getView().records, last)
	outcomes := h.execute(p.signIssue(held.Name.Instance, ""), h.sign("h2", makeIssue(held.Name.Instance, "")), h.signEnroll("later", "h1", "next"))
	for position, code := range []schema.RefusalCode{schema.Unauthorized, schema.QuotaExceeded, schema.QuotaExceeded} {
		requireEqual(t, fmt.Sprint("code of request ", position), outcomes[position].Refusal.Code, code)
	}
	h.drainQueues()
	h.requireAddresses("web-shop", otherAddress)
	h.accept(h.sign("h2", makeIssue(held.Name.Instance, "")), h.signEnroll("later", "h1", "next"))
	h.checkInvariants()
	h.requireModelAgrees()
}

func TestRevokedHostsLeaveWithinAFixedNumberOfBatches(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	for _, name := range []string{"h1", "h2"} {
		h.accept(h.startProcess(name, "agent").signTaggedIssues(name, 500, schema.MaxTags)...)
	}
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}), h.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	requireEqual(t, "revoked hosts with leases", h.countRecordsOfKinds(kindRevokedHost), 2)
	h.follower = h.restoreMachine()
	for range maxRevocationSteps - 1 {
		h.execute()
	}
	requireEqual(t, "endpoints of revoked hosts", h.getView().endpointCount, 0)
	h.requireModelAgrees()
}

func TestRepeatedRevocationEndsItsLeasesAfterTheRecovery(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	for _, branch := range []*harness{h, dropped} {
		branch.accept(branch.startProcess("h1", "agent").signTaggedIssues("i", 100, schema.MaxTags)...)
	}
	dropped.accept(dropped.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.applyRecovery(h.planRecovery(dropped))
	requireEqual(t, "revoked hosts with leases", h.countRecordsOfKinds(kindRevokedHost), 1)
	h.resume()
	h.drainQueues()
	h.requireAddresses("web-shop")
	h.checkInvariants()
}

func TestSortedKeySetMatchesASortedSlice(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 7))
	drawKey := func() trie.Key { return trie.Key{byte(random.IntN(8)), byte(random.IntN(256))} }
	var set sortedKeySet
	var expected []trie.Key
	for step := range 20_000 {
		key := drawKey()
		switch position, found := slices.BinarySearchFunc(expected, key, compareKeys); {
		case found:
			set.removeKey(key)
			expected = slices.Delete(expected, position, position+1)
		case step < 5000:
			set.addKey(key)
			expected = slices.Insert(expected, position, key)
		}
		if step%50 != 0 {
			continue
		}
		position, _ := slices.BinarySearchFunc(expected, key, compareKeys)
		actual := slices.Collect(set.scanBelow(key))
		slices.Reverse(actual)
		requireEqual(t, "number of lower keys", len(actual), position)
		requireEqual(t, "equality of the keys", slices.Equal(slices.AppendSeq(actual, set.scanRange(key, instanceKeyEnd)), expected), true)
	}
}
