package calling

import "time"

// failingRelayDelay lets relays that have recovered deliver a result before the replicas, which are one hop nearer.
const failingRelayDelay = 750 * time.Millisecond

// RelayHealth is a host's one record of how its relays do against the replicas. Calls and syncs always go to the relays.
// The record only shortens the delay after which they go to the replicas too. The zero value stands for working relays.
type RelayHealth struct {
	// isFailing is set from a call that the relays have not served until their next result. That call has started at failedCallStart.
	isFailing       bool
	failedCallStart time.Duration
	// answeredAt is the time of the last message from any relay.
	answeredAt time.Duration
}

// RecordAnswer records that a relay has sent a message, which may be invalid or late.
func (h *RelayHealth) RecordAnswer(now time.Duration) { h.answeredAt = now }

// RecordResult records that a relay has completed a call.
func (h *RelayHealth) RecordResult() { h.isFailing = false }

// RecordFailure records that the replicas have served a call that started at startedAt, or that no relay can take it.
func (h *RelayHealth) RecordFailure(startedAt time.Duration) {
	if !h.isFailing || h.answeredAt > h.failedCallStart {
		h.failedCallStart = startedAt
	}
	h.isFailing = true
}

// HasAnswerSince reports whether any relay has sent a message after start.
func (h *RelayHealth) HasAnswerSince(start time.Duration) bool { return h.answeredAt > max(start, 0) }

// LimitDelay returns how long a call waits for the relays alone, given the delay for working ones.
func (h *RelayHealth) LimitDelay(delay time.Duration) time.Duration {
	switch {
	case !h.isFailing:
		return delay
	case h.answeredAt <= h.failedCallStart:
		return 0
	default:
		return min(delay, failingRelayDelay)
	}
}
