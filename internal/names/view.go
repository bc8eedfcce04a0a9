package names

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// A view is everything that a Resolver has verified. It is immutable once published.
type view struct {
	// head is nil before the first sync.
	head    *schema.Head
	partial *delta.Partial
	// mirror replaces partial in a mirror, and is nil otherwise. Fill is set until a mirror is complete, or complete again.
	mirror *delta.Mirror
	fill   *fill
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
	// partialNames are those of which partial holds only a sample and the first pages.
	partialNames []partialName
	// derived maps a Query with All to the Record that a lookup has built. It is nil except in a mirror.
	derived *sync.Map
}

func (v *view) getTTL(now time.Duration) time.Duration { return max(v.deadline-now, 0) }

func (v *view) getSource() delta.Source {
	if v.mirror != nil {
		return v.mirror
	}
	return v.partial
}

// deriveRecord answers an uncached query from the nodes held for other queries: an absent name, one
// instance of a cached service, or anything in a mirror. It returns nil otherwise.
func (v *view) deriveRecord(query Query) *Record {
	selector := query.getSelector()
	switch subtree, isProven := v.getSource().FindSubtree(selector.Prefix); {
	case !isProven || v.head == nil:
		return nil
	case subtree.LeafCount == 0:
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

// A valueList collects values, each after its length in two bytes.
type valueList struct {
	encoded []byte
	count   int
}

var valueListPool = sync.Pool{New: func() any { return new(valueList) }}

func (l *valueList) appendValue(value []byte) {
	l.encoded, l.count = append(binary.BigEndian.AppendUint16(l.encoded, uint16(len(value))), value...), l.count+1
}

// buildRecord returns the Record for selector, or nil if the view does not prove it. That is previous, which may
// be nil, if its contents have not changed.
func (v *view) buildRecord(query Query, selector delta.Selector, previous *Record) *Record {
	values := valueListPool.Get().(*valueList)
	defer valueListPool.Put(values)
	*values = valueList{encoded: values.encoded[:0]}
	if !v.getSource().VisitValues(selector, values.appendValue) {
		return nil
	}
	subtree, _ := v.getSource().FindSubtree(selector.Prefix)
	complete := values.count == subtree.LeafCount
	if previous != nil && previous.values == string(values.encoded) && previous.Complete == complete {
		return previous
	}
	record := &Record{Complete: complete, query: query, selector: selector, values: string(values.encoded), leafCount: values.count}
	if previous != nil {
		record.usedAt.Store(previous.usedAt.Load())
		record.addedAt = previous.addedAt
	}
	return record
}

// decodeOnce must precede any use of Endpoints. Most records are replaced before a lookup needs them.
func (r *Record) decodeOnce() {
	r.decoding.Do(func() {
		r.Endpoints = make([]schema.Endpoint, 0, r.leafCount)
		section := r.query.getSection()
		for rest := r.values; rest != ""; {
			end := 2 + int(rest[0])<<8 + int(rest[1])
			if leaf, ok := nametrie.ParseLeaf(rest[2:end]); ok && r.query.matchesLeaf(section, &leaf) {
				r.Endpoints = append(r.Endpoints, leaf.Endpoint)
			}
			rest = rest[end:]
		}
	})
}
