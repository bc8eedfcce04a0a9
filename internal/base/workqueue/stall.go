package workqueue

import "time"

// A stallDetector counts the runs that were in progress when a queue with pending tasks finished none for timeout.
// The zero value detects no stall. The mutex of the queue guards it.
type stallDetector struct {
	timeout         time.Duration
	maxStalledCount int

	runningCount, stalledCount int
	// stallNumber increases at each stall, so a run is stalled if it started at a lower one.
	stallNumber uint64
	// lastProgress is the time of the latest start or end of a run.
	lastProgress time.Time
	isTimerSet   bool
}

// NewStallTolerant returns a Queue for tasks that may block indefinitely, as on a hung file system. If tasks are pending and none
// starts or ends for stallTimeout, the running ones no longer count towards maxWorkerCount. That applies to at most maxStalledCount.
func NewStallTolerant(maxWorkerCount, maxStalledCount int, stallTimeout time.Duration) *Queue {
	q := New(maxWorkerCount)
	q.stalls = stallDetector{timeout: stallTimeout, maxStalledCount: maxStalledCount}
	return q
}

func (s *stallDetector) recordStart() (stallNumber uint64) {
	s.runningCount++
	s.lastProgress = time.Now()
	return s.stallNumber
}

func (s *stallDetector) recordEnd(stallNumber uint64) {
	s.runningCount--
	s.lastProgress = time.Now()
	if stallNumber != s.stallNumber {
		s.stalledCount--
	}
}

func (q *Queue) getWorkerLimit() int {
	return q.maxWorkerCount + min(q.stalls.stalledCount, q.stalls.maxStalledCount)
}

// watchForStall is called with the mutex whenever a task may have to wait for a worker.
func (q *Queue) watchForStall() {
	s := &q.stalls
	if s.timeout == 0 || s.isTimerSet || len(q.pending) == 0 {
		return
	}
	s.isTimerSet = true
	time.AfterFunc(s.timeout-time.Since(s.lastProgress), func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if len(q.pending) > 0 && time.Since(s.lastProgress) >= s.timeout {
			s.stallNumber++
			s.stalledCount, s.lastProgress = s.runningCount, time.Now()
			for range min(len(q.pending), q.maxWorkerCount) {
				q.startWorker()
			}
		}
		s.isTimerSet = false
		q.watchForStall()
	})
}
