package sched

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/statetimer"
)

// clientTimeSlice is how long the loop starts clients' callbacks before it returns to the others.
const clientTimeSlice = 500 * time.Microsecond

// bulkTimeSlice is the least time for which a worker starts bulk jobs before it yields its processor.
const bulkTimeSlice = time.Millisecond

// A Loop is the production Scheduler.
type Loop struct {
	wakeup chan struct{}
	active sync.WaitGroup // goroutines started by Go
	// The deadlines of timers count from origin, and alarm fires at the first. A runtime timer for each would
	// start a goroutine for each.
	origin time.Time
	alarm  *time.Timer
	// timer belongs to the goroutine of Run.
	timer statetimer.Timer

	mutex       sync.Mutex
	callbacks   []func()
	timers      timerQueue
	clientCalls fairshare.Queue[func()]
	bulkJobs    []func()
	idleWorkers int
	// isWorkerStarting is set from the creation of a bulk worker until it runs.
	isWorkerStarting bool
	stopped          bool
}

// NewLoop returns a Loop that queues callbacks until Run is called.
func NewLoop() *Loop {
	return &Loop{wakeup: make(chan struct{}, 1), origin: time.Now(), alarm: time.NewTimer(math.MaxInt64), idleWorkers: max(1, runtime.GOMAXPROCS(0)-1)}
}

// Run runs callbacks until ctx is done, then waits for the work that has already started.
func (l *Loop) Run(ctx context.Context) {
	var running []func()
	for ctx.Err() == nil {
		l.timer.Set(time.Since(l.origin), statetimer.Idle)
		select {
		case <-ctx.Done():
		case <-l.wakeup:
		case <-l.alarm.C:
			l.queueDueTimers()
		}
		l.timer.Set(time.Since(l.origin), statetimer.Busy)
		l.mutex.Lock()
		running, l.callbacks = l.callbacks, running[:0]
		l.mutex.Unlock()
		for _, callback := range running {
			if ctx.Err() == nil {
				callback()
			}
		}
		clear(running)
		l.runClientCalls(ctx)
	}
	l.mutex.Lock()
	l.stopped, l.callbacks, l.bulkJobs, l.timers = true, nil, nil, timerQueue{}
	l.mutex.Unlock()
	l.active.Wait()
}

// GetStateTimes returns for how long the loop has run callbacks, and has waited for them. Call it on the loop.
func (l *Loop) GetStateTimes() statetimer.Totals { return l.timer.GetTotals(time.Since(l.origin)) }

// Post queues callback for the loop. It is safe for concurrent use and never blocks, so the
// caller bounds how much it posts. Callbacks posted after Run has returned are dropped.
func (l *Loop) Post(callback func()) {
	l.mutex.Lock()
	if !l.stopped {
		l.callbacks = append(l.callbacks, callback)
	}
	l.mutex.Unlock()
	l.requestWakeup()
}

// PostForClient is Post for the work of a client's account. However many of these callbacks wait, they
// delay one from Post by at most clientTimeSlice and one callback.
func (l *Loop) PostForClient(priority fairshare.Priority, account string, callback func()) {
	l.mutex.Lock()
	if !l.stopped {
		l.clientCalls.Push(priority, account, callback)
	}
	l.mutex.Unlock()
	l.requestWakeup()
}

func (l *Loop) runClientCalls(ctx context.Context) {
	l.mutex.Lock()
	for remaining := clientTimeSlice; remaining > 0 && l.clientCalls.Len() > 0 && ctx.Err() == nil; {
		callback, priority := l.clientCalls.Pop()
		l.mutex.Unlock()
		start := time.Now()
		callback()
		elapsed := time.Since(start)
		l.mutex.Lock()
		l.clientCalls.Charge(priority, int64(elapsed))
		remaining -= elapsed
	}
	if l.clientCalls.Len() > 0 {
		l.requestWakeup()
	}
	l.mutex.Unlock()
}

func (l *Loop) requestWakeup() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// Call runs callback on the loop and waits for it. If it returns an error, which is that of ctx,
// callback may still run.
func (l *Loop) Call(ctx context.Context, callback func()) error {
	finished := make(chan struct{})
	l.Post(func() {
		callback()
		close(finished)
	})
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Now implements Scheduler.
func (*Loop) Now() time.Duration { return BootTime() }

// WallTime implements Scheduler.
func (*Loop) WallTime() time.Time { return time.Now() }

// After implements Scheduler.
func (l *Loop) After(delay time.Duration, callback func()) {
	if delay <= 0 {
		l.Post(callback)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.origin)
	if !l.stopped && l.timers.push(now+min(delay, math.MaxInt64-now), callback) {
		l.alarm.Reset(delay)
	}
}

// queueDueTimers puts them behind the posted callbacks, so a reply that has arrived precedes its timeout.
func (l *Loop) queueDueTimers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.origin)
	for l.timers.hasDue(now) {
		l.callbacks = append(l.callbacks, l.timers.pop().callback)
	}
	if len(l.timers.timers) > 0 {
		l.alarm.Reset(l.timers.timers[0].deadline - now)
	}
}

// Go implements Scheduler.
func (l *Loop) Go(class Class, work, done func()) {
	job := func() {
		work()
		if done != nil {
			l.Post(done)
		}
	}
	if class == Urgent {
		l.active.Go(job)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bulkJobs = append(l.bulkJobs, job)
	l.startWorkerIfNeeded()
}

// startWorkerIfNeeded needs the mutex. Each worker starts the next once it runs, so jobs spread over free processors, and
// stay with one goroutine and its caches while there are none. See journal/where-a-storms-time-goes.md.
func (l *Loop) startWorkerIfNeeded() {
	if len(l.bulkJobs) > 0 && l.idleWorkers > 0 && !l.isWorkerStarting {
		l.idleWorkers, l.isWorkerStarting = l.idleWorkers-1, true
		l.active.Go(l.runBulkJobs)
	}
}

// runBulkJobs lets the loop and the network readers run between jobs. Long work takes a time slice at each such yield, so
// the next one is due only after as long as the last has taken. Otherwise that work would leave it one job per slice.
// Short jobs yield once in bulkTimeSlice.
func (l *Loop) runBulkJobs() {
	nextYieldAt := time.Now().Add(bulkTimeSlice)
	for isFirstJob := true; ; isFirstJob = false {
		l.mutex.Lock()
		if isFirstJob {
			l.isWorkerStarting = false
		}
		if len(l.bulkJobs) == 0 {
			l.idleWorkers++
			l.mutex.Unlock()
			return
		}
		job := l.bulkJobs[0]
		l.bulkJobs[0], l.bulkJobs = nil, l.bulkJobs[1:]
		l.startWorkerIfNeeded()
		l.mutex.Unlock()
		job()
		if yieldedAt := time.Now(); !yieldedAt.Before(nextYieldAt) {
			runtime.Gosched()
			nextYieldAt = yieldedAt.Add(2*time.Since(yieldedAt) + bulkTimeSlice)
		}
	}
}
