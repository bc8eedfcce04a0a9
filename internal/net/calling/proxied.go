package calling

import "github.com/lomafreight/septet/schema"

// A call that names a later state than a replica has gets a temporary refusal there. The author of a proxied call can earn
// one from every replica at will, so such a refusal counts against a replica only once another has served the call.

// An inconclusiveRefusal is a temporary one that the content of a proxied call may have caused.
type inconclusiveRefusal[K comparable] struct {
	replica *replicaState[K]
	err     error
}

// isInconclusive is false for the signals of load and of an outage, which precede the acknowledgement of a redundant call.
func (a *Attempt[K]) isInconclusive(err error) bool {
	refusal := getRefusal(err)
	return a.call.IsProxied && refusal != nil && refusal.Code.Temporary() && (a.isAcknowledged || !a.call.IsRedundant && refusal.Code == schema.Unavailable)
}

// recordInconclusiveRefusal delays only the attempt's own call. After f+1 such refusals it pauses outside the Caller's queues.
func (a *Attempt[K]) recordInconclusiveRefusal(member schema.MemberID, err error) {
	c, caller := a.call, a.call.caller
	c.recordFailure(a, member, err)
	failure := c.findFailure(a.replica)
	if failure.retryAt = caller.getNow() + minTimeout; !c.needsRequiredAttempt() { // Only a call outside the queues may wait longer.
		failure.retryAt = caller.getNow() + caller.drawDoubledDelay(minTimeout, failure.count)
	}
	c.inconclusive = append(c.inconclusive[max(0, len(c.inconclusive)-caller.maxFaulty):], inconclusiveRefusal[K]{a.replica, err})
	if len(c.inconclusive) > caller.maxFaulty && c.needsRequiredAttempt() {
		c.inconclusive, c.isPaused = nil, true
		caller.config.Scheduler.After(caller.drawDelay(maxRetryDelay/2), c.resumeCall)
	}
	c.requeueIfNeeded()
}

// resumeCall ends the call's waits at each replica, since a call that no replica is eligible for would block the queue.
func (c *Call[K]) resumeCall() {
	for _, failure := range c.failures {
		failure.retryAt = 0
	}
	c.isPaused = false
	c.requeueIfNeeded()
	c.caller.scheduleDispatch(c.caller.getNow())
}

// chargeInconclusiveRefusals follows the result of server.
func (c *Call[K]) chargeInconclusiveRefusals(server *replicaState[K]) {
	for _, refusal := range c.inconclusive {
		if refusal.replica != server {
			c.caller.recordFailure(refusal.replica, refusal.err, false, c.IsRedundant)
		}
	}
}
