package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// startWithCallback starts an identity that passes itself to onIssue.
func startWithCallback(t *testing.T, c *client.Client, onIssue func(*client.Identity)) {
	var identity *client.Identity
	started := make(chan struct{})
	identity, err := c.NewIdentity(client.IdentityConfig{Name: webInstance, DiscardCredential: true, OnIssue: func(*client.Credential) {
		<-started
		onIssue(identity)
	}})
	testutil.RequireNoError(t, err)
	close(started)
}

func TestCloseReturnsInOnIssue(t *testing.T) {
	t.Parallel()
	for name, closeObject := range map[string]func(*client.Client, *client.Identity){
		"identity": func(_ *client.Client, identity *client.Identity) { identity.Close() },
		"client":   func(c *client.Client, _ *client.Identity) { c.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			// A cleanup would hang together with the callback.
			c, err := client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()})
			testutil.RequireNoError(t, err)
			var hasReturned atomic.Bool
			startWithCallback(t, c, func(identity *client.Identity) {
				closeObject(c, identity)
				hasReturned.Store(true)
			})
			waitUntil(ctx, t, "Close returns", hasReturned.Load)
			c.Close()
		})
	}
}

func TestRenewInOnIssueReplacesTheCredential(t *testing.T) {
	ctx, cluster := startCluster(t)
	var issueCount atomic.Int64
	startWithCallback(t, newClient(t, cluster), func(identity *client.Identity) {
		if issueCount.Add(1) == 1 {
			identity.Renew()
		}
	})
	waitUntil(ctx, t, "a second credential arrives", func() bool { return issueCount.Load() == 2 })
}

func TestCloseEndsLongRunningCalls(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, results := newClient(t, cluster), make(chan error, 1)
	go func() { results <- c.MaintainEnrolment(ctx) }()
	if err := c.Watch(ctx, client.Query{Service: "web"}, func(client.Answer, error) { c.Close() }); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Watch returns %v, expected ErrClosed", err)
	}
	if err := <-results; !errors.Is(err, client.ErrClosed) {
		t.Errorf("MaintainEnrolment returns %v, expected ErrClosed", err)
	}
}

func TestWaitForCredentialReturnsInOnIssue(t *testing.T) {
	ctx, cluster := startCluster(t)
	identities, results := make(chan *client.Identity, 1), make(chan error, 1)
	identity, err := newClient(t, cluster).NewIdentity(client.IdentityConfig{Name: webInstance, OnIssue: func(*client.Credential) {
		results <- getError((<-identities).WaitForCredential(ctx))
	}})
	testutil.RequireNoError(t, err)
	identities <- identity
	testutil.RequireNoError(t, <-results)
}
