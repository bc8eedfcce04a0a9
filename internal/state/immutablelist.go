package state

import "github.com/lomafreight/septet/internal/base/wire"

// An immutableList is comparable, as a field of a wire.Extension must be, and is zero if it is empty.
// Its elements are never modified.
type immutableList[T any] struct{ elements *[]T }

func makeImmutableList[T any](elements []T) immutableList[T] {
	if len(elements) == 0 {
		return immutableList[T]{}
	}
	return immutableList[T]{new(elements)}
}

func (l immutableList[T]) listElements() []T {
	if l.elements == nil {
		return nil
	}
	return *l.elements
}

func wireImmutableList[T any, P wire.Pointer[T]](c *wire.Codec, list *immutableList[T], maxCount int) {
	elements := list.listElements()
	if wire.List[T, P](c, &elements, maxCount); c.Decoding() {
		*list = makeImmutableList(elements)
	}
}
