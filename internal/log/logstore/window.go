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
	bundles row[packedBundle]
	// edgeEntries is the data of the last of bundles.
	edgeEntries []byte
	// pendingBytes approximates the memory taken by the entries since the last checkpoint.
	pendingBytes int64
}

// A packedBundle is a bundle without a pointer to each entry, which Go's collector would follow.
type packedBundle struct {
	// data is the C2SP encoding. It is set when the next bundle starts.
	data []byte
	// offsets has the start of each entry's length in data, and the end of the last entry.
	offsets [TileWidth + 1]uint32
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

// fork returns a window without entries, to which hashes can be added without affecting the successors of w.
func (w *window) fork() *window {
	forked := &window{tree: w.tree}
	for level := range w.levels {
		forked.levels[level] = w.levels[level].copyLastTile()
	}
	return forked
}

// getBundleData returns the encoding of the first width entries of a bundle, or nil if that is only in a file.
func (w *window) getBundleData(number int64, width int) []byte {
	packed, data := w.bundles.getTile(number), w.edgeEntries
	if packed == nil {
		return nil
	}
	if number < findEdgeTile(BundleLevel, w.tree.N).N {
		data = packed.data
	}
	return data[:packed.offsets[width]:packed.offsets[width]]
}

// getEntries returns the entries in [start, end) of a bundle, or nil if that is only in a file.
func (w *window) getEntries(number int64, start, end int) [][]byte {
	data := w.getBundleData(number, end)
	if data == nil {
		return nil
	}
	entries, offsets := make([][]byte, end-start), w.bundles.getTile(number).offsets[start:end+1]
	for i := range entries {
		entries[i] = data[offsets[i]+2 : offsets[i+1] : offsets[i+1]]
	}
	return entries
}

// addEntry extends an unpublished window by a copy of entry, whose leaf hash is hash. The root is stale until updateRoot.
func (w *window) addEntry(entry []byte, hash tlog.Hash) {
	position := w.tree.N
	if position%TileWidth == 0 && position > 0 {
		w.bundles.tiles[len(w.bundles.tiles)-1].data = w.edgeEntries
		w.edgeEntries = make([]byte, 0, min(len(w.edgeEntries)+len(w.edgeEntries)/16, maxReservedBundleLength))
	}
	w.edgeEntries = appendBundleEntry(w.edgeEntries, entry)
	w.bundles.getOrAddTile(position).offsets[position%TileWidth+1] = uint32(len(w.edgeEntries))
	w.pendingBytes += int64(len(entry)) + 3*tlog.HashSize
	w.addHash(hash)
}

// A new bundle reserves a little more than the length of the last, up to maxReservedBundleLength.
const maxReservedBundleLength = 256 << 10

// addHash is addEntry without the entry.
func (w *window) addHash(hash tlog.Hash) {
	position := w.tree.N
	w.tree.N++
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
