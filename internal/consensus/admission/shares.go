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
)

// getInitialLimit returns the limit of a new account.
func (q *Queue[T]) getInitialLimit() int {
	if q.relay == "" {
		return initialAccountLimit
	}
	return min(max(q.relayLimit/newAccountDivisor, initialAccountLimit), relaySpareCapacity)
}

// A Payer is an account, within the share of a relay unless Relay is empty.
type Payer struct{ Relay, Account Account }

// A SharedQueue is a Queue for the direct callers and one for each relay. The direct callers have every second turn, and
// the relays divide the others equally. The zero value is empty, and must not be copied after its first use.
type SharedQueue[T any] struct {
	direct Queue[T]
	// relays holds the queues that have had tickets since the last TrackInteractiveAccounts, in the order of their turns.
	relays      []*Queue[T]
	byRelay     map[Account]*Queue[T]
	nextRelay   int
	isRelayTurn bool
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
	return queue.PushAt(value, payer.Account, priority, deadline, position)
}

// Pop returns the next Ticket, or nil if every queued value waits behind the limit of its account or of its relay.
func (s *SharedQueue[T]) Pop() *Ticket[T] { return s.popInTurn((*Queue[T]).Pop) }

// PopInteractive is Pop for the accounts that have no backlog.
func (s *SharedQueue[T]) PopInteractive() *Ticket[T] { return s.popInTurn((*Queue[T]).popInteractive) }

func (s *SharedQueue[T]) popInTurn(pop func(*Queue[T]) *Ticket[T]) *Ticket[T] {
	for range 2 {
		var ticket *Ticket[T]
		if s.isRelayTurn {
			ticket = s.popRelayed(pop)
		} else {
			ticket = pop(&s.direct)
		}
		if s.isRelayTurn = !s.isRelayTurn; ticket != nil {
			return ticket
		}
	}
	return nil
}

func (s *SharedQueue[T]) popRelayed(pop func(*Queue[T]) *Ticket[T]) *Ticket[T] {
	for range s.relays {
		s.nextRelay = (s.nextRelay + 1) % len(s.relays)
		if queue := s.relays[s.nextRelay]; queue.queuedCount > 0 && queue.inFlightCount < queue.relayLimit {
			if ticket := pop(queue); ticket != nil {
				return ticket
			}
		}
	}
	return nil
}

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
		isIdle := len(queue.accounts) == 0
		if isIdle {
			delete(s.byRelay, queue.relay)
		}
		return isIdle
	})
}
