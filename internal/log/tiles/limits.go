package tiles

import (
	"errors"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/lomafreight/septet/internal/base/httpserver"
)

var errOverloaded = errors.New("too many concurrent tile requests")

// limits bounds the CPU and memory that tile requests take from the rest of the process, and from
// the readers at other addresses.
type limits struct {
	requests, bufferedBytes httpserver.SourceBudget
	workers                 *semaphore.Weighted
}

func newLimits() *limits {
	return &limits{
		requests:      httpserver.SourceBudget{Capacity: maxRequestCount},
		bufferedBytes: httpserver.SourceBudget{Capacity: maxBufferedBytes},
		workers:       semaphore.NewWeighted(workerCount),
	}
}

// produceBody waits for a worker and calls produce. On success the caller calls release once the
// body is sent. A slow client therefore holds memory, but no worker.
func (l *limits) produceBody(request *http.Request, produce func() ([]byte, error)) (body []byte, release func(), err error) {
	releaseRequest := l.requests.Reserve(request, 1)
	if releaseRequest == nil {
		return nil, nil, errOverloaded
	}
	err = l.workers.Acquire(request.Context(), 1)
	if err == nil {
		body, err = produce()
		l.workers.Release(1)
	}
	if err != nil {
		releaseRequest()
		return nil, nil, err
	}
	releaseBytes := l.bufferedBytes.Reserve(request, len(body))
	if releaseBytes == nil {
		releaseRequest()
		return nil, nil, errOverloaded
	}
	return body, func() {
		releaseBytes()
		releaseRequest()
	}, nil
}
