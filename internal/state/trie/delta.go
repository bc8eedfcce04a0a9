package trie

import "errors"

// A delta lists the nodes of the new Partial in pre-order, each in a Format.

// These bound the work that a forged delta can cause before its root is checked. The values of the
// largest delta may have 256 bytes on average.
const (
	maxDeltaNodes       = 1 << 20
	maxDeltaValueLength = 128 << 20
)

// ErrDeltaTooLarge reports a delta that exceeds the limit given to ProveDelta, or has too many nodes for CheckDelta.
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
	return AppendDelta(nil, base, next, maxLength)
}

// AppendDelta appends the result of ProveDelta to output. MaxLength includes output.
func AppendDelta(output []byte, base, next Version, maxLength int) ([]byte, error) {
	defer base.Trie.pin.KeepAlive()
	defer next.Trie.pin.KeepAlive()
	if next.Trie.root.isNil() {
		return append(output, tagEmpty), nil
	}
	e := newDeltaEncoder(output, Format{}, &next.Selection.sample, maxLength)
	e.encodeNode(next.Trie.root, cursor{selectors: next.Selection.selectors}, 0, alignRoot(base.Trie.root, base.Selection, next.Selection))
	return e.finish()
}

// A baseNode is the node of the base that is aligned with a node of the new version. Encoder and
// decoder align identically, because alignment reads only the nodes that a Partial holds in full.
type baseNode struct {
	node
	cursor cursor
}

func alignRoot(root node, base, next Selection) baseNode {
	if base.sample != next.sample {
		return baseNode{}
	}
	return baseNode{root, cursor{selectors: base.selectors}}
}

// alignChildren returns the base nodes for the children of n, the inner node aligned with b.
func (b baseNode) alignChildren(n node, sample *Sample) (children [2]baseNode) {
	prefix := n.getPrefix()
	for !b.isNil() && b.cursor.isActive() {
		if !b.overlaps(&prefix) {
			return children
		}
		if b.depth > n.depth { // n was inserted above b
			children[b.getBit(int(n.depth))] = b
			return children
		}
		cursors, _ := b.cursor.descend(b.node, sample)
		below := [2]baseNode{{b.getChild(0), cursors[0]}, {b.getChild(1), cursors[1]}}
		if b.depth == n.depth {
			return below
		}
		b = below[n.getBit(int(b.depth))] // b was deleted above n
	}
	return [2]baseNode{b, b}
}

// covers reports whether b holds what the cursor needs, provided that the hashes are equal.
func (b baseNode) covers(c cursor) bool {
	return !b.isNil() && (!c.isActive() || c.equals(b.cursor))
}

// makeContext returns the context of the node with cursor c that is aligned with b.
func (b baseNode) makeContext(c cursor, knownBits int) nodeContext {
	context := nodeContext{knownBits: knownBits, isActive: c.isActive(), isAll: c.all}
	if context.isActive && !b.isNil() && b.cursor.isActive() && b.kind != kindLeaf {
		context.baseLeafCount = b.leafCount
	}
	return context
}

// startsSubtree reports whether a changed node with cursor c has the same encoding in the deltas of many
// selections. The outermost such node starts a new group of bits, so that a Diff can copy its bytes.
func (b baseNode) startsSubtree(c cursor) bool {
	return c.all && (b.isNil() || b.cursor.all || !b.cursor.isActive())
}

// A leafReference chooses the reference of a LeafCodec: a leaf of the group that was just coded, or a held base leaf that is closer.
type leafReference struct {
	groupBits int
	// subtree is complete on both sides, or nil. Its first leaf is the reference.
	subtree node
}

// enterNode takes the base of each changed node that is not pruned.
func (r *leafReference) enterNode(base baseNode, knownBits int) {
	if !base.isNil() && (base.cursor.all || base.cursor.isActive() && base.kind == kindLeaf) {
		r.subtree = base.node
	} else if knownBits <= r.groupBits {
		r.subtree = node{}
	}
}

// enterLeaf returns the reference for leaf, or nil.
func (r *leafReference) enterLeaf(leaf node) (value []byte) {
	value, r.subtree = r.subtree.getFirstValue(), leaf
	return value
}

// getFirstValue returns the value of the first leaf below a complete node, or nil.
func (n node) getFirstValue() []byte {
	for ; !n.isNil(); n = n.getChild(0) {
		if n.kind == kindLeaf {
			return n.getValue()
		}
	}
	return nil
}

type deltaEncoder struct {
	bitWriter
	writer               nodeWriter
	reference            leafReference
	sample               *Sample
	nodeCount, maxLength int
	isInSubtree          bool
	// isPrefetched is set inside a subtree that is in the processor's cache.
	isPrefetched bool
	// subtrees may be nil.
	subtrees *subtreeCache
}

func newDeltaEncoder(output []byte, format Format, sample *Sample, maxLength int) *deltaEncoder {
	e := &deltaEncoder{bitWriter: bitWriter{output: output}, reference: leafReference{groupBits: format.GroupBits}, sample: sample, maxLength: maxLength}
	e.writer = format.newWriter(&e.bitWriter)
	return e
}

func (e *deltaEncoder) isTooLarge() bool {
	return len(e.output) > e.maxLength || e.nodeCount > maxDeltaNodes
}

func (e *deltaEncoder) finish() ([]byte, error) {
	if e.isTooLarge() {
		return nil, ErrDeltaTooLarge
	}
	return e.output, nil
}

// encodeNode appends n, of whose key the decoder knows knownBits.
func (e *deltaEncoder) encodeNode(n node, c cursor, knownBits int, base baseNode) {
	e.nodeCount++
	switch {
	case e.isTooLarge():
	case base.covers(c) && (base.node == n || base.hash == n.hash):
		e.writer.writeUnchanged()
	case !c.isActive():
		e.writer.writeChanged(base.covers(c))
		e.writer.writePruned(&n.hash)
	default:
		e.writer.writeChanged(base.covers(c))
		e.reference.enterNode(base, knownBits)
		if !e.isInSubtree && base.startsSubtree(c) {
			e.encodeSubtree(n, knownBits, base)
		} else {
			e.encodeChanged(n, c, knownBits, base)
		}
	}
}

func (e *deltaEncoder) encodeSubtree(n node, knownBits int, base baseNode) {
	outerGroup := e.group
	e.group, e.isInSubtree = bitGroup{}, true
	if e.subtrees != nil && n.kind != kindLeaf {
		e.subtrees.encodeSubtree(e, n, knownBits, base)
	} else {
		e.encodeChanged(n, cursor{all: true}, knownBits, base)
	}
	e.group, e.isInSubtree, e.reference.subtree = outerGroup, false, n
}

// encodeChanged is encodeNode for a changed node whose cursor is active.
func (e *deltaEncoder) encodeChanged(n node, c cursor, knownBits int, base baseNode) {
	context := base.makeContext(c, knownBits)
	if n.kind == kindLeaf {
		e.writer.writeLeaf(context, n, e.reference.enterLeaf(n))
		return
	}
	wasPrefetched := e.isPrefetched
	if !wasPrefetched {
		if e.isPrefetched = c.all && !base.cursor.all && n.leafCount <= maxPrefetchedLeaves; e.isPrefetched {
			prefetchSubtree(n)
		} else {
			n.prefetchChildren()
		}
	}
	e.writer.writeInner(context, n.getPrefix(), n.leafCount, context.baseLeafCount > 0 && n.getPrefix() == base.getPrefix())
	cursors, hasWindow := c.descend(n, e.sample)
	if hasWindow {
		e.writer.writeLeftCount(n.countLeftLeaves(n.getChildren()), int(n.leafCount))
	}
	bases := base.alignChildren(n, e.sample)
	for side, child := range n.getChildren() {
		e.encodeNode(child, cursors[side], int(n.depth)+1, bases[side])
	}
	e.isPrefetched = wasPrefetched
}
