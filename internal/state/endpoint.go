package state

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// The leaves of an instance are a function of its record and of the layouts of its names. The state machine
// decides which endpoints are members, so a resolver of any release only reads them. See journal/name-sections.md.

type endpointStatus uint8

const (
	statusUp endpointStatus = iota
	statusHostDown
	statusUnhealthy
	statusCount
)

func (i *instance) getStatus() endpointStatus {
	switch {
	case i.Options.Get().IsUnhealthy:
		return statusUnhealthy
	case i.IsHostDown:
		return statusHostDown
	default:
		return statusUp
	}
}

// A serviceLayout is what the leaves of an endpoint need to know about the others of its service or alias.
type serviceLayout struct {
	// keepsDownHosts makes the endpoints of hosts that are down members, since the service would have none.
	keepsDownHosts bool
	// isLarge is set if a resolver holds only a sample of the members.
	isLarge bool
	// hasLocalPortsAndAliases is isLarge from the state version on that has those sections.
	hasLocalPortsAndAliases bool
}

func (c *endpointCounts) countMembers() familyCounts {
	if c[statusUp].getTotal() == 0 {
		return c[statusHostDown]
	}
	return c[statusUp]
}

func (c *endpointCounts) getLayout(rules *Rules) serviceLayout {
	isLarge := rules.SamplesLargeServices && c.countMembers().getTotal() > nametrie.SampleSize
	return serviceLayout{
		keepsDownHosts: c.countMembers() != c[statusUp],
		isLarge:        isLarge, hasLocalPortsAndAliases: isLarge && rules.HasLocalPortsAndAliases,
	}
}

// isListedAsDualStack reports whether nametrie.DualStackService lists the service.
func (c *endpointCounts) isListedAsDualStack(rules *Rules) bool {
	return c.getLayout(rules).isLarge && c.countMembers().ipv4 > 0 && c.countMembers().ipv6 > 0
}

// isUnavailable reports whether there are endpoints, and each is unhealthy or on a host that is down.
func (c *endpointCounts) isUnavailable() bool {
	return c[statusUp].getTotal() == 0 && c.getTotal() > 0
}

// appendLeaves appends the leaves of an instance whose host is in datacenter, under the service or alias name.
func (i *instance) appendLeaves(leaves []nametrie.Leaf, name, datacenter string, layout serviceLayout) []nametrie.Leaf {
	addLeaves := func(kind nametrie.SectionKind, label, address string, hasLocalCopy bool) {
		endpoint, section := schema.Endpoint{InstanceName: i.Name, Address: address, Datacenter: datacenter}, nametrie.Section{Kind: kind, Label: label}
		if leaves = append(leaves, nametrie.Leaf{Endpoint: endpoint, Section: section}); hasLocalCopy {
			leaves = append(leaves, nametrie.Leaf{Endpoint: endpoint, Section: section.GetLocal(datacenter)})
		}
	}
	if !i.hasEndpointUnder(name) {
		return leaves
	}
	isMember := i.getStatus() == statusUp || i.getStatus() == statusHostDown && layout.keepsDownHosts
	if alias, isAlias := strings.CutPrefix(name, schema.AliasPrefix); isAlias {
		if isMember {
			addLeaves(nametrie.Alias, alias, i.Address, layout.hasLocalPortsAndAliases)
		}
		return leaves
	}
	labels := i.Options.Get().Labels
	if !labels.IsEmpty() { // These come first, since a change of health keeps them.
		for _, chunk := range (&nametrie.EndpointDetails{Host: i.Host, Labels: labels}).SplitChunks() {
			addLeaves(nametrie.Details, "", chunk, false)
		}
	}
	if !isMember {
		addLeaves(nametrie.Withdrawn, "", i.Address, false)
		return leaves
	}
	addLeaves(nametrie.Members, "", i.Address, layout.isLarge)
	for _, tag := range labels.ListSelectableTags() {
		addLeaves(nametrie.Tag, tag, i.Address, layout.hasLocalPortsAndAliases)
	}
	for _, port := range i.Options.Get().Ports {
		addLeaves(nametrie.Port, port.Name, netip.AddrPortFrom(netip.MustParseAddrPort(i.Address).Addr(), port.Number).String(), layout.hasLocalPortsAndAliases)
	}
	return leaves
}

// setEndpoint gives target, which owner holds, an endpoint that belongs to no incarnation. The caller stores both
// before it changes another endpoint.
func (t *transaction) setEndpoint(target *instance, owner *host, address string, options *schema.EndpointOptions, standbys standbyList) {
	t.clearRegisteredAddresses(target, address != "")
	previous := *target
	target.Address, target.Options, target.Standbys = address, options, standbys
	t.updateSenders(&previous, target, owner)
	t.publishEndpoint(&previous, target, owner.Datacenter)
}

// publishEndpoint replaces the leaves of previous with those of target, whose host is in datacenter.
func (t *transaction) publishEndpoint(previous, target *instance, datacenter string) {
	rules := t.cluster.getRules()
	for _, name := range listChangedNames(previous, target) {
		before, after := t.indexes.services.replaceEndpoint(name, previous, target)
		oldLayout, newLayout := before.getLayout(rules), after.getLayout(rules)
		t.replaceLeaves(name, datacenter, previous, oldLayout, target, newLayout)
		t.changeLayout(name, target.Name, oldLayout, newLayout)
		if rules.FlagsUnavailableNames && before.isUnavailable() != after.isUnavailable() {
			t.updateUnavailabilityLeaf(name, after.isUnavailable())
		}
		if name == target.Name.Service {
			t.updateDualStackList(name, before.isListedAsDualStack(rules), after.isListedAsDualStack(rules))
		}
	}
	t.updateRelayRecord(target)
}

// withdrawEndpoint removes the endpoint of target, which the caller then stores. It may store the record of its host.
func (t *transaction) withdrawEndpoint(target *instance) {
	if target.Address != "" {
		owner := t.loadHolder(target)
		hasSender := len(target.listSenderIDs()) > 0
		t.setEndpoint(target, owner, "", nil, standbyList{})
		if hasSender {
			t.storeHost(owner)
		}
	}
}

// replaceLeaves changes the leaves of an instance under name, and returns the larger of their numbers before and after.
func (t *transaction) replaceLeaves(name, datacenter string, before *instance, oldLayout serviceLayout, after *instance, newLayout serviceLayout) int {
	s := &t.scratch
	s.oldLeaves, s.newLeaves = before.appendLeaves(s.oldLeaves[:0], name, datacenter, oldLayout), after.appendLeaves(s.newLeaves[:0], name, datacenter, newLayout)
	previous, next := s.oldLeaves, s.newLeaves
	for len(previous) > 0 && len(next) > 0 && previous[0] == next[0] {
		previous, next = previous[1:], next[1:]
	}
	for index := range previous {
		t.names.deleteLeaf(&previous[index])
	}
	for index := range next {
		t.names.setLeaf(&next[index])
	}
	return max(len(s.oldLeaves), len(s.newLeaves))
}

// changeLayout rewrites the leaves under the service or alias name, except those of the instance skipped.
func (t *transaction) changeLayout(name string, skipped schema.InstanceName, previous, next serviceLayout) {
	if previous == next {
		return
	}
	for others := range slices.Chunk(t.indexes.services.listInstances(t.records, name), prefetchCount) {
		ownerKeys := make([]trie.Key, len(others))
		for i, other := range others {
			ownerKeys[i] = kindHost.nameKey(other.Host)
		}
		t.records.PrefetchValues(slices.Clone(ownerKeys))
		for i, other := range others {
			if other.Name != skipped {
				owner, _ := loadRecord[host](t.records, ownerKeys[i])
				t.rewrittenLeafCount += t.replaceLeaves(name, owner.Datacenter, other, previous, other, next)
			}
		}
	}
}

// A request may rewrite unchargedLeafCount leaves of other instances, which covers a service that becomes large.
// Each further one takes leafCharge from the minute that its host's bucket holds.
const unchargedLeafCount, leafCharge = 4 * nametrie.SampleSize, time.Millisecond

// chargeLayoutChanges follows an effect that record has caused, since a dry run has no index to count the leaves.
func (t *transaction) chargeLayoutChanges(record *host) {
	if t.rewrittenLeafCount > unchargedLeafCount {
		charge := min(time.Duration(t.rewrittenLeafCount-unchargedLeafCount)*leafCharge, time.Minute)
		record.Operations = max(record.Operations, rateBucket(t.seal.Age)) + rateBucket(charge)
		t.storeHost(record)
	}
}

func (t *transaction) updateUnavailabilityLeaf(name string, isUnavailable bool) {
	if leaf := nametrie.MakeUnavailabilityLeaf(name); isUnavailable {
		t.names.setLeaf(&leaf)
	} else {
		t.names.deleteLeaf(&leaf)
	}
}

func (t *transaction) updateDualStackList(service string, wasListed, isListed bool) {
	switch {
	case wasListed == isListed, !nametrie.CanListAsDualStack(service):
	case isListed:
		t.storeEndpoint(nametrie.MakeDualStackEndpoint(service))
	default:
		t.names.deleteName(nametrie.MakeDualStackEndpoint(service).InstanceName)
	}
}

// upgradeNames adds the leaves of large services when the rules next replace previous.
func (t *transaction) upgradeNames(previous, next *Rules) {
	mayBeLarge := func(counts *endpointCounts) bool { return counts.getTotal() > nametrie.SampleSize }
	for _, name := range t.indexes.services.listNames(t.records, mayBeLarge) { // the trie does not record the order
		service := t.indexes.services.getService(name)
		t.changeLayout(name, schema.InstanceName{}, service.counts.getLayout(previous), service.counts.getLayout(next))
		t.updateDualStackList(name, service.counts.isListedAsDualStack(previous), service.counts.isListedAsDualStack(next))
	}
}
