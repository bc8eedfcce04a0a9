package logstore

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
)

// MaxEdgeLength bounds the result of ExportEdge. With entries of 300 bytes it is below 100 KiB.
const MaxEdgeLength = MaxBundleLength + levelCount*TileWidth*tlog.HashSize + 64

// An edge holds the last bundle and the last hash tile of each level. It determines the root and
// suffices to append, and to prove the last entry and all later ones.
type edge struct {
	bundle []byte
	tiles  [levelCount][]byte
}

// Wire omits an empty top level, as the releases that have no such level do.
func (e *edge) Wire(c *wire.Codec) {
	const topLevelVersion = formatVersion + 1
	version := uint8(formatVersion)
	if len(e.tiles[levelCount-1]) > 0 {
		version = topLevelVersion
	}
	if wire.Uint8(c, &version); version != formatVersion && version != topLevelVersion {
		c.Fail(fmt.Errorf("format version is %d, expected %d or %d", version, formatVersion, topLevelVersion))
		return
	}
	c.Bytes(&e.bundle, MaxBundleLength)
	for level := range levelCount - int(topLevelVersion-version) {
		c.Bytes(&e.tiles[level], TileWidth*tlog.HashSize)
	}
}

func (r *reader) readEdge(size int64) (edge, error) { return collectEdge(size, r.readTile) }

func collectEdge(size int64, readTile func(tlog.Tile) ([]byte, error)) (result edge, err error) {
	if size > 0 {
		result.bundle, err = readTile(findEdgeTile(BundleLevel, size))
	}
	for level := 0; err == nil && countHashes(level, size) > 0; level++ {
		result.tiles[level], err = readTile(findEdgeTile(level, size))
	}
	return result, err
}

// verify checks every byte of the edge against tree, and returns the window that it makes.
func (e *edge) verify(tree tlog.Tree) (*window, error) {
	if err := checkRange("size", tree.N, 0, MaxSize); err != nil {
		return nil, err
	}
	w := &window{tree: tree}
	var lastHashAbove tlog.Hash
	for level := levelCount - 1; level >= 0; level-- {
		tile := findEdgeTile(level, tree.N)
		nodes, err := parseHashTile(e.tiles[level], tile.W)
		if err != nil {
			return nil, fmt.Errorf("level %d: %w", level, err)
		}
		// A partial tile is an input of the root, and a full tile is summarized by the level above.
		if tile.W == TileWidth && nodes.getRoot() != lastHashAbove {
			return nil, fmt.Errorf("%s does not match its parent", describeTile(tile))
		}
		if tile.W > 0 {
			w.levels[level] = row[hashTile]{tile.N, []*hashTile{nodes}}
			lastHashAbove = *nodes.getNode(0, tile.W-1)
		}
	}
	w.updateRoot()
	if w.tree != tree {
		return nil, fmt.Errorf("root is %v, expected %v", w.tree.Hash, tree.Hash)
	}
	tile := findEdgeTile(BundleLevel, tree.N)
	entries, err := parseBundle(e.bundle, tile.W)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(hashEntries(entries[:tile.W])[:tile.W*tlog.HashSize], e.tiles[0]) {
		return nil, fmt.Errorf("%s does not match its hashes", describeTile(tile))
	}
	if tile.W > 0 {
		packed := new(packedBundle)
		for i, entry := range entries[:tile.W] {
			w.edgeEntries = appendBundleEntry(w.edgeEntries, entry)
			packed.offsets[i+1] = uint32(len(w.edgeEntries))
		}
		w.bundles = row[packedBundle]{tile.N, []*packedBundle{packed}}
	}
	return w, nil
}

// ExportEdge returns the right edge of the tree of the given size, for a peer's Install.
func (s *Store) ExportEdge(size int64) ([]byte, error) {
	r := s.newReader()
	defer r.close()
	if err := checkRange("size", size, 0, r.window.tree.N); err != nil {
		return nil, err
	}
	return BuildEdge(size, r.readTile)
}

// BuildEdge is ExportEdge for a log whose tiles are stored elsewhere.
func BuildEdge(size int64, readTile func(tlog.Tile) ([]byte, error)) ([]byte, error) {
	rightEdge, err := collectEdge(size, readTile)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(&rightEdge), nil
}

// CheckEdge fails with ErrMismatch unless encodedEdge is the result of ExportEdge for tree.
func CheckEdge(tree tlog.Tree, encodedEdge []byte) error {
	_, err := decodeEdge(tree, encodedEdge)
	return err
}

func decodeEdge(tree tlog.Tree, encodedEdge []byte) (*window, error) {
	var rightEdge edge
	if err := wire.Unmarshal(encodedEdge, &rightEdge); err != nil {
		return nil, fmt.Errorf("%w: decode edge: %w", ErrMismatch, err)
	}
	decoded, err := rightEdge.verify(tree)
	if err != nil {
		return nil, fmt.Errorf("%w: edge of size %d: %w", ErrMismatch, tree.N, err)
	}
	return decoded, nil
}

// Install atomically and durably advances the log to tree, which the caller trusts, given an
// untrusted result of ExportEdge. It fails with ErrMismatch if the two disagree, and with
// ErrOutOfRange if tree is smaller than the log.
//
// Afterwards Append works, and so do reads and proofs from the last entry of tree on. NextMissing
// lists the skipped tiles. Stored tiles that are not part of tree are detected as corrupt.
func (s *Store) Install(tree tlog.Tree, encodedEdge []byte) error {
	installed, err := decodeEdge(tree, encodedEdge)
	if err != nil {
		return err
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.flush(); err != nil {
		return err
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	if err := errors.Join(s.CheckWritable(), checkRange("size", tree.N, s.Size(), MaxSize)); err != nil {
		return err
	}
	if current := s.Tree(); current.N == tree.N && current != tree {
		return fmt.Errorf("%w: log has root %v at size %d, expected %v", ErrMismatch, current.Hash, tree.N, tree.Hash)
	}
	journal, err := createJournal(s.directory, s.journalNumber+1)
	if err == nil {
		err = s.switchJournal(journal)
	}
	if err == nil {
		s.missing.addGap(s.checkpointSize.Load(), tree.N)
		// A crash before the checkpoint is replaced leaves the old log and an empty journal.
		err = s.writeCheckpoint(installed)
	}
	if err == nil {
		s.window.Store(installed)
	}
	return s.recordFailure(err)
}
