package instances

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A fakeConfigMapClient has one ConfigMap, and fails its next failureCount reads.
type fakeConfigMapClient struct {
	client.Client
	stored       corev1.ConfigMap
	failureCount int
}

func (c *fakeConfigMapClient) Get(_ context.Context, _ client.ObjectKey, object client.Object, _ ...client.GetOption) error {
	if c.failureCount > 0 {
		c.failureCount--
		return errors.New("the API server is down")
	}
	c.stored.DeepCopyInto(object.(*corev1.ConfigMap))
	return nil
}

func (c *fakeConfigMapClient) Patch(ctx context.Context, object client.Object, patch client.Patch, _ ...client.PatchOption) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return json.Unmarshal(testutil.Must(patch.Data(object)), &c.stored)
}

func TestFloodingNamespaceGainsNothingAfterAShortTermOrAFailedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := new(fakeConfigMapClient)
		for term, expectedCount := range []int{50, 0, 0} {
			server.failureCount = term
			registry := &Registry{config: Config{GetLeaseLifetime: func() time.Duration { return time.Hour }}}
			checkpointer := &Checkpointer{Registry: registry, Client: server, Logger: slog.New(slog.DiscardHandler)}
			ctx, endTerm := context.WithCancel(t.Context())
			testutil.RequireNoError(t, checkpointer.Load(ctx))
			result := make(chan error)
			go func() { result <- checkpointer.Run(ctx) }()
			synctest.Wait()
			count := 0
			for registry.allowance.reserve("flood", time.Now(), time.Hour, 100) != nil {
				count++
			}
			endTerm()
			testutil.RequireNoError(t, <-result)
			if count != expectedCount {
				t.Errorf("the namespace has reserved %d certificates in term %d, expected %d", count, term, expectedCount)
			}
		}
	})
}
