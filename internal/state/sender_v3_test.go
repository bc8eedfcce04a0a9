package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

const firstProgram, secondProgram schema.SenderID = 1, 2

func (h *harness) signAsSender(id schema.SenderID, instance, address string) *schema.Request {
	return h.sign("h1", &schema.Register{Name: makeName(instance), Address: address, Options: &schema.EndpointOptions{Sender: id, IsMonitored: true}})
}

func (h *harness) markSenderDown(id schema.SenderID) {
	h.Helper()
	h.markDown(schema.FormatSenderName("h1", id))
}

func TestSendersOfOneHostAreMarkedSeparately(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.advanceAge(time.Second)
	h.accept(h.signAsSender(0, "a", "10.0.0.1:1"), h.signAsSender(firstProgram, "b", "10.0.0.1:2"), h.signAsSender(secondProgram, "c", "10.0.0.1:3"))
	withheld := h.sign("h1", &schema.MarkSenderUp{Sender: firstProgram})
	votes := h.collectVotes(3, "h1", schema.FormatSenderName("h1", firstProgram), schema.FormatSenderName("h1", secondProgram))
	h.accept(h.signAsSender(secondProgram, "c", "10.0.0.1:3")) // It outdates only the votes against its own sender.
	h.accept(h.sign("r1", votes))
	h.refuse(schema.Superseded, "sequence", withheld)
	h.accept(h.signAsSender(secondProgram, "c", "10.0.0.1:3"))
	h.requireAddresses("web-shop", "10.0.0.1:3")
	h.accept(h.sign("h1", &schema.MarkSenderUp{Sender: firstProgram}))
	h.requireAddresses("web-shop", "10.0.0.1:2", "10.0.0.1:3")
	h.markSenderDown(secondProgram)
	h.accept(h.signAsSender(firstProgram, "c", "10.0.0.1:4"))
	requireEqual(t, "number of marks", h.getView().CountDownHosts(), 1)
	h.markSenderDown(firstProgram)
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	requireEqual(t, "number of marks", h.getView().CountDownHosts(), 0)
	h.requireModelAgrees()
}

// newStandbyHarness registers one endpoint as each of ids, and another of the same service on another host.
func newStandbyHarness(t *testing.T, ids ...schema.SenderID) *harness {
	h := newServingHarness(t, useVersion3, func(parameters *schema.Parameters) { parameters.CertificateLifetime = 2 * time.Minute })
	h.accept(h.signMonitored("h2", "b", "10.0.0.9:1"))
	for _, id := range ids {
		h.accept(h.signAsSender(id, "a", "10.0.0.1:1"))
	}
	return h
}

func TestStandbyKeepsTheEndpointOfItsPredecessor(t *testing.T) {
	t.Parallel()
	h := newStandbyHarness(t, firstProgram, secondProgram, firstProgram)
	h.markSenderDown(firstProgram)
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.9:1")
	h.markSenderDown(secondProgram)
	h.requireAddresses("web-shop", "10.0.0.9:1")
}

func TestPausedProgramKeepsItsEndpoint(t *testing.T) {
	t.Parallel()
	h := newStandbyHarness(t, firstProgram, secondProgram)
	h.markSenderDown(secondProgram)
	h.accept(h.signAsSender(firstProgram, "a", "10.0.0.1:1"))
	h.accept(h.sign("h1", &schema.MarkSenderUp{Sender: secondProgram}))
	h.markSenderDown(firstProgram)
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.9:1")
	h.requireModelAgrees()
}

func TestCrashLoopDisplacesNoRunningProgram(t *testing.T) {
	t.Parallel()
	h := newStandbyHarness(t, firstProgram, secondProgram, 3, 4, 5, 6)
	var silent []string
	for _, id := range []schema.SenderID{firstProgram, 3, 4, 5, 6} {
		silent = append(silent, schema.FormatSenderName("h1", id))
	}
	h.accept(h.sign("r1", h.collectVotes(3, silent...)))
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.9:1")
	h.requireModelAgrees()
}

func TestRenewalDropsAMarkedStandbyAfterItsLease(t *testing.T) {
	t.Parallel()
	h := newStandbyHarness(t, firstProgram, secondProgram)
	h.markSenderDown(firstProgram)
	for _, expected := range []int{1, 0} {
		h.advanceAge(70 * time.Second)
		h.accept(h.signAsSender(secondProgram, "a", "10.0.0.1:1"))
		requireEqual(t, "number of marks", h.getView().CountDownHosts(), expected)
	}
	h.requireModelAgrees()
}

func (h *harness) signWithOptions(options *schema.EndpointOptions) *schema.Request {
	return h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1", Options: options})
}

// The expected result does not depend on the model: one process runs throughout, and all others register its address and end.
func TestEndpointStaysUntilItsLastProcessIsMarked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random, survivor := rand.New(rand.NewPCG(seed, 0)), schema.SenderID(seed%3)
		h, running := newStandbyHarness(t), map[schema.SenderID]bool{}
		register := func(options schema.EndpointOptions) {
			h.accept(h.signWithOptions(&options))
			running[options.Sender] = !options.IsUnhealthy
		}
		for step := range 30 {
			options := schema.EndpointOptions{Sender: (survivor + 1 + schema.SenderID(random.IntN(9))) % 10, IsMonitored: true}
			switch choice := random.IntN(5); {
			case step == 15:
				options.Sender = survivor
			case choice == 0 && step < 29:
				options.IsUnhealthy = true
			case choice == 1:
				options.Ports = []schema.NamedPort{{Name: "admin", Number: 2}}
			case choice == 2:
				h.accept(h.signWithOptions(nil))
			}
			register(options)
		}
		for id := range schema.SenderID(10) {
			if running[id] && id != survivor {
				h.markSenderDown(id)
			}
			h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.9:1")
		}
		h.markSenderDown(survivor)
		h.requireAddresses("web-shop", "10.0.0.9:1")
		h.accept(h.sign("h1", schema.NewMarkUp(survivor)))
		h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.9:1")
		h.requireModelAgrees()
	}
}

func TestProcessThatIsUnhealthyOrHasAnotherAddressIsNoStandby(t *testing.T) {
	t.Parallel()
	for _, id := range []schema.SenderID{0, firstProgram} {
		for address, isUnhealthy := range map[string]bool{"10.0.0.1:1": true, "10.0.0.1:2": false} {
			h := newStandbyHarness(t, id, secondProgram)
			h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: address, Options: &schema.EndpointOptions{Sender: id, IsMonitored: true, IsUnhealthy: isUnhealthy}}))
			h.accept(h.signAsSender(secondProgram, "a", "10.0.0.1:1"))
			h.markSenderDown(secondProgram)
			h.requireAddresses("web-shop", "10.0.0.9:1")
		}
	}
}

func TestHostIsAStandbyOnlyForItsLease(t *testing.T) {
	t.Parallel()
	h := newStandbyHarness(t, 0, firstProgram)
	for range 2 {
		h.advanceAge(70 * time.Second)
		h.accept(h.signAsSender(firstProgram, "a", "10.0.0.1:1"), h.signMonitored("h2", "b", "10.0.0.9:1"))
	}
	h.markSenderDown(firstProgram)
	h.requireAddresses("web-shop", "10.0.0.9:1")
	h.requireModelAgrees()
}

func TestProgramClearsAHostMarkThatNoEndpointFollows(t *testing.T) {
	t.Parallel()
	for _, instance := range []string{"a", "other"} {
		h := newStandbyHarness(t, 0)
		h.markSenderDown(0)
		for _, expected := range []int{1, 1, 0} {
			h.accept(h.signAsSender(firstProgram, instance, "10.0.0.1:1"))
			requireEqual(t, "number of marks", h.getView().CountDownHosts(), expected)
			h.advanceAge(70 * time.Second)
		}
		h.requireModelAgrees()
	}
}

func TestCrashLoopDoesNotExhaustTheSenderLimit(t *testing.T) {
	t.Parallel()
	h, grant := newServingHarness(t, useVersion3, func(parameters *schema.Parameters) { parameters.CertificateLifetime = time.Hour }), makeGrant("web-*")
	grant.OperationsPerMinute = 2 * maxSenders
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	var silent []string
	for id := range schema.SenderID(maxSenders) {
		h.accept(h.signAsSender(id+1, "a", "10.0.0.1:1"))
		silent = append(silent, schema.FormatSenderName("h1", id+1))
	}
	h.refuse(schema.SenderLimit, "1024 processes", h.signAsSender(maxSenders+1, "a", "10.0.0.1:1"))
	h.accept(h.signAsSender(0, "a", "10.0.0.1:1"))
	h.accept(h.signWithOptions(nil))
	h.follower = h.restoreMachine()
	for names := range slices.Chunk(silent, 8) {
		h.markDown(names...)
	}
	for id := range schema.SenderID(40) {
		h.accept(h.signAsSender(maxSenders+1+id, "a", "10.0.0.1:1"))
		h.markSenderDown(maxSenders + 1 + id)
	}
	requireEqual(t, "number of marks", h.getView().CountDownHosts(), maxSenders/freeSendersPerMarkedStandby)
	h.requireModelAgrees()
}

func TestSendersNeedStateVersion3(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.StateVersion = 2 })
	h.accept(h.signAsSender(0, "a", "10.0.0.1:1"))
	h.refuse(schema.Conflict, "state version 3", h.signAsSender(firstProgram, "a", "10.0.0.1:1"))
	h.refuse(schema.Conflict, "state version 3", h.sign("r1", h.collectVotes(3, "h1", strings.Repeat("a", schema.MaxSenderNameLength))))
}

func TestProgramsCannotExcludeTheAgentOfTheirHost(t *testing.T) {
	t.Parallel()
	h, grant := newServingHarness(t, useVersion3), makeGrant("web-*")
	grant.MaxInstances, grant.OperationsPerMinute = 2*maxSenders, 2*maxSenders
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	var requests []*schema.Request
	for id := range schema.SenderID(maxSenders) {
		requests = append(requests, h.signAsSender(id+1, id.String(), "10.0.0.1:1"))
	}
	h.accept(requests...)
	h.refuse(schema.SenderLimit, "1024 processes", h.signAsSender(maxSenders+1, "a", "10.0.0.1:1"))
	h.accept(h.signAsSender(0, "a", "10.0.0.1:1"))
	h.follower = h.restoreMachine()
}

func TestSendersMatchTheirModel(t *testing.T) {
	t.Parallel()
	h, random := newServingHarness(t, useVersion3, func(parameters *schema.Parameters) { parameters.CertificateLifetime = 2 * time.Minute }), rand.New(rand.NewPCG(1, 2))
	ids := []schema.SenderID{0, firstProgram, secondProgram, 3, 4, 5, 6}
	for step := range 1000 {
		id, instance := ids[random.IntN(len(ids))], fmt.Sprint("i", random.IntN(3))
		switch random.IntN(12) {
		case 0, 1, 2:
			h.execute(h.sign("r1", h.collectVotes(3, schema.FormatSenderName("h1", id), schema.FormatSenderName("h1", ids[random.IntN(len(ids))]))))
		case 3:
			h.execute(h.sign("h1", schema.NewMarkUp(id)))
		case 4:
			h.execute(h.sign("h1", []schema.Operation{&schema.Deregister{Name: makeName(instance)}, &schema.Release{Name: makeName(instance)}}[random.IntN(2)]))
			h.follower = h.restoreMachine()
		default:
			if random.IntN(100) == 0 {
				instance = "lapsing"
			}
			options := &schema.EndpointOptions{Sender: id, IsMonitored: random.IntN(8) > 0, IsUnhealthy: step%7 == 0}
			h.execute(h.sign("h1", &schema.Register{Name: makeName(instance), Address: fmt.Sprint("10.0.0.", 1+random.IntN(4)/3, ":1"), Options: options}))
		}
	}
	h.requireModelAgrees()
}

func TestSenderOfAHostWithTheLongestNameIsMarked(t *testing.T) {
	t.Parallel()
	h, name := newStandbyHarness(t), strings.Repeat("h", schema.MaxLabelLength)
	h.accept(h.signEnroll("token", name, name))
	h.accept(h.sign(name, &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1", Options: &schema.EndpointOptions{Sender: firstProgram, IsMonitored: true}}))
	h.markDown(schema.FormatSenderName(name, firstProgram))
	h.requireAddresses("web-shop", "10.0.0.9:1")
	h.requireModelAgrees()
}
