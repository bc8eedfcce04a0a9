package state

import (
	"bytes"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// checkNames requires that the name trie has exactly the leaves that follow from the records.
func (c *invariantChecker) checkNames() {
	expected := map[trie.Key]bool{}
	for _, leaf := range slices.Concat(c.deriveInstanceLeaves(), c.deriveClusterLeaves()) {
		value, _ := c.view.names.Get(leaf.GetKey())
		c.require(bytes.Equal(value, wire.Marshal(&leaf)), "the name trie lacks the leaf %+v", leaf)
		expected[leaf.GetKey()] = true
	}
	for key, value := range c.view.names.All() {
		if !expected[key] {
			leaf := decodeRecord[nametrie.Leaf](value)
			isWithdrawnList := leaf.Service == nametrie.RevocationListService && c.view.publication == nil // no record has its index
			c.require(isWithdrawnList, "the name trie has the leaf %+v, which follows from no record", *leaf)
		}
	}
}

// checkTransitions requires that each counts the endpoints in its range, is unfinished, and leaves its name a member.
func (c *invariantChecker) checkTransitions() {
	for key, value := range c.view.records.Subtree(kindTransition.prefix()).All() {
		record := decodeRecord[transition](value)
		var keptCounts familyCounts
		for keptKey := range c.indexes.services.getSortedKeys(record.Name)[statusHostDown].scanBelow(record.End) {
			keptCounts.addAddress(c.instances[keptKey].Address, 1)
		}
		summary := loadSummary(c.view.records, record.Name, c.indexes.services.getService(record.Name).counts)
		c.require(key == kindTransition.nameKey(record.Name) && summary.kept.Counts == keptCounts && summary.isInTransition() && summary.countMembers().getTotal() > 0,
			"the transition of %s keeps %v endpoints, and its range has %v of %v", record.Name, record.Counts, keptCounts, summary.counts)
	}
}

func (c *invariantChecker) deriveInstanceLeaves() (leaves []nametrie.Leaf) {
	rules := c.view.cluster.getRules()
	for _, record := range c.instances {
		if record.Address == "" || c.hosts[record.Host] == nil {
			continue
		}
		for _, name := range listChangedNames(new(instance), record) {
			summary := loadSummary(c.view.records, name, c.indexes.services.getService(name).counts)
			leaves = record.appendLeaves(leaves, name, c.hosts[record.Host].Datacenter, summary.getLayout(rules))
			if summary.isFlagged(name, rules) {
				leaves = append(leaves, nametrie.MakeUnavailabilityLeaf(name))
			}
			if name == record.Name.Service && summary.isListedAsDualStack(rules) && nametrie.CanListAsDualStack(name) {
				leaves = append(leaves, nametrie.Leaf{Endpoint: *nametrie.MakeDualStackEndpoint(name)})
			}
		}
	}
	return leaves
}

// deriveClusterLeaves returns those of members, hosts, incarnations and the CRL.
func (c *invariantChecker) deriveClusterLeaves() (leaves []nametrie.Leaf) {
	addEndpoint := func(endpoint *schema.Endpoint) { leaves = append(leaves, nametrie.Leaf{Endpoint: *endpoint}) }
	for _, member := range c.view.Membership().Members {
		addEndpoint(makeReplicaEndpoint(&member))
	}
	for _, record := range c.hosts {
		if record.isDown() {
			addEndpoint(record.makeDownEndpoint())
		}
		for _, marked := range record.listMarks() {
			if endpoint := record.findDownSenderEndpoint(marked); endpoint != nil {
				addEndpoint(endpoint)
			}
		}
	}
	for _, record := range c.incarnations {
		addEndpoint(makeIncarnationEndpoint(record))
	}
	if c.view.publication != nil && c.view.cluster.getRules().AnnouncesRevocationLists {
		addEndpoint(nametrie.MakeRevocationListEndpoint(c.view.publication.Index))
	}
	return leaves
}
