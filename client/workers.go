package client

import "runtime"

// All the clients of a process sign requests and verify replies on a few shared goroutines. A burst
// of replies then waits in jobs, and not in the Go scheduler's queue, where the resolver's syncs
// would wait behind it. See journal/storm-generator.md.
var (
	jobs = make(chan func(), maxConcurrentRequests*16)
	// workerSlots is a semaphore. It leaves processors for everything else.
	workerSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))
)

// runOnWorker calls work, which must not block, and returns its result.
func runOnWorker[T any](work func() (T, error)) (result T, err error) {
	done := make(chan struct{})
	jobs <- func() {
		result, err = work()
		close(done)
	}
	startWorker()
	<-done
	return result, err
}

// startWorker starts a worker unless all are running. An idle process has none.
func startWorker() {
	select {
	case workerSlots <- struct{}{}:
		go runWorker()
	default:
	}
}

func runWorker() {
	for {
		select {
		case job := <-jobs:
			job()
		default:
			// A job that arrived since may have found no free slot.
			if <-workerSlots; len(jobs) > 0 {
				startWorker()
			}
			return
		}
	}
}
