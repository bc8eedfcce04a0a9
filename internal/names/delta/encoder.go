package delta

import (
	"errors"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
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
}

// Append appends the delta that moves a Partial of base to a Partial of next. With an empty base it is a self-contained
// proof, which applies to any Partial. Its length is proportional to what differs between the two. MaxLength includes output.
func Append(output []byte, base, next *Version, maxLength int) ([]byte, error) {
	return appendDelta(output, nameCodec, base, next, maxLength)
}

func appendDelta(output []byte, codec leafCodec, base, next *Version, maxLength int) ([]byte, error) {
	if next.Trie.Len() == 0 {
		return append(output, 0), nil
	}
	e := &encoder{bitWriter: bitWriter{output: output}, selectionPair: makeSelectionPair(&base.Selection, &next.Selection), codec: codec, maxLength: maxLength}
	var root baseNode[trie.Node]
	if base.Trie.Len() > 0 && base.Selection.sample == next.Selection.sample {
		root = baseNode[trie.Node]{base.Trie.RootNode(), base.Selection.getRootCursor()}
	}
	e.writeBit(!root.node.IsZero())
	if e.encodeNode(next.Trie.RootNode(), next.Selection.getRootCursor(), 0, root); e.isTooLarge() {
		return nil, ErrTooLarge
	}
	return e.output, nil
}

type encoder struct {
	bitWriter
	selectionPair
	codec                leafCodec
	reference            trie.Node
	nodeCount, maxLength int
	isInBitGroup         bool
	buffer               [256]byte
}

func (e *encoder) isTooLarge() bool { return len(e.output) > e.maxLength || e.nodeCount > maxNodes }

func (*encoder) readHeader(n trie.Node, h *header) {
	h.key, h.depth, h.leafCount = n.Key(), n.Depth(), n.LeafCount()
}

func (e *encoder) splitBase(base baseNode[trie.Node], h *header) (left, right baseNode[trie.Node]) {
	left.node, right.node = base.node.Child(0), base.node.Child(1)
	c, leftCount := e.held.enter(base.cursor, h), 0
	if c.window.length > 0 {
		leftCount = left.node.LeafCount()
	}
	left.cursor, right.cursor = e.held.split(c, h, leftCount)
	return left, right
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
	case !c.isActive():
		hash := n.Hash()
		e.output = append(e.output, hash[:]...)
	case e.isTooLarge():
	case !e.isInBitGroup && startsBitGroup(base.cursor, c):
		outerGroup := e.group
		e.group, e.isInBitGroup = bitGroup{}, true
		e.encodeChanged(n, c, knownBits, base)
		e.group, e.isInBitGroup, e.reference = outerGroup, false, n
	default:
		e.encodeChanged(n, c, knownBits, base)
	}
}

// encodeChanged is encodeNode for a changed node whose cursor is active.
func (e *encoder) encodeChanged(n trie.Node, c cursor, knownBits int, base baseNode[trie.Node]) {
	var h, baseHeader header
	if e.readHeader(n, &h); base.cursor.isActive() {
		e.readHeader(base.node, &baseHeader)
	}
	if base.cursor.isAll() || baseHeader.isLeaf() {
		e.reference = base.node
	} else if knownBits <= nametrie.ServiceBits {
		e.reference = trie.Node{}
	}
	hasInnerBase := base.cursor.isActive() && !baseHeader.isLeaf()
	hasBasePrefix := hasInnerBase && h.depth == baseHeader.depth && h.key == baseHeader.key
	if hasInnerBase {
		e.writeBit(hasBasePrefix)
	} else {
		baseHeader.leafCount = 0
	}
	if !hasBasePrefix {
		if e.writeBit(h.isLeaf()); h.isLeaf() {
			e.encodeLeaf(n)
			return
		}
		e.writeGolomb(h.depth - knownBits)
		for index := knownBits; index < h.depth; index++ {
			e.writeBit(getBit(&h.key, index) == 1)
		}
	}
	if !c.isAll() {
		e.writeSignedGolomb(h.leafCount - baseHeader.leafCount)
	}
	left, right, entered, leftCount := n.Child(0), n.Child(1), e.next.enter(c, &h), 0
	if entered.window.length > 0 {
		leftCount = left.LeafCount()
		e.writeSignedGolomb(leftCount - h.leafCount/2)
	}
	leftCursor, rightCursor := e.next.split(entered, &h, leftCount)
	var leftBase, rightBase baseNode[trie.Node]
	switch {
	case hasBasePrefix && e.isShared && base.cursor == c && h.depth < wordBits && e.next.words != nil:
		leftBase, rightBase = baseNode[trie.Node]{base.node.Child(0), leftCursor}, baseNode[trie.Node]{base.node.Child(1), rightCursor}
	case hasBasePrefix:
		leftBase, rightBase = e.splitBase(base, &baseHeader)
	case base.cursor.isActive():
		leftBase, rightBase = alignChildren(e, base, h)
	default:
		leftBase, rightBase = base, base
	}
	e.encodeNode(left, leftCursor, h.depth+1, leftBase)
	e.encodeNode(right, rightCursor, h.depth+1, rightBase)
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
