package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/lomafreight/septet/schema"
)

// A delta lists the nodes of the new Partial in pre-order, each as a tag and its fields. Key bytes
// that the parent determines are omitted. Counts and lengths are unsigned varints.
const (
	tagEmpty     = iota // the whole Trie is empty
	tagUnchanged        // the node, or its hash if it is pruned, is that of the aligned base node
	tagPruned           // hash
	tagLeaf             // key bytes, value length, value
	tagInner            // depth, key bytes, leaf count, the left child's count under a window, then the two children
	tagSameInner        // tagInner without the depth, key bytes and leaf count, which are those of the aligned base node
)

// A Format is an encoding of deltas. The zero value is that of snapshots and of the first release.
type Format struct {
	// DeriveKey, if set, returns the key of any leaf from its value. The delta then omits the keys of leaves,
	// and uses tagSameInner.
	DeriveKey func(value []byte) Key
}

func (f Format) isCompact() bool { return f.DeriveKey != nil }

// maxDeltaNodes bounds the memory that a forged delta can take before its root is checked.
const maxDeltaNodes = 1 << 20

// ErrDeltaTooLarge reports a delta that exceeds the limit given to ProveDelta.
var ErrDeltaTooLarge = errors.New("trie delta exceeds its maximum length")

// A Version is a Trie together with the Selection that a peer holds or requests of it.
type Version struct {
	Trie      Trie
	Selection Selection
}

// ProveDelta returns the delta that moves a Partial of base to a Partial of next. With the zero
// base it is a self-contained proof, which applies to any Partial. Its length is proportional to
// what differs between the two, and at most maxLength.
func ProveDelta(base, next Version, maxLength int) ([]byte, error) {
	if next.Trie.root == nil {
		return []byte{tagEmpty}, nil
	}
	e := deltaEncoder{sample: &next.Selection.sample, maxLength: maxLength}
	e.encodeNode(next.Trie.root, cursor{selectors: next.Selection.selectors}, 0, alignRoot(base.Trie.root, base.Selection, next.Selection))
	return e.finish()
}

// CheckDelta is Format.CheckDelta for a delta of ProveDelta.
func CheckDelta(base Partial, delta []byte, root schema.Hash, selection Selection) (Partial, error) {
	return Format{}.CheckDelta(base, delta, root, selection)
}

// CheckDelta applies an untrusted delta to base. It returns the Partial that has root and covers
// exactly selection, or an error. The result does not alias delta.
func (f Format) CheckDelta(base Partial, delta []byte, root schema.Hash, selection Selection) (Partial, error) {
	next := Partial{selection: selection}
	if !bytes.Equal(delta, []byte{tagEmpty}) {
		d := deltaDecoder{Format: f, sample: &selection.sample, input: delta}
		next.root = d.decodeNode(cursor{selectors: selection.selectors}, Prefix{}, alignRoot(base.root, base.selection, selection))
		if len(d.input) > 0 {
			d.fail(fmt.Errorf("%d trailing bytes", len(d.input)))
		}
		if d.err != nil {
			return Partial{}, fmt.Errorf("trie delta: %w", d.err)
		}
	}
	if next.Root() != root {
		return Partial{}, fmt.Errorf("trie delta gives root %s, expected %s", next.Root(), root)
	}
	return next, nil
}

// A baseNode is the node of the base that is aligned with a node of the new version. Encoder and
// decoder align identically, because alignment reads only the nodes that a Partial holds in full.
type baseNode struct {
	*node
	cursor cursor
}

func alignRoot(root *node, base, next Selection) baseNode {
	if base.sample != next.sample {
		return baseNode{}
	}
	return baseNode{root, cursor{selectors: base.selectors}}
}

// alignChildren returns the base nodes for the children of n, the inner node aligned with b.
func (b baseNode) alignChildren(n *node, sample *Sample) (children [2]baseNode) {
	prefix := n.getPrefix()
	for b.node != nil && b.cursor.isActive() {
		if !b.overlaps(&prefix) {
			return children
		}
		if b.depth > n.depth { // n was inserted above b
			children[getBit(&b.key, int(n.depth))] = b
			return children
		}
		cursors, _ := b.cursor.descend(b.node, sample)
		below := [2]baseNode{{b.children[0], cursors[0]}, {b.children[1], cursors[1]}}
		if b.depth == n.depth {
			return below
		}
		b = below[getBit(&n.key, int(b.depth))] // b was deleted above n
	}
	return [2]baseNode{b, b}
}

// covers reports whether b holds what the cursor needs, provided that the hashes are equal.
func (b baseNode) covers(c cursor) bool {
	return b.node != nil && (!c.isActive() || c.equals(b.cursor))
}

// isHeldInner reports whether b is an inner node that the base holds in full.
func (b baseNode) isHeldInner() bool {
	return b.node != nil && b.cursor.isActive() && b.kind != kindLeaf
}

func (n *node) hasShapeOf(other *node) bool {
	return n.leafCount == other.leafCount && n.getPrefix() == other.getPrefix()
}

type deltaEncoder struct {
	Format
	sample    *Sample
	maxLength int
	output    []byte
	// subtrees may be nil.
	subtrees *subtreeCache
}

func (e *deltaEncoder) finish() ([]byte, error) {
	if len(e.output) > e.maxLength {
		return nil, ErrDeltaTooLarge
	}
	return e.output, nil
}

func (e *deltaEncoder) appendInner(key []byte, depth, knownBits int, leafCount uint32, isSame bool) {
	if isSame && e.isCompact() {
		e.output = append(e.output, tagSameInner)
		return
	}
	output := append(append(e.output, tagInner, byte(depth)), key[knownBits/8:(depth+7)/8]...)
	e.output = binary.AppendUvarint(output, uint64(leafCount))
}

// encodeNode appends n, of whose key the decoder knows knownBits.
func (e *deltaEncoder) encodeNode(n *node, c cursor, knownBits int, base baseNode) {
	switch {
	case len(e.output) > e.maxLength:
	case base.covers(c) && (base.node == n || base.hash == n.hash):
		e.output = append(e.output, tagUnchanged)
	case !c.isActive():
		e.output = append(append(e.output, tagPruned), n.hash[:]...)
	case n.kind == kindLeaf:
		e.output = append(e.output, tagLeaf)
		if !e.isCompact() {
			e.output = append(e.output, n.key[knownBits/8:]...)
		}
		e.output = append(binary.AppendUvarint(e.output, uint64(len(n.value))), n.value...)
	case c.all && e.subtrees != nil && (base.cursor.all || !base.cursor.isActive()):
		e.subtrees.encodeSubtree(e, n, knownBits, base)
	default:
		e.appendInner(n.key[:], int(n.depth), knownBits, n.leafCount, base.isHeldInner() && n.hasShapeOf(base.node))
		cursors, hasWindow := c.descend(n, e.sample)
		if hasWindow {
			e.output = binary.AppendUvarint(e.output, uint64(n.countLeftLeaves()))
		}
		bases := base.alignChildren(n, e.sample)
		for side, child := range n.children {
			e.encodeNode(child, cursors[side], int(n.depth)+1, bases[side])
		}
	}
}

type deltaDecoder struct {
	Format
	sample    *Sample
	input     []byte
	nodeCount int
	err       error
}

// decodeNode returns the next node, which lies in the prefix known, or nil after an error.
func (d *deltaDecoder) decodeNode(c cursor, known Prefix, base baseNode) *node {
	d.nodeCount++
	if d.nodeCount > maxDeltaNodes {
		d.fail(fmt.Errorf("more than %d nodes", maxDeltaNodes))
	}
	switch tag := d.readByte(); {
	case d.err != nil:
	case tag == tagUnchanged && base.covers(c):
		if c.isActive() || base.kind == kindPruned {
			return base.node
		}
		return &node{kind: kindPruned, hash: base.hash}
	case tag == tagPruned && !c.isActive():
		n := &node{kind: kindPruned}
		copy(n.hash[:], d.readBytes(len(n.hash)))
		return n
	case tag == tagLeaf && c.isActive():
		return d.decodeLeaf(known)
	case tag == tagInner && c.isActive():
		return d.decodeInner(c, known, base)
	case tag == tagSameInner && c.isActive() && d.isCompact() && base.isHeldInner() && base.depth >= known.length:
		return d.decodeChildren(&node{kind: kindInner, key: base.key, depth: base.depth, leafCount: base.leafCount}, c, base)
	default:
		d.fail(fmt.Errorf("tag %d at prefix %v does not match the selection", tag, known))
	}
	return nil
}

func (d *deltaDecoder) decodeLeaf(known Prefix) *node {
	n := &node{kind: kindLeaf, key: known.key, depth: KeyBits, leafCount: 1}
	if !d.isCompact() {
		d.readKey(n, known)
	}
	n.value = bytes.Clone(d.readBytes(d.readCount()))
	if d.isCompact() {
		n.key = d.DeriveKey(n.value)
	}
	n.computeHash()
	return n
}

func (d *deltaDecoder) decodeInner(c cursor, known Prefix, base baseNode) *node {
	n := &node{kind: kindInner, key: known.key, depth: uint16(d.readByte())}
	if n.depth < known.length {
		d.fail(fmt.Errorf("inner node has depth %d, expected at least %d", n.depth, known.length))
		return nil
	}
	d.readKey(n, known)
	n.leafCount = uint32(d.readCount())
	return d.decodeChildren(n, c, base)
}

func (d *deltaDecoder) decodeChildren(n *node, c cursor, base baseNode) *node {
	c, leftCount := c.enter(n, d.sample), 0
	if c.window.length > 0 {
		leftCount = d.readCount()
		if leftCount == 0 || leftCount >= int(n.leafCount) {
			d.fail(fmt.Errorf("left child has %d of %d leaves", leftCount, n.leafCount))
		}
	}
	cursors, bases := c.split(n, d.sample, leftCount), base.alignChildren(n, d.sample)
	for side := range n.children {
		childPrefix := Prefix{n.key, n.depth + 1}
		childPrefix.key[n.depth/8] |= byte(side) << (7 - n.depth%8)
		n.children[side] = d.decodeNode(cursors[side], childPrefix, bases[side])
		if d.err != nil {
			return nil
		}
		if !n.children[side].isComplete() {
			n.kind = kindIncomplete
		}
	}
	if c.window.length > 0 && leftCount != n.countLeftLeaves() {
		d.fail(fmt.Errorf("left child has %d leaves, expected the stated %d", n.countLeftLeaves(), leftCount))
	}
	n.computeHash()
	return n
}

func (d *deltaDecoder) readKey(n *node, known Prefix) {
	unknown := n.key[known.length/8 : (n.depth+7)/8]
	copy(unknown, d.readBytes(len(unknown)))
}

func (d *deltaDecoder) readByte() byte {
	if data := d.readBytes(1); data != nil {
		return data[0]
	}
	return 0
}

func (d *deltaDecoder) readCount() int {
	count, width := binary.Uvarint(d.input)
	if width <= 0 || count > math.MaxInt32 {
		d.fail(errors.New("count is truncated or exceeds 31 bits"))
		return 0
	}
	d.input = d.input[width:]
	return int(count)
}

func (d *deltaDecoder) readBytes(length int) (data []byte) {
	if length > len(d.input) {
		d.fail(errors.New("input is truncated"))
		return nil
	}
	data, d.input = d.input[:length], d.input[length:]
	return data
}

func (d *deltaDecoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}
