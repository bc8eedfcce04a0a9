package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestQueueReturnsEveryValueOnceInPriorityOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[int]
	var queued []*Ticket[int]
	for value := range 5000 {
		queued = append(queued, queue.Push(value, Account(fmt.Sprint(random.IntN(9))), schema.Priority(random.IntN(3)), time.Duration(random.IntN(100))))
		if index := random.IntN(20 * len(queued)); index < len(queued) {
			queued[index].Release(false)
			queued = slices.Delete(queued, index, index+1)
		}
		for random.IntN(2) == 0 && len(queued) > 0 {
			isUrgentTurn := queue.nextOrder == byUrgency
			popped := queue.Pop()
			index := slices.Index(queued, popped)
			if index < 0 {
				t.Fatalf("Pop returned %v, which is not queued", popped)
			}
			queued = slices.Delete(queued, index, index+1)
			for _, other := range queued {
				if other.priority < popped.priority && (isUrgentTurn || queue.runLength > 1 || other.Account() == popped.Account()) {
					t.Fatalf("Pop returned %d of priority %d before %d of priority %d", popped.Value, popped.priority, other.Value, other.priority)
				}
			}
			popped.Release(random.IntN(2) == 0)
		}
		if queue.Len() != len(queued) || len(queue.ListQueued()) != len(queued) {
			t.Fatalf("Len is %d and %d values are listed, expected %d", queue.Len(), len(queue.ListQueued()), len(queued))
		}
	}
	for _, ticket := range queued {
		ticket.Release(false)
	}
	if len(queue.accounts) != 0 || queue.CountThrottled() != 0 || queue.inFlightCount != 0 {
		t.Errorf("queue without tickets is %+v, expected no accounts and zero counts", queue)
	}
}

func TestQueueServesTheEarliestDeadlineAndASmallHostBehindABacklog(t *testing.T) {
	for _, priority := range []schema.Priority{schema.PriorityService, schema.PriorityRemoval} {
		var queue Queue[string]
		for range 10000 {
			queue.Push("backlog", "large", priority, time.Minute)
		}
		queue.Push("expiring", "large", priority, time.Second)
		queue.Push("small host", "small", schema.PriorityService, time.Hour)
		var first []string
		for range 4 {
			first = append(first, queue.Pop().Value)
		}
		if first[0] != "expiring" || !slices.Contains(first, "small host") {
			t.Errorf("first values are %q behind priority %d, expected the expiring one first and the small host's among them", first, priority)
		}
	}
}

func TestWasteShrinksOnlyItsOwnAccountLimit(t *testing.T) {
	var queue Queue[bool]
	for range 10000 {
		queue.Push(false, "wasteful", schema.PriorityRemoval, 0)
		queue.Push(true, "useful", schema.PriorityService, time.Minute)
	}
	var counts map[Account]int
	for range 8 {
		var inFlight []*Ticket[bool]
		for ticket := queue.Pop(); ticket != nil; ticket = queue.Pop() {
			inFlight = append(inFlight, ticket)
		}
		counts = map[Account]int{}
		for _, ticket := range inFlight {
			counts[ticket.Account()]++
			ticket.Release(ticket.Value)
		}
		if counts["wasteful"] > spareCapacity {
			t.Fatalf("wasteful account had %d values in flight, expected at most %d", counts["wasteful"], spareCapacity)
		}
	}
	if counts["useful"] < MaxWindowCost/4 || counts["wasteful"] != minAccountLimit {
		t.Errorf("values in flight in the eighth round are %v, expected at least %d useful and %d wasteful", counts, MaxWindowCost/4, minAccountLimit)
	}
}

// newBackloggedQueue returns a queue in which accountCount accounts have long backlogs and high limits.
func newBackloggedQueue(accountCount int) *Queue[int] {
	queue := new(Queue[int])
	for value := range 1000 * accountCount {
		queue.Push(value, Account(fmt.Sprint(value%accountCount)), schema.PriorityService, time.Minute)
	}
	for range 100 * accountCount {
		queue.Pop().Release(true)
	}
	return queue
}

func TestQueueServesBacklogsInRunsAndEqually(t *testing.T) {
	const accountCount, popCount = 10, 200 * maxRunLength
	queue, counts, runCount := newBackloggedQueue(accountCount), map[Account]int{}, 0
	var previous Account
	for range popCount {
		ticket := queue.Pop()
		if ticket.Account() != previous {
			runCount++
		}
		previous = ticket.Account()
		counts[previous]++
		ticket.Release(true)
	}
	if maxRunCount := popCount/maxRunLength + 1; runCount > maxRunCount {
		t.Errorf("%d values left in %d runs, expected at most %d", popCount, runCount, maxRunCount)
	}
	for account, count := range counts {
		if maxCount := popCount/accountCount + 2*maxRunLength; count > maxCount {
			t.Errorf("account %s had %d values, expected at most %d", account, count, maxCount)
		}
	}
}

func TestSparseAccountAndRemovalWaitForNoRun(t *testing.T) {
	for account, priority := range map[Account]schema.Priority{"sparse": schema.PriorityService, "3": schema.PriorityRemoval} {
		queue := newBackloggedQueue(10)
		for offset := range 2 * maxRunLength {
			awaited := queue.Push(0, account, priority, time.Hour)
			for popCount := range orderCount + offset {
				queue.Pop().Release(true)
				if popCount == orderCount-1 && !awaited.isInFlight {
					t.Fatalf("the value of account %s is still queued after %d others", account, orderCount)
				}
			}
		}
	}
}

func TestSparseAccountsAndRemovalsDoNotStarveABacklog(t *testing.T) {
	queue, servedCount := newBackloggedQueue(1), 0
	for value := range 600 {
		queue.Push(value, "removals", schema.PriorityRemoval, 0)
		if value%2 == 0 {
			queue.Push(value, Account(fmt.Sprint("sparse", value)), schema.PriorityService, 0)
		}
		ticket := queue.Pop()
		if ticket.Account() == "0" {
			servedCount++
		}
		ticket.Release(true)
	}
	if servedCount < 30 {
		t.Errorf("the backlog had %d of 600 values, expected at least 30", servedCount)
	}
}
