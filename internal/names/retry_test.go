package names_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

func TestLookupRetriesUntilItsTimeout(t *testing.T) {
	const timeout = time.Minute
	syncError := fmt.Errorf("%w: no quorum", names.ErrNotFresh)
	for outageDuration, expectedError := range map[time.Duration]error{0: nil, timeout / 2: nil, 2 * timeout: syncError} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			_, err := names.RetryUntilFresh(ctx, 100*time.Millisecond, func() (names.Answer, error) {
				if time.Since(start) >= outageDuration {
					return names.Answer{}, nil
				}
				select {
				case <-time.After(3 * time.Second):
					return names.Answer{}, syncError
				case <-ctx.Done():
					return names.Answer{}, fmt.Errorf("%w: %w", names.ErrNotFresh, ctx.Err())
				}
			})
			if elapsed := time.Since(start); !errors.Is(err, expectedError) || elapsed < min(outageDuration, timeout) || elapsed > timeout {
				t.Errorf("error in an outage of %v is %v after %v, expected %v", outageDuration, err, elapsed, expectedError)
			}
		})
	}
}
