package peers

import (
	"time"

	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A write costs its sender and its recipient more than a short message does. So messages that are off the
// critical path share the write of the next one that is on it. See journal/shared-writes.md.

// MaxDeferral bounds how long a deferred message waits for another.
const MaxDeferral = 6 * time.Millisecond

// A deferredQueue holds the payloads that precede the next message on a peer's control lane.
type deferredQueue struct {
	payloads [][]byte
	deadline time.Duration
}

// SendDeferred is Send, except that while slots are in flight, message waits up to MaxDeferral for
// the next Send to the same peer. The order of the control lane is preserved.
func (t *Table) SendDeferred(to schema.MemberID, message peermsg.Message) {
	if recipient := t.Find(to); recipient != nil {
		t.deferPayload(recipient, peermsg.Messages.Marshal(message))
	}
}

// BroadcastDeferred is SendDeferred for all peers.
func (t *Table) BroadcastDeferred(message peermsg.Message) {
	payload := peermsg.Messages.Marshal(message)
	for _, recipient := range t.list {
		t.deferPayload(recipient, payload)
	}
}

func (t *Table) deferPayload(recipient *Peer, payload []byte) {
	queue := &recipient.deferred
	queue.payloads = append(queue.payloads, payload)
	switch {
	case !t.HasSlotsInFlight():
		t.flushDeferred(recipient)
	case len(queue.payloads) == 1:
		queue.deadline = t.Scheduler.Now() + MaxDeferral
		t.scheduleFlush(MaxDeferral)
	}
}

// scheduleFlush starts the one timer that serves all peers, unless it runs.
func (t *Table) scheduleFlush(delay time.Duration) {
	if !t.isFlushScheduled {
		t.isFlushScheduled = true
		t.Scheduler.After(delay, t.flushOverdue)
	}
}

func (t *Table) flushOverdue() {
	t.isFlushScheduled = false
	nextDelay, isWaiting := MaxDeferral, false
	for _, recipient := range t.list {
		if delay := recipient.deferred.deadline - t.Scheduler.Now(); delay <= 0 {
			t.flushDeferred(recipient)
		} else if len(recipient.deferred.payloads) > 0 {
			nextDelay, isWaiting = min(nextDelay, delay), true
		}
	}
	if isWaiting {
		t.scheduleFlush(nextDelay)
	}
}

func (t *Table) flushDeferred(recipient *Peer) {
	payloads := recipient.deferred.payloads
	recipient.deferred.payloads = nil
	for _, payload := range payloads {
		t.sendPayload(transport.LaneControl, recipient.ID, payload)
	}
}
