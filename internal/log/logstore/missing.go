package logstore

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
)

// An interval is the numbers in [start, end).
type interval struct{ start, end int64 }

// An intervalSet is a sorted list of nonempty intervals that neither overlap nor touch.
type intervalSet []interval

// find returns the interval that contains number.
func (s intervalSet) find(number int64) (interval, bool) {
	i := sort.Search(len(s), func(i int) bool { return s[i].end > number })
	if i == len(s) || s[i].start > number {
		return interval{}, false
	}
	return s[i], true
}

func (s intervalSet) contains(number int64) bool {
	_, found := s.find(number)
	return found
}

// findLastBelow returns the largest element below limit, or -1.
func (s intervalSet) findLastBelow(limit int64) int64 {
	i := sort.Search(len(s), func(i int) bool { return s[i].start >= limit })
	if i == 0 {
		return -1
	}
	return min(s[i-1].end, limit) - 1
}

func (s *intervalSet) add(start, end int64) {
	if start >= end {
		return
	}
	set := *s
	first := sort.Search(len(set), func(i int) bool { return set[i].end >= start })
	last := sort.Search(len(set), func(i int) bool { return set[i].start > end })
	if first < last {
		start, end = min(start, set[first].start), max(end, set[last-1].end)
	}
	*s = slices.Replace(set, first, last, interval{start, end})
}

func (s *intervalSet) remove(start, end int64) {
	set := *s
	first := sort.Search(len(set), func(i int) bool { return set[i].end > start })
	last := sort.Search(len(set), func(i int) bool { return set[i].start >= end })
	if start >= end || first >= last {
		return
	}
	before, after := interval{set[first].start, start}, interval{end, set[last-1].end}
	*s = slices.Delete(set, first, last)
	s.add(before.start, before.end)
	s.add(after.start, after.end)
}

// missingState says which tiles left of the edge are not in the files.
type missingState struct {
	// firstBundle is the first bundle that is not pruned.
	firstBundle int64
	// numbers holds the tiles to fetch, by level, starting at BundleLevel.
	numbers [levelCount + 1]intervalSet
}

func (m *missingState) getLevel(level int) *intervalSet { return &m.numbers[level-BundleLevel] }

func (m *missingState) pruneBundles(firstBundle int64) {
	m.firstBundle = max(m.firstBundle, firstBundle)
	m.getLevel(BundleLevel).remove(0, firstBundle)
}

func (m *missingState) countTiles() (count int64) {
	for _, set := range m.numbers {
		for _, numbers := range set {
			count += numbers.end - numbers.start
		}
	}
	return count
}

// findCompleteStart returns the lowest index from which no entry is missing, or MaxSize if any hash is.
func (m *missingState) findCompleteStart() int64 {
	if slices.ContainsFunc(m.numbers[1:], func(set intervalSet) bool { return len(set) > 0 }) {
		return MaxSize
	}
	return (m.getLevel(BundleLevel).findLastBelow(math.MaxInt64) + 1) * TileWidth
}

// validate checks that the state describes only tiles left of the edge of a log of size.
func (m *missingState) validate(size int64) error {
	err := checkRange("first bundle", m.firstBundle, 0, findEdgeTile(BundleLevel, size).N)
	for level := BundleLevel; err == nil && level < levelCount; level++ {
		var start int64
		for _, numbers := range *m.getLevel(level) {
			if end := findEdgeTile(level, size).N; numbers.start < start || numbers.start >= numbers.end || numbers.end > end {
				return fmt.Errorf("missing tiles of level %d include [%d, %d), expected an interval within [%d, %d)", level, numbers.start, numbers.end, start, end)
			}
			start = numbers.end + 1
		}
	}
	return err
}

func (m *missingState) Wire(c *wire.Codec) {
	wire.Int64(c, &m.firstBundle)
	for i := range len(m.numbers) - 1 { // the only tile of the top level is in the edge
		wire.Slice(c, (*[]interval)(&m.numbers[i]), math.MaxInt32, func(c *wire.Codec, element *interval) {
			wire.Int64(c, &element.start)
			wire.Int64(c, &element.end)
		})
	}
}

// missingTiles guards a missingState. No method performs I/O.
type missingTiles struct {
	mutex        sync.Mutex
	state        missingState
	changed      bool
	corruptCount int64
}

func (m *missingTiles) getFirstBundle() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.firstBundle
}

// hasChanged reports whether the state differs from the last snapshot.
func (m *missingTiles) hasChanged() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.changed
}

func (m *missingTiles) takeSnapshot() missingState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changed = false
	snapshot := m.state
	for i, set := range snapshot.numbers {
		snapshot.numbers[i] = slices.Clone(set)
	}
	return snapshot
}

// recordReadError lists tile for repair if err is ErrMissing or ErrCorrupt, and returns the error
// for the reader's caller.
func (m *missingTiles) recordReadError(tile tlog.Tile, err error) error {
	if !errors.Is(err, ErrMissing) && !errors.Is(err, ErrCorrupt) {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if tile.L == BundleLevel && tile.N < m.state.firstBundle {
		return &TileError{tile, ErrPruned} // Prune ran during the read.
	}
	if set := m.state.getLevel(tile.L); !set.contains(tile.N) {
		set.add(tile.N, tile.N+1)
		m.changed = true
		m.corruptCount++
	}
	return &TileError{tile, err}
}

// addGap lists the tiles between the edges of two sizes.
func (m *missingTiles) addGap(oldSize, size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for level := BundleLevel; level < levelCount; level++ {
		m.state.getLevel(level).add(findEdgeTile(level, oldSize).N, findEdgeTile(level, size).N)
	}
	m.changed = true
}

func (m *missingTiles) containsTile(tile tlog.Tile) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.getLevel(tile.L).contains(tile.N)
}

func (m *missingTiles) removeTile(tile tlog.Tile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.getLevel(tile.L).remove(tile.N, tile.N+1)
	m.changed = true
}

func (m *missingTiles) pruneBundles(firstBundle int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.pruneBundles(firstBundle)
	m.changed = true
}

func (m *missingTiles) unpruneBundle() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.firstBundle--
	m.changed = true
}

// findEnd returns the number after the last missing tile of level that is below limit, or 0.
func (m *missingTiles) findEnd(level int, limit int64) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.getLevel(level).findLastBelow(limit) + 1
}

func (m *missingTiles) findCompleteStart() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.findCompleteStart()
}

// findFirstGap returns the number of the first missing bundle, or 0 if there is none or all before it are pruned.
func (m *missingTiles) findFirstGap() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if bundles := *m.state.getLevel(BundleLevel); len(bundles) > 0 && bundles[0].start > m.state.firstBundle {
		return bundles[0].start
	}
	return 0
}

func (m *missingTiles) listTiles(previous *tlog.Tile, limit int, requiresParent bool) (tiles []tlog.Tile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	level, end := levelCount-1, int64(MaxSize)
	if previous != nil {
		level, end = previous.L, previous.N
	}
	for level >= BundleLevel && len(tiles) < limit {
		end = m.state.getLevel(level).findLastBelow(end)
		if end < 0 {
			level, end = level-1, MaxSize
			continue
		}
		if parentLevel := max(level, 0) + 1; requiresParent && parentLevel < levelCount {
			if parents, isMissing := m.state.getLevel(parentLevel).find(end / TileWidth); isMissing {
				end = parents.start * TileWidth
				continue
			}
		}
		tiles = append(tiles, makeFullTile(level, end))
	}
	return tiles
}

func (m *missingTiles) countTiles() (missingCount, corruptCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.countTiles(), m.corruptCount
}
