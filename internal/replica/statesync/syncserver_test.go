package statesync_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/statesync"
	"github.com/lomafreight/septet/internal/testing/envtest"
)

// A meteredScheduler adds workTime to the virtual clock, on which work takes no time.
type meteredScheduler struct {
	sched.Scheduler
	workTime time.Duration
}

func (s *meteredScheduler) Now() time.Duration { return s.Scheduler.Now() + s.workTime }

func TestShortRepliesTakeAQuarterOfACore(t *testing.T) {
	r := envtest.NewReplica(t)
	scheduler := &meteredScheduler{Scheduler: r.Clock}
	r.Scheduler = scheduler
	var syncer statesync.Syncer
	syncer.Init(statesync.Config{Env: r.Env, Peers: &r.Peers, IsBusy: func() bool { return true }}, r.Stored)
	for scheduler.Now() < 5*time.Minute {
		syncer.EnqueueReply(2, func() peermsg.Message {
			scheduler.workTime += 100 * time.Millisecond
			return new(peermsg.Tiles)
		})
		r.Clock.RunFor(10 * time.Millisecond)
	}
	if share := scheduler.workTime.Seconds() / scheduler.Now().Seconds(); share < 0.24 || share > 0.26 {
		t.Errorf("one peer took %.2f of a core, expected 0.25", share)
	}
}
