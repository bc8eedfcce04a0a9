package fairshare

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestQueueReturnsEachAccountsValuesOnceAndInOrder(t *testing.T) {
	type stream struct {
		priority Priority
		account  string
	}
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[int]
	var streams []stream
	expected := map[stream][]int{}
	const valueCount = 5000
	for value := range valueCount {
		pushed := stream{Priority(random.IntN(int(priorityCount))), strconv.Itoa(random.IntN(5))}
		queue.Push(pushed.priority, pushed.account, value)
		streams, expected[pushed] = append(streams, pushed), append(expected[pushed], value)
		for queue.Len() > 0 && (random.IntN(2) == 0 || value == valueCount-1) {
			popped, priority := queue.Pop()
			queue.Charge(priority, random.Int64N(100))
			from := streams[popped]
			if priority != from.priority || slices.Index(expected[from], popped) != 0 {
				t.Fatalf("Pop returned %d of priority %d, expected the first of %v in %v", popped, priority, expected[from], from)
			}
			expected[from] = expected[from][1:]
		}
	}
	for from, values := range expected {
		if len(values) > 0 || len(queue.classes[from.priority].values) > 0 {
			t.Errorf("stream %v retains the values %v, or an account", from, values)
		}
	}
}

func TestEachPriorityGetsThreeTimesTheNextWhateverItsValuesCost(t *testing.T) {
	var queue Queue[int64]
	for priority, cost := range []int64{100, 1, 7, 20} {
		queue.Push(Priority(priority), "", cost)
	}
	var totals [priorityCount]float64
	for range 100_000 {
		cost, priority := queue.Pop()
		queue.Charge(priority, cost)
		queue.Push(priority, "", cost)
		totals[priority] += float64(cost)
	}
	for priority := range priorityCount - 1 {
		if ratio := totals[priority] / totals[priority+1]; ratio < 2.9 || ratio > 3.1 {
			t.Errorf("costs by priority are %v, expected ratios of 3", totals)
		}
	}
}

func TestBacklogsDelayNeitherAnotherAccountNorAHigherPriority(t *testing.T) {
	var queue Queue[string]
	for index := range 1000 {
		queue.Push(PriorityRefresh, "flooding", "backlog")
		queue.Push(PriorityRequest, strconv.Itoa(index), "backlog")
	}
	for range 100 {
		queue.Push(PriorityRefresh, "other", "other")
		var values []string
		for range 3 {
			value, priority := queue.Pop()
			queue.Charge(priority, 1)
			values = append(values, value)
		}
		if !slices.Contains(values, "other") {
			t.Fatalf("next values are %q, expected the other account's among them", values)
		}
	}
}
