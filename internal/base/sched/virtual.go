package sched

import (
	"container/heap"
	"time"
)

// Virtual is a single-threaded Scheduler in virtual time. Events run in order of their deadline,
// then in the order of their creation.
type Virtual struct {
	// Origin is the wall time at which Now is zero.
	Origin time.Time

	now        time.Duration
	events     eventHeap
	eventCount uint64
}

// Now implements Scheduler.
func (v *Virtual) Now() time.Duration { return v.now }

// WallTime implements Scheduler.
func (v *Virtual) WallTime() time.Time { return v.Origin.Add(v.now) }

// After implements Scheduler.
func (v *Virtual) After(delay time.Duration, callback func()) {
	v.eventCount++
	heap.Push(&v.events, event{v.now + max(delay, 0), v.eventCount, callback})
}

// Go implements Scheduler. Work takes no virtual time.
func (v *Virtual) Go(_ Class, work, done func()) {
	v.After(0, func() {
		work()
		if done != nil {
			v.After(0, done)
		}
	})
}

// RunUntil runs events until condition holds, which it reports, or until timeout has passed.
func (v *Virtual) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := v.now + timeout
	for !condition() {
		if len(v.events) == 0 || v.events[0].deadline > deadline {
			v.now = deadline
			return false
		}
		next, _ := heap.Pop(&v.events).(event)
		v.now = next.deadline
		next.callback()
	}
	return true
}

// RunFor runs the events of the next duration.
func (v *Virtual) RunFor(duration time.Duration) {
	v.RunUntil(duration, func() bool { return false })
}

type event struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

type eventHeap []event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *eventHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.sequence < b.sequence
}

func (h *eventHeap) Push(element any) {
	added, _ := element.(event)
	*h = append(*h, added)
}

func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = event{}, (*h)[:last]
	return removed
}
