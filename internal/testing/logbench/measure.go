package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logstore"
)

const (
	warmSampleCount = 20_000
	coldSampleCount = 2_000
	// recentCount is one second of a storm.
	recentCount = 20_000
)

// A benchmark times calls on one log and verifies every result.
type benchmark struct {
	directory disk.Directory
	store     *logstore.Store
	tree      tlog.Tree
}

func measureLog(directory disk.Directory, steps ...func(*benchmark) error) error {
	b := &benchmark{directory: directory}
	if err := b.measureOpen(); err != nil {
		return err
	}
	defer b.store.Close()
	if b.tree.N < 2*recentCount {
		return fmt.Errorf("log has %d entries, expected at least %d", b.tree.N, 2*recentCount)
	}
	for _, step := range steps {
		if err := step(b); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) measureOpen() (err error) {
	if err := b.evictFiles("*"); err != nil {
		return err
	}
	start := time.Now()
	b.store, err = logstore.Open(b.directory)
	if err != nil {
		return err
	}
	b.tree = b.store.Tree()
	fmt.Printf("size %d: cold open %v, live heap %.1f MB\n", b.tree.N, time.Since(start), measureHeap())
	return nil
}

func measureHeap() (megabytes float64) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1e6
}

func (b *benchmark) forEachFile(pattern string, visit func(path string) error) error {
	paths, err := filepath.Glob(filepath.Join(string(b.directory), pattern))
	for _, path := range paths {
		err = errors.Join(err, visit(path))
	}
	return err
}

func (b *benchmark) evictFiles(pattern string) error { return b.forEachFile(pattern, evictFile) }

func preloadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}

// sampleCalls times call for random positions among the last span of the log.
func (b *benchmark) sampleCalls(name string, sampleCount int, span int64, isCold bool, call func(int64) (time.Duration, error)) error {
	samples := make([]time.Duration, sampleCount)
	for i := range samples {
		var err error
		if isCold {
			err = b.evictFiles("hashes-*")
		}
		if err == nil {
			samples[i], err = call(b.tree.N - 1 - rand.Int64N(span-1))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	printPercentiles(name, samples)
	return nil
}

func (b *benchmark) timeInclusion(index int64) (time.Duration, error) {
	start := time.Now()
	proof, err := b.store.ProveInclusion(index, b.tree.N)
	elapsed := time.Since(start)
	if err != nil {
		return 0, err
	}
	offset := int(index % logstore.TileWidth)
	hashes, err := b.store.ReadTile(tlog.Tile{H: logstore.TileHeight, N: index / logstore.TileWidth, W: offset + 1})
	if err != nil {
		return 0, err
	}
	return elapsed, tlog.CheckRecord(proof, b.tree.N, b.tree.Hash, index, tlog.Hash(hashes[offset*tlog.HashSize:]))
}

func (b *benchmark) timeConsistency(oldSize int64) (time.Duration, error) {
	start := time.Now()
	proof, err := b.store.ProveConsistency(oldSize, b.tree.N)
	elapsed := time.Since(start)
	if err != nil {
		return 0, err
	}
	oldTree, err := b.store.TreeAt(oldSize)
	if err != nil {
		return 0, err
	}
	return elapsed, tlog.CheckTree(proof, b.tree.N, b.tree.Hash, oldSize, oldTree.Hash)
}

func (b *benchmark) timeRead(index int64) (time.Duration, error) {
	start := time.Now()
	_, err := b.store.ReadEntry(index)
	return time.Since(start), err
}

// timeDiskRead is the disk's own latency for one hash tile.
func (b *benchmark) timeDiskRead(index int64) (time.Duration, error) {
	file, err := b.directory.Open("hashes-0")
	if err != nil {
		return 0, err
	}
	defer file.Close()
	buffer := make([]byte, logstore.TileWidth*tlog.HashSize)
	start := time.Now()
	_, err = file.ReadAt(buffer, index*tlog.HashSize)
	return time.Since(start), err
}

// measureCold evicts all hash files before each call. Entries are evicted once.
func (b *benchmark) measureCold() error {
	return errors.Join(
		b.sampleCalls("one disk read, cold", coldSampleCount, b.tree.N, true, b.timeDiskRead),
		b.sampleCalls("inclusion, any, cold", coldSampleCount, b.tree.N, true, b.timeInclusion),
		b.sampleCalls("consistency, any, cold", coldSampleCount, b.tree.N, true, b.timeConsistency),
		b.evictFiles("entries/*"),
		b.sampleCalls("read entry, any, cold", coldSampleCount/10, b.tree.N-b.store.FirstIndex(), true, b.timeRead),
	)
}

func (b *benchmark) measureWarm() error {
	return errors.Join(
		b.forEachFile("hashes-*", preloadFile),
		b.sampleCalls("inclusion, any, warm", warmSampleCount, b.tree.N, false, b.timeInclusion),
		b.sampleCalls("consistency, any, warm", warmSampleCount, b.tree.N, false, b.timeConsistency),
	)
}

// measureRecent appends first, since Open loads only the right edge.
func (b *benchmark) measureRecent() (err error) {
	b.tree, err = b.store.Append(newWorkload(b.tree.N).appendBatch(nil, recentCount))
	if err != nil {
		return err
	}
	err = errors.Join(
		b.store.Maintain(),
		b.sampleCalls("inclusion, recent", warmSampleCount, recentCount, false, b.timeInclusion),
		b.sampleCalls("consistency, recent", warmSampleCount, recentCount, false, b.timeConsistency),
	)
	fmt.Printf("live heap after all steps %.1f MB\n", measureHeap())
	return err
}

// measureScrub runs one whole pass.
func (b *benchmark) measureScrub() error {
	start := time.Now()
	for {
		if completed, err := b.store.Scrub(1000); completed || err != nil {
			fmt.Printf("scrub pass %v, %d damaged tiles\n", time.Since(start), b.store.Stats().MissingTileCount)
			return err
		}
	}
}

// measureJoin installs the tree in an empty log beside this one, and backfills the hash tiles and
// the newest bundles.
func (b *benchmark) measureJoin() error {
	const maxBundleCount = 3000
	path, err := os.MkdirTemp(filepath.Dir(string(b.directory)), "logbench-join")
	if err != nil {
		return err
	}
	defer os.RemoveAll(path)
	return runWithMaintenance(disk.Directory(path), time.Second, func(joiner *logstore.Store) error {
		start := time.Now()
		edge, err := b.store.ExportEdge(b.tree.N)
		if err == nil {
			err = errors.Join(joiner.Install(b.tree, edge), joiner.Prune(max(b.tree.N-maxBundleCount*logstore.TileWidth, b.store.FirstIndex())))
		}
		if err != nil {
			return err
		}
		fmt.Printf("install %v, edge %d bytes\n", time.Since(start), len(edge))
		var hashTime, bundleTime time.Duration
		bundleCount := 0
		for _, tile := range joiner.NextMissing(int(joiner.Stats().MissingTileCount)) {
			start := time.Now()
			data, err := b.store.ReadTile(tile)
			if err == nil {
				err = joiner.Fill(tile, data)
			}
			if err != nil {
				return err
			}
			if tile.L == logstore.BundleLevel {
				bundleTime += time.Since(start)
				bundleCount++
			} else {
				hashTime += time.Since(start)
			}
		}
		fmt.Printf("backfill: all hash tiles %v, bodies %.0f entries/s\n", hashTime, float64(bundleCount*logstore.TileWidth)/bundleTime.Seconds())
		return nil
	})
}
