package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

func TestReaderPausesForTheDelayOfAnEarlierMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &process{ctx: t.Context(), loop: sched.NewLoop(), inbox: Inbox{Receive: func(schema.MemberID, []byte) {}}}
		n := newNetwork(p, nil, schema.Hash{}, nil)
		n.computeReadDelay = func(from schema.MemberID, _ int) time.Duration { return time.Duration(from) * time.Second }
		go p.loop.Run(p.ctx)
		start := time.Now()
		for _, from := range []schema.MemberID{2, 3, 2} {
			n.receive(from, transport.LaneControl, nil)
			synctest.Wait()
		}
		if elapsed := time.Since(start); elapsed != 2*time.Second {
			t.Errorf("the readers paused for %v, expected 2s", elapsed)
		}
	})
}

func TestLaneHoldsOneMessageOfTheLargestLength(t *testing.T) {
	for length, expectedCount := range map[int]int64{1: peerGateSize, transport.MaxPeerPayloadLength: 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			n := newNetwork(&process{ctx: ctx, loop: sched.NewLoop()}, nil, schema.Hash{}, nil)
			var postedCount atomic.Int64
			go func() {
				for payload := make([]byte, length); ctx.Err() == nil; postedCount.Add(1) {
					n.receive(2, transport.LaneBulk, payload)
				}
			}()
			synctest.Wait()
			if count := postedCount.Load(); count != expectedCount {
				t.Errorf("%d messages of %d bytes wait for the loop, expected %d", count, length, expectedCount)
			}
		})
	}
}
