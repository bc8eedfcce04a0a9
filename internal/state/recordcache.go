package state

import (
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
}

func makeRecordCache() recordCache {
	return recordCache{map[schema.PublicKey]*host{}, map[string]*parsedGrant{}, map[schema.IncarnationID]*registry.Incarnation{}, map[uint32]*registry.Incarnation{}}
}

func (c recordCache) removeAll() {
	clear(c.authors)
	clear(c.grants)
	clear(c.incarnationsByID)
	clear(c.incarnationsByIndex)
}

func (c recordCache) removeIncarnation(index uint32) {
	if cached := c.incarnationsByIndex[index]; cached != nil {
		delete(c.incarnationsByID, cached.ID)
		delete(c.incarnationsByIndex, index)
	}
}

// addAuthor caches a copy of record, which the principal of key names.
func (c recordCache) addAuthor(key schema.PublicKey, record *host) {
	if record.Key == key {
		c.authors[key] = new(*record)
	}
}
