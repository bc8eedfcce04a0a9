package logstore

import (
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func installReference(t *testing.T, simulated *memdisk.Disk) *Store {
	t.Helper()
	store := openStore(t, simulated)
	testutil.RequireErrorIs(t, store.Install(getExpectedTree(referenceSize), getExpectedEdge(referenceSize)), nil)
	return store
}

func TestFillableTilesAreStoredConcurrentlyAndInAnyOrder(t *testing.T) {
	t.Parallel()
	simulated := memdisk.New(1)
	store := installReference(t, simulated)
	for tiles := store.NextFillable(nil, math.MaxInt); len(tiles) > 0; tiles = store.NextFillable(nil, math.MaxInt) {
		if rest := store.NextFillable(&tiles[2], math.MaxInt); !slices.Equal(rest, tiles[3:]) {
			t.Fatalf("%d tiles follow tile 2, expected %d", len(rest), len(tiles)-3)
		}
		slices.Reverse(tiles)
		var group sync.WaitGroup
		for part := range slices.Chunk(tiles, 64) {
			group.Go(func() {
				var fetched []TileData
				for _, tile := range part {
					fetched = append(fetched, TileData{tile, getExpectedTile(tile)})
				}
				if count, err := store.FillTiles(fetched); count != len(part) {
					t.Errorf("FillTiles stored %d tiles with error %v, expected %d", count, err, len(part))
				}
			})
		}
		group.Wait()
		if t.Failed() {
			return
		}
	}
	if store.IsComplete() {
		t.Error("the log is complete before its tiles are durable")
	}
	testutil.RequireErrorIs(t, store.Maintain(), nil)
	if !store.IsComplete() {
		t.Error("the log is incomplete after Maintain")
	}
	simulated.Crash()
	_, err := openStore(t, simulated).ReadEntries(0, referenceSize, math.MaxInt)
	testutil.RequireErrorIs(t, err, nil)
}

func TestEntriesAreReadableFromTheReadableStart(t *testing.T) {
	t.Parallel()
	store := installReference(t, memdisk.New(1))
	for _, tile := range store.NextMissing(math.MaxInt) {
		testutil.RequireErrorIs(t, store.Fill(tile, getExpectedTile(tile)), nil)
		start := store.FindReadableStart()
		_, err := store.ReadEntry(start)
		testutil.RequireErrorIs(t, err, nil)
		if start > 0 {
			_, err = store.ReadEntry(start - 1)
			testutil.RequireErrorIs(t, err, ErrMissing)
		}
	}
}

// The checkpoint is lost and the segments are intact.
func TestRepairStoresNoBundleTwice(t *testing.T) {
	t.Parallel()
	measureSegment := func(simulated *memdisk.Disk) int {
		return len(testutil.Must(testutil.Must(simulated.Sub(segmentDirectoryName)).ReadFile(formatSegmentName(0))))
	}
	for name, repair := range map[string]func(*memdisk.Disk) *Store{
		"backfill": func(simulated *memdisk.Disk) *Store {
			store := installReference(t, simulated)
			testutil.RequireErrorIs(t, fillAll(store), nil)
			return store
		},
		"replay": func(simulated *memdisk.Disk) *Store {
			store := openStore(t, simulated)
			testutil.RequireErrorIs(t, appendUntil(store, referenceSize), nil)
			return store
		},
	} {
		simulated := getFullDisk().Clone()
		expected := measureSegment(simulated)
		testutil.RequireErrorIs(t, simulated.FlipBit(checkpointName, -1), nil)
		testutil.RequireErrorIs(t, Reset(simulated), nil)
		testutil.RequireErrorIs(t, repair(simulated).Maintain(), nil)
		if length := measureSegment(simulated); length != expected {
			t.Errorf("the segment has %d bytes after a %s, expected %d", length, name, expected)
		}
	}
}

// The process ends before it has synced the filled tiles, so the next one reads them from the page cache.
func TestTilesThatScrubFindsSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	simulated := memdisk.New(1)
	testutil.RequireErrorIs(t, fillAll(installReference(t, simulated)), nil)
	store := openStore(t, simulated)
	scrubAll(t, store)
	if !store.IsComplete() {
		t.Fatal("the log is incomplete after Scrub")
	}
	simulated.Crash()
	requireIntact(t, openStore(t, simulated))
}

func TestSizeBeforeGapEndsAtTheFirstMissingBundle(t *testing.T) {
	t.Parallel()
	store := installReference(t, memdisk.New(1))
	if size := store.FindSizeBeforeGap(); size != 0 {
		t.Errorf("the size without the first bundle is %d, expected 0", size)
	}
	for _, tile := range store.NextMissing(math.MaxInt) {
		if tile.L != BundleLevel || tile.N != 3 {
			testutil.RequireErrorIs(t, store.Fill(tile, getExpectedTile(tile)), nil)
		}
	}
	if size := store.FindSizeBeforeGap(); size != 3*TileWidth {
		t.Errorf("the size is %d, expected %d", size, 3*TileWidth)
	}
}
