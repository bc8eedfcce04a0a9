package tiles

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
)

var errOverloaded = errors.New("too many concurrent tile requests")

// limits bounds the CPU and memory that tile requests take from the rest of the process.
type limits struct {
	requests, workers, bufferedBytes *semaphore.Weighted
}

func newLimits() *limits {
	return &limits{semaphore.NewWeighted(maxRequestCount), semaphore.NewWeighted(workerCount), semaphore.NewWeighted(maxBufferedBytes)}
}

// produceBody waits for a worker and calls produce. On success the caller calls release once the
// body is sent. A slow client therefore holds memory, but no worker.
func (l *limits) produceBody(ctx context.Context, produce func() ([]byte, error)) (body []byte, release func(), err error) {
	if !l.requests.TryAcquire(1) {
		return nil, nil, errOverloaded
	}
	if err = l.workers.Acquire(ctx, 1); err == nil {
		body, err = produce()
		l.workers.Release(1)
	}
	if err == nil && !l.bufferedBytes.TryAcquire(int64(len(body))) {
		err = errOverloaded
	}
	if err != nil {
		l.requests.Release(1)
		return nil, nil, err
	}
	return body, func() {
		l.bufferedBytes.Release(int64(len(body)))
		l.requests.Release(1)
	}, nil
}
