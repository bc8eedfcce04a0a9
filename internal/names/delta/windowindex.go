package delta

import (
	"encoding/binary"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// The windows of all resolvers pass through the same few changed nodes of a large service. In the tries, a step on that path
// reads up to eight cache lines. An Encoder copies what it needs of both versions into one. See journal/stable-samples.md.

// A windowEntry is a node within a large service, compared with its base node.
type windowEntry struct {
	hash schema.Hash
	// keyWord is the second word of the key.
	keyWord uint64
	// firstChild is the index of the first of two adjacent entries, or 0 until they are needed.
	firstChild               uint32
	leafCount, baseLeafCount int32
	// knownBits is the length of the part of the key that the parent determines.
	knownBits   uint16
	isUnchanged bool
	// hasBasePrefix is set for a changed inner node with the prefix of its base node.
	hasBasePrefix bool
	_             [6]byte
}

func (x *Encoder) addWindowEntry(base, next trie.Node, knownBits int) {
	added := windowEntry{knownBits: uint16(knownBits), hash: next.Hash(), leafCount: int32(next.LeafCount()), baseLeafCount: int32(base.LeafCount())}
	if added.isUnchanged = base.IsSame(next) || added.hash == base.Hash(); !added.isUnchanged && !next.IsLeaf() && next.Depth() == base.Depth() {
		key := next.Key()
		added.keyWord, added.hasBasePrefix = binary.BigEndian.Uint64(key[wordBits/8:]), key == base.Key()
	}
	x.windowEntries, x.windowNodes = append(x.windowEntries, added), append(x.windowNodes, nodePair{base, next})
}

// getLeftEntry returns the index of the left child of an entry with hasBasePrefix.
func (x *Encoder) getLeftEntry(index uint32) uint32 {
	if x.windowEntries[index].firstChild == 0 {
		pair := x.windowNodes[index]
		x.windowEntries[index].firstChild = uint32(len(x.windowEntries))
		x.addWindowEntry(pair.base.Child(0), pair.next.Child(0), pair.next.Depth()+1)
		x.addWindowEntry(pair.base.Child(1), pair.next.Child(1), pair.next.Depth()+1)
	}
	return x.windowEntries[index].firstChild
}

// encodeSample is encodeEntry for the changed root of a service that one selector samples in both versions. For any other
// node it writes nothing, and returns false.
func (e *encoder) encodeSample(index uint32, selectorIndex int) bool {
	x, selector, sample := e.index, &e.next.selectors[selectorIndex], &e.next.sample
	if !selector.Sampled || selector.Prefix.Len() != nametrie.ServiceBits {
		return false
	}
	current := &x.entries[index]
	if current.firstChild == 0 {
		pair := x.nodes[index]
		if pair.next.Depth() < nametrie.ServiceBits {
			return false
		}
		key := pair.next.Key()
		x.addWindowEntry(pair.base, pair.next, 0)
		current.prefix, current.firstChild = binary.BigEndian.Uint64(key[:]), uint32(len(x.windowEntries))
	}
	rootIndex, key := current.firstChild-1, selector.Prefix.First()
	root := &x.windowEntries[rootIndex]
	leafCount, baseLeafCount := int(root.leafCount), int(root.baseLeafCount)
	isSelected := current.prefix == e.next.words[selectorIndex] && root.keyWord == binary.BigEndian.Uint64(key[wordBits/8:])
	if !root.hasBasePrefix || !isSelected || sample.takesAll(leafCount) || sample.takesAll(baseLeafCount) {
		return false
	}
	e.reference = trie.Node{}
	e.writeBits(0b10, 2) // The node is changed, and has the prefix of its base.
	e.writeSignedGolomb(leafCount - baseLeafCount)
	held, offset := sample.chooseWindow(baseLeafCount, e.heldOffsets.getOffset(selectorIndex)), 0
	if sample.hasOffset(leafCount) {
		offset = sample.findOffset(leafCount, x.followRank(rootIndex, int(held.start)))
		e.writeSignedGolomb(offset)
	}
	e.encodeWindowChildren(rootIndex, held, sample.chooseWindow(leafCount, offset))
	return true
}

// followRank is the function followRank for an entry.
func (x *Encoder) followRank(index uint32, rank int) int {
	skippedCount := 0
	for x.windowEntries[index].hasBasePrefix {
		index = x.getLeftEntry(index)
		if left := &x.windowEntries[index]; rank >= int(left.baseLeafCount) {
			index, rank, skippedCount = index+1, rank-int(left.baseLeafCount), skippedCount+int(left.leafCount)
		}
	}
	return skippedCount + rank
}

// encodeWindowChildren completes an entry with hasBasePrefix, in which neither window has all leaves or none.
func (e *encoder) encodeWindowChildren(index uint32, held, next window) {
	leftIndex := e.index.getLeftEntry(index)
	parent, left := &e.index.windowEntries[index], &e.index.windowEntries[leftIndex]
	e.writeSignedGolomb(int(left.leafCount - parent.leafCount/2))
	heldLeft, heldRight := held.split(int(left.baseLeafCount), int(parent.baseLeafCount))
	nextLeft, nextRight := next.split(int(left.leafCount), int(parent.leafCount))
	e.encodeWindowEntry(leftIndex, heldLeft, nextLeft)
	e.encodeWindowEntry(leftIndex+1, heldRight, nextRight)
}

// encodeWindowEntry is encodeNode for an entry below the root of its service.
func (e *encoder) encodeWindowEntry(index uint32, held, next window) {
	current := &e.index.windowEntries[index]
	heldCursor, c := makeWindowCursor(held, int(current.baseLeafCount)), makeWindowCursor(next, int(current.leafCount))
	e.nodeCount++
	switch isCovered := c == inactive || c == heldCursor; {
	case isCovered && current.isUnchanged:
		e.writeBits(1, 1)
	case c == inactive:
		e.writeBits(0, 1)
		e.output = appendHash(e.output, current.hash)
	case current.hasBasePrefix && c.hasWindow() && heldCursor.hasWindow():
		if isCovered {
			e.writeBits(0, 1)
		}
		e.writeBits(1, 1)
		e.writeSignedGolomb(int(current.leafCount - current.baseLeafCount))
		e.encodeWindowChildren(index, held, next)
	default:
		pair := e.index.windowNodes[index]
		e.encodeNode(pair.next, c, int(current.knownBits), baseNode[trie.Node]{pair.base, heldCursor})
	}
}
