package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

func TestOneAccountEarnsAtMostHalfOfTheWindow(t *testing.T) {
	clock, countByAccount := new(sched.Virtual), map[string]int{}
	window := newFairWindow(clock, 100, func(started *job[string]) { countByAccount[started.value]++ })
	first := window.addJob("flooding", "flooding")
	for range 999 {
		window.addJob("flooding", "flooding")
	}
	if clock.RunFor(0); countByAccount["flooding"] != initialAccountLimit {
		t.Errorf("%d jobs have started, expected %d", countByAccount["flooding"], initialAccountLimit)
	}
	for range 100 {
		first.recordOutcome(true)
	}
	window.updateAccount(first.account)
	clock.RunFor(0)
	window.addJob("quiet", "quiet")
	clock.RunFor(0)
	if countByAccount["flooding"] != 50 || countByAccount["quiet"] != 1 {
		t.Errorf("started jobs are %v, expected 50 and 1", countByAccount)
	}
	if quiet, flooding := window.getLoad("quiet"), window.getLoad("flooding"); quiet != maxJobsPerTurn+1 || flooding != 1001 {
		t.Errorf("loads are %d and %d, expected %d and 1001", quiet, flooding, maxJobsPerTurn+1)
	}
}

func TestOnlyTheFirstJobOfAnIdleAccountCanBeUrgent(t *testing.T) {
	clock := new(sched.Virtual)
	var order []string
	var window *fairWindow[string]
	window = newFairWindow(clock, 1, func(started *job[string]) {
		order = append(order, started.value)
		clock.After(1, func() { window.removeJob(started) })
	})
	window.addJob("busy", "busy")
	window.addJob("other", "other")
	window.addUrgentJob("busy", "urgent of busy")
	window.addUrgentJob("flooding", "first of two")
	window.addUrgentJob("flooding", "second of two")
	window.addUrgentJob("idle", "urgent")
	window.removeJob(window.addUrgentJob("cancelling", "cancelled"))
	clock.RunFor(100)
	if expected := []string{"urgent", "busy", "other", "first of two", "urgent of busy", "second of two"}; !slices.Equal(order, expected) {
		t.Errorf("the order is %q, expected %q", order, expected)
	}
}

func TestWindowStartsEachJobOnceAndInItsAccountsOrder(t *testing.T) {
	const capacity = 8
	clock, random := new(sched.Virtual), rand.New(rand.NewPCG(1, 2))
	var queued, running []*job[int]
	lastStarted := map[string]int{}
	window := newFairWindow(clock, capacity, func(started *job[int]) {
		index := slices.Index(queued, started)
		if index < 0 || started.value <= lastStarted[started.account.name] || len(running) == capacity {
			t.Fatalf("job %d starts after job %d, with %d running", started.value, lastStarted[started.account.name], len(running))
		}
		queued, running, lastStarted[started.account.name] = slices.Delete(queued, index, index+1), append(running, started), started.value
	})
	removeAny := func(jobs *[]*job[int]) {
		if len(*jobs) > 0 {
			index := random.IntN(len(*jobs))
			window.removeJob((*jobs)[index])
			window.removeJob((*jobs)[index])
			*jobs = slices.Delete(*jobs, index, index+1)
		}
	}
	for number := 1; number < 20000 || len(running) > 0; number++ {
		switch choice := random.IntN(10); {
		case number < 20000 && choice < 5:
			queued = append(queued, window.addJob(fmt.Sprint(random.IntN(5)), number))
		case choice == 5:
			removeAny(&queued)
		default:
			removeAny(&running)
		}
		clock.RunFor(0)
		if window.queuedCount != len(queued) || window.runningCount != len(running) || len(running) == 0 && len(queued) > 0 {
			t.Fatalf("the window counts %d and %d jobs, expected %d queued and %d running", window.queuedCount, window.runningCount, len(queued), len(running))
		}
	}
	if len(window.accounts)+window.turns.Len()+window.sharedLoad != 0 {
		t.Errorf("%d accounts and %d turns remain, expected none", len(window.accounts), window.turns.Len())
	}
}

// startBurst queues groupSize jobs of each of accountCount accounts. One running job ends in each nanosecond.
func startBurst(clock *sched.Virtual, accountCount, groupSize int, observeStart func(account string)) *fairWindow[string] {
	var window *fairWindow[string]
	var lastEnd time.Duration
	window = newFairWindow(clock, 1024, func(started *job[string]) {
		observeStart(started.value)
		lastEnd = max(lastEnd, clock.Now()) + 1
		clock.After(lastEnd-clock.Now(), func() { window.removeJob(started) })
	})
	for number := range accountCount * groupSize {
		window.addJob(fmt.Sprint(number/groupSize), fmt.Sprint(number/groupSize))
	}
	return window
}

func TestFullWindowStartsTheJobsOfAnAccountTogether(t *testing.T) {
	const accountCount = 1000
	for _, groupSize := range []int{1, 4, 10, maxJobsPerTurn} {
		type turn struct {
			account   string
			startedAt time.Duration
		}
		clock, turns := new(sched.Virtual), map[turn]int{}
		startBurst(clock, accountCount, groupSize, func(account string) { turns[turn{account, clock.Now()}]++ })
		clock.RunFor(time.Second)
		if len(turns) != accountCount {
			t.Errorf("%d groups of %d jobs have started in %d turns, expected one each", accountCount, groupSize, len(turns))
		}
	}
}

func TestSingleJobWaitsForOneJobOfEachOtherAccount(t *testing.T) {
	const accountCount, groupSize = 1000, 10
	for arrival := time.Duration(0); arrival < accountCount*groupSize; arrival += 500 {
		clock, startedCount, earlierCount := new(sched.Virtual), 0, -1
		window := startBurst(clock, accountCount, groupSize, func(account string) {
			if account == "quiet" {
				earlierCount = startedCount
			}
			startedCount++
		})
		clock.RunFor(arrival)
		startedCount = 0
		window.addJob("quiet", "quiet")
		clock.RunFor(time.Second)
		if earlierCount < 0 || earlierCount > accountCount+groupSize {
			t.Errorf("a job that arrives after %v has waited for %d others, expected at most %d", arrival, earlierCount, accountCount+groupSize)
		}
	}
}
