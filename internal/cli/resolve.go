package cli

import (
	"context"
	"errors"
	"time"

	"github.com/lomafreight/septet/client"
)

// resolvePollInterval only paces the polling. The resolver limits the rate of its syncs.
const resolvePollInterval = 100 * time.Millisecond

// resolveUntilDeadline retries ErrNotFresh until ctx ends, since a resolver reports it after one failed sync.
// It then returns the error of the last sync that completed, which names the cause.
func resolveUntilDeadline(ctx context.Context, resolve func(context.Context, client.Query) (client.Answer, error), query client.Query) (client.Answer, error) {
	var lastError error
	for {
		answer, err := resolve(ctx, query)
		if !errors.Is(err, client.ErrNotFresh) {
			return answer, err
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			return client.Answer{}, lastError
		case <-time.After(resolvePollInterval):
		}
	}
}
