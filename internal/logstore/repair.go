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
func (s *Store) NextMissing(limit int) []tlog.Tile { return s.missing.listTiles(limit) }

// Fill verifies and stores a full tile from an untrusted peer's ReadTile. It fails with ErrMismatch
// if data is wrong, and with a TileError if the tile's parent must be filled first. It ignores a
// tile that NextMissing does not list. The tile is readable at once and durable after Maintain.
func (s *Store) Fill(tile tlog.Tile, data []byte) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if size := s.Size(); !ContainsTile(size, tile) || tile.W != TileWidth {
		return fmt.Errorf("%w: tile %+v is not a full tile of a log of size %d", ErrOutOfRange, tile, size)
	}
	if err := s.checkWritable(); err != nil || !s.missing.containsTile(tile) {
		return err
	}
	// A crash before the next checkpoint may lose the write, and the tile is then still listed.
	err := s.storeUntrustedTile(tile, data)
	if err == nil {
		s.missing.removeTile(tile)
	}
	return err
}

// Unprune is Fill for the last pruned bundle, and lowers FirstIndex by TileWidth. It ignores any
// other bundle number.
func (s *Store) Unprune(number int64, data []byte) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.checkWritable(); err != nil || number < 0 || number != s.missing.getFirstBundle()-1 {
		return err
	}
	// A crash before the next checkpoint may lose the write, and the bundle is then still pruned.
	err := s.storeUntrustedTile(makeFullTile(BundleLevel, number), data)
	if err == nil {
		s.missing.unpruneBundle()
	}
	return err
}

// storeUntrustedTile verifies data against the tile's parent and writes it. The caller holds
// maintenanceMutex.
func (s *Store) storeUntrustedTile(tile tlog.Tile, data []byte) error {
	r := s.newReader()
	defer r.close()
	nodes, err := hashFullTile(tile, data)
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrMismatch, describeTile(tile), err)
	}
	expectedRoot, err := r.readTileRoot(tile)
	if err != nil {
		return err
	}
	if nodes.getRoot() != expectedRoot {
		return fmt.Errorf("%w: %s has root %v, expected %v", ErrMismatch, describeTile(tile), nodes.getRoot(), expectedRoot)
	}
	if tile.L == BundleLevel {
		return s.recordFailure(s.files.writeBundle(tile.N, data))
	}
	return s.recordFailure(s.files.writeHashTile(tile, nodes))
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
		if completed, err = s.scrubNextTile(); completed || err != nil {
			break
		}
	}
	return completed, err
}

func (s *Store) scrubNextTile() (completed bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.checkWritable(); err != nil {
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
	var err error
	if tile.L == BundleLevel {
		_, err = r.loadEntries(tile.N, 0, TileWidth)
	} else {
		_, err = r.loadWholeTile(tile)
	}
	if err == nil && s.missing.containsTile(tile) {
		s.missing.removeTile(tile)
	}
	if _, isListed := errors.AsType[*TileError](err); isListed {
		return nil
	}
	return err
}
