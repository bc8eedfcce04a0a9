package replica

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lomafreight/septet/internal/base/arena"
)

const (
	// The heap's goal is at least heapTarget bytes. It exceeds the live bytes by minHeadroom, and by headroomPercent of those
	// outside the arena, which are what a collection scans. Unlike a memory limit, that cannot make the collector
	// run continuously. See journal/burst-roofline.md and journal/trie-arena.md.
	heapTarget, minHeadroom, headroomPercent = 700_000_000, 200_000_000, 50
	// smallFleetGCPercent caps the goal while the fleet is too small for a storm.
	smallFleetGCPercent = 200
	tuningInterval      = 250 * time.Millisecond
	// refillInterval is below the two minutes after which the runtime collects a partly used heap, and releases the rest.
	refillInterval = time.Minute
	refillLength   = 32 << 20
)

func computeGCPercent(liveByteCount, arenaByteCount uint64, isStormPossible bool) int {
	const minLiveByteCount = 4 << 20 // The runtime scales its minimum heap by the percent too.
	scannedByteCount := liveByteCount - min(arenaByteCount, liveByteCount)
	goal := max(heapTarget, liveByteCount+max(minHeadroom, scannedByteCount*headroomPercent/100))
	percent := 100*goal/max(liveByteCount, minLiveByteCount) - 100
	if !isStormPossible {
		percent = min(percent, smallFleetGCPercent)
	}
	return int(percent)
}

// A heapReserve keeps the heap resident up to its goal, by filling it with garbage whenever no collection has
// shown for refillInterval that it is. In a virtual machine, a storm otherwise spends its first three seconds
// on page faults. See journal/burst-roofline.md. The zero value is due for a refill.
type heapReserve struct {
	cycleCount uint64
	isStarted  bool
	refillAt   time.Time
}

// isRefillDue takes the number of completed collections.
func (r *heapReserve) isRefillDue(now time.Time, cycleCount uint64) bool {
	if r.isStarted && cycleCount != r.cycleCount {
		r.refillAt = now.Add(refillInterval)
	}
	r.isStarted, r.cycleCount = true, cycleCount
	return !now.Before(r.refillAt)
}

func allocateResidentGarbage() {
	garbage := make([]byte, refillLength)
	arena.RequestHugePages(garbage)
	clear(garbage) // The allocator does not touch new pages.
}

// tuneCollector runs until ctx is done. It does nothing if the operator has set GOGC.
func tuneCollector(ctx context.Context, isStormPossible func() bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples, currentPercent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}, 0
	var reserve heapReserve
	for ctx.Err() == nil {
		metrics.Read(samples)
		needsReserve := isStormPossible()
		if percent := computeGCPercent(samples[0].Value.Uint64(), uint64(arena.ReadStatistics().ReservedLength), needsReserve); percent != currentPercent {
			debug.SetGCPercent(percent) // stops the world, after any running collection
			currentPercent = percent
			metrics.Read(samples)
		}
		if needsReserve && reserve.isRefillDue(time.Now(), samples[1].Value.Uint64()) {
			allocateResidentGarbage()
		}
		select {
		case <-time.After(tuningInterval):
		case <-ctx.Done():
		}
	}
}
