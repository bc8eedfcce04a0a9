package state

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

// Each batch with a revocation publishes a CRL. So that it need not read every record, a Publication keeps the encoded
// entries in blocks, and shares those that have not changed with its predecessor. See journal/revocation-changes.md.

// maxBlockEntryCount balances the records that one revocation reads against the blocks that each publication lists.
const maxBlockEntryCount = 64

// A revocationBlock is immutable. It has the revocation records from firstIndex up to the next block.
type revocationBlock struct {
	firstIndex int64
	encoded    []byte
	// No record has a lower EndAge or NotAfter.
	minEndAge   time.Duration
	minNotAfter schema.Timestamp
}

// A blockBuilder derives the blocks of a publication.
type blockBuilder struct {
	records recordStore
	// A record has expired if it precedes both age and time, since wall time may have jumped ahead and may step back.
	age  time.Duration
	time schema.Timestamp
	// listedTime replaces time for a record that the previous publication lists, which is any but those of the sorted addedIndexes.
	listedTime   schema.Timestamp
	addedIndexes []int64

	blocks []*revocationBlock
	// newByteCount counts the encoded bytes that no earlier block has.
	newByteCount int
	// deleted has the certificates of the expired records.
	deleted []issuedCertificate
}

// updateBlocks deletes the expired records, and lists the others. Previous has all records but those of addedIndexes.
func (b *blockBuilder) updateBlocks(previous []*revocationBlock, addedIndexes []int64) {
	slices.Sort(addedIndexes)
	b.addedIndexes = addedIndexes
	if len(previous) == 0 {
		b.encodeRange(0, math.MaxInt64)
		return
	}
	b.blocks = make([]*revocationBlock, 0, len(previous)+1)
	var start int64
	for position, block := range previous {
		end := int64(math.MaxInt64)
		if position+1 < len(previous) {
			end = previous[position+1].firstIndex
		}
		isOutdated := block.minEndAge < b.age && block.minNotAfter < b.listedTime
		for len(addedIndexes) > 0 && addedIndexes[0] < end {
			isOutdated, addedIndexes = true, addedIndexes[1:]
		}
		if isOutdated {
			b.encodeRange(start, end)
		} else {
			b.blocks = append(b.blocks, block)
		}
		start = end
	}
}

// encodeRange adds the blocks of the records from the index start up to end.
func (b *blockBuilder) encodeRange(start, end int64) {
	var kept []revocation
	var expired []issuedCertificate
	for _, value := range b.records.ScanFrom(kindRevocation.prefix(), kindRevocation.orderedKey(start)) {
		record := decodeRecord[revocation](value)
		if record.Index >= end {
			break
		}
		if b.hasExpired(record) {
			expired = append(expired, record.issuedCertificate)
		} else {
			kept = append(kept, *record)
		}
	}
	for _, certificate := range expired {
		b.records.Delete(kindRevocation.orderedKey(certificate.Index))
	}
	b.deleted = append(b.deleted, expired...)
	for blockCount := (len(kept) + maxBlockEntryCount - 1) / maxBlockEntryCount; blockCount > 0; blockCount-- {
		count := len(kept) / blockCount
		b.addBlock(kept[:count])
		kept = kept[count:]
	}
}

func (b *blockBuilder) hasExpired(record *revocation) bool {
	_, isAdded := slices.BinarySearch(b.addedIndexes, record.Index)
	return record.EndAge < b.age && (record.NotAfter < b.listedTime || isAdded && record.NotAfter < b.time)
}

func (b *blockBuilder) addBlock(records []revocation) {
	block, entries := &revocationBlock{firstIndex: records[0].Index, minEndAge: math.MaxInt64, minNotAfter: math.MaxInt64}, make([]pki.Revocation, len(records))
	for position, record := range records {
		block.minEndAge, block.minNotAfter = min(block.minEndAge, record.EndAge), min(block.minNotAfter, record.NotAfter)
		entries[position] = pki.Revocation{Index: record.Index, Time: record.Time}
	}
	var err error
	if block.encoded, err = pki.EncodeRevocations(entries); err != nil {
		panic(fmt.Sprintf("state: encode the index and time of a revocation: %v", err))
	}
	b.blocks, b.newByteCount = append(b.blocks, block), b.newByteCount+len(block.encoded)
}
