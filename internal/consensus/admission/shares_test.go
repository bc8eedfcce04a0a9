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
