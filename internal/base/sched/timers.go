package sched

import "time"

// timerArity children of one node fill less than two cache lines.
const timerArity = 4

type timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

func (t *timer) precedes(other *timer) bool {
	return t.deadline < other.deadline || t.deadline == other.deadline && t.sequence < other.sequence
}

// A timerQueue is a heap of callbacks, in order of their deadline and then of their creation. Package container/heap
// would allocate for each push and each pop.
type timerQueue struct {
	timers    []timer
	pushCount uint64
}

// push reports whether the new timer is the first.
func (q *timerQueue) push(deadline time.Duration, callback func()) (isFirst bool) {
	q.pushCount++
	added, index := timer{deadline, q.pushCount, callback}, len(q.timers)
	q.timers = append(q.timers, added)
	for ; index > 0 && added.precedes(&q.timers[(index-1)/timerArity]); index = (index - 1) / timerArity {
		q.timers[index] = q.timers[(index-1)/timerArity]
	}
	q.timers[index] = added
	return index == 0
}

// hasDue reports whether a deadline is at most now.
func (q *timerQueue) hasDue(now time.Duration) bool {
	return len(q.timers) > 0 && q.timers[0].deadline <= now
}

// pop removes the first timer, which must exist.
func (q *timerQueue) pop() timer {
	count := len(q.timers) - 1
	first, moved := q.timers[0], q.timers[count]
	index := 0
	for child := 1; child < count; child = index*timerArity + 1 {
		for sibling, end := child+1, min(child+timerArity, count); sibling < end; sibling++ {
			if q.timers[sibling].precedes(&q.timers[child]) {
				child = sibling
			}
		}
		if moved.precedes(&q.timers[child]) {
			break
		}
		q.timers[index], index = q.timers[child], child
	}
	q.timers[index] = moved
	q.timers[count], q.timers = timer{}, q.timers[:count]
	if cap(q.timers) > 1024 && count < cap(q.timers)/8 { // A burst must not keep its memory.
		q.timers = append(make([]timer, 0, 2*count), q.timers...)
	}
	return first
}
