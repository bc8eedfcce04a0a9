package admission

// A heapElement knows its index, so that heap.Fix and heap.Remove can find it.
type heapElement[E any] interface {
	isBefore(other E) bool
	setHeapIndex(index int)
}

// An indexedHeap implements heap.Interface.
type indexedHeap[E heapElement[E]] []E

func (h *indexedHeap[E]) Len() int { return len(*h) }

func (h *indexedHeap[E]) Less(i, j int) bool { return (*h)[i].isBefore((*h)[j]) }

func (h *indexedHeap[E]) Swap(i, j int) {
	elements := *h
	elements[i], elements[j] = elements[j], elements[i]
	elements[i].setHeapIndex(i)
	elements[j].setHeapIndex(j)
}

func (h *indexedHeap[E]) Push(element any) {
	added, _ := element.(E)
	added.setHeapIndex(len(*h))
	*h = append(*h, added)
}

func (h *indexedHeap[E]) Pop() any {
	elements, last := *h, len(*h)-1
	removed := elements[last]
	clear(elements[last:])
	*h = elements[:last]
	return removed
}
