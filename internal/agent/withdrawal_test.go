package agent

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

// Three reloads remove an instance's address, remove the instance, and restore it, before any request is sent.
func TestCancellingEndsEveryWithdrawalOfAnInstance(t *testing.T) {
	cluster, name := mockcluster.Start(t, time.Hour), schema.InstanceName{Service: "web", Instance: "a"}
	w := newWithdrawalQueue(newTestClient(t, cluster, client.GenerateSigningKey()), "", slog.New(slog.DiscardHandler))
	w.queue = workqueue.New(1)
	defer w.queue.Close()
	blocked, unblockQueue := context.WithCancel(t.Context())
	w.queue.NewTask(func() { <-blocked.Done() }).Schedule()

	w.startWithdrawal(t.Context(), name, false)
	w.startWithdrawal(t.Context(), name, true)
	w.cancelWithdrawal(name)

	drained := make(chan struct{})
	w.queue.NewTask(func() { close(drained) }).Schedule()
	unblockQueue()
	<-drained
	if count := cluster.CountRequests(); count != 0 {
		t.Errorf("request count is %d, expected 0", count)
	}
}

// The removed instance's Deregister is queued behind another task when the agent finds its host marked down.
func TestDownMarkIsClearedOnlyAfterAPendingWithdrawal(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	a := newTestAgent(new(config.Host), newTestClient(t, cluster, client.GenerateSigningKey()))
	a.withdrawals.queue = workqueue.New(1)
	defer a.withdrawals.queue.Close()
	a.withdrawals.queue.NewTask(func() { time.Sleep(100 * time.Millisecond) }).Schedule()
	a.withdrawals.startWithdrawal(t.Context(), schema.InstanceName{Service: "web", Instance: "a"}, false)
	a.endpointSet.markComplete()

	a.handleDownMark(t.Context())
	if count := cluster.CountRequests(); count != 1 {
		t.Errorf("request count is %d, expected 1", count)
	}
}

func TestDownMarkEndsTheRetryDelayOfAWithdrawal(t *testing.T) {
	w := newWithdrawalQueue(nil, "", slog.New(slog.DiscardHandler))
	defer w.queue.Close()
	deregistration, endDeregistration := context.WithCancel(t.Context())
	entry := &withdrawal{task: w.queue.NewTask(endDeregistration), deregistered: deregistration.Done()}
	defer entry.task.Close()
	entry.task.ScheduleAfter(time.Hour)
	w.replaceWithdrawal(entry.InstanceName, entry)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if w.commitDeregistrations(ctx); deregistration.Err() == nil {
		t.Error("the withdrawal has not been retried")
	}
}

func TestRejectionWithAnUnknownOutcomeEndsAWithdrawal(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	cluster.SetFault(mockcluster.RefuseAfterForwarding[*schema.Deregister](schema.Conflict), 1, 2, 3, 4, 5, 6, 7)
	w := newWithdrawalQueue(newTestClient(t, cluster, client.GenerateSigningKey()), "", slog.New(slog.DiscardHandler))
	defer w.queue.Close()
	w.startWithdrawal(t.Context(), schema.InstanceName{Service: "web", Instance: "a"}, false)
	waitUntil(t, "no withdrawal is pending", func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return len(w.pending) == 0
	})
}
