package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestCallsThatWaitForOthersReportALostQuorum(t *testing.T) {
	t.Parallel()
	const timeout = 6 * time.Second
	for name, call := range map[string]func(context.Context, *testing.T, *client.Client) error{
		"GetRevocationList": func(_ context.Context, t *testing.T, c *client.Client) error {
			return getError(c.GetRevocationList(newContext(t, timeout)))
		},
		"WaitForCredential": func(_ context.Context, t *testing.T, c *client.Client) error {
			identity, err := c.NewIdentity(client.IdentityConfig{Name: webInstance})
			testutil.RequireNoError(t, err)
			return getError(identity.WaitForCredential(newContext(t, timeout)))
		},
		"Register without a request slot": func(ctx context.Context, t *testing.T, c *client.Client) error {
			var started sync.WaitGroup
			for index := range 6 * calling.MaxAttemptsPerReplica {
				started.Add(1)
				go func() {
					started.Done()
					_, _ = c.Deregister(ctx, schema.InstanceName{Service: "web", Instance: fmt.Sprint(index)}) // It ends with the test.
				}()
			}
			started.Wait()
			return getError(c.Register(newContext(t, timeout), webInstance, "192.0.2.1:80"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			c := newRefusedClient(t, cluster, cluster.Addresses[4:])
			cluster.SetFault(refuseSubmit(schema.Unavailable, "no quorum"), allMembers...)
			for _, id := range allMembers[4:] {
				cluster.Stop(id)
			}
			if err := call(ctx, t, c); !errors.Is(err, client.ErrNoQuorum) {
				t.Errorf("error is %v, expected ErrNoQuorum", err)
			}
		})
	}
}
