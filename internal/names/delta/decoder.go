package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A delta whose nodes take more than maxUncheckedLength bytes is decoded twice: for its root, and then for its nodes.
// Buffers up to maxPooledLength are reused.
const maxUncheckedLength, maxPooledLength = 8 << 20, 1 << 20

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Apply applies an untrusted delta to p. It returns the Partial that has root and covers exactly selection, or an error.
// The result does not alias delta.
func (p *Partial) Apply(delta []byte, root schema.Hash, selection Selection) (*Partial, error) {
	return p.applyDelta(nameCodec, delta, root, selection)
}

func (p *Partial) applyDelta(codec leafCodec, delta []byte, root schema.Hash, selection Selection) (*Partial, error) {
	if bytes.Equal(delta, []byte{0}) && root == (schema.Hash{}) {
		return &Partial{selection: selection}, nil
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	for maxRetainedLength := maxUncheckedLength; ; maxRetainedLength = math.MaxInt {
		d := &decoder{
			bitReader: bitReader{input: delta}, selectionPair: makeSelectionPair(&p.selection, &selection, p.offsets), Partial: p, codec: codec,
			newOffsets: reindexOffsets(p.offsets, &p.selection, &selection),
			output:     (*buffer)[:0], newBlocks: make([]block, 0, len(selection.selectors)), maxRetainedLength: maxRetainedLength,
		}
		var base baseNode[storedNode]
		if d.readBit() == 1 && p.top != nil && p.selection.sample == selection.sample {
			base = baseNode[storedNode]{p.resolveNode(p.top, 0), p.selection.getRootCursor()}
		}
		d.decodeNode(selection.getRootCursor(), 0, base)
		if cap(d.output) <= maxPooledLength {
			*buffer = d.output
		}
		switch {
		case d.err != nil:
			return nil, fmt.Errorf("trie delta: %w", d.err)
		case len(d.input) > 0:
			return nil, fmt.Errorf("trie delta has %d trailing bytes", len(d.input))
		case *d.output.getHash() != root:
			return nil, fmt.Errorf("trie delta gives root %s, expected %s", d.output.getHash(), root)
		case !d.isDiscarding():
			return &Partial{bytes.Clone(d.output), d.newBlocks, selection, Offsets(bytes.TrimRight(d.newOffsets, "\x00"))}, nil
		}
	}
}

type decoder struct {
	bitReader
	selectionPair
	// Partial is the base.
	*Partial
	codec leafCodec
	// output holds the new nodes above the blocks, and then those of the open block.
	output    record
	newBlocks []block
	// newOffsets has the held offset of each selector, until the delta states another.
	newOffsets []byte
	// key is the prefix of the node that is being decoded.
	key trie.Key
	// reference is a copy of a value, or empty.
	reference                                 []byte
	nodeCount, valueLength, maxRetainedLength int
	isInBitGroup                              bool
}

// isDiscarding reports whether only the hashes of output are valid. Each node takes about keyOffset bytes beside its value.
func (d *decoder) isDiscarding() bool {
	return d.nodeCount*keyOffset+d.valueLength > d.maxRetainedLength
}

func (d *decoder) splitBase(base baseNode[storedNode]) (left, right baseNode[storedNode]) {
	left.node, right.node = d.getChildren(base.node)
	c, depth, leafCount, leftCount := base.cursor, base.node.getDepth(), base.node.countLeaves(), 0
	if c.hasSelectors() {
		c = d.enterBase(c, new(d.readHeader(base.node)))
	}
	if c.hasWindow() {
		leftCount = countLeftLeaves(left.node, right.node, leafCount)
	}
	left.cursor, right.cursor = d.held.split(c, depth, leafCount, leftCount)
	return left, right
}

// decodeNode appends the next node, whose key starts with knownBits of d.key, unless it sets err. It returns the node's
// leaf count, or 0 if the node is pruned.
func (d *decoder) decodeNode(c cursor, knownBits int, base baseNode[storedNode]) (leafCount int) {
	if d.nodeCount++; d.nodeCount > maxNodes || d.valueLength > maxValueLength {
		d.fail(ErrTooLarge)
	}
	isUnchanged := base.node.record != nil && d.covers(base.cursor, c) && d.readBit() == 1
	switch {
	case d.err != nil:
	case c != inactive && isUnchanged:
		d.copyBase(base.node, knownBits)
		return base.node.countLeaves()
	case c != inactive:
		return d.decodeChanged(c, knownBits, base)
	case isUnchanged:
		d.output = appendHash(append(d.output, kindPruned), *base.node.getHash())
	default:
		if hash := d.readBytes(len(schema.Hash{})); hash != nil {
			d.output = appendHash(append(d.output, kindPruned), schema.Hash(hash))
		}
	}
	return 0
}

func (d *decoder) copyBase(n storedNode, knownBits int) {
	subtree := n.record[:n.getLength()]
	if knownBits <= nametrie.ServiceBits && n.isInBlock() {
		d.output = appendHash(append(d.output, kindBlock), *subtree.getHash())
		d.newBlocks = append(d.newBlocks, block{d.blocks[n.blockIndex].prefix, subtree})
		return
	}
	d.output, d.newBlocks = append(d.output, subtree...), append(d.newBlocks, d.blocks[n.blockIndex:][:subtree.countBlocks()]...)
}

// decodeChanged is decodeNode for a changed node whose cursor is active.
func (d *decoder) decodeChanged(c cursor, knownBits int, base baseNode[storedNode]) (leafCount int) {
	start, outerGroup, startsGroup := len(d.output), d.group, !d.isInBitGroup && startsBitGroup(base.cursor, c)
	if startsGroup {
		d.group, d.isInBitGroup = 0, true
	}
	depth, isAboveBlocks := -1, knownBits <= nametrie.ServiceBits
	if base.cursor != inactive {
		depth = base.node.getDepth()
	}
	if isAboveBlocks && depth >= nametrie.ServiceBits { // A large block is then not copied as it grows.
		d.output = slices.Grow(d.output, base.node.getLength()*9/8)
	}
	if base.cursor == allLeaves || depth == trie.KeyBits {
		d.setReference(base.node.record)
	} else if isAboveBlocks {
		d.reference = d.reference[:0]
	}
	hasInnerBase := depth >= 0 && depth < trie.KeyBits
	if hasInnerBase {
		leafCount = base.node.countLeaves()
	}
	switch {
	case hasInnerBase && d.readBit() == 1:
		if depth > knownBits {
			d.readKey(base.node, &d.key)
		}
		leafCount = d.decodeInner(c, innerNode{int16(knownBits), int16(depth), true}, leafCount, base)
	case d.readBit() == 1:
		depth, leafCount = trie.KeyBits, 1
		d.decodeLeaf(knownBits)
	default:
		depth = d.readPrefix(knownBits)
		leafCount = d.decodeInner(c, innerNode{int16(knownBits), int16(depth), false}, leafCount, base)
	}
	if d.err != nil {
		return 0
	}
	if startsGroup {
		d.group, d.isInBitGroup = outerGroup, false
		d.setReference(d.output[start:])
	}
	if isAboveBlocks && depth >= nametrie.ServiceBits {
		if !d.isDiscarding() {
			d.newBlocks = append(d.newBlocks, block{[prefixLength]byte(d.key[:]), bytes.Clone(d.output[start:])})
		}
		d.output[start], d.output = kindBlock, d.output[:start+hashEnd]
	}
	if depth > knownBits {
		d.key = trie.NewPrefix(d.key, knownBits).First()
	}
	return leafCount
}

// setReference takes a subtree whose leaves are all selected.
func (d *decoder) setReference(subtree record) {
	if first := subtree.findFirstTerminal(); first[0] == kindLeaf {
		d.reference = append(d.reference[:0], first.getValue()...)
	}
}

func (d *decoder) decodeLeaf(knownBits int) {
	start := len(d.output)
	output, key, rest, err := d.codec.AppendUnpacked(append(d.output, make([]byte, valueOffset)...), d.input, d.reference)
	if d.fail(err); countCommonBits(&key, &d.key) < knownBits {
		d.fail(fmt.Errorf("leaf has key %x, expected one with prefix %v", key, trie.NewPrefix(d.key, knownBits)))
	}
	d.key, d.output, d.input = key, output, rest
	leaf := d.output[start:]
	value := leaf[valueOffset:]
	leaf[0], *leaf.getHash() = kindLeaf, trie.HashLeaf(&key, value)
	copy(leaf[hashEnd:], key[prefixLength:])
	binary.LittleEndian.PutUint16(leaf[valueLengthOffset:], uint16(len(value)))
	d.valueLength, d.reference = d.valueLength+len(value), append(d.reference[:0], value...)
}

// readPrefix extends d.key to the prefix of an inner node, and returns its depth.
func (d *decoder) readPrefix(knownBits int) (depth int) {
	if depth = knownBits + d.readGolomb(); depth >= trie.KeyBits {
		d.fail(fmt.Errorf("inner node has depth %d, expected less than %d", depth, trie.KeyBits))
		return 0
	}
	for index := uint(knownBits); index < uint(depth); index++ {
		d.key[index/8] |= byte(d.readBit() << (7 - index%8))
	}
	return depth
}

// enterNode applies the selectors of c at h, and reads the offset of a window that starts there.
func (d *decoder) enterNode(c cursor, h *header) cursor {
	entered, sampledIndex := d.next.enter(c, h)
	if sampledIndex == noSample {
		return entered
	}
	offset, maxOffset := 0, int(d.next.sample.MaxOffset)
	if d.next.sample.hasOffset(h.leafCount) {
		if offset = d.readSignedGolomb(); offset < -maxOffset || offset > maxOffset {
			d.fail(fmt.Errorf("window has the offset %d, expected at most %d in either direction", offset, maxOffset))
		}
	}
	d.newOffsets[sampledIndex] = byte(offset)
	return d.next.addWindow(entered, h.leafCount, offset)
}

// An innerNode is what decodeChanged has read of one.
type innerNode struct {
	knownBits, depth int16
	hasBasePrefix    bool
}

// decodeInner appends the inner node whose prefix is d.key, and returns its leaf count.
func (d *decoder) decodeInner(c cursor, n innerNode, baseLeafCount int, base baseNode[storedNode]) (leafCount int) {
	if c != allLeaves {
		if leafCount = baseLeafCount + d.readSignedGolomb(); leafCount < 2 || leafCount > math.MaxInt32 {
			d.fail(fmt.Errorf("inner node has %d leaves, expected 2 to %d", leafCount, math.MaxInt32))
		}
	}
	if d.err != nil {
		return 0
	}
	depth, entered, statedLeftCount := int(n.depth), c, 0
	if d.next.needsEntry(c, int(n.knownBits), depth) {
		entered = d.enterNode(c, &header{d.key, depth, leafCount})
	}
	if entered.hasWindow() {
		if statedLeftCount = leafCount/2 + d.readSignedGolomb(); statedLeftCount <= 0 || statedLeftCount >= leafCount {
			d.fail(fmt.Errorf("left child has %d of %d leaves", statedLeftCount, leafCount))
		}
	}
	leftCursor, rightCursor := d.next.split(entered, depth, leafCount, statedLeftCount)
	leftBase, rightBase := base, base
	switch {
	case n.hasBasePrefix && d.splitsAlike(base.cursor, c, depth):
		leftBase.node, rightBase.node = d.getChildren(base.node)
		leftBase.cursor, rightBase.cursor = leftCursor, rightCursor
	case n.hasBasePrefix:
		leftBase, rightBase = d.splitBase(base)
	case base.cursor != inactive:
		leftBase, rightBase = alignChildren(d, base, header{key: d.key, depth: depth})
	}
	start, firstBlock := len(d.output), len(d.newBlocks)
	keyStart, keyEnd := getKeyRange(depth)
	leftStart := start + keyOffset + keyEnd - keyStart
	d.output = slices.Grow(d.output, keyOffset+prefixLength)[:leftStart]
	*(*[prefixLength]byte)(d.output[start+keyOffset:][:prefixLength]) = [prefixLength]byte(d.key[keyStart:])
	leftCount := d.decodeNode(leftCursor, depth+1, leftBase)
	rightStart, branchBit := len(d.output), byte(0x80>>(depth%8))
	d.key[depth/8] ^= branchBit
	rightCount := d.decodeNode(rightCursor, depth+1, rightBase)
	if d.key[depth/8] ^= branchBit; c == allLeaves {
		leafCount = leftCount + rightCount
	}
	if leftCount == 0 {
		leftCount = leafCount - rightCount
	}
	if entered.hasWindow() && leftCount != statedLeftCount {
		d.fail(fmt.Errorf("left child has %d leaves, expected the stated %d", leftCount, statedLeftCount))
	}
	if d.err != nil {
		return 0
	}
	inner, leftHash, rightHash := d.output[start:], d.output[leftStart:].getHash(), d.output[rightStart:].getHash()
	// The nodes along the edge of a window that has moved are coded again, although most have not changed.
	if n.hasBasePrefix && leafCount == baseLeafCount && *leftHash == *leftBase.node.getHash() && *rightHash == *rightBase.node.getHash() {
		*inner.getHash() = *base.node.getHash()
	} else {
		*inner.getHash() = trie.HashInner(&d.key, depth, leafCount, leftHash, rightHash)
	}
	inner[0], inner[depthOffset] = kindInner, byte(depth)
	binary.LittleEndian.PutUint32(inner[countOffset:], uint32(leafCount))
	binary.LittleEndian.PutUint32(inner[lengthOffset:], uint32(len(inner)))
	binary.LittleEndian.PutUint16(inner[blockCountOffset:], uint16(len(d.newBlocks)-firstBlock))
	if d.isDiscarding() { // The first leaf may still become the reference.
		first := inner.findFirstTerminal()
		d.output = d.output[:len(d.output)-len(first)+first.getLength()]
	}
	return leafCount
}
