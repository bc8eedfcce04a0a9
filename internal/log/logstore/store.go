// Package logstore stores an RFC 6962 Merkle log of opaque entries as C2SP tiles.
//
// New entries go to a journal and to a window of recent tiles in memory. Maintain moves completed
// tiles to their files and writes a checkpoint of the tree's right edge. Open reads only that
// checkpoint and the journal. The package starts no goroutine, and all methods are safe for
// concurrent use.
//
// Invariants:
//   - An Append is atomic across a crash, and durable before a reader can see it.
//   - Every byte from a tile file or a peer is verified along its Merkle path to the right edge,
//     which is in memory. The files may therefore have holes or damage at any time.
//   - Readers take no lock that a writer holds across I/O.
//   - Hash tiles are never removed.
//   - After a failed write, reads continue and all writes fail until the store is opened again.
//
// Tiles are tlog.Tile values of height TileHeight. Level BundleLevel holds the entry bundles.
package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
)

// Dimensions and limits of the log.
const (
	TileHeight  = 8
	TileWidth   = 1 << TileHeight
	BundleLevel = -1

	MaxEntryLength = 1<<16 - 1
	// MaxSize keeps a request's sequence number, which is a log size and 20 more bits, within 64 bits.
	MaxSize = 1 << 43

	// The top level has a hash from 2^40 entries on, and never a full tile.
	levelCount = 6
)

// A Store is an open log.
type Store struct {
	// Throttle slows Maintain and Prune, unless Append waits for them.
	Throttle sched.Throttle

	directory disk.FS
	files     *tileFiles
	window    atomic.Pointer[window]
	missing   missingTiles
	failure   atomic.Pointer[error]

	// maintenanceMutex serializes all writes except those to the journal. It is taken before appendMutex.
	maintenanceMutex sync.Mutex
	// checkpointSize is the size in the last checkpoint. The tiles left of its edge are in files.
	checkpointSize atomic.Int64
	// checkpointCompleteStart is the result of findCompleteStart for the last checkpoint.
	checkpointCompleteStart atomic.Int64
	journalNumber           uint64
	scrubCursor             tlog.Tile

	// appendMutex guards the journal and serializes changes of window.
	appendMutex sync.Mutex
	journal     *wal.Log
	// records is the buffer of Append.
	records batchhash.Buffer
}

// Open opens the log in directory, which holds nothing else, or creates an empty log. Its cost
// does not depend on the log's size. If the error matches ErrCorrupt, see Reset. On a full disk
// it may return a Store that is only readable, as CheckWritable reports.
func Open(directory disk.FS) (*Store, error) {
	saved, current, err := readCheckpoint(directory)
	if err != nil {
		return nil, fmt.Errorf("open log: %w", err)
	}
	s := &Store{directory: directory, scrubCursor: firstScrubTile}
	s.checkpointSize.Store(saved.tree.N)
	s.missing.state = saved.missing
	s.checkpointCompleteStart.Store(saved.missing.findCompleteStart())
	if err := s.replayJournals(saved.journalNumber, current); err != nil {
		return nil, fmt.Errorf("open log: %w", err)
	}
	s.window.Store(current)
	s.files, err = openTileFiles(directory)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open log: %w", err), s.journal.Close())
	}
	return s, nil
}

// Reset makes a log that Open reports as corrupt usable again, by discarding the journal and, if
// it is damaged, the checkpoint. What remains is a prefix of the log, possibly empty; the caller
// must fetch the rest from peers. Tile files stay, and Scrub finds them again after an Install.
func Reset(directory disk.FS) error {
	saved, _, err := readCheckpoint(directory)
	if errors.Is(err, ErrCorrupt) {
		saved, err = &checkpoint{}, directory.Remove(checkpointName)
	}
	if err != nil {
		return err
	}
	if err := removeJournals(directory, func(uint64) bool { return true }); err != nil {
		return err
	}
	if err := directory.Sync(); err != nil {
		return err
	}
	journal, err := createJournal(directory, saved.journalNumber)
	if err != nil {
		return err
	}
	return journal.Close()
}

// Close waits for running writes and closes the files. It need not be called for durability.
func (s *Store) Close() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	closed := fmt.Errorf("log: %w", fs.ErrClosed)
	s.failure.Store(&closed)
	return errors.Join(s.journal.Close(), s.files.close())
}

// Size returns the number of entries.
func (s *Store) Size() int64 { return s.window.Load().tree.N }

// Tree returns the current size and root.
func (s *Store) Tree() tlog.Tree { return s.window.Load().tree }

// FirstIndex returns the index of the first entry that is not pruned.
func (s *Store) FirstIndex() int64 { return s.missing.getFirstBundle() * TileWidth }

// Stats describes a store for status and metrics.
type Stats struct {
	Size, FirstIndex int64
	// MissingTileCount counts the hash tiles and bundles that await Fill.
	MissingTileCount int64
	// CorruptTileCount counts the stored tiles found damaged or lost since Open.
	CorruptTileCount int64
}

// Stats returns the current counters.
func (s *Store) Stats() Stats {
	missingCount, corruptCount := s.missing.countTiles()
	return Stats{Size: s.Size(), FirstIndex: s.FirstIndex(), MissingTileCount: missingCount, CorruptTileCount: corruptCount}
}

// CheckWritable returns the error of the first failed write.
func (s *Store) CheckWritable() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure stops all later writes if err is not nil.
func (s *Store) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	failure := fmt.Errorf("write log: %w", err)
	s.failure.CompareAndSwap(nil, &failure)
	return failure
}
