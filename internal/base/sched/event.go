package sched

// An Event is a list of callbacks on one loop. The zero value is ready to use, and must not be copied afterwards.
type Event[T any] struct{ first, last *subscription[T] }

// A subscription is an element of an Event. Its owner may embed it, and so allocate nothing for it.
type subscription[T any] struct {
	// event is nil unless the subscription is in that list.
	event          *Event[T]
	previous, next *subscription[T]
	subscriber     subscriber[T]
}

type subscriber[T any] interface{ notify(T) }

type subscriberFunc[T any] func(T)

func (f subscriberFunc[T]) notify(value T) { f(value) }

// Subscribe adds callback until remove is called. Both take constant time.
func (e *Event[T]) Subscribe(callback func(T)) (remove func()) {
	added := new(subscription[T])
	e.add(added, subscriberFunc[T](callback))
	return added.remove
}

func (e *Event[T]) add(s *subscription[T], receiver subscriber[T]) {
	*s = subscription[T]{event: e, previous: e.last, subscriber: receiver}
	if e.last == nil {
		e.first = s
	} else {
		e.last.next = s
	}
	e.last = s
}

// remove releases the subscriber. Only the first call has an effect.
func (s *subscription[T]) remove() {
	if s.event == nil {
		return
	}
	if s.previous == nil {
		s.event.first = s.next
	} else {
		s.previous.next = s.next
	}
	if s.next == nil {
		s.event.last = s.previous
	} else {
		s.next.previous = s.previous
	}
	*s = subscription[T]{}
}

// Publish calls the callbacks in the order of their subscription. It skips those that are added or removed meanwhile.
func (e *Event[T]) Publish(value T) {
	current := make([]*subscription[T], 0, 8)
	for s := e.first; s != nil; s = s.next {
		current = append(current, s)
	}
	for _, s := range current {
		if s.event != nil {
			s.subscriber.notify(value)
		}
	}
}
