package blocking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// ErrEndpointUnsettled reports a CheckEndpoint too soon after a change of address.
var ErrEndpointUnsettled = errors.New("the identity's own request may not resolve yet")

// An EndpointConflictError reports that somebody else has changed the endpoint of an Identity: an
// operator, or another process with the same host key and instance name.
type EndpointConflictError struct {
	// Expected is the Identity's address and Resolved the cluster's. An empty one stands for no endpoint.
	Expected, Resolved string
	// Name is empty if the instance differs as a member of its service. Otherwise it describes the name that does.
	Name string
}

func (e *EndpointConflictError) Error() string {
	return fmt.Sprintf("%s resolved to %s, expected %s", cmp.Or(e.Name, "the instance"), cmp.Or(e.Resolved, "no endpoint"), cmp.Or(e.Expected, "no endpoint"))
}

// CheckEndpoint compares the Identity's address, health, ports and aliases with fresh lookups, and returns an
// *EndpointConflictError if they differ. Any other error means that they cannot be compared now.
// An Identity that never had an address has nothing to compare. The lookup leaves nothing cached.
func (i *Identity) CheckEndpoint(ctx context.Context) error {
	expected := i.getEndpointStatus()
	if !expected.IsManaged {
		return nil
	}
	if !expected.IsSettled {
		return ErrEndpointUnsettled
	}
	ctx, cancel := i.client.bindContext(ctx)
	defer cancel()
	resolver, err := i.client.StartResolver(ctx)
	if err != nil {
		return err
	}
	for _, record := range i.listExpectedRecords(expected.Endpoint) {
		answer, err := resolver.ResolveOnce(ctx, record.query)
		if err != nil {
			return err
		}
		var resolved string
		if index := slices.IndexFunc(answer.Endpoints, func(endpoint schema.Endpoint) bool { return endpoint.InstanceName == i.config.Name }); index >= 0 {
			resolved = answer.Endpoints[index].Address
		}
		switch {
		case i.getEndpointStatus() != expected:
			return ErrEndpointUnsettled
		case resolved != record.address && (resolved != "" || answer.Complete): // The subset of a large alias may omit it.
			return &EndpointConflictError{Expected: record.address, Resolved: resolved, Name: record.name}
		}
	}
	return nil
}

// An expectedRecord is the address that query should give for an Identity, or "" for none.
type expectedRecord struct {
	query         names.Query
	address, name string
}

func (i *Identity) listExpectedRecords(expected *reconcile.Endpoint) []expectedRecord {
	member := names.Query{Service: i.config.Name.Service, Instance: i.config.Name.Instance}
	if expected == nil {
		return []expectedRecord{{query: member}}
	}
	if expected.Options.IsUnhealthy {
		withdrawn := member
		withdrawn.Withdrawn = true
		return []expectedRecord{{query: member}, {withdrawn, expected.Address, "the unhealthy instance's own name"}}
	}
	records := []expectedRecord{{query: member, address: expected.Address}}
	parsed, _ := schema.ParseServiceAddress(expected.Address) // setEndpoint has validated it
	for _, port := range i.config.Ports {
		query := member
		query.Port = port.Name
		records = append(records, expectedRecord{query, netip.AddrPortFrom(parsed.Addr(), port.Number).String(), "the instance's port " + port.Name})
	}
	for _, alias := range i.config.Aliases {
		records = append(records, expectedRecord{names.Query{Service: schema.AliasPrefix + alias}, expected.Address, "the instance's alias " + alias})
	}
	return records
}

// getEndpointStatus is not settled after Close.
func (i *Identity) getEndpointStatus() host.EndpointStatus {
	status := host.EndpointStatus{IsManaged: true}
	_ = i.client.RunOnLoop(func() { status = i.core.GetEndpointStatus() })
	return status
}
