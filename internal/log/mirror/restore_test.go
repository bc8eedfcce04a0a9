package mirror

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A replica that is catching up serves the link of a new epoch before it has the entries. A restored
// replica with that link would refuse every recovery to its head.
func TestRestoreOmitsLinksBeyondTheHead(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(time.Minute)
	version := f.GetVersion()
	expectedEpoch := version.Chain.Epoch()
	f.grow(2 * time.Hour)
	f.RotateKey(0)
	version.Chain = f.GetChain()

	data, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	_, err := Restore(t.Context(), f.NewClient(version.NewStaleSource(f.NewHandler())), data, logger)
	testutil.RequireNoError(t, err)
	opened, stored, err := ledger.Open(disk.Directory(data), f.GetChain().Genesis(), logger)
	testutil.RequireNoError(t, err)
	defer opened.Close()
	if stored.Head.Tree != version.Head.Tree || stored.Chain.Epoch() != expectedEpoch {
		t.Errorf("restored size %d and epoch %d, expected %d and %d", stored.Head.Size, stored.Chain.Epoch(), version.Head.Size, expectedEpoch)
	}
}

// Only a retention that has since been raised justifies the mirror's recent snapshot.
func TestRestoredLogHasAReplayStartAfterALoweredRetention(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.growAndPrune()
	first := testutil.Must(f.sync(false))
	f.setRetention(100 * time.Hour)
	f.grow(2 * time.Hour)
	f.SaveSnapshot()
	f.grow(2 * time.Hour)
	f.setRetention(time.Hour)
	f.setRetention(100 * time.Hour)
	f.grow(time.Minute)
	testutil.Must(f.sync(false))

	for _, hasFirstSnapshot := range []bool{true, false} {
		if !hasFirstSnapshot {
			testutil.RequireNoError(t, os.Remove(filepath.Join(f.path, logclient.FirstSnapshotPath)))
		}
		data, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		restored := testutil.Must(Restore(t.Context(), f.open(f.path), data, logger))
		opened, _, err := ledger.Open(disk.Directory(data), f.GetChain().Genesis(), logger)
		testutil.RequireNoError(t, err)
		if !opened.HoldsRetainedLog() || restored.FirstIndex != opened.Log.FirstIndex() || (restored.FirstIndex == first.FirstIndex) != hasFirstSnapshot {
			t.Errorf("with hasFirstSnapshot = %v, HoldsRetainedLog = %v from index %d, and the mirror starts at %d",
				hasFirstSnapshot, opened.HoldsRetainedLog(), restored.FirstIndex, first.FirstIndex)
		}
		testutil.RequireNoError(t, opened.Close())
	}
}

func TestRestoreOmitsOnlyTheExpiredEntriesOfAMirror(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(4 * time.Hour)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	expectFirstIndex := func(firstIndex int64) {
		t.Helper()
		if mirrored := testutil.Must(f.sync(false)); mirrored.FirstIndex != 0 {
			t.Fatalf("the mirror starts at index %d, expected 0", mirrored.FirstIndex)
		}
		f.expectRestorable(f.GetHead(), 0)
		if restored := testutil.Must(Restore(t.Context(), f.open(f.path), t.TempDir(), slog.New(slog.DiscardHandler))); restored.FirstIndex != firstIndex {
			t.Errorf("the restored log starts at index %d, expected %d", restored.FirstIndex, firstIndex)
		}
	}
	f.grow(30 * time.Minute)
	expectFirstIndex(0)
	f.setRetention(100 * time.Hour)
	f.grow(2 * time.Hour)
	expectFirstIndex(0)
	f.setRetention(2 * time.Hour)
	f.grow(time.Minute)
	expectFirstIndex(snapshotSize - snapshotSize%logstore.TileWidth)
}

func (f *fixture) setRetention(retention time.Duration) {
	parameters := *f.Machine.View().Parameters()
	parameters.Retention = retention
	f.Execute(f.Sign("admin", &schema.SetParameters{Parameters: parameters}))
}

// A copy of the directory during a request of the restore is what a kill at that moment leaves.
func TestKilledRestoreIsMarkedAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.growAndPrune()
	data, logger, handler := t.TempDir(), slog.New(slog.DiscardHandler), f.NewHandler()
	remains := filepath.Join(t.TempDir(), "remains")
	copyData := sync.OnceValue(func() error { return os.CopyFS(remains, os.DirFS(data)) })
	source := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "snapshot") {
			_ = copyData() // checked below
		}
		handler.ServeHTTP(w, r)
	})
	expected := testutil.Must(Restore(t.Context(), f.NewClient(source), data, logger))
	testutil.RequireNoError(t, errors.Join(copyData(), ledger.CheckRestoreComplete(disk.Directory(data))))
	if err := ledger.CheckRestoreComplete(disk.Directory(remains)); !errors.Is(err, ledger.ErrRestoreIncomplete) {
		t.Errorf("the remains give %v, expected %v", err, ledger.ErrRestoreIncomplete)
	}

	restored, err := Restore(t.Context(), f.NewClient(handler), remains, logger)
	if err != nil || *restored != *expected {
		t.Fatalf("the repeated restore gives %v and %v, expected %v", restored, err, expected)
	}
	if _, err := Restore(t.Context(), f.NewClient(handler), remains, logger); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("a restore after a complete one gives %v, expected %v", err, ErrNotEmpty)
	}
}
