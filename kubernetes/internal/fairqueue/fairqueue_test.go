package fairqueue

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// runUntil returns the keys that one worker has reconciled, up to the one for which reconcile returns true.
func runUntil(t *testing.T, keys []Key, reconcile func(callCount int, key Key) (isLast bool, retryDelay time.Duration, err error)) (reconciled []Key) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.RequireNoError(t, Run(ctx, Config{
		Name: t.Name(), WorkerCount: 1, Logger: slog.New(slog.DiscardHandler),
		Watch: func(_ context.Context, enqueue func(Key)) {
			for _, key := range keys {
				enqueue(key)
			}
		},
		Reconcile: func(ctx context.Context, key Key) (time.Duration, error) {
			if ctx.Err() != nil {
				return 0, nil
			}
			reconciled = append(reconciled, key)
			isLast, retryDelay, err := reconcile(len(reconciled), key)
			if isLast {
				cancel()
			}
			return retryDelay, err
		},
	}))
	return reconciled
}

func TestKeyWaitsForOneKeyOfAnotherNamespace(t *testing.T) {
	var keys []Key
	for index := range 1000 {
		keys = append(keys, Key{Namespace: "busy", Name: fmt.Sprint(index)})
	}
	quiet := Key{Namespace: "quiet", Name: "0"}
	reconciled := runUntil(t, append(keys, quiet), func(_ int, key Key) (bool, time.Duration, error) { return key == quiet, 0, nil })
	if expected := []Key{keys[0], quiet}; !slices.Equal(reconciled, expected) {
		t.Errorf("%d keys were reconciled, expected %v", len(reconciled), expected)
	}
}

func TestKeyIsRepeatedAfterAnErrorAndAfterItsDelay(t *testing.T) {
	reconciled := runUntil(t, []Key{{Name: "a"}}, func(callCount int, _ Key) (bool, time.Duration, error) {
		if callCount == 1 {
			return false, 0, errors.New("unavailable")
		}
		return callCount == 3, time.Millisecond, nil
	})
	if len(reconciled) != 3 {
		t.Errorf("the key was reconciled %d times, expected 3", len(reconciled))
	}
}
