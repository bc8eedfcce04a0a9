package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A few seconds of latency give a quiet host more tickets than any fixed threshold of sparseness.
func TestShortestBacklogWaitsForNoRoundOfTheLongerOnes(t *testing.T) {
	for _, quietCount := range []int{1, initialAccountLimit + 1, maxSparseTickets + 1, 2 * maxSparseTickets} {
		var queue SharedQueue[int]
		pushValues := func(account Account, count int, position time.Duration) {
			for value := range count {
				queue.Push(value, Payer{Account: account}, schema.PriorityService, position, position)
			}
		}
		for number := range 150 {
			pushValues(Account(fmt.Sprint("busy ", number)), 100, 0)
		}
		if ticket := queue.PopInteractive(); ticket != nil {
			t.Fatalf("PopInteractive has returned a value of %s among equal backlogs", ticket.Account())
		}
		pushValues("quiet", quietCount, time.Second)
		first := queue.PopInteractive()
		if first == nil || first.Account() != "quiet" {
			t.Fatalf("PopInteractive has returned %v, expected one of the quiet account's %d values", first, quietCount)
		}
		first.Release(true)
		// Each of its turns follows at most one run for each of the other orders.
		for popCount := 0; queue.CountQueued("quiet") > 0; popCount++ {
			if limit := quietCount * orderCount * maxRunLength; popCount > limit {
				t.Fatalf("%d of %d quiet values are queued after %d have left", queue.CountQueued("quiet"), quietCount, popCount)
			}
			queue.Pop().Release(true)
		}
	}
}

func TestAccountWithoutABacklogPrecedesTheSparseOnesOfAnEarlierSweep(t *testing.T) {
	var queue SharedQueue[int]
	for value := range maxSparseTickets {
		queue.Push(value, Payer{Account: "sparse"}, schema.PriorityService, 0, 0)
	}
	queue.Push(0, Payer{Account: "quiet"}, schema.PriorityService, time.Second, time.Second)
	if ticket := queue.PopInteractive(); ticket == nil || ticket.Account() != "quiet" {
		t.Errorf("PopInteractive has returned %v, expected the quiet account's value", ticket)
	}
}

func TestStreamOfAccountsWithoutABacklogStarvesNoSparseOne(t *testing.T) {
	const streamLength = 10
	var queue SharedQueue[int]
	for value := range maxSparseTickets {
		queue.Push(value, Payer{Account: "sparse"}, schema.PriorityService, time.Minute, 0)
	}
	for number := 0; queue.CountQueued("sparse") > 0; number++ {
		if number > 10*streamLength*maxSparseTickets {
			t.Fatalf("%d values of the sparse account are queued after %d others", queue.CountQueued("sparse"), number)
		}
		queue.Push(0, Payer{Account: Account(fmt.Sprint(number))}, schema.PriorityService, 0, 0)
		if number >= streamLength {
			queue.Pop().Release(true)
		}
	}
}
