package logstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/base/wire"
)

const (
	checkpointName = "checkpoint"
	// formatVersion covers the checkpoint, the edge, the journal's records and the tile files.
	formatVersion = 1
)

// A checkpoint is the state from which Open replays the journal. Its file ends with its SHA-256.
type checkpoint struct {
	tree          tlog.Tree
	edge          edge
	journalNumber uint64
	missing       missingState
}

func (c *checkpoint) Wire(codec *wire.Codec) {
	codec.Version(formatVersion)
	wire.Int64(codec, &c.tree.N)
	codec.Fixed(c.tree.Hash[:])
	c.edge.Wire(codec)
	wire.Uint64(codec, &c.journalNumber)
	c.missing.Wire(codec)
}

// readCheckpoint returns the stored checkpoint and its window. A new log has the zero checkpoint.
func readCheckpoint(directory disk.FS) (*checkpoint, *window, error) {
	saved := new(checkpoint)
	data, err := directory.ReadFile(checkpointName)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, new(window), nil
	} else if errors.Is(err, syscall.EIO) {
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, nil, err
	}
	length := len(data) - sha256.Size
	if length < 0 || sha256.Sum256(data[:length]) != [sha256.Size]byte(data[length:]) {
		return nil, nil, fmt.Errorf("%w: %s has an invalid checksum", ErrCorrupt, checkpointName)
	}
	if err := wire.Unmarshal(data[:length], saved); err != nil {
		return nil, nil, fmt.Errorf("decode %s: %w", checkpointName, err)
	}
	current, err := saved.edge.verify(saved.tree)
	if err == nil {
		err = saved.missing.validate(saved.tree.N)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, checkpointName, err)
	}
	return saved, current, nil
}

func saveCheckpoint(directory disk.FS, saved *checkpoint) error {
	data := wire.Marshal(saved)
	checksum := sha256.Sum256(data)
	return disk.WriteFile(directory, checkpointName, append(data, checksum[:]...), 0o600)
}

// Maintain compresses completed bundles, writes completed tiles to their files, makes earlier Fill
// calls durable and releases memory. It returns at once if there is no such work. Call it about
// once a second; Append runs concurrently.
func (s *Store) Maintain() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if findEdgeTile(0, s.Size()).N == findEdgeTile(0, s.checkpointSize.Load()).N && !s.missing.hasChanged() {
		return s.CheckWritable()
	}
	return s.flush()
}

// Prune removes the bodies of the entries before beforeIndex, rounded down to a bundle boundary.
// The last bundle and all hashes stay. Disk space is freed in segments of 65,536 entries.
func (s *Store) Prune(beforeIndex int64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	size := s.Size()
	if err := errors.Join(s.CheckWritable(), checkRange("beforeIndex", beforeIndex, 0, size)); err != nil {
		return err
	}
	s.missing.pruneBundles(min(beforeIndex/TileWidth, findEdgeTile(BundleLevel, size).N))
	if err := s.flush(); err != nil {
		return err
	}
	// A crash here leaves segments that nothing reads. The next Prune removes them.
	return s.recordFailure(removeSegments(s.files.segments, s.missing.getFirstBundle()))
}

// PruneDirectory is Prune for a log that is not open, and leaves the entries in the journal. It removes the segments
// first, so that it works on a full disk. After a crash or an error, their entries may be missing instead of pruned.
func PruneDirectory(directory disk.FS, beforeIndex int64) error {
	saved, _, err := readCheckpoint(directory)
	if err != nil {
		return err
	}
	firstBundle := min(beforeIndex/TileWidth, findEdgeTile(BundleLevel, saved.tree.N).N)
	if firstBundle <= saved.missing.firstBundle {
		return nil
	}
	segments, err := directory.Sub(segmentDirectoryName)
	if err != nil {
		return err
	}
	if err := removeSegments(segments, firstBundle); err != nil {
		return err
	}
	saved.missing.pruneBundles(firstBundle)
	return saveCheckpoint(directory, saved)
}

// flush moves the checkpoint to the current size. The caller holds maintenanceMutex.
func (s *Store) flush() error {
	if err := s.CheckWritable(); err != nil {
		return err
	}
	// Until the checkpoint is replaced, a crash makes Open replay the old journal and then the new
	// one, and the next flush writes the same tiles again.
	journal, err := createJournal(s.directory, s.journalNumber+1)
	if err != nil {
		return s.recordFailure(err)
	}
	s.appendMutex.Lock()
	flushed := s.window.Load()
	err = errors.Join(s.CheckWritable(), s.switchJournal(journal))
	s.appendMutex.Unlock()

	if err == nil {
		err = s.writeTiles(flushed)
	}
	if err == nil {
		err = s.writeCheckpoint(flushed)
	}
	if err != nil {
		return s.recordFailure(err)
	}
	s.appendMutex.Lock()
	s.window.Store(s.window.Load().evictTiles(flushed))
	s.appendMutex.Unlock()
	return nil
}

// switchJournal directs appends to the next journal. The caller holds both mutexes.
func (s *Store) switchJournal(next *wal.Log) error {
	previous := s.journal
	s.journal = next
	s.journalNumber++
	return previous.Close()
}

// writeTiles durably writes the tiles between the edge of the last checkpoint and that of flushed.
func (s *Store) writeTiles(flushed *window) error {
	pause := s.Throttle.StartJob()
	for level := BundleLevel; level < levelCount; level++ {
		end := findEdgeTile(level, flushed.tree.N).N
		for number := findEdgeTile(level, s.checkpointSize.Load()).N; number < end; number++ {
			var err error
			if level == BundleLevel {
				err = s.files.writeBundle(number, flushed.getBundleData(number, TileWidth))
				if !s.isMaintenanceOverdue() {
					pause()
				}
			} else {
				err = s.files.writeHashTile(makeFullTile(level, number), flushed.levels[level].getTile(number))
			}
			if err != nil {
				return err
			}
		}
	}
	return s.files.sync()
}

// writeCheckpoint records that the log is w followed by the current journal.
func (s *Store) writeCheckpoint(w *window) error {
	rightEdge, err := (&reader{store: s, window: w}).readEdge(w.tree.N)
	if err != nil {
		return err
	}
	missing := s.missing.takeSnapshot()
	if err := saveCheckpoint(s.directory, &checkpoint{tree: w.tree, edge: rightEdge, journalNumber: s.journalNumber, missing: missing}); err != nil {
		return err
	}
	s.checkpointSize.Store(w.tree.N)
	s.checkpointCompleteStart.Store(missing.findCompleteStart())
	// A crash here leaves journals that Open ignores. The next checkpoint removes them.
	return removeJournals(s.directory, func(number uint64) bool { return number < s.journalNumber })
}
