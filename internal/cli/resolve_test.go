package cli

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/client"
)

func TestLookupRetriesUntilItsTimeout(t *testing.T) {
	const timeout = time.Minute
	syncError := fmt.Errorf("%w: no quorum", client.ErrNotFresh)
	for outageDuration, expectedError := range map[time.Duration]error{0: nil, timeout / 2: nil, 2 * timeout: syncError} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			_, err := resolveUntilDeadline(ctx, func(ctx context.Context, _ client.Query) (client.Answer, error) {
				if time.Since(start) >= outageDuration {
					return client.Answer{}, nil
				}
				select {
				case <-time.After(3 * time.Second):
					return client.Answer{}, syncError
				case <-ctx.Done():
					return client.Answer{}, fmt.Errorf("%w: %w", client.ErrNotFresh, ctx.Err())
				}
			}, client.Query{Service: "web"})
			if elapsed := time.Since(start); !errors.Is(err, expectedError) || elapsed < min(outageDuration, timeout) || elapsed > timeout {
				t.Errorf("error in an outage of %v is %v after %v, expected %v", outageDuration, err, elapsed, expectedError)
			}
		})
	}
}
