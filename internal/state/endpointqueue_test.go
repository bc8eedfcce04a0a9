package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// executeUnsigned commits requests on the machine alone, and returns the index of each.
func (h *harness) executeUnsigned(requests []VerifiedRequest) (indexes []int64) {
	for batch := range slices.Chunk(requests, 2000) {
		for _, outcome := range h.machine.Execute(1, h.now, batch).Outcomes {
			if indexes = append(indexes, outcome.Index); outcome.Refusal != nil {
				h.Fatal(outcome.Refusal)
			}
		}
	}
	return indexes
}

func (h *harness) makeUnsigned(author schema.PublicKey, operation schema.Operation) VerifiedRequest {
	view := h.getView()
	return checkSyntax(h.hash, &schema.Request{Author: author, Sequence: schema.NextSequence(0, view.LogSize()), Expiry: view.Seal().Age + time.Minute, Operation: operation})
}

// registerMany gives the process count endpoints, each in a service of its own that a command keeps up.
func (p *testProcess) registerMany(count int) {
	var requests []VerifiedRequest
	for number := range count {
		service := fmt.Sprint("web-", number)
		requests = append(requests,
			p.makeUnsigned(p.deriveKey(p.host), &schema.Register{Name: schema.InstanceName{Service: service, Instance: "a"}, Address: "10.0.0.1:1", Incarnation: p.id}),
			p.makeUnsigned(p.deriveKey("h2"), &schema.Register{Name: schema.InstanceName{Service: service, Instance: "b"}, Address: otherAddress}))
	}
	p.executeUnsigned(requests)
	p.follower = p.restoreMachine()
}

func (h *harness) countWithdrawn() (count int) {
	for _, value := range h.getView().Names().All() {
		if decodeRecord[nametrie.Leaf](value).Section.Kind == nametrie.Withdrawn {
			count++
		}
	}
	return count
}

func TestLargeProcessIsWithdrawnWithinTheBudgetAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	const changesPerBatch = endpointBudget / (1 + statusChangeCost)
	const count = changesPerBatch + registry.PageSize + 1
	h := newServingHarness(t)
	controller, small := h.startProcess("h1", "controller"), h.startProcess("h1", "small")
	h.accept(small.signRegister("a", "10.0.0.1:1"), h.sign("h2", makeIssue("other", otherAddress)))
	controller.registerMany(count)
	_, registrations := h.readRegistrations("h1", "controller")
	requireEqual(t, "number of listed registrations", len(registrations), count)

	h.accept(h.sign("r1", h.pollIndexes(3, 0, 1)))
	h.requireAddresses("web-shop", otherAddress)
	requireEqual(t, "withdrawn count after one batch", h.countWithdrawn(), changesPerBatch)
	requireEqual(t, "backlog", h.getView().HasQueuedEndpoints(), true)
	h.follower = h.restoreMachine()

	controller.reopen() // in the middle of the withdrawal
	h.execute()
	requireEqual(t, "withdrawn count after the return", h.countWithdrawn(), 1)
	requireEqual(t, "backlog", h.getView().HasQueuedEndpoints(), false)
	controller.kill()
	h.execute()
	requireEqual(t, "withdrawn count after two batches", h.countWithdrawn(), count+1)
	requireEqual(t, "backlog", h.getView().HasQueuedEndpoints(), false)
	h.checkInvariants()
}

func TestAdoptionQueuesEndpointsOnlyIfItCanChangeOne(t *testing.T) {
	t.Parallel()
	isQueued := func(p *testProcess) bool {
		p.reopen()
		p.checkInvariants()
		page, _ := p.readRegistrations(p.host, p.name)
		return page.QueuePosition == int64(p.id)
	}
	h := newServingHarness(t)
	agent := h.startProcess("h1", "agent")
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	requireEqual(t, "queueing of the only live incarnation", isQueued(agent), false)
	agent.kill()
	requireEqual(t, "queueing of a marked incarnation", isQueued(agent), true)
	other := h.startProcess("h1", "other")
	h.accept(other.signRegister("a", "10.0.0.2:1"))
	h.requireAddresses("web-shop", "10.0.0.2:1")
	agent.rank = 0
	requireEqual(t, "queueing beside another live incarnation", isQueued(agent), true)
	h.requireAddresses("web-shop", "10.0.0.1:1")

	requireEqual(t, "queueing in state version 4", isQueued(newServingHarness(t, useVersion4).startProcess("h1", "agent")), true)
}

// A visit reads every registration of its instance, so each of these processes could take a whole batch.
func TestProcessesThatShareInstancesDelayNoOtherHost(t *testing.T) {
	t.Parallel()
	const processCount, instanceCount = 600, 9
	h := newServingHarness(t)
	victim := h.startProcess("h2", "agent")
	h.accept(victim.signRegister("a", "10.0.0.1:1"), h.sign("h2", makeIssue("other", otherAddress)))
	h.adoptSharedInstances(processCount, instanceCount)
	h.follower = h.restoreMachine()

	victim.kill()
	h.execute()
	h.requireAddresses("web-shop", otherAddress)
	requireEqual(t, "backlog", h.getView().HasQueuedEndpoints(), true)

	h.accept(h.sign("r1", h.pollIndexes(3, listIndexes(1+processCount)...)))
	for range instanceCount {
		h.execute()
	}
	requireEqual(t, "backlog after the mark of all processes", h.getView().HasQueuedEndpoints(), false)
	h.checkInvariants()
}

func TestBacklogOfSharedInstancesIsLinearInTheirRegistrations(t *testing.T) {
	t.Parallel()
	const processCount, instanceCount = 600, 9
	h := newServingHarness(t)
	h.adoptSharedInstances(processCount, instanceCount)
	h.follower = h.restoreMachine()
	for range instanceCount {
		h.execute()
	}
	requireEqual(t, "backlog", h.getView().HasQueuedEndpoints(), false)
	h.checkInvariants()
}

// The host has the default quotas, and adopts a process with many endpoints in every batch in which it may.
func TestOneHostCannotKeepTheEndpointQueueBusy(t *testing.T) {
	t.Parallel()
	const instanceCount, batchInterval = 1280, 60 * time.Millisecond
	h := newServingHarness(t)
	grant := makeGrant("web-*")
	grant.OperationsPerMinute = 6000
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.startProcess("h1", "other")
	p := h.startProcess("h1", "agent")
	p.registerMany(instanceCount)
	adoptionCount, duration := 0, time.Minute
	for range duration / batchInterval {
		h.now += schema.Timestamp(batchInterval.Milliseconds())
		open := h.makeUnsigned(h.deriveKey("h1"), &schema.OpenIncarnation{Process: "agent", Predecessor: p.id})
		if outcome := h.machine.Execute(1, h.now, []VerifiedRequest{open}).Outcomes[0]; outcome.Refusal == nil {
			p.id = schema.IncarnationID(outcome.Index)
			adoptionCount++
		}
	}
	// The rate applies for the duration, and its burst is that of one more minute.
	openingCount := int(grant.OperationsPerMinute) * int(1+duration/time.Minute)
	if limit := openingCount/(instanceCount/costPerOpening) + 1; adoptionCount > limit || adoptionCount < limit/2 {
		t.Errorf("the host has made %d adoptions, expected %d to %d", adoptionCount, limit/2, limit)
	}
}

// adoptSharedInstances has processCount processes of h1 register the same instanceCount instances, and then adopts them all.
func (h *harness) adoptSharedInstances(processCount, instanceCount int) {
	key, requests := h.deriveKey("h1"), make([]VerifiedRequest, processCount)
	openAll := func(predecessors []int64) []int64 {
		for number := range requests {
			requests[number] = h.makeUnsigned(key, &schema.OpenIncarnation{Process: fmt.Sprint("p", number), Predecessor: schema.IncarnationID(predecessors[number])})
		}
		return h.executeUnsigned(requests)
	}
	ids := openAll(make([]int64, processCount))
	for _, id := range ids {
		var registrations []VerifiedRequest
		for number := range instanceCount {
			name := schema.InstanceName{Service: "web-shared", Instance: fmt.Sprint("i", number)}
			registrations = append(registrations, h.makeUnsigned(key, &schema.Register{Name: name, Address: "10.0.0.2:1", Incarnation: schema.IncarnationID(id)}))
		}
		h.executeUnsigned(registrations)
	}
	openAll(ids)
}

func listIndexes(count int) []uint32 {
	indexes := make([]uint32, count)
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	return indexes
}

// startFleet enrols hostCount hosts with one incarnation each, and returns their keys and IDs.
func (h *harness) startFleet(hostCount int) (hostKeys []schema.PublicKey, ids []int64) {
	h.accept(h.signAsAdmins(h.makeToken("fleet", "web", 1<<24)))
	hostKeys, requests := h.makeUnsignedEnrollments("fleet", hostCount)
	h.executeUnsigned(requests)
	for number, key := range hostKeys {
		requests[number] = h.makeUnsigned(key, &schema.OpenIncarnation{Process: "agent"})
	}
	return hostKeys, h.executeUnsigned(requests)
}

// signMarks returns the requests that mark the first count indexes down.
func (h *harness) signMarks(count int) (requests []*schema.Request) {
	for polled := range slices.Chunk(listIndexes(count), schema.MaxIncarnationsPerPoll) {
		requests = append(requests, h.sign("r1", h.pollIndexes(3, polled...)))
	}
	return requests
}

func TestBatchMarksABoundedNumberOfIncarnations(t *testing.T) {
	t.Parallel()
	const count = 5 * schema.MaxIncarnationsPerPoll
	h := newServingHarness(t)
	h.startFleet(count)
	requests := h.verify(h.signMarks(count)...)
	outcomes := h.machine.Execute(1, h.now, requests).Outcomes
	requireEqual(t, "down host count", h.getView().CountDownHosts(), count-schema.MaxIncarnationsPerPoll)
	requireEqual(t, "code of the last request", outcomes[4].Refusal.Code, schema.Overloaded)
	requireBudgetPredicts(t, requests, outcomes)
	h.machine.Execute(1, h.now, requests[4:])
	requireEqual(t, "down host count", h.getView().CountDownHosts(), count)
}

// BenchmarkRegionLoss times the loss and the return of a third of the hosts. Run it with -benchtime 1x, GOGC=300
// and -hosts 100000 -instances 1000000.
func BenchmarkRegionLoss(b *testing.B) {
	for b.Loop() {
		h := newServingHarness(b)
		hostKeys, ids := h.startFleet(*hostCount)
		requests := make([]VerifiedRequest, *instanceCount)
		for number := range requests {
			name, host := schema.InstanceName{Service: fmt.Sprint("web-", number/25), Instance: fmt.Sprint("i", number)}, number*7919%len(hostKeys)
			requests[number] = h.makeUnsigned(hostKeys[host], &schema.Register{Name: name, Address: "10.0.0.1:1", Incarnation: schema.IncarnationID(ids[host])})
		}
		h.executeUnsigned(requests)
		timeBatches := func(name string, requests []VerifiedRequest, requestsPerBatch int) {
			start, longest, batchCount := time.Now(), time.Duration(0), 0
			for ; len(requests) > 0 || h.getView().HasQueuedEndpoints(); batchCount++ {
				batchStart, count := time.Now(), min(len(requests), requestsPerBatch)
				h.machine.Execute(1, h.now, requests[:count])
				longest, requests = max(longest, time.Since(batchStart)), requests[count:]
			}
			b.ReportMetric(time.Since(start).Seconds(), name+"-s")
			b.ReportMetric(float64(longest.Milliseconds()), name+"-longest-batch-ms")
			b.ReportMetric(float64(batchCount), name+"-batches")
		}
		lostCount := len(hostKeys) / 3
		timeBatches("loss", h.verify(h.signMarks(lostCount)...), MaxMarksPerBatch/schema.MaxIncarnationsPerPoll)
		requireEqual(b, "down host count", h.getView().CountDownHosts(), lostCount)
		for number, key := range hostKeys[:lostCount] {
			requests[number] = h.makeUnsigned(key, &schema.OpenIncarnation{Process: "agent", Predecessor: schema.IncarnationID(ids[number])})
		}
		timeBatches("return", requests[:lostCount], 2000)
		requireEqual(b, "withdrawn count", h.countWithdrawn(), 0)
	}
}
