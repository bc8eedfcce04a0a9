package state

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
)

// An updateLayer holds the latest update of each key that one batch has changed. Once the batch has run,
// another goroutine may read updates.
type updateLayer struct {
	updates []trie.Update
	// table is a hash table with linear probing. Its length is zero or a power of two, and at most half is in use.
	table []tableEntry
	// kinds has the bit of the first byte of each key.
	kinds [4]uint64
	// orders has an element for each first byte that a scan has needed.
	orders []keyOrder
	values valueBuffer
}

// A tableEntry is empty if number is 0, and otherwise refers to updates[number-1].
type tableEntry struct{ hash, number uint32 }

// A keyOrder sorts the keys with one first byte among the first coveredCount updates.
type keyOrder struct {
	firstByte    byte
	coveredCount int
	indexes      []int32
}

// keySeed keeps authors from choosing keys that collide. No result depends on it.
var keySeed = maphash.MakeSeed()

func hashKey(key *trie.Key) uint32 { return uint32(maphash.Bytes(keySeed, key[:])) }

func (l *updateLayer) hasKind(firstByte byte) bool {
	return l.kinds[firstByte/64]>>(firstByte%64)&1 == 1
}

// findEntry returns the entry of key, or the empty one that it would take.
func (l *updateLayer) findEntry(key *trie.Key, hash uint32) *tableEntry {
	mask := uint32(len(l.table) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if entry := &l.table[index]; entry.number == 0 || entry.hash == hash && l.updates[entry.number-1].Key == *key {
			return entry
		}
	}
}

// grow makes room for count updates in all.
func (l *updateLayer) grow(count int) {
	// The table's unused capacity is zero, so the next one may take it.
	previous, length := l.table, max(len(l.table), 8)
	for length < 2*count {
		length *= 2
	}
	l.updates, l.table = slices.Grow(l.updates, count-len(l.updates)), slices.Grow(previous[len(previous):], length)[:length]
	for _, entry := range previous {
		if entry.number != 0 {
			*l.findEntry(&l.updates[entry.number-1].Key, entry.hash) = entry
		}
	}
}

// reset empties l, and keeps its memory. That overwrites its values.
func (l *updateLayer) reset() {
	clear(l.updates)
	clear(l.table)
	l.values.reset()
	*l = updateLayer{updates: l.updates[:0], table: l.table[:0], values: l.values}
}

// Set retains value. A nil value deletes key.
func (l *updateLayer) Set(key trie.Key, value []byte) {
	if 2*len(l.updates) >= len(l.table) {
		l.grow(2*len(l.updates) + 1)
	}
	hash := hashKey(&key)
	if entry := l.findEntry(&key, hash); entry.number != 0 {
		l.updates[entry.number-1].Value = value
	} else {
		l.updates = append(l.updates, trie.Update{Key: key, Value: value})
		*entry = tableEntry{hash, uint32(len(l.updates))}
		l.kinds[key[0]/64] |= 1 << (key[0] % 64)
	}
}

// searchKey returns the position in sorted of the first key that is not below key.
func (l *updateLayer) searchKey(sorted []int32, key *trie.Key) int {
	position, _ := slices.BinarySearchFunc(sorted, key, func(index int32, key *trie.Key) int { return bytes.Compare(l.updates[index].Key[:], key[:]) })
	return position
}

// sortKind returns the indexes of the updates with firstByte, in key order. A call costs a search for each new one.
func (l *updateLayer) sortKind(firstByte byte) []int32 {
	position := slices.IndexFunc(l.orders, func(order keyOrder) bool { return order.firstByte == firstByte })
	if position < 0 {
		position, l.orders = len(l.orders), append(l.orders, keyOrder{firstByte: firstByte})
	}
	order := &l.orders[position]
	var added []int32
	for ; order.coveredCount < len(l.updates); order.coveredCount++ {
		if l.updates[order.coveredCount].Key[0] == firstByte {
			added = append(added, int32(order.coveredCount))
		}
	}
	slices.SortFunc(added, func(a, b int32) int { return bytes.Compare(l.updates[a].Key[:], l.updates[b].Key[:]) })
	// The merge runs from the end, so that it moves each index once.
	end := len(order.indexes)
	order.indexes = append(order.indexes, added...)
	for rank, index := range slices.Backward(added) {
		start := l.searchKey(order.indexes[:end], &l.updates[index].Key)
		copy(order.indexes[start+rank+1:], order.indexes[start:end])
		order.indexes[start+rank], end = index, start
	}
	return order.indexes
}

// An overlay is a recordStore of a trie and of the updates that are not merged into it yet. So a batch can
// run while the tries of earlier ones are being hashed. A prefix must have at least 8 bits. It returns copies of values,
// since a decoded record may alias its encoding and outlive the layer. See journal/executor-pipeline.md.
type overlay struct {
	base trie.Reader
	// layers is in the order of the batches. The last one takes the updates.
	layers []*updateLayer
}

func newOverlay(base trie.Trie) *overlay { return &overlay{base: trie.Reader{Trie: base}} }

func (o *overlay) Store(key trie.Key, record wire.Message) {
	o.Set(key, o.layers[len(o.layers)-1].values.encodeValue(record))
}

func (o *overlay) Set(key trie.Key, value []byte) { o.layers[len(o.layers)-1].Set(key, value) }
func (o *overlay) Delete(key trie.Key)            { o.Set(key, nil) }
func (o *overlay) PrefetchValues(keys []trie.Key) { o.base.PrefetchValues(keys) }

func (o *overlay) Get(key trie.Key) ([]byte, bool) {
	hash := hashKey(&key)
	for _, layer := range slices.Backward(o.layers) {
		if !layer.hasKind(key[0]) {
			continue
		}
		if entry := layer.findEntry(&key, hash); entry.number != 0 {
			value := layer.updates[entry.number-1].Value
			return bytes.Clone(value), value != nil
		}
	}
	return o.base.Get(key)
}

// Scan yields the keys in prefix and their values in key order. The caller must not update the overlay meanwhile.
func (o *overlay) Scan(prefix trie.Prefix) iter.Seq2[trie.Key, []byte] {
	return o.ScanFrom(prefix, prefix.First())
}

// ScanFrom is Scan without the keys below start.
func (o *overlay) ScanFrom(prefix trie.Prefix, start trie.Key) iter.Seq2[trie.Key, []byte] {
	return func(yield func(trie.Key, []byte) bool) {
		updates := o.selectUpdates(prefix, start)
		next := updates.popFirst()
		for key, value := range o.base.ScanFrom(prefix, start) {
			for ; next != nil && compareKeys(next.Key, key) <= 0; next = updates.popFirst() {
				if next.Key == key {
					value = bytes.Clone(next.Value)
				} else if next.Value != nil && !yield(next.Key, bytes.Clone(next.Value)) {
					return
				}
			}
			if value != nil && !yield(key, value) {
				return
			}
		}
		for next != nil && (next.Value == nil || yield(next.Key, bytes.Clone(next.Value))) {
			next = updates.popFirst()
		}
	}
}

// Count returns the number of keys in prefix.
func (o *overlay) Count(prefix trie.Prefix) int {
	count, updates := o.base.Count(prefix), o.selectUpdates(prefix, prefix.First())
	for update := updates.popFirst(); update != nil; update = updates.popFirst() {
		if _, isInBase := o.base.Get(update.Key); isInBase {
			count--
		}
		if update.Value != nil {
			count++
		}
	}
	return count
}

// An updateMerger has a cursor for each layer, oldest first.
type updateMerger []layerCursor

type layerCursor struct {
	layer   *updateLayer
	indexes []int32
}

// selectUpdates returns the updates in prefix from start on.
func (o *overlay) selectUpdates(prefix trie.Prefix, start trie.Key) (merger updateMerger) {
	if prefix.Len() < 8 {
		panic("state: scan of more than one kind of record")
	}
	first := prefix.First()
	if compareKeys(start, first) < 0 {
		start = first
	}
	for _, layer := range o.layers {
		if !layer.hasKind(first[0]) {
			continue
		}
		indexes := layer.sortKind(first[0])
		indexes = indexes[layer.searchKey(indexes, &start):]
		end, _ := slices.BinarySearchFunc(indexes, prefix, func(index int32, prefix trie.Prefix) int {
			if prefix.Contains(trie.NewPrefix(layer.updates[index].Key, trie.KeyBits)) {
				return -1
			}
			return 1
		})
		if end > 0 {
			merger = append(merger, layerCursor{layer, indexes[:end]})
		}
	}
	return merger
}

// popFirst removes the updates of the lowest key, and returns the latest of them. It returns nil at the end.
func (m updateMerger) popFirst() (first *trie.Update) {
	for i := range m {
		if update := m[i].peekUpdate(); update != nil && (first == nil || compareKeys(update.Key, first.Key) <= 0) {
			first = update
		}
	}
	for i := range m {
		if update := m[i].peekUpdate(); update != nil && update.Key == first.Key {
			m[i].indexes = m[i].indexes[1:]
		}
	}
	return first
}

func (c *layerCursor) peekUpdate() *trie.Update {
	if len(c.indexes) == 0 {
		return nil
	}
	return &c.layer.updates[c.indexes[0]]
}
