package bundle

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// An expiringMap holds each value for a fixed lifetime, and bounds the cost of each member's values.
type expiringMap[K comparable, V any] struct {
	scheduler sched.Scheduler
	lifetime  time.Duration
	maxCost   int
	entries   map[K]expiringEntry[V]
	costs     map[schema.MemberID]int
}

type expiringEntry[V any] struct {
	value     V
	expiresAt time.Duration
}

func newExpiringMap[K comparable, V any](scheduler sched.Scheduler, lifetime time.Duration, maxCost int) expiringMap[K, V] {
	return expiringMap[K, V]{scheduler, lifetime, maxCost, map[K]expiringEntry[V]{}, map[schema.MemberID]int{}}
}

// setValue reports whether it has stored value. It has not if cost would take owner above maxCost.
func (m *expiringMap[K, V]) setValue(key K, value V, owner schema.MemberID, cost int) bool {
	if m.costs[owner]+cost > m.maxCost {
		return false
	}
	expiresAt := m.scheduler.Now() + m.lifetime
	m.entries[key] = expiringEntry[V]{value, expiresAt}
	m.costs[owner] += cost
	m.scheduler.After(m.lifetime, func() {
		m.costs[owner] -= cost
		if m.entries[key].expiresAt == expiresAt {
			delete(m.entries, key)
		}
	})
	return true
}

// findValue ignores an expired entry whose timer is late.
func (m *expiringMap[K, V]) findValue(key K) (value V, found bool) {
	entry := m.entries[key]
	return entry.value, m.scheduler.Now() < entry.expiresAt
}
