package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

type fixture struct {
	*audittest.Log
	t            *testing.T
	url, path    string
	withheldPath atomic.Value
}

func newFixture(t *testing.T) *fixture { return newFixtureOfVersion(t, schema.LatestStateVersion) }

func newFixtureOfVersion(t *testing.T, stateVersion uint16) *fixture {
	parameters := schema.DefaultParameters(time.Hour)
	parameters.Retention, parameters.StateVersion = time.Hour, stateVersion
	f := &fixture{Log: audittest.NewLog(disk.Directory(t.TempDir()), parameters), t: t, path: t.TempDir()}
	handler := f.NewHandler()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == f.withheldPath.Load() {
			http.NotFound(w, r)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { server.Close(); f.Store.Close() })
	f.url = server.URL
	return f
}

// grow appends one seal per 20 seconds of duration.
func (f *fixture) grow(duration time.Duration) {
	for range duration / (20 * time.Second) {
		f.Time += 20_000
		f.Execute()
	}
	f.Publish()
}

func (f *fixture) open(source string) *logclient.Client {
	client, err := logclient.New(f.GenesisHash(), []string{source}, 10*time.Second)
	testutil.RequireNoError(f.t, err)
	client.DialMember = f.NewMemberDialer(7)
	f.t.Cleanup(client.Close)
	return client
}

func (f *fixture) sync(repair bool) (*Result, error) {
	return Sync(f.t.Context(), f.open(f.url), Options{Directory: f.path, Repair: repair})
}

// findExpiredIndex returns the start of the bundle of the mirror's newest snapshot that is older than retention at head, or 0.
func (f *fixture) findExpiredIndex(head *schema.Head, retention time.Duration) (index int64) {
	for _, path := range []string{logclient.FirstSnapshotPath, logclient.SnapshotPath, logclient.NextSnapshotPath} {
		data, _ := os.ReadFile(filepath.Join(f.path, path))
		if snapshotHead, err := ledger.ReadSnapshotHead(bytes.NewReader(data)); err == nil && head.Seal.Age-snapshotHead.Seal.Age >= retention {
			index = max(index, snapshotHead.Size-snapshotHead.Size%logstore.TileWidth)
		}
	}
	return index
}

// expectRestorable requires that the mirror has the entries from firstIndex on. It restores the unexpired ones, and opens the result as a replica does.
func (f *fixture) expectRestorable(expected *schema.Head, firstIndex int64) {
	f.t.Helper()
	tree, _, err := f.open(f.path).OpenLatest(f.t.Context(), nil, 0)
	testutil.RequireNoError(f.t, err)
	for number := max(0, firstIndex/logstore.TileWidth-1); number*logstore.TileWidth < expected.Size; number++ {
		_, err := tree.ReadBundle(f.t.Context(), number)
		if isPruned := number*logstore.TileWidth < firstIndex; isPruned && !logclient.IsPruned(err) || !isPruned && err != nil {
			f.t.Errorf("bundle %d of the mirror gives the error %v, expected the entries from index %d on", number, err, firstIndex)
		}
	}
	firstIndex = max(firstIndex, f.findExpiredIndex(expected, f.Machine.View().Parameters().Retention))
	data, logger := f.t.TempDir(), slog.New(slog.DiscardHandler)
	restored, err := Restore(f.t.Context(), f.open(f.path), data, logger)
	testutil.RequireNoError(f.t, err)
	if restored.Tree != expected.Tree || restored.FirstIndex != firstIndex {
		f.t.Errorf("Restore reports size %d from index %d, expected %d from %d", restored.Size, restored.FirstIndex, expected.Size, firstIndex)
	}
	opened, stored, err := ledger.Open(disk.Directory(data), f.GetChain().Genesis(), logger)
	testutil.RequireNoError(f.t, err)
	defer opened.Close()
	if stats := opened.Log.Stats(); stored.Head.Tree != expected.Tree || stored.SnapshotSize != expected.Size || stats.MissingTileCount != 0 || stats.FirstIndex != firstIndex {
		f.t.Fatalf("restored head has size %d with %+v, expected size %d from index %d", stored.Head.Size, stats, expected.Size, firstIndex)
	}
}

func TestMirrorIsIncrementalAndSurvivesAnInterruption(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for rotation := range 70 { // more than a page of the epoch chain
		f.grow(2 * time.Minute)
		if rotation%20 == 0 {
			_, err := f.sync(false)
			testutil.RequireNoError(t, err)
		}
		f.RotateKey(rotation % 7)
	}
	_, err := f.sync(false)
	testutil.RequireNoError(t, err)
	if result, err := f.sync(false); err != nil || result.WrittenCount != 0 || result.Epoch != 71 {
		t.Fatalf("a second run gives %+v, %v, expected epoch 71 and no written file", result, err)
	}
	mirrored := f.GetHead()
	f.grow(6 * time.Hour)
	f.withheldPath.Store(fmt.Sprintf("/tile/entries/%03d", f.GetHead().Size/256-1))
	if _, err := f.sync(false); !errors.Is(err, logclient.ErrUnavailable) {
		t.Fatalf("error is %v, expected the withheld tile", err)
	}
	f.expectRestorable(mirrored, 0)
	f.withheldPath.Store("")
	_, err = f.sync(false)
	testutil.RequireNoError(t, err)
	f.expectRestorable(f.GetHead(), 0)
}

func TestDamagedMirrorIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(3 * time.Hour)
	f.SaveSnapshot()
	_, err := f.sync(false)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, filepath.WalkDir(f.path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		original, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		damaged := []byte(string(original))
		damaged[len(damaged)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
		if strings.Contains(path, "/tile/") {
			data := t.TempDir()
			_, err := Restore(t.Context(), f.open(f.path), data, slog.New(slog.DiscardHandler))
			if names, _ := os.ReadDir(data); err == nil || len(names) > 0 {
				t.Errorf("Restore with a damaged %s gives %v and leaves %v, expected an error and nothing", path, err, names)
			}
		}
		if strings.Contains(path, "/chain/") {
			if _, err := f.sync(true); err == nil {
				t.Errorf("Sync accepts a damaged %s", path)
			}
			testutil.RequireNoError(t, os.Remove(path))
		}
		_, err = f.sync(true)
		if repaired, _ := os.ReadFile(path); err != nil || string(repaired) != string(original) {
			t.Errorf("%s is not repaired: %v", path, err)
		}
		return nil
	}))
}

func TestMirrorOfAPrunedLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, err := f.sync(false)
	testutil.RequireNoError(t, err)
	f.grow(4 * time.Hour)
	f.SaveSnapshot()
	testutil.RequireNoError(t, f.Store.Prune(f.GetHead().Size))
	if _, err := f.sync(false); err == nil || !strings.Contains(err.Error(), "but the retention is") {
		t.Fatalf("error is %v, expected premature pruning", err)
	}
	f.grow(2 * time.Hour)
	if result, err := f.sync(false); err != nil || result.FirstIndex != f.Store.FirstIndex() {
		t.Fatalf("result is %+v, %v, expected the first index %d", result, err, f.Store.FirstIndex())
	}
	f.expectRestorable(f.GetHead(), f.Store.FirstIndex())
}

func TestRepairOfAMirrorThatOutlivesItsSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(5 * time.Hour)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	f.grow(2 * time.Hour)
	_, err := f.sync(false)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	for _, text := range []string{"4\n", "600\n", "99999\n", "x\n"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.path, logclient.FirstIndexPath), []byte(text), 0o600))
		if result, err := f.sync(true); err != nil || result.FirstIndex != 0 {
			t.Fatalf("with the first index %q the result is %+v, %v, expected the first index 0", text, result, err)
		}
	}

	bundlePath := filepath.Join(f.path, "tile/entries/001")
	testutil.RequireNoError(t, os.WriteFile(bundlePath, []byte("damaged"), 0o600))
	if result, err := f.sync(true); err != nil || result.FirstIndex != 512 || result.LostCount != 1 {
		t.Fatalf("result is %+v, %v, expected one lost bundle and the first index 512", result, err)
	}
	if _, err := os.Stat(bundlePath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the damaged bundle is still served: %v", err)
	}
	f.expectRestorable(f.GetHead(), 512)
}

func TestRepairReplacesAnEarlierPageOfTheChain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for rotation := range 70 { // more than a page of the epoch chain
		f.grow(2 * time.Minute)
		f.RotateKey(rotation % 7)
	}
	testutil.Must(f.sync(false))
	originals := f.damageFiles(logclient.FormatPagePath(0))
	testutil.Must(f.sync(true))
	for path, original := range originals {
		if repaired, _ := os.ReadFile(path); string(repaired) != string(original) {
			t.Errorf("%s is not repaired", path)
		}
	}
}
