package admission

import (
	"fmt"
	"slices"
	"testing"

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
