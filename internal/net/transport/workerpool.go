package transport

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
)

// A job returns how much it has used of its pool's resource: nanoseconds, or bytes.
type job func() (cost int64)

// A workerPool runs jobs on a few goroutines. The Go scheduler has no priorities, so thousands of
// runnable goroutines would queue ahead of the replica's own.
type workerPool struct {
	maxWorkerCount int
	// pause follows each job that has a cost.
	pause time.Duration

	mutex       sync.Mutex
	jobs        fairshare.Queue[job]
	workerCount int
}

func newWorkerPool(maxWorkerCount int) *workerPool {
	return &workerPool{maxWorkerCount: maxWorkerCount}
}

// pushJob never blocks.
func (p *workerPool) pushJob(priority fairshare.Priority, account string, run job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.jobs.Push(priority, account, run)
	if p.workerCount < p.maxWorkerCount {
		p.workerCount++
		go p.runJobs()
	}
}

func (p *workerPool) countQueuedJobs() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.jobs.Len()
}

func (p *workerPool) runJobs() {
	p.mutex.Lock()
	for p.jobs.Len() > 0 {
		run, priority := p.jobs.Pop()
		p.mutex.Unlock()
		cost := run()
		if p.pause > 0 && cost > 0 {
			time.Sleep(p.pause)
		}
		p.mutex.Lock()
		p.jobs.Charge(priority, cost)
	}
	p.workerCount--
	p.mutex.Unlock()
}

// acquireWorker lets a handshake of account compute in place of a worker, until the next write to s. That
// write sends the server's flight, so a worker never waits for the network.
func (p *workerPool) acquireWorker(ctx context.Context, priority fairshare.Priority, account string, s *socket) error {
	started, finished := make(chan struct{}), make(chan struct{})
	p.pushJob(priority, account, func() int64 {
		start := time.Now()
		select {
		case started <- struct{}{}:
			<-finished
			return int64(time.Since(start))
		case <-ctx.Done():
			return 0
		}
	})
	select {
	case <-started:
		s.beforeWrite = func() { close(finished) }
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for a handshake slot: %w", ctx.Err())
	}
}
