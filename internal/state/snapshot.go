package state

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// MaxSnapshotChunkLength bounds an encoded snapshot chunk.
const MaxSnapshotChunkLength = 1 << 20

// minChunkContent is the size of the keys and values at which a chunk ends. No other end is
// accepted, so a lying source can neither send tiny chunks nor shift the cursors of later ones.
const minChunkContent = 512 << 10

// The parts of a snapshot, in order.
const (
	partRecords = iota
	partNames
	partCount
)

// A SnapshotCursor is a position in the snapshot of a View. The zero cursor is the start. Chunks
// are the same from every source, so a transfer can change sources at any cursor.
type SnapshotCursor struct {
	part  uint8
	first trie.Key
}

// Wire implements the canonical encoding.
func (s *SnapshotCursor) Wire(c *wire.Codec) {
	wire.Uint8(c, &s.part)
	c.Fixed(s.first[:])
}

// IsEnd reports whether no chunk starts at the cursor.
func (s *SnapshotCursor) IsEnd() bool { return s.part >= partCount }

// GetChunkPrefix returns the bytes with which the encoded chunk at the cursor starts.
func (s *SnapshotCursor) GetChunkPrefix() []byte {
	return append([]byte{schema.FormatVersion}, wire.Marshal(s)...)
}

// A snapshotChunk holds all leaves of one trie from its cursor to a last key, with the hashes that
// prove them against the trie's root.
type snapshotChunk struct {
	cursor SnapshotCursor
	last   trie.Key
	proof  []byte
}

func (s *snapshotChunk) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	s.cursor.Wire(c)
	c.Fixed(s.last[:])
	c.Bytes(&s.proof, maxChunkProofLength)
}

const (
	maxChunkHeaderLength = 128
	maxChunkProofLength  = MaxSnapshotChunkLength - maxChunkHeaderLength
)

func (s *snapshotChunk) getNextCursor() SnapshotCursor {
	if first, exists := trie.GetNextKey(s.last); exists {
		return SnapshotCursor{s.cursor.part, first}
	}
	return SnapshotCursor{part: s.cursor.part + 1}
}

func (s *snapshotChunk) makeSelection() trie.Selection {
	return trie.NewSelection(trie.SplitRange(s.cursor.first, s.last)...)
}

func makeMaxKey() trie.Key { return trie.Key(bytes.Repeat([]byte{0xff}, len(trie.Key{}))) }

// findChunk returns the chunk at cursor without its proof, and the trie that holds its leaves.
func (v *View) findChunk(cursor SnapshotCursor) (snapshotChunk, trie.Trie) {
	source := [partCount]trie.Trie{v.records, v.names}[cursor.part]
	chunk, content := snapshotChunk{cursor: cursor, last: makeMaxKey()}, 0
	for key, leaf := range source.SummarizeFrom(cursor.first) {
		content += len(key) + leaf.ValueLength
		if content >= minChunkContent {
			chunk.last = key
			break
		}
	}
	return chunk, source
}

// SkipSnapshotChunks returns the cursor that is chunkCount chunks after cursor, or the end.
func (v *View) SkipSnapshotChunks(cursor SnapshotCursor, chunkCount int) SnapshotCursor {
	for ; chunkCount > 0 && !cursor.IsEnd(); chunkCount-- {
		chunk, _ := v.findChunk(cursor)
		cursor = chunk.getNextCursor()
	}
	return cursor
}

// EncodeSnapshotChunk returns the chunk at cursor, which may be untrusted, and the next cursor.
func (v *View) EncodeSnapshotChunk(cursor SnapshotCursor) (encoded []byte, next SnapshotCursor, err error) {
	return new(chunkEncoder).encodeChunk(v, cursor)
}

// A chunkEncoder holds the buffers that its next chunk overwrites.
type chunkEncoder struct{ proof, encoded []byte }

func (e *chunkEncoder) encodeChunk(v *View, cursor SnapshotCursor) (encoded []byte, next SnapshotCursor, err error) {
	if cursor.IsEnd() {
		return nil, next, errors.New("snapshot cursor is past the last chunk")
	}
	chunk, source := v.findChunk(cursor)
	const typicalLeafLength = 256
	e.proof, err = source.AppendProof(slices.Grow(e.proof[:0], min(source.Len()*typicalLeafLength, minChunkContent*3/2)), chunk.makeSelection(), maxChunkProofLength)
	if err != nil {
		return nil, next, fmt.Errorf("encode snapshot chunk: %w", err)
	}
	chunk.proof = e.proof
	e.encoded = wire.Append(slices.Grow(e.encoded[:0], len(e.proof)+maxChunkHeaderLength), &chunk)
	return e.encoded, chunk.getNextCursor(), nil
}

// SnapshotChunks yields every chunk in order, which the next one overwrites. It stops after the first error.
func (v *View) SnapshotChunks() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var encoder chunkEncoder
		for cursor := (SnapshotCursor{}); !cursor.IsEnd(); {
			chunk, next, err := encoder.encodeChunk(v, cursor)
			if !yield(chunk, err) || err != nil {
				return
			}
			cursor = next
		}
	}
}
