package publication

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// Each reply is encoded on the loop, and any key may ask for whole lists. So one callback ends after maxBytesPerCallback
	// of replies, each of which counts replyOverhead more.
	maxBytesPerCallback, replyOverhead = 4 << 20, 4 << 10
	// maxQueueDelay is the time after its Deadline from which a call gets no publication.
	maxQueueDelay = 2 * time.Second
)

// A Waiter is a call for a publication that its server expects soon.
type Waiter struct {
	protocol.RevocationListQuery
	// Account takes turns with the others.
	Account  string
	Deadline time.Duration
	// Reply gets the latest publication, or nil after Deadline.
	Reply func(*Signed)
}

// Waiters needs no limit of its own: a connection's rate of queries bounds its calls before a Deadline.
type Waiters struct {
	waiting []Waiter
	// ready holds the calls for which latest is current.
	ready       fairshare.Queue[Waiter]
	latest      *Signed
	isScheduled bool
}

// Add takes a call that a later Answer ends.
func (w *Waiters) Add(waiter Waiter) { w.waiting = append(w.waiting, waiter) }

// CountWaiting returns the number of calls that need a further Answer.
func (w *Waiters) CountWaiting() int { return len(w.waiting) }

// Answer ends the calls whose Deadline has passed, and starts the replies to those for which latest is current. Call it for each publication.
func (w *Waiters) Answer(scheduler sched.Scheduler, latest *Signed, isCurrent func(*Waiter) bool) {
	waiters, now := w.waiting, scheduler.Now()
	w.waiting, w.latest = nil, latest // A Reply may add one.
	waiters = slices.DeleteFunc(waiters, func(waiter Waiter) bool {
		switch {
		case isCurrent(&waiter):
			w.ready.Push(fairshare.PriorityQuery, waiter.Account, waiter)
		case now >= waiter.Deadline:
			waiter.Reply(nil)
		default:
			return false
		}
		return true
	})
	if w.waiting = append(w.waiting, waiters...); !w.isScheduled {
		w.sendReplies(scheduler)
	}
}

func (w *Waiters) sendReplies(scheduler sched.Scheduler) {
	for byteCount := 0; w.ready.Len() > 0 && byteCount < maxBytesPerCallback; byteCount += replyOverhead {
		waiter, _ := w.ready.Pop()
		if scheduler.Now() > waiter.Deadline+maxQueueDelay {
			waiter.Reply(nil)
			continue
		}
		byteCount += MeasureReply(w.latest.BuildReply(waiter.RevocationListQuery))
		waiter.Reply(w.latest)
	}
	if w.isScheduled = w.ready.Len() > 0; w.isScheduled {
		scheduler.After(time.Millisecond, func() { w.sendReplies(scheduler) })
	}
}
