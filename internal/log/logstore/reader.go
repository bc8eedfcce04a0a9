package logstore

import (
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
)

// A reader serves one call from one window, and from the tile files that it verifies against that
// window. It implements tlog.HashReader.
type reader struct {
	store  *Store
	window *window
	// loaded holds the last two tiles read at each level: a proof follows at most two paths.
	loaded [levelCount][2]*loadedTile
	// scrubbed, unless zero, is the one tile that is read from the device instead of the page cache.
	scrubbed tlog.Tile
}

// A loadedTile came from a file. Its rows from groupHeight upward are verified.
type loadedTile struct {
	nodes          hashTile
	tile           tlog.Tile
	verifiedGroups [groupCount]bool
}

// tilePool saves a proof 16 KiB of allocation per tile.
var tilePool = sync.Pool{New: func() any { return new(loadedTile) }}

func (s *Store) newReader() *reader { return &reader{store: s, window: s.window.Load()} }

// close releases the loaded tiles.
func (r *reader) close() {
	for _, recent := range r.loaded {
		for _, loaded := range recent {
			if loaded != nil {
				tilePool.Put(loaded)
			}
		}
	}
}

// ReadHashes implements tlog.HashReader.
func (r *reader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		var err error
		hashes[i], err = r.readNode(tlog.SplitStoredHashIndex(index))
		if err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// readNode returns the root of the complete subtree at the given height and position in the tree.
func (r *reader) readNode(treeHeight int, position int64) (tlog.Hash, error) {
	level, height := treeHeight/TileHeight, treeHeight%TileHeight
	rowWidth := int64(TileWidth >> height)
	number, index := position/rowWidth, int(position%rowWidth)
	if nodes := r.window.levels[level].getTile(number); nodes != nil {
		return *nodes.getNode(height, index), nil
	}
	loaded, err := r.loadTile(makeFullTile(level, number))
	if err == nil && height < groupHeight {
		err = r.verifyGroup(loaded, index>>(groupHeight-height))
	}
	if err != nil {
		return tlog.Hash{}, err
	}
	return *loaded.nodes.getNode(height, index), nil
}

// readTileRoot returns the hash that the level above holds for a full tile or bundle.
func (r *reader) readTileRoot(tile tlog.Tile) (tlog.Hash, error) {
	return r.readNode((max(tile.L, 0)+1)*TileHeight, tile.N)
}

func (r *reader) loadTile(tile tlog.Tile) (*loadedTile, error) {
	recent := &r.loaded[tile.L]
	for _, loaded := range recent {
		if loaded != nil && loaded.tile == tile {
			return loaded, nil
		}
	}
	expectedRoot, err := r.readTileRoot(tile)
	if err != nil {
		return nil, err
	}
	loaded, _ := tilePool.Get().(*loadedTile)
	loaded.tile, loaded.verifiedGroups = tile, [groupCount]bool{}
	err = r.store.files.readHashTile(tile, &loaded.nodes, tile == r.scrubbed)
	if err == nil && loaded.nodes.hashSubtree(TileHeight, 0) != expectedRoot {
		err = ErrCorrupt
	}
	if err != nil {
		return nil, r.store.missing.recordReadError(tile, err)
	}
	recent[0], recent[1] = loaded, recent[0]
	return loaded, nil
}

func (r *reader) verifyGroup(loaded *loadedTile, group int) error {
	if !loaded.verifiedGroups[group] && loaded.nodes.hashSubtree(groupHeight, group) != *loaded.nodes.getNode(groupHeight, group) {
		return r.store.missing.recordReadError(loaded.tile, ErrCorrupt)
	}
	loaded.verifiedGroups[group] = true
	return nil
}

// loadWholeTile reads a hash tile from its file and verifies all of it.
func (r *reader) loadWholeTile(tile tlog.Tile) (*hashTile, error) {
	loaded, err := r.loadTile(tile)
	for group := 0; err == nil && group < groupCount; group++ {
		err = r.verifyGroup(loaded, group)
	}
	if err != nil {
		return nil, err
	}
	return &loaded.nodes, nil
}

// loadEntries reads a bundle from its file, and verifies and returns its entries in [start, end).
func (r *reader) loadEntries(number int64, start, end int) ([][]byte, error) {
	tile := makeFullTile(BundleLevel, number)
	entries, err := r.store.files.readBundle(number, tile == r.scrubbed)
	if err != nil {
		return nil, r.store.missing.recordReadError(tile, err)
	}
	for i := start; i < end; i++ {
		expected, err := r.readNode(0, number*TileWidth+int64(i))
		if err != nil {
			return nil, err
		}
		if tlog.RecordHash(entries[i]) != expected {
			return nil, r.store.missing.recordReadError(tile, ErrCorrupt)
		}
	}
	return entries[start:end], nil
}

func (r *reader) readEntries(number int64, start, end int) ([][]byte, error) {
	if number < r.store.missing.getFirstBundle() {
		return nil, &TileError{makeFullTile(BundleLevel, number), ErrPruned}
	}
	if entries := r.window.getEntries(number, start, end); entries != nil {
		return entries, nil
	}
	return r.loadEntries(number, start, end)
}

func (r *reader) readTile(tile tlog.Tile) ([]byte, error) {
	if tile.L == BundleLevel {
		entries, err := r.readEntries(tile.N, 0, tile.W)
		if err != nil {
			return nil, err
		}
		return EncodeBundle(entries), nil
	}
	nodes := r.window.levels[tile.L].getTile(tile.N)
	if nodes == nil {
		var err error
		nodes, err = r.loadWholeTile(makeFullTile(tile.L, tile.N))
		if err != nil {
			return nil, err
		}
	}
	return slices.Clone(nodes[:tile.W*tlog.HashSize]), nil
}
