package state

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

func TestRecordCacheKeepsCopiesValid(t *testing.T) {
	t.Parallel()
	cache := newRecordCache()
	var copies []*registry.Incarnation
	makeRecord := func(index int) registry.Incarnation {
		return registry.Incarnation{ID: schema.IncarnationID(index + 1), Index: uint32(index), Host: fmt.Sprint("host-", index), Datacenter: "east", Process: "agent"}
	}
	for index := range 20 * maxBlockRecords {
		cache.addIncarnation(new(makeRecord(index)))
		copies = append(copies, cache.incarnationsByIndex[uint32(index)])
		if index%maxBlockRecords > 0 {
			cache.removeIncarnation(uint32(index))
		}
		if limit := 2*(len(cache.incarnationsByID)+maxBlockRecords) + 2; cache.blocks.recordCount > limit {
			t.Fatalf("the blocks hold %d records, expected at most %d", cache.blocks.recordCount, limit)
		}
	}
	for index, cached := range copies {
		requireEqual(t, "cached incarnation", *cached, makeRecord(index))
	}
}
