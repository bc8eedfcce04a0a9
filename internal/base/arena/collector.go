package arena

import (
	"math/bits"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A collection starts when the bytes allocated since the last one reach a fraction of Go's heap goal. So the garbage
// in the arena follows GOGC and GOMEMLIMIT, and the cost of a collection per allocated byte is constant. The fraction is
// smaller once idleFactor times the duration of the last one has passed, so only a burst trades memory for processor time.
const (
	minTriggerLength                  = 4 << 20
	burstGoalDivisor, idleGoalDivisor = 14, 40
	idleFactor                        = 16
)

// collector is the state that passes from one collection to the next.
var collector struct {
	mutex sync.Mutex
	// goCycleCount is the number of Go's collections at the start of the last one.
	goCycleCount uint64
}

var isPoisoning atomic.Bool

// EnablePoisoning makes collections overwrite the nodes that they free, as they always do in a build with -race.
// It is off by default because it writes to every freed slot. Tests turn it on, so that a use after a free shows.
func EnablePoisoning() { isPoisoning.Store(true) }

// PoisonByte fills a poisoned node.
const PoisonByte = 0xdb

// Collect frees the nodes that no reachable Pin holds, and returns when it has. Tests and measurements call it.
func Collect() { global.collect(true) }

func (h *heap) scheduleCollection() {
	if h.isCollectionScheduled || h.allocatedLength < h.nextCheckLength {
		return
	}
	if h.allocatedLength < computeTriggerLength(time.Now().After(h.idleAt)) {
		h.nextCheckLength = h.allocatedLength + minTriggerLength/4
		return
	}
	h.isCollectionScheduled = true
	go func() {
		h.collect(false)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isCollectionScheduled = false
		h.scheduleCollection()
	}()
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func computeTriggerLength(isIdle bool) int {
	const maxTriggerLength = 1 << 30 // with GOGC=off, the goal is unbounded
	divisor := uint64(burstGoalDivisor)
	if isIdle {
		divisor = idleGoalDivisor
	}
	return int(min(max(readMetric("/gc/heap/goal:bytes")/divisor, minTriggerLength), maxTriggerLength))
}

// collect holds h.mutex only to list the pages and roots, and to sweep. Marking needs no barrier, because
// nodes are immutable: whatever a later root holds is either below a listed root or was allocated later.
func (h *heap) collect(isExact bool) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	start := time.Now()
	// Only Go's collector finds the unreachable Pins. If it has run several times, it has found most.
	const cycleMetric, minGoCycles = "/gc/cycles/total:gc-cycles", 3
	if isExact || readMetric(cycleMetric) < collector.goCycleCount+minGoCycles {
		runtime.GC()
	}
	collector.goCycleCount = readMetric(cycleMetric)

	m := h.startMarking()
	acquireReads()
	m.markAll()
	if isRaceBuild || isPoisoning.Load() {
		m.poisonGarbage()
	}
	h.sweep(m)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.idleAt = time.Now().Add(idleFactor * time.Since(start))
}

// A marking is the state of one collection.
type marking struct {
	// candidates are the pages that had nodes and no owner at the start.
	candidates []*page
	// marks is indexed by page number. A slot of a candidate is marked if it is reachable or was free at the start.
	marks       []bitmap
	branchPages []branchPage
	loaded      [linesPerPage]Children
}

// A branchPage has a bit in scanned for each marked slot whose children are marked too, or that was free.
type branchPage struct {
	number  uint32
	class   *sizeClass
	scanned bitmap
}

func (h *heap) startMarking() *marking {
	// Most roots are checked outside the mutex. An Allocator keeps a Pin alive until it has added the roots that
	// derive from it, so those of a Pin found unreachable here are in h.roots below.
	h.mutex.Lock()
	earlier, pageCount := h.roots, len(h.pages)
	h.roots = nil
	h.mutex.Unlock()
	earlier = slices.DeleteFunc(earlier, func(r root) bool { return r.pin.Value() == nil })
	const sparePageCount = 2 * maxRegionPages
	m := &marking{candidates: make([]*page, 0, pageCount), marks: make([]bitmap, 0, pageCount+sparePageCount), branchPages: make([]branchPage, 0, pageCount)}

	h.mutex.Lock()
	h.roots, h.allocatedLength, h.nextCheckLength = append(earlier, h.roots...), 0, 0
	roots := h.roots
	m.marks = slices.Grow(m.marks, len(h.pages))[:len(h.pages)]
	for number, p := range h.pages {
		if p == nil || p.isEmpty {
			continue
		}
		if !p.isOwned {
			m.candidates, m.marks[number] = append(m.candidates, p), p.free
		}
		if p.class < firstDataClass {
			m.branchPages = append(m.branchPages, branchPage{p.number, &sizeClasses[p.class], m.marks[number]})
		}
	}
	h.mutex.Unlock()
	for _, r := range roots {
		markNode(m.marks, r.ref)
	}
	return m
}

func markNode(marks []bitmap, ref Ref) {
	line := ref % (1 << offsetBits) / unitsPerLine
	marks[ref>>offsetBits][line/64] |= 1 << (line % 64)
}

// markAll passes over the pages until no marked branch node is left to scan, which takes at most one pass for each level
// of the highest tree. Unlike a search, a pass reads memory in the order of its addresses. It reads no data node.
func (m *marking) markAll() {
	for isComplete := false; !isComplete; {
		isComplete = true
		for i := range m.branchPages {
			for p := &m.branchPages[i]; p.scanned != m.marks[p.number]; {
				m.scanPage(p)
				isComplete = false
			}
		}
	}
}

// scanPage loads all pending nodes before it uses any, so that their cache misses overlap. The loads have their own loop:
// on amd64, TrailingZeros64 depends on the old value of its result's register, which made each wait for the last.
func (m *marking) scanPage(p *branchPage) {
	marks, count := m.marks, 0
	for i, marked := range &marks[p.number] {
		for pending := marked &^ p.scanned[i]; pending != 0; pending &= pending - 1 {
			m.loaded[count][0] = p.class.makeRef(p.number, 64*i+bits.TrailingZeros64(pending))
			count++
		}
		p.scanned[i] = marked
	}
	loaded := m.loaded[:count]
	for i := range loaded {
		loaded[i] = *(*Children)(loaded[i][0].GetPointer())
	}
	for _, children := range loaded {
		markNode(marks, children[0])
		markNode(marks, children[1])
	}
}

func (m *marking) findGarbage(p *page) (garbage bitmap) {
	for i, slots := range &sizeClasses[p.class].slots {
		garbage[i] = slots &^ m.marks[p.number][i]
	}
	return garbage
}

func (m *marking) poisonGarbage() {
	poison := slices.Repeat([]byte{PoisonByte}, pageLength)
	for _, p := range m.candidates {
		for i, word := range m.findGarbage(p) {
			for ; word != 0; word &= word - 1 {
				offset := int(sizeClasses[p.class].offsets[64*i+bits.TrailingZeros64(word)]) * unitLength
				copy(p.memory[offset:][:p.getSlotLength()], poison)
			}
		}
	}
}

// sweep frees the unmarked slots. Those of a page that has an owner by now wait for the next collection.
func (h *heap) sweep(m *marking) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, p := range m.candidates {
		if !p.isOwned {
			for i, word := range m.findGarbage(p) {
				p.free[i] |= word
			}
		}
	}
	h.availablePages, h.statistics.LiveLength = [classCount][]*page{}, 0
	for _, p := range h.pages {
		switch {
		case p == nil || p.isEmpty || p.isOwned:
		case p.free == sizeClasses[p.class].slots:
			h.clearPage(p)
		default:
			h.statistics.LiveLength += (sizeClasses[p.class].slotCount - p.free.countBits()) * p.getSlotLength()
			h.offerPage(p)
		}
	}
	h.dropUnusedRegions(computeTriggerLength(false))
	h.statistics.CollectionCount++
}
