package state

import (
	"net/netip"
	"strings"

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

// appendLeaves appends the leaves of an instance whose host is in datacenter, under the service or alias name.
func (i *instance) appendLeaves(leaves []nametrie.Leaf, name, datacenter string, layout serviceLayout) []nametrie.Leaf {
	addLeaf := func(kind nametrie.SectionKind, label, address string) {
		endpoint := schema.Endpoint{InstanceName: i.Name, Address: address, Datacenter: datacenter}
		leaves = append(leaves, nametrie.Leaf{Endpoint: endpoint, Section: nametrie.Section{Kind: kind, Label: label}})
	}
	// The copies follow their originals, since a change of size keeps the other leaves.
	addLocalCopies := func(originals []nametrie.Leaf) {
		for _, leaf := range originals {
			leaves = append(leaves, nametrie.Leaf{Endpoint: leaf.Endpoint, Section: leaf.Section.GetLocal(datacenter)})
		}
	}
	if !i.hasEndpointUnder(name) {
		return leaves
	}
	isMember := i.getStatus() == statusUp || i.getStatus() == statusHostDown && compareKeys(i.key, layout.keptEnd) < 0
	if alias, isAlias := strings.CutPrefix(name, schema.AliasPrefix); isAlias {
		if isMember {
			addLeaf(nametrie.Alias, alias, i.Address)
		}
		if isMember && layout.hasLocalPortsAndAliases {
			addLocalCopies(leaves[len(leaves)-1:])
		}
		return leaves
	}
	labels := i.Options.Get().Labels
	if !labels.IsEmpty() { // These come first, since a change of health keeps them.
		for _, chunk := range (&nametrie.EndpointDetails{Host: i.Host, Labels: labels}).SplitChunks() {
			addLeaf(nametrie.Details, "", chunk)
		}
	}
	if !isMember {
		addLeaf(nametrie.Withdrawn, "", i.Address)
		return leaves
	}
	memberIndex := len(leaves)
	addLeaf(nametrie.Members, "", i.Address)
	for _, tag := range labels.ListSelectableTags() {
		addLeaf(nametrie.Tag, tag, i.Address)
	}
	for _, port := range i.Options.Get().Ports {
		addLeaf(nametrie.Port, port.Name, netip.AddrPortFrom(netip.MustParseAddrPort(i.Address).Addr(), port.Number).String())
	}
	if layout.hasLocalPortsAndAliases {
		addLocalCopies(leaves[memberIndex:])
	} else if layout.isLarge {
		addLocalCopies(leaves[memberIndex : memberIndex+1])
	}
	if layout.flagsDownMembers && i.IsHostDown {
		addLeaf(nametrie.Details, "", nametrie.DownFlag)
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
		oldCounts, newCounts := t.indexes.services.replaceEndpoint(name, previous, target)
		before := loadSummary(t.records, name, oldCounts)
		after := t.deriveSummary(name, &before, newCounts, previous, target)
		t.work.ownLeafCount += t.replaceLeaves(name, datacenter, previous, before.getLayout(rules), target, after.getLayout(rules))
		t.publishSummary(name, target.key, &before, &after)
		if after.isInTransition() && oldCounts.isUnavailable() != newCounts.isUnavailable() {
			t.work.reversalCount++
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
	t.addedLeafCount += len(s.newLeaves) - len(s.oldLeaves)
	return max(len(s.oldLeaves), len(s.newLeaves))
}

func (t *transaction) updateUnavailabilityLeaf(name string, wasFlagged, isFlagged bool) {
	if wasFlagged == isFlagged {
		return
	}
	if leaf := nametrie.MakeUnavailabilityLeaf(name); isFlagged {
		t.names.setLeaf(&leaf)
	} else {
		t.names.deleteLeaf(&leaf)
	}
}

// updateDualStackList ignores an alias.
func (t *transaction) updateDualStackList(service string, wasListed, isListed bool) {
	switch {
	case wasListed == isListed, strings.HasPrefix(service, schema.AliasPrefix), !nametrie.CanListAsDualStack(service):
	case isListed:
		t.storeEndpoint(nametrie.MakeDualStackEndpoint(service))
	default:
		t.names.deleteName(nametrie.MakeDualStackEndpoint(service).InstanceName)
	}
}

// upgradeNames adds the leaves of large names, and of those without a live endpoint, when the rules next replace previous.
func (t *transaction) upgradeNames(previous, next *Rules) {
	changesLargeNames := next.SamplesLargeServices != previous.SamplesLargeServices || next.HasLocalPortsAndAliases != previous.HasLocalPortsAndAliases
	addsFlags := next.FlagsUnavailableNames && !previous.FlagsUnavailableNames
	if !changesLargeNames && !addsFlags {
		return
	}
	mayChange := func(counts *endpointCounts) bool {
		return changesLargeNames && counts.getTotal() > nametrie.SampleSize || addsFlags && counts.isUnavailable()
	}
	for _, name := range t.indexes.services.listNames(t.records, mayChange) { // the trie does not record the order
		summary := loadSummary(t.records, name, t.indexes.services.getService(name).counts)
		t.changeLayout(name, trie.Key{}, summary.getLayout(previous), summary.getLayout(next))
		t.updateDualStackList(name, summary.isListedAsDualStack(previous), summary.isListedAsDualStack(next))
		t.updateUnavailabilityLeaf(name, summary.isFlagged(name, previous), summary.isFlagged(name, next))
	}
}
