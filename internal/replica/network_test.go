package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

func TestOversizedReplyBecomesARefusal(t *testing.T) {
	for _, length := range []int{protocol.MaxReplyLength, protocol.MaxReplyLength + 1} {
		var frame protocol.Frame
		err := wire.Unmarshal(encodeReply(protocol.Frame{CallID: 7, Message: &protocol.Committed{Signed: make([]byte, length)}}), &frame)
		if _, isRefused := frame.Message.(*protocol.Refused); err != nil || !isRefused || frame.CallID != 7 {
			t.Errorf("a CRL of %d bytes gave a %T for call %d and error %v, expected a refusal for call 7", length, frame.Message, frame.CallID, err)
		}
	}
}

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
