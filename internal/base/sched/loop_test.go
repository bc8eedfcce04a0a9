package sched

import (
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
