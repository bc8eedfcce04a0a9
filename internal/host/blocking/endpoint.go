package blocking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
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
	expected := i.getRegistration()
	if !expected.isManaged {
		return nil
	}
	if !expected.isSettled {
		return ErrEndpointUnsettled
	}
	ctx, cancel := i.client.bindContext(ctx)
	defer cancel()
	resolver, err := i.client.StartResolver(ctx)
	if err != nil {
		return err
	}
	lookup := names.LookupFunc(func(query names.Query) (names.Answer, error) { return resolver.ResolveOnce(ctx, query) })
	for _, record := range i.listExpectedRecords(expected) {
		answer, err := i.lookUpUnlessMarked(lookup, record.query)
		if err != nil {
			return err
		}
		var resolved string
		if index := slices.IndexFunc(answer.Endpoints, func(endpoint schema.Endpoint) bool { return endpoint.InstanceName == i.config.Name }); index >= 0 {
			resolved = answer.Endpoints[index].Address
		}
		switch {
		case i.getRegistration() != expected:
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

func (i *Identity) listExpectedRecords(expected registration) []expectedRecord {
	member := names.Query{Service: i.config.Name.Service, Instance: i.config.Name.Instance}
	if expected.address == "" {
		return []expectedRecord{{query: member}}
	}
	if expected.isUnhealthy {
		withdrawn := member
		withdrawn.Withdrawn = true
		return []expectedRecord{{query: member}, {withdrawn, expected.address, "the unhealthy instance's own name"}}
	}
	records := []expectedRecord{{query: member, address: expected.address}}
	parsed, _ := schema.ParseServiceAddress(expected.address) // setEndpoint has validated it
	for _, port := range i.config.Ports {
		query := member
		query.Port = port.Name
		records = append(records, expectedRecord{query, netip.AddrPortFrom(parsed.Addr(), port.Number).String(), "the instance's port " + port.Name})
	}
	for _, alias := range i.config.Aliases {
		records = append(records, expectedRecord{names.Query{Service: schema.AliasPrefix + alias}, expected.address, "the instance's alias " + alias})
	}
	return records
}

// lookUpUnlessMarked returns ErrEndpointUnsettled if the cluster has withdrawn this client's endpoints.
func (i *Identity) lookUpUnlessMarked(lookup names.LookupFunc, query names.Query) (answer names.Answer, err error) {
	if !i.client.config.SendHeartbeats {
		return lookup(query)
	}
	i.client.mutex.Lock()
	hostKey, senders := schema.PublicKeyOf(i.client.getHostKey()), i.client.listSenders()
	i.client.mutex.Unlock()
	for _, sender := range senders {
		var mark names.Answer
		if answer, mark, err = lookup.LookUpBoth(query, names.GetDownHostQuery(hostKey, sender)); err != nil || len(mark.Endpoints) > 0 {
			return answer, cmp.Or(err, ErrEndpointUnsettled)
		}
	}
	return answer, nil
}

// RestoreEndpoint repeats the Identity's latest registration or withdrawal in the background.
func (i *Identity) RestoreEndpoint() {
	i.markPendingIf(func() bool { return i.isAddressManaged })
}

// A registration is what an Identity has done to its endpoint.
type registration struct {
	address     string
	commitTime  time.Duration
	isManaged   bool
	isUnhealthy bool
	// isSettled says that the lease has not lapsed, and that every fresh lookup reflects the commit.
	isSettled bool
}

func (i *Identity) getRegistration() registration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isSettled := !i.isAddressPending && !i.renewal.IsRenewalDue() && sched.BootTime()-i.addressCommitTime > names.MaxStaleness
	current := registration{i.address, i.addressCommitTime, i.isAddressManaged, i.isUnhealthy, isSettled}
	if i.isDeregistered {
		current.address = ""
	}
	return current
}
