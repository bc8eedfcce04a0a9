package names

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// After replyTimeout without a valid reply, the lookups that need it are refused. A repeat would only
	// join the same queues, so the sync goes on until exchangeTimeout, unless a replica has failed it.
	replyTimeout    = 3 * time.Second
	exchangeTimeout = 3 * replyTimeout
	// minHedgeInterval is the time between the attempts of a sync for which a lookup waits.
	minHedgeInterval = 200 * time.Millisecond
	// Syncs start at least minSyncInterval apart, plus missInterval for each name added. That
	// limits a flood of misses to 10,000 a second, in full batches.
	minSyncInterval = 4 * time.Millisecond
	missInterval    = 100 * time.Microsecond
)

// An exchange is one sync. Package calling sends it to one server after another until a reply verifies.
type exchange struct {
	*transition
	// deadline is the time by which the resolver needs the reply.
	deadline time.Duration
	// epoch was the latest known at the start.
	epoch                            uint64
	cancels                          []func()
	hasTriedRelays, hasTriedReplicas bool
	relayFailures
	// attempts holds those at replicas, in order.
	attempts    []*attempt
	hasTimedOut bool
	// cause is a replica's last refusal, or else its last other failure.
	cause error
}

// scheduleExchange sets the timer for the next sync, if the resolver needs one.
func (r *Resolver) scheduleExchange() {
	if r.exchange != nil || r.closed || r.owner != nil && len(r.waiters) == 0 {
		return
	}
	current := r.view.Load()
	if !r.config.Continuous && !r.config.Mirror && r.isIdle(current) {
		r.setRefreshError(nil) // no sync will clear it
		return
	}
	startAt := max(r.refreshAt, r.nextSyncAt)
	if startAt > r.nextSyncAt && (current.needsPage() || len(r.listMisses(current, 1)) > 0) {
		startAt = r.nextSyncAt
	}
	if r.timerSet && r.timerAt <= startAt {
		return
	}
	r.timerSet, r.timerAt = true, startAt
	r.config.Scheduler.After(startAt-r.config.Scheduler.Now(), func() {
		if r.timerSet && r.timerAt == startAt && !r.closed {
			r.timerSet = false
			r.startExchange()
		}
	})
}

func (r *Resolver) startExchange() {
	base, now := r.view.Load().getSyncBase(), r.config.Scheduler.Now()
	t := transition{base: base, startedAt: now, mirror: r.config.Mirror, isForRelay: r.downstream != nil}
	if r.owner != nil {
		t.mayBeDropped = r.config.MayBeDropped
	} else if r.mayCreateNonce(base, now) && (now >= r.refreshAt || t.isForRelay) { // a timer may fire early, and a relay's every sync is a round
		t.nonce, t.preimage = r.createNonce()
		r.nonceCreatedAt, r.isRefreshRequested = now, false
	}
	t.added = r.listMisses(base, r.additionLimit.nameCount)
	if t.nonce != nil && base.getTTL(now) > 0 && base.refreshError == nil && !r.mustReduce {
		t.added = r.takeInheritedQueries(base, t.added)
	}
	e := &exchange{transition: r.planTransition(t), deadline: base.deadline, epoch: r.config.Cluster.Chain().Epoch()}
	if base.getTTL(now) == 0 {
		e.deadline = now + MaxStaleness - RefreshInterval
	}
	r.exchange, r.nextSyncAt = e, now+minSyncInterval+missInterval*time.Duration(len(e.added))
	if e.nonce == nil && base.getTTL(now) > 0 {
		// Freshness comes first, so a refresh does not wait long for misses.
		r.afterInExchange(max(r.refreshAt-now, RefreshInterval), func(e *exchange) {
			r.reduceAdditionLimit(e)
			r.finishExchange(nil)
		})
	}
	r.startAtPreferredTier(e)
}

// callReplicas reaches f+1 replicas in half of the time to the deadline.
func (r *Resolver) callReplicas(e *exchange) {
	if e.hasTriedReplicas {
		return
	}
	membership, timeLeft := r.config.Cluster.Chain().Latest(), e.deadline-r.config.Scheduler.Now()
	call := syncCall{
		maxAttempts: membership.MaxFaulty() + 1,
		reject:      func(refusal error) { r.handleRejection(e, refusal) },
		send: func(a *attempt) {
			e.attempts = append(e.attempts, a)
			r.sendRequest(e, a, a.server != r.sessionServer)
		},
	}
	interval := max(timeLeft/2/time.Duration(call.maxAttempts), minHedgeInterval)
	switch {
	case e.isForRelay && e.base.head != nil: // It must pass f replicas before its resolvers hedge.
		call.hedgeInterval = min(interval, max(min(2*r.lastLatency, r.maxRelayHedgeInterval), minHedgeInterval))
	case e.nonce == nil && e.base.fill == nil && e.pageLength < protocol.MinPageLength || e.base.head == nil && !e.mirror: // A lookup waits, and a hedge is small.
		call.hedgeInterval = minHedgeInterval
	case e.hasTriedRelays:
		call.hedgeInterval = interval
	default:
		r.scheduleHedges(&call, interval, timeLeft-r.lastLatency-hedgeMargin)
	}
	if r.hasStaleWaiter() || slices.ContainsFunc(r.watches, r.awaitsStaleRecord) {
		call.maxAttempts = len(membership.Members)
	} else if r.correctLatency > timeLeft {
		call.maxAttempts = 1
	}
	e.hasTriedReplicas, e.cancels = true, append(e.cancels, r.config.Cluster.startCall(call))
	r.afterInExchange(replyTimeout, r.handleTimeout)
}

// hasStaleWaiter reports whether a lookup or watch waits that any one member can answer, even without a quorum.
// Like a lookup, a watch waits only until a sync without a nonce has failed, so it cannot abort every slow sync.
func (r *Resolver) hasStaleWaiter() bool {
	return slices.ContainsFunc(r.waiters, waiter.allowsStale) ||
		slices.ContainsFunc(r.watches, func(w *watch) bool { return w.syncError == nil && !w.isInFallback && r.awaitsStaleRecord(w) })
}

func (r *Resolver) handleTimeout(e *exchange) {
	err := fmt.Errorf("no valid reply from the replicas within %v", replyTimeout)
	isOnlySlow := len(e.attempts) > 0 && !e.attempts[0].hasEnded && getRefusal(e.cause) == nil
	if !isOnlySlow || e.nonce == nil || r.hasStaleWaiter() {
		r.failExchange(e, err)
		return
	}
	r.afterInExchange(exchangeTimeout-replyTimeout, func(e *exchange) { r.failExchange(e, err) })
	r.refuseLookups(e, err)
}

// refuseLookups fails the lookups that need the reply to e, which goes on. The fallback serves the stale ones meanwhile.
func (r *Resolver) refuseLookups(e *exchange, summary error) {
	e.hasTimedOut = true
	r.setRefreshError(e.describeFailure(summary))
	r.answerWaiters(nil)
	if slices.ContainsFunc(r.waiters, waiter.allowsStale) {
		r.startFallback()
	}
	r.notifyWatches()
}

// afterInExchange runs action after delay, if the current exchange is still in progress. It does not
// retain the exchange, whose view may be large.
func (r *Resolver) afterInExchange(delay time.Duration, action func(*exchange)) {
	startedAt := r.exchange.startedAt
	r.config.Scheduler.After(delay, func() {
		if r.exchange != nil && r.exchange.startedAt == startedAt {
			action(r.exchange)
		}
	})
}

func (r *Resolver) sendRequest(e *exchange, a *attempt, withSelection bool) {
	t := e.transition
	// With a nonce of its own, the reply to a hedge is fresh for as long as any other.
	if now := r.config.Scheduler.Now(); t.nonce != nil && t.preimage == nil && !t.isForRelay && now > t.startedAt {
		t = new(*t)
		t.nonce, t.startedAt = new(r.generateHash()), now
	}
	request := t.request
	request.Nonce = t.nonce
	if a.startedAt = r.config.Scheduler.Now(); withSelection || t.isRestart {
		request.Held = &HeldSelection{t.held.Sample(), t.held.Selectors()}
	}
	a.sync(wire.Marshal(&request), func(payload []byte, err error) {
		if a.isAtRelay && err == nil {
			r.relayHealth.RecordAnswer(r.config.Scheduler.Now())
		}
		switch refusal := getRefusal(err); {
		case a.hasEnded:
		case refusal != nil && refusal.Code == schema.NotFound && !withSelection:
			r.sendRequest(e, a, true)
		case err != nil:
			r.failAttempt(e, a, err)
		default:
			r.handleReply(e, a, t, payload, true)
		}
	})
}

// handleReply verifies payload. If mayExtendChain is set, it first asks the sender for any epochs that it needs.
func (r *Resolver) handleReply(e *exchange, a *attempt, t *transition, payload []byte, mayExtendChain bool) {
	chain := r.config.Cluster.Chain()
	var verified *update
	var err error
	r.config.Scheduler.Go(sched.Urgent, func() { verified, err = t.verifyReply(chain, payload) }, func() {
		if errors.Is(err, errInvalidMirrorUpdate) && !r.closed { // Its verification may have outlasted the attempt.
			a.demote()
		}
		switch {
		case a.hasEnded:
		case errors.Is(err, verify.ErrUnknownEpoch) && mayExtendChain:
			r.awaitEpoch(e, a, t, payload)
		case errors.Is(err, errEarlierEpoch) && r.hasLostQuorum() && !a.isAtRelay:
			r.failAttempt(e, a, err)
		case err != nil && chain.Epoch() > e.epoch: // A correct reply may precede the new epoch.
			r.failAttempt(e, a, err)
		case err != nil:
			r.failAttempt(e, a, calling.ClassifyVerification(err))
		case r.config.Cluster.Chain() != chain: // An admin recovery may have dropped the head meanwhile.
			r.handleReply(e, a, t, payload, mayExtendChain)
		default:
			r.completeExchange(e, a, verified)
		}
	})
}

// awaitEpoch handles payload again, once its sender has had the chance to supply the epochs that it needs.
func (r *Resolver) awaitEpoch(e *exchange, a *attempt, t *transition, payload []byte) {
	a.waitingReply = payload
	a.extendChain(func(err error) {
		switch {
		case a.hasEnded:
		case err != nil:
			r.failAttempt(e, a, fmt.Errorf("extend the epoch chain: %w", err))
		default:
			r.handleReply(e, a, t, a.waitingReply, false)
		}
	})
}

func (r *Resolver) failAttempt(e *exchange, a *attempt, err error) {
	if a.member != nil && (getRefusal(err) != nil || getRefusal(e.cause) == nil) {
		e.cause = fmt.Errorf("%s: %w", a.member.Name, err)
	}
	if e.nonce == nil && !a.isAtRelay && mayBeBehind(err) {
		r.requireFallback()
	}
	a.end()
	a.finish(err)
	if a.isAtRelay {
		r.handleRelayFailure(e, err)
	}
}

func (r *Resolver) completeExchange(e *exchange, winner *attempt, verified *update) {
	now := r.config.Scheduler.Now()
	r.sessionServer, r.correctLatency = winner.server, e.boundCorrectLatency(r.config.Cluster.Chain().Latest().MaxFaulty(), now)
	winner.finish(nil)
	r.recordWinner(e, winner)
	r.lastLatency, r.maxRelayHedgeInterval = now-winner.startedAt, boundRelayHedgeInterval(e.base, verified.view)
	r.adaptAdditionLimit(e, verified.replyLength)
	if verified.view.fill != nil {
		r.continueFill(verified)
		return
	}
	r.mustReduce = e.isLinkTooSlow(verified, r.lastLatency)
	r.mustRestart, r.hasSyncFailed = r.mustRestart && e.nonce == nil, false
	if !e.mayLackBase() {
		r.wholeSelectionDeadline = 0
	}
	if e.pageLength > 0 { // It stays within the server's limit on bytes a second.
		r.nextSyncAt = max(r.nextSyncAt, e.startedAt+2*byteCost*time.Duration(verified.replyLength))
	}
	r.publishView(verified)
	if e.nonce != nil {
		r.inheritFallbackRecords()
		r.closeFallback()
		r.refreshAt, r.statedQueueDelay = verified.startedAt+verified.refreshInterval, verified.refreshInterval-RefreshInterval
		r.config.Scheduler.After(verified.view.deadline-now, r.notifyWatches)
	}
	if r.downstream != nil {
		r.downstream.completeRound(e.base.head, verified)
	}
	r.finishExchange(nil)
}

func (r *Resolver) failExchange(e *exchange, summary error) {
	err := e.describeFailure(summary)
	retryAt := max(e.startedAt+RefreshInterval, r.config.Scheduler.Now()+backoff.Draw(rand.New(r.random), minHedgeInterval/2, minHedgeInterval*3/2))
	r.refillStaleMirror(e)
	r.isHeadRelayed, r.correctLatency, r.hasSyncFailed = false, 0, true
	r.reduceAdditionLimit(e)
	if e.nonce == nil {
		r.nextSyncAt, r.isSuspended = retryAt, r.owner != nil && !r.isRequired
		r.failStaleWatches(err)
		r.finishExchange(err)
		return
	}
	// Until retryAt, syncs without a nonce serve the stale reads and the time left on the deadline.
	r.refreshAt = retryAt
	r.setRefreshError(err)
	if r.downstream != nil {
		r.downstream.failRound(err)
	}
	r.finishExchange(nil)
}

func (r *Resolver) finishExchange(syncError error) {
	r.exchange.cancelCalls()
	r.answerWaiters(syncError)
	r.notifyWatches()
	r.exchange = nil
	r.scheduleExchange()
}

// boundCorrectLatency returns how long f+1 attempts have been pending, one of which is at a correct replica.
func (e *exchange) boundCorrectLatency(maxFaulty int, now time.Duration) time.Duration {
	pending := slices.DeleteFunc(slices.Clone(e.attempts), func(a *attempt) bool { return a.hasEnded })
	if len(pending) <= maxFaulty {
		return 0
	}
	return now - pending[maxFaulty].startedAt
}

func (e *exchange) cancelCalls() {
	for _, cancel := range e.cancels {
		cancel()
	}
}

func (e *exchange) describeFailure(summary error) error {
	if e.cause == nil {
		return fmt.Errorf("%w: %w", ErrNotFresh, summary)
	}
	return fmt.Errorf("%w: %w; %w", ErrNotFresh, summary, e.cause)
}

func getRefusal(err error) *schema.Refusal {
	refusal, _ := errors.AsType[*schema.Refusal](err)
	return refusal
}
