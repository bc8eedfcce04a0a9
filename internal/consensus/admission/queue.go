// Package admission decides the order in which requests reach a batch, and bounds their waste.
//
// The backlog waits in a Queue at each entry replica, which forwards a bounded window of it to
// the leader's Pool. Nothing here performs I/O or reads a clock.
//
// Invariants: under any load, the wait at an honest leader is bounded by the windows, not by the
// backlog, so one timeout can tell censorship from overload. Each Account has a bounded share of
// the backlog and of the window, and its waste shrinks no share but its own.
package admission

import (
	"cmp"
	"container/heap"
	"math/bits"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/schema"
)

// An account's limit is how many of its values may be in flight. Each useful one raises it by limitStep,
// which triples it in a round trip, and each wasted one lowers it as much. Two accounts at their maximum cannot get a replica throttled.
// See journal/host-isolation.md.
const (
	minAccountLimit, initialAccountLimit, maxAccountLimit = 1, 4, wasteBurst / 2
	limitStep                                             = 2
	// While fewer than spareCapacity values are in flight in all, the limits do not apply.
	spareCapacity = 32
)

// A turn serves up to maxRunLength values of one account, because adjacent requests of a host share its
// term in a signature check, its record in the state, and a write. An account with at most maxSparseTickets
// is sparse, and waits for no such run, except a relayed group's. See journal/host-runs.md.
const maxRunLength, maxSparseTickets = 32, 8

// An Account names whoever is charged for a request.
type Account string

// A Queue shares a stage of the request path among accounts. One account's values leave by priority,
// then by deadline. Turns go to the account with the most urgent value, the next of those with the shortest
// backlogs and the next of all, so that neither a host with many urgent requests nor many hosts with few can starve the others.
// The sparse accounts pool their turns, and use them by position, but first those that have had no backlog. The zero value is empty.
type Queue[T any] struct {
	accounts map[Account]*accountQueue[T]
	// orders hold the accounts that have queued values.
	orders    [orderCount]fairshare.Heap[*accountRank[T]]
	nextOrder int
	// runOwner, unless nil, has had runLength values in the current turn.
	runOwner  *accountQueue[T]
	runLength int
	// eventCount numbers the arrivals and the turns.
	eventCount                 uint64
	queuedCount, inFlightCount int
	// valueCount and throttledCount omit duplicates.
	valueCount, throttledCount int
	interactive                recentAccounts

	// shared is nil unless the Queue is a part of that. Relay is then empty, or bounds inFlightCount by relayLimit.
	shared     *SharedQueue[T]
	relay      Account
	relayLimit int
	// skippedTurnCount is the number of the relay's next turns that its last run has used.
	skippedTurnCount int
	// usedAt is the time of the last TrackInteractiveAccounts before its last Push.
	usedAt time.Duration
}

// A Ticket is one value of a Queue: queued until Pop returns it, and then in flight until Release.
type Ticket[T any] struct {
	Value T

	owner                   *accountQueue[T]
	priority                schema.Priority
	isInFlight, isDuplicate bool
	deadline, position      time.Duration
	arrival                 uint64
	heapIndex               int
}

// An accountQueue exists while its account has tickets.
type accountQueue[T any] struct {
	queue                *Queue[T]
	account              Account
	queued               fairshare.Heap[*Ticket[T]]
	inFlightCount, limit int
	// duplicateCount is that among the queued tickets.
	duplicateCount int
	lastTurn       uint64
	// peakTicketCount is the largest number of tickets that the account has had at once.
	peakTicketCount int
	// isYielding is set while interactive accounts bound its limit.
	isYielding bool
	// While newestFirstCount is above 0, the newest of equally urgent values leaves first. Each Pop lowers it.
	newestFirstCount int
	ranks            [orderCount]accountRank[T]
}

// The orders of the accounts.
const (
	byUrgency = iota
	bySparseness
	byTurn
	orderCount
)

// An accountRank is an account's element in one order.
type accountRank[T any] struct {
	*accountQueue[T]
	heapIndex int
	// key is compared lexicographically. It is a copy, so that a comparison follows no pointer to a ticket.
	key rankKey
}

type rankKey [4]int64

// Len returns the number of queued values.
func (q *Queue[T]) Len() int { return q.valueCount }

// CountThrottled returns how many queued values belong to accounts whose recent values were mostly wasted,
// or that yield to interactive accounts.
func (q *Queue[T]) CountThrottled() int {
	if q.relay != "" && q.relayLimit < initialRelayLimit {
		return q.valueCount
	}
	return q.throttledCount
}

// Push queues a value.
func (q *Queue[T]) Push(value T, account Account, priority schema.Priority, deadline time.Duration) *Ticket[T] {
	return q.PushAt(value, account, priority, deadline, 0)
}

// PushAt is Push with a position other than 0.
func (q *Queue[T]) PushAt(value T, account Account, priority schema.Priority, deadline, position time.Duration) *Ticket[T] {
	q.eventCount++
	owner := q.accounts[account]
	if owner == nil {
		owner = &accountQueue[T]{queue: q, account: account, limit: q.getInitialLimit(), lastTurn: q.eventCount}
		for order := range owner.ranks {
			owner.ranks[order] = accountRank[T]{accountQueue: owner}
		}
		if q.accounts == nil {
			q.accounts = map[Account]*accountQueue[T]{}
		}
		q.accounts[account] = owner
	}
	ticket := &Ticket[T]{Value: value, owner: owner, priority: priority, deadline: deadline, position: position, arrival: q.eventCount}
	wasBulk := owner.isBulk()
	owner.peakTicketCount = max(owner.peakTicketCount, ticket.CountAccountTickets()+1)
	if !wasBulk && owner.isBulk() {
		delete(q.getInteractive().addedAt, account) // it must not yield to itself
	}
	owner.applyChange(func() { heap.Push(&owner.queued, ticket) })
	return ticket
}

// Pop returns the next Ticket, or nil if no account with queued values may have another in flight.
func (q *Queue[T]) Pop() *Ticket[T] {
	if q.queuedCount == 0 {
		return nil
	}
	if !q.mayContinueRun() {
		owner := q.orders[q.nextOrder][0].accountQueue
		if owner.isAtLimit() && q.inFlightCount >= q.getSpareCapacity() {
			return nil
		}
		// An account that has had a backlog keeps its turn while others precede it, or a stream of those would starve it.
		if q.nextOrder == byTurn && owner.isSparse() && owner.isBulk() == q.orders[bySparseness][0].isBulk() {
			q.eventCount++
			owner.applyChange(func() { owner.lastTurn = q.eventCount })
			owner = q.orders[bySparseness][0].accountQueue
		}
		q.nextOrder = (q.nextOrder + 1) % orderCount
		q.runOwner, q.runLength = owner, 0
	}
	q.runLength++
	return q.popFrom(q.runOwner)
}

func (q *Queue[T]) popInteractive() *Ticket[T] {
	if q.queuedCount == 0 {
		return nil
	}
	owner, next := q.orders[bySparseness][0], q.orders[byTurn][0]
	if !owner.isAtLimit() && (!owner.isBulk() || owner.getBacklogClass()+1 < next.getBacklogClass()) {
		return q.popFrom(owner.accountQueue)
	}
	return nil
}

func (q *Queue[T]) popFrom(owner *accountQueue[T]) *Ticket[T] {
	q.eventCount++
	ticket := owner.queued[0]
	owner.applyChange(func() {
		owner.removeTicket(ticket)
		ticket.isInFlight, owner.lastTurn = true, q.eventCount
		owner.inFlightCount++
		owner.setNewestFirstCount(max(owner.newestFirstCount-1, 0))
	})
	return ticket
}

func (q *Queue[T]) getSpareCapacity() int {
	if q.relay != "" {
		return relaySpareCapacity
	}
	return spareCapacity
}

func (q *Queue[T]) mayContinueRun() bool {
	owner := q.runOwner
	if owner == nil || q.runLength == maxRunLength || len(owner.queued) == 0 || owner.isAtLimit() {
		return false
	}
	if owner.newestFirstCount > 0 && q.runLength >= maxSparseTickets { // A longer run would reach back to old values.
		return false
	}
	// Since owner is below its limit, so is the first account of each order.
	return (owner.isRelayedGroup() || !q.orders[bySparseness][0].isSparse()) && owner.queued[0].priority == q.orders[byUrgency][0].queued[0].priority
}

// ListQueued returns the queued values, in a deterministic order.
func (q *Queue[T]) ListQueued() []T {
	values := make([]T, 0, q.queuedCount)
	for _, owner := range q.orders[byTurn] {
		for _, ticket := range owner.queued {
			values = append(values, ticket.Value)
		}
	}
	return values
}

// Account returns the account under which the Ticket was pushed.
func (t *Ticket[T]) Account() Account { return t.owner.account }

// CountAccountTickets returns how many Tickets of the same account are queued or in flight.
func (t *Ticket[T]) CountAccountTickets() int { return len(t.owner.queued) + t.owner.inFlightCount }

// Release removes the Ticket from its Queue, and must be called once. IsUseful says whether the work
// on a value in flight had a result, and is ignored for a queued one.
func (t *Ticket[T]) Release(isUseful bool) {
	owner := t.owner
	owner.applyChange(func() {
		switch {
		case !t.isInFlight:
			owner.removeTicket(t)
		case isUseful:
			maxLimit := owner.getMaxLimit()
			owner.inFlightCount, owner.limit, owner.isYielding = owner.inFlightCount-1, min(owner.limit+limitStep, maxLimit), maxLimit < maxAccountLimit
			owner.queue.relayLimit = min(owner.queue.relayLimit+limitStep, maxAccountLimit)
		default:
			owner.inFlightCount, owner.limit = owner.inFlightCount-1, max(owner.limit-limitStep, minAccountLimit)
			owner.queue.relayLimit = max(owner.queue.relayLimit-limitStep, minRelayLimit)
		}
	})
	if len(owner.queued)+owner.inFlightCount == 0 {
		delete(owner.queue.accounts, owner.account)
		if !owner.isBulk() && isUseful {
			owner.queue.getInteractive().addAccount(owner.account)
		}
	}
}

// Abandon is Release for a value whose callers have gone. If it was queued, the next oldest ones would probably be served
// too late as well. So the newest go first, until as many have left as are queued now. See journal/overload.md.
func (t *Ticket[T]) Abandon() {
	if owner := t.owner; !t.isInFlight {
		owner.applyChange(func() { owner.setNewestFirstCount(len(owner.queued)) })
	}
	t.Release(false)
}

// MarkDuplicate says of a queued Ticket that another one has the same value, which Len and CountThrottled must count once.
func (t *Ticket[T]) MarkDuplicate() {
	t.owner.applyChange(func() { t.isDuplicate, t.owner.duplicateCount = true, t.owner.duplicateCount+1 })
}

func (a *accountQueue[T]) removeTicket(ticket *Ticket[T]) {
	if heap.Remove(&a.queued, ticket.heapIndex); ticket.isDuplicate {
		a.duplicateCount--
	}
}

func (a *accountQueue[T]) setNewestFirstCount(count int) {
	isReordered := count > 0 != (a.newestFirstCount > 0)
	if a.newestFirstCount = count; isReordered {
		heap.Init(&a.queued)
	}
}

// GetPayer returns that under which the Ticket was pushed.
func (t *Ticket[T]) GetPayer() Payer { return Payer{t.owner.queue.relay, t.owner.account} }

// IsInFlight reports whether Pop has returned the Ticket.
func (t *Ticket[T]) IsInFlight() bool { return t.isInFlight }

func (a *accountQueue[T]) isAtLimit() bool { return a.inFlightCount >= a.limit }

func (a *accountQueue[T]) isBulk() bool { return a.peakTicketCount > initialAccountLimit }

// getBacklogClass returns the binary logarithm of peakTicketCount, rounded up. It does not fall while the account drains, so
// accounts with similar backlogs advance together.
func (a *accountQueue[T]) getBacklogClass() int { return bits.Len(uint(a.peakTicketCount - 1)) }

func (a *accountQueue[T]) isSparse() bool { return len(a.queued)+a.inFlightCount <= maxSparseTickets }

// applyChange keeps the Queue's orders and counts consistent with a change to the account.
func (a *accountQueue[T]) applyChange(change func()) {
	wasOrdered := len(a.queued) > 0
	a.addToCounts(-1)
	change()
	a.addToCounts(+1)
	for order := range a.ranks {
		accounts, rank := &a.queue.orders[order], &a.ranks[order]
		if len(a.queued) == 0 {
			if wasOrdered {
				heap.Remove(accounts, rank.heapIndex)
			}
		} else if key := a.computeKey(order); !wasOrdered {
			rank.key = key
			heap.Push(accounts, rank)
		} else if key != rank.key {
			rank.key = key
			heap.Fix(accounts, rank.heapIndex)
		}
	}
}

func (a *accountQueue[T]) addToCounts(sign int) {
	a.queue.queuedCount += sign * len(a.queued)
	a.queue.inFlightCount += sign * a.inFlightCount
	valueCount := sign * (len(a.queued) - a.duplicateCount)
	if a.queue.valueCount += valueCount; a.limit < initialAccountLimit || a.isYielding {
		a.queue.throttledCount += valueCount
	}
}

func (t *Ticket[T]) SetHeapIndex(index int) { t.heapIndex = index }

// IsBefore orders the values of one account. A deadline less its position says how urgent the value was on arrival.
func (t *Ticket[T]) IsBefore(other *Ticket[T]) bool {
	if t.owner.newestFirstCount == 0 {
		return cmp.Or(cmp.Compare(t.priority, other.priority), cmp.Compare(t.deadline, other.deadline), cmp.Compare(t.arrival, other.arrival)) < 0
	}
	return cmp.Or(cmp.Compare(t.priority, other.priority), cmp.Compare(t.deadline-t.position, other.deadline-other.position), cmp.Compare(other.arrival, t.arrival)) < 0
}

func (r *accountRank[T]) SetHeapIndex(index int) { r.heapIndex = index }

func (r *accountRank[T]) IsBefore(other *accountRank[T]) bool {
	return slices.Compare(r.key[:], other.key[:]) < 0
}

// computeKey takes an account with queued values. In every order, those at their limit come last.
func (a *accountQueue[T]) computeKey(order int) (key rankKey) {
	switch first := a.queued[0]; {
	case order == byUrgency:
		key = rankKey{0, int64(first.priority), int64(first.deadline), int64(first.arrival)}
	case order == bySparseness && !a.isBulk():
		key = rankKey{0, 0, int64(first.position), int64(a.lastTurn)}
	case order == bySparseness && a.isSparse():
		key = rankKey{0, 1, int64(first.position), int64(a.lastTurn)}
	case order == bySparseness:
		key = rankKey{0, int64(a.getBacklogClass()), 0, int64(a.lastTurn)}
	default:
		key = rankKey{0, 0, 0, int64(a.lastTurn)}
	}
	if a.isAtLimit() {
		key[0] = 1
	}
	return key
}
