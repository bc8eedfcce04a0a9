package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
)

func TestKeyListsMatchSetsAndReuseTheirElements(t *testing.T) {
	const keyCount = 900
	random := rand.New(rand.NewPCG(1, 1))
	var store keyStore
	var lists [3]keyList
	models := [len(lists)]map[trie.Key]endpointStatus{{}, {}, {}}
	for step := range 100_000 {
		index := random.IntN(len(lists))
		key := kindInstance.orderedKey(random.Int64N([]int64{2, 20, keyCount}[index]))
		previous, found := models[index][key]
		next := endpointStatus(random.IntN(int(statusCount)))
		if models[index][key] = next; !found {
			previous = statusAbsent
		} else if next == previous || random.IntN(4) > 0 {
			next = statusAbsent
			delete(models[index], key)
		}
		store.update(&lists[index], &key, previous, next)
		if index == 2 && step%100 != 0 {
			continue
		}
		keys, expected := store.listKeys(lists[index]), slices.SortedFunc(maps.Keys(models[index]), compareKeys)
		slices.SortStableFunc(expected, func(a, b trie.Key) int { return int(models[index][a]) - int(models[index][b]) })
		if !slices.Equal(keys, expected) || (lists[index].head == 0) != (len(expected) == 0) {
			t.Fatalf("step %d: list %+v has keys %x, expected %x", step, lists[index], keys, expected)
		}
	}
	if store.elements.length > keyCount {
		t.Errorf("the store has %d elements for about %d keys, expected at most %d", store.elements.length, keyCount/2, keyCount)
	}
}

func TestTimersLeaveTheHeapInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var heap timerHeap
	var model []timer
	for round := 0; round < 20 || len(model) > 0; round++ {
		for range random.IntN(4*blockLength) * max(0, min(1, 20-round)) {
			model = append(model, timer{time.Duration(random.IntN(50)), kindInstance.orderedKey(random.Int64N(50))})
			heap.push(model[len(model)-1])
		}
		slices.SortFunc(model, func(a, b timer) int { return 256*int(a.deadline-b.deadline) + compareKeys(a.key, b.key) })
		for range min(random.IntN(3*blockLength), len(model)) {
			if *heap.at(0) != model[0] {
				t.Fatalf("first timer is %v, expected %v", *heap.at(0), model[0])
			}
			heap.removeFirst()
			model = model[1:]
		}
	}
	if heap.length != 0 || len(heap.blocks) > 1 {
		t.Errorf("the emptied heap has %d timers in %d blocks, expected none in at most 1", heap.length, len(heap.blocks))
	}
}
