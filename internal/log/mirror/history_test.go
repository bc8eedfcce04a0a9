package mirror

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func (f *fixture) openMirrorTree() *logclient.Tree {
	tree, _, err := f.open(f.path).OpenLatest(f.t.Context(), nil, 0)
	testutil.RequireNoError(f.t, err)
	return tree
}

func TestEntriesBeforeAGapStayReadableAndAreRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(2 * time.Hour)
	first := testutil.Must(f.sync(false))
	f.growAndPrune()
	testutil.Must(f.sync(false))
	if _, err := f.openMirrorTree().ReadReceipt(t.Context(), first.Size-1); err != nil {
		t.Errorf("the last entry before the gap is unreadable: %v", err)
	}
	if _, err := f.openMirrorTree().ReadReceipt(t.Context(), first.Size); !logclient.IsPruned(err) {
		t.Errorf("the first entry of the gap has error %v, expected it to be pruned", err)
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.path, "tile/entries/000"), []byte("damaged"), 0o600))
	if result := testutil.Must(f.sync(true)); result.LostCount != 1 {
		t.Errorf("result is %+v, expected one lost bundle", result)
	}
}

func TestMirrorKeepsTheSnapshotBeforeItsOldestEntries(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.growAndPrune()
	first := testutil.Must(f.sync(false))
	earliest, _, err := f.openMirrorTree().ReadSnapshot(t.Context(), first.FirstIndex)
	testutil.RequireNoError(t, err)
	for range 2 {
		f.SaveSnapshot()
		f.grow(2 * time.Hour)
		testutil.Must(f.sync(false))
	}
	f.expectRestorable(f.GetHead(), first.FirstIndex)
	source := f.open(f.path)
	for _, path := range []string{f.path, t.TempDir()} { // the mirror, and a mirror of it
		if path != f.path {
			testutil.Must(Sync(t.Context(), source, Options{Directory: path}))
			f.path = path
		}
		if head, _, err := f.openMirrorTree().ReadSnapshot(t.Context(), first.FirstIndex); err != nil || head.Size != earliest.Size {
			t.Errorf("the oldest snapshot is %v, %v, expected size %d", head, err, earliest.Size)
		}
	}
}

func TestOutageOfTheSourceDoesNotReplaceTheFirstSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.growAndPrune()
	testutil.Must(f.sync(false))
	path := filepath.Join(f.path, logclient.FirstSnapshotPath)
	first := testutil.Must(os.ReadFile(path))
	hashTilePath := tiles.FormatPath(logclient.GetTile(0, testutil.Must(ledger.ReadSnapshotHead(bytes.NewReader(first))).Size/logstore.TileWidth, math.MaxInt64))
	f.grow(2 * time.Hour)
	f.SaveSnapshot()
	f.grow(2 * time.Hour)
	testutil.Must(f.sync(false))
	f.withheldPath.Store("/" + hashTilePath)
	if _, err := f.sync(false); err == nil || !bytes.Equal(testutil.Must(os.ReadFile(path)), first) {
		t.Errorf("error is %v, expected a failed run that keeps %s", err, path)
	}
}

func TestRepairKeepsTheIntactCopyOfTheBundleBeforeAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(2 * time.Hour)
	first := testutil.Must(f.sync(false))
	f.growAndPrune()
	testutil.Must(f.sync(false))
	partial := tiles.FormatPath(logclient.GetTile(logstore.BundleLevel, first.Size/logstore.TileWidth, first.Size))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.path, partial), []byte("damaged"), 0o600))
	testutil.Must(f.sync(true))
	testutil.Must(f.openMirrorTree().ReadReceipt(t.Context(), first.Size-1))

	// Only a narrower partial bundle remains.
	narrower := logclient.GetTile(logstore.BundleLevel, first.Size/logstore.TileWidth, first.Size-1)
	last := testutil.Must(os.ReadFile(filepath.Join(f.path, "tile/entries/001"+logclient.LastBundleSuffix)))
	content := logstore.EncodeBundle(testutil.Must(logstore.SplitBundle(last, narrower.W+1))[:narrower.W])
	testutil.RequireNoError(t, os.Remove(filepath.Join(f.path, partial)))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.path, tiles.FormatPath(narrower)), content, 0o600))
	testutil.Must(f.sync(true))
	testutil.Must(f.openMirrorTree().ReadReceipt(t.Context(), first.Size-1))
}

// Only the change of the retention justifies the first snapshot, and the source has since pruned the entries before that change.
func TestRepairKeepsAFirstSnapshotThatAShortenedRetentionJustified(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.setRetention(100 * time.Hour)
	f.growAndPrune()
	f.setRetention(2 * time.Hour)
	f.grow(time.Hour)
	first := testutil.Must(f.sync(false))
	path := filepath.Join(f.path, logclient.FirstSnapshotPath)
	expected := testutil.Must(os.ReadFile(path))
	f.grow(2 * time.Hour)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	f.grow(3 * time.Hour)
	testutil.Must(f.sync(false))
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	testutil.Must(f.sync(true))
	if !bytes.Equal(testutil.Must(os.ReadFile(path)), expected) {
		t.Errorf("the repair has replaced the intact %s", path)
	}
	f.expectRestorable(f.GetHead(), first.FirstIndex)
}
