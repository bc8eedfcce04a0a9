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
const endpointBudget, statusChangeCost, registrationsPerTurn, turnsPerScan, maxUnsortedCount = 5376, 2, 256, 512, 48

// A queuedUpdate is the remaining work for one incarnation. The queue is ordered by position, and then by index.
type queuedUpdate struct {
	position int64
	// first is the lowest order of a lease that has yet to be visited.
	first []byte
	// isInLeafOrder is set by the first turn of an incarnation that is down and has more than maxUnsortedCount leases, from state version 5 on.
	isInLeafOrder bool
}

func (u *queuedUpdate) getOrder(l *lease) []byte {
	if u.isInLeafOrder {
		return l.leafOrder
	}
	return l.order
}

func computeLeafOrder(name instanceName) []byte {
	serviceHash, instanceHash := sha256.Sum256([]byte(name.service)), sha256.Sum256([]byte(name.instance))
	return slices.Concat(serviceHash[:16], instanceHash[:16])
}

func computeLeaseOrder(name instanceName) []byte {
	hash := sha256.Sum256([]byte(name.service + "/" + name.instance))
	return hash[5:]
}

// updateQueuedEndpoints spends the budget of the slot whose seal is at sealIndex, and returns the remainder.
func (m *nameModel) updateQueuedEndpoints(sealIndex int64) int {
	budget, visited := endpointBudget, map[*lease]bool{}
	for budget > 0 && len(m.queue) > 0 {
		owners := slices.SortedFunc(maps.Keys(m.queue), func(a, b *incarnation) int {
			return cmp.Or(cmp.Compare(m.queue[a].position, m.queue[b].position), cmp.Compare(a.index, b.index))
		})
		for _, owner := range owners[:min(len(owners), turnsPerScan)] {
			if budget > 0 {
				budget -= m.runTurn(owner, budget, sealIndex, visited)
			}
		}
	}
	return budget
}

// runTurn updates the next endpoints of owner, and returns the part of budget that it has used. Visited has the shared
// leases that the slot has updated.
func (m *nameModel) runTurn(owner *incarnation, budget int, sealIndex int64, visited map[*lease]bool) (cost int) {
	update := m.queue[owner]
	if update.first == nil {
		update.isInLeafOrder = owner.isDown && len(owner.leases) > maxUnsortedCount && m.slotStateVersion >= 5
	}
	leases := slices.DeleteFunc(slices.Collect(maps.Keys(owner.leases)), func(l *lease) bool { return bytes.Compare(update.getOrder(l), update.first) < 0 })
	slices.SortFunc(leases, func(a, b *lease) int { return bytes.Compare(update.getOrder(a), update.getOrder(b)) })
	delete(m.queue, owner)
	for visitedCount, l := range leases {
		if visitedCount == registrationsPerTurn || cost >= budget {
			m.queue[owner] = queuedUpdate{sealIndex, update.getOrder(l), update.isInLeafOrder}
			break
		}
		if visited[l] {
			cost++
			continue
		}
		visited[l] = len(l.registrations) > 1 && m.slotStateVersion >= 5
		cost += len(l.registrations)
		wasDown := l.isDown()
		if cost += m.changeLease(l, true, l.showRegistration); l.address != "" && l.isDown() != wasDown {
			cost += statusChangeCost
		}
		m.updateCount++
	}
	return max(cost, 1)
}

// listLeasesUnder returns the leases with an endpoint under name, which is a service, or @ and an alias.
func (m *nameModel) listLeasesUnder(name string) (leases []*lease) {
	services := []string{name}
	if strings.HasPrefix(name, "@") {
		services = slices.Collect(maps.Keys(m.leases))
	}
	for _, service := range services {
		for instance, l := range m.leases[service] {
			if l.hasEndpointUnder(name) && (l.endAge >= m.age || m.getLease(instanceName{service, instance}).hasEndpointUnder(name)) {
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

// maxRevocationSteps is the number of slots after which a revoked host has no lease.
const maxRevocationSteps = 16

// endRevokedLeases ends minCount of revoked, which may be nil, and more while the slot has budget for them.
func (m *nameModel) endRevokedLeases(revoked *host, minCount int) {
	leases := m.listLeases(revoked)
	slices.SortFunc(leases, func(a, b *lease) int { return bytes.Compare(a.leafOrder, b.leafOrder) })
	for endedCount, l := range leases {
		if m.slotStateVersion >= 5 && endedCount >= minCount && m.revokedLeaseCost >= endpointBudget {
			m.revokedHosts[revoked] = cmp.Or(m.revokedHosts[revoked], (len(leases)-endedCount+maxRevocationSteps-1)/maxRevocationSteps)
			return
		}
		m.revokedLeaseCost += 1 + statusChangeCost + m.changeLease(l, m.slotStateVersion >= 5, l.endLease)
		m.updateCount++
	}
	delete(m.revokedHosts, revoked)
}

func (m *nameModel) continueRevocations() {
	for _, revoked := range slices.SortedFunc(maps.Keys(m.revokedHosts), func(a, b *host) int { return cmp.Compare(computeKeyOrder(a.name), computeKeyOrder(b.name)) }) {
		m.endRevokedLeases(revoked, m.revokedHosts[revoked])
	}
}
