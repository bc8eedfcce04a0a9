package replica

import (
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
		n := &network{process: p, computeReadDelay: func(from schema.MemberID, _ int) time.Duration { return time.Duration(from) * time.Second }}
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
