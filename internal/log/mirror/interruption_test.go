package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// growAndPrune makes the source prune all that it has after 4 more hours.
func (f *fixture) growAndPrune() {
	f.grow(4 * time.Hour)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	f.grow(2 * time.Hour)
	testutil.RequireNoError(f.t, f.Store.Prune(snapshotSize))
}

// Each request of a run is a point at which it may be killed.
func TestMirrorIsRestorableThroughoutARun(t *testing.T) {
	t.Parallel()
	for _, hasGap := range []bool{false, true} {
		t.Run(fmt.Sprint("gap=", hasGap), func(t *testing.T) {
			f := newFixtureOfVersion(t, 3) // only an earlier version makes a request right before the head is written
			f.growAndPrune()
			first, err := f.sync(false)
			testutil.RequireNoError(t, err)
			head := f.GetHead()
			if hasGap {
				f.growAndPrune()
			} else {
				f.grow(time.Minute)
				f.SaveSnapshot()
				f.grow(2 * time.Hour)
			}
			copyPath := filepath.Join(t.TempDir(), "copy")
			source := audittest.EditResponses(f.NewHandler(), func(request *http.Request, _ *httptest.ResponseRecorder) {
				if request.URL.Path == "/"+logclient.RecoveriesPath { // the last request before the head is written
					testutil.RequireNoError(t, errors.Join(os.RemoveAll(copyPath), os.CopyFS(copyPath, os.DirFS(f.path))))
				}
			})
			second, err := f.syncSimulated(f.NewClient(source))
			testutil.RequireNoError(t, err)
			f.expectRestorable(f.GetHead(), second.FirstIndex)

			completePath := f.path
			f.path = copyPath
			f.expectRestorable(head, first.FirstIndex)

			// The run has also written the head.
			for _, name := range []string{logclient.FirstIndexPath, logclient.FormatPagePath(0)} {
				testutil.RequireNoError(t, os.WriteFile(filepath.Join(copyPath, name), testutil.Must(os.ReadFile(filepath.Join(completePath, name))), 0o600))
			}
			f.expectRestorable(f.GetHead(), second.FirstIndex)

			// The next run is interrupted too.
			head = f.GetHead()
			f.growAndPrune()
			copyPath = filepath.Join(t.TempDir(), "copy")
			_, err = f.syncSimulated(f.NewClient(source))
			testutil.RequireNoError(t, err)
			f.path = copyPath
			f.expectRestorable(head, second.FirstIndex)
		})
	}
}

func TestBundleIsNotTakenForPrunedWhileASourceIsDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(4 * time.Hour)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	f.grow(2 * time.Hour)
	_, err := f.sync(false)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	complete := http.FileServer(http.Dir(f.path))
	down := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	f.path = t.TempDir()
	runSync := func(second http.Handler, repair bool) (result *Result) {
		synctest.Test(t, func(t *testing.T) {
			result, err = Sync(t.Context(), f.NewClient(f.NewHandler(), second), Options{Directory: f.path, Repair: repair})
			testutil.RequireNoError(t, err)
		})
		return result
	}

	for range 2 {
		if result := runSync(down, false); result.FirstIndex == 0 || result.GapErr == nil {
			t.Fatalf("result is %+v, expected an unconfirmed gap", result)
		}
	}
	if result := runSync(complete, false); result.FirstIndex != 0 || result.GapErr != nil {
		t.Fatalf("result is %+v, expected the first index 0", result)
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.path, "tile/entries/001"), []byte("damaged"), 0o600))
	if result := runSync(down, true); result.LostCount != 0 || result.GapErr == nil {
		t.Fatalf("result is %+v, expected an unconfirmed gap and no lost bundle", result)
	}
	if result := runSync(complete, false); result.FirstIndex != 0 {
		t.Fatalf("result is %+v, expected the first index 0", result)
	}
	f.expectRestorable(f.GetHead(), 0)
}
