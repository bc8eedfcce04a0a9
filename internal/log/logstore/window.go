package logstore

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// After a checkpoint, the window keeps the hashes and the bodies of this many entries before it.
// They take about 24 MiB and cover three seconds at 20,000 entries a second, which is longer than a
// certificate waits for its signature. Reading one entry from a file decompresses its whole bundle.
const retainedCount = 1 << 16

// A window is a snapshot of the part of the log that is in memory: the right edge, all tiles that
// are not in files yet, and some recent ones. A published window never changes. Its successors
// share its tiles, and write only to positions beyond its size.
type window struct {
	tree    tlog.Tree
	levels  [levelCount]row[hashTile]
	bundles row[bundle]
	// pendingBytes approximates the memory taken by the entries since the last checkpoint.
	pendingBytes int64
}

// A row holds the last tiles of a level.
type row[T any] struct {
	firstNumber int64
	tiles       []*T
}

// getTile returns nil for a tile that is only in a file.
func (r *row[T]) getTile(number int64) *T {
	if number < r.firstNumber {
		return nil
	}
	return r.tiles[number-r.firstNumber]
}

// getOrAddTile returns the tile for the level's next position.
func (r *row[T]) getOrAddTile(position int64) *T {
	if position%TileWidth == 0 {
		r.tiles = append(r.tiles, new(T))
	}
	return r.tiles[len(r.tiles)-1]
}

func (r *row[T]) dropBefore(number int64) {
	if number > r.firstNumber {
		r.firstNumber, r.tiles = number, slices.Clone(r.tiles[number-r.firstNumber:])
	}
}

// copyLastTile returns a row that shares no memory with r.
func (r *row[T]) copyLastTile() row[T] {
	if len(r.tiles) == 0 {
		return row[T]{}
	}
	last := *r.tiles[len(r.tiles)-1]
	return row[T]{r.firstNumber + int64(len(r.tiles)) - 1, []*T{&last}}
}

// fork returns a window to which entries can be added without affecting the successors of w.
func (w *window) fork() *window {
	forked := &window{tree: w.tree, bundles: w.bundles.copyLastTile()}
	for level := range w.levels {
		forked.levels[level] = w.levels[level].copyLastTile()
	}
	return forked
}

// addEntry extends an unpublished window. The root is stale until updateRoot.
func (w *window) addEntry(entry []byte) {
	position := w.tree.N
	w.tree.N++
	w.pendingBytes += int64(len(entry)) + 3*tlog.HashSize
	w.bundles.getOrAddTile(position)[position%TileWidth] = entry
	hash := tlog.RecordHash(entry)
	for level := 0; ; level++ {
		tile := w.levels[level].getOrAddTile(position)
		tile.setHash(int(position%TileWidth), hash)
		if position%TileWidth < TileWidth-1 {
			return
		}
		hash, position = tile.getRoot(), position/TileWidth
	}
}

// updateRoot computes the root, which depends only on the right edge.
func (w *window) updateRoot() {
	root, err := tlog.TreeHash(w.tree.N, &reader{window: w})
	if err != nil {
		panic("logstore: window lacks its right edge: " + err.Error())
	}
	w.tree.Hash = root
}

// evictTiles returns w without the old tiles that the checkpoint of flushed has written to files.
func (w *window) evictTiles(flushed *window) *window {
	next := *w
	next.pendingBytes -= flushed.pendingBytes
	next.bundles.dropBefore(findEdgeTile(BundleLevel, max(flushed.tree.N-retainedCount, 0)).N)
	for level := range next.levels {
		next.levels[level].dropBefore(findEdgeTile(level, max(flushed.tree.N-retainedCount, 0)).N)
	}
	return &next
}
