package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func startIdentity(ctx context.Context, t *testing.T, c *client.Client, config client.IdentityConfig) *client.Identity {
	identity, err := c.NewIdentity(config)
	testutil.RequireNoError(t, err)
	t.Cleanup(identity.Close)
	_, err = identity.WaitForCredential(ctx)
	testutil.RequireNoError(t, err)
	return identity
}

func countEndpoints(ctx context.Context, t *testing.T, c *client.Client) int {
	answer, err := c.Lookup(ctx, webInstance.Service)
	testutil.RequireNoError(t, err)
	return len(answer.Endpoints)
}

func TestRenewalKeepsAWithdrawnEndpointWithdrawn(t *testing.T) {
	t.Parallel()
	ctx, cluster := newContext(t, testTimeout), mockcluster.Start(t, 10*time.Second)
	c := newClient(t, cluster)
	identity := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance, Address: "192.0.2.1:80"})
	first := identity.Credential()
	if count := countEndpoints(ctx, t, newClient(t, cluster)); count != 1 { // c may have synced before the request
		t.Fatalf("service has %d endpoints, expected 1", count)
	}
	testutil.RequireNoError(t, identity.SetAddress(""))
	waitUntil(ctx, t, "the certificate is renewed", func() bool { return identity.Credential() != first })
	if renewedAfter := identity.Credential().Leaf.NotBefore.Sub(first.Leaf.NotBefore); renewedAfter < 3*time.Second {
		t.Errorf("renewed after %v, expected about half of the lifetime", renewedAfter)
	}
	if count := countEndpoints(ctx, t, newClient(t, cluster)); count != 0 {
		t.Errorf("service has %d endpoints after the renewal, expected none", count)
	}
	testutil.RequireNoError(t, identity.SetAddress("192.0.2.1:80"))
	waitUntil(ctx, t, "the endpoint is restored", func() bool { return countEndpoints(ctx, t, c) == 1 })
}

func TestIdentityWithdrawsTheEndpointOfACall(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	identity := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	for range 2 {
		testutil.Must(c.Register(ctx, webInstance, "192.0.2.1:80"))
		waitUntil(ctx, t, "the endpoint is registered", func() bool { return countEndpoints(ctx, t, c) == 1 })
		testutil.RequireNoError(t, identity.SetAddress(""))
		waitUntil(ctx, t, "the endpoint is withdrawn", func() bool { return countEndpoints(ctx, t, c) == 0 })
	}
}

func TestIdentityUsesAStoredCredentialUntilItIsDue(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	stored := *startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance}).Credential()
	if identity := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance, Stored: &stored}); identity.Credential() != &stored {
		t.Error("a valid stored credential was replaced")
	}
	withOtherKey, expired := stored, stored
	withOtherKey.Key, expired.Leaf = client.GenerateSigningKey(), new(*stored.Leaf)
	expired.Leaf.NotBefore, expired.Leaf.NotAfter = time.Unix(0, 0), time.Unix(3600, 0)
	for _, unusable := range []*client.Credential{&withOtherKey, &expired} {
		if identity := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance, Stored: unusable}); identity.Credential() == unusable {
			t.Error("an unusable stored credential was kept")
		}
	}
}

func TestIdentityRenewsAfterTheClocksAreSetBack(t *testing.T) {
	ctx, cluster := startCluster(t)
	identity := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance})
	first := identity.Credential()
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(-time.Hour)) })
	cluster.Revoke() // The state machine logs a CRL when time steps back.
	waitUntil(ctx, t, "the certificate from the future is replaced", func() bool { return identity.Credential() != first })
}

func TestIdentityRecoversFromRejection(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.SetFault(refuseSubmit(schema.Unauthorized, "outside the grant"), allMembers...)
	identity, err := newClient(t, cluster).NewIdentity(client.IdentityConfig{Name: webInstance})
	testutil.RequireNoError(t, err)
	if _, err := identity.WaitForCredential(ctx); !client.IsRejected(err, schema.Unauthorized) {
		t.Errorf("error is %v, expected Unauthorized", err)
	}
	cluster.SetFault(nil, allMembers...)
	waitUntil(ctx, t, "a certificate is issued", func() bool { return identity.Credential() != nil && identity.Err() == nil })
}

func TestMutualTLSAuthorizesByNameAndHonoursRevocation(t *testing.T) {
	ctx, cluster := startCluster(t)
	serverClient := newClient(t, cluster, func(config *client.Config) { config.RevocationInterval = 20 * time.Millisecond })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	serverIdentity := startIdentity(ctx, t, serverClient, client.IdentityConfig{Name: webInstance, Address: listener.Addr().String()})
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, _ := client.ParseInstanceName(r.TLS.PeerCertificates[0])
		fmt.Fprint(w, name)
	})}
	go func() { _ = server.Serve(tls.NewListener(listener, serverIdentity.ServerTLSConfig("billing-*"))) }()
	defer server.Close()

	c := newClient(t, cluster)
	get := func(identity *client.Identity, expectedService string) (string, error) {
		transport := &http.Transport{DialContext: c.DialContext, TLSClientConfig: identity.ClientTLSConfig(expectedService), DisableKeepAlives: true}
		response, err := (&http.Client{Transport: transport}).Get("https://WEB.svc.example.test/")
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	billingConfig := client.IdentityConfig{Name: schema.InstanceName{Service: "billing-api", Instance: "a"}}
	billing := startIdentity(ctx, t, c, billingConfig)
	if body, err := get(billing, "web"); body != "billing-api/a" {
		t.Errorf("response is %q with error %v, expected the caller's name", body, err)
	}
	conn, err := billing.DialTLS(ctx, "web")
	testutil.RequireNoError(t, err)
	conn.Close()
	_, err = get(billing, "database")
	testutil.ExpectErrorText(t, err, `peer is service "web"`)
	_, err = get(startIdentity(ctx, t, c, client.IdentityConfig{Name: schema.InstanceName{Service: "billing", Instance: "a"}}), "web")
	if err == nil {
		t.Error("the server accepted a service outside its pattern")
	}
	_, err = get(startIdentity(ctx, t, newClient(t, mockcluster.Start(t, time.Hour)), billingConfig), "web")
	testutil.ExpectErrorText(t, err, "unknown authority")

	// The server's home replica withholds the new list, and the server still learns of it.
	replayRevocationList(ctx, t, cluster, 1)
	c.Close() // Its identities go on presenting their certificates.
	c = newClient(t, cluster)
	revoked := serverIdentity.Credential()
	cluster.Revoke(billing.Credential().Receipt.Index, revoked.Receipt.Index)
	waitUntil(ctx, t, "the server replaces its revoked certificate", func() bool { return serverIdentity.Credential() != revoked })
	if _, err := get(billing, "web"); err == nil {
		t.Error("the server accepted a revoked certificate")
	}
	if body, err := get(startIdentity(ctx, t, c, billingConfig), "web"); err != nil {
		t.Errorf("response to a new certificate is %q with error %v", body, err)
	}
}
