package names

import "time"

// hedgeMargin is what a hedge may take beyond the latency of the last sync. Hedges that have no more time are minHedgeSpacing apart.
const hedgeMargin, minHedgeSpacing = 100 * time.Millisecond, 20 * time.Millisecond

// scheduleHedges sets the times of the hedges of call, which are interval apart. If the server is loaded, a slow reply is
// usual, and the hedges wait for it as far as the last can still start by lastStart.
func (r *Resolver) scheduleHedges(call *syncCall, interval, lastStart time.Duration) {
	laterCount := max(call.maxAttempts-2, 1)
	call.firstHedgeDelay = max(min(max(interval, r.lastLatency*3/2, r.statedQueueDelay), lastStart-time.Duration(laterCount)*minHedgeSpacing), minHedgeInterval)
	call.hedgeInterval = max(min(interval, (lastStart-call.firstHedgeDelay)/time.Duration(laterCount)), minHedgeSpacing)
}

// entryTransferTime is what a relay allows a replica for each log entry whose changes a reply holds.
const entryTransferTime = 50 * time.Microsecond

// boundRelayHedgeInterval returns the longest hedge interval of a relay's mirror after a sync from base to next. It follows the
// growth of the log, since a liar chooses the latency, and would lengthen every round of the relay by it.
func boundRelayHedgeInterval(base, next *view) time.Duration {
	if base.head == nil || next.fill != nil {
		return MaxStaleness
	}
	return minHedgeInterval + entryTransferTime*time.Duration(next.head.Size-base.head.Size)
}
