// Package fairqueue runs a controller whose work queue serves namespaces round robin.
//
// Invariant: however many keys one namespace has queued, the next key of another waits for at most one of them.
package fairqueue

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/go-logr/logr"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/util/workqueue"
	"sigs.k8s.io/controller-runtime/pkg/controller"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"
	"sigs.k8s.io/controller-runtime/pkg/source"

	"github.com/lomafreight/septet/internal/base/fairshare"
)

// The delay after a key's failure doubles between these bounds. Keys share no limit, since one tenant could use it up.
const minRetryDelay, maxRetryDelay = 10 * time.Millisecond, 30 * time.Second

// A Key identifies an object of the controller's kind.
type Key = types.NamespacedName

// Config describes a controller.
type Config struct {
	// Name labels its metrics and its log.
	Name        string
	WorkerCount int
	// Watch starts to pass the keys that need work to enqueue, until ctx ends.
	Watch func(ctx context.Context, enqueue func(Key))
	// Reconcile never runs twice at once for one key. It is repeated after an error, and after retryDelay unless that is 0.
	Reconcile func(ctx context.Context, key Key) (retryDelay time.Duration, err error)
	Logger    *slog.Logger
}

// Run returns once ctx has ended and no Reconcile is running.
func Run(ctx context.Context, config Config) error {
	instance, err := controller.NewTypedUnmanaged(config.Name, controller.TypedOptions[Key]{
		SkipNameValidation: new(true), MaxConcurrentReconciles: config.WorkerCount, NewQueue: newQueue,
		Logger:      logr.FromSlogHandler(config.Logger.Handler()),
		RateLimiter: workqueue.NewTypedItemExponentialFailureRateLimiter[Key](minRetryDelay, maxRetryDelay),
		Reconciler: reconcile.TypedFunc[Key](func(ctx context.Context, key Key) (reconcile.Result, error) {
			retryDelay, err := config.Reconcile(ctx, key)
			if err == nil || ctx.Err() != nil {
				return reconcile.Result{RequeueAfter: retryDelay}, nil
			}
			return reconcile.Result{}, fmt.Errorf("%s: %w", key, err)
		}),
	})
	if err != nil {
		return err
	}
	err = instance.Watch(source.TypedFunc[Key](func(_ context.Context, queue workqueue.TypedRateLimitingInterface[Key]) error {
		config.Watch(ctx, queue.Add)
		return nil
	}))
	if err != nil {
		return err
	}
	return instance.Start(ctx)
}

func newQueue(name string, limiter workqueue.TypedRateLimiter[Key]) workqueue.TypedRateLimitingInterface[Key] {
	ordered := workqueue.NewTypedWithConfig(workqueue.TypedQueueConfig[Key]{Name: name, Queue: new(roundRobin)})
	delaying := workqueue.NewTypedDelayingQueueWithConfig(workqueue.TypedDelayingQueueConfig[Key]{Name: name, Queue: ordered})
	return workqueue.NewTypedRateLimitingQueueWithConfig(limiter, workqueue.TypedRateLimitingQueueConfig[Key]{Name: name, DelayingQueue: delaying})
}

// roundRobin implements workqueue.Queue. That holds a key at most once, so the objects of a namespace bound its keys.
type roundRobin struct{ fairshare.Queue[Key] }

func (*roundRobin) Touch(Key) {}

func (q *roundRobin) Push(key Key) { q.Queue.Push(fairshare.PriorityRequest, key.Namespace, key) }

func (q *roundRobin) Pop() Key {
	key, _ := q.Queue.Pop()
	return key
}
