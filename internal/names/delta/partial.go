package delta

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A Partial stores its nodes as bytes in pre-order, so that a sync reads and writes memory in sequence, and the garbage
// collector has almost no pointer to follow. Each subtree within one service is a block, which versions share until it changes.

// The kinds of a stored node. Each is followed by the node's hash.
const (
	kindPruned byte = iota
	// kindBlock stands for the root of the next block.
	kindBlock
	// kindLeaf has the rest of its key, the length of its value, and the value.
	kindLeaf
	// kindInner has its leaf count, its length and its number of blocks with those of its descendants, its depth, and its key up to that.
	kindInner
)

// The offsets in a stored node. A key in a block lacks the block's prefix.
const (
	hashOffset, hashEnd                                                 = 1, 33
	valueLengthOffset, valueOffset                                      = hashEnd + prefixLength, hashEnd + prefixLength + 2
	countOffset, lengthOffset, blockCountOffset, depthOffset, keyOffset = hashEnd, hashEnd + 4, hashEnd + 8, hashEnd + 10, hashEnd + 11

	prefixLength = nametrie.ServiceBits / 8
)

// A record starts with a stored node, which its descendants follow.
type record []byte

func (r record) getHash() *schema.Hash { return (*schema.Hash)(r[hashOffset:hashEnd]) }

func (r record) getValue() []byte {
	return r[valueOffset:][:binary.LittleEndian.Uint16(r[valueLengthOffset:])]
}

// getLength includes the descendants.
func (r record) getLength() int {
	switch r[0] {
	case kindInner:
		return int(binary.LittleEndian.Uint32(r[lengthOffset:]))
	case kindLeaf:
		return valueOffset + len(r.getValue())
	default:
		return hashEnd
	}
}

func (r record) countBlocks() int {
	switch r[0] {
	case kindInner:
		return int(binary.LittleEndian.Uint16(r[blockCountOffset:]))
	case kindBlock:
		return 1
	default:
		return 0
	}
}

// getKeyRange returns the bytes of its key that an inner node of depth stores.
func getKeyRange(depth int) (start, end int) {
	return depth / nametrie.ServiceBits * prefixLength, (depth + 7) / 8
}

func (r record) getLeftChild() record {
	start, end := getKeyRange(int(r[depthOffset]))
	return r[keyOffset+end-start:]
}

// findFirstTerminal returns the first node of the subtree that has no stored child.
func (r record) findFirstTerminal() record {
	for r[0] == kindInner {
		r = r.getLeftChild()
	}
	return r
}

type block struct {
	prefix [prefixLength]byte
	root   record
}

// A storedNode is a node of a Partial, or absent if record is nil. It is never of kindBlock.
type storedNode struct {
	record
	// blockIndex is that of the node's block, or else of the first below it.
	blockIndex int
}

func (n storedNode) isInBlock() bool {
	return n.record[0] == kindLeaf || n.record[0] == kindInner && n.record[depthOffset] >= nametrie.ServiceBits
}

func (n storedNode) countLeaves() int {
	if n.record[0] == kindLeaf {
		return 1
	}
	return int(binary.LittleEndian.Uint32(n.record[countOffset:]))
}

// countLeftLeaves requires that one of the two children of a node with leafCount leaves is not pruned.
func countLeftLeaves(left, right storedNode, leafCount int) int {
	if left.record[0] == kindPruned {
		return leafCount - right.countLeaves()
	}
	return left.countLeaves()
}

// A Partial is the part of one version of the name trie that a Selection names, with the hashes that connect it to the
// root. No selector is shorter than nametrie.ServiceBits. Apply is the only source of a non-empty one.
type Partial struct {
	// top holds the nodes above the blocks, which are in key order.
	top       record
	blocks    []block
	selection Selection
	offsets   Offsets
}

// NewPartial returns the Partial of the empty trie under the empty Selection with sample.
func NewPartial(sample Sample) *Partial { return &Partial{selection: NewSelection(sample)} }

// Selection returns the Selection that p covers.
func (p *Partial) Selection() Selection { return p.selection }

// GetOffsets returns what an Encoder needs to know of p beside its root and its Selection.
func (p *Partial) GetOffsets() Offsets { return p.offsets }

func (p *Partial) resolveNode(r record, blockIndex int) storedNode {
	if r != nil && r[0] == kindBlock {
		r = p.blocks[blockIndex].root
	}
	return storedNode{r, blockIndex}
}

func (p *Partial) getChildren(n storedNode) (left, right storedNode) {
	first := n.getLeftChild()
	return p.resolveNode(first, n.blockIndex), p.resolveNode(first[first.getLength():], n.blockIndex+first.countBlocks())
}

// getDepth and readHeader require that n is not pruned.
func (n storedNode) getDepth() int {
	if n.record[0] == kindLeaf {
		return trie.KeyBits
	}
	return int(n.record[depthOffset])
}

func (p *Partial) readHeader(n storedNode) header {
	h := header{depth: n.getDepth(), leafCount: n.countLeaves()}
	p.readKey(n, &h.key)
	return h
}

// readKey sets the bytes of key up to the depth of n.
func (p *Partial) readKey(n storedNode, key *trie.Key) {
	if n.isInBlock() {
		*(*[prefixLength]byte)(key[:]) = p.blocks[n.blockIndex].prefix
	}
	if n.record[0] == kindLeaf {
		copy(key[prefixLength:], n.record[hashEnd:])
	} else {
		start, end := getKeyRange(n.getDepth())
		copy(key[start:end], n.record[keyOffset:])
	}
}

// findNode returns the node that holds exactly the keys in prefix, or a pruned one above them. It is absent if there is no such key.
func (p *Partial) findNode(prefix trie.Prefix) storedNode {
	key := prefix.First()
	n := p.resolveNode(p.top, 0)
	word := binary.BigEndian.Uint64(key[:])
	index := sort.Search(len(p.blocks), func(index int) bool { return binary.BigEndian.Uint64(p.blocks[index].prefix[:]) >= word })
	if index < len(p.blocks) && p.blocks[index].prefix == [prefixLength]byte(key[:]) {
		if n = (storedNode{p.blocks[index].root, index}); prefix.Len() == nametrie.ServiceBits {
			return n
		}
	}
	for n.record != nil && n.record[0] != kindPruned {
		h := p.readHeader(n)
		if !h.overlaps(&key, prefix.Len()) {
			return storedNode{}
		}
		if h.depth >= prefix.Len() {
			break
		}
		left, right := p.getChildren(n)
		if n = left; getBit(&key, h.depth) == 1 {
			n = right
		}
	}
	return n
}

// A Source is a Partial or a Mirror. Its methods return false if it lacks the nodes that prove the result, which is never so
// for a selector of a Partial's Selection.
type Source interface {
	// FindSubtree describes all the leaves in prefix.
	FindSubtree(prefix trie.Prefix) (subtree Subtree, isProven bool)
	// VisitValues passes visit the values that selector names, in key order. Visit must not retain them.
	VisitValues(selector Selector, visit func(value []byte)) (isProven bool)
}

// A Subtree identifies the leaves in a prefix. It is zero if there is none.
type Subtree struct {
	Hash      schema.Hash
	LeafCount int
}

// FindSubtree implements Source.
func (p *Partial) FindSubtree(prefix trie.Prefix) (subtree Subtree, isProven bool) {
	n := p.findNode(prefix)
	if n.record == nil || n.record[0] == kindPruned {
		return Subtree{}, n.record == nil
	}
	return Subtree{*n.getHash(), n.countLeaves()}, true
}

// VisitValues implements Source.
func (p *Partial) VisitValues(selector Selector, visit func(value []byte)) (isProven bool) {
	n := p.findNode(selector.Prefix)
	if n.record == nil || n.record[0] == kindPruned {
		return n.record == nil
	}
	offset := 0
	if index, isHeld := slices.BinarySearchFunc(p.selection.selectors, selector, compareSelectors); isHeld {
		offset = p.offsets.getOffset(index)
	}
	return p.visitWindow(n, p.selection.sample.getWindow(selector, n.countLeaves(), offset), visit)
}

func (s *Sample) getWindow(selector Selector, leafCount, offset int) window {
	if selector.Sampled {
		return s.chooseWindow(leafCount, offset)
	}
	return window{0, int32(leafCount)}
}

func (p *Partial) visitWindow(n storedNode, w window, visit func(value []byte)) (isProven bool) {
	switch {
	case w.length == 0:
		return true
	case n.record[0] == kindPruned:
		return false
	case int(w.length) == n.countLeaves():
		return n.visitAll(visit)
	}
	left, right := p.getChildren(n)
	if left.record[0] == kindPruned && right.record[0] == kindPruned {
		return false
	}
	leftWindow, rightWindow := w.split(countLeftLeaves(left, right, n.countLeaves()), n.countLeaves())
	return p.visitWindow(left, leftWindow, visit) && p.visitWindow(right, rightWindow, visit)
}

// visitAll visits the values of a subtree within a block, and reports whether none is pruned.
func (r record) visitAll(visit func(value []byte)) (isComplete bool) {
	for rest := r[:r.getLength()]; len(rest) > 0; rest = rest[rest.getLength():] {
		if rest = rest.findFirstTerminal(); rest[0] != kindLeaf {
			return false
		}
		visit(rest.getValue())
	}
	return true
}
