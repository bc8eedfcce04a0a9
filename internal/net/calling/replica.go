package calling

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// MaxAttemptsPerReplica bounds the pending attempts at one replica, unless its Capacity is higher. Further calls go to the next,
	// since an entry replica has twice the work of the other signers. See journal/busy-clients.md.
	MaxAttemptsPerReplica = 512
	// maxSharedWindow bounds the window of a replica that also gets urgent calls. So many requests fit in the 32 KiB
	// that it reads ahead. More would wait in the socket, where a sync cannot overtake them. See journal/large-state.md.
	// A distant replica gets that many for each sharedWindowPeriod of its round trip, since those are in transit.
	maxSharedWindow, sharedWindowPeriod = 32, 10 * time.Millisecond

	// A replica gets no retry for the RetryAfter of its refusal, between minTimeout and maxRetryDelay.
	maxRetryDelay = 2 * time.Second
	// A relay has thousands of hosts, so its backlog delays their optional attempts until its end, by up to maxRelayDeclineDelay.
	maxRelayDeclineDelay = 10 * time.Second
	// stallTimeout separates the samples of a draining backlog, and the attempts of a redundant call beyond f+1.
	stallTimeout = 5 * time.Second

	// A replica is ranked last for dialCost after a failure that a correct one may have, and for
	// faultPenalty after any other. Consecutive penalties double up to maxDoublings times.
	faultPenalty   = 30 * time.Second
	maxDoublings   = 5
	demotionMemory = 10 * time.Minute
)

// A Distance is a replica's class of preference.
type Distance uint8

// The distances, most preferred first.
const (
	Local Distance = iota
	Remote
	// Fallback replicas are used only when too few others work.
	Fallback
)

// A Replica is a destination for calls.
type Replica[K comparable] struct {
	Key      K
	Site     string
	Distance Distance
	// Rank orders the replicas of one Distance, lowest first. Those of one Rank have a random order.
	Rank int
}

// DescribeReplica returns the Replica for member, as seen from datacenter. A nil member is a Fallback.
func DescribeReplica[K comparable](key K, member *schema.Member, datacenter string) Replica[K] {
	switch {
	case member == nil:
		return Replica[K]{Key: key, Distance: Fallback}
	case member.Datacenter == datacenter:
		return Replica[K]{Key: key, Site: member.Datacenter, Distance: Local}
	default:
		return Replica[K]{Key: key, Site: member.Datacenter, Distance: Remote}
	}
}

// A retryState is the effect of a replica's failures on further attempts.
type retryState struct {
	// isSuspect is set from a failed or declined attempt until the next acknowledgement.
	isSuspect bool
	// retryAt delays every retry, and optionalRetryAt the optional attempts.
	retryAt, optionalRetryAt time.Duration
}

type replicaState[K comparable] struct {
	Replica[K]
	// randomRank spreads the hosts evenly over replicas that are otherwise equal.
	randomRank uint64
	// lastDialNumber is the Caller's dialCount after the last dial of the replica, or 0.
	lastDialNumber uint64

	attempts []*Attempt[K]
	// capacity counts the results of requests that pass through a relay. A direct backlog is better spread over the replicas.
	capacity Capacity
	// window bounds unacknowledgedCount. It grows as in TCP's slow start, and a failure resets it to 1,
	// so that one attempt tests a replica for all the calls. The copies of redundant calls are also bounded by
	// optionalWindow, which alone is reset by a decline: a loaded replica still takes required attempts.
	window, optionalWindow, unacknowledgedCount int
	hasHadUrgentCall                            bool
	// silentSince is the start of the first attempt after the last response, if isSilent.
	silentSince time.Duration
	isSilent    bool
	// roundTrip is that of the last acknowledgement, and minRoundTrip the least, which includes no queue.
	roundTrip, minRoundTrip time.Duration
	// These count the pending attempts and the results of redundant calls.
	redundantCount, resultCount int
	resultAt                    time.Duration
	// lastServedNumber is the largest number of an attempt with such a result, of startedCount.
	lastServedNumber, startedCount int
	// isOnProbation is set during the wait of abandonUnlessDraining.
	isOnProbation bool
	// nextSampleAt is when the replica next gets an optional attempt from a draining backlog.
	nextSampleAt time.Duration
	sampleCount  int

	// retryState reflects every failure, and delays redundant calls. The others use readBackoff, which omits the refusals of
	// redundant calls as Overloaded: those concern the host's quota or the backlog, which other calls overtake.
	retryState
	readBackoff retryState
	// err is the failure at failedAt. A result clears it, and the penalty.
	err                  error
	failedAt, penaltyEnd time.Duration
	penaltyCount         int
	// demotionCount counts the calls of Demote, each within demotionMemory of the last, at demotedAt. No result clears it.
	demotionCount int
	demotedAt     time.Duration
}

// SetReplicas replaces the replicas. One that stays keeps its record, and the budget covers a dial of
// each new one. Earlier refusals no longer count toward a rejection, since their members may have left.
func (c *Caller[K]) SetReplicas(replicas []Replica[K], maxFaulty int) {
	states, addedCount := make([]*replicaState[K], len(replicas)), 0
	for i, replica := range replicas {
		states[i] = c.findReplica(replica.Key)
		if states[i] == nil {
			states[i] = &replicaState[K]{randomRank: c.config.Random.Uint64(), window: 1, optionalWindow: 1}
			addedCount++
		}
		states[i].Replica = replica
	}
	c.replicas, c.maxFaulty = states, maxFaulty
	c.generation++
	c.budget = Budget{balance: max(c.budget.getBalance(c.getNow()), time.Duration(addedCount)*dialCost), updatedAt: c.getNow()}
	c.scheduleDispatch(c.getNow())
}

// RankReplicas returns the replicas, most preferred first. The first is the host's primary replica,
// and the first f+1 are in different sites where possible.
func (c *Caller[K]) RankReplicas() []K {
	keys := make([]K, len(c.replicas))
	for i, r := range c.rankReplicas() {
		keys[i] = r.Key
	}
	return keys
}

func (c *Caller[K]) rankReplicas() []*replicaState[K] {
	now, ranked := c.getNow(), slices.Clone(c.replicas)
	// Penalized replicas come last, in the order of their failures.
	getFailureOrder := func(r *replicaState[K]) time.Duration {
		if now < r.penaltyEnd {
			return r.failedAt
		}
		return -1
	}
	comparePreference := func(a, b *replicaState[K]) int {
		return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.randomRank, b.randomRank))
	}
	slices.SortFunc(ranked, comparePreference)
	if index := slices.Index(ranked, c.substitute); index > 1 && (now < ranked[0].penaltyEnd || !c.config.DropsSubstitute) {
		moveToFront(ranked[1:], index-1)
	}
	slices.SortStableFunc(ranked, func(a, b *replicaState[K]) int { return cmp.Compare(getFailureOrder(a), getFailureOrder(b)) })
	for rank := 1; rank <= c.maxFaulty && rank < len(ranked); rank++ {
		offset := slices.IndexFunc(ranked[rank:], func(r *replicaState[K]) bool {
			isSiteUsed := slices.ContainsFunc(ranked[:rank], func(other *replicaState[K]) bool { return other.Site == r.Site })
			return !isSiteUsed && now >= r.penaltyEnd && r.Distance != Fallback
		})
		moveToFront(ranked[rank:], max(offset, 0))
	}
	return ranked
}

func moveToFront[T any](values []T, index int) {
	moved := values[index]
	copy(values[1:], values[:index])
	values[0] = moved
}

// GetPrimary returns the replica in use: the most preferred of those whose
// connections are most advanced. The Caller must have a replica.
func (c *Caller[K]) GetPrimary() K { return c.getPrimary().Key }

func (c *Caller[K]) getPrimary() *replicaState[K] {
	return slices.MaxFunc(c.rankReplicas(), func(a, b *replicaState[K]) int {
		return cmp.Compare(c.config.GetConnectionState(a.Key), c.config.GetConnectionState(b.Key))
	})
}

func (c *Caller[K]) findReplica(key K) *replicaState[K] {
	for _, r := range c.replicas {
		if r.Key == key {
			return r
		}
	}
	return nil
}

func (c *Caller[K]) countReplicas(isCounted func(*replicaState[K]) bool) (count int) {
	for _, r := range c.replicas {
		if isCounted(r) {
			count++
		}
	}
	return count
}

// ReportFailure records that work which is not a Call has failed at a replica. Err is as for Attempt.Finish.
func (c *Caller[K]) ReportFailure(key K, err error) {
	if r := c.findReplica(key); r != nil {
		c.recordFailure(r, err, false, false)
		c.scheduleDispatch(c.getNow())
	}
}

// Demote ranks last a replica that has failed one type of call. It may serve the others, so those keep their place in its queue,
// and the penalty doubles despite their results.
func (c *Caller[K]) Demote(key K) {
	r, now := c.findReplica(key), c.getNow()
	if r == nil {
		return
	}
	if now > r.demotedAt+demotionMemory {
		r.demotionCount = 0
	}
	r.penaltyCount, r.demotionCount, r.demotedAt = max(r.penaltyCount, r.demotionCount), r.demotionCount+1, now
	c.penalizeReplica(r, ErrInvalidReply, faultPenalty)
	c.scheduleDispatch(now)
}

// recordFailure takes any error but a permanent refusal, which says nothing against the replica.
func (c *Caller[K]) recordFailure(r *replicaState[K], err error, isOptional, isRedundant bool) {
	now, refusal, delay := c.getNow(), getRefusal(err), minTimeout
	if refusal != nil {
		delay = min(max(refusal.RetryAfter, minTimeout), maxRetryDelay)
	}
	var next retryState
	switch {
	case errors.Is(err, ErrInvalidReply):
		c.abandonReplica(r, err, faultPenalty)
	case refusal != nil && isOptional:
		if c.config.SilenceTimeout > 0 {
			delay = min(max(protocol.GetHedgeDelay(refusal), minTimeout), maxRelayDeclineDelay)
		}
		next.optionalRetryAt = now + c.drawDelay(delay)
	default:
		if r.err == nil { // One failure does not justify a handshake.
			c.nextReplacementAt = max(c.nextReplacementAt, now+maxRetryDelay)
		}
		if r.err == nil && refusal != nil && c.config.SilenceTimeout > 0 { // All relays refuse while the cluster starts.
			c.nextReplacementAt = max(c.nextReplacementAt, now+c.drawDelay(faultPenalty/2))
		}
		next.retryAt = now + c.drawDelay(delay)
		c.penalizeReplica(r, err, dialCost)
	}
	r.optionalWindow = 1
	if refusal == nil || !isOptional || refusal.Code != schema.Overloaded {
		r.window = 1
	}
	r.applyFailure(next)
	if !isRedundant || refusal == nil || refusal.Code != schema.Overloaded {
		r.readBackoff.applyFailure(next)
	}
}

// applyFailure adopts the times of next that are not zero.
func (b *retryState) applyFailure(next retryState) {
	*b = retryState{true, cmp.Or(next.retryAt, b.retryAt), cmp.Or(next.optionalRetryAt, b.optionalRetryAt)}
}

func (r *replicaState[K]) getBackoff(isRedundant bool) retryState {
	if isRedundant {
		return r.retryState
	}
	return r.readBackoff
}

// penalizeReplica ranks r last. Failures during a penalty do not double it, since one fault fails many attempts.
func (c *Caller[K]) penalizeReplica(r *replicaState[K], err error, penalty time.Duration) {
	now := c.getNow()
	if ranked := c.rankReplicas(); len(ranked) > 1 && ranked[0] == r {
		c.substitute = ranked[1] // It is in another site, so a site's last replica does not get all of its hosts.
	}
	if now >= r.penaltyEnd {
		r.penaltyCount++
	}
	r.err, r.failedAt = err, now
	r.penaltyEnd = max(r.penaltyEnd, now+c.drawDoubledDelay(penalty, r.penaltyCount))
}

// abandonReplica penalizes r, and moves its calls to other replicas.
func (c *Caller[K]) abandonReplica(r *replicaState[K], err error, penalty time.Duration) {
	c.penalizeReplica(r, err, penalty)
	r.isSuspect, r.readBackoff.isSuspect, r.window = true, true, 1
	for _, attempt := range slices.Clone(r.attempts) {
		attempt.cancelAttempt()
		attempt.call.requeueIfNeeded()
	}
}

// drawDoubledDelay is drawDelay for initial, doubled for each of count after the first.
func (c *Caller[K]) drawDoubledDelay(initial time.Duration, count int) time.Duration {
	return c.drawDelay(backoff.Double(initial, initial<<maxDoublings, count))
}

func (r *replicaState[K]) isFull() bool { return r.countFreeAttempts() <= 0 }

func (r *replicaState[K]) countFreeAttempts() int {
	return r.capacity.GetLimit(MaxAttemptsPerReplica) - len(r.attempts)
}

func (r *replicaState[K]) hasOpenWindow() bool {
	return r.unacknowledgedCount < r.window && (!r.hasHadUrgentCall || r.unacknowledgedCount < maxSharedWindow*max(1, int(r.minRoundTrip/sharedWindowPeriod)))
}

func (r *replicaState[K]) hasOpenOptionalWindow() bool {
	return r.unacknowledgedCount < r.optionalWindow && r.hasOpenWindow()
}

func getRefusal(err error) *schema.Refusal {
	refusal, _ := errors.AsType[*schema.Refusal](err)
	return refusal
}

func isPermanentRefusal(err error) bool {
	refusal := getRefusal(err)
	return refusal != nil && !refusal.Code.Temporary()
}
