package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestRelaysGetEqualTurnsHoweverManyAccountsTheyName(t *testing.T) {
	var queue SharedQueue[Account]
	for index := range 3000 {
		queue.Push("large", Payer{"large", Account(fmt.Sprint(index))}, schema.PriorityRemoval, 0, 0)
		queue.Push("small", Payer{"small", "host"}, schema.PriorityService, 1, 0)
		queue.Push("", Payer{Account: "host"}, schema.PriorityService, 1, 0)
	}
	counts := map[Account]int{}
	for range 4000 {
		ticket := queue.Pop()
		counts[ticket.Value]++
		ticket.Release(true)
	}
	if counts["large"] != 1000 || counts["small"] != 1000 || queue.Len() != 5000 || len(queue.ListQueued()) != 5000 {
		t.Errorf("turns by relay are %v with %d values left, expected 1000 for each relay and 5000", counts, queue.Len())
	}
}

func TestAbandonedValueMakesTheNewestGoFirstForAWhile(t *testing.T) {
	var queue Queue[int]
	var tickets []*Ticket[int]
	for value := range 4 {
		tickets = append(tickets, queue.Push(value, "host", schema.PriorityService, 10))
	}
	queue.Push(4, "host", schema.PriorityService, 1)
	tickets[0].Abandon()
	for value := 5; value < 9; value++ {
		queue.Push(value, "host", schema.PriorityService, 10)
	}
	var order []int
	for queue.Len() > 0 {
		ticket := queue.Pop()
		order = append(order, ticket.Value)
		ticket.Release(true)
	}
	if expected := []int{4, 8, 7, 6, 5, 1, 2, 3}; !slices.Equal(order, expected) {
		t.Errorf("values left in the order %v, expected %v", order, expected)
	}
}

func TestNewAccountOfAProvenRelayStartsWithAWholeTurn(t *testing.T) {
	var queue SharedQueue[int]
	countStarted := func(account Account) (count int) {
		for range 2 * relaySpareCapacity {
			queue.Push(0, Payer{"relay", account}, schema.PriorityService, 0, 0)
		}
		for queue.Pop() != nil {
			count++
		}
		return count
	}
	releaseTickets := func(count int, isUseful bool) {
		for range count {
			queue.Push(0, Payer{"relay", "other"}, schema.PriorityService, 0, 0)
			queue.Pop().Release(isUseful)
		}
	}
	countStarted("first") // It uses the spare capacity.
	if count := countStarted("early"); count != initialAccountLimit {
		t.Errorf("a new relay's account has %d values in flight, expected %d", count, initialAccountLimit)
	}
	releaseTickets(1000, true)
	if count := countStarted("late"); count != relaySpareCapacity {
		t.Errorf("a proven relay's account has %d values in flight, expected %d", count, relaySpareCapacity)
	}
	releaseTickets(980, false)
	if count := countStarted("after waste"); count != initialAccountLimit {
		t.Errorf("a wasteful relay's account has %d values in flight, expected %d", count, initialAccountLimit)
	}
}

func TestRelayedGroupLeavesInOneRunWithinItsRelaysShare(t *testing.T) {
	const groupSize = initialAccountLimit
	var queue SharedQueue[Payer]
	for index := range 3000 {
		for _, payer := range []Payer{{"groups", Account(fmt.Sprint(index % 750))}, {"singles", Account(fmt.Sprint(index))}, {Account: "host"}} {
			queue.Push(payer, payer, schema.PriorityService, 0, time.Duration(index))
		}
	}
	var order []Payer
	counts := map[Account]int{}
	for range 1000 * groupSize {
		ticket := queue.Pop()
		order = append(order, ticket.Value)
		counts[ticket.Value.Relay]++
		ticket.Release(true)
	}
	groupCount := len(slices.DeleteFunc(slices.Compact(order), func(payer Payer) bool { return payer.Relay != "groups" }))
	if groupCount != 250 || counts["groups"] != 1000 || counts["singles"] != 1000 {
		t.Errorf("turns by relay are %v with %d runs of groups, expected 1000 for each relay and 250", counts, groupCount)
	}
}

func TestIdleRelayKeepsItsLimitForAWhile(t *testing.T) {
	var queue SharedQueue[int]
	for range 1000 {
		queue.Push(0, Payer{"relay", "host"}, schema.PriorityService, 0, 0)
		queue.Pop().Release(true)
	}
	queue.TrackInteractiveAccounts(idleRelayLifetime, 0)
	if relay := queue.byRelay["relay"]; relay == nil || relay.relayLimit <= initialRelayLimit {
		t.Fatal("the relay has lost its limit within idleRelayLifetime")
	}
	queue.TrackInteractiveAccounts(idleRelayLifetime+1, 0)
	if len(queue.byRelay)+len(queue.relays) > 0 {
		t.Error("the relay is retained after idleRelayLifetime")
	}
}
