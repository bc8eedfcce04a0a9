package fairshare

// A HeapElement knows its index, so that heap.Fix and heap.Remove can find it.
type HeapElement[E any] interface {
	IsBefore(other E) bool
	SetHeapIndex(index int)
}

// A Heap implements heap.Interface.
type Heap[E HeapElement[E]] []E

func (h *Heap[E]) Len() int { return len(*h) }

func (h *Heap[E]) Less(i, j int) bool { return (*h)[i].IsBefore((*h)[j]) }

func (h *Heap[E]) Swap(i, j int) {
	elements := *h
	elements[i], elements[j] = elements[j], elements[i]
	elements[i].SetHeapIndex(i)
	elements[j].SetHeapIndex(j)
}

// Push implements heap.Interface.
func (h *Heap[E]) Push(element any) {
	added, _ := element.(E)
	added.SetHeapIndex(len(*h))
	*h = append(*h, added)
}

// Pop implements heap.Interface.
func (h *Heap[E]) Pop() any {
	elements, last := *h, len(*h)-1
	removed := elements[last]
	clear(elements[last:])
	*h = elements[:last]
	return removed
}
