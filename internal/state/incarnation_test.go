package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// A testProcess is a process of the host whose key has the label host.
type testProcess struct {
	*harness
	host, name string
	// id is that of its latest incarnation, and rank that of its first.
	id, rank schema.IncarnationID
}

// readRegistrations returns what is committed for process, as a host reads it.
func (h *harness) readRegistrations(host, process string) (incarnation *registry.Incarnation, registrations []registry.Registration) {
	h.Helper()
	for first := new(schema.Hash); first != nil; {
		encoded, err := h.getView().ProveRegistrations(h.deriveKey(host), process, *first)
		h.requireNoError(err)
		page, err := registry.CheckPage(h.getView().Seal().StateRoot, h.deriveKey(host), process, *first, encoded)
		h.requireNoError(err)
		incarnation, registrations, first = page.Incarnation, append(registrations, page.Registrations...), page.Next
	}
	return incarnation, registrations
}

// startProcess opens the first incarnation of a process, which adopts that of an earlier one with its name.
func (h *harness) startProcess(host, name string) *testProcess {
	h.Helper()
	p := &testProcess{harness: h, host: host, name: name}
	p.reopen()
	return p
}

// runUnderBothMarks runs test with the host marks of state version 3, and with incarnations.
func runUnderBothMarks(t *testing.T, test func(*testing.T, *harness)) {
	t.Parallel()
	t.Run("version3", func(t *testing.T) { test(t, newServingHarness(t, useVersion3)) })
	t.Run("version4", func(t *testing.T) { test(t, newServingHarness(t)) })
}

// startAgent returns under state version 3 a process without a name, whose endpoints follow the mark of its host.
func (h *harness) startAgent(host string) *testProcess {
	if !h.getView().Rules().HasIncarnations {
		return &testProcess{harness: h, host: host}
	}
	return h.startProcess(host, schema.AgentProcess)
}

func (p *testProcess) signMark() *schema.Request {
	if p.name == "" {
		return p.sign("r1", p.collectVotes(3, p.host))
	}
	return p.sign("r1", p.collectOwnVotes(3))
}

func (p *testProcess) signOpen() *schema.Request {
	o := &schema.OpenIncarnation{Process: p.name, Rank: p.rank}
	if predecessor, _ := p.readRegistrations(p.host, p.name); predecessor != nil {
		o.Predecessor = predecessor.ID
	}
	return p.sign(p.host, o)
}

func (p *testProcess) reopen() {
	p.Helper()
	if p.name == "" {
		p.execute(p.sign(p.host, &schema.MarkHostUp{}))
	} else if p.id = schema.IncarnationID(p.accept(p.signOpen())); p.rank == 0 {
		p.rank = p.id
	}
}

func (p *testProcess) reopenIfDown() {
	if status, found := p.getStatus(); p.name != "" && (!found || status.IsDown) { // A monitored registration clears the mark of a host.
		p.reopen()
	}
}

func (p *testProcess) signEndpoint(name schema.InstanceName, address string, options *schema.EndpointOptions) *schema.Request {
	if p.name == "" {
		options.IsMonitored = true
	}
	return p.sign(p.host, &schema.Register{Name: name, Address: address, Options: options, Incarnation: p.id})
}

func (p *testProcess) signRegister(instance, address string) *schema.Request {
	return p.signEndpoint(makeName(instance), address, nil)
}

func (p *testProcess) signIssue(instance, address string) *schema.Request {
	issue := makeIssue(instance, address)
	issue.Incarnation = p.id
	return p.sign(p.host, issue)
}

func (p *testProcess) signDeregister(instance string) *schema.Request {
	return p.sign(p.host, &schema.Deregister{Name: makeName(instance), Incarnation: p.id})
}

func (p *testProcess) signRelease(instance string) *schema.Request {
	return p.sign(p.host, &schema.Release{Name: makeName(instance), Incarnation: p.id})
}

// getStatus returns the leaf that the process watches.
func (p *testProcess) getStatus() (status nametrie.IncarnationStatus, found bool) {
	endpoint, found := loadRecord[schema.Endpoint](p.getView().Names(), nametrie.Key(nametrie.GetIncarnationName(p.id)))
	if found {
		var err error
		status, err = nametrie.ParseIncarnationStatus(endpoint)
		p.requireNoError(err)
	}
	return status, found
}

// requireRevision requires that the last batch has told the process of an external change, or that it has not.
func (p *testProcess) requireRevision(isExpected bool) {
	p.Helper()
	status, _ := p.getStatus()
	requireEqual(p, "whether the last batch has revised "+p.name, status.Revision == p.last.FirstIndex, isExpected)
}

func (p *testProcess) requireRegistrations(expected ...string) {
	p.Helper()
	_, registrations := p.readRegistrations(p.host, p.name)
	var actual []string
	for _, registration := range registrations {
		actual = append(actual, registration.Name.Instance+"="+registration.Address)
	}
	slices.Sort(actual)
	requireEqual(p, "registrations of "+p.name, fmt.Sprint(actual), fmt.Sprint(expected))
}

// pollIndexes returns the votes of the first voterCount members against indexes.
func (h *harness) pollIndexes(voterCount int, indexes ...uint32) *schema.MarkIncarnationsDown {
	view := h.getView()
	o := &schema.MarkIncarnationsDown{Poll: schema.IncarnationPoll{Epoch: view.Membership().Epoch, LogSize: view.LogSize()}}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
		o.Poll.Indexes.Append(index)
	}
	for _, member := range view.Membership().Members[:voterCount] {
		vote := schema.SilenceVote{Member: member.ID, Age: view.Seal().Age, Bitmap: bytes.Repeat([]byte{0xff}, (len(indexes)+7)/8)}
		vote.Signature = schema.Sign(h.keys[member.SigningKey], vote.Message(h.hash, o.Poll.Digest()))
		o.Votes = append(o.Votes, vote)
	}
	return o
}

func (p *testProcess) collectOwnVotes(voterCount int) *schema.MarkIncarnationsDown {
	status, _ := p.getStatus()
	return p.pollIndexes(voterCount, status.Index)
}

// kill has the process marked down.
func (p *testProcess) kill() {
	p.Helper()
	p.accept(p.signMark())
}

const otherAddress = "10.0.0.9:1"

// newProcessHarness returns the agent of h1. The service web-shop also has otherAddress, so it drops endpoints that are down.
func newProcessHarness(t *testing.T) (*harness, *testProcess) {
	h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.CertificateLifetime = 2 * time.Minute })
	h.accept(h.sign("h2", &schema.Register{Name: makeName("other"), Address: otherAddress}))
	t.Cleanup(func() {
		if !t.Failed() {
			h.requireModelAgrees()
		}
	})
	return h, h.startProcess("h1", "agent")
}

func (h *harness) countRecordsOfKinds(kinds ...recordKind) (count int) {
	for _, kind := range kinds {
		count += h.getView().records.Subtree(kind.prefix()).Len()
	}
	return count
}

func TestRestartAdoptsInOneEntryAndWithdrawsNothing(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signIssue("a", "10.0.0.1:1"), agent.signIssue("b", ""))
	agent.requireRevision(false)
	withheld := agent.signDeregister("a")
	successor := h.startProcess("h1", "agent")
	h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
	successor.requireRegistrations("a=10.0.0.1:1", "b=")
	_, found := agent.getStatus()
	requireEqual(t, "presence of the predecessor's leaf", found, false)
	h.refuse(schema.IncarnationEnded, "adopted", withheld)
	successor.kill()
	h.requireAddresses("web-shop", otherAddress)
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 1)
	successor.reopen()
	h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 0)
}

func TestAdoptionSucceedsOnceAndOnlyAfterSeeingTheMark(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	beforeMark := agent.signOpen()
	agent.kill()
	h.refuse(schema.Superseded, "sequence number", beforeMark)
	withheld := agent.signOpen()
	agent.reopen()
	h.refuse(schema.Superseded, "the request succeeds", withheld)
	h.refuse(schema.Superseded, "the request succeeds 0", h.sign("h1", &schema.OpenIncarnation{Process: "agent"}))
	h.refuse(schema.Superseded, "has incarnation 0", h.sign("h2", &schema.OpenIncarnation{Process: "agent", Predecessor: agent.id}))
	h.refuse(schema.IncarnationEnded, "host h2 has no", h.sign("h2", &schema.Register{Name: makeName("b"), Address: "10.0.0.2:1", Incarnation: agent.id}))
	h.refuse(schema.Malformed, "process name", h.sign("h1", &schema.OpenIncarnation{}))
}

func TestMarkedProcessWithdrawsWhatIsStaleBeforeItReturns(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signRegister("a", "10.0.0.1:1"), agent.signRegister("b", "10.0.0.1:2"), agent.signRegister("c", "10.0.0.1:3"))
	agent.kill()
	h.refuse(schema.IncarnationEnded, "marked down", agent.signRegister("new", "10.0.0.1:4"))
	h.refuse(schema.IncarnationEnded, "marked down", agent.signIssue("a", "10.0.0.1:1"))
	h.accept(agent.signRegister("a", "10.0.0.1:5"), agent.signDeregister("b"), agent.signRelease("c"))
	h.requireAddresses("web-shop", otherAddress)
	agent.reopen()
	h.requireAddresses("web-shop", "10.0.0.1:5", otherAddress)
}

func TestAgentDoesNotKeepTheEndpointOfADeadProgram(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	program := h.startProcess("h1", "program")
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	h.accept(program.signRegister("a", "10.0.0.1:1"))
	h.accept(agent.signRelease("a"))
	h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
	program.kill()
	h.requireAddresses("web-shop", otherAddress)
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 0)
}

func TestReplacedAddressReturnsWhenItsReplacementEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testProcess){
		"mark":       (*testProcess).kill,
		"deregister": func(p *testProcess) { p.accept(p.signDeregister("a")) },
		"release":    func(p *testProcess) { p.accept(p.signRelease("a")) },
		"unhealthy": func(p *testProcess) {
			p.accept(p.signEndpoint(makeName("a"), "10.0.0.1:2", &schema.EndpointOptions{IsUnhealthy: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, first := newProcessHarness(t)
			second := h.startProcess("h1", "second")
			h.accept(second.signRegister("a", "10.0.0.1:2"))
			h.accept(first.signIssue("a", "10.0.0.1:1"))
			h.requireAddresses("web-shop", "10.0.0.1:2", otherAddress)
			end(second)
			h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
			first.requireRevision(false)
		})
	}
}

// A clone sends what a rebooted host would, so it takes over. The original must get its name back when the clone dies.
func TestOriginalResolvesAgainAfterItsCloneDies(t *testing.T) {
	t.Parallel()
	h, original := newProcessHarness(t)
	h.accept(original.signRegister("a", "10.0.0.1:1"))
	clone := h.startProcess("h1", "agent")
	h.accept(clone.signRegister("a", "10.0.0.2:1"), clone.signRegister("b", "10.0.0.2:2"))
	original.name = "displaced"
	original.reopen()
	h.accept(original.signRegister("a", "10.0.0.1:1"))
	h.requireAddresses("web-shop", "10.0.0.2:1", "10.0.0.2:2", otherAddress)
	clone.kill()
	h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
	clone.requireRegistrations("b=10.0.0.2:2")
	clone.requireRevision(true)
}

func TestCommandReplacesAnEndpointUntilItsProcessRestoresIt(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	for _, command := range []func() *schema.Request{
		func() *schema.Request { return h.sign("h1", makeIssue("a", "10.0.0.1:2")) },
		func() *schema.Request { return h.sign("h1", &schema.Deregister{Name: makeName("a")}) },
		func() *schema.Request { return h.signAsAdmins(&schema.Deregister{Name: makeName("a")}) },
		func() *schema.Request {
			return h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1"})
		},
	} {
		h.accept(agent.signRegister("a", "10.0.0.1:1"))
		h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
		request := command()
		h.accept(request)
		agent.requireRevision(true)
		if _, isDeregister := request.Operation.(*schema.Deregister); isDeregister {
			agent.requireRegistrations("a=")
		} else {
			agent.requireRegistrations()
		}
	}
	h.accept(agent.signIssue("a", ""))
	agent.kill()
	h.requireAddresses("web-shop", "10.0.0.1:1", otherAddress)
}

func TestProcessDoesNotRemoveACommandsEndpointThatHasReplacedItsOwn(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:2"}))
	h.accept(agent.signDeregister("a"))
	h.accept(agent.signRelease("a"))
	h.requireAddresses("web-shop", "10.0.0.1:2", otherAddress)
	h.accept(agent.signIssue("a", ""))
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("a"), Incarnation: agent.id, KeepsInstance: true}))
	h.requireAddresses("web-shop", otherAddress)
}

func TestReleaseOfARegistrationWithoutAnAddressKeepsACommandsEndpoint(t *testing.T) {
	t.Parallel()
	for version, expectedAddresses := range map[uint16][]string{4: {otherAddress}, 5: {"10.0.0.1:1", otherAddress}} {
		h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.StateVersion = version })
		agent := h.startProcess("h1", "agent")
		h.accept(agent.signIssue("a", ""), h.sign("h2", &schema.Register{Name: makeName("other"), Address: otherAddress}))
		h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1"}))
		h.accept(agent.signRelease("a"))
		h.requireAddresses("web-shop", expectedAddresses...)
		h.requireModelAgrees()
	}
}

func TestDeregisterOfARegistrationWithoutAnAddressKeepsACommandsEndpoint(t *testing.T) {
	t.Parallel()
	for version, expectedAddresses := range map[uint16][]string{4: nil, 5: {"10.0.0.1:1"}} {
		h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.StateVersion = version })
		agent := h.startProcess("h1", "agent")
		h.accept(agent.signIssue("a", ""))
		h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1"}))
		h.accept(agent.signDeregister("a"))
		h.requireAddresses("web-shop", expectedAddresses...)
		h.requireModelAgrees()
	}
}

func TestProcessThatKeepsAnInstanceRemovesACommandsEndpoint(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	program := h.startProcess("h1", "program")
	h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1"}), program.signRegister("b", "10.0.0.1:2"))
	for _, instance := range []string{"a", "b"} {
		h.accept(h.sign("h1", &schema.Deregister{Name: makeName(instance), Incarnation: agent.id, KeepsInstance: true}))
	}
	h.requireAddresses("web-shop", "10.0.0.1:2", otherAddress)
	h.requireModelAgrees()
}

// The agent finds in its listing an instance that has left its configuration across the raise, and releases it.
func TestAgentAdoptsTheEndpointsOfVersion3(t *testing.T) {
	t.Parallel()
	for _, isMarked := range []bool{false, true} {
		h := newServingHarness(t, useVersion3)
		h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"), h.signMonitored("h1", "removed", "10.0.0.1:2"), h.signMonitored("h2", "other", otherAddress))
		h.accept(h.signAsSender(firstProgram, "program", "10.0.0.1:3"), h.sign("h1", &schema.Register{Name: makeName("command"), Address: "10.0.0.1:4"}))
		members := []string{"10.0.0.1:1", "10.0.0.1:2", "10.0.0.1:3", "10.0.0.1:4", otherAddress}
		if isMarked {
			h.markDown("h1")
			members = members[2:]
		}
		parameters := *h.getView().Parameters()
		parameters.StateVersion = 4
		h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
		h.startProcess("h1", "program").requireRegistrations()
		agent := h.startProcess("h1", schema.AgentProcess)
		h.requireAddresses("web-shop", members...)
		_, registrations := h.readRegistrations("h1", schema.AgentProcess)
		requireEqual(t, "count of adopted endpoints", len(registrations), 2)
		h.requireModelAgrees()
		h.accept(agent.signRelease("removed"), agent.signRegister("a", "10.0.0.1:1"))
		_, isHeld := h.getView().FindInstance(makeName("removed"))
		requireEqual(t, "lease of the removed instance", isHeld, false)
		h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.1:3", "10.0.0.1:4", otherAddress)
		h.requireModelAgrees()
	}
}

func TestRegistrationLapsesWhileAnotherAuthorRenewsTheLease(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	h.advanceAge(time.Minute)
	h.accept(h.sign("h1", makeIssue("a", "")))
	h.follower = h.restoreMachine()
	h.advanceAge(time.Minute + time.Second)
	h.requireAddresses("web-shop")
	agent.requireRegistrations()
	_, isHeld := h.getView().FindInstance(makeName("a"))
	requireEqual(t, "lease", isHeld, true)
}

func TestRenewalDropsARegisteredAddressThatIsNoLongerGranted(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	grant := makeGrant("web-*")
	grant.Networks = []string{"10.0.0.8/29"}
	h.accept(agent.signRegister("a", "10.0.0.1:1"), h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.accept(agent.signIssue("a", ""))
	h.requireAddresses("web-shop", otherAddress)
	agent.requireRevision(true)
}

func TestEndedIncarnationsLeaveTheState(t *testing.T) {
	t.Parallel()
	kinds := []recordKind{kindIncarnation, kindProcess, kindRegistration, kindIncarnationID, kindQueuedUpdate}
	for name, end := range map[string]func(*testProcess){
		"lapse":      func(p *testProcess) { p.kill(); p.advanceAge(3 * time.Minute) },
		"release":    func(p *testProcess) { p.kill(); p.accept(p.signAsAdmins(&schema.Release{Name: makeName("a")})) },
		"no lease":   func(p *testProcess) { p.accept(p.signRelease("a")); p.kill() },
		"revocation": func(p *testProcess) { p.accept(p.signAsAdmins(&schema.RevokeHost{Host: "h1"})) },
		"move":       func(p *testProcess) { p.kill(); p.accept(p.sign("h2", makeIssue("a", ""))) },
	} {
		t.Run(name, func(t *testing.T) {
			h, agent := newProcessHarness(t)
			for round := range 5 { // a crash loop
				h.accept(agent.signRegister("a", "10.0.0.1:1"))
				agent.kill()
				agent = h.startProcess("h1", fmt.Sprint("program-", round))
			}
			h.accept(agent.signRegister("a", "10.0.0.1:1"))
			requireEqual(t, "number of incarnations", h.countRecordsOfKinds(kindIncarnation), 1)
			end(agent)
			requireEqual(t, "number of records", h.countRecordsOfKinds(kinds...), 0)
			h.requireAddresses(nametrie.IncarnationService)
			status, _ := h.startProcess("h2", "next").getStatus()
			requireEqual(t, "index of the next incarnation", status.Index, 0)
		})
	}
}

func TestIncarnationsFollowTheHostKey(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	before := h.getView()
	h.accept(h.sign("h1", &schema.RotateHostKey{NewKey: h.deriveKey("h1-next")}, "h1-next"))
	agent.requireRegistrations()
	agent.host = "h1-next"
	agent.requireRegistrations("a=10.0.0.1:1")
	requireEqual(t, "changes", fmt.Sprint(h.getView().ListIncarnationChanges(before)), fmt.Sprint([]IncarnationChange{{0, agent.id, h.deriveKey("h1-next"), agent.name, 0}}))
	h.accept(agent.signRelease("a"))
	before = h.getView()
	agent.kill()
	requireEqual(t, "changes", fmt.Sprint(h.getView().ListIncarnationChanges(before)), fmt.Sprint([]IncarnationChange{{}}))
}

func TestHostAtTheLimitOfProcessesIsRefusedUntilOneIsMarked(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	var requests []*schema.Request
	for number := range MaxLiveIncarnations - 1 {
		requests = append(requests, h.sign("h1", &schema.OpenIncarnation{Process: fmt.Sprint("program-", number)}))
	}
	h.accept(requests...)
	further := h.sign("h1", &schema.OpenIncarnation{Process: "further"})
	if retryAfter := h.refuse(schema.QuotaExceeded, "1024 running processes", further); retryAfter == 0 {
		t.Error("the refusal has no RetryAfter")
	}
	agent.reopen()
	agent.kill()
	h.accept(further)
}

func TestHostKeepsABoundedNumberOfRegistrations(t *testing.T) {
	t.Parallel()
	const processCount, instanceCount = 20, minAllowance / (20 - unchargedCertificates)
	h, grant := newServingHarness(t), makeGrant("web-*")
	grant.MaxInstances = instanceCount
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	for number := range processCount {
		p, requests := h.startProcess("h1", fmt.Sprint("program-", number)), []*schema.Request{}
		for instance := range instanceCount {
			requests = append(requests, p.signRegister(fmt.Sprint("i", instance), "10.0.0.1:1"))
		}
		h.accept(requests...)
	}
	further := h.startProcess("h1", "further")
	h.refuse(schema.QuotaExceeded, "registrations", further.signRegister("i0", "10.0.0.1:1"))
	h.accept(h.sign("h1", &schema.Release{Name: makeName("i0")}))
	h.accept(further.signRegister("i0", "10.0.0.1:1"))
}

func TestOpeningHasARateLimitOfItsOwn(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	grant := makeGrant("web-*")
	grant.OperationsPerMinute = 2
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.advanceAge(time.Second)
	h.accept(agent.signRegister("a", "10.0.0.1:1"), agent.signRegister("b", "10.0.0.1:2"))
	h.refuse(schema.Overloaded, "operations per minute", agent.signRegister("c", "10.0.0.1:3"))
	agent.reopen()
	agent.reopen()
	h.refuse(schema.QuotaExceeded, "processes per minute", agent.signOpen())
}

func TestIndexesOfADatacenterFormFewRuns(t *testing.T) {
	t.Parallel()
	h, _ := newProcessHarness(t)
	h.accept(h.sign("token", &schema.Enroll{Host: "h3", Datacenter: "east", HostKey: h.deriveKey("h3")}, "h3"))
	var requests []*schema.Request
	for number := range 3 * indexesPerBlock {
		open := &schema.OpenIncarnation{Process: fmt.Sprint("program-", number)}
		requests = append(requests, h.sign("h2", open), h.sign("h3", open))
	}
	h.accept(requests...)
	var east schema.IndexSet
	for _, change := range h.getView().ListIncarnationChanges(nil) {
		if change.HostKey == h.deriveKey("h3") {
			east.Append(change.Index)
		}
	}
	requireEqual(t, "indexes of datacenter east", fmt.Sprint(east), "[{64 64} {192 64} {320 64}]")
}

func TestMarkingAnIncarnationNeedsAQuorumOfCurrentVotes(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	refuseEdited := func(code schema.RefusalCode, reason string, edit func(*schema.MarkIncarnationsDown)) {
		t.Helper()
		o := agent.collectOwnVotes(3)
		edit(o)
		h.refuse(code, reason, h.sign("r1", o))
	}
	h.refuse(schema.Superseded, "quorum", h.sign("r1", agent.collectOwnVotes(2)))
	h.refuse(schema.Superseded, "no live incarnation", h.sign("r1", h.pollIndexes(4, 1, 1<<31)))
	h.refuse(schema.Unauthorized, "a member", h.sign("h2", agent.collectOwnVotes(3)))
	refuseEdited(schema.Unauthorized, "out of order", func(o *schema.MarkIncarnationsDown) { o.Votes[2] = o.Votes[1] })
	refuseEdited(schema.Unauthorized, "not signed", func(o *schema.MarkIncarnationsDown) { o.Votes[2] = h.pollIndexes(3, 0, 1).Votes[2] })
	refuseEdited(schema.Unauthorized, "not signed", func(o *schema.MarkIncarnationsDown) { o.Poll.LogSize++ })
	refuseEdited(schema.Unauthorized, "not signed", func(o *schema.MarkIncarnationsDown) { o.Votes[0].Age += time.Second })
	refuseEdited(schema.Superseded, "quorum", func(*schema.MarkIncarnationsDown) { h.advanceAge(SilenceVoteValidity) })
	refuseEdited(schema.Superseded, "quorum", func(*schema.MarkIncarnationsDown) { agent.reopen() })
	refuseEdited(schema.Superseded, "quorum", func(*schema.MarkIncarnationsDown) { agent.kill(); agent = h.startProcess("h2", "same-index") })
	other := newServingHarness(t) // the model of newProcessHarness has no key rotations
	votes := other.startProcess("h1", "agent").collectOwnVotes(3)
	other.accept(other.signRotation("r4", "r4-next"))
	other.refuse(schema.Superseded, "epoch", other.sign("r1", votes))
}

func (h *harness) requireHostProcesses(expected string) {
	h.Helper()
	hosts, err := h.newReader(h.getView).ListHosts()
	h.requireNoError(err)
	slices.SortFunc(hosts, func(a, b HostListing) int { return strings.Compare(a.Name, b.Name) })
	var fields []any
	for _, listing := range hosts {
		fields = append(fields, listing.Name, listing.ProcessCount, listing.IsDown)
	}
	requireEqual(h, "listed processes", fmt.Sprint(fields), expected)
}

func TestInstanceMovesOnceEveryProcessOfItsHolderIsDown(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	program, taker := h.startProcess("h1", "program"), h.startProcess("h2", "agent")
	certificate := h.accept(agent.signIssue("db-0", "10.0.0.1:1"))
	byCommand := h.accept(h.sign("h1", makeIssue("db-1", "")))
	h.advanceAge(10 * time.Second)
	const refusal = "belongs to host h1 for another 1m50s unless that renews it, or until the cluster has marked every process of that host down: " +
		"an operator can free it now with `septet instance release web-shop --instance db-0`"
	agent.kill()
	h.refuse(schema.Conflict, refusal, taker.signIssue("db-0", "10.0.0.2:1"))
	program.kill()
	h.requireHostProcesses("[h1 0 true h2 1 false]")
	h.refuse(schema.Conflict, "belongs to host h1", taker.signRelease("db-0"))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "mail", Grant: makeGrant("mail")}), h.signAsAdmins(h.makeToken("mail-token", "mail", 1)))
	h.accept(h.signEnroll("mail-token", "h3", "h3"))
	h.refuse(schema.Unauthorized, "", h.sign("h3", makeIssue("db-0", "")))
	h.requireRevoked()

	h.accept(taker.signIssue("db-0", "10.0.0.2:1"), h.sign("h2", makeIssue("db-1", "")))
	h.requireAddresses("web-shop", "10.0.0.2:1", otherAddress)
	h.requireRevoked(certificate, byCommand)
	agent.reopen()
	agent.requireRegistrations()
	h.refuse(schema.Conflict, "belongs to host h2", agent.signIssue("db-0", "10.0.0.1:1"))
	h.checkInvariants()
}

func TestInstanceOfAHostThatHasRunSinceItsMarkDoesNotMove(t *testing.T) {
	t.Parallel()
	h, program := newProcessHarness(t)
	h.refuse(schema.Conflict, "belongs to host h2", program.signIssue("other", "")) // h2 has never had a process
	program.kill()
	h.accept(h.sign("h1", makeIssue("cron", "")))
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 0)
	h.refuse(schema.Conflict, "belongs to host h1", h.sign("h2", makeIssue("cron", "")))
}

func TestIncarnationsNeedStateVersion4AndReplaceSenders(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	for _, operation := range []schema.Operation{
		&schema.OpenIncarnation{Process: "agent"}, &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1", Incarnation: 1}, &schema.Release{Name: makeName("a"), Incarnation: 1},
	} {
		h.refuse(schema.Conflict, "state version 4", h.sign("h1", operation))
	}
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"), h.signMonitored("h1", "b", "10.0.0.1:2"), h.signMonitored("h2", "other", otherAddress))
	h.accept(h.signAsSender(firstProgram, "a", "10.0.0.1:1"), h.signAsSender(firstProgram, "c", "10.0.0.1:3"))
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 4
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.1:2", "10.0.0.1:3", otherAddress)
	h.refuse(schema.Conflict, "needs an incarnation", h.signMonitored("h1", "a", "10.0.0.1:1"))

	program := h.startProcess("h1", "program") // An agent would adopt b.
	h.accept(program.signRegister("a", "10.0.0.1:1"))
	h.markDown("h1")
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.1:3", otherAddress)
	program.kill()
	h.refuse(schema.Conflict, "belongs to host h1", h.sign("h2", makeIssue("a", "")))
	h.markSenderDown(firstProgram)
	h.requireAddresses("web-shop", otherAddress)
	h.accept(h.sign("h2", makeIssue("b", "10.0.0.2:2")))
	h.requireAddresses("web-shop", "10.0.0.2:2", otherAddress)
	h.requireModelAgrees()
}

func TestRefusedRequestThatIsWithheldUntilAMarkMovesNothing(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	h.accept(agent.signIssue("db-0", "10.0.0.1:1"))
	withheld := h.sign("h2", makeIssue("db-0", ""))
	h.refuse(schema.Conflict, "belongs to host h1", withheld)
	agent.kill()
	h.refuse(schema.Superseded, "sequence number", withheld)
	h.accept(h.sign("h1", makeIssue("cron", ""))) // only the mark of the registration remains
	h.refuse(schema.Superseded, "sequence number", withheld)
	h.requireRevoked()
	h.accept(h.sign("h2", makeIssue("db-0", "")))
}

func TestVersion3MarksDoNotMakeARunningHostDown(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"), h.signAsSender(firstProgram, "b", "10.0.0.1:2"), h.signAsSender(secondProgram, "c", "10.0.0.1:3"))
	h.markDown("h1")
	h.markSenderDown(firstProgram)
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 4
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	requireEqual(t, "down count after the raise", h.getView().CountDownHosts(), 2)

	agent := h.startProcess("h1", "agent")
	h.accept(agent.signRegister("a", "10.0.0.1:1"))
	h.markSenderDown(secondProgram)
	requireEqual(t, "down count while the agent runs", h.getView().CountDownHosts(), 0)
	agent.kill()
	requireEqual(t, "down count after its mark", h.getView().CountDownHosts(), 1)
	h.accept(h.sign("h1", makeIssue("cron", "")))
	requireEqual(t, "down count after a command", h.getView().CountDownHosts(), 0)
	h.refuse(schema.Conflict, "belongs to host h1", h.sign("h2", makeIssue("cron", "")))
	h.accept(h.sign("h2", makeIssue("b", "")))
	h.requireModelAgrees()
}

func TestIneffectiveRemovalIsChargedForTheRegistrationsThatItReads(t *testing.T) {
	t.Parallel()
	const processCount, requestCount = 600, 200
	for name, signRemoval := range map[string]func(*testProcess, string) *schema.Request{"deregister": (*testProcess).signDeregister, "release": (*testProcess).signRelease} {
		t.Run(name, func(t *testing.T) {
			h, grant := newServingHarness(t), makeGrant("web-*")
			grant.OperationsPerMinute = 60_000
			h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
			var openings, issues []*schema.Request
			for number := range processCount {
				openings = append(openings, h.sign("h1", &schema.OpenIncarnation{Process: fmt.Sprint("program-", number)}))
			}
			firstID := schema.IncarnationID(h.accept(openings...))
			for number := range schema.IncarnationID(processCount) {
				issues = append(issues, (&testProcess{harness: h, host: "h1", id: firstID + number}).signIssue("a", ""))
			}
			h.accept(issues...)
			stranger := h.startProcess("h1", "stranger")
			for range requestCount {
				if refusal := h.execute(signRemoval(stranger, "a"))[0].Refusal; refusal != nil {
					requireEqual(t, "code of the refusal", refusal.Code, schema.Overloaded)
					return
				}
			}
			t.Errorf("%d requests have each read %d registrations, expected a refusal", requestCount, processCount)
		})
	}
}
