package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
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

func TestCommitDuringAStalledRequestPreventsTheProbeOfAllMembers(t *testing.T) {
	ctx, cluster := startCluster(t)
	var dialed sync.Map
	c := newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) { config.Chain, config.Head = log.Chain, log.Head })
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialed.Store(address, true)
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	stalledName := schema.InstanceName{Service: "web", Instance: "stalled-instance"}
	cluster.SetFault(func(call mockcluster.Call) {
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && bytes.Contains(submit.Request, []byte(stalledName.Instance)) {
			discardRequests(call)
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
	var stalled sync.WaitGroup
	stalled.Go(func() { _, _ = issue(newContext(t, 4*time.Second), c, stalledName) }) // It ends with its timeout.
	waitUntil(ctx, t, "a member has the request", func() bool { return cluster.CountCalls(&protocol.Submit{}, allMembers...) > 0 })
	startedAt := time.Now()
	_, err := issue(ctx, c, webInstance)
	isBeforeProbe := time.Since(startedAt) < time.Second
	stalled.Wait()
	testutil.RequireNoError(t, err)
	dialCount := 0
	for range dialed.Range {
		dialCount++
	}
	if isBeforeProbe && dialCount == len(allMembers) {
		t.Errorf("the client has dialled all %d members", dialCount)
	}
}
