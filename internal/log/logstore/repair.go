package logstore

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

var firstScrubTile = makeFullTile(levelCount-1, 0)

// NextMissing returns up to limit full tiles that are missing or corrupt, without I/O. Fill can
// verify them in the order given: hash tiles from the top level down, then bundles, each newest
// first. A tile stays listed, across restarts too, until it is filled or pruned.
func (s *Store) NextMissing(limit int) []tlog.Tile { return s.missing.listTiles(nil, limit, false) }

// NextFillable is NextMissing for the tiles whose parents are stored, which Fill takes in any
// order. Unless previous is nil, it starts after that tile.
func (s *Store) NextFillable(previous *tlog.Tile, limit int) []tlog.Tile {
	return s.missing.listTiles(previous, limit, true)
}

// IsComplete reports whether no tile is missing, now or after a crash.
func (s *Store) IsComplete() bool { return s.IsCompleteFrom(0) }

// IsCompleteFrom reports whether only entries before index are missing, now or after a crash.
func (s *Store) IsCompleteFrom(index int64) bool {
	return max(s.checkpointCompleteStart.Load(), s.missing.findCompleteStart()) <= index
}

// HasUnsavedFills reports whether a Maintain would make IsCompleteFrom true for a lower index.
func (s *Store) HasUnsavedFills() bool {
	return s.missing.findCompleteStart() < s.checkpointCompleteStart.Load()
}

// FindReadableStart returns the lowest index from which no entry or hash is pruned or missing.
func (s *Store) FindReadableStart() int64 {
	start := s.FirstIndex()
	for level := BundleLevel; level < levelCount; level++ {
		start = max(start, s.missing.findEnd(level, MaxSize)<<(TileHeight*(max(level, 0)+1)))
	}
	return start
}

// FindMissingEnd returns the index after the last missing bundle before beforeIndex, or 0.
func (s *Store) FindMissingEnd(beforeIndex int64) int64 {
	return s.missing.findEnd(BundleLevel, beforeIndex/TileWidth) * TileWidth
}

// FindSizeBeforeGap returns the first index of the first missing bundle, or 0 unless a stored bundle precedes that.
func (s *Store) FindSizeBeforeGap() int64 { return s.missing.findFirstGap() * TileWidth }

// TileData is a full tile from an untrusted peer's ReadTile.
type TileData struct {
	tlog.Tile
	Data []byte
}

// Fill is FillTiles for one tile.
func (s *Store) Fill(tile tlog.Tile, data []byte) error {
	_, err := s.FillTiles([]TileData{{tile, data}})
	return err
}

// FillTiles verifies tiles, stores those that NextMissing lists, and returns their number. It stores
// none and fails with ErrMismatch if one is wrong, or with a TileError if the parent of one must be
// filled first. The tiles are readable at once and durable after Maintain. Concurrent calls verify
// and compress in parallel.
func (s *Store) FillTiles(tiles []TileData) (storedCount int, err error) {
	var verified []*verifiedTile
	for _, tile := range tiles {
		if size := s.Size(); !ContainsTile(size, tile.Tile) || tile.W != TileWidth {
			return 0, fmt.Errorf("%w: tile %+v is not a full tile of a log of size %d", ErrOutOfRange, tile.Tile, size)
		}
		if s.missing.containsTile(tile.Tile) {
			next, err := s.verifyTile(tile)
			if err != nil {
				return 0, err
			}
			verified = append(verified, next)
		}
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.CheckWritable(); err != nil {
		return 0, err
	}
	for _, tile := range verified {
		if !s.missing.containsTile(tile.Tile) {
			continue
		}
		// A crash before the next checkpoint may lose the write, and the tile is then still listed.
		if err := s.writeTile(tile); err != nil {
			return storedCount, err
		}
		s.missing.removeTile(tile.Tile)
		storedCount++
	}
	return storedCount, nil
}

// Unprune is Fill for the last pruned bundle, and lowers FirstIndex by TileWidth. It ignores any
// other bundle number.
func (s *Store) Unprune(number int64, data []byte) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.CheckWritable(); err != nil || number < 0 || number != s.missing.getFirstBundle()-1 {
		return err
	}
	tile, err := s.verifyTile(TileData{makeFullTile(BundleLevel, number), data})
	if err == nil {
		// A crash before the next checkpoint may lose the write, and the bundle is then still pruned.
		err = s.writeTile(tile)
	}
	if err == nil {
		s.missing.unpruneBundle()
	}
	return err
}

// A verifiedTile has the stored form of a tile: frame for a bundle, and otherwise nodes.
type verifiedTile struct {
	tlog.Tile
	nodes *hashTile
	frame []byte
}

// verifyTile checks tile against its parent.
func (s *Store) verifyTile(tile TileData) (*verifiedTile, error) {
	r := s.newReader()
	defer r.close()
	nodes, err := hashFullTile(tile.Tile, tile.Data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrMismatch, describeTile(tile.Tile), err)
	}
	expectedRoot, err := r.readTileRoot(tile.Tile)
	if err != nil {
		return nil, err
	}
	if nodes.getRoot() != expectedRoot {
		return nil, fmt.Errorf("%w: %s has root %v, expected %v", ErrMismatch, describeTile(tile.Tile), nodes.getRoot(), expectedRoot)
	}
	if tile.L != BundleLevel {
		return &verifiedTile{Tile: tile.Tile, nodes: nodes}, nil
	}
	frame, err := appendCompressed(nil, tile.Data)
	return &verifiedTile{Tile: tile.Tile, frame: frame}, err
}

// writeTile needs maintenanceMutex.
func (s *Store) writeTile(tile *verifiedTile) error {
	if tile.L == BundleLevel {
		return s.recordFailure(s.files.writeFrame(tile.N, tile.frame))
	}
	return s.recordFailure(s.files.writeHashTile(tile.Tile, tile.nodes))
}

func hashFullTile(tile tlog.Tile, data []byte) (*hashTile, error) {
	if tile.L != BundleLevel {
		return parseHashTile(data, TileWidth)
	}
	entries, err := parseBundle(data, TileWidth)
	if err != nil {
		return nil, err
	}
	return hashEntries(entries[:]), nil
}

// Scrub verifies the next tileCount stored tiles, lists the damaged ones for NextMissing and
// unlists the intact ones. When it completes a pass, it rewrites the checkpoint and the journal
// from memory and returns true; the next call starts a new pass, as does the first after Open.
func (s *Store) Scrub(tileCount int) (completed bool, err error) {
	for range tileCount {
		completed, err = s.scrubNextTile()
		if completed || err != nil {
			break
		}
	}
	return completed, err
}

func (s *Store) scrubNextTile() (completed bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.CheckWritable(); err != nil {
		return false, err
	}
	tile := s.scrubCursor
	for ; tile.L >= BundleLevel; tile = makeFullTile(tile.L-1, 0) {
		if tile.L == BundleLevel {
			tile.N = max(tile.N, s.missing.getFirstBundle())
		}
		if tile.N < findEdgeTile(tile.L, s.checkpointSize.Load()).N {
			s.scrubCursor = makeFullTile(tile.L, tile.N+1)
			return false, s.scrubTile(tile)
		}
	}
	s.scrubCursor = firstScrubTile
	return true, s.flush()
}

func (s *Store) scrubTile(tile tlog.Tile) error {
	r := s.newReader()
	defer r.close()
	r.scrubbed = tile
	var err error
	if tile.L == BundleLevel {
		_, err = r.loadEntries(tile.N, 0, TileWidth)
	} else {
		_, err = r.loadWholeTile(tile)
	}
	if err == nil && s.missing.containsTile(tile) {
		err = s.adoptTile(r, tile)
	}
	if _, isListed := errors.AsType[*TileError](err); isListed {
		return nil
	}
	return err
}

// adoptTile unlists a tile that r finds intact. It writes the tile again, since an earlier process may
// have left it only in the page cache.
func (s *Store) adoptTile(r *reader, tile tlog.Tile) error {
	data, err := r.readTile(tile)
	if err != nil {
		return err
	}
	verified, err := s.verifyTile(TileData{tile, data})
	if err == nil {
		err = s.writeTile(verified)
	}
	if err == nil {
		s.missing.removeTile(tile)
	}
	return err
}
