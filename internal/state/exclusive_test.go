package state

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func (p *testProcess) signExclusiveIssue(instance, address string) *schema.Request {
	issue := makeIssue(instance, address)
	issue.Incarnation, issue.IsExclusive = p.id, true
	return p.sign(p.host, issue)
}

func TestExclusiveIssueIsRefusedForAnInstanceOfAnotherAuthor(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	agent, program, remote := h.startProcess("h1", "agent"), h.startProcess("h1", "program"), h.startProcess("h2", "agent")
	h.accept(h.sign("h1", &schema.Register{Name: makeName("command"), Address: "10.0.0.1:1"}))
	h.accept(program.signRegister("healthy", "10.0.0.1:2"), program.signIssue("no-address", ""), remote.signIssue("remote", ""))
	h.accept(program.signEndpoint(makeName("unhealthy"), "10.0.0.1:3", &schema.EndpointOptions{IsUnhealthy: true}))
	for _, instance := range []string{"command", "healthy", "no-address", "unhealthy", "remote"} {
		for _, address := range []string{"", "10.0.0.1:9"} {
			h.refuse(schema.Conflict, instance+" belongs to ", agent.signExclusiveIssue(instance, address))
		}
	}
	h.accept(agent.signExclusiveIssue("free", "10.0.0.1:4"))
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.1:2", "10.0.0.1:4")
	h.requireModelAgrees()
}

func TestExclusiveIssueTakesTheInstanceOfADeadProcessOrHost(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	agent, program, remote := h.startProcess("h1", "agent"), h.startProcess("h1", "program"), h.startProcess("h2", "agent")
	h.accept(program.signRegister("local", "10.0.0.1:1"), remote.signRegister("remote", "10.0.0.1:2"))
	h.accept(h.sign("h2", &schema.Register{Name: makeName("command"), Address: "10.0.0.1:5"}))
	program.kill()
	remote.kill()
	h.accept(agent.signExclusiveIssue("local", "10.0.0.1:3"), agent.signExclusiveIssue("remote", "10.0.0.1:4"))
	h.accept(agent.signExclusiveIssue("command", "10.0.0.1:6"))
	h.requireAddresses("web-shop", "10.0.0.1:3", "10.0.0.1:4", "10.0.0.1:6")
	h.requireModelAgrees()
}

func TestExclusiveIssueMayOnlyRepeatARegistrationThatAnotherAuthorShares(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	agent := h.startProcess("h1", "agent")
	h.accept(agent.signExclusiveIssue("a", ""))
	h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1"}))
	successor := h.startProcess("h1", "agent")
	h.accept(successor.signExclusiveIssue("a", ""))
	h.refuse(schema.Conflict, "already has the endpoint 10.0.0.1:1", successor.signExclusiveIssue("a", "10.0.0.1:2"))
	h.accept(successor.signDeregister("a")) // This follows each refused claim with an address.
	h.accept(successor.signRelease("a"))
	h.requireAddresses("web-shop", "10.0.0.1:1")
	h.requireModelAgrees()
}

func TestExclusiveIssueNeedsStateVersion5(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.StateVersion = 4 })
	h.refuse(schema.Conflict, "needs state version 5", h.startProcess("h1", "agent").signExclusiveIssue("a", ""))
}
