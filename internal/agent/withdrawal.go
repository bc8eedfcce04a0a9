package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

const (
	withdrawalFileName       = "withdrawals.json"
	maxConcurrentWithdrawals = 64
	// withdrawalTimeout bounds one attempt, and the random delay from its start to that of the next.
	withdrawalTimeout = 30 * time.Second
)

// A withdrawalQueue deregisters the endpoints that a reload has removed, releases the removed instances,
// and retries until the cluster answers, also after a restart.
type withdrawalQueue struct {
	client *blocking.Client
	logger *slog.Logger
	queue  *workqueue.Queue
	// path, unless empty, is the file of the pending withdrawals. Only saveTask writes it.
	path     string
	saveTask *workqueue.Task
	// isComplete is closed when the instances of the first configuration have started.
	isComplete chan struct{}

	mutex   sync.Mutex
	pending map[schema.InstanceName]*withdrawal
	// isUnsaved is set if the file differs from pending.
	isUnsaved bool
	// saveWaiters are closed when the next save ends.
	saveWaiters []chan struct{}
}

// A withdrawal is one element of the file.
type withdrawal struct {
	schema.InstanceName
	// IsRemoved is set if the instance is released too.
	IsRemoved bool `json:"is_removed"`
	cancel    func()
	task      *workqueue.Task
	// deregistered is closed once the endpoint has left the log's state, or the withdrawal has ended.
	deregistered <-chan struct{}
}

// newWithdrawalQueue stores nothing if stateDirectory is empty.
func newWithdrawalQueue(cluster *blocking.Client, stateDirectory string, logger *slog.Logger) *withdrawalQueue {
	w := &withdrawalQueue{client: cluster, logger: logger, queue: workqueue.New(maxConcurrentWithdrawals), pending: map[schema.InstanceName]*withdrawal{}, isComplete: make(chan struct{})}
	if stateDirectory != "" {
		w.path = filepath.Join(stateDirectory, withdrawalFileName)
	}
	// An outage fills the other queue with attempts, and Close must not wait for a hung disk.
	w.saveTask = workqueue.New(1).NewTask(w.saveWithdrawals)
	return w
}

// resumeWithdrawals starts the stored withdrawals that services does not revert.
func (w *withdrawalQueue) resumeWithdrawals(ctx context.Context, services []config.Service) {
	var stored []withdrawal
	data, err := os.ReadFile(w.path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.logger.Error("cannot read the pending withdrawals; their endpoints stay until their leases end", "path", w.path, "error", err)
	}
	addresses := map[schema.InstanceName]string{}
	for index := range services {
		addresses[services[index].InstanceName()] = services[index].Address
	}
	for _, entry := range stored {
		if address, isConfigured := addresses[entry.InstanceName]; address == "" && entry.Validate() == nil {
			w.startWithdrawal(ctx, entry.InstanceName, !isConfigured)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isUnsaved = len(stored) > 0
}

// startWithdrawal replaces any pending withdrawal of name.
func (w *withdrawalQueue) startWithdrawal(ctx context.Context, name schema.InstanceName, isRemoved bool) {
	w.cancelWithdrawal(name)
	ctx, cancel := context.WithCancel(ctx)
	deregistration, endDeregistration := context.WithCancel(ctx)
	var task *workqueue.Task
	task = w.queue.NewTask(func() {
		if ctx.Err() != nil { // It has ended since it was scheduled.
			return
		}
		startedAt := time.Now()
		attempt, cancelAttempt := context.WithTimeout(ctx, withdrawalTimeout)
		defer cancelAttempt()
		receipt, err := w.client.Deregister(attempt, name)
		if err == nil {
			endDeregistration()
		}
		if err == nil && isRemoved && receipt.Head.Seal.StateVersion > 1 { // a release may have to wait for the host's allowance
			_, err = w.client.Release(attempt, name)
		}
		switch {
		case err == nil:
			w.logger.Info("endpoint withdrawn", "instance", name.String())
		case ctx.Err() != nil: // It has been cancelled, or stays in the file for the next start.
			return
		default:
			w.logger.Warn("cannot withdraw the endpoint", "instance", name.String(), "error", err)
			if client.FindRejection(err) == nil {
				task.ScheduleAfter(rand.N(withdrawalTimeout) - time.Since(startedAt))
				return
			}
		}
		w.replaceWithdrawal(name, nil)
		w.saveTask.Schedule()
		cancel()
	})
	w.replaceWithdrawal(name, &withdrawal{name, isRemoved, func() {
		cancel()
		task.Close()
	}, task, deregistration.Done()})
	task.Schedule()
}

// commitDeregistrations ends every delay before a retry, and waits until the endpoints are deregistered or ctx is done.
func (w *withdrawalQueue) commitDeregistrations(ctx context.Context) {
	w.mutex.Lock()
	entries := slices.Collect(maps.Values(w.pending))
	w.mutex.Unlock()
	for _, entry := range entries {
		entry.task.Schedule()
	}
	for _, entry := range entries {
		select {
		case <-entry.deregistered:
		case <-ctx.Done():
		}
	}
}

// cancelWithdrawal returns once no attempt is running, so that a later registration has a higher sequence number.
func (w *withdrawalQueue) cancelWithdrawal(name schema.InstanceName) (wasPending bool) {
	previous := w.replaceWithdrawal(name, nil)
	if previous != nil {
		previous.cancel()
	}
	return previous != nil
}

// replaceWithdrawal removes the withdrawal of name if next is nil.
func (w *withdrawalQueue) replaceWithdrawal(name schema.InstanceName, next *withdrawal) (previous *withdrawal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous = w.pending[name]
	w.pending[name], w.isUnsaved = next, w.isUnsaved || previous != next
	if next == nil {
		delete(w.pending, name)
	}
	return previous
}

// waitForSave returns when the file has the pending withdrawals, when that has failed, or after stopTimeout.
func (w *withdrawalQueue) waitForSave() {
	saved := make(chan struct{})
	w.mutex.Lock()
	w.saveWaiters = append(w.saveWaiters, saved)
	w.mutex.Unlock()
	w.saveTask.Schedule()
	select {
	case <-saved:
	case <-time.After(stopTimeout):
	}
}

func (w *withdrawalQueue) saveWithdrawals() {
	w.mutex.Lock()
	entries, isUnsaved, waiters := slices.Collect(maps.Values(w.pending)), w.isUnsaved, w.saveWaiters
	w.isUnsaved, w.saveWaiters = false, nil
	w.mutex.Unlock()
	if isUnsaved && w.path != "" {
		data, _ := json.Marshal(entries) // It has only strings and booleans.
		if err := disk.WritePath(w.path, data, 0o600); err != nil {
			w.logger.Warn("cannot store the pending withdrawals; a restart would lose them", "error", err)
			w.mutex.Lock()
			w.isUnsaved = true
			w.mutex.Unlock()
			w.saveTask.ScheduleAfter(withdrawalTimeout)
		}
	}
	for _, waiter := range waiters {
		close(waiter)
	}
}
