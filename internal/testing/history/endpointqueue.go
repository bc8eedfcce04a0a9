package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
)

// The limits of a slot's work on the queue of adopted and marked incarnations.
const endpointBudget, statusChangeCost, registrationsPerTurn, turnsPerScan = 5376, 2, 256, 512

// A queuedUpdate is the remaining work for one incarnation. The queue is ordered by position, and then by index.
type queuedUpdate struct {
	position int64
	// first is the lowest order of a lease that has yet to be visited.
	first []byte
}

func computeLeaseOrder(name instanceName) []byte {
	hash := sha256.Sum256([]byte(name.service + "/" + name.instance))
	return hash[5:]
}

// updateQueuedEndpoints spends the budget of the slot whose seal is at sealIndex.
func (m *nameModel) updateQueuedEndpoints(sealIndex int64) {
	counts, visited := map[string]*statusCounts{}, map[*lease]bool{}
	for budget := endpointBudget; budget > 0 && len(m.queue) > 0; {
		owners := slices.SortedFunc(maps.Keys(m.queue), func(a, b *incarnation) int {
			return cmp.Or(cmp.Compare(m.queue[a].position, m.queue[b].position), cmp.Compare(a.index, b.index))
		})
		for _, owner := range owners[:min(len(owners), turnsPerScan)] {
			if budget > 0 {
				budget -= m.runTurn(owner, budget, sealIndex, counts, visited)
			}
		}
	}
}

// runTurn updates the next endpoints of owner, and returns the part of budget that it has used. Visited has the shared
// leases that the slot has updated.
func (m *nameModel) runTurn(owner *incarnation, budget int, sealIndex int64, counts map[string]*statusCounts, visited map[*lease]bool) (cost int) {
	leases := slices.DeleteFunc(slices.Collect(maps.Keys(owner.leases)), func(l *lease) bool { return bytes.Compare(l.order, m.queue[owner].first) < 0 })
	slices.SortFunc(leases, func(a, b *lease) int { return bytes.Compare(a.order, b.order) })
	delete(m.queue, owner)
	for visitedCount, l := range leases {
		if visitedCount == registrationsPerTurn || cost >= budget {
			m.queue[owner] = queuedUpdate{sealIndex, l.order}
			break
		}
		if visited[l] {
			cost++
			continue
		}
		visited[l] = len(l.registrations) > 1 && m.slotStateVersion >= 5
		cost += len(l.registrations)
		wasDown := l.isDown()
		if cost += m.updateEndpoint(l, counts); l.address != "" && l.isDown() != wasDown {
			cost += statusChangeCost
		}
		m.updateCount++
	}
	return max(cost, 1)
}

// updateEndpoint selects the registration of l again. It returns the number of other instances' leaves that this rewrites.
// Counts caches those of the services and aliases that the slot has updated.
func (m *nameModel) updateEndpoint(l *lease, counts map[string]*statusCounts) (leafCount int) {
	if len(l.registrations) == 1 && (l.shown == nil || l.isShownDown == l.shown.isDown) {
		return 0
	}
	previous, names := *l, map[string]bool{l.service: true}
	for _, r := range l.registrations {
		for _, alias := range slices.Concat(l.aliases, r.options.aliases) {
			names["@"+alias] = true
		}
	}
	for name := range names {
		if counts[name] == nil {
			counts[name] = new(statusCounts)
			for _, other := range m.listLeasesUnder(name) {
				counts[name].addLease(other, name, 1)
			}
		}
	}
	l.showRegistration()
	for name := range names {
		before := counts[name].getLayout()
		counts[name].addLease(&previous, name, -1)
		counts[name].addLease(l, name, 1)
		if after := counts[name].getLayout(); after != before {
			for _, other := range m.listLeasesUnder(name) {
				if other != l {
					leafCount += max(before.countLeaves(other, name), after.countLeaves(other, name))
				}
			}
		}
	}
	return leafCount
}

// listLeasesUnder returns the leases with an endpoint under name, which is a service, or @ and an alias.
func (m *nameModel) listLeasesUnder(name string) (leases []*lease) {
	services := []string{name}
	if strings.HasPrefix(name, "@") {
		services = slices.Collect(maps.Keys(m.leases))
	}
	for _, service := range services {
		for _, l := range m.leases[service] {
			if l.hasEndpointUnder(name) {
				leases = append(leases, l)
			}
		}
	}
	return leases
}

func (l *lease) hasEndpointUnder(name string) bool {
	alias, isAlias := strings.CutPrefix(name, "@")
	return l.address != "" && l.holder != nil && (!isAlias || slices.Contains(l.aliases, alias))
}

// statusCounts counts the healthy endpoints of a service or alias.
type statusCounts struct{ up, down int }

func (c *statusCounts) addLease(l *lease, name string, count int) {
	switch {
	case !l.hasEndpointUnder(name) || l.isUnhealthy:
	case l.isDown():
		c.down += count
	default:
		c.up += count
	}
}

// A layout is what the leaves of one endpoint depend on, of the others of its service or alias.
type layout struct{ keepsDown, isLarge bool }

func (c *statusCounts) getLayout() layout {
	return layout{keepsDown: c.up == 0 && c.down > 0, isLarge: cmp.Or(c.up, c.down) > sampleSize}
}

func (t layout) countLeaves(l *lease, name string) int {
	isMember, isAlias, copyCount := !l.isUnhealthy && (!l.isDown() || t.keepsDown), strings.HasPrefix(name, "@"), 1
	if t.isLarge {
		copyCount = 2
	}
	switch {
	case isAlias && !isMember:
		return 0
	case !isMember:
		return 1 + len(l.listDetailChunks())
	case isAlias:
		return copyCount
	default:
		return copyCount*(1+len(l.ports)+len(l.tags)) + len(l.listDetailChunks())
	}
}
