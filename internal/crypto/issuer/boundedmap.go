package issuer

// A boundedMap keeps at least its newest capacity entries, and at most twice as many.
type boundedMap[K comparable, V any] struct {
	capacity     int
	newer, older map[K]V
}

func (m *boundedMap[K, V]) put(key K, value V) {
	if len(m.newer) >= m.capacity {
		clear(m.older)
		m.newer, m.older = m.older, m.newer
	}
	if m.newer == nil {
		m.newer = map[K]V{}
	}
	m.newer[key] = value
}

func (m *boundedMap[K, V]) get(key K) (V, bool) {
	value, found := m.newer[key]
	if !found {
		value, found = m.older[key]
	}
	return value, found
}
