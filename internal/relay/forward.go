package relay

import (
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/stall"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxBacklogBytes bounds the unanswered requests, each of which counts as requestOverhead bytes more. One
	// account's half of it holds about 150,000.
	maxBacklogBytes, requestOverhead = 256 << 20, 512
	// maxLightLoad is the number of unanswered requests from which a relay declines hedges.
	maxLightLoad = 256
	// Up to maxStalledLoad further ones do not count if a stall of the replicas explains them, until stallDrainTime after its end.
	// The sum is below the window's capacity, so a relay with a backlog always declines.
	maxStalledLoad, stallDrainTime = 3 * maxLightLoad, 500 * time.Millisecond
	// It also declines them if a request has taken the replicas maxLightLatency, and none less, in the last latencyPeriod.
	maxLightLatency, latencyPeriod = time.Second, 2 * time.Second
	// At a light load, a forwarded request continues for cancellationDelay after its host has cancelled it. Otherwise the
	// results of the host's other relay would keep this one from noticing an entry replica that discards requests.
	cancellationDelay = 2 * time.Second
	// A cancelled removal or control request is still forwarded, for up to removalTimeout.
	removalTimeout = 30 * time.Second
)

// A forwarder submits the requests of hosts as a busy host does its own. It checks no request, since a replica
// charges each refusal to the host that the relay names.
type forwarder struct {
	host     *host.Host
	verifier replyVerifier
	window   *fairWindow[*forwardedRequest]
	capacity calling.Capacity
	backlog  fairshare.Budget[string]
	stats    ForwardingStats
	// These are latencyPeriod after the last commit that took less than maxLightLatency, and the last that took more.
	fastUntil, slowUntil time.Duration
	// The last commit has taken latency at the replicas, after queueingDelay here.
	latency, queueingDelay time.Duration
	// progressAt is the time of the last commit, or of the last request that found none pending.
	progressAt time.Duration
	stall      stall.Allowance
}

// ForwardingStats describes the requests of hosts.
type ForwardingStats struct {
	// Queued requests await their turn, and those InFlight a replica's answer.
	Queued, InFlight int
	// These count requests by how they have ended. A Declined one was a hedge, or exceeded its account's share.
	Committed, Rejected, Cancelled, Declined uint64
	// Latency is the time from the arrival to the reply of the Committed ones.
	Latency histogram.Histogram
	// QueueTime is the part of its sum before their turns.
	QueueTime time.Duration
}

// A forwardedRequest is one host's call, from its arrival until its reply or its cancellation.
type forwardedRequest struct {
	call        *call
	message     protocol.RelayedSubmit
	account     string
	arrivedAt   time.Duration
	job         *job[*forwardedRequest]
	scope       *sched.Scope
	isCancelled bool
}

func newForwarder(h *host.Host) *forwarder {
	f := &forwarder{host: h, verifier: replyVerifier{scheduler: h.Scheduler}}
	f.window = newFairWindow(h.Scheduler, submit.MaxRequestsInFlight, f.submitRequest)
	return f
}

func (f *forwarder) getStats() ForwardingStats {
	stats := f.stats
	stats.Queued, stats.InFlight = f.window.queuedCount, f.window.runningCount
	return stats
}

// isLoaded ignores the backlog of a few other hosts, so that those cannot take the second path from the rest. Hosts whose
// other relay is faulty need that path during a stall of the replicas too.
func (f *forwarder) isLoaded(r *forwardedRequest) bool {
	now := f.host.Now()
	f.stall.Update(now, now-f.progressAt, stallDrainTime, f.capacity.GetRate())
	return f.window.getLoad(r.account) >= maxLightLoad+min(f.stall.GetCount(), maxStalledLoad) || now < f.slowUntil && now >= f.fastUntil
}

// declineHedge names how long the backlog delays a host's first result, and when it ends. A host asks again then, and sends a
// second required copy of a request that has waited much longer at its other relay.
func (f *forwarder) declineHedge() *schema.Refusal {
	if f.window.queuedCount == 0 {
		return protocol.DeclineHedge(maxLightLatency, maxLightLatency)
	}
	drainTime := max(f.latency, maxLightLatency) * time.Duration(1+f.window.queuedCount/f.window.capacity)
	return protocol.DeclineHedge(max(drainTime, f.queueingDelay), max(drainTime/3*2, maxLightLatency)) // A host adds up to half.
}

func (f *forwarder) observeCommit(arrivedAt, sentAt time.Duration) {
	f.latency, f.queueingDelay = f.host.Now()-sentAt, sentAt-arrivedAt
	f.progressAt = f.host.Now()
	f.capacity.AddResult(f.progressAt)
	f.window.capacity = f.capacity.GetLimit(submit.MaxRequestsInFlight)
	if now := f.host.Now(); now-sentAt < maxLightLatency {
		f.fastUntil = now + latencyPeriod
	} else {
		f.slowUntil = now + latencyPeriod
	}
}

func (r *forwardedRequest) getCharge() int { return len(r.message.Request) + requestOverhead }

// hasPriority reports whether r is a removal or a control request.
func (r *forwardedRequest) hasPriority() bool {
	request, err := schema.ParseRequest(r.message.Request)
	return err == nil && request.Operation.Priority() != schema.PriorityService
}

// outlastsCancellation holds for a request with priority, except for an OpenIncarnation. Its host has stopped or sends a new one,
// which would lose its priority behind this one.
func (r *forwardedRequest) outlastsCancellation() bool {
	request, err := schema.ParseRequest(r.message.Request)
	if err != nil {
		return false
	}
	_, isOpening := request.Operation.(*schema.OpenIncarnation)
	return !isOpening && request.Operation.Priority() != schema.PriorityService
}

// acceptRequest needs no enrolment, since a host enrols through it.
func (f *forwarder) acceptRequest(c *call, message *protocol.RelayedSubmit) {
	session := c.session
	r := &forwardedRequest{
		call: c, account: c.GetAccount(), arrivedAt: f.host.Now(),
		message: protocol.RelayedSubmit{Host: c.Key, Nonce: message.Nonce, Request: message.Request},
	}
	if f.window.sharedLoad == 0 {
		f.progressAt = r.arrivedAt
	}
	switch {
	case session.requests[c.CallID] != nil:
		c.Refuse(schema.Refuse(schema.Malformed, "call %d is still pending", c.CallID))
	case message.IsHedge && f.isLoaded(r):
		f.stats.Declined++
		c.Refuse(f.declineHedge())
	case !f.backlog.Reserve(r.account, r.getCharge(), maxBacklogBytes):
		f.stats.Declined++
		c.Refuse(protocol.RefuseFor(time.Second, schema.Overloaded, "the relay has a backlog of %d requests, and the host's share is full", f.window.queuedCount))
	default:
		if session.requests == nil {
			session.requests = map[uint64]*forwardedRequest{}
		}
		addJob := f.window.addJob
		// An OpenIncarnation expires before its turn in a whole fleet's backlog. Only an idle account's request is parsed.
		if f.window.queuedCount > 0 && f.window.accounts[r.account] == nil && r.hasPriority() {
			addJob = f.window.addUrgentJob
		}
		session.requests[c.CallID], r.scope, r.job = r, f.host.Lifetime.NewChild(), addJob(r.account, r)
		c.Reply(&protocol.Accepted{})
	}
}

// cancelRequest takes a request that its host no longer awaits, or nil.
func (f *forwarder) cancelRequest(r *forwardedRequest) {
	if r == nil {
		return
	}
	f.stats.Cancelled++
	r.isCancelled = true
	r.call.session.forgetRequest(r.call.CallID)
	switch {
	case r.outlastsCancellation():
		r.scope.After(removalTimeout, func() { f.abortRequest(r) })
	case r.job.isQueued() || f.isLoaded(r):
		f.abortRequest(r)
	default:
		r.scope.After(cancellationDelay, r.scope.Close)
	}
}

func (f *forwarder) abortRequest(r *forwardedRequest) {
	if r.job.isQueued() {
		f.releaseRequest(r)
	} else {
		r.scope.Close()
	}
}

func (f *forwarder) releaseRequest(r *forwardedRequest) {
	r.scope.Close()
	f.window.removeJob(r.job)
	f.backlog.Release(r.account, r.getCharge())
}

// finishRequest sends reply unless r is cancelled, and then increments counter.
func (f *forwarder) finishRequest(r *forwardedRequest, reply protocol.Message, counter *uint64) {
	f.releaseRequest(r)
	if !r.isCancelled {
		*counter++
		r.call.session.forgetRequest(r.call.CallID)
		r.call.Reply(reply)
	}
}

func (f *forwarder) submitRequest(started *job[*forwardedRequest]) {
	r, store, sentEpoch, sentAt := started.value, f.host.Trust, f.host.Trust.GetChain().Epoch(), f.host.Now()
	verifyReply := func(reply *protocol.Committed, done func(*protocol.Committed, error)) {
		var err error
		f.verifier.addCheck(r.account, func() { err = submit.VerifyForwarded(store, sentEpoch, r.message.Request, reply) }, func() { done(reply, err) })
	}
	peers.CallWithAccept(f.host.Peers, r.scope, peers.Options{IsRedundant: true, IsProxied: true}, &r.message, verifyReply, func(reply *protocol.Committed, err error) {
		if r.scope.Err() == nil {
			r.job.recordOutcome(err == nil)
		}
		switch rejection := f.host.Peers.GetRejection(err); {
		case err == nil:
			f.observeCommit(r.arrivedAt, sentAt)
			if store.ObserveHead(&reply.Receipt.Head); !r.isCancelled {
				f.stats.Latency.Observe(f.host.Now() - r.arrivedAt)
				f.stats.QueueTime += sentAt - r.arrivedAt
			}
			f.finishRequest(r, reply, &f.stats.Committed)
		case rejection != nil:
			f.finishRequest(r, rejection, &f.stats.Rejected)
		default: // The host has cancelled it, or the relay stops and closes its connections.
			f.releaseRequest(r)
		}
	})
}
