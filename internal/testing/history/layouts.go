package history

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
)

// maxMovedEndpoints bounds, from state version 5, the marked endpoints that join or leave the members of a name at once.
// freeLeafCount is the number of an endpoint's own leaves that a budget does not count.
const maxMovedEndpoints, freeLeafCount = 48, 8

// keyOrderEnd is above every result of computeKeyOrder.
var keyOrderEnd = strings.Repeat("\xff", sha256.Size)

func computeKeyOrder(name string) string {
	hash := sha256.Sum256([]byte(name))
	return string(hash[1:])
}

// A layout is what the leaves of one endpoint depend on, of the others of its service or alias.
type layout struct {
	// keptEnd is above the keyOrder of each marked endpoint that is a member.
	keptEnd string
	isLarge bool
}

// statusCounts counts the healthy endpoints of a service or alias. Kept counts the marked ones below keptEnd.
type statusCounts struct {
	up, down, kept int
	keptEnd        string
	// No lease or registration of those ends before minEndAge.
	minEndAge int64
}

func (l *lease) isMarkedUnder(name string) bool {
	return l.hasEndpointUnder(name) && !l.isUnhealthy && l.isDown()
}

func (c *statusCounts) addLease(l *lease, name string, count int) {
	if !l.hasEndpointUnder(name) {
		return
	}
	c.minEndAge = min(c.minEndAge, l.endAge)
	for _, r := range l.registrations {
		c.minEndAge = min(c.minEndAge, r.endAge)
	}
	switch {
	case l.isUnhealthy:
	case !l.isDown():
		c.up += count
	case l.keyOrder < c.keptEnd:
		c.down, c.kept = c.down+count, c.kept+count
	default:
		c.down += count
	}
}

func (c *statusCounts) isInTransition() bool {
	return c.up > 0 && c.kept > 0 || c.up == 0 && c.kept < c.down
}

// finishTransition keeps all marked endpoints if none is up, and otherwise none.
func (c *statusCounts) finishTransition() {
	if c.kept, c.keptEnd = 0, ""; c.up == 0 && c.down > 0 {
		c.kept, c.keptEnd = c.down, keyOrderEnd
	}
}

func (c *statusCounts) getLayout() layout { return layout{c.keptEnd, c.up+c.kept > sampleSize} }

func (t layout) isMember(l *lease) bool {
	return !l.isUnhealthy && (!l.isDown() || l.keyOrder < t.keptEnd)
}

func (m *nameModel) countLeaves(t layout, l *lease, name string) int {
	isAlias, copyCount := strings.HasPrefix(name, "@"), 1
	if t.isLarge {
		copyCount = 2
	}
	switch {
	case !l.hasEndpointUnder(name), isAlias && !t.isMember(l):
		return 0
	case !t.isMember(l):
		return 1 + len(l.listDetailChunks())
	case isAlias:
		return copyCount
	}
	count := copyCount*(1+len(l.ports)+len(l.tags)) + len(l.listDetailChunks())
	if m.hasDownFlag(l) {
		count++
	}
	return count
}

// countStatuses returns the counts of name with the given keptEnd.
func (m *nameModel) countStatuses(name, keptEnd string) *statusCounts {
	counts := &statusCounts{keptEnd: keptEnd, minEndAge: math.MaxInt64}
	for _, l := range m.listLeasesUnder(name) {
		counts.addLease(l, name, 1)
	}
	return counts
}

// settleCounts follows each change of the counts of name.
func (m *nameModel) settleCounts(name string, counts *statusCounts) {
	m.cachedCounts[name] = counts
	if m.slotStateVersion < 5 || counts.down <= maxMovedEndpoints {
		delete(m.gradualNames, name)
		counts.finishTransition()
		return
	}
	m.gradualNames[name] = counts
	if counts.up+counts.kept == 0 {
		m.moveKeptEnd(name, counts, 1)
	}
	if !counts.isInTransition() {
		counts.finishTransition()
	}
}

func (m *nameModel) moveKeptEnd(name string, counts *statusCounts, maxCount int) {
	var orders []string
	for _, l := range m.listLeasesUnder(name) {
		if l.isMarkedUnder(name) {
			orders = append(orders, l.keyOrder)
		}
	}
	slices.Sort(orders)
	if counts.up == 0 {
		counts.kept = min(counts.kept+maxCount, len(orders))
	} else {
		counts.kept = max(counts.kept-maxCount, 0)
	}
	if counts.isInTransition() {
		counts.keptEnd = orders[counts.kept]
	} else {
		counts.finishTransition()
	}
}

// countRewrittenLeaves returns the cost of a change of the layout of name, without the leaves of skipped.
func (m *nameModel) countRewrittenLeaves(name string, skipped *lease, before, after layout) (leafCount int) {
	if before == after {
		return 0
	}
	for _, other := range m.listLeasesUnder(name) {
		isChanged := before.isMember(other) != after.isMember(other) || after.isMember(other) && before.isLarge != after.isLarge
		if other != skipped && (isChanged || m.slotStateVersion < 5) {
			leafCount += max(m.countLeaves(before, other, name), m.countLeaves(after, other, name))
		}
	}
	return leafCount
}

func listNames(leases ...*lease) map[string]bool {
	names := map[string]bool{}
	for _, l := range leases {
		names[l.service] = true
		for _, alias := range l.aliases {
			names["@"+alias] = true
		}
	}
	return names
}

// changeLease calls change, which modifies only l. If isBudgeted, it returns the cost of the leaves that this rewrites.
func (m *nameModel) changeLease(l *lease, isBudgeted bool, change func()) (cost int) {
	previous := *l
	previous.registrations = nil
	change()
	isChanged := l.address != previous.address || l.address != "" && (l.isDown() != previous.isDown() || !reflect.DeepEqual(l.endpointOptions, previous.endpointOptions))
	if !isChanged {
		return 0
	}
	ownLeafCount := 0
	for name := range listNames(&previous, l) {
		counts := cmp.Or(m.gradualNames[name], m.cachedCounts[name])
		if counts == nil && !isBudgeted && (m.slotStateVersion < 5 || !l.isMarkedUnder(name)) {
			continue
		}
		if counts == nil {
			counts = m.countStatuses(name, "")
			counts.addLease(l, name, -1)
			counts.addLease(&previous, name, 1)
			counts.finishTransition()
		}
		before := counts.getLayout()
		counts.addLease(&previous, name, -1)
		counts.addLease(l, name, 1)
		m.settleCounts(name, counts)
		cost += m.countRewrittenLeaves(name, l, before, counts.getLayout())
		ownLeafCount += max(m.countLeaves(before, &previous, name), m.countLeaves(counts.getLayout(), l, name))
	}
	if m.slotStateVersion >= 5 {
		cost += max(ownLeafCount-freeLeafCount, 0)
	}
	return cost
}

// findGradualNames runs at the start of the first slot of state version 5.
func (m *nameModel) findGradualNames() {
	for name := range m.listAllNames() {
		counts := m.countStatuses(name, "")
		counts.finishTransition()
		m.settleCounts(name, counts)
	}
}

// recountLapsedNames follows the lapses of a slot. Their order does not matter.
func (m *nameModel) recountLapsedNames() {
	clear(m.cachedCounts)
	for name, counts := range m.gradualNames {
		if counts.minEndAge < m.age {
			m.settleCounts(name, m.countStatuses(name, counts.keptEnd))
		}
	}
}

// advanceTransitions spends what the queue of incarnations has left of the budget of slotNumber.
func (m *nameModel) advanceTransitions(slotNumber uint64, budget int) {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(m.gradualNames)), func(name string) bool { return !m.gradualNames[name].isInTransition() })
	if len(names) == 0 {
		return
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(computeKeyOrder(a), computeKeyOrder(b)) })
	first := slotNumber % uint64(len(names))
	names = slices.Concat(names[first:], names[:first])
	for budget = max(budget, 1); budget > 0 && len(names) > 0; names = names[1:] {
		counts := m.gradualNames[names[0]]
		before := counts.getLayout()
		m.moveKeptEnd(names[0], counts, maxMovedEndpoints)
		budget -= m.countRewrittenLeaves(names[0], nil, before, counts.getLayout())
		m.updateCount += maxMovedEndpoints
		if counts.isInTransition() {
			names = append(names, names[0])
		}
	}
}
