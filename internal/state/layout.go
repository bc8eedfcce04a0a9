package state

import (
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A service or alias without a live endpoint keeps those that are down as its members. So one change can add or remove any
// number of members. From state version 5, more than maxMovedEndpoints move in steps at the end of batches. See journal/work-per-batch.md.

// maxMovedEndpoints bounds the endpoints that one change or step adds to the members or removes from them.
const maxMovedEndpoints = nametrie.SampleSize

// instanceKeyEnd is above the key of every instance.
var instanceKeyEnd = trie.Key{byte(kindInstance) + 1}

// A keptRange selects the members among the endpoints that are down: those whose instance has a key below End.
type keptRange struct {
	End    trie.Key
	Counts familyCounts
}

// A transition record exists while the keptRange of the service or alias Name is not its final one.
type transition struct {
	Name string
	keptRange
}

func (r *transition) Wire(c *wire.Codec) {
	c.String(&r.Name, schema.MaxServiceLength)
	c.Fixed(r.End[:])
	r.Counts.Wire(c)
}

// A serviceLayout is what the leaves of an endpoint need to know about the others of its service or alias.
type serviceLayout struct {
	keptEnd trie.Key
	// isLarge is set if a resolver holds only a sample of the members.
	isLarge bool
	// hasLocalPortsAndAliases is isLarge from the state version on that has those sections.
	hasLocalPortsAndAliases bool
	// flagsDownMembers is set from the state version on that has nametrie.DownFlag.
	flagsDownMembers bool
}

// A serviceSummary determines the layout of a service or alias, and the leaves that describe it as a whole.
type serviceSummary struct {
	counts endpointCounts
	kept   keptRange
}

// getFinalRange keeps all endpoints that are down if none is up, and otherwise none.
func (c *endpointCounts) getFinalRange() keptRange {
	if c[statusUp].getTotal() == 0 && c[statusHostDown].getTotal() > 0 {
		return keptRange{instanceKeyEnd, c[statusHostDown]}
	}
	return keptRange{}
}

// loadSummary takes the counts of name.
func loadSummary(records recordSource, name string, counts endpointCounts) serviceSummary {
	if counts[statusHostDown].getTotal() > maxMovedEndpoints {
		if value, found := records.Get(kindTransition.nameKey(name)); found {
			return serviceSummary{counts, decodeRecord[transition](value).keptRange}
		}
	}
	return serviceSummary{counts, counts.getFinalRange()}
}

func (s *serviceSummary) isInTransition() bool {
	return s.kept.Counts != s.counts.getFinalRange().Counts
}

func (s *serviceSummary) countMembers() familyCounts {
	return familyCounts{s.counts[statusUp].ipv4 + s.kept.Counts.ipv4, s.counts[statusUp].ipv6 + s.kept.Counts.ipv6}
}

func (s *serviceSummary) isLarge(rules *Rules) bool {
	return rules.SamplesLargeServices && s.countMembers().getTotal() > nametrie.SampleSize
}

func (s *serviceSummary) getLayout(rules *Rules) serviceLayout {
	isLarge := s.isLarge(rules)
	return serviceLayout{keptEnd: s.kept.End, isLarge: isLarge, hasLocalPortsAndAliases: isLarge && rules.HasLocalPortsAndAliases, flagsDownMembers: rules.FlagsUnavailableNames}
}

// isListedAsDualStack reports whether nametrie.DualStackService lists the service.
func (s *serviceSummary) isListedAsDualStack(rules *Rules) bool {
	return s.isLarge(rules) && s.countMembers().ipv4 > 0 && s.countMembers().ipv6 > 0
}

// isFlagged reports whether name has the leaf of nametrie.MakeUnavailabilityLeaf.
func (s *serviceSummary) isFlagged(name string, rules *Rules) bool {
	return rules.FlagsUnavailableNames && s.counts.isUnavailable() && strings.HasPrefix(name, schema.AliasPrefix)
}

// isUnavailable reports whether there are endpoints, and each is unhealthy or on a host that is down.
func (c *endpointCounts) isUnavailable() bool {
	return c[statusUp].getTotal() == 0 && c.getTotal() > 0
}

// deriveSummary returns the successor of before when next replaces previous, which results in counts.
func (t *transaction) deriveSummary(name string, before *serviceSummary, counts endpointCounts, previous, next *instance) serviceSummary {
	if !t.rules.BoundsEndpointWork || counts[statusHostDown].getTotal() <= maxMovedEndpoints {
		return serviceSummary{counts, counts.getFinalRange()}
	}
	after := serviceSummary{counts, before.kept}
	if compareKeys(next.key, after.kept.End) < 0 {
		keptCounts := endpointCounts{statusHostDown: after.kept.Counts}
		keptCounts.addEndpoint(name, previous, -1)
		keptCounts.addEndpoint(name, next, 1)
		after.kept.Counts = keptCounts[statusHostDown]
	}
	if after.countMembers().getTotal() == 0 {
		t.moveKeptEnd(name, &after, 1, next)
	}
	if !after.isInTransition() {
		after.kept = counts.getFinalRange()
	}
	return after
}

// moveKeptEnd moves up to maxCount endpoints of summary toward its final range. Unstored, unless nil, replaces the record of its key.
func (t *transaction) moveKeptEnd(name string, summary *serviceSummary, maxCount int, unstored *instance) {
	downKeys, isGrowing := t.indexes.services.getSortedKeys(name)[statusHostDown], summary.counts[statusUp].getTotal() == 0
	keys, change := downKeys.scanBelow(summary.kept.End), int32(-1)
	if isGrowing {
		keys, change = downKeys.scanRange(summary.kept.End, instanceKeyEnd), 1
	}
	movedCount := 0
	for key := range keys {
		if isGrowing || movedCount < maxCount {
			summary.kept.End = key
		}
		if movedCount == maxCount {
			break
		}
		moved := unstored
		if moved == nil || moved.key != key {
			moved, _ = loadRecord[instance](t.records, key)
		}
		summary.kept.Counts.addAddress(moved.Address, change)
		movedCount++
	}
	if !summary.isInTransition() {
		summary.kept = summary.counts.getFinalRange()
	}
}

// publishSummary updates all that follows from the summary of name, except for the leaves of the instance with skippedKey.
func (t *transaction) publishSummary(name string, skippedKey trie.Key, before, after *serviceSummary) {
	rules := t.cluster.getRules()
	t.changeLayout(name, skippedKey, before.getLayout(rules), after.getLayout(rules))
	t.updateUnavailabilityLeaf(name, before.isFlagged(name, rules), after.isFlagged(name, rules))
	t.updateDualStackList(name, before.isListedAsDualStack(rules), after.isListedAsDualStack(rules))
	if after.isInTransition() {
		t.storeRecord(kindTransition.nameKey(name), &transition{name, after.kept})
	} else if before.isInTransition() {
		t.records.Delete(kindTransition.nameKey(name))
	}
}

// changeLayout rewrites the leaves under the service or alias name, except those of the instance with skippedKey.
func (t *transaction) changeLayout(name string, skippedKey trie.Key, previous, next serviceLayout) {
	if previous == next {
		return
	}
	keys := slices.DeleteFunc(t.listRewrittenKeys(name, previous, next), func(key trie.Key) bool { return key == skippedKey })
	for chunk := range slices.Chunk(keys, prefetchCount) {
		t.records.PrefetchValues(slices.Clone(chunk))
		others, ownerKeys := make([]*instance, len(chunk)), make([]trie.Key, len(chunk))
		for i, key := range chunk {
			value, _ := t.records.Get(key)
			others[i] = decodeInstance(key, value)
			ownerKeys[i] = kindHost.nameKey(others[i].Host)
		}
		t.records.PrefetchValues(slices.Clone(ownerKeys))
		for i, other := range others {
			if other.hasEndpointUnder(name) {
				owner, _ := loadRecord[host](t.records, ownerKeys[i])
				t.work.rewrittenLeafCount += t.replaceLeaves(name, owner.Datacenter, other, previous, other, next)
			}
		}
	}
}

// listRewrittenKeys returns the keys of the instances whose leaves differ between two layouts. Earlier state versions count all leaves of name.
func (t *transaction) listRewrittenKeys(name string, previous, next serviceLayout) []trie.Key {
	services := &t.indexes.services
	if !t.rules.BoundsEndpointWork || previous.flagsDownMembers != next.flagsDownMembers {
		return services.keys.listKeys(services.getService(name).keys)
	}
	start, end := previous.keptEnd, next.keptEnd
	if compareKeys(start, end) > 0 {
		start, end = end, start
	}
	var keys []trie.Key
	sorted := services.getSortedKeys(name)
	if previous.isLarge != next.isLarge {
		keys, start = slices.Concat(sorted[statusUp]...), trie.Key{}
	}
	return slices.AppendSeq(keys, sorted[statusHostDown].scanRange(start, end))
}

// advanceTransitions gives them a step each in turn, until the rewritten leaves reach budget. It makes at least one step, so that
// the queue of incarnations cannot stop them. The slot selects the first, so that one transition cannot stop another.
func (t *transaction) advanceTransitions(budget int) {
	var keys []trie.Key
	for key := range t.records.Scan(kindTransition.prefix()) {
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return
	}
	first := t.seal.Slot % uint64(len(keys))
	keys = slices.Concat(keys[first:], keys[:first])
	for t.work = (endpointWork{}); len(keys) > 0 && t.work.rewrittenLeafCount < max(budget, 1); keys = keys[1:] {
		record, _ := loadRecord[transition](t.records, keys[0])
		before := serviceSummary{t.indexes.services.getService(record.Name).counts, record.keptRange}
		after := before
		t.moveKeptEnd(record.Name, &after, maxMovedEndpoints, nil)
		t.publishSummary(record.Name, trie.Key{}, &before, &after)
		if after.isInTransition() {
			keys = append(keys, keys[0])
		}
	}
}
