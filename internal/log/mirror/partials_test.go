package mirror

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// damageFiles flips a bit in each matching file of the mirror, and returns the original contents by path.
func (f *fixture) damageFiles(pattern string) map[string][]byte {
	originals := map[string][]byte{}
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(f.path, pattern))) {
		originals[path] = testutil.Must(os.ReadFile(path))
		damaged := bytes.Clone(originals[path])
		damaged[len(damaged)-1] ^= 1
		testutil.RequireNoError(f.t, os.WriteFile(path, damaged, 0o600))
	}
	if len(originals) == 0 {
		f.t.Fatalf("no file matches %s", pattern)
	}
	return originals
}

func TestRepairReplacesPartialTilesOfEarlierCheckpoints(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(2 * time.Hour)
	for range 3 {
		f.grow(50 * time.Minute)
		testutil.Must(f.sync(false))
		f.grow(time.Minute)
		testutil.Must(f.sync(false))
	}
	originals := f.damageFiles("tile/*/*.p/*")
	if result, err := f.sync(true); err != nil || result.LostCount != 0 {
		t.Fatalf("the repair gives %+v, %v, expected no lost bundle", result, err)
	}
	for path, original := range originals {
		if repaired, _ := os.ReadFile(path); !bytes.Equal(repaired, original) {
			t.Errorf("%s is not repaired", path)
		}
	}
}

func TestRepairLeavesNoDamagedPartialOfAPrunedBundle(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	testutil.Must(f.sync(false))
	narrow := f.damageFiles("tile/entries/000.p/*")
	f.grow(time.Minute)
	testutil.Must(f.sync(false))
	f.grow(4 * time.Hour)
	f.SaveSnapshot()
	testutil.RequireNoError(t, f.Store.Prune(f.GetHead().Size))
	f.grow(2 * time.Hour)
	if result, err := f.sync(true); err != nil || result.LostCount != 0 {
		t.Fatalf("the repair gives %+v, %v, expected no lost bundle", result, err)
	}
	for path, original := range narrow {
		if repaired, _ := os.ReadFile(path); !bytes.Equal(repaired, original) {
			t.Errorf("%s is not repaired from the wider partial bundle", path)
		}
	}
	f.damageFiles("tile/entries/000.p/*")
	f.damageFiles("tile/entries/000.last")
	if result, err := f.sync(true); err != nil || result.LostCount != 1 {
		t.Fatalf("the repair gives %+v, %v, expected one lost bundle", result, err)
	}
	for _, pattern := range []string{"000.p/*", "000.last*"} {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(f.path, "tile/entries", pattern))) {
			if !strings.HasSuffix(path, damagedSuffix) {
				t.Errorf("%s is still served", path)
			}
		}
	}
}
