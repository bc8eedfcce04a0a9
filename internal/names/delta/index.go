package delta

import (
	"encoding/binary"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// An Encoder produces the deltas of many selections. Most of a delta is the paths from the root to the services, whose
// nodes have the same encoding for all resolvers between one pair of versions. It therefore encodes such a node once, into
// a compact array. See journal/sync-roofline.md.
//
// The zero Encoder is ready for use. It is not safe for concurrent use.
type Encoder struct {
	base, next trie.Trie
	// entries[0] is the root. The other two slices have the same indexes.
	entries []entry
	hashes  []schema.Hash
	nodes   []nodePair
}

type nodePair struct{ base, next trie.Node }

// An entry is a node of the next trie, compared with its base node.
type entry struct {
	// prefix is the first word of the key.
	prefix uint64
	// firstChild is the index of the first of two adjacent entries, or 0 until they are needed.
	firstChild uint32
	// The lowest bitCount of bits are the encoding of the node. BitCount is 0 unless it is a changed inner node with the
	// prefix of its base node, above wordBits.
	bits            uint32
	bitCount, depth uint8
	isUnchanged     bool
}

// Reset makes the Encoder retain no trie.
func (x *Encoder) Reset() {
	clear(x.nodes)
	*x = Encoder{entries: x.entries[:0], hashes: x.hashes[:0], nodes: x.nodes[:0]}
}

func (x *Encoder) useVersions(base, next trie.Trie) {
	if x.base.Root() != base.Root() || x.next.Root() != next.Root() {
		x.Reset()
		x.base, x.next = base, next
		x.addEntry(base.RootNode(), next.RootNode())
	}
}

func (x *Encoder) addEntry(base, next trie.Node) {
	var added entry
	var hash schema.Hash
	if added.isUnchanged = base.IsSame(next); !added.isUnchanged {
		hash = next.Hash()
		added.isUnchanged = hash == base.Hash()
	}
	if !added.isUnchanged && next.Depth() < wordBits && next.Depth() == base.Depth() {
		key, count := next.Key(), getSignedGolombCode(next.LeafCount()-base.LeafCount())
		if key == base.Key() && count.count <= 30 { // The node is changed, and has the prefix of its base.
			added = entry{prefix: binary.BigEndian.Uint64(key[:]), depth: uint8(next.Depth()), bits: uint32(count.bits<<2 | 0b10), bitCount: uint8(count.count + 2)}
		}
	}
	x.entries, x.hashes, x.nodes = append(x.entries, added), append(x.hashes, hash), append(x.nodes, nodePair{base, next})
}

// encodeEntry is encodeNode for a node that the selectors from first to before end reach in both versions.
func (e *encoder) encodeEntry(index uint32, first, end, knownBits int) {
	x, words := e.index, e.next.words
	for ; ; e.nodeCount += 2 {
		current := &x.entries[index]
		switch {
		case current.isUnchanged:
			e.writeBits(1, 1)
			return
		case first == end:
			e.writeBits(0, 1)
			e.output = appendHash(e.output, x.hashes[index])
			return
		case current.bitCount == 0:
			c := makeRangeCursor(first, end)
			e.encodeNode(x.nodes[index].next, c, knownBits, baseNode[trie.Node]{x.nodes[index].base, c})
			return
		}
		e.writeBits(uint64(current.bits), int(current.bitCount))
		depth, firstChild := int(current.depth), current.firstChild
		if depth > knownBits {
			first, end = trimRange(words, first, end, current.prefix, depth)
		}
		if firstChild == 0 {
			pair := x.nodes[index]
			firstChild = uint32(len(x.entries))
			current.firstChild = firstChild
			x.addEntry(pair.base.Child(0), pair.next.Child(0))
			x.addEntry(pair.base.Child(1), pair.next.Child(1))
		}
		middle := end - countOnRight(words[first:end], depth)
		e.encodeEntry(firstChild, first, middle, depth+1)
		index, first, knownBits = firstChild+1, middle, depth+1
	}
}
