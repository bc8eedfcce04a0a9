package trie

import (
	"bytes"
	"encoding/binary"

	"github.com/lomafreight/septet/schema"
)

// A Format is an encoding of the nodes of a delta. The zero value is the plain format, which snapshots
// use. One with Leaves is packed.
type Format struct {
	Leaves LeafCodec
	// GroupBits is the length of the key prefix within which values are alike.
	GroupBits int
}

// A LeafCodec compresses the leaves of a trie whose values determine their keys. A reference is
// the value of a nearby leaf that both sides hold, or nil. It must not modify or retain a value or a reference.
type LeafCodec interface {
	AppendValue(output, value, reference []byte) []byte
	// ReadLeaf reads what AppendValue has appended from the start of untrusted input. Value aliases neither argument.
	ReadLeaf(input, reference []byte) (key Key, value, rest []byte, err error)
}

// A nodeContext is what both sides know of a node before it is coded.
type nodeContext struct {
	// knownBits is the length of the part of the key that the parent determines.
	knownBits int
	// baseLeafCount is that of the aligned base node if it is an inner node that the base holds, or 0.
	baseLeafCount uint32
	// isActive and isAll describe its cursor.
	isActive, isAll bool
}

type nodeWriter interface {
	// writeHeader starts a delta. HasBase is unset for a self-contained one.
	writeHeader(hasBase bool)
	writeUnchanged()
	// writeChanged precedes each of the next three. IsCovered is set if the node could have been unchanged.
	writeChanged(isCovered bool)
	writePruned(hash *schema.Hash)
	writeLeaf(context nodeContext, n node, reference []byte)
	writeInner(context nodeContext, prefix Prefix, leafCount uint32, hasBasePrefix bool)
	writeLeftCount(leftCount, leafCount int)
}

// A nodeReader completes a key or prefix that has its known bits.
type nodeReader interface {
	readHeader() (mayUseBase bool)
	readUnchanged() bool
	readTag(context nodeContext) byte
	// readLeaf returns a value that may alias the input.
	readLeaf(context nodeContext, key *Key, reference []byte) (value []byte)
	// readInner leaves the key incomplete if the depth is out of range.
	readInner(context nodeContext, prefix *Prefix, base node) (leafCount uint32)
	readLeftCount(leafCount int) int
}

func (f Format) newWriter(w *bitWriter) nodeWriter {
	if f.Leaves != nil {
		return &packedWriter{w, f.Leaves}
	}
	return plainWriter{w}
}

func (f Format) newReader(r *bitReader) nodeReader {
	if f.Leaves != nil {
		return &packedReader{bitReader: r, leaves: f.Leaves}
	}
	return plainReader{r}
}

// In the plain format, a node is a tag and its fields. Key bytes that the parent determines are
// omitted. Counts and lengths are unsigned varints.
const (
	tagEmpty     = iota // the whole Trie is empty, in either format
	tagUnchanged        // the node, or its hash if it is pruned, is that of the aligned base node
	tagPruned           // hash
	tagLeaf             // key bytes, value length, value
	tagInner            // depth, key bytes, leaf count, the left child's count under a window, then the two children
)

type plainWriter struct{ *bitWriter }

func (plainWriter) writeHeader(bool) {}

func (w plainWriter) writeUnchanged() { w.output = append(w.output, tagUnchanged) }

func (plainWriter) writeChanged(bool) {}

func (w plainWriter) writePruned(hash *schema.Hash) {
	w.output = append(append(w.output, tagPruned), hash[:]...)
}

func (w plainWriter) writeLeaf(context nodeContext, n node, _ []byte) {
	output := append(append(w.output, tagLeaf), n.getLongKey()[context.knownBits/8:]...)
	w.output = append(binary.AppendUvarint(output, uint64(len(n.getValue()))), n.getValue()...)
}

func (w plainWriter) writeInner(context nodeContext, prefix Prefix, leafCount uint32, _ bool) {
	output := append(append(w.output, tagInner, byte(prefix.length)), prefix.key[context.knownBits/8:(prefix.length+7)/8]...)
	w.output = binary.AppendUvarint(output, uint64(leafCount))
}

func (w plainWriter) writeLeftCount(leftCount, _ int) {
	w.output = binary.AppendUvarint(w.output, uint64(leftCount))
}

type plainReader struct{ *bitReader }

func (plainReader) readHeader() bool { return true }

func (r plainReader) readUnchanged() (isUnchanged bool) {
	r.input, isUnchanged = bytes.CutPrefix(r.input, []byte{tagUnchanged})
	return isUnchanged
}

func (r plainReader) readTag(nodeContext) byte { return r.readByte() }

func (r plainReader) readLeaf(context nodeContext, key *Key, _ []byte) []byte {
	r.readKey(context, key, KeyBits)
	return r.readBytes(r.readVarint())
}

func (r plainReader) readInner(context nodeContext, prefix *Prefix, _ node) uint32 {
	if prefix.length = uint16(r.readByte()); prefix.Len() < context.knownBits {
		return 0
	}
	r.readKey(context, &prefix.key, prefix.Len())
	return uint32(r.readVarint())
}

func (r plainReader) readKey(context nodeContext, key *Key, depth int) {
	unknown := key[context.knownBits/8 : (depth+7)/8]
	copy(unknown, r.readBytes(len(unknown)))
}

func (r plainReader) readLeftCount(int) int { return r.readVarint() }
