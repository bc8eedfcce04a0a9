package trie

import "github.com/lomafreight/septet/schema"

// The packed format omits whatever the nodeContext determines. Its first bit says whether the delta has a base.
// A node is:
//
//	isUnchanged    1 bit, if the base node covers the cursor
//	hash           if the cursor is inactive
//	hasBasePrefix  1 bit, if the base node is a held inner node
//	isLeaf         1 bit, unless hasBasePrefix
//	value          of a leaf, from the LeafCodec
//	prefix         unless hasBasePrefix: the number of unknown bits, and those bits
//	leaf count     less that of the base node, unless all leaves are selected
//	left count     less half of the leaf count, under a window
type packedWriter struct {
	*bitWriter
	leaves LeafCodec
}

func (w *packedWriter) writeHeader(hasBase bool) { w.writeBit(hasBase) }

func (w *packedWriter) writeUnchanged() { w.writeBit(true) }

func (w *packedWriter) writeChanged(isCovered bool) {
	if isCovered {
		w.writeBit(false)
	}
}

func (w *packedWriter) writePruned(hash *schema.Hash) { w.output = append(w.output, hash[:]...) }

func (w *packedWriter) writeKind(context nodeContext, hasBasePrefix, isLeaf bool) {
	if context.baseLeafCount > 0 {
		w.writeBit(hasBasePrefix)
	}
	if !hasBasePrefix {
		w.writeBit(isLeaf)
	}
}

func (w *packedWriter) writeLeaf(context nodeContext, n node, reference []byte) {
	w.writeKind(context, false, true)
	w.output = w.leaves.AppendValue(w.output, n.getValue(), reference)
}

func (w *packedWriter) writeInner(context nodeContext, prefix Prefix, leafCount uint32, hasBasePrefix bool) {
	w.writeKind(context, hasBasePrefix, false)
	if !hasBasePrefix {
		w.writeGolomb(prefix.Len() - context.knownBits)
		for index := context.knownBits; index < prefix.Len(); index++ {
			w.writeBit(getBit(&prefix.key, index) == 1)
		}
	}
	if !context.isAll {
		w.writeSignedGolomb(int(leafCount) - int(context.baseLeafCount))
	}
}

func (w *packedWriter) writeLeftCount(leftCount, leafCount int) {
	w.writeSignedGolomb(leftCount - leafCount/2)
}

type packedReader struct {
	*bitReader
	leaves LeafCodec
	// hasBasePrefix passes from readTag to readInner.
	hasBasePrefix bool
}

func (r *packedReader) readHeader() bool { return r.readBit() }

func (r *packedReader) readUnchanged() bool { return r.readBit() }

func (r *packedReader) readTag(context nodeContext) byte {
	if !context.isActive {
		return tagPruned
	}
	r.hasBasePrefix = context.baseLeafCount > 0 && r.readBit()
	if !r.hasBasePrefix && r.readBit() {
		return tagLeaf
	}
	return tagInner
}

func (r *packedReader) readLeaf(_ nodeContext, key *Key, reference []byte) (value []byte) {
	var err error
	*key, value, r.input, err = r.leaves.ReadLeaf(r.input, reference)
	r.fail(err)
	return value
}

func (r *packedReader) readInner(context nodeContext, prefix *Prefix, base node) (leafCount uint32) {
	if r.hasBasePrefix {
		*prefix = base.getPrefix()
	} else {
		prefix.length = uint16(context.knownBits + min(r.readGolomb(), KeyBits-context.knownBits))
		for index := context.knownBits; index < prefix.Len(); index++ {
			if r.readBit() {
				prefix.key[index/8] |= 0x80 >> (index % 8)
			}
		}
	}
	if !context.isAll {
		leafCount = uint32(int(context.baseLeafCount) + r.readSignedGolomb())
	}
	return leafCount
}

func (r *packedReader) readLeftCount(leafCount int) int { return leafCount/2 + r.readSignedGolomb() }
