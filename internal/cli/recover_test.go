package cli

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

func TestMemberCallIsRetriedUntilItsAnswerIsFinal(t *testing.T) {
	retiredKey := &client.ReplicaError{Err: errors.New("cannot authenticate")}
	lagging := &client.ReplicaError{Err: schema.Refuse(schema.Unavailable, "has not caught up")}
	conflict := &client.ReplicaError{Err: schema.Refuse(schema.Conflict, "another tree")}
	for name, test := range map[string]struct {
		// results are those of consecutive calls; the last one repeats.
		results  []error
		expected error
	}{
		"key rotation":   {[]error{lagging, retiredKey, nil}, nil},
		"final refusal":  {[]error{retiredKey, conflict, nil}, conflict},
		"unknown member": {[]error{client.ErrInvalid, nil}, client.ErrInvalid},
		"timeout":        {[]error{retiredKey}, retiredKey},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			callCount := 0
			err := retryMemberCall(ctx, func() error {
				callCount++
				return test.results[min(callCount, len(test.results))-1]
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("%s: error is %v after %d calls, expected %v", name, err, callCount, test.expected)
			}
		})
	}
}
