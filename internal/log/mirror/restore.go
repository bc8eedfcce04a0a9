package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// ErrNotEmpty reports a data directory that Restore would overwrite.
var ErrNotEmpty = errors.New("the data directory is not empty")

// fillTileCount is the number of tiles that Restore stores between two syncs.
const fillTileCount = 1024

// A RestoredLog describes the result of Restore.
type RestoredLog struct {
	schema.Tree
	// FirstIndex is that of the first restored entry. The earlier ones have expired.
	FirstIndex int64
}

// Restore fills an empty or absent data directory with the largest log that the client's sources
// serve. It writes no write-ahead log, so the replica starts as a learner. It replaces what an interrupted
// Restore has left, on which no replica starts.
func Restore(ctx context.Context, client *logclient.Client, dataDirectory string, logger *slog.Logger) (restored *RestoredLog, err error) {
	tree, _, err := client.OpenLatest(ctx, nil, 0)
	if err != nil {
		return nil, err
	}
	directory, err := disk.MakeDirectory(dataDirectory)
	if err != nil {
		return nil, err
	}
	lock, err := directory.Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := beginRestore(directory); err != nil {
		return nil, err
	}
	err = restoreRecoveries(ctx, client, tree, directory)
	if err == nil {
		err = copyLedger(ctx, tree, directory, logger)
	}
	if err == nil {
		restored, err = saveLatestSnapshot(ctx, tree, directory, logger)
	}
	if err != nil {
		if removeErr := removeData(directory); removeErr != nil {
			return nil, errors.Join(err, removeErr)
		}
		return nil, errors.Join(err, endRestore(directory))
	}
	return restored, endRestore(directory)
}

// beginRestore leaves directory with only the marker.
func beginRestore(directory disk.Directory) error {
	if ledger.CheckRestoreComplete(directory) != nil {
		return removeData(directory)
	}
	names, err := listData(directory)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("%w: %s holds %s", ErrNotEmpty, directory, names[0])
	}
	marker, err := directory.Create(ledger.RestoreMarkerName, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), directory.Sync())
}

// endRestore removes the marker once all other changes of directory are durable.
func endRestore(directory disk.Directory) error {
	if err := directory.Sync(); err != nil {
		return err
	}
	return errors.Join(directory.Remove(ledger.RestoreMarkerName), directory.Sync())
}

// removeData removes all that listData returns.
func removeData(directory disk.Directory) error {
	names, err := listData(directory)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(string(directory), name)))
	}
	return err
}

// listData returns the names in directory, except the marker and the one that a file system creates.
func listData(directory disk.FS) (names []string, err error) {
	all, err := directory.List()
	for _, name := range all {
		if name != "lost+found" && name != ledger.RestoreMarkerName {
			names = append(names, name)
		}
	}
	return names, err
}

func copyLedger(ctx context.Context, tree *logclient.Tree, directory disk.FS, logger *slog.Logger) (err error) {
	opened, _, err := ledger.Open(directory, tree.Chain.Genesis(), logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	edge, err := logstore.BuildEdge(tree.Head.Size, func(tile tlog.Tile) ([]byte, error) { return tree.ReadTile(ctx, tile) })
	if err != nil {
		return err
	}
	if err := opened.Log.Install(tlog.Tree{N: tree.Head.Size, Hash: tree.Head.Root}, edge); err != nil {
		return err
	}
	if expiredSize := findExpiredSize(ctx, tree); expiredSize > 0 {
		if err := opened.Log.Prune(expiredSize); err != nil {
			return err
		}
	}
	if err := fillTiles(ctx, tree, opened.Log); err != nil {
		return err
	}
	firstIndex := opened.Log.FirstIndex()
	head, machine, err := tree.ReadRecentSnapshot(ctx, firstIndex)
	switch {
	case err == nil:
		err = opened.SaveSnapshot(head, machine.View())
	case firstIndex == 0:
		if !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("replaying from the genesis", "cause", err)
		}
		err = nil
	}
	if err != nil {
		return err
	}
	// A source that was catching up has links beyond its head. A replica would wait for their entries forever.
	return errors.Join(opened.SaveChain(tree.Chain.Truncate(tree.Head.Size)), opened.SaveHeads(&ledger.Heads{Committed: tree.Head}))
}

// findExpiredSize returns the size of the newest snapshot on offer behind which a replica would prune, or 0.
// It is older than the retention both in log age and in time, since a correction of the clocks sets back only the time.
func findExpiredSize(ctx context.Context, tree *logclient.Tree) int64 {
	var retention time.Duration
	offers, _ := tree.ListSnapshots(ctx) // copyLedger reports the failures if they matter
	for _, offer := range slices.Backward(offers) {
		head, machine, err := tree.LoadSnapshot(ctx, offer, 0)
		if err != nil {
			continue
		}
		if retention == 0 {
			if retention, err = tree.FindRetention(ctx, machine.View()); err != nil {
				return 0
			}
		}
		if min(tree.Head.Seal.Age-head.Seal.Age, tree.Head.Seal.Time.Time().Sub(head.Seal.Time.Time())) >= retention {
			return head.Size
		}
	}
	return 0
}

// fillTiles stores every tile that log lacks, newest first, down to the first pruned bundle.
func fillTiles(ctx context.Context, tree *logclient.Tree, log *logstore.Store) error {
	for missing := log.NextMissing(fillTileCount); len(missing) > 0; missing = log.NextMissing(fillTileCount) {
		contents, failures := make([][]byte, len(missing)), make([]error, len(missing))
		var group errgroup.Group
		group.SetLimit(logclient.Concurrency)
		var hasFailed atomic.Bool
		for i, tile := range missing {
			if hasFailed.Load() { // with a source down, each further pruned bundle would cost a timeout
				missing = missing[:i]
				break
			}
			group.Go(func() error {
				contents[i], failures[i] = tree.ReadTile(ctx, tile)
				hasFailed.CompareAndSwap(false, failures[i] != nil)
				return nil
			})
		}
		_ = group.Wait() // the errors are in failures
		for i, tile := range missing {
			err := failures[i]
			if logclient.IsPruned(err) {
				err = log.Prune((tile.N + 1) * logstore.TileWidth)
			} else if err == nil {
				err = log.Fill(tile, contents[i])
			}
			if err != nil {
				return err
			}
		}
		if err := errors.Join(log.Maintain(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// saveLatestSnapshot replays the restored log once, so that the replica starts without doing so.
func saveLatestSnapshot(ctx context.Context, tree *logclient.Tree, directory disk.FS, logger *slog.Logger) (restored *RestoredLog, err error) {
	opened, stored, err := ledger.Open(directory, tree.Chain.Genesis(), logger)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	if opened.NeedsSnapshot() {
		return nil, errors.New("the state cannot be rebuilt from the restored log")
	}
	view := stored.Batches[len(stored.Batches)-1].View
	if err := ensureReplayStart(ctx, tree, opened, view); err != nil {
		return nil, err
	}
	restored = &RestoredLog{Tree: tree.Head.Tree, FirstIndex: opened.Log.FirstIndex()}
	return restored, opened.SaveSnapshot(tree.Head, view)
}

// ensureReplayStart stores the oldest snapshot of the sources, if the recent one is younger than the retention of view.
// If that is no replay start either, it prunes the entries before it, as an earlier retention allowed the sources to.
func ensureReplayStart(ctx context.Context, tree *logclient.Tree, opened *ledger.Ledger, view *state.View) error {
	if opened.HasReplayStart() {
		return nil
	}
	head, machine, err := tree.ReadSnapshot(ctx, opened.Log.FirstIndex())
	if err == nil {
		err = opened.SaveSnapshot(head, machine.View())
	}
	if err == nil {
		_, err = opened.ListSnapshotNeeds(tree.Chain, view.Seal().Age, view.Parameters().Retention) // finds the replay start
	}
	if err != nil || opened.HasReplayStart() {
		return err
	}
	return opened.Log.Prune(head.Size)
}
