package publication

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// A Waiter is a call for a publication that its server expects soon.
type Waiter struct {
	protocol.RevocationListQuery
	Deadline time.Duration
	// Reply gets the latest publication, or nil at Deadline.
	Reply func(*Signed)
}

// Waiters needs no limit of its own: a connection's rate of queries bounds its calls before a Deadline.
type Waiters []Waiter

// Answer ends the calls for which latest is current, and those whose Deadline has passed.
func (w *Waiters) Answer(now time.Duration, latest *Signed, isCurrent func(*Waiter) bool) {
	waiters := *w
	*w = nil // A Reply may add one.
	waiters = slices.DeleteFunc(waiters, func(waiter Waiter) bool {
		switch {
		case isCurrent(&waiter):
			waiter.Reply(latest)
		case now >= waiter.Deadline:
			waiter.Reply(nil)
		default:
			return false
		}
		return true
	})
	*w = append(*w, waiters...)
}
