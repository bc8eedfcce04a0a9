package publication

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// Ten connections without an enrolled key spend their bursts of queries on the next list.
func TestCallsForWholeListsNeitherBlockTheLoopNorDelayAnotherAccount(t *testing.T) {
	const callCount, listLength = 10_000, 3 << 20
	var waiters Waiters
	clock, endedCount, hostReplyAt := new(sched.Virtual), 0, time.Hour
	byteCounts := map[time.Duration]int{}
	for range callCount {
		waiters.Add(Waiter{Account: "anonymous", Deadline: time.Second, Reply: func(latest *Signed) {
			if endedCount++; latest != nil {
				byteCounts[clock.Now()] += listLength
			}
		}})
	}
	waiters.Add(Waiter{Account: "host", Deadline: time.Second, Reply: func(latest *Signed) {
		if latest != nil {
			hostReplyAt = clock.Now()
		}
	}})
	waiters.Answer(clock, New(nil, &schema.Receipt{Index: 1}, [][]byte{make([]byte, listLength)}, nil), func(*Waiter) bool { return true })
	clock.RunFor(2 * maxQueueDelay)
	if endedCount != callCount || hostReplyAt > 10*time.Millisecond {
		t.Errorf("%d calls have ended and the host's at %v, expected %d and at most 10ms", endedCount, hostReplyAt, callCount)
	}
	for at, byteCount := range byteCounts {
		if byteCount > 2*listLength {
			t.Fatalf("the callback at %v has sent %d bytes, expected at most two lists", at, byteCount)
		}
	}
}
