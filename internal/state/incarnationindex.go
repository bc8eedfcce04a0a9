package state

import (
	"math/bits"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
)

// Each block of indexesPerBlock consecutive indexes belongs to one datacenter for good, so the incarnations of a failed
// datacenter form few runs. The blocks of a datacenter that have a free index form a stack.
const indexesPerBlock = 64

// An indexBlock record exists while the block has a free index.
type indexBlock struct {
	// FreeMask has bit i set if the index at offset i is free.
	FreeMask uint64
	// Next is the number of the block below it in the stack plus 1, or 0 at the bottom.
	Next uint32
}

func (b *indexBlock) Wire(c *wire.Codec) {
	wire.Uint64(c, &b.FreeMask)
	wire.Uint32(c, &b.Next)
}

// blockCountKey is that of a reference to the first block that no datacenter has. No datacenter has the empty name.
var blockCountKey = kindBlockStack.nameKey("")

func makeBlockKey(number uint32) trie.Key { return kindIndexBlock.orderedKey(int64(number)) }

// loadBlockNumber returns the number in the record at key, or 0 without one.
func (t *transaction) loadBlockNumber(key trie.Key) uint32 {
	record, _ := loadRecord[registry.Reference](t.records, key)
	return record.Index
}

func (t *transaction) storeBlockNumber(key trie.Key, number uint32) {
	t.storeRecord(key, &registry.Reference{Index: number})
}

// allocateIndex takes the lowest free index of the top block of datacenter.
func (t *transaction) allocateIndex(datacenter string) uint32 {
	stackKey, block := kindBlockStack.nameKey(datacenter), &indexBlock{FreeMask: 1<<indexesPerBlock - 1}
	top := t.loadBlockNumber(stackKey)
	if top == 0 {
		top = t.loadBlockNumber(blockCountKey) + 1
		t.storeBlockNumber(blockCountKey, top)
		t.storeBlockNumber(stackKey, top)
	} else {
		block, _ = loadRecord[indexBlock](t.records, makeBlockKey(top-1))
	}
	offset := bits.TrailingZeros64(block.FreeMask)
	if block.FreeMask &^= 1 << offset; block.FreeMask == 0 {
		t.records.Delete(makeBlockKey(top - 1))
		t.storeBlockNumber(stackKey, block.Next)
	} else {
		t.storeRecord(makeBlockKey(top-1), block)
	}
	return (top-1)*indexesPerBlock + uint32(offset)
}

func (t *transaction) freeIndex(datacenter string, index uint32) {
	number, stackKey := index/indexesPerBlock, kindBlockStack.nameKey(datacenter)
	block, isOnStack := loadRecord[indexBlock](t.records, makeBlockKey(number))
	if !isOnStack {
		block.Next = t.loadBlockNumber(stackKey)
		t.storeBlockNumber(stackKey, number+1)
	}
	block.FreeMask |= 1 << (index % indexesPerBlock)
	t.storeRecord(makeBlockKey(number), block)
}
