package peers

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// Options vary a call. The zero value asks the primary replica, and others after a timeout.
type Options struct {
	Route Route
	// WaitsAtRelays counts any refusal from the verification of a relay's reply as temporary. It is for a reply that
	// correct relays cannot supply during an outage.
	WaitsAtRelays bool
	// IsRedundant sends a request to f+1 replicas, or two relays, at once.
	IsRedundant bool
	// SkipsConfirmation reports a rejection, as unconfirmed, without waiting for the other replicas that have the request.
	SkipsConfirmation bool
	// HedgesEarly dials all replicas once f+1 of them send nothing.
	HedgesEarly bool
	// IsProxied, FirstRank and MinTimeout are those of calling.Call.
	IsProxied  bool
	FirstRank  int
	MinTimeout time.Duration
	// IsDropped, unless nil, is called after each admin recovery. If it holds, the call fails with trust.ErrBranchDropped.
	IsDropped func() bool
	// OnSent, unless nil, precedes the end of a call whose message any replica may have received.
	OnSent func()
	// OnAttempt, unless nil, gets the peer of each attempt.
	OnAttempt func(*Peer)
	// Download, unless nil, obtains the reply that a protocol.LongRevocationList stands for. The attempts of a call
	// download concurrently, each until its scope is cancelled.
	Download func(scope *sched.Scope, server trust.Peer, long *protocol.LongRevocationList, done func(protocol.Message, error))
}

// Call obtains one valid reply of type R from any replica. Verify runs off the loop, for one reply at a time and never
// after done. A *schema.Refusal from it counts as the replica's refusal, and any other error as its lie.
// The error of the call is a *RejectedError or an *UnavailableError.
func Call[R protocol.Message, T any](s *Set, scope *sched.Scope, options Options, message protocol.Message, verify func(R) (T, error), done func(T, error)) {
	class := sched.Urgent
	if options.IsRedundant { // Only requests come in thousands.
		class = sched.Bulk
	}
	CallWithAccept(s, scope, options, message, func(reply R, done func(T, error)) {
		env.Compute(s.env, class, func() (T, error) { return verify(reply) }, done)
	}, done)
}

// CallWithAccept is Call with a verification that is an operation on the loop.
func CallWithAccept[R protocol.Message, T any](s *Set, scope *sched.Scope, options Options, message protocol.Message, accept func(R, func(T, error)), done func(T, error)) {
	var result T
	c := &call{set: s, options: options, message: message, scope: scope.NewChild(), startedAt: s.env.Now()}
	c.done = env.ThenRun(done, func() { done(result, nil) })
	c.accept = func(message protocol.Message, done func(error)) {
		reply, err := trust.CastReply[R](message)
		if err != nil {
			done(err)
			return
		}
		accept(reply, func(accepted T, err error) {
			result = accepted
			done(err)
		})
	}
	c.start()
}

type callState uint8

const (
	// attempting lasts while the calling policy starts attempts.
	attempting callState = iota
	// confirming follows a rejection. See rejection.go.
	confirming
	ended
)

// A call verifies the replies to the attempts that package calling chooses.
type call struct {
	set     *Set
	options Options
	message protocol.Message
	accept  func(protocol.Message, func(error))
	done    func(error)
	// scope is cancelled at the end of the call, or to end it.
	scope     *sched.Scope
	startedAt time.Duration

	// policy is a separate allocation, since its timers outlive the call and must not retain the reply. It is nil
	// until the replicas are called.
	policy *calling.Call[*Peer]
	// relayed is nil unless the relays are called.
	relayed     *relayedCall
	state       callState
	isVerifying bool
	// exchanges holds those whose end has not been handled.
	exchanges []*exchange
	asked     []*Peer
	wasSent   bool
	// failures are those of the replicas at the cancellation.
	failures []calling.Failure[*Peer]
	// rejection is set in the state confirming. The replicas of unrefused may have forwarded the request.
	rejection *RejectedError
	unrefused []*Peer
	// signedRefusals holds the verified refusals of a relay's protocol.RelayedSubmit.
	signedRefusals []*protocol.SignedRefusal
}

func (c *call) start() {
	switch {
	case (c.options.Route == ViaRelays || c.options.Route == RelaysOnly) && c.set.HasRelays():
		c.callRelays()
	case c.options.Route == RelaysOnly:
		c.scope.Cancel(errNoRelays)
	default:
		c.callReplicas()
	}
	if c.scope.Err() != nil { // No attempt may start before the callback of OnCancel.
		c.handleCancellation()
		return
	}
	c.scope.OnCancel(c.handleCancellation)
	if c.options.IsDropped != nil {
		c.scope.OnCancel(c.set.config.Trust.Losses.Subscribe(func(trust.Loss) {
			if c.state == attempting && c.options.IsDropped() {
				c.scope.Cancel(trust.ErrBranchDropped)
			}
		}))
	}
}

func (c *call) callReplicas() {
	c.policy = &calling.Call[*Peer]{
		Send: c.sendAttempt, IsRedundant: c.options.IsRedundant, IsProxied: c.options.IsProxied, FirstRank: c.options.FirstRank, MinTimeout: c.options.MinTimeout,
		Reject: func(refusals []calling.Failure[*Peer]) { c.startConfirmation(c.newRejectedError(refusals)) },
	}
	if c.options.HedgesEarly {
		c.policy.IsLinkIdle = (*Peer).isLinkIdle
	}
	c.set.getCaller().Start(c.policy)
	if c.options.IsRedundant && c.relayed == nil {
		c.set.ScheduleQuorumProbe(c.scope, func(p *Peer) bool { return slices.Contains(c.asked, p) })
	}
}

func (c *call) sendAttempt(attempt *calling.Attempt[*Peer]) (cancel func()) {
	if c.options.Route != Direct && !attempt.Replica.isRelay && c.set.HasRelays() {
		return c.sendWithGrant(attempt)
	}
	return c.startExchange(attempt.Replica.Connect(), attempt)
}

func (c *call) startExchange(connection *Connection, attempt *calling.Attempt[*Peer]) (cancel func()) {
	started := connection.startExchange(c.getAttemptMessage(attempt), attempt, c.advance)
	started.download = c.options.Download
	c.exchanges = append(c.exchanges, started)
	if c.options.OnAttempt != nil {
		c.options.OnAttempt(attempt.Replica)
	}
	if !slices.Contains(c.asked, attempt.Replica) {
		c.asked = append(c.asked, attempt.Replica)
	}
	if !started.isSubmit && !started.isHedge {
		return started.cancel
	}
	// A request that was sent stays pending until the call ends, since the confirmation of a rejection needs its reply.
	return started.cancelIfUnsent
}

// getAttemptMessage returns the form of the call's message that the peer of attempt expects.
func (c *call) getAttemptMessage(attempt *calling.Attempt[*Peer]) protocol.Message {
	message := c.message
	if attempt.Replica.isRelay && c.relayed.submit != nil {
		message = c.relayed.submit
	}
	if !attempt.IsOptional {
		return message
	}
	switch request := message.(type) {
	case *protocol.Submit:
		return (*protocol.Hedge)(request)
	case *protocol.RelayedSubmit:
		hedge := *request
		hedge.IsHedge = true
		return &hedge
	default:
		return message
	}
}

// cancelPolicies lets no further attempt start, and returns what each relay and replica did last.
func (c *call) cancelPolicies() (failures []calling.Failure[*Peer]) {
	if c.relayed != nil {
		c.moveToQueue(nil)
		failures = c.relayed.policy.Cancel()
	}
	if c.policy != nil {
		failures = append(failures, c.policy.Cancel()...)
	}
	return failures
}

// handleCancellation withdraws the attempts. A verification that is running may still end the call with its result.
func (c *call) handleCancellation() {
	if c.state == attempting {
		c.failures = c.cancelPolicies()
	}
	c.cancelExchanges()
	c.advance()
}

func (c *call) cancelExchanges() {
	for _, e := range c.exchanges {
		e.cancel()
		c.wasSent = c.wasSent || e.wasSent
	}
}

// advance handles the next exchange that has ended, or ends the call if it has nothing left to wait for.
func (c *call) advance() {
	if c.state == ended || c.isVerifying {
		return
	}
	switch index, cause := slices.IndexFunc(c.exchanges, func(e *exchange) bool { return e.hasEnded }), c.scope.Err(); {
	case c.state == attempting && errors.Is(cause, trust.ErrBranchDropped): // Its failures precede the recovery.
		c.endCall(c.set.NewUnavailableError(cause))
	case c.state == attempting && cause != nil:
		c.endCall(c.set.describeFailures(cause, c.failures, c.startedAt))
	case index >= 0:
		e := c.exchanges[index]
		c.exchanges = slices.Delete(c.exchanges, index, index+1)
		c.verifyReply(e)
	case c.state == confirming && len(c.exchanges) == 0:
		c.endCall(c.getConfirmedError())
	}
}

func (c *call) verifyReply(e *exchange) {
	c.isVerifying, c.wasSent = true, c.wasSent || e.wasSent
	forwarded, isForwarded := c.message.(*protocol.RelayedSubmit)
	switch rejection, isRejection := e.reply.(*protocol.Rejection); {
	case isRejection && e.connection.IsRelay() && c.relayed.submit != nil:
		c.verifyRejection(e, rejection)
	case isForwarded && isPermanentRefusal(e):
		c.verifySignedRefusal(e, forwarded)
	case e.err != nil:
		c.finishAttempt(e, e.err, e.mayBeForwarded())
	default:
		c.accept(e.reply, func(err error) { c.finishAttempt(e, calling.ClassifyVerification(err), true) })
	}
}

// finishAttempt ends the verification of e with err. If mayBeForwarded is set, its request may still commit.
func (c *call) finishAttempt(e *exchange, err error, mayBeForwarded bool) {
	if mayBeForwarded {
		c.unrefused = append(c.unrefused, e.attempt.Replica)
	}
	if refusal := GetRefusal(err); refusal != nil && e.err == nil && e.connection.IsRelay() && c.options.WaitsAtRelays {
		err = protocol.RefuseFor(time.Second, schema.Unavailable, "%s", refusal.Reason)
	}
	e.attempt.Finish(e.connection.getCurrentMemberID(), err)
	if c.relayed != nil && c.options.Route == ViaRelays {
		c.observeAttempt(e.attempt.Replica, err)
	}
	if c.isVerifying = false; err == nil {
		c.endCall(nil)
	} else {
		c.advance()
	}
}

func (c *call) endCall(err error) {
	if c.relayed != nil { // A result ends only the policy of its own tier.
		c.cancelPolicies()
	}
	c.state = ended
	c.cancelExchanges()
	c.scope.Close()
	if c.wasSent && c.options.OnSent != nil {
		c.options.OnSent()
	}
	c.done(err)
}
