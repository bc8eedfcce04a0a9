package sched

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
)

func TestClientBacklogDelaysOtherCallbacksByOneTimeSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, callDuration = 10_000, 30 * time.Microsecond
		loop, finishedCount, finished := NewLoop(), 0, make(chan struct{})
		for range callCount {
			loop.PostForClient(fairshare.PriorityRefresh, "host", func() {
				time.Sleep(callDuration)
				finishedCount++
			})
		}
		// A vote is always queued, so the test also ends only if votes cannot starve clients.
		var postVote func()
		postVote = func() {
			postedAt := time.Now()
			loop.Post(func() {
				if delay := time.Since(postedAt); delay > clientTimeSlice+callDuration {
					t.Errorf("callback waited %v, expected at most %v and one call", delay, clientTimeSlice)
				}
				if finishedCount == callCount {
					close(finished)
					return
				}
				postVote()
			})
		}
		postVote()
		go loop.Run(t.Context())
		<-finished
	})
}

// BenchmarkBulkJobsBesideLongWork runs jobs of 100 µs while other goroutines keep every processor busy, as a relay's
// mirror does after the loss of a region.
func BenchmarkBulkJobsBesideLongWork(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	spin := func(duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; {
		}
	}
	var background, jobs sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	for range 3 {
		background.Go(func() {
			for ctx.Err() == nil {
				spin(time.Millisecond)
			}
		})
	}
	loop := NewLoop()
	for range b.N {
		jobs.Add(1)
		loop.Go(Bulk, func() {
			spin(100 * time.Microsecond)
			jobs.Done()
		}, nil)
	}
	jobs.Wait()
	cancel()
	background.Wait()
}

// Each job waits until all have started, so the test ends only if every worker starts the next.
func TestBulkJobsUseAllWorkers(t *testing.T) {
	const workerCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(workerCount + 1))
	loop := NewLoop()
	for range 100 {
		var started, finished sync.WaitGroup
		started.Add(workerCount)
		finished.Add(workerCount)
		for range workerCount {
			loop.Go(Bulk, func() {
				started.Done()
				started.Wait()
				finished.Done()
			}, nil)
		}
		finished.Wait()
	}
}
