package delta

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A delta lists the nodes of the new Partial in pre-order, and omits whatever both sides know. That of the empty trie is
// one zero byte. The first bit of any other says whether it has a base. A node is:
//
//	isUnchanged    1 bit, if the base node covers the cursor
//	hash           if the cursor is inactive
//	hasBasePrefix  1 bit, if the base node is a held inner node
//	isLeaf         1 bit, unless hasBasePrefix
//	value          of a leaf, packed against a reference
//	prefix         unless hasBasePrefix: the number of unknown bits, and those bits
//	leaf count     less that of the base node, unless all leaves are selected
//	offset         of the window of a sampled selector that ends here, if the Sample has any
//	left count     less half of the leaf count, under a window
//
// The reference is the first leaf of the last subtree of the service that was coded whole, or of a held base node that is closer.

// maxNodes and maxValueLength bound the work that a forged delta can cause before its root is checked.
const maxNodes, maxValueLength = 1 << 20, 128 << 20

// ErrTooLarge reports an encoding that exceeds the given limit, or that a receiver would refuse.
var ErrTooLarge = errors.New("trie delta exceeds its maximum length")

// A leafCodec compresses the leaves of a trie whose values determine their keys. Tests replace nameCodec, to choose the keys.
type leafCodec interface {
	AppendPacked(output, value, reference []byte) []byte
	AppendUnpacked(output, input, reference []byte) (extended []byte, key trie.Key, rest []byte, err error)
}

var nameCodec leafCodec = nametrie.LeafCodec{}

// A Version is a Trie together with the Selection that a peer holds or requests of it.
type Version struct {
	Trie      trie.Trie
	Selection Selection
	// Offsets are those of the peer's Partial, if it holds the Version.
	Offsets Offsets
}

// Append appends the delta that moves a Partial of base to a Partial of next. With an empty base it is a self-contained
// proof, which applies to any Partial. Its length is proportional to what differs between the two. MaxLength includes output.
func (x *Encoder) Append(output []byte, base, next *Version, maxLength int) ([]byte, error) {
	return x.appendDelta(output, nameCodec, base, next, maxLength)
}

func (x *Encoder) appendDelta(output []byte, codec leafCodec, base, next *Version, maxLength int) ([]byte, error) {
	if next.Trie.Len() == 0 {
		return append(output, 0), nil
	}
	e := &encoder{bitWriter: bitWriter{output: output}, selectionPair: makeSelectionPair(&base.Selection, &next.Selection, base.Offsets), index: x, codec: codec, maxLength: maxLength}
	var root baseNode[trie.Node]
	if base.Trie.Len() > 0 && base.Selection.sample == next.Selection.sample {
		root = baseNode[trie.Node]{base.Trie.RootNode(), base.Selection.getRootCursor()}
	}
	e.writeBit(!root.node.IsZero())
	if !root.node.IsZero() && e.isShared && e.next.words != nil {
		x.useVersions(base.Trie, next.Trie)
		e.encodeEntry(0, 0, len(e.next.words), 0)
	} else {
		e.encodeNode(next.Trie.RootNode(), next.Selection.getRootCursor(), 0, root)
	}
	if e.isTooLarge() {
		return nil, ErrTooLarge
	}
	return e.output, nil
}

type encoder struct {
	bitWriter
	selectionPair
	codec                leafCodec
	index                *Encoder
	reference            trie.Node
	nodeCount, maxLength int
	isInBitGroup         bool
	buffer               [256]byte
}

func (e *encoder) isTooLarge() bool { return len(e.output) > e.maxLength || e.nodeCount > maxNodes }

func (*encoder) readHeader(n trie.Node) header { return header{n.Key(), n.Depth(), n.LeafCount()} }

// splitNode returns the cursors of the children of the inner node n, which c has entered under selection, and the number of
// leaves on the left if it has a window.
func splitNode(selection *Selection, n trie.Node, c cursor) (left, right cursor, leftCount int) {
	if c.hasWindow() {
		leftCount = n.Child(0).LeafCount()
	}
	left, right = selection.split(c, n.Depth(), n.LeafCount(), leftCount)
	return left, right, leftCount
}

func (e *encoder) splitBase(base baseNode[trie.Node]) (left, right baseNode[trie.Node]) {
	if base.cursor.hasSelectors() {
		base.cursor = e.enterBase(base.cursor, new(e.readHeader(base.node)))
	}
	left.node, right.node = base.node.Child(0), base.node.Child(1)
	left.cursor, right.cursor, _ = splitNode(e.held, base.node, base.cursor)
	return left, right
}

// enterNode applies the selectors of c at n, and states the offset of a window that starts there.
func (e *encoder) enterNode(n trie.Node, c cursor, base baseNode[trie.Node], hasBasePrefix bool) cursor {
	entered, sampledIndex := e.next.enter(c, new(e.readHeader(n)))
	if sampledIndex == noSample {
		return entered
	}
	offset := 0
	if e.next.sample.hasOffset(n.LeafCount()) {
		if hasBasePrefix {
			if held := e.enterBase(base.cursor, new(e.readHeader(base.node))); held.hasWindow() {
				offset = e.next.sample.findOffset(n.LeafCount(), followRank(base.node, n, int(held.getWindow().start)))
			}
		}
		e.writeSignedGolomb(offset)
	}
	return e.next.addWindow(entered, n.LeafCount(), offset)
}

// followRank returns the rank in next of the leaf that has rank in base, or a near one. It reads only nodes that the two do not share.
func followRank(base, next trie.Node, rank int) int {
	skippedCount := 0
	for !base.IsSame(next) && !base.IsLeaf() && base.Depth() == next.Depth() {
		side := 0
		if leftCount := base.Child(0).LeafCount(); rank >= leftCount {
			side, rank, skippedCount = 1, rank-leftCount, skippedCount+next.Child(0).LeafCount()
		}
		base, next = base.Child(side), next.Child(side)
	}
	return skippedCount + rank
}

// encodeNode appends n, of whose key the decoder knows knownBits. It reads no node that the two versions share.
func (e *encoder) encodeNode(n trie.Node, c cursor, knownBits int, base baseNode[trie.Node]) {
	e.nodeCount++
	if !base.node.IsZero() && e.covers(base.cursor, c) {
		isUnchanged := base.node.IsSame(n) || base.node.Hash() == n.Hash()
		if e.writeBit(isUnchanged); isUnchanged {
			return
		}
	}
	switch {
	case c == inactive:
		e.output = appendHash(e.output, n.Hash())
	case e.isTooLarge():
	case !e.isInBitGroup && startsBitGroup(base.cursor, c):
		if base.cursor == inactive {
			n.Prefetch()
		}
		outerGroup := e.group
		e.group, e.isInBitGroup = bitGroup{}, true
		e.encodeChanged(n, c, knownBits, base)
		e.group, e.isInBitGroup, e.reference = outerGroup, false, n
	default:
		e.encodeChanged(n, c, knownBits, base)
	}
}

func appendHash(output []byte, hash schema.Hash) []byte {
	output = slices.Grow(output, len(hash))[:len(output)+len(hash)]
	*(*schema.Hash)(output[len(output)-len(hash):]) = hash
	return output
}

// encodeChanged is encodeNode for a changed node whose cursor is active.
func (e *encoder) encodeChanged(n trie.Node, c cursor, knownBits int, base baseNode[trie.Node]) {
	depth, baseDepth, baseLeafCount := n.Depth(), -1, 0
	if base.cursor != inactive {
		baseDepth = base.node.Depth()
	}
	if base.cursor == allLeaves || baseDepth == trie.KeyBits {
		e.reference = base.node
	} else if knownBits <= nametrie.ServiceBits && !e.reference.IsZero() {
		e.reference = trie.Node{}
	}
	hasBasePrefix := false
	if baseDepth >= 0 && baseDepth < trie.KeyBits {
		hasBasePrefix, baseLeafCount = depth == baseDepth && (depth == knownBits || base.node.IsSame(n) || n.Key() == base.node.Key()), base.node.LeafCount()
		e.writeBit(hasBasePrefix)
	}
	if !hasBasePrefix {
		if e.writeBit(depth == trie.KeyBits); depth == trie.KeyBits {
			e.encodeLeaf(n)
			return
		}
		e.writePrefix(n, knownBits)
	}
	if c != allLeaves {
		e.writeSignedGolomb(n.LeafCount() - baseLeafCount)
	}
	entered := c
	if e.next.needsEntry(c, knownBits, depth) {
		entered = e.enterNode(n, c, base, hasBasePrefix)
	}
	left, right, leftCount := splitNode(e.next, n, entered)
	if leftCount > 0 {
		e.writeSignedGolomb(leftCount - n.LeafCount()/2)
	}
	leftBase, rightBase := base, base
	switch {
	case hasBasePrefix && e.splitsAlike(base.cursor, c, depth):
		leftBase, rightBase = baseNode[trie.Node]{base.node.Child(0), left}, baseNode[trie.Node]{base.node.Child(1), right}
	case hasBasePrefix:
		leftBase, rightBase = e.splitBase(base)
	case base.cursor != inactive:
		leftBase, rightBase = alignChildren(e, base, e.readHeader(n))
	}
	e.encodeNode(n.Child(0), left, depth+1, leftBase)
	e.encodeNode(n.Child(1), right, depth+1, rightBase)
}

func (e *encoder) writePrefix(n trie.Node, knownBits int) {
	e.writeGolomb(n.Depth() - knownBits)
	for index := knownBits; index < n.Depth(); {
		key, count := n.Key(), min(n.Depth()-index, wordBits-index%wordBits)
		word := bits.Reverse64(binary.BigEndian.Uint64(key[index/wordBits*8:])) >> (index % wordBits)
		e.writeBits(word, count) // The key is zero after its depth.
		index += count
	}
}

func (e *encoder) encodeLeaf(leaf trie.Node) {
	values := leaf.AppendValue(e.buffer[:0])
	length := len(values)
	if first := e.reference; !first.IsZero() {
		for !first.IsLeaf() {
			first = first.Child(0)
		}
		values = first.AppendValue(values)
	}
	e.output, e.reference = e.codec.AppendPacked(e.output, values[:length], values[length:]), leaf
}
