package logstore

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// A group is a subtree of 16 hashes. A stored tile includes the roots of its 16 groups, so that
// verifying one hash takes 30 SHA-256 calls instead of 255 (journal/log-tile-verification.md).
const (
	groupHeight      = 4
	groupCount       = TileWidth >> groupHeight
	storedTileLength = (TileWidth + groupCount) * tlog.HashSize
)

// A hashTile holds all nodes of a tile's subtree, in rows of equal height. The rows of height 0
// and groupHeight come first, so that the served and the stored form are both prefixes.
type hashTile [(2*TileWidth - 1) * tlog.HashSize]byte

var rowOffsets = [TileHeight + 1]int{0: 0, 4: 256, 1: 272, 2: 400, 3: 464, 5: 496, 6: 504, 7: 508, 8: 510}

func (t *hashTile) getNode(height, index int) *tlog.Hash {
	return (*tlog.Hash)(t[(rowOffsets[height]+index)*tlog.HashSize:])
}

func (t *hashTile) getRoot() tlog.Hash { return *t.getNode(TileHeight, 0) }

// setHash stores the hash at index, and the nodes whose subtrees it completes.
func (t *hashTile) setHash(index int, hash tlog.Hash) {
	*t.getNode(0, index) = hash
	for height := 0; index%2 == 1; height, index = height+1, index/2 {
		hash = tlog.NodeHash(*t.getNode(height, index-1), hash)
		*t.getNode(height+1, index/2) = hash
	}
}

// hashSubtree returns the hash of the node at (height, index), computed from the row groupHeight
// below it. It stores the nodes between the two.
func (t *hashTile) hashSubtree(height, index int) tlog.Hash {
	for depth := groupHeight - 1; depth > 0; depth-- {
		for i := index << depth; i < (index+1)<<depth; i++ {
			*t.getNode(height-depth, i) = t.hashChildren(height-depth, i)
		}
	}
	return t.hashChildren(height, index)
}

func (t *hashTile) hashChildren(height, index int) tlog.Hash {
	return tlog.NodeHash(*t.getNode(height-1, 2*index), *t.getNode(height-1, 2*index+1))
}

// parseHashTile decodes a C2SP hash tile.
func parseHashTile(data []byte, width int) (*hashTile, error) {
	if len(data) != width*tlog.HashSize {
		return nil, fmt.Errorf("hash tile has %d bytes, expected %d", len(data), width*tlog.HashSize)
	}
	tile := new(hashTile)
	for i := range width {
		tile.setHash(i, tlog.Hash(data[i*tlog.HashSize:]))
	}
	return tile, nil
}

// A bundle holds the entries of one level 0 tile.
type bundle [TileWidth][]byte

// MaxBundleLength is the size of the largest entry bundle.
const MaxBundleLength = TileWidth * (2 + MaxEntryLength)

// EncodeBundle returns entries as a C2SP entry bundle.
func EncodeBundle(entries [][]byte) []byte {
	length := 0
	for _, entry := range entries {
		length += 2 + len(entry)
	}
	data := make([]byte, 0, length)
	for _, entry := range entries {
		data = appendBundleEntry(data, entry)
	}
	return data
}

func appendBundleEntry(data, entry []byte) []byte {
	return append(binary.BigEndian.AppendUint16(data, uint16(len(entry))), entry...)
}

// parseBundle decodes a C2SP entry bundle. The entries alias data.
func parseBundle(data []byte, width int) (*bundle, error) {
	entries := new(bundle)
	for i := range width {
		end := 2
		if len(data) >= end {
			end += int(binary.BigEndian.Uint16(data))
		}
		if len(data) < end {
			return nil, fmt.Errorf("bundle has %d entries, expected %d", i, width)
		}
		entries[i], data = data[2:end:end], data[end:]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("bundle has %d bytes after %d entries", len(data), width)
	}
	return entries, nil
}

// SplitBundle returns the entries of a C2SP entry bundle of a width up to TileWidth. They alias data.
func SplitBundle(data []byte, width int) ([][]byte, error) {
	entries, err := parseBundle(data, width)
	if err != nil {
		return nil, err
	}
	return entries[:width], nil
}

// hashEntries returns the level 0 tile of entries.
func hashEntries(entries [][]byte) *hashTile {
	tile := new(hashTile)
	for i, entry := range entries {
		tile.setHash(i, tlog.RecordHash(entry))
	}
	return tile
}

func makeFullTile(level int, number int64) tlog.Tile {
	return tlog.Tile{H: TileHeight, L: level, N: number, W: TileWidth}
}

// countHashes returns the number of hashes, or of entries, at a tile level of a log of the given size.
func countHashes(level int, size int64) int64 { return size >> (TileHeight * max(level, 0)) }

// findEdgeTile returns the last tile of a level, which may be full. Its width is 0 if the level is empty.
func findEdgeTile(level int, size int64) tlog.Tile {
	count := countHashes(level, size)
	number := max(count-1, 0) / TileWidth
	return tlog.Tile{H: TileHeight, L: level, N: number, W: int(count - number*TileWidth)}
}

// ContainsTile reports whether tile is valid and lies within a log of the given size.
func ContainsTile(size int64, tile tlog.Tile) bool {
	return tile.H == TileHeight && tile.L >= BundleLevel && tile.L < levelCount &&
		tile.W > 0 && tile.W <= TileWidth && tile.N >= 0 && tile.N < MaxSize &&
		tile.N*TileWidth+int64(tile.W) <= countHashes(tile.L, size)
}
