package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/logclient"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/tiles"
)

// damagedSuffix ends the name of a damaged bundle that could not be replaced.
const damagedSuffix = ".damaged"

// copyTiles copies the bundles that are new and not pruned, and all new hash tiles.
func (m *mirror) copyTiles(ctx context.Context) error {
	size, start := m.tree.Head.Size, m.getPreviousSize()
	if m.Repair {
		// The stored first index has no checksum, so lowerFirstIndex derives it again.
		start, m.firstIndex = 0, min(m.firstIndex, start)/logstore.TileWidth*logstore.TileWidth
	}
	for {
		err := m.copyLevel(ctx, logstore.BundleLevel, max(start, m.firstIndex))
		pruned, isPruned := errors.AsType[*logclient.PrunedError](err)
		if err == nil {
			break
		}
		if !isPruned {
			return err
		}
		if _, _, err := m.tree.ReadSnapshot(ctx, pruned.FirstIndex); err != nil {
			return fmt.Errorf("%w, and %w", pruned, err)
		}
		// Rounding up makes progress whatever the source says.
		m.firstIndex = (pruned.FirstIndex + logstore.TileWidth - 1) / logstore.TileWidth * logstore.TileWidth
	}
	for level := 0; size>>(level*logstore.TileHeight) > 0; level++ {
		if err := m.copyLevel(ctx, level, start); err != nil {
			return err
		}
	}
	if m.Repair {
		return m.lowerFirstIndex(ctx)
	}
	return nil
}

// lowerFirstIndex extends the entries without a gap down to a bundle that neither the mirror nor a
// source has.
func (m *mirror) lowerFirstIndex(ctx context.Context) error {
	for ; m.firstIndex > 0; m.firstIndex -= logstore.TileWidth {
		err := m.copyTile(ctx, logclient.GetTile(logstore.BundleLevel, m.firstIndex/logstore.TileWidth-1, m.tree.Head.Size))
		if _, isPruned := errors.AsType[*logclient.PrunedError](err); isPruned {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// quarantineTile renames a damaged bundle that no source has, so that readers see a gap instead.
func (m *mirror) quarantineTile(tile tlog.Tile) error {
	path := m.getPath(tiles.FormatPath(tile))
	err := os.Rename(path, path+damagedSuffix)
	if err == nil {
		m.lostCount.Add(1)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// copyLevel copies the tiles of one level from the entry at index start on.
func (m *mirror) copyLevel(ctx context.Context, level int, start int64) error {
	size := m.tree.Head.Size
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(logclient.Concurrency)
	var done atomic.Int64
	done.Store(start)
	for number := start >> (logstore.TileHeight * (max(level, 0) + 1)); groupContext.Err() == nil; number++ {
		tile := logclient.GetTile(level, number, size)
		if tile.W <= 0 {
			break
		}
		if level == logstore.BundleLevel && m.OnProgress != nil {
			m.OnProgress(min(done.Load(), size), size)
		}
		group.Go(func() error {
			defer done.Add(int64(tile.W))
			return m.copyTile(groupContext, tile)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// copyTile fetches tile unless the mirror has it intact, as it may after an interrupted run.
func (m *mirror) copyTile(ctx context.Context, tile tlog.Tile) error {
	check, err := m.tree.NewTileChecker(ctx, tile)
	if err != nil || check(m.readFile(tiles.FormatPath(tile))) {
		return err
	}
	data, err := m.tree.ReadTile(ctx, tile)
	if _, isPruned := errors.AsType[*logclient.PrunedError](err); isPruned {
		return cmp.Or(m.quarantineTile(tile), err)
	} else if err != nil {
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
