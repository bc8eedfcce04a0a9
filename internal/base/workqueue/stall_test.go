package workqueue

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledTasksDelayNoOtherWithinTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, maxStalledCount = 4, 20
		q := NewStallTolerant(workerCount, maxStalledCount, time.Second)
		var runningCount, peakCount atomic.Int64
		scheduleTasks := func(count int, wait func()) {
			for range count {
				q.NewTask(func() {
					running := runningCount.Add(1)
					for peak := peakCount.Load(); running > peak && !peakCount.CompareAndSwap(peak, running); {
						peak = peakCount.Load()
					}
					wait()
					runningCount.Add(-1)
				}).Schedule()
			}
		}
		requirePeakCount := func(expected int64) {
			t.Helper()
			time.Sleep(time.Hour)
			if actual := peakCount.Swap(0); actual != expected {
				t.Errorf("%d tasks ran at once, expected %d", actual, expected)
			}
		}
		unblocked := make(chan struct{})
		scheduleTasks(maxStalledCount, func() { <-unblocked })
		q.Run(func() {})
		scheduleTasks(100, func() { <-unblocked })
		requirePeakCount(workerCount + maxStalledCount)
		close(unblocked)
		synctest.Wait()
		peakCount.Store(0)
		scheduleTasks(100, func() { time.Sleep(time.Second / 2) })
		requirePeakCount(workerCount)
	})
}
