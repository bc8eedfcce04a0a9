package sched

import "container/list"

// An Event is a list of callbacks on one loop. The zero value is ready to use, and must not be copied afterwards.
type Event[T any] struct{ subscriptions list.List }

type subscription[T any] struct{ callback func(T) }

// Subscribe adds callback until remove is called. Both take constant time.
func (e *Event[T]) Subscribe(callback func(T)) (remove func()) {
	added := &subscription[T]{callback}
	element := e.subscriptions.PushBack(added)
	return func() {
		added.callback = nil
		e.subscriptions.Remove(element)
	}
}

// Publish calls the callbacks in the order of their subscription. It skips those that are added or removed meanwhile.
func (e *Event[T]) Publish(value T) {
	current := make([]*subscription[T], 0, e.subscriptions.Len())
	for element := e.subscriptions.Front(); element != nil; element = element.Next() {
		current = append(current, element.Value.(*subscription[T]))
	}
	for _, s := range current {
		if s.callback != nil {
			s.callback(value)
		}
	}
}
