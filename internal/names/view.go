package names

import (
	"cmp"
	"encoding/binary"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A view is everything that a Resolver has verified. It is immutable once published.
type view struct {
	// head is nil before the first sync.
	head    *schema.Head
	partial trie.Partial
	// isHeadDropped is set from an admin recovery that may have dropped head until the next sync.
	isHeadDropped bool
	// selectionID is the name by which sessions know the selection of partial.
	selectionID uint64
	deadline    time.Duration
	// refreshError wraps ErrNotFresh if the last sync with a nonce has failed.
	refreshError error

	// subscribed holds a Record for each selector that a query has added, in order of addition.
	subscribed []*Record
	// records indexes subscribed and, in a mirror, the sampled Record of every service.
	records map[Query]*Record
	// derived maps a Query with All to the Record that a lookup has built. It is nil except in a mirror.
	derived *sync.Map
}

func (v *view) getTTL(now time.Duration) time.Duration { return max(v.deadline-now, 0) }

// deriveRecord answers an uncached query from the nodes held for other queries: an absent name, one
// instance of a cached service, or anything in a mirror. It returns nil otherwise.
func (v *view) deriveRecord(query Query) *Record {
	selector := query.getSelector()
	switch leaves, _, proven := v.partial.Select(selector); {
	case !proven || v.head == nil:
		return nil
	case leaves.Len() == 0:
		return absentRecord
	case query.Instance != "":
		return v.buildRecord(query, selector, nil)
	case v.derived != nil:
		record, found := v.derived.Load(query)
		if !found {
			record, _ = v.derived.LoadOrStore(query, v.buildRecord(query, selector, nil))
		}
		return record.(*Record)
	default:
		return nil
	}
}

// buildRecord returns the Record for a selector that the view covers. That is previous, which may
// be nil, if its contents have not changed.
func (v *view) buildRecord(query Query, selector trie.Selector, previous *Record) *Record {
	leaves, prefixCount, _ := v.partial.Select(selector)
	complete := leaves.Len() == prefixCount
	if previous != nil && previous.digest == leaves.Root() && previous.Complete == complete {
		return previous
	}
	record := &Record{Complete: complete, query: query, selector: selector, digest: leaves.Root(), leaves: leaves, leafCount: leaves.Len()}
	if previous != nil {
		record.usedAt.Store(previous.usedAt.Load())
		record.addedAt = previous.addedAt
	}
	return record
}

// decodeOnce must precede any use of Endpoints. Most records are replaced before a lookup needs them.
// Previous is nil, or a Record whose unchanged endpoints are copied.
func (r *Record) decodeOnce(previous *Record) {
	r.decoding.Do(func() {
		if previous != nil {
			previous.decodeOnce(nil)
		}
		r.decodeEndpoints(r.leaves, cmp.Or(previous, &Record{}))
		r.leaves = trie.Trie{}
	})
}

// An endpointSource identifies the leaf from which an endpoint was decoded.
type endpointSource struct {
	// order is the start of the instance's half of the key.
	order uint64
	hash  schema.Hash
}

// decodeEndpoints sets the Record's endpoints from leaves, and copies the unchanged ones from previous.
func (r *Record) decodeEndpoints(leaves trie.Trie, previous *Record) {
	r.Endpoints, r.sources = make([]schema.Endpoint, 0, leaves.Len()), make([]endpointSource, 0, leaves.Len())
	index := 0
	for key, summary := range leaves.SummarizeFrom(trie.Key{}) {
		source := endpointSource{binary.BigEndian.Uint64(key[nametrie.ServiceBits/8:]), summary.Hash}
		for index < len(previous.sources) && previous.sources[index].order < source.order {
			index++
		}
		if index < len(previous.sources) && previous.sources[index] == source {
			r.Endpoints, r.sources = append(r.Endpoints, previous.Endpoints[index]), append(r.sources, source)
			continue
		}
		var leaf nametrie.Leaf
		if value, _ := leaves.Get(key); wire.Unmarshal(value, &leaf) == nil && r.query.matchesLeaf(&leaf) {
			r.Endpoints, r.sources = append(r.Endpoints, leaf.Endpoint), append(r.sources, source)
		}
	}
}
