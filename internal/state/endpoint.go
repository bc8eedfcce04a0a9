package state

import (
	"strings"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// familyCounts counts the endpoints of one service, or a change of them.
type familyCounts struct{ ipv4, ipv6 int32 }

// countAddress returns the counts of one canonical IP:port, or of no endpoint for the empty address.
func countAddress(address string) familyCounts {
	switch {
	case address == "":
		return familyCounts{}
	case strings.HasPrefix(address, "["):
		return familyCounts{ipv6: 1}
	default:
		return familyCounts{ipv4: 1}
	}
}

func (c familyCounts) replaceAddress(previous, next string) familyCounts {
	removed, added := countAddress(previous), countAddress(next)
	return familyCounts{c.ipv4 - removed.ipv4 + added.ipv4, c.ipv6 - removed.ipv6 + added.ipv6}
}

// isListedAsDualStack reports whether nametrie.DualStackService lists the service.
func (c familyCounts) isListedAsDualStack() bool {
	return c.ipv4 > 0 && c.ipv6 > 0 && c.ipv4+c.ipv6 > nametrie.SampleSize
}

// setEndpoint gives target an address in datacenter. The caller then stores target.
func (t *transaction) setEndpoint(target *instance, address, datacenter string) {
	t.setAddress(target, address)
	t.storeEndpoint(&schema.Endpoint{InstanceName: target.Name, Address: address, Datacenter: datacenter})
}

// withdrawEndpoint removes the endpoint of target, which the caller then stores.
func (t *transaction) withdrawEndpoint(target *instance) {
	t.setAddress(target, "")
	t.names.Delete(nametrie.Key(target.Name))
}

func (t *transaction) setAddress(target *instance, address string) {
	service := target.Name.Service
	before := t.indexes.families[service]
	after := before.replaceAddress(target.Address, address)
	t.indexes.updateFamilies(service, before, after)
	target.Address = address
	t.updateRelayRecord(target)
	switch {
	case t.cluster.Parameters.StateVersion == 1 || before.isListedAsDualStack() == after.isListedAsDualStack():
	case after.isListedAsDualStack():
		t.storeEndpoint(nametrie.MakeDualStackEndpoint(service))
	default:
		t.names.Delete(nametrie.Key(nametrie.MakeDualStackEndpoint(service).InstanceName))
	}
}

// listDualStackServices creates the list when state version 1 ends.
func (t *transaction) listDualStackServices() {
	for service, counts := range t.indexes.families { // the trie does not record the order
		if counts.isListedAsDualStack() {
			t.storeEndpoint(nametrie.MakeDualStackEndpoint(service))
		}
	}
}
