// Package workqueue runs many mostly idle tasks on a bounded number of goroutines. An idle or
// queued task has no goroutine, and so no stack.
//
// Invariants: tasks start in the order in which they were scheduled. A task never runs concurrently
// with itself, and each call of Schedule is followed by a run that starts after it. A task is queued
// at most once, so the number of tasks bounds the queue.
package workqueue

import (
	"sync"
	"time"
)

// A Queue is safe for concurrent use, and so are its tasks.
type Queue struct {
	// mutex also guards the fields of every task.
	mutex                       sync.Mutex
	runEnded                    sync.Cond
	pending                     []*Task
	workerCount, maxWorkerCount int
	isClosed                    bool
	stalls                      stallDetector
}

// New returns a Queue that runs at most maxWorkerCount tasks at once.
func New(maxWorkerCount int) *Queue {
	q := &Queue{maxWorkerCount: maxWorkerCount}
	q.runEnded.L = &q.mutex
	return q
}

// Close waits for the running tasks. No task starts afterwards.
func (q *Queue) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed, q.pending = true, nil
	for q.workerCount > 0 {
		q.runEnded.Wait()
	}
}

// A Task is a function that runs once for any number of calls of Schedule that precede its start.
type Task struct {
	queue                            *Queue
	run                              func()
	timer                            *time.Timer
	isScheduled, isRunning, isClosed bool
}

// NewTask returns an idle task.
func (q *Queue) NewTask(run func()) *Task { return &Task{queue: q, run: run} }

// Schedule queues the task. If it is running, it is queued when that run ends.
func (t *Task) Schedule() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.isScheduled || t.isClosed || q.isClosed {
		return
	}
	t.isScheduled = true
	if t.isRunning {
		return
	}
	q.pending = append(q.pending, t)
	if !q.startWorker() {
		q.watchForStall()
	}
}

// startWorker reports false if the queue has all its workers. The caller holds the mutex.
func (q *Queue) startWorker() bool {
	if q.workerCount >= q.getWorkerLimit() {
		return false
	}
	q.workerCount++
	go q.runWorker()
	return true
}

// Run calls run as a task of q, which must not be closed, and waits for its end.
func (q *Queue) Run(run func()) {
	done := make(chan struct{})
	q.NewTask(func() {
		defer close(done)
		run()
	}).Schedule()
	<-done
}

// ScheduleAfter calls Schedule after delay. It replaces the previous call's timer.
func (t *Task) ScheduleAfter(delay time.Duration) {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	switch {
	case t.isClosed:
	case t.timer == nil:
		t.timer = time.AfterFunc(delay, t.Schedule)
	default:
		t.timer.Reset(delay)
	}
}

// Close stops the task's timer and waits until the task is not running. It never runs afterwards.
func (t *Task) Close() {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	t.isClosed = true
	if t.timer != nil {
		t.timer.Stop()
	}
	for t.isRunning {
		t.queue.runEnded.Wait()
	}
}

func (q *Queue) runWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 && q.workerCount <= q.getWorkerLimit() {
		t := q.pending[0]
		q.pending[0], q.pending = nil, q.pending[1:]
		if t.isClosed {
			continue
		}
		t.isScheduled, t.isRunning = false, true
		stallNumber := q.stalls.recordStart()
		q.mutex.Unlock()
		t.run()
		q.mutex.Lock()
		q.stalls.recordEnd(stallNumber)
		t.isRunning = false
		if t.isScheduled && !q.isClosed {
			q.pending = append(q.pending, t)
			q.watchForStall()
		}
		q.runEnded.Broadcast()
	}
	q.workerCount--
	q.runEnded.Broadcast()
}
