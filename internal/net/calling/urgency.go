package calling

import "time"

// lateRequestTimeout is how long a redundant call may be the host's oldest before the host's copies are Late.
// A correct replica takes turns among hosts, and a turn in a burst from 40,000 takes about 7 s.
const lateRequestTimeout = minTimeout + 2*stallTimeout

// An Urgency selects the load from which a replica declines an optional attempt. So a decline says nothing
// about an attempt with a higher Urgency. See journal/bugs/names/liar-holds-hosts-under-load.md.
type Urgency uint8

const (
	// Ordinary attempts are declined by any loaded replica.
	Ordinary Urgency = iota
	// Late attempts have waited for longer than a moderate load explains.
	Late
	// Overdue attempts ignore all earlier declines, so Call.GetUrgency must limit their rate.
	Overdue
)

func (c *Call[K]) getUrgency(r *replicaState[K]) Urgency {
	switch {
	case c.GetUrgency != nil:
		return c.GetUrgency(r.Key, c.caller.getNow() < r.declineEnd)
	case c.IsRedundant && c.caller.getNow() >= c.caller.requestsLateAt:
		return Late
	default:
		return Ordinary
	}
}

// restartRequestTimeoutIfOldest is called when call has entered redundantCalls, and before it leaves.
func (c *Caller[K]) restartRequestTimeoutIfOldest(call *Call[K]) {
	if c.redundantCalls.Front() == call.element {
		c.requestsLateAt = c.getNow() + lateRequestTimeout
	}
}

// hasDeclined reports whether r's last ErrDialDeclined still applies to call. It said that r hears the primary, so it
// lapses early after a long silence of the primary, while requests are Late, or if asking again needs no dial.
func (c *Caller[K]) hasDeclined(r *replicaState[K], call *Call[K]) bool {
	if c.getNow() >= r.declineEnd {
		return false
	}
	if urgency := call.getUrgency(r); urgency == Overdue || urgency > r.hedgeUrgency {
		return false
	}
	if call.isUrgent() { // Its Urgency rises with time, and without a pending attempt it has no hedge timer.
		c.scheduleDispatch(c.getNow() + minTimeout)
	}
	return !c.awaitTime(c.getDeclineEnd(r, call))
}

func (c *Caller[K]) getDeclineEnd(r *replicaState[K], call *Call[K]) time.Duration {
	end, isExempt := r.declineEnd, call.isUrgent() && !r.isSaturated
	if call.IsRedundant {
		end = min(end, max(c.requestsLateAt, r.declinedAt+stallTimeout))
	}
	switch primary := c.getPrimary(); {
	case c.isConnected(r):
		return r.declinedAt + dialCost
	case isExempt && !primary.isSilent: // It has refused.
		return r.declinedAt
	case isExempt:
		return min(end, primary.silentSince+maxRetryDelay)
	case primary.isSilent:
		return min(end, max(primary.silentSince, r.declinedAt)+stallTimeout)
	default:
		return end
	}
}
