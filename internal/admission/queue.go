// Package admission decides the order in which requests reach a batch, and when the leader is at
// fault for a request that does not.
//
// The backlog waits in a Queue at each entry replica, which forwards a bounded window of it to
// the leader's Pool. A Monitor times the leader. Nothing here performs I/O or reads a clock.
//
// Invariant: under any load, the wait at an honest leader is bounded by the windows, not by the
// backlog, so one timeout can tell censorship from overload.
package admission

import (
	"container/heap"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A Queue orders an entry replica's backlog. A higher priority always goes first. Within one
// priority, Pop alternates between the earliest deadline and the author whose turn it is, so that
// neither a host with many urgent requests nor many hosts with few can starve the others.
type Queue[T any] struct {
	classes [schema.PriorityService + 1]class[T]
}

// Len returns the number of queued values.
func (q *Queue[T]) Len() int {
	length := 0
	for i := range q.classes {
		length += len(q.classes[i].orders[byDeadline].items)
	}
	return length
}

// Push adds a value.
func (q *Queue[T]) Push(value T, priority schema.Priority, author schema.PublicKey, deadline time.Duration) {
	q.classes[priority].push(value, author, deadline)
}

// Pop removes the next value. It reports false if the queue is empty.
func (q *Queue[T]) Pop() (T, bool) {
	for i := range q.classes {
		if class := &q.classes[i]; len(class.orders[byDeadline].items) > 0 {
			return class.pop(), true
		}
	}
	var zero T
	return zero, false
}

// The two orders in which a class keeps its items.
const (
	byDeadline = iota
	byRound
	orderCount
)

type class[T any] struct {
	orders    [orderCount]order[T]
	nextOrder int
	arrivals  uint64
	round     int64 // the round of the last item that was popped by round
	authors   map[schema.PublicKey]authorShare
}

type authorShare struct {
	queued    int
	lastRound int64
}

type item[T any] struct {
	value   T
	author  schema.PublicKey
	arrival uint64
	keys    [orderCount]int64
	indexes [orderCount]int
}

func (c *class[T]) push(value T, author schema.PublicKey, deadline time.Duration) {
	if c.authors == nil {
		c.authors = map[schema.PublicKey]authorShare{}
		c.orders[byRound].kind = byRound
	}
	share := c.authors[author]
	share = authorShare{queued: share.queued + 1, lastRound: max(share.lastRound, c.round) + 1}
	c.authors[author] = share
	c.arrivals++
	added := &item[T]{value: value, author: author, arrival: c.arrivals, keys: [orderCount]int64{int64(deadline), share.lastRound}}
	for kind := range c.orders {
		heap.Push(&c.orders[kind], added)
	}
}

func (c *class[T]) pop() T {
	next := c.orders[c.nextOrder].items[0]
	if c.nextOrder == byRound {
		c.round = next.keys[byRound]
	}
	c.nextOrder = (c.nextOrder + 1) % orderCount
	for kind := range c.orders {
		heap.Remove(&c.orders[kind], next.indexes[kind])
	}
	if share := c.authors[next.author]; share.queued == 1 {
		delete(c.authors, next.author)
	} else {
		c.authors[next.author] = authorShare{share.queued - 1, share.lastRound}
	}
	return next.value
}

// An order is a heap of items by one of their keys, then by arrival.
type order[T any] struct {
	kind  int
	items []*item[T]
}

func (o *order[T]) Len() int { return len(o.items) }

func (o *order[T]) Less(i, j int) bool {
	a, b := o.items[i], o.items[j]
	return a.keys[o.kind] < b.keys[o.kind] || a.keys[o.kind] == b.keys[o.kind] && a.arrival < b.arrival
}

func (o *order[T]) Swap(i, j int) {
	o.items[i], o.items[j] = o.items[j], o.items[i]
	o.items[i].indexes[o.kind], o.items[j].indexes[o.kind] = i, j
}

func (o *order[T]) Push(element any) {
	added, _ := element.(*item[T])
	added.indexes[o.kind] = len(o.items)
	o.items = append(o.items, added)
}

func (o *order[T]) Pop() any {
	last := len(o.items) - 1
	removed := o.items[last]
	o.items[last], o.items = nil, o.items[:last]
	return removed
}
