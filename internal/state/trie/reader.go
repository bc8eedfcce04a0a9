package trie

// A Reader is a Trie that remembers where its latest prefetches have ended, so that a Get of such a key does not
// walk again. It is for one goroutine.
type Reader struct {
	Trie
	// results, unless nil, are of prefetched.
	results    *lookupResults
	prefetched Trie
}

// lookupResults is a direct-mapped cache. Keys that collide only lose the saving.
type lookupResults [256]lookupResult

type lookupResult struct {
	key Key
	// leaf is nil for an absent key.
	leaf  *header
	isSet bool
}

// getSlot uses the last bytes of a leading 32-bit number, of a 64-bit number and of a hash.
func (r *lookupResults) getSlot(key *Key) *lookupResult { return &r[key[4]^key[8]^key[len(key)-1]] }

// PrefetchValues looks up keys together, so that their cache misses overlap.
func (r *Reader) PrefetchValues(keys []Key) {
	if r.results == nil {
		r.results = new(lookupResults)
	} else if r.prefetched != r.Trie {
		clear(r.results[:])
	}
	r.prefetched = r.Trie
	r.prefetch(keys, false, r.results)
}

// Get is that of the Trie.
func (r *Reader) Get(key Key) ([]byte, bool) {
	if r.results != nil && r.prefetched == r.Trie {
		if result := r.results.getSlot(&key); result.isSet && result.key == key {
			if result.leaf == nil {
				return nil, false
			}
			return keepAlive(r.pin, append([]byte(nil), result.leaf.getValue()...)), true
		}
	}
	return r.Trie.Get(key)
}
