package state

import (
	"bytes"
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
)

type timer struct {
	deadline time.Duration
	key      trie.Key
}

func (t *timer) isBefore(other *timer) bool {
	return t.deadline < other.deadline || t.deadline == other.deadline && bytes.Compare(t.key[:], other.key[:]) < 0
}

// A timerHeap is a min-heap in the order of deadline and key. With four children to an element, a removal has half the cache misses of a binary one.
type timerHeap struct{ blockArray[timer] }

const heapArity = 4

func (h *timerHeap) push(added timer) {
	index := h.grow()
	for ; index > 0 && added.isBefore(h.at((index-1)/heapArity)); index = (index - 1) / heapArity {
		*h.at(index) = *h.at((index - 1) / heapArity)
	}
	*h.at(index) = added
}

func (h *timerHeap) removeFirst() {
	moved, index := h.removeLast(), 0
	if h.length == 0 {
		return
	}
	for first := 1; first < h.length; first = heapArity*index + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, h.length); child++ {
			if h.at(child).isBefore(h.at(least)) {
				least = child
			}
		}
		if !h.at(least).isBefore(&moved) {
			break
		}
		*h.at(index), index = *h.at(least), least
	}
	*h.at(index) = moved
}
