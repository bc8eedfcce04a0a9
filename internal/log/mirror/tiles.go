package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
)

const (
	// damagedSuffix ends the name of a damaged bundle that could not be replaced.
	damagedSuffix = ".damaged"
	// gapMarkerPath exists while a source that did not answer may have bundles before the first index.
	gapMarkerPath = "unconfirmed-gap"
)

// copyTiles copies the bundles that are new and not pruned, and all new hash tiles. It derives the
// first index from the bundles that it gets, whatever a source says that it is.
func (m *mirror) copyTiles(ctx context.Context) error {
	start := m.getPreviousSize()
	m.firstIndex, m.gapErr = m.previousFirstIndex, nil
	if m.Repair { // the stored first index has no checksum
		start, m.firstIndex = 0, 0
	}
	for level := logstore.BundleLevel; m.tree.Head.Size>>(max(level, 0)*logstore.TileHeight) > 0; level++ {
		if err := m.copyLevel(ctx, level, start, m.tree.Head.Size); err != nil {
			return err
		}
	}
	if m.readFile(gapMarkerPath) != nil && !m.Repair && m.firstIndex == m.previousFirstIndex && m.firstIndex > 0 {
		m.firstIndex = 0
		if err := m.copyLevel(ctx, logstore.BundleLevel, 0, m.previousFirstIndex-1); err != nil {
			return err
		}
	}
	if err := m.keepBundlesBeforeGap(ctx, start); err != nil {
		return err
	}
	if m.Repair {
		if err := m.repairPartialTiles(ctx); err != nil {
			return err
		}
	}
	if m.gapErr != nil {
		return m.writeFile(gapMarkerPath, []byte("A source that did not answer may have the entries before first-index.\n"))
	}
	return nil
}

// keepBundlesBeforeGap visits the bundles from the entry at index start to the first index, at which copyLevel has
// stopped. It verifies the full ones, and makes the widest partial one of each other readable.
func (m *mirror) keepBundlesBeforeGap(ctx context.Context, start int64) error {
	for number := start / logstore.TileWidth; number < m.firstIndex/logstore.TileWidth && ctx.Err() == nil; number++ {
		tile := logclient.GetTile(logstore.BundleLevel, number, m.tree.Head.Size)
		path := tiles.FormatPath(tile)
		var err error
		if _, statErr := os.Stat(m.getPath(path)); statErr == nil {
			switch err = m.copyTile(ctx, tile); {
			case logclient.IsPrunedByAll(err):
				err = m.quarantineTile(tile)
			case logclient.IsPruned(err):
				m.gapErr, err = err, nil
			}
		} else if partials, _ := os.ReadDir(m.getPath(path + ".p")); len(partials) > 0 {
			err = m.keepLastBundle(ctx, tile, partials)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// keepLastBundle stores the widest intact part of the bundle full, of its partials and the copy from an earlier run.
func (m *mirror) keepLastBundle(ctx context.Context, full tlog.Tile, partials []os.DirEntry) error {
	hashes, err := m.tree.ReadTile(ctx, logclient.GetTile(0, full.N, m.tree.Head.Size))
	if err != nil {
		return err
	}
	lastPath := tiles.FormatPath(full) + logclient.LastBundleSuffix
	var widest []byte
	var intactWidth, storedWidth int
	paths := []string{lastPath}
	for _, file := range partials {
		width, _ := strconv.Atoi(strings.TrimSuffix(file.Name(), damagedSuffix))
		storedWidth, paths = max(storedWidth, width), append(paths, tiles.FormatPath(full)+".p/"+file.Name())
	}
	for _, path := range paths {
		data := m.readFile(path)
		if entries := logclient.SplitPartialBundle(data); len(entries) > intactWidth && bytes.HasPrefix(hashes, logclient.HashEntries(entries)) {
			widest, intactWidth = data, len(entries)
		}
	}
	if intactWidth < storedWidth {
		m.lostCount.Add(1)
	}
	if widest == nil {
		_, err := m.quarantineFile(lastPath)
		return err
	}
	return m.writeFile(lastPath, widest)
}

// quarantineTile renames a damaged bundle that no source has, so that readers see a gap instead.
func (m *mirror) quarantineTile(tile tlog.Tile) error {
	isRenamed, err := m.quarantineFile(tiles.FormatPath(tile))
	if isRenamed {
		m.lostCount.Add(1)
	}
	return err
}

// quarantineFile accepts an absent file.
func (m *mirror) quarantineFile(path string) (isRenamed bool, err error) {
	err = os.Rename(m.getPath(path), m.getPath(path+damagedSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// copyLevel copies the tiles of one level, from the entry at index last down to that at start. At a
// pruned bundle it stops and raises the first index.
func (m *mirror) copyLevel(ctx context.Context, level int, start, last int64) error {
	size, shift := m.tree.Head.Size, logstore.TileHeight*(max(level, 0)+1)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(logclient.Concurrency)
	var isPruned atomic.Bool
	var firstIndexMutex sync.Mutex
	for number := last >> shift; number >= start>>shift && !isPruned.Load() && groupContext.Err() == nil; number-- {
		tile := logclient.GetTile(level, number, size)
		if tile.W == 0 {
			continue
		}
		end := number*logstore.TileWidth + int64(tile.W)
		if level == logstore.BundleLevel && m.OnProgress != nil {
			m.OnProgress(start+size-end, size)
		}
		group.Go(func() error {
			err := m.copyTile(groupContext, tile)
			if !logclient.IsPruned(err) {
				return err
			}
			isPruned.Store(true)
			firstIndexMutex.Lock()
			defer firstIndexMutex.Unlock()
			m.firstIndex = max(m.firstIndex, end)
			if !logclient.IsPrunedByAll(err) {
				m.gapErr = err
				return nil
			}
			return m.quarantineTile(tile)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// copyTile fetches tile unless the mirror has it intact, as it may after an interrupted run.
func (m *mirror) copyTile(ctx context.Context, tile tlog.Tile) error {
	check, err := m.tree.NewTileChecker(ctx, tile)
	if err != nil || check(m.readFile(tiles.FormatPath(tile))) {
		return err
	}
	data, err := m.tree.ReadTile(ctx, tile)
	if err != nil {
		return err
	}
	if tile.L == logstore.BundleLevel { // deriving the level 0 tile saves a request
		entries, err := logstore.SplitBundle(data, tile.W)
		if err == nil {
			err = m.writeTile(logclient.GetTile(0, tile.N, m.tree.Head.Size), logclient.HashEntries(entries))
		}
		if err != nil {
			return err
		}
	}
	return m.writeTile(tile, data)
}

// writeTile removes the partial tiles that a full tile replaces.
func (m *mirror) writeTile(tile tlog.Tile, data []byte) error {
	path := tiles.FormatPath(tile)
	if err := m.writeFile(path, data); err != nil || tile.W < logstore.TileWidth {
		return err
	}
	return os.RemoveAll(m.getPath(path + ".p"))
}

// copyPartialTiles writes the partial tiles of the log at an earlier size.
func (m *mirror) copyPartialTiles(ctx context.Context, size int64) error {
	for level := logstore.BundleLevel; size>>(max(level, 0)*logstore.TileHeight) > 0; level++ {
		tile := logclient.GetTile(level, size>>(logstore.TileHeight*(max(level, 0)+1)), size)
		if tile.W == 0 {
			continue
		}
		data, err := m.tree.ReadTile(ctx, tile)
		if err == nil {
			err = m.writeTile(tile, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
