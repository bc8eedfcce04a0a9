package trie

import (
	"bytes"
	"fmt"
	"math"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

// A delta whose nodes take more than maxUncheckedLength bytes is decoded twice: for its root, and then for its nodes.
// Each takes at most nodeLength bytes beside its value. See journal/names-partial-trie.md.
const maxUncheckedLength, nodeLength = 8 << 20, arena.LongBranchLength

// CheckDelta is Format.CheckDelta for a delta of ProveDelta.
func CheckDelta(base Partial, delta []byte, root schema.Hash, selection Selection) (Partial, error) {
	return Format{}.CheckDelta(base, delta, root, selection)
}

// CheckDelta applies an untrusted delta to base. It returns the Partial that has root and covers
// exactly selection, or an error. The result does not alias delta.
func (f Format) CheckDelta(base Partial, delta []byte, root schema.Hash, selection Selection) (Partial, error) {
	next, decodedRoot, hasDiscarded, err := f.decodeDelta(base, delta, selection, maxUncheckedLength)
	if err == nil && decodedRoot != root {
		return Partial{}, fmt.Errorf("trie delta gives root %s, expected %s", decodedRoot, root)
	}
	if err == nil && hasDiscarded {
		next, _, _, err = f.decodeDelta(base, delta, selection, math.MaxInt)
	}
	return next, err
}

// decodeDelta retains at most maxRetainedLength bytes of nodes. If it has discarded others, next is not valid.
func (f Format) decodeDelta(base Partial, delta []byte, selection Selection, maxRetainedLength int) (next Partial, root schema.Hash, hasDiscarded bool, err error) {
	next.selection = selection
	if bytes.Equal(delta, []byte{tagEmpty}) {
		return next, root, false, nil
	}
	defer base.nodes.pin.KeepAlive()
	d := &deltaDecoder{
		bitReader: bitReader{input: delta}, isPacked: f.Leaves != nil, sample: &selection.sample,
		reference: leafReference{groupBits: f.GroupBits}, maxRetainedLength: maxRetainedLength,
	}
	d.reader = f.newReader(&d.bitReader)
	if !d.reader.readHeader() {
		base = Partial{}
	}
	n, _ := d.decodeNode(cursor{selectors: selection.selectors}, Prefix{}, alignRoot(base.nodes.root, base.selection, selection))
	if len(d.input) > 0 {
		d.fail(fmt.Errorf("%d trailing bytes", len(d.input)))
	}
	root = n.getHash()
	switch {
	case d.err != nil:
		d.finish(node{})
		return Partial{}, root, false, fmt.Errorf("trie delta: %w", d.err)
	case d.isDiscarding:
		d.finish(node{})
	case n == base.nodes.root:
		next.nodes = base.nodes
	default:
		next.nodes = d.finish(n)
	}
	return next, root, d.isDiscarding, nil
}

type deltaDecoder struct {
	bitReader
	builder
	reader                 nodeReader
	reference              leafReference
	sample                 *Sample
	nodeCount, valueLength int
	maxRetainedLength      int
	isPacked, isInSubtree  bool
	// prefix is that of the node being read. As a local variable it would be allocated for each node.
	prefix Prefix
}

// decodeNode returns the next node, which lies in the prefix known. First has the same first leaf, and unlike a
// discarded node it has its children. Both are invalid after an error.
func (d *deltaDecoder) decodeNode(c cursor, known Prefix, base baseNode) (n, first node) {
	d.nodeCount++
	if d.nodeCount > maxDeltaNodes || d.valueLength > maxDeltaValueLength {
		d.fail(fmt.Errorf("more than %d nodes or %d bytes of values", maxDeltaNodes, maxDeltaValueLength))
	}
	d.isDiscarding = d.nodeCount*nodeLength+d.valueLength > d.maxRetainedLength
	switch {
	case d.err != nil:
	case base.covers(c) && d.reader.readUnchanged():
		if c.isActive() || base.kind == kindPruned {
			return base.node, base.node
		}
		n = d.newPruned(&base.hash)
	case !d.isInSubtree && base.startsSubtree(c):
		outerGroup, outerMask := d.group, d.mask
		d.mask, d.isInSubtree = 0, true
		n, first = d.decodeChanged(c, known, base)
		d.group, d.mask, d.isInSubtree, d.reference.subtree = outerGroup, outerMask, false, first
	default:
		n, first = d.decodeChanged(c, known, base)
	}
	return n, first
}

func (d *deltaDecoder) decodeChanged(c cursor, known Prefix, base baseNode) (n, first node) {
	context := base.makeContext(c, known.Len())
	d.prefix = known
	switch tag := d.reader.readTag(context); {
	case d.err != nil:
	case tag == tagPruned && !c.isActive():
		var hash schema.Hash
		copy(hash[:], d.readBytes(len(hash)))
		n = d.newPruned(&hash)
	case tag == tagLeaf && c.isActive():
		d.reference.enterNode(base, known.Len())
		value := d.reader.readLeaf(context, &d.prefix.key, d.reference.subtree.getFirstValue())
		if key := d.prefix.key; !known.Contains(Prefix{key, KeyBits}) {
			d.fail(fmt.Errorf("leaf has key %x, expected one with prefix %v", key, known))
		}
		d.valueLength += len(value)
		n = d.newLeaf(&d.prefix.key, value)
		n.hashLeaf()
		first, d.reference.subtree = n, n
	case tag == tagInner && c.isActive():
		d.reference.enterNode(base, known.Len())
		leafCount := d.reader.readInner(context, &d.prefix, base.node)
		if d.prefix.length >= known.length && d.prefix.length < KeyBits {
			return d.decodeChildren(d.newInner(&d.prefix, leafCount), c, base)
		}
		d.fail(fmt.Errorf("inner node has depth %d, expected %d to %d", d.prefix.length, known.length, KeyBits-1))
	default:
		d.fail(fmt.Errorf("tag %d at prefix %v does not match the selection", tag, known))
	}
	return n, first
}

func (d *deltaDecoder) decodeChildren(n node, c cursor, base baseNode) (_, first node) {
	isCountOmitted := c.all && d.isPacked
	c, leftCount := c.enter(n, d.sample), 0
	if c.window.length > 0 {
		leftCount = d.reader.readLeftCount(int(n.leafCount))
		if leftCount <= 0 || leftCount >= int(n.leafCount) {
			d.fail(fmt.Errorf("left child has %d of %d leaves", leftCount, n.leafCount))
		}
	}
	cursors, bases := c.split(n, d.sample, leftCount), base.alignChildren(n, d.sample)
	var children, firsts [2]node
	for side := range children {
		childPrefix := Prefix{n.getKey(), n.depth + 1}
		childPrefix.key[n.depth/8] |= byte(side) << (7 - n.depth%8)
		children[side], firsts[side] = d.decodeNode(cursors[side], childPrefix, bases[side])
		if d.err != nil {
			return node{}, node{}
		}
		if !children[side].isComplete() {
			n.kind = kindIncomplete
		}
	}
	if isCountOmitted {
		n.leafCount = children[0].leafCount + children[1].leafCount
	}
	if c.window.length > 0 && leftCount != n.countLeftLeaves(children) {
		d.fail(fmt.Errorf("left child has %d leaves, expected the stated %d", n.countLeftLeaves(children), leftCount))
	}
	n.setChildren(children[0], children[1])
	return n, firsts[0]
}
