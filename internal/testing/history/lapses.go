package history

import (
	"cmp"
	"maps"
	"slices"
)

// lapseLeafBudget bounds, from state version 5, the cost of the leaves that the lapses of a slot without requests change.
const lapseLeafBudget = 16384

// followsLapseBudget reports whether the model knows the slot in which each overdue lease ends.
func (m *nameModel) followsLapseBudget() bool { return m.slotStateVersion >= 5 && m.isExact() }

func (l *lease) getDeadline() int64 {
	deadline := l.endAge
	for _, r := range l.registrations {
		deadline = min(deadline, r.endAge)
	}
	return deadline
}

// listDueLeases returns those that end before age, or have a registration that does, if the model followsLapseBudget.
func (m *nameModel) listDueLeases(age int64) (due []*lease) {
	if !m.followsLapseBudget() {
		return nil
	}
	for _, leases := range m.leases {
		for _, l := range leases {
			if l.holder != nil && l.getDeadline() < age {
				due = append(due, l)
			}
		}
	}
	return due
}

// countEndpointLeaves returns the number of leaves of all leases.
func (m *nameModel) countEndpointLeaves() (leafCount int) {
	for name := range m.listAllNames() {
		counts := m.gradualNames[name]
		if counts == nil {
			counts = m.countStatuses(name, "")
			counts.finishTransition()
		}
		for _, l := range m.listLeasesUnder(name) {
			leafCount += m.countLeaves(counts.getLayout(), l, name)
		}
	}
	return leafCount
}

func (m *nameModel) listAllNames() map[string]bool {
	names := map[string]bool{}
	for _, leases := range m.leases {
		maps.Copy(names, listNames(slices.Collect(maps.Values(leases))...))
	}
	return names
}

// applyBudgetedLapses follows the requests of a slot with age, before which the leases had previousLeafCount leaves.
func (m *nameModel) applyBudgetedLapses(age int64, previousLeafCount int) {
	due := m.listDueLeases(age)
	if len(due) == 0 {
		return
	}
	slices.SortFunc(due, func(a, b *lease) int {
		return cmp.Or(cmp.Compare(a.getDeadline(), b.getDeadline()), cmp.Compare(a.keyOrder, b.keyOrder))
	})
	for budget := lapseLeafBudget + 2*max(m.countEndpointLeaves()-previousLeafCount, 0); budget > 0 && len(due) > 0; due = due[1:] {
		l := due[0]
		budget -= m.changeLease(l, true, func() {
			if l.endAge < age {
				l.endLease()
				return
			}
			l.deleteRegistrations(nil, func(r *registration) bool { return r.endAge < age })
			l.showRegistration()
		})
	}
}
