package names

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// exchangeTimeout ends a sync that no member has answered. In an overloaded cluster a repeat
	// would only join the same queue, so the sync continues until overloadedExchangeTimeout.
	exchangeTimeout           = 3 * time.Second
	overloadedExchangeTimeout = 9 * time.Second
	// A failed sync is repeated after one to three times retryDelay, or a multiple under overload.
	retryDelay = 100 * time.Millisecond
	// Syncs start at least minSyncInterval apart, plus missInterval for each name added. That
	// limits a flood of misses to 10,000 a second, in full batches.
	minSyncInterval = 4 * time.Millisecond
	missInterval    = 100 * time.Microsecond
	// affinityTimeout is the mean time that a resolver stays with a member that is not its first choice.
	affinityTimeout = 5 * time.Minute
)

// A serverChoice is the member that answered the last sync, and whose session has the selection.
type serverChoice struct {
	member    schema.MemberID
	expiresAt time.Duration
	// latency is a moving average over the syncs with a nonce, and at least half of the last one.
	latency time.Duration
}

// An exchange is one sync, sent to one member after another until a reply verifies.
type exchange struct {
	// transition is what the first member is asked for, and reduced, once it is needed, what the others are.
	*transition
	reduced     *transition
	untried     []schema.MemberID
	firstMember schema.MemberID
	// attemptCount counts the members tried, and failures holds the errors of those that failed.
	attemptCount  int
	failures      []error
	lastAttemptAt time.Duration
	// rateLimited holds the members that have declined an attempt without being saturated.
	rateLimited []schema.MemberID
	// urgentAt is the time from which the deadline is at risk. It is 0 if there was none to keep.
	urgentAt time.Duration
	// isClassified is set once the exchange has updated the resolver's hedgeBackoff.
	isClassified bool
	relays       relayAttempts
}

// scheduleExchange sets the timer for the next sync, if the resolver needs one.
func (r *Resolver) scheduleExchange() {
	if r.exchange != nil || r.closed {
		return
	}
	current := r.view.Load()
	if !r.config.Continuous && !r.config.Mirror && len(current.subscribed)+len(r.waiters)+len(r.watches) == 0 {
		r.setRefreshError(nil) // no sync will clear it
		return
	}
	startAt := max(r.refreshAt, r.nextSyncAt)
	if startAt > r.nextSyncAt && len(r.listMisses(current, 1)) > 0 {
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
	if now >= r.refreshAt || t.isForRelay { // a timer may fire early, and a relay's every sync is a round
		nonce := r.generateHash()
		if r.downstream != nil {
			nonce = r.downstream.startRound(nonce)
		}
		t.nonce = &nonce
	}
	t.added = r.listMisses(base, r.countMaxAdditions(base))
	e := &exchange{transition: r.planTransition(t, r.timeoutCount > 0 && t.nonce != nil)}
	if ttl := base.getTTL(now); ttl > 0 {
		e.urgentAt = now + ttl/3
	}
	r.exchange, r.nextSyncAt = e, now+minSyncInterval+missInterval*time.Duration(len(e.added))
	if r.shouldTryRelays(e) {
		r.startRelayAttempts(e)
	} else {
		r.startMemberAttempts(e)
	}
}

func (r *Resolver) startMemberAttempts(e *exchange) {
	now := r.config.Scheduler.Now()
	e.untried = slices.Clone(r.config.Cluster.RankMembers())
	if index := slices.Index(e.untried, r.server.member); index > 0 {
		if now < r.server.expiresAt || now < r.backoff.endsAt {
			e.untried = slices.Insert(slices.Delete(e.untried, index, index+1), 0, r.server.member)
		} else {
			r.chooseServer(r.server.member)
		}
	}
	if e.relays.startedCount == 0 {
		e.firstMember = e.untried[0]
	}
	r.config.Scheduler.After(exchangeTimeout, r.guardExchange(e, r.handleTimeout))
	r.tryNextMember(e)
}

// countMaxAdditions leaves room for the mirror's selector in its first sync.
func (r *Resolver) countMaxAdditions(base *view) int {
	if r.config.Mirror && base.head == nil {
		return MaxChanges - 1
	}
	return MaxChanges
}

// planTransition completes t with its evictions and its request. A reduced transition is for a
// replica that will probably send a self-contained proof, and leaves out the names that are not in use.
func (r *Resolver) planTransition(t transition, isReduced bool) *transition {
	base := t.base
	t.request = SyncRequest{Nonce: t.nonce, IsRelayTier: t.isForRelay, HeldID: base.selectionID}
	t.request.SyncOptions = SyncOptions{IsCompact: true, AcceptsDigest: !t.mirror, LacksPaths: base.lacksPaths}
	if base.head != nil {
		t.request.Size, t.request.LogRoot, t.request.NameRoot = base.head.Size, base.head.Root, base.head.Seal.NameRoot
	} else if t.mirror {
		t.request.Add = append(t.request.Add, trie.Selector{})
	}
	for _, query := range t.added {
		t.request.Add = append(t.request.Add, query.getSelector())
	}
	t.evicted, t.selectionID = map[*Record]bool{}, base.selectionID
	for _, record := range r.chooseEvictions(base, len(t.added), r.getCacheLimits(base, isReduced)) {
		t.request.Remove, t.evicted[record] = append(t.request.Remove, record.selector), true
	}
	if len(t.request.Add)+len(t.request.Remove) > 0 {
		t.selectionID = r.random.Uint64()
	}
	t.request.NextID, t.selection = t.selectionID, base.selection.Update(t.request.Add, t.request.Remove)
	return &t
}

// chooseServer sends the next syncs to member first. The jitter keeps the resolvers that one fault
// has moved from returning together.
func (r *Resolver) chooseServer(member schema.MemberID) {
	r.server.member, r.server.expiresAt = member, r.config.Scheduler.Now()+r.addJitter(affinityTimeout)
}

func (r *Resolver) handleTimeout(e *exchange) {
	err := fmt.Errorf("no valid reply from %d replicas within %v", e.attemptCount, exchangeTimeout)
	if r.timeoutCount++; e.countRefusals(schema.Unavailable) > 0 {
		r.timeoutCount = 0
	}
	if r.backoff.level == 0 && !r.isCongested() || e.countRefusals(schema.Unavailable) > 0 || r.hasStaleWaiter() {
		r.failExchange(e, err)
		return
	}
	r.config.Scheduler.After(overloadedExchangeTimeout-exchangeTimeout, r.guardExchange(e, func(e *exchange) { r.failExchange(e, err) }))
	if e.nonce != nil {
		r.setRefreshError(fmt.Errorf("%w: cluster is overloaded: %w", ErrNotFresh, err))
		r.answerWaiters(nil)
		r.notifyWatches()
	}
}

// guardExchange returns a timer callback that runs action if e is still in progress. It does not
// retain e, whose view may be large.
func (r *Resolver) guardExchange(e *exchange, action func(*exchange)) func() {
	startedAt := e.startedAt
	return func() {
		if r.exchange != nil && r.exchange.startedAt == startedAt {
			action(r.exchange)
		}
	}
}

// encodeRequest returns the transition that an attempt asks for, and its payload.
func (r *Resolver) encodeRequest(e *exchange, isFirstAttempt, withSelection bool) (*transition, []byte) {
	t := e.transition
	if !isFirstAttempt {
		if e.reduced == nil {
			e.reduced = r.planTransition(*t, true)
		}
		t = e.reduced
	}
	request := t.request
	request.IsRelayTier = request.IsRelayTier || r.canYieldToRelays(e)
	if withSelection {
		held := e.base.selection
		request.Held = &HeldSelection{held.Sample(), held.Selectors()}
	}
	return t, wire.Marshal(&request)
}

func (r *Resolver) sendRequest(e *exchange, member schema.MemberID, withSelection bool) {
	canYield := r.canYieldToRelays(e)
	t, request := r.encodeRequest(e, member == e.firstMember, withSelection)
	sentAt := r.config.Scheduler.Now()
	r.config.Cluster.Sync(member, request, r.isSpeculative(e, member), func(payload []byte, err error) {
		refusal, refused := errors.AsType[*schema.Refusal](err)
		switch {
		case r.exchange != e:
			if err == nil && r.timeoutCount > 0 && !e.isClassified {
				r.updateCongestion(e, t, r.config.Scheduler.Now()-sentAt)
			}
			if err == nil && !e.isClassified && e.countRefusals(schema.Unavailable) == 0 && r.isEveryAttemptSlow(e) {
				r.chooseServer(member)
				r.increaseBackoff(e)
			}
		case errors.Is(err, ErrBusy):
			if !errors.Is(err, ErrSaturated) && !slices.Contains(e.rateLimited, member) {
				e.rateLimited = append(e.rateLimited, member)
			}
			r.config.Scheduler.After(r.addJitter(busyRetryDelay), r.guardExchange(e, func(e *exchange) { r.sendRequest(e, member, withSelection) }))
		case refused && refusal.Code == schema.Overloaded && canYield:
			r.config.Scheduler.After(e.relays.yieldEndsAt-r.config.Scheduler.Now(), r.guardExchange(e, func(e *exchange) {
				e.relays.yieldEndsAt = 0
				r.sendRequest(e, member, withSelection)
			}))
		case refused && refusal.Code == schema.NotFound && !withSelection:
			r.evictOnRequest(e, refusal)
			r.sendRequest(e, member, true)
		case err != nil:
			r.failAttempt(e, member, err)
		default:
			r.handleReply(e, receivedReply{transition: t, member: member, payload: payload, latency: r.config.Scheduler.Now() - sentAt})
		}
	})
}

type receivedReply struct {
	transition *transition
	// The sender is relay, unless that is nil.
	relay   RelayClient
	member  schema.MemberID
	payload []byte
	latency time.Duration
	// extendedChain is set once the sender has been asked for the epochs that its reply needs.
	extendedChain bool
}

func (r *Resolver) handleReply(e *exchange, reply receivedReply) {
	chain := r.config.Cluster.Chain()
	extendChain := func(done func(error)) { r.config.Cluster.ExtendChain(reply.member, done) }
	fail := func(err error) { r.failAttempt(e, reply.member, err) }
	if reply.relay != nil {
		extendChain, fail = reply.relay.ExtendChain, func(error) { r.failRelayAttempt(e) }
	}
	var verified *update
	var err error
	r.config.Scheduler.Go(sched.Urgent, func() { verified, err = reply.transition.verifyReply(chain, reply.payload) }, func() {
		switch {
		case r.exchange != e:
		case errors.Is(err, verify.ErrUnknownEpoch) && !reply.extendedChain:
			reply.extendedChain = true
			extendChain(func(err error) {
				if r.exchange == e && err != nil {
					fail(fmt.Errorf("extend the epoch chain: %w", err))
				} else if r.exchange == e {
					r.handleReply(e, reply)
				}
			})
		case err != nil:
			fail(fmt.Errorf("invalid reply: %w", err))
		default:
			r.completeExchange(e, reply, verified)
		}
	})
}

func (r *Resolver) failAttempt(e *exchange, id schema.MemberID, err error) {
	if member := r.config.Cluster.Chain().Latest().ByID(id); member != nil {
		err = fmt.Errorf("%s: %w", member.Name, err)
	}
	e.failures = append(e.failures, err)
	if e.countRefusals(schema.Overloaded) > r.getMaxFaulty() {
		r.increaseBackoff(e)
	}
	switch {
	case r.canFailOver(e, err):
		r.tryNextMember(e)
	case len(e.failures) == e.attemptCount:
		r.failExchange(e, fmt.Errorf("all %d replicas that were tried failed", e.attemptCount))
	}
}

func (r *Resolver) completeExchange(e *exchange, reply receivedReply, verified *update) {
	now := r.config.Scheduler.Now()
	if reply.member != r.server.member {
		r.chooseServer(reply.member)
	}
	r.updateRelayChoice(e, reply.relay)
	r.updateBackoff(e, reply.latency)
	r.updateCongestion(e, reply.transition, reply.latency)
	if r.timeoutCount = 0; verified.isServerCongested {
		r.congestion.signalEndsAt = now + congestionDuration
	}
	r.publishView(verified)
	if e.nonce != nil {
		r.refreshAt = e.startedAt + verified.refreshInterval
		r.server.latency = max(r.server.latency+(reply.latency-r.server.latency)/8, min(reply.latency, maxFirstHedgeDelay)/2)
		r.config.Scheduler.After(verified.view.deadline-now, r.notifyWatches)
	}
	if r.downstream != nil {
		r.downstream.completeRound(verified)
	}
	r.finishExchange(nil)
}

func (r *Resolver) failExchange(e *exchange, summary error) {
	err := fmt.Errorf("%w: %w", ErrNotFresh, summary)
	if len(e.failures) > 0 {
		err = fmt.Errorf("%w; %w", err, chooseCause(e.failures))
	}
	retryAt := r.config.Scheduler.Now() + r.addJitter(2*retryDelay<<min(r.backoff.level, 3))
	r.resetRelayChoice(e)
	if e.nonce == nil {
		r.nextSyncAt = retryAt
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

// chooseCause prefers a refusal, which says more than a connection error.
func chooseCause(failures []error) error {
	index := slices.IndexFunc(failures, isRefusal)
	return failures[max(index, 0)]
}

func (r *Resolver) finishExchange(syncError error) {
	r.answerWaiters(syncError)
	r.notifyWatches()
	r.exchange = nil
	r.scheduleExchange()
}
