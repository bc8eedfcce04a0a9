package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// signRandomProcessRequest returns a request of a random one of processes, whose incarnation may have ended.
func (h *harness) signRandomProcessRequest(random *rand.Rand, processes []*testProcess) *schema.Request {
	p, instance, address := processes[random.IntN(len(processes))], fmt.Sprint("i", random.IntN(5)), fmt.Sprintf("10.0.0.%d:80", random.IntN(3))
	if current, _ := h.readRegistrations(p.host, p.name); current != nil && random.IntN(10) > 0 {
		p.id = current.ID
	}
	switch choice := random.IntN(100); {
	case choice < 18:
		p.rank = schema.IncarnationID(random.Int64N(2) * random.Int64N(2*h.getView().LogSize()))
		return p.signOpen()
	case choice < 32:
		return h.sign("r1", h.pollIndexes(3, random.Uint32N(6), random.Uint32N(6)))
	case choice < 62:
		options := &schema.EndpointOptions{IsUnhealthy: random.IntN(4) == 0, Aliases: []string{"wiki"}[:random.IntN(2)], Ports: []schema.NamedPort{{Name: "p", Number: 1}}[:random.IntN(2)]}
		return p.signEndpoint(makeName(instance), address, options)
	case choice < 80:
		return p.signIssue(instance, []string{"", address}[random.IntN(2)])
	case choice < 92:
		return p.signDeregister(instance)
	default:
		return p.signRelease(instance)
	}
}

// The model derives every leaf, with indexes and revisions, from the log alone. The follower is restored from snapshots.
func TestRandomProcessesMatchTheIndependentModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		if testing.Short() && seed%5 != 0 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, random := newServingHarness(t), rand.New(rand.NewPCG(seed, 4))
			hostKeys, processes := []string{"h1", "h2", "h3"}, make([]*testProcess, 6)
			for number := range processes {
				processes[number] = &testProcess{harness: h, name: fmt.Sprint("p", number)}
			}
			for step := range 150 {
				h.advanceAge(time.Duration(random.IntN(2)*random.IntN(8000)) * time.Millisecond)
				if step%15 == 0 {
					grant := makeGrant("web-*", "@wiki")
					grant.Networks = []string{fmt.Sprint("10.0.0.0/", 30+random.IntN(2))}
					h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
					h.follower = h.restoreMachine()
				}
				for number, p := range processes {
					p.host = hostKeys[number/4]
				}
				var batch []*schema.Request
				if random.IntN(3) == 0 {
					batch = append(batch, h.signRandomRequest(random, hostKeys))
				}
				for range 1 + random.IntN(5) {
					batch = append(batch, h.signRandomProcessRequest(random, processes))
				}
				random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
				h.execute(batch...)
				h.checkInvariants()
			}
			h.requireModelAgrees()
		})
	}
}

// Marks and adoptions of processes with thousands of registrations exceed a batch's budget, in services that change
// their layouts, while further requests overtake the queue.
func TestBacklogOfEndpointsMatchesTheIndependentModel(t *testing.T) {
	t.Parallel()
	const instanceCount = endpointBudget + 1000
	h, random := newServingHarness(t), rand.New(rand.NewPCG(1, 5))
	grant := makeGrant("web-*", "@wiki")
	grant.MaxInstances, grant.OperationsPerMinute = 2*instanceCount, 1_000_000
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	processes := []*testProcess{h.startProcess("h1", "a"), h.startProcess("h1", "b"), h.startProcess("h1", "c")}
	signRegistration := func(p *testProcess, number int) *schema.Request {
		name := schema.InstanceName{Service: fmt.Sprint("web-", number%(10+number/40)), Instance: fmt.Sprint("i", number)}
		options := &schema.EndpointOptions{IsUnhealthy: number%97 == 0, Aliases: []string{"wiki"}[:number%50/49], Ports: []schema.NamedPort{{Name: "p", Number: 1}}[:number%2]}
		return p.signEndpoint(name, "10.0.0.1:80", options)
	}
	var batch []*schema.Request
	for number := range instanceCount {
		if batch = append(batch, signRegistration(processes[number%7/6], number)); len(batch) == 1024 || number == instanceCount-1 {
			h.accept(batch...)
			batch = nil
		}
	}
	backlogCount := 0
	for step := range 24 {
		switch batch = nil; step % 6 {
		case 0:
			batch = append(batch, h.sign("r1", h.pollIndexes(3, 0, uint32(step/6%2))))
		case 1 + step/6:
			for _, p := range processes {
				batch = append(batch, p.signOpen())
			}
		}
		for range 20 {
			p := processes[random.IntN(len(processes))]
			if current, _ := h.readRegistrations(p.host, p.name); current != nil {
				p.id = current.ID
			}
			batch = append(batch, signRegistration(p, random.IntN(instanceCount)))
		}
		random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
		if h.execute(batch...); h.getView().HasQueuedEndpoints() {
			backlogCount++
		}
	}
	if backlogCount < 8 {
		t.Errorf("%d batches have left a backlog, expected at least 8", backlogCount)
	}
	h.requireModelAgrees()
}
