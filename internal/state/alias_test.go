package state

import (
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

func TestAliasNeedsItsOwnGrant(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	signIssue := func(address string, options schema.EndpointOptions) *schema.Request {
		issue := makeIssue("a", address)
		issue.Options = &options
		return h.sign("h1", issue)
	}
	requireNames := func(expected string, endpointCount int) {
		t.Helper()
		leaf, err := x509.ParseCertificate(pki.Assemble(h.last.Outcomes[0].TBS, schema.Signature{}))
		h.requireNoError(err)
		requireEqual(t, "names", strings.ReplaceAll(fmt.Sprint(leaf.Subject.CommonName, leaf.DNSNames), ".example.test", ""), expected)
		requireEqual(t, "endpoint count of the alias", h.getView().Names().Subtree(nametrie.ServicePrefix("@wiki")).Len(), endpointCount)
	}
	setGroup, wiki := &schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}, []string{"wiki"}
	setOperator := &schema.SetOperator{Operator: "team", Key: h.deriveKey("team"), Services: []string{"web-*", "@wiki"}}
	h.refuse(schema.Conflict, "state version 2", h.signAsAdmins(setGroup))
	h.refuse(schema.Conflict, "state version 2", h.signAsAdmins(setOperator))
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")})) // adopts the group of version 1

	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "other", Key: h.deriveKey("other"), Services: []string{"w*"}}))
	h.refuse(schema.Unauthorized, "@wiki", h.sign("other", setGroup))
	h.refuse(schema.Malformed, "reserved", h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("@svc")}))
	h.refuse(schema.Malformed, "DNS label", h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("@w*")}))
	h.accept(h.signAsAdmins(setOperator))
	h.accept(h.sign("team", setGroup))

	h.refuse(schema.Malformed, "twice", signIssue("", schema.EndpointOptions{Aliases: []string{"wiki", "wiki"}}))
	h.refuse(schema.Malformed, "no alias", signIssue("", schema.EndpointOptions{IsAliasSubject: true}))
	h.accept(signIssue("", schema.EndpointOptions{Aliases: wiki, IsAliasSubject: true}))
	requireNames("wiki[wiki web-shop.svc a.web-shop.svc]", 0)
	h.accept(signIssue("10.0.0.1:1", schema.EndpointOptions{Aliases: wiki}))
	requireNames("web-shop.svc[web-shop.svc a.web-shop.svc wiki]", 1)
	h.accept(signIssue("10.0.0.1:1", schema.EndpointOptions{Aliases: wiki, IsUnhealthy: true}))
	requireNames("web-shop.svc[web-shop.svc a.web-shop.svc wiki]", 0)

	h.accept(h.signAsAdmins(setGroup))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("*")}))
	h.refuse(schema.Unauthorized, "not granted @wiki", signIssue("", schema.EndpointOptions{Aliases: wiki}))
}

func TestRenewalWithoutAnAddressKeepsNoEndpointOutsideTheGrant(t *testing.T) {
	t.Parallel()
	otherNetwork := makeGrant("web-*", "@wiki")
	otherNetwork.Networks = []string{"192.168.0.0/16"}
	for _, narrowed := range []schema.Grant{makeGrant("web-*"), otherNetwork} {
		h := newServingHarness(t)
		h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
		h.accept(h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:1", Options: &schema.EndpointOptions{Aliases: []string{"wiki"}}}))
		h.accept(h.sign("h1", makeIssue("a", "")))
		h.requireAddresses("web-shop", "10.0.0.1:1")
		h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: narrowed}))
		h.accept(h.sign("h1", makeIssue("a", "")))
		requireEqual(t, "endpoint count of the alias", h.getView().Names().Subtree(nametrie.ServicePrefix("@wiki")).Len(), 0)
		h.requireAddresses("web-shop")
	}
}

func (p *testProcess) signAliased(service, instance string, aliases ...string) *schema.Request {
	return p.signEndpoint(schema.InstanceName{Service: service, Instance: instance}, "10.0.0.1:1", &schema.EndpointOptions{Aliases: aliases})
}

func TestAliasOmitsDownHostsUnlessNoneWouldRemain(t *testing.T) {
	runUnderBothMarks(t, testAliasOmitsDownHostsUnlessNoneWouldRemain)
}

func testAliasOmitsDownHostsUnlessNoneWouldRemain(t *testing.T, h *harness) {
	requireServices := func(expected string) {
		t.Helper()
		var services []string
		for _, value := range h.getView().Names().Subtree(nametrie.ServicePrefix("@wiki")).All() {
			services = append(services, decodeRecord[nametrie.Leaf](value).Service)
		}
		slices.Sort(services)
		requireEqual(t, "services of the alias", fmt.Sprint(services), expected)
	}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
	blue, green := h.startAgent("h1"), h.startAgent("h2")
	h.accept(blue.signAliased("web-blue", "a", "wiki"), green.signAliased("web-green", "a", "wiki"))
	blue.kill()
	requireServices("[web-green]")
	h.requireAddresses("web-blue", "10.0.0.1:1")
	green.kill()
	requireServices("[web-blue web-green]")
	blue.reopen()
	requireServices("[web-blue]")
}

func TestSharedAliasesMatchTheirModel(t *testing.T) {
	runUnderBothMarks(t, testSharedAliasesMatchTheirModel)
}

func testSharedAliasesMatchTheirModel(t *testing.T, h *harness) {
	random := rand.New(rand.NewPCG(1, 3))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki", "@blog")}))
	agents := []*testProcess{h.startAgent("h1"), h.startAgent("h2")}
	for range 300 {
		agent := agents[random.IntN(2)]
		host := agent.host
		name := schema.InstanceName{Service: fmt.Sprint("web-", random.IntN(2)), Instance: host}
		switch random.IntN(6) {
		case 0:
			h.execute(agent.signMark())
		case 1:
			h.execute(h.sign(host, &schema.Release{Name: name}))
		case 2:
			h.follower = h.restoreMachine()
			agent.reopen()
		default:
			aliases := [][]string{nil, {"wiki"}, {"blog"}, {"wiki", "blog"}, {"blog", "wiki"}}[random.IntN(5)]
			agent.reopenIfDown()
			h.accept(agent.signAliased(name.Service, name.Instance, aliases...))
		}
	}
	h.requireModelAgrees()
}
