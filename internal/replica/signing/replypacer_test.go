package signing

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

func TestLongRepliesArePacedAndOneKeyCannotFillTheQueue(t *testing.T) {
	var pacer replyPacer
	var sendTimes []time.Duration
	clock := new(sched.Virtual)
	for _, step := range []struct {
		key        byte
		length     int
		isAccepted bool
	}{
		{1, pacedReplyRate / 2, true}, {1, pacedReplyRate / 2, false}, {2, pacedReplyRate, true},
		{3, maxUnpacedLength + 1, false}, {3, maxUnpacedLength, true},
	} {
		refusal := pacer.scheduleReply(clock, string(step.key), step.length, func() { sendTimes = append(sendTimes, clock.Now()) })
		if (refusal == nil) != step.isAccepted {
			t.Errorf("step %+v has refusal %v", step, refusal)
		}
	}
	clock.RunFor(2 * time.Second)
	if expected := []time.Duration{0, 0, time.Second / 2}; !slices.Equal(sendTimes, expected) || len(pacer.queuedAccounts) > 0 {
		t.Errorf("replies were sent at %v and %d keys remain, expected %v and 0", sendTimes, len(pacer.queuedAccounts), expected)
	}
}
