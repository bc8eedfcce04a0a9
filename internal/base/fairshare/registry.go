package fairshare

import "sync"

// A Registry gives all concurrent users of a key one value, and forgets it when the last has released it.
// It is safe for concurrent use, and the zero value is empty.
type Registry[K comparable, V any] struct {
	mutex   sync.Mutex
	entries map[K]*registryEntry[V]
}

type registryEntry[V any] struct {
	value     V
	userCount int
}

// Acquire returns the value of key, from create if it has no other user. Call release once.
func (r *Registry[K, V]) Acquire(key K, create func() V) (value V, release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.entries[key]
	if entry == nil {
		if r.entries == nil {
			r.entries = map[K]*registryEntry[V]{}
		}
		entry = &registryEntry[V]{value: create()}
		r.entries[key] = entry
	}
	entry.userCount++
	return entry.value, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		entry.userCount--
		if entry.userCount == 0 {
			delete(r.entries, key)
		}
	}
}

// Len returns the number of keys that have a user.
func (r *Registry[K, V]) Len() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.entries)
}
