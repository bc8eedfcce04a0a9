package replica

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// maxGCPercent trades memory for processor time: the state is millions of small nodes, and at the
	// default of 100 the collector takes a quarter of a storm. See journal/storm-tuning.md.
	minGCPercent, maxGCPercent = 75, 200
	// heapTarget is the size in bytes at which that trade ends. Unlike a memory limit, it cannot make the
	// collector run continuously.
	heapTarget     = 800_000_000
	tuningInterval = 250 * time.Millisecond
)

func computeGCPercent(liveByteCount uint64) int {
	return int(min(max(100*heapTarget/int64(max(liveByteCount, 1))-100, minGCPercent), maxGCPercent))
}

// tuneCollector runs until ctx is done. It does nothing if the operator has set GOGC.
func tuneCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples, currentPercent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	for ctx.Err() == nil {
		metrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != currentPercent {
			debug.SetGCPercent(percent) // stops the world
			currentPercent = percent
		}
		select {
		case <-time.After(tuningInterval):
		case <-ctx.Done():
		}
	}
}
