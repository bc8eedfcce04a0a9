package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestBulkAccountsAreThrottledOnlyWhileOutnumbered(t *testing.T) {
	const bulkCount = 10
	var queue Queue[bool]
	var now time.Duration
	// runRounds returns the number of bulk values that were in flight in the last round of four seconds.
	runRounds := func(interactiveCount int) (inFlightCount int) {
		for range 20 {
			now += 200 * time.Millisecond
			queue.TrackInteractiveAccounts(now, 0)
			for index := 0; queue.Len() < MaxWindowCost; index++ {
				queue.Push(true, Account(fmt.Sprint("bulk ", index%bulkCount)), schema.PriorityService, now)
			}
			for index := range interactiveCount {
				queue.Push(false, Account(fmt.Sprint("interactive ", index)), schema.PriorityService, now)
			}
			var inFlight []*Ticket[bool]
			for range MaxWindowCost / 2 {
				ticket := queue.Pop()
				if ticket != nil {
					inFlight = append(inFlight, ticket)
				}
			}
			for _, ticket := range inFlight {
				ticket.Release(true)
			}
			inFlightCount = len(inFlight) - interactiveCount
		}
		return inFlightCount
	}
	for _, interactiveCount := range []int{0, bulkCount, 3 * bulkCount, 0} {
		count := runRounds(interactiveCount)
		if interactiveCount > bulkCount && (count > spareCapacity || queue.CountThrottled() != queue.Len()) {
			t.Errorf("%d bulk values are in flight and %d of %d throttled, expected at most %d and all", count, queue.CountThrottled(), queue.Len(), spareCapacity)
		}
		if interactiveCount <= bulkCount && count+interactiveCount != MaxWindowCost/2 {
			t.Errorf("%d bulk values are in flight beside %d interactive accounts, expected a full window", count, interactiveCount)
		}
	}
}

func TestBulkAccountIsNotOutnumberedByItselfAndOneOther(t *testing.T) {
	var queue Queue[bool]
	queue.TrackInteractiveAccounts(0, 0)
	for _, account := range []Account{"bulk", "other"} {
		queue.Push(false, account, schema.PriorityService, 0).Release(true)
	}
	var inFlight *Ticket[bool]
	for range 2 * initialAccountLimit {
		queue.Push(true, "bulk", schema.PriorityService, 0)
		inFlight = queue.Pop()
	}
	inFlight.Release(true)
	queue.Push(true, "bulk", schema.PriorityService, 0)
	if count := queue.CountThrottled(); count != 0 {
		t.Errorf("%d values are throttled, expected none", count)
	}
}

func TestBacklogsDivideTheBulkCapacityAndCountAsThrottled(t *testing.T) {
	var queue Queue[int]
	queue.TrackInteractiveAccounts(0, 200)
	for _, account := range []Account{"a", "b", "c"} {
		queue.Push(0, account, schema.PriorityService, 0)
		queue.Pop().Release(true)
	}
	for range 2000 {
		queue.Push(0, "first", schema.PriorityService, 0)
		queue.Push(0, "second", schema.PriorityService, 0)
	}
	var inFlight []*Ticket[int]
	for range 5 {
		for _, ticket := range inFlight {
			ticket.Release(true)
		}
		inFlight = nil
		for ticket := queue.Pop(); ticket != nil; ticket = queue.Pop() {
			inFlight = append(inFlight, ticket)
		}
	}
	if len(inFlight) != 200 || queue.CountThrottled() != queue.Len() {
		t.Errorf("%d values are in flight and %d of %d throttled, expected 200 and all", len(inFlight), queue.CountThrottled(), queue.Len())
	}
}
