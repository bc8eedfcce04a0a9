package trie

import "github.com/lomafreight/septet/schema"

// A subtreeCache is emptied at either limit, and then takes about 12 MB.
const maxSubtreeCacheLength, maxCachedSubtrees = 4 << 20, 50_000

// A subtreeCache holds the encodings of fully selected subtrees. It refers to no node, so it retains no version.
type subtreeCache struct {
	encodings map[subtreeKey]subtreeEncoding
	data      []byte
}

// A subtreeKey is all that the encoding of a fully selected subtree depends on.
type subtreeKey struct {
	// base is zero unless the peer holds all of its leaves.
	next, base, reference schema.Hash
	knownBits             uint16
	isPacked              bool
}

// A subtreeEncoding is a range of a subtreeCache's data.
type subtreeEncoding struct{ start, end, nodeCount uint32 }

// encodeSubtree is e.encodeChanged for a cursor that selects every leaf.
func (s *subtreeCache) encodeSubtree(e *deltaEncoder, n node, knownBits int, base baseNode) {
	_, isPacked := e.writer.(*packedWriter)
	key := subtreeKey{next: n.hash, reference: e.reference.subtree.getHash(), knownBits: uint16(knownBits), isPacked: isPacked}
	if base.cursor.all {
		key.base = base.getHash()
	}
	if cached, found := s.encodings[key]; found {
		e.output = append(e.output, s.data[cached.start:cached.end]...)
		e.nodeCount += int(cached.nodeCount)
		return
	}
	start, nodeCount := len(e.output), e.nodeCount
	e.encodeChanged(n, cursor{all: true}, knownBits, base)
	if encoded := e.output[start:]; !e.isTooLarge() && len(encoded) <= maxSubtreeCacheLength {
		s.addEncoding(key, encoded, e.nodeCount-nodeCount)
	}
}

func (s *subtreeCache) addEncoding(key subtreeKey, encoded []byte, nodeCount int) {
	if s.encodings == nil {
		s.encodings = map[subtreeKey]subtreeEncoding{}
	}
	if len(s.data)+len(encoded) > maxSubtreeCacheLength || len(s.encodings) == maxCachedSubtrees {
		clear(s.encodings)
		s.data = s.data[:0]
	}
	s.encodings[key] = subtreeEncoding{uint32(len(s.data)), uint32(len(s.data) + len(encoded)), uint32(nodeCount)}
	s.data = append(s.data, encoded...)
}
