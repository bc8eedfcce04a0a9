package logstore

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
)

// The file hashes-L holds the first tilesPerPart tiles of level L, each at a multiple of storedTileLength, and may be
// sparse. The files hashes-L.P hold the further parts, so that none reaches the 16 TiB limit of ext4.
const (
	tilesPerPart = 1 << 30
	partCount    = MaxSize / TileWidth / tilesPerPart
)

// hashFiles stores full hash tiles. Reads may run at any time; the caller serializes all other calls.
type hashFiles struct {
	directory disk.FS
	// parts is indexed by level and part, and is nil for a file that does not exist.
	parts    [levelCount - 1][partCount]atomic.Pointer[disk.File]
	unsynced []*disk.File
}

func formatHashFileName(level int, part int64) string {
	if part == 0 {
		return fmt.Sprintf("hashes-%d", level)
	}
	return fmt.Sprintf("hashes-%d.%d", level, part)
}

// openHashFiles opens or creates the first part of each level, and opens the others that exist.
func (f *hashFiles) openHashFiles(directory disk.FS) error {
	f.directory = directory
	names, err := directory.List()
	for level := range f.parts {
		for part := range int64(partCount) {
			if err == nil && (part == 0 || slices.Contains(names, formatHashFileName(level, part))) {
				err = f.openPart(level, part)
			}
		}
	}
	if err != nil {
		return err
	}
	return directory.Sync()
}

func (f *hashFiles) openPart(level int, part int64) error {
	file, err := disk.OpenOrCreate(f.directory, formatHashFileName(level, part), 0o600)
	if err == nil {
		f.parts[level][part].Store(&file)
	}
	return err
}

func (f *hashFiles) closeHashFiles() (err error) {
	for level := range f.parts {
		for part := range partCount {
			if file := f.parts[level][part].Load(); file != nil {
				err = errors.Join(err, (*file).Close())
			}
		}
	}
	return err
}

// readHashTile reads the stored rows of tile into nodes.
func (f *hashFiles) readHashTile(tile tlog.Tile, nodes *hashTile, isUncached bool) error {
	opened := f.parts[tile.L][tile.N/tilesPerPart].Load()
	if opened == nil {
		return ErrMissing
	}
	var file disk.Reader = *opened
	if isUncached {
		// A deleted file is still open, and no repair would restore its name.
		if uncached, err := f.directory.OpenUncached(formatHashFileName(tile.L, tile.N/tilesPerPart)); err == nil {
			defer uncached.Close()
			file = uncached
		}
	}
	if _, err := file.ReadAt(nodes[:storedTileLength], tile.N%tilesPerPart*storedTileLength); err != nil {
		return classifyReadError(err)
	}
	if *nodes.getNode(groupHeight, 0) == (tlog.Hash{}) {
		return ErrMissing
	}
	return nil
}

func (f *hashFiles) writeHashTile(tile tlog.Tile, nodes *hashTile) error {
	part := &f.parts[tile.L][tile.N/tilesPerPart]
	if part.Load() == nil {
		if err := f.openPart(tile.L, tile.N/tilesPerPart); err != nil {
			return err
		}
		if err := f.directory.Sync(); err != nil {
			return err
		}
	}
	file := part.Load()
	if !slices.Contains(f.unsynced, file) {
		f.unsynced = append(f.unsynced, file)
	}
	return disk.OverwriteDamaged(*file, nodes[:storedTileLength], tile.N%tilesPerPart*storedTileLength)
}

func (f *hashFiles) syncHashFiles() (err error) {
	for _, file := range f.unsynced {
		if err == nil {
			err = (*file).Sync()
		}
	}
	f.unsynced = nil
	return err
}
