package state

import (
	"strings"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// A recordCache holds decoded records. It is exact: the functions that store those records update it,
// and a rollback clears it.
type recordCache struct {
	// authors has the record of each key in the role of a host, and grants that of each group.
	authors map[schema.PublicKey]*host
	grants  map[string]*parsedGrant
	// These have the same incarnations, which have been named by a request and still have their IDs.
	incarnationsByID    map[schema.IncarnationID]*registry.Incarnation
	incarnationsByIndex map[uint32]*registry.Incarnation
	blocks              recordBlocks
}

// recordBlocks holds the cached records and their strings in a few large allocations. Separate objects would take Go's
// collector a cache miss each, in every cycle. No slot is reused, so a pointer stays valid after its record leaves the cache.
type recordBlocks struct {
	// hosts and incarnations are the unused slots of the latest blocks.
	hosts        []host
	incarnations []registry.Incarnation
	labels       strings.Builder
	// recordCount is the number of slots that were taken.
	recordCount int
}

// A block has as many slots as all earlier ones together, up to maxBlockRecords, so that a dry run allocates little.
const maxBlockRecords, labelBytesPerRecord = 256, 32

func newRecordCache() *recordCache {
	return &recordCache{
		authors: map[schema.PublicKey]*host{}, grants: map[string]*parsedGrant{},
		incarnationsByID: map[schema.IncarnationID]*registry.Incarnation{}, incarnationsByIndex: map[uint32]*registry.Incarnation{},
	}
}

func (c *recordCache) removeAll() {
	clear(c.authors)
	clear(c.grants)
	clear(c.incarnationsByID)
	clear(c.incarnationsByIndex)
	c.blocks = recordBlocks{}
}

func (c *recordCache) removeIncarnation(index uint32) {
	if cached := c.incarnationsByIndex[index]; cached != nil {
		delete(c.incarnationsByID, cached.ID)
		delete(c.incarnationsByIndex, index)
	}
}

// addAuthor caches a copy of record, which the principal of key names. It moves the strings of record into the blocks,
// since storeHost will overwrite the copy with it.
func (c *recordCache) addAuthor(key schema.PublicKey, record *host) {
	if record.Key == key {
		c.dropSparseBlocks()
		c.blocks.moveLabels(&record.Name, &record.Group, &record.Datacenter)
		c.authors[key] = copyToBlock(&c.blocks, &c.blocks.hosts, record)
	}
}

// addIncarnation caches a copy of record.
func (c *recordCache) addIncarnation(record *registry.Incarnation) {
	c.dropSparseBlocks()
	cached := copyToBlock(&c.blocks, &c.blocks.incarnations, record)
	c.blocks.moveLabels(&cached.Host, &cached.Datacenter, &cached.Process)
	c.incarnationsByID[cached.ID], c.incarnationsByIndex[cached.Index] = cached, cached
}

// dropSparseBlocks empties the cache once most slots hold removed records, since one cached record retains its whole block.
func (c *recordCache) dropSparseBlocks() {
	if c.blocks.recordCount > 2*(len(c.authors)+len(c.incarnationsByID)+maxBlockRecords) {
		c.removeAll()
	}
}

func (b *recordBlocks) getBlockLength() int { return min(b.recordCount+1, maxBlockRecords) }

func copyToBlock[T any](b *recordBlocks, unused *[]T, record *T) *T {
	if len(*unused) == 0 {
		*unused = make([]T, b.getBlockLength())
	}
	slot := &(*unused)[0]
	*slot, *unused = *record, (*unused)[1:]
	b.recordCount++
	return slot
}

// moveLabels replaces each label with an equal string in the blocks.
func (b *recordBlocks) moveLabels(labels ...*string) {
	for _, label := range labels {
		if b.labels.Cap()-b.labels.Len() < len(*label) {
			b.labels.Reset()
			b.labels.Grow(max(len(*label), labelBytesPerRecord*b.getBlockLength()))
		}
		start := b.labels.Len()
		b.labels.WriteString(*label)
		*label = b.labels.String()[start:]
	}
}
