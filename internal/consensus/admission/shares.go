package admission

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A relay can name any host, so its values have a common limit, which changes as an account's does. Its minimum leaves
// room beside the accounts that only waste. See journal/relay-shares.md.
const (
	minRelayLimit, initialRelayLimit = 32, 64
	relaySpareCapacity               = minRelayLimit / 2
	// A new account gets 1/newAccountDivisor of its relay's limit, up to the relaySpareCapacity that it has at an idle relay.
	// Otherwise most of a relay's requests would wait for the first few of their host. See journal/burst-windows.md.
	newAccountDivisor = 32
	// A relay keeps its limit for idleRelayLifetime without a ticket, which a Queue of short jobs often has.
	idleRelayLifetime = 10 * time.Second
)

// getInitialLimit returns the limit of a new account.
func (q *Queue[T]) getInitialLimit() int {
	if q.relay == "" {
		return initialAccountLimit
	}
	return min(max(q.relayLimit/newAccountDivisor, initialAccountLimit), relaySpareCapacity)
}

// isRelayedGroup reports whether the account's tickets can be the requests of one signature, which a relay sends together.
// They leave in one run. See journal/signed-groups.md.
func (a *accountQueue[T]) isRelayedGroup() bool {
	return a.queue.relay != "" && len(a.queued)+a.inFlightCount <= schema.MaxRequestsPerSignature
}

// A Payer is an account, within the share of a relay unless Relay is empty.
type Payer struct{ Relay, Account Account }

// A SharedQueue is a Queue for the direct callers and one for each relay. The direct callers get half of the values that leave,
// and the relays divide the others equally. A relayed group is not interrupted, and the others make up for it afterwards.
// The zero value is empty, and must not be copied after its first use.
type SharedQueue[T any] struct {
	direct Queue[T]
	// relays holds the queues that have had tickets within idleRelayLifetime, in the order of their turns.
	relays    []*Queue[T]
	byRelay   map[Account]*Queue[T]
	nextRelay int
	// runQueue is nil, or the relay's queue from which Pop has taken its last value.
	runQueue *Queue[T]
	// directTurnCount values of the direct callers may leave before the relays' next turn.
	directTurnCount int
}

// Push queues a value, as Queue.PushAt does.
func (s *SharedQueue[T]) Push(value T, payer Payer, priority schema.Priority, deadline, position time.Duration) *Ticket[T] {
	s.direct.shared = s
	queue := &s.direct
	if payer.Relay != "" {
		if queue = s.byRelay[payer.Relay]; queue == nil {
			queue = &Queue[T]{shared: s, relay: payer.Relay, relayLimit: initialRelayLimit}
			if s.byRelay == nil {
				s.byRelay = map[Account]*Queue[T]{}
			}
			s.byRelay[payer.Relay], s.relays = queue, append(s.relays, queue)
		}
	}
	queue.usedAt = s.direct.interactive.now
	return queue.PushAt(value, payer.Account, priority, deadline, position)
}

// Pop returns the next Ticket, or nil if every queued value waits behind the limit of its account or of its relay.
func (s *SharedQueue[T]) Pop() *Ticket[T] {
	if queue := s.runQueue; queue != nil && queue.isBelowRelayLimit() && queue.mayContinueRun() && queue.runOwner.isRelayedGroup() {
		queue.skippedTurnCount++
		s.directTurnCount++
		return queue.Pop()
	}
	s.runQueue = nil
	ticket := s.popInTurn((*Queue[T]).Pop)
	if ticket != nil && ticket.owner.queue != &s.direct {
		s.runQueue = ticket.owner.queue
	}
	return ticket
}

// PopInteractive is Pop for the accounts that have no backlog, or a far shorter one than the account whose turn is next.
func (s *SharedQueue[T]) PopInteractive() *Ticket[T] { return s.popInTurn((*Queue[T]).popInteractive) }

func (s *SharedQueue[T]) popInTurn(pop func(*Queue[T]) *Ticket[T]) *Ticket[T] {
	if s.directTurnCount > 0 {
		if ticket := pop(&s.direct); ticket != nil {
			s.directTurnCount--
			return ticket
		}
	}
	if ticket := s.popRelayed(pop); ticket != nil {
		s.directTurnCount = 1
		return ticket
	}
	s.directTurnCount = 0
	return pop(&s.direct)
}

func (s *SharedQueue[T]) popRelayed(pop func(*Queue[T]) *Ticket[T]) *Ticket[T] {
	for emptyCount := 0; emptyCount < len(s.relays); emptyCount++ {
		s.nextRelay = (s.nextRelay + 1) % len(s.relays)
		switch queue := s.relays[s.nextRelay]; {
		case queue.queuedCount == 0 || !queue.isBelowRelayLimit():
		case queue.skippedTurnCount > 0:
			queue.skippedTurnCount--
			emptyCount = -1
		default:
			if ticket := pop(queue); ticket != nil {
				return ticket
			}
		}
	}
	return nil
}

func (q *Queue[T]) isBelowRelayLimit() bool { return q.inFlightCount < q.relayLimit }

func (s *SharedQueue[T]) sumCounts(count func(*Queue[T]) int) int {
	sum := count(&s.direct)
	for _, queue := range s.relays {
		sum += count(queue)
	}
	return sum
}

// Len returns the number of queued values.
func (s *SharedQueue[T]) Len() int { return s.sumCounts((*Queue[T]).Len) }

// CountQueued returns the number of queued values of a direct account.
func (s *SharedQueue[T]) CountQueued(account Account) int {
	if owner := s.direct.accounts[account]; owner != nil {
		return len(owner.queued)
	}
	return 0
}

// CountThrottled is Queue.CountThrottled for all shares.
func (s *SharedQueue[T]) CountThrottled() int { return s.sumCounts((*Queue[T]).CountThrottled) }

// ListQueued returns the queued values, in a deterministic order.
func (s *SharedQueue[T]) ListQueued() []T {
	values := s.direct.ListQueued()
	for _, queue := range s.relays {
		values = append(values, queue.ListQueued()...)
	}
	return values
}

// TrackInteractiveAccounts is that of Queue, for the accounts of all shares together. It also forgets the idle relays.
func (s *SharedQueue[T]) TrackInteractiveAccounts(now time.Duration, bulkCapacity int) {
	s.direct.TrackInteractiveAccounts(now, bulkCapacity)
	s.relays = slices.DeleteFunc(s.relays, func(queue *Queue[T]) bool {
		isIdle := len(queue.accounts) == 0 && now-queue.usedAt > idleRelayLifetime
		if isIdle {
			delete(s.byRelay, queue.relay)
		}
		return isIdle
	})
}
