package state

import (
	"testing"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

const relayAddress = "10.0.0.1:7750"

func (h *harness) signWebGrant(services ...string) *schema.Request {
	return h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant(services...)})
}

func (h *harness) makeRelayRegistration(hostName string) *schema.Register {
	record, _ := loadHost(h.getView().records, hostName)
	return &schema.Register{Name: record.getRelayName(), Address: relayAddress}
}

func (h *harness) requireRelay(hostName string, expected bool) {
	h.Helper()
	_, found := h.getView().FindRelay(h.deriveKey(hostName))
	requireEqual(h, hostName+" is a relay", found, expected)
}

func TestOnlyALiteralGrantMakesARelay(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	register := h.makeRelayRegistration("h1")
	h.accept(h.signWebGrant("*"))
	h.refuse(schema.Unauthorized, "no pattern covers", h.sign("h1", register))
	h.refuse(schema.Unauthorized, "no pattern covers", h.sign("h2", &schema.Deregister{Name: register.Name}))
	h.refuse(schema.Malformed, "pattern", h.signWebGrant("_*"))
	h.requireRelay("h1", false)

	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "team", Key: h.deriveKey("team"), Services: []string{"web-*"}}))
	h.refuse(schema.Unauthorized, "outside the operator's scope", h.sign("team", &schema.SetGroup{Group: "own", Grant: makeGrant(schema.RelayGrant)}))

	h.accept(h.signWebGrant(schema.RelayGrant))
	h.accept(h.sign("h1", register))
	h.requireAddresses(register.Name.Service, relayAddress)
	h.requireRelay("h1", true)
	h.requireRelay("team", false)
}

func TestRelayHoldsOneEndpointAndNoCertificate(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signWebGrant(schema.RelayGrant, "*"))
	name := h.makeRelayRegistration("h1").Name
	remoteName := schema.InstanceName{Service: nametrie.GetRelayService("remote"), Instance: "h1"}
	h.refuse(schema.Unauthorized, "relay name is", h.sign("h1", h.makeRelayRegistration("h2")))
	h.refuse(schema.Unauthorized, "relay name is", h.sign("h1", &schema.Register{Name: remoteName, Address: relayAddress}))
	h.refuse(schema.Unauthorized, "relay name is", h.sign("h2", &schema.Deregister{Name: name}))
	h.refuse(schema.Unauthorized, "not granted address", h.sign("h1", &schema.Register{Name: name, Address: "192.0.2.1:7750"}))
	h.refuse(schema.Malformed, "not a DNS label", h.sign("h1", &schema.Issue{Name: name, PublicKeyInfo: testLeafKey}))
}

func TestRelayEndsWithItsGrant(t *testing.T) {
	t.Parallel()
	for name, operation := range map[string]schema.Operation{
		"narrower grant": &schema.SetGroup{Group: "web", Grant: makeGrant("*")},
		"deleted group":  &schema.DeleteGroup{Group: "web"},
		"revoked host":   &schema.RevokeHost{Host: "h1"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			register := h.makeRelayRegistration("h1")
			h.accept(h.signWebGrant(schema.RelayGrant))
			h.accept(h.sign("h1", register))
			h.accept(h.signWebGrant(schema.RelayGrant, "web-*"))
			h.requireAddresses(register.Name.Service, relayAddress)
			h.machine = h.restoreMachine()
			h.accept(h.signAsAdmins(operation))
			h.requireAddresses(register.Name.Service)
			h.requireRelay("h1", false)
			h.accept(h.signWebGrant(schema.RelayGrant))
			h.requireRelay("h1", name == "narrower grant")
		})
	}
}

func TestVersion1HasNoRelays(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.refuse(schema.Conflict, "state version 2", h.signWebGrant(schema.RelayGrant))
	h.accept(h.signWebGrant("*"))
	h.refuse(schema.Unauthorized, "no pattern covers", h.sign("h1", h.makeRelayRegistration("h1")))
}
