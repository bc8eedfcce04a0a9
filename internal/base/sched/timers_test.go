package sched

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimerQueueMatchesASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue timerQueue
	var expected []timer
	// Each phase has another share of pushes, so the queue grows past its shrinking threshold and then drains.
	for _, pushPercent := range []int{50, 90, 5, 60, 0} {
		for range 4000 {
			if random.IntN(100) < pushPercent {
				added := timer{deadline: time.Duration(random.IntN(300)), sequence: queue.pushCount + 1}
				index, _ := slices.BinarySearchFunc(expected, added.deadline+1, func(t timer, deadline time.Duration) int { return cmp.Compare(t.deadline, deadline) })
				expected = slices.Insert(expected, index, added)
				if isFirst := queue.push(added.deadline, nil); isFirst != (index == 0) {
					t.Fatalf("push returned %t for the timer at index %d", isFirst, index)
				}
			} else if len(expected) > 0 {
				if actual := queue.pop(); actual.sequence != expected[0].sequence {
					t.Fatalf("popped timer %d, expected %d", actual.sequence, expected[0].sequence)
				}
				expected = expected[1:]
			}
		}
	}
	if queue.hasDue(math.MaxInt64) || cap(queue.timers) > 1024 {
		t.Errorf("the drained queue has %d timers and a capacity of %d", len(queue.timers), cap(queue.timers))
	}
}

func TestLoopRunsEachTimerAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, start := NewLoop(), time.Now()
		var actual []time.Duration
		recordTime := func() { actual = append(actual, time.Since(start)) }
		loop.After(math.MaxInt64, recordTime)
		loop.After(time.Hour, recordTime)
		loop.After(time.Second, func() {
			recordTime()
			loop.After(time.Minute, recordTime)
			loop.After(time.Millisecond, recordTime)
		})
		go loop.Run(t.Context())
		time.Sleep(2 * time.Hour)
		synctest.Wait()
		if expected := []time.Duration{time.Second, time.Second + time.Millisecond, time.Second + time.Minute, time.Hour}; !slices.Equal(actual, expected) {
			t.Errorf("timers ran at %v, expected %v", actual, expected)
		}
	})
}
