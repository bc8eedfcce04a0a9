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
			bitReader: bitReader{input: delta}, selectionPair: makeSelectionPair(&p.selection, &selection), Partial: p, codec: codec,
			output: (*buffer)[:0], newBlocks: make([]block, 0, len(selection.selectors)), maxRetainedLength: maxRetainedLength,
		}
		var base baseNode[storedNode]
		if d.readBit() && p.top != nil && p.selection.sample == selection.sample {
			base = baseNode[storedNode]{p.resolveNode(p.top, 0), p.selection.getRootCursor()}
		}
		d.decodeNode(selection.getRootCursor(), &header{}, base)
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
			return &Partial{bytes.Clone(d.output), d.newBlocks, selection}, nil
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
	// reference is a copy of a value, or empty.
	reference                                 []byte
	nodeCount, valueLength, maxRetainedLength int
	isInBitGroup                              bool
}

// isDiscarding reports whether only the hashes of output are valid. Each node takes about keyOffset bytes beside its value.
func (d *decoder) isDiscarding() bool {
	return d.nodeCount*keyOffset+d.valueLength > d.maxRetainedLength
}

func (d *decoder) splitBase(base baseNode[storedNode], h *header) (left, right baseNode[storedNode]) {
	left.node, right.node = d.getChildren(base.node)
	c, leftCount := d.held.enter(base.cursor, h), 0
	if c.window.length > 0 {
		leftCount = countLeftLeaves(left.node, right.node, h.leafCount)
	}
	left.cursor, right.cursor = d.held.split(c, h, leftCount)
	return left, right
}

// decodeNode appends the next node, which lies in the prefix known, unless it sets err. It returns the node's leaf count,
// or 0 if the node is pruned.
func (d *decoder) decodeNode(c cursor, known *header, base baseNode[storedNode]) (leafCount int) {
	if d.nodeCount++; d.nodeCount > maxNodes || d.valueLength > maxValueLength {
		d.fail(fmt.Errorf("more than %d nodes or %d bytes of values", maxNodes, maxValueLength))
	}
	isUnchanged := base.node.record != nil && d.covers(base.cursor, c) && d.readBit()
	switch {
	case d.err != nil:
	case isUnchanged && c.isActive():
		d.copyBase(base.node, known.depth)
		return base.node.countLeaves()
	case isUnchanged:
		d.output = append(append(d.output, kindPruned), base.node.getHash()[:]...)
	case !c.isActive():
		d.output = append(append(d.output, kindPruned), d.readBytes(len(schema.Hash{}))...)
	default:
		return d.decodeChanged(c, known, base)
	}
	return 0
}

func (d *decoder) copyBase(n storedNode, knownBits int) {
	subtree := n.record[:n.getLength()]
	if knownBits <= nametrie.ServiceBits && n.isInBlock() {
		d.output = append(append(d.output, kindBlock), subtree.getHash()[:]...)
		d.newBlocks = append(d.newBlocks, block{d.blocks[n.blockIndex].prefix, subtree})
		return
	}
	d.output, d.newBlocks = append(d.output, subtree...), append(d.newBlocks, d.blocks[n.blockIndex:][:subtree.countBlocks()]...)
}

// decodeChanged is decodeNode for a changed node whose cursor is active.
func (d *decoder) decodeChanged(c cursor, known *header, base baseNode[storedNode]) (leafCount int) {
	start, outerGroup, outerMask := len(d.output), d.group, d.mask
	startsGroup := !d.isInBitGroup && startsBitGroup(base.cursor, c)
	if startsGroup {
		d.mask, d.isInBitGroup = 0, true
	}
	var baseHeader header
	if base.cursor.isActive() {
		d.readHeader(base.node, &baseHeader)
	}
	if known.depth <= nametrie.ServiceBits && baseHeader.depth >= nametrie.ServiceBits { // A large block is then not copied as it grows.
		d.output = slices.Grow(d.output, base.node.getLength()*9/8)
	}
	if base.cursor.isAll() || baseHeader.isLeaf() {
		d.setReference(base.node.record)
	} else if known.depth <= nametrie.ServiceBits {
		d.reference = d.reference[:0]
	}
	hasInnerBase := base.cursor.isActive() && !baseHeader.isLeaf()
	if !hasInnerBase {
		baseHeader.leafCount = 0
	}
	h := baseHeader
	switch {
	case hasInnerBase && d.readBit():
		d.decodeInner(c, &h, base, &baseHeader)
	case d.readBit():
		d.decodeLeaf(&h, known)
	default:
		d.readPrefix(&h, known)
		d.decodeInner(c, &h, base, nil)
	}
	if d.err != nil {
		return 0
	}
	if startsGroup {
		d.group, d.mask, d.isInBitGroup = outerGroup, outerMask, false
		d.setReference(d.output[start:])
	}
	if known.depth <= nametrie.ServiceBits && h.depth >= nametrie.ServiceBits {
		if !d.isDiscarding() {
			d.newBlocks = append(d.newBlocks, block{[prefixLength]byte(h.key[:]), bytes.Clone(d.output[start:])})
		}
		d.output[start], d.output = kindBlock, d.output[:start+hashEnd]
	}
	return h.leafCount
}

// setReference takes a subtree whose leaves are all selected.
func (d *decoder) setReference(subtree record) {
	if first := subtree.findFirstTerminal(); first[0] == kindLeaf {
		d.reference = append(d.reference[:0], first.getValue()...)
	}
}

func (d *decoder) decodeLeaf(h, known *header) {
	start := len(d.output)
	output, key, rest, err := d.codec.AppendUnpacked(append(d.output, make([]byte, valueOffset)...), d.input, d.reference)
	*h, d.output, d.input = header{key, trie.KeyBits, 1}, output, rest
	if d.fail(err); !known.overlaps(&key, trie.KeyBits) {
		d.fail(fmt.Errorf("leaf has key %x, expected one with prefix %v", h.key, trie.NewPrefix(known.key, known.depth)))
	}
	leaf := d.output[start:]
	value := leaf[valueOffset:]
	leaf[0], *leaf.getHash() = kindLeaf, trie.HashLeaf(&key, value)
	copy(leaf[hashEnd:], key[prefixLength:])
	binary.LittleEndian.PutUint16(leaf[valueLengthOffset:], uint16(len(value)))
	d.valueLength, d.reference = d.valueLength+len(value), append(d.reference[:0], value...)
}

// readPrefix sets the key and the depth of an inner node.
func (d *decoder) readPrefix(h, known *header) {
	h.key, h.depth = known.key, known.depth+min(d.readGolomb(), trie.KeyBits)
	if h.depth >= trie.KeyBits {
		d.fail(fmt.Errorf("inner node has depth %d, expected less than %d", h.depth, trie.KeyBits))
		return
	}
	for index := known.depth; index < h.depth; index++ {
		if d.readBit() {
			h.key[index/8] |= 0x80 >> (index % 8)
		}
	}
}

// decodeInner completes h, which has its prefix and the base node's leaf count. SameHeader is that of the base node if it has this prefix.
func (d *decoder) decodeInner(c cursor, h *header, base baseNode[storedNode], sameHeader *header) {
	if !c.isAll() {
		if h.leafCount += d.readSignedGolomb(); h.leafCount < 2 || h.leafCount > math.MaxInt32 {
			d.fail(fmt.Errorf("inner node has %d leaves, expected 2 to %d", h.leafCount, math.MaxInt32))
		}
	}
	if d.err != nil {
		return
	}
	entered, statedLeftCount := d.next.enter(c, h), 0
	if entered.window.length > 0 {
		if statedLeftCount = h.leafCount/2 + d.readSignedGolomb(); statedLeftCount <= 0 || statedLeftCount >= h.leafCount {
			d.fail(fmt.Errorf("left child has %d of %d leaves", statedLeftCount, h.leafCount))
		}
	}
	leftCursor, rightCursor := d.next.split(entered, h, statedLeftCount)
	leftBase, rightBase := base, base
	if sameHeader != nil {
		leftBase, rightBase = d.splitBase(base, sameHeader)
	} else if base.cursor.isActive() {
		leftBase, rightBase = alignChildren(d, base, *h)
	}
	start, firstBlock := len(d.output), len(d.newBlocks)
	keyStart, keyEnd := getKeyRange(h.depth)
	d.output = append(append(d.output, make([]byte, keyOffset)...), h.key[keyStart:keyEnd]...)
	known, leftStart := header{key: h.key, depth: h.depth + 1}, len(d.output)
	leftCount := d.decodeNode(leftCursor, &known, leftBase)
	known.key[h.depth/8] |= 0x80 >> (h.depth % 8)
	rightStart := len(d.output)
	rightCount := d.decodeNode(rightCursor, &known, rightBase)
	if c.isAll() {
		h.leafCount = leftCount + rightCount
	}
	if leftCount == 0 {
		leftCount = h.leafCount - rightCount
	}
	if entered.window.length > 0 && leftCount != statedLeftCount {
		d.fail(fmt.Errorf("left child has %d leaves, expected the stated %d", leftCount, statedLeftCount))
	}
	if d.err != nil {
		return
	}
	inner, leftHash, rightHash := d.output[start:], d.output[leftStart:].getHash(), d.output[rightStart:].getHash()
	// The nodes along the edge of a window that has moved are coded again, although most have not changed.
	if sameHeader != nil && h.leafCount == sameHeader.leafCount && *leftHash == *leftBase.node.getHash() && *rightHash == *rightBase.node.getHash() {
		*inner.getHash() = *base.node.getHash()
	} else {
		*inner.getHash() = trie.HashInner(&h.key, h.depth, h.leafCount, leftHash, rightHash)
	}
	inner[0], inner[depthOffset] = kindInner, byte(h.depth)
	binary.LittleEndian.PutUint32(inner[countOffset:], uint32(h.leafCount))
	binary.LittleEndian.PutUint32(inner[lengthOffset:], uint32(len(inner)))
	binary.LittleEndian.PutUint16(inner[blockCountOffset:], uint16(len(d.newBlocks)-firstBlock))
	if d.isDiscarding() { // The first leaf may still become the reference.
		first := inner.findFirstTerminal()
		d.output = d.output[:len(d.output)-len(first)+first.getLength()]
	}
}
