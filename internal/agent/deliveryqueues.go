package agent

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/workqueue"
)

const (
	// maxConcurrentDeliveries bounds the threads that wait for one file system: a write syncs five files at once.
	maxConcurrentDeliveries = 16
	// maxConcurrentCommands applies instead to instances with a reload command, which may run for reloadTimeout.
	maxConcurrentCommands = 256
	// maxTotalDeliveries bounds the threads of a host that has a file system for each instance.
	maxTotalDeliveries = 2 * maxConcurrentCommands
	// After deliveryStallTimeout without progress, running deliveries no longer count towards these limits. A class
	// alone does not isolate a volume that is mounted after the start, or an owner whose lookup hangs.
	deliveryStallTimeout = 250 * time.Millisecond
)

// A deviceID identifies a file system. It is 0 for one that does not answer.
type deviceID uint64

// A fileID identifies a file, by whichever path or mount it is reached.
type fileID struct {
	device deviceID
	inode  uint64
}

func getFileID(path string) (fileID, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fileID{deviceID(status.Dev), status.Ino}, err
}

// findDeviceID returns the file system of path, or that on which it would be created.
func findDeviceID(path string) deviceID {
	for ; ; path = filepath.Dir(path) {
		if id, err := getFileID(path); err == nil || path == filepath.Dir(path) {
			return id.device
		}
	}
}

// A deliveryClass has a queue of its own, so that neither a hung file system nor slow commands delay other instances.
type deliveryClass struct {
	device     deviceID
	hasCommand bool
}

// deliveryQueues runs the deliveries of all instances.
type deliveryQueues struct {
	// total runs each delivery that the queue of its class has started.
	total  *workqueue.Queue
	mutex  sync.Mutex
	queues map[deliveryClass]*workqueue.Queue
}

func newDeliveryQueues() *deliveryQueues {
	total := workqueue.NewStallTolerant(maxTotalDeliveries, 2*maxStalledCalls, deliveryStallTimeout)
	return &deliveryQueues{total: total, queues: map[deliveryClass]*workqueue.Queue{}}
}

func (q *deliveryQueues) newTask(class deliveryClass, run func()) *workqueue.Task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queues[class] == nil {
		workerCount := maxConcurrentDeliveries
		if class.hasCommand {
			workerCount = maxConcurrentCommands
		}
		q.queues[class] = workqueue.NewStallTolerant(workerCount, maxStalledCalls, deliveryStallTimeout)
	}
	return q.queues[class].NewTask(func() { q.total.Run(run) })
}

// close waits for the running deliveries.
func (q *deliveryQueues) close() {
	q.mutex.Lock()
	queues := slices.Collect(maps.Values(q.queues))
	q.mutex.Unlock()
	for _, queue := range queues {
		queue.Close()
	}
}
