// Package fairshare divides a bounded resource among keys, so that one key may use much of it while no
// other needs it, and none can lock the others out.
package fairshare

import (
	"container/heap"
	"container/list"
)

// A Set holds weighted values by key, for a caller that evicts from the largest share when it is full.
// Of n keys, one that holds less than 1/n then never loses a value. It is deterministic and not safe for
// concurrent use. The zero value is empty.
type Set[K comparable, V any] struct {
	shares   map[K]*share[K]
	byWeight shareHeap[K]
	weight   int
}

// An Entry identifies one value of a Set. The zero Entry identifies none.
type Entry[K comparable] struct {
	share   *share[K]
	element *list.Element
	weight  int
}

type share[K comparable] struct {
	key       K
	values    list.List // oldest first
	weight    int
	heapIndex int
}

// TotalWeight returns the weight of all values.
func (s *Set[K, V]) TotalWeight() int { return s.weight }

// GetWeight returns the weight of the values of key.
func (s *Set[K, V]) GetWeight(key K) int {
	if owner := s.shares[key]; owner != nil {
		return owner.weight
	}
	return 0
}

// Add charges weight to key until the returned Entry is removed.
func (s *Set[K, V]) Add(key K, value V, weight int) Entry[K] {
	owner := s.shares[key]
	if owner == nil {
		if s.shares == nil {
			s.shares = map[K]*share[K]{}
		}
		owner = &share[K]{key: key}
		s.shares[key] = owner
		heap.Push(&s.byWeight, owner)
	}
	s.addWeight(owner, weight)
	return Entry[K]{share: owner, element: owner.values.PushBack(value), weight: weight}
}

// Remove removes the value of entry and zeroes entry. It does nothing with a zero Entry.
func (s *Set[K, V]) Remove(entry *Entry[K]) {
	owner := entry.share
	if owner == nil {
		return
	}
	owner.values.Remove(entry.element)
	s.addWeight(owner, -entry.weight)
	*entry = Entry[K]{}
	if owner.values.Len() == 0 {
		heap.Remove(&s.byWeight, owner.heapIndex)
		delete(s.shares, owner.key)
	}
}

// FindLargestShare returns the oldest and the newest value of the key with the most weight. The Set
// must not be empty.
func (s *Set[K, V]) FindLargestShare() (oldest, newest V) {
	values := &s.byWeight[0].values
	oldest, _ = values.Front().Value.(V)
	newest, _ = values.Back().Value.(V)
	return oldest, newest
}

func (s *Set[K, V]) addWeight(owner *share[K], weight int) {
	owner.weight += weight
	s.weight += weight
	heap.Fix(&s.byWeight, owner.heapIndex)
}

// A shareHeap has the largest share first.
type shareHeap[K comparable] []*share[K]

func (h *shareHeap[K]) Len() int { return len(*h) }

func (h *shareHeap[K]) Less(i, j int) bool { return (*h)[i].weight > (*h)[j].weight }

func (h *shareHeap[K]) Swap(i, j int) {
	shares := *h
	shares[i], shares[j] = shares[j], shares[i]
	shares[i].heapIndex, shares[j].heapIndex = i, j
}

func (h *shareHeap[K]) Push(element any) {
	added, _ := element.(*share[K])
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *shareHeap[K]) Pop() any {
	shares, last := *h, len(*h)-1
	removed := shares[last]
	shares[last], *h = nil, shares[:last]
	return removed
}
