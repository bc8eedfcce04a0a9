package names

import (
	"context"
	"errors"
	"time"
)

// RetryUntilFresh retries ErrNotFresh until ctx ends, since a resolver reports it after one failed sync.
// It then returns the error of the last sync that completed, which names the cause.
// pollInterval only paces the polling. The resolver limits the rate of its syncs.
func RetryUntilFresh[A any](ctx context.Context, pollInterval time.Duration, resolve func() (A, error)) (A, error) {
	var lastError error
	for {
		answer, err := resolve()
		if !errors.Is(err, ErrNotFresh) {
			return answer, err
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			var zero A
			return zero, lastError
		case <-time.After(pollInterval):
		}
	}
}
