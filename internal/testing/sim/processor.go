package sim

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/workcount"
)

// The processor time of each kind of work. See journal/resource-limits-in-tests.md.
const (
	handshakeCost = 550 * time.Microsecond
	// A message costs the event loop messageLoopCost, and a socket goroutine messageSocketCost.
	messageLoopCost, messageSocketCost = 3 * time.Microsecond, 12 * time.Microsecond
	byteCost                           = 2 * time.Nanosecond
)

var operationCosts = [workcount.OperationCount]time.Duration{
	workcount.SignatureCreation:  22 * time.Microsecond,
	workcount.SignatureCheck:     47 * time.Microsecond,
	workcount.BaseMultiplication: 13 * time.Microsecond,
	workcount.MultiscalarProduct: 25 * time.Microsecond,
	workcount.MultiscalarTerm:    9 * time.Microsecond,
	workcount.LogEntry:           25 * time.Microsecond,
	workcount.EndpointUpdate:     30 * time.Microsecond,
	workcount.SyncReply:          50 * time.Microsecond,
}

// A processor is the state of a process's threads while Cluster.CoreCount is set.
type processor struct {
	// callbacks wait for the event loop, and bulkJobs for a worker.
	callbacks, bulkJobs []func()
	isLoopBusy          bool
	busyWorkerCount     int
	// runnableCount counts the threads that compete for the cores.
	runnableCount int
	// idleAt is when the cores together will have done all work so far.
	idleAt time.Duration
	// chargedCost is the running total of the work that package workcount does not see.
	chargedCost time.Duration
	// usedTime is the processor time of all threads.
	usedTime time.Duration
	// messageCount counts the messages that it has sent or received.
	messageCount int
}

func sumOperationCosts() (total time.Duration) {
	for operation, cost := range operationCosts {
		total += time.Duration(workcount.Get(workcount.Operation(operation))) * cost
	}
	return total
}

// measureCost runs work and returns its processor time.
func (p *process) measureCost(work func()) time.Duration {
	before := sumOperationCosts() + p.chargedCost
	work()
	return sumOperationCosts() + p.chargedCost - before
}

// occupyThread calls done once a thread has had cost of processor time. Runnable threads share the cores
// equally, until the others have finished.
func (p *process) occupyThread(cost time.Duration, done func()) {
	c := p.replica.cluster
	p.runnableCount++
	cost += time.Duration(float64(cost) * p.replica.Slowdown)
	p.usedTime += cost
	share := time.Duration(float64(cost) / c.CoreCount)
	p.idleAt = max(p.idleAt, p.Now()) + share
	p.scheduleEvent(max(cost, min(share*time.Duration(p.runnableCount), p.idleAt-p.Now())), func() {
		p.runnableCount--
		done()
	})
}

// postCallback runs callback after the earlier callbacks have had their processor time.
func (p *process) postCallback(callback func()) {
	p.callbacks = append(p.callbacks, callback)
	if !p.isLoopBusy {
		p.runNextCallback()
	}
}

func (p *process) runNextCallback() {
	p.isLoopBusy = len(p.callbacks) > 0
	if p.isLoopBusy {
		callback := p.callbacks[0]
		p.callbacks = p.callbacks[1:]
		p.occupyThread(p.measureCost(callback), p.runNextCallback)
	}
}

// startJob runs work as sched.Loop does: at once if it is urgent, and otherwise on a pool that leaves one core free.
func (p *process) startJob(class sched.Class, work, done func()) {
	if class == sched.Urgent {
		p.occupyThread(p.measureCost(work), done)
		return
	}
	p.bulkJobs = append(p.bulkJobs, func() {
		p.occupyThread(p.measureCost(work), func() {
			p.busyWorkerCount--
			done()
			p.startBulkJob()
		})
	})
	p.startBulkJob()
}

func (p *process) startBulkJob() {
	if len(p.bulkJobs) > 0 && float64(p.busyWorkerCount) < max(1, p.replica.cluster.CoreCount-1) {
		job := p.bulkJobs[0]
		p.bulkJobs = p.bulkJobs[1:]
		p.busyWorkerCount++
		job()
	}
}

// runHandshake calls done on the event loop once the process has authenticated a new connection.
func (p *process) runHandshake(done func()) {
	if p.replica.cluster.CoreCount == 0 {
		done()
		return
	}
	p.occupyThread(handshakeCost, func() { p.postCallback(done) })
}

// chargeMessage accounts for a message of byteCount bytes that the current callback sends or receives.
func (p *process) chargeMessage(byteCount int) {
	if p.replica.cluster.CoreCount > 0 {
		p.messageCount++
		p.chargedCost += messageLoopCost
		p.occupyThread(messageSocketCost+time.Duration(byteCount)*byteCost, func() {})
	}
}
