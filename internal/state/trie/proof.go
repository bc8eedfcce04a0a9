package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

// A proof lists nodes in pre-order, each as a tag and its fields. Key bytes that the parent determines are
// omitted. Counts and lengths are unsigned varints. Snapshots store this format.
const (
	tagEmpty  = 0 // the whole Trie is empty
	tagPruned = 2 // hash
	tagLeaf   = 3 // key bytes, value length, value
	tagInner  = 4 // depth, key bytes, leaf count, then the two children
)

// maxProofNodes bounds the memory that a forged proof takes before its root is checked, to 5 MiB beside its values.
// A snapshot chunk of empty values has half as many.
const maxProofNodes = 1 << 16

// ErrProofTooLarge reports a proof that exceeds the limit given to AppendProof, or has too many nodes for CheckProof.
var ErrProofTooLarge = errors.New("trie proof exceeds its maximum length")

// AppendProof appends the leaves that selection names, with the hashes that connect them to the root. MaxLength includes output.
func (t Trie) AppendProof(output []byte, selection Selection, maxLength int) ([]byte, error) {
	if t.root.isNil() {
		return append(output, tagEmpty), nil
	}
	defer t.pin.KeepAlive()
	e := proofEncoder{output: output, maxLength: maxLength}
	if e.encodeNode(t.root, cursor{prefixes: selection.prefixes}, 0, false); e.isTooLarge() {
		return nil, ErrProofTooLarge
	}
	return e.output, nil
}

type proofEncoder struct {
	output               []byte
	nodeCount, maxLength int
}

func (e *proofEncoder) isTooLarge() bool {
	return len(e.output) > e.maxLength || e.nodeCount > maxProofNodes
}

// encodeNode appends n, of whose key the decoder knows knownBits.
func (e *proofEncoder) encodeNode(n node, c cursor, knownBits int, isPrefetched bool) {
	e.nodeCount++
	switch {
	case e.isTooLarge():
	case !c.isActive():
		e.output = append(append(e.output, tagPruned), n.hash[:]...)
	case n.kind == kindLeaf:
		output := append(append(e.output, tagLeaf), n.getLongKey()[knownBits/8:]...)
		e.output = append(binary.AppendUvarint(output, uint64(len(n.getValue()))), n.getValue()...)
	default:
		if !isPrefetched && c.isAll && n.leafCount <= maxPrefetchedLeaves {
			prefetchSubtree(n)
			isPrefetched = true
		}
		key := n.getKey()
		output := append(append(e.output, tagInner, byte(n.depth)), key[knownBits/8:(n.depth+7)/8]...)
		e.output = binary.AppendUvarint(output, uint64(n.leafCount))
		left, right := c.descend(n)
		e.encodeNode(n.getChild(0), left, int(n.depth)+1, isPrefetched)
		e.encodeNode(n.getChild(1), right, int(n.depth)+1, isPrefetched)
	}
}

// A Partial is the verified part of a Trie that a Selection names. It is immutable.
type Partial struct {
	// nodes may be incomplete.
	nodes Trie
}

// Select returns the leaves in prefix, which retain all of p. IsProven is false if p lacks the nodes that prove them,
// which is never so within a prefix of its Selection.
func (p Partial) Select(prefix Prefix) (leaves Trie, isProven bool) {
	defer p.nodes.pin.KeepAlive()
	if leaves = p.nodes.Subtree(prefix); !leaves.root.isComplete() {
		return Trie{}, false
	}
	return leaves, true
}

// Get is Trie.Get for a key of the Selection. Another key may seem absent.
func (p Partial) Get(key Key) ([]byte, bool) {
	leaves, _ := p.Select(NewPrefix(key, KeyBits))
	return leaves.Get(key)
}

// CheckProof returns the Partial that has root and covers exactly selection, or an error. Proof may be untrusted,
// and the result does not alias it.
func CheckProof(proof []byte, root schema.Hash, selection Selection) (partial Partial, err error) {
	if !bytes.Equal(proof, []byte{tagEmpty}) {
		d := proofDecoder{merger: newMerger(0), input: proof}
		n, _ := d.decodeNode(cursor{prefixes: selection.prefixes}, Prefix{})
		if len(d.input) > 0 {
			d.fail(fmt.Errorf("%d trailing bytes", len(d.input)))
		}
		d.flush()
		partial.nodes = d.finish(n)
		mergers.Put(d.merger)
		if d.err != nil {
			return Partial{}, fmt.Errorf("trie proof: %w", d.err)
		}
	}
	if partial.nodes.Root() != root {
		return Partial{}, fmt.Errorf("trie proof gives root %s, expected %s", partial.nodes.Root(), root)
	}
	return partial, nil
}

// A proofDecoder sets err and reads zeros past the end of input.
type proofDecoder struct {
	*merger
	input     []byte
	nodeCount int
	err       error
}

// decodeNode returns the next node, which lies in the prefix known, and its height in the hasher. After an error it may be nil.
func (d *proofDecoder) decodeNode(c cursor, known Prefix) (n node, height int) {
	if d.nodeCount++; d.nodeCount > maxProofNodes {
		d.fail(fmt.Errorf("more than %d nodes", maxProofNodes))
	}
	switch tag := d.readByte(); {
	case d.err != nil:
	case tag == tagPruned && !c.isActive():
		var hash schema.Hash
		copy(hash[:], d.readBytes(len(hash)))
		return d.newPruned(&hash), 0
	case tag == tagLeaf && c.isActive():
		leaf := d.readPrefix(known, KeyBits)
		n = d.newLeaf(&leaf.key, d.readBytes(d.readVarint()))
		return n, d.addNode(n.header, 0)
	case tag == tagInner && c.isActive():
		depth := int(d.readByte())
		if depth >= known.Len() {
			return d.decodeInner(c, d.readPrefix(known, depth))
		}
		d.fail(fmt.Errorf("inner node has depth %d, expected %d to %d", depth, known.Len(), KeyBits-1))
	default:
		d.fail(fmt.Errorf("tag %d at prefix %v does not match the selection", tag, known))
	}
	return node{}, 0
}

func (d *proofDecoder) decodeInner(c cursor, prefix Prefix) (n node, height int) {
	n = d.newInner(&prefix, uint32(d.readVarint()))
	leftCursor, rightCursor := c.descend(n)
	known := Prefix{prefix.key, prefix.length + 1}
	left, leftHeight := d.decodeNode(leftCursor, known)
	known.key[prefix.length/8] |= 0x80 >> (prefix.length % 8)
	right, rightHeight := d.decodeNode(rightCursor, known)
	if d.err != nil {
		return node{}, 0
	}
	if n.children = (arena.Children{left.ref, right.ref}); !left.isComplete() || !right.isComplete() {
		n.kind = kindIncomplete
	}
	return n, d.addNode(n.header, max(leftHeight, rightHeight))
}

// readPrefix extends known to length bits.
func (d *proofDecoder) readPrefix(known Prefix, length int) Prefix {
	prefix := Prefix{known.key, uint16(length)}
	unknown := prefix.key[known.length/8 : (length+7)/8]
	copy(unknown, d.readBytes(len(unknown)))
	if !known.Contains(prefix) {
		d.fail(fmt.Errorf("node has prefix %v, expected one in %v", prefix, known))
	}
	return prefix
}

func (d *proofDecoder) readByte() byte {
	if data := d.readBytes(1); data != nil {
		return data[0]
	}
	return 0
}

func (d *proofDecoder) readVarint() int {
	count, width := binary.Uvarint(d.input)
	if width <= 0 || count > math.MaxInt32 {
		d.fail(errors.New("count is truncated or exceeds 31 bits"))
		return 0
	}
	d.input = d.input[width:]
	return int(count)
}

func (d *proofDecoder) readBytes(length int) (data []byte) {
	if length > len(d.input) {
		d.fail(errors.New("input is truncated"))
		return nil
	}
	data, d.input = d.input[:length], d.input[length:]
	return data
}

func (d *proofDecoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}
