package trie

import (
	"encoding/binary"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// maxIndexedDepth bounds the depth of the inner nodes that a Diff indexes, so that a prefix fits
// in a word. Hashed keys branch well above it.
const maxIndexedDepth = 63

// A Diff produces the deltas of many selections between one pair of tries. They are the bytes that
// ProveDelta returns, but ProveDelta spends its time on cache misses in two large tries. A Diff
// copies each node into a compact array when a delta first visits it, and encodes each fully
// selected subtree once, even across Reset. See journal/names-sync-cost.md.
//
// The zero Diff is between two empty tries. A Diff is not safe for concurrent use.
type Diff struct {
	base, next Trie
	// entries[0] is the root, and sources[i] holds the nodes from which entries[i] was made.
	entries  []diffEntry
	sources  []diffSource
	subtrees subtreeCache
	// keys holds the first word of each selector of the current delta.
	keys []uint64
}

type entryKind uint8

const (
	entryUnchanged entryKind = iota
	// entryIndexed is an inner node whose base node is absent or has the same prefix. A selection
	// that both versions share then splits alike in both.
	entryIndexed
	entryUnindexed
)

// A diffEntry is a node of the next trie, compared with its base node.
type diffEntry struct {
	hash      schema.Hash
	prefix    uint64
	leafCount uint32
	// baseLeafCount is 0 if the base node is absent.
	baseLeafCount uint32
	// firstChild is the index of the first of two adjacent entries, or 0 until they are needed.
	firstChild uint32
	depth      uint8
	kind       entryKind
}

type diffSource struct{ next, base node }

// Reset makes d the Diff from base to next, and reuses its memory.
func (d *Diff) Reset(base, next Trie) {
	defer d.keepVersionsAlive()
	clear(d.sources)
	d.base, d.next, d.entries, d.sources = base, next, d.entries[:0], d.sources[:0]
	if !next.root.isNil() {
		d.addEntry(next.root, base.root)
	}
}

func (d *Diff) keepVersionsAlive() {
	d.base.pin.KeepAlive()
	d.next.pin.KeepAlive()
}

// AppendDelta appends the delta that moves a Partial of the base under held to a Partial of the next
// trie under requested. MaxLength includes output.
func (d *Diff) AppendDelta(output []byte, format Format, held, requested Selection, maxLength int) ([]byte, error) {
	defer d.keepVersionsAlive()
	if d.next.root.isNil() {
		return append(output, tagEmpty), nil
	}
	e := newDeltaEncoder(output, format, &requested.sample, maxLength)
	e.subtrees = &d.subtrees
	c, base := cursor{selectors: requested.selectors}, alignRoot(d.base.root, held, requested)
	e.writer.writeHeader(!base.isNil())
	isShared := d.base.root.isNil() || !base.isNil() && c.equals(base.cursor)
	if isShared && d.entries[0].kind == entryIndexed && d.loadKeys(c.selectors) {
		d.encodeEntry(e, 0, c.selectors, d.keys, 0)
	} else {
		e.encodeNode(d.next.root, c, 0, base)
	}
	return e.finish()
}

// loadKeys reports whether every selector is longer than the prefix of any indexed node.
func (d *Diff) loadKeys(selectors []Selector) bool {
	d.keys = d.keys[:0]
	for i := range selectors {
		if selectors[i].Prefix.length <= maxIndexedDepth {
			return false
		}
		d.keys = append(d.keys, binary.BigEndian.Uint64(selectors[i].Prefix.key[:]))
	}
	return true
}

func (d *Diff) addEntry(next, base node) {
	var entry diffEntry
	switch {
	case next == base || !base.isNil() && next.hash == base.hash:
	case next.depth <= maxIndexedDepth && (base.isNil() || base.getPrefix() == next.getPrefix()):
		entry = diffEntry{kind: entryIndexed, hash: next.hash, prefix: binary.BigEndian.Uint64(next.keyHead[:]), leafCount: next.leafCount, depth: uint8(next.depth)}
		entry.baseLeafCount = uint32(base.countLeaves())
	default:
		entry = diffEntry{kind: entryUnindexed, hash: next.hash}
	}
	d.entries, d.sources = append(d.entries, entry), append(d.sources, diffSource{next, base})
}

// addChildren returns the index of the first child of the indexed entry at index.
func (d *Diff) addChildren(index uint32) uint32 {
	firstChild, source := uint32(len(d.entries)), d.sources[index]
	var bases [2]node
	if !source.base.isNil() {
		bases = source.base.getChildren()
	}
	d.entries[index].firstChild = firstChild
	d.addEntry(source.next.getChild(0), bases[0])
	d.addEntry(source.next.getChild(1), bases[1])
	return firstChild
}

// encodeEntry is deltaEncoder.encodeNode for selectors that reach both the entry and its base node.
// Keys holds their first words.
func (d *Diff) encodeEntry(e *deltaEncoder, index uint32, selectors []Selector, keys []uint64, knownBits int) {
	switch entry := &d.entries[index]; {
	case entry.kind == entryUnchanged:
		e.nodeCount++
		e.writer.writeUnchanged()
	case len(keys) == 0:
		e.nodeCount++
		e.writer.writeChanged(!d.base.root.isNil())
		e.writer.writePruned(&entry.hash)
	case entry.kind == entryUnindexed:
		c, source := cursor{selectors: selectors}, d.sources[index]
		e.encodeNode(source.next, c, knownBits, baseNode{source.base, c})
	default:
		depth, prefix, firstChild := int(entry.depth), entry.prefix, entry.firstChild
		nodePrefix := Prefix{length: uint16(depth)}
		binary.BigEndian.PutUint64(nodePrefix.key[:], prefix)
		hasBase := entry.baseLeafCount > 0
		e.nodeCount++
		e.writer.writeChanged(hasBase)
		e.writer.writeInner(nodeContext{knownBits: knownBits, baseLeafCount: entry.baseLeafCount, isActive: true}, nodePrefix, entry.leafCount, hasBase)
		if firstChild == 0 {
			firstChild = d.addChildren(index)
		}
		branchBit := uint64(1) << (63 - depth)
		start, middle, end := countBelow(keys, prefix), countBelow(keys, prefix|branchBit), len(keys)
		for end > middle && keys[end-1] > prefix|branchBit|(branchBit-1) {
			end--
		}
		d.encodeEntry(e, firstChild, selectors[start:middle], keys[start:middle], depth+1)
		d.encodeEntry(e, firstChild+1, selectors[middle:end], keys[middle:end], depth+1)
	}
}

// countBelow returns the number of sorted keys, of which there is at least one, below limit.
func countBelow(keys []uint64, limit uint64) int {
	if keys[0] >= limit {
		return 0
	}
	count, _ := slices.BinarySearch(keys, limit)
	return count
}
