package trie

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

type nodeKind uint8

// The first two kinds lead the hash input of a node. The others occur only in a Partial.
const (
	kindLeaf nodeKind = iota
	kindInner
	kindPruned     // only its hash is known
	kindIncomplete // an inner node with a pruned descendant
)

// A header is the first cache line of a node, and all of one whose depth is at most headBits. A deeper node
// continues with the rest of its key, and a leaf then with its value.
type header struct {
	// children[0] of a leaf is the length of its value.
	children  arena.Children
	leafCount uint32
	// depth is the number of leading bits of the key that all leaves below share: KeyBits for a leaf.
	depth uint16
	kind  nodeKind
	hash  schema.Hash
	// The key is zero after depth bits.
	keyHead [headBits / 8]byte
}

const headBits = 128

type longHeader struct {
	header
	keyTail [(KeyBits - headBits) / 8]byte
}

// These fail to compile unless the headers fill their slots.
var (
	_ [arena.ShortBranchLength]byte = [unsafe.Sizeof(header{})]byte{}
	_ [arena.LongBranchLength]byte  = [unsafe.Sizeof(longHeader{})]byte{}
)

// A node is valid while a pin holds it. The zero node is nil.
type node struct {
	*header
	ref arena.Ref
}

func loadNode(ref arena.Ref) node { return node{(*header)(ref.GetPointer()), ref} }

func (n node) isNil() bool { return n.header == nil }

// getChild is for an inner node.
func (n *header) getChild(side int) node { return loadNode(n.children[side&1]) }

func (n *header) getChildren() [2]node { return [2]node{n.getChild(0), n.getChild(1)} }

// getLongKey is for a node deeper than headBits.
func (n *header) getLongKey() *Key { return (*Key)(unsafe.Pointer(&n.keyHead)) }

func (n *header) getKey() (key Key) {
	if n.depth > headBits {
		return *n.getLongKey()
	}
	*(*[headBits / 8]byte)(key[:]) = n.keyHead
	return key
}

// getValue returns the value of a leaf without copying it.
func (n *header) getValue() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(n)), arena.LongBranchLength+n.children[0])[arena.LongBranchLength:]
}

func (n *header) getPrefix() Prefix { return Prefix{n.getKey(), n.depth} }

// getBit returns the bit of the key at an index below the depth.
func (n *header) getBit(index int) int {
	if index >= headBits {
		return getBit(n.getLongKey(), index)
	}
	return int(n.keyHead[index/8]>>(7-index%8)) & 1
}

// countCommonBits returns the length of the longest common prefix of key and the prefix of n.
func (n *header) countCommonBits(key *Key) int {
	count := bits.LeadingZeros64(binary.BigEndian.Uint64(n.keyHead[:]) ^ binary.BigEndian.Uint64(key[:]))
	if count < 64 || n.depth <= 64 {
		return min(count, int(n.depth))
	}
	if n.depth > headBits {
		return min(countCommonBits(n.getLongKey(), key), int(n.depth))
	}
	return min(64+bits.LeadingZeros64(binary.BigEndian.Uint64(n.keyHead[8:])^binary.BigEndian.Uint64(key[8:])), int(n.depth))
}

func (n *header) contains(key *Key) bool { return n.countCommonBits(key) == int(n.depth) }

// findShallowSide returns the side of the key that starts with leading, if n branches within those 64 bits and
// contains the key. It is all that most steps of a lookup need.
func (n *header) findShallowSide(leading uint64) (side int, found bool) {
	depth := uint(n.depth)
	difference := (binary.BigEndian.Uint64(n.keyHead[:]) ^ leading) >> ((63 - depth) & 63)
	return int(leading >> ((63 - depth) & 63) & 1), depth < 64 && difference <= 1
}

// overlaps reports whether the prefix of n contains prefix or is contained in it.
func (n *header) overlaps(prefix *Prefix) bool {
	return n.countCommonBits(&prefix.key) >= int(min(n.depth, prefix.length))
}

// isComplete reports whether every leaf below n, which may be nil, is known.
func (n *header) isComplete() bool { return n == nil || n.kind <= kindInner }

func (n *header) getHash() schema.Hash {
	if n == nil {
		return schema.Hash{}
	}
	return n.hash
}

func (n *header) countLeaves() int {
	if n == nil {
		return 0
	}
	return int(n.leafCount)
}

// A builder creates nodes.
type builder struct{ arena.Allocator }

func (b *builder) newPruned(hash *schema.Hash) node {
	n := loadNode(b.AllocateData(arena.ShortBranchLength))
	*n.header = header{kind: kindPruned, hash: *hash}
	return n
}

// newLeaf copies value, and does not set the hash.
func (b *builder) newLeaf(key *Key, value []byte) node {
	n := loadNode(b.AllocateData(arena.LongBranchLength + len(value)))
	n.children, n.leafCount, n.depth, n.kind = arena.Children{arena.Ref(len(value))}, 1, KeyBits, kindLeaf
	*n.getLongKey() = *key
	copy(n.getValue(), value)
	return n
}

// newInner sets neither the children nor the hash.
func (b *builder) newInner(prefix *Prefix, leafCount uint32) (n node) {
	if prefix.length > headBits {
		n = loadNode(b.AllocateBranch(arena.LongBranchLength))
		*n.getLongKey() = prefix.key
	} else {
		n = loadNode(b.AllocateBranch(arena.ShortBranchLength))
		n.keyHead = [headBits / 8]byte(prefix.key[:])
	}
	n.leafCount, n.depth, n.kind = leafCount, prefix.length, kindInner
	return n
}

// copyInner returns a copy of an inner node.
func (b *builder) copyInner(original node) (n node) {
	if original.depth > headBits {
		n = loadNode(b.AllocateBranch(arena.LongBranchLength))
		*(*longHeader)(unsafe.Pointer(n.header)) = *(*longHeader)(unsafe.Pointer(original.header))
	} else {
		n = loadNode(b.AllocateBranch(arena.ShortBranchLength))
		*n.header = *original.header
	}
	return n
}

// newParent returns the inner node at prefix above two complete nodes.
func (b *builder) newParent(prefix Prefix, left, right node) node {
	n := b.newInner(&prefix, left.leafCount+right.leafCount)
	n.children, n.hash = arena.Children{left.ref, right.ref}, HashInner(&prefix.key, prefix.Len(), int(n.leafCount), &left.hash, &right.hash)
	return n
}

// finish returns the Trie at root. The caller must keep alive, until then, each Trie whose nodes it has used.
func (b *builder) finish(root node) Trie { return Trie{root, b.Finish(root.ref)} }
