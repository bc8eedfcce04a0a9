package agent

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/workqueue"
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
