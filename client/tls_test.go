package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// exchangeByte completes a handshake, lets the client read any session ticket, and returns the client's state.
func exchangeByte(t *testing.T, serverConfig, clientConfig *tls.Config) (tls.ConnectionState, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	testutil.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte{0}) // The client's read reports a failure.
			conn.Close()
		}
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	conn := tls.Client(socket, clientConfig)
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, 1))
	return conn.ConnectionState(), err
}

// A stock peer checks no CRL, and would keep the certificate of the first handshake.
func TestSessionsOfARevokedCertificateAreNotResumed(t *testing.T) {
	ctx, cluster := startCluster(t)
	identity := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance})
	revoked := identity.Credential()
	peer := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance}).Credential()
	stock := newStockConfig(peer)
	pairs := map[string][2]*tls.Config{"server": {identity.ServerTLSConfig("*"), stock.Clone()}, "client": {stock.Clone(), identity.ClientTLSConfig("web")}}
	for _, pair := range pairs {
		pair[1].ServerName, pair[1].ClientSessionCache = "web", tls.NewLRUClientSessionCache(1)
		testutil.RequireNoError(t, getError(exchangeByte(t, pair[0], pair[1])))
	}
	cluster.Revoke(revoked.Receipt.Index)
	waitUntil(ctx, t, "the revoked certificate is replaced", func() bool { return identity.Credential() != revoked })
	for role, pair := range pairs {
		if state, err := exchangeByte(t, pair[0], pair[1]); err != nil || state.DidResume {
			t.Errorf("as the %s: DidResume is %t with error %v, expected a full handshake", role, state.DidResume, err)
		}
	}
}

// withholdRevocationLists makes the members refuse each request for a CRL until the result is called.
func withholdRevocationLists(cluster *mockcluster.Cluster) (supplyLists func()) {
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isList := call.Message.(*protocol.GetRevocationList); isList {
			call.Reply(mockcluster.Refuse(schema.Unavailable, "injected refusal"))
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
	return func() { cluster.SetFault(nil, allMembers...) }
}

func newStockConfig(credential *client.Credential) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{credential.Leaf.Raw}, PrivateKey: credential.Key}}, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
	}
}

func TestHandshakesAreRefusedUntilTheClientHoldsACRL(t *testing.T) {
	ctx, cluster := startCluster(t)
	revoked := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance}).Credential()
	cluster.Revoke(revoked.Receipt.Index)
	supplyLists := withholdRevocationLists(cluster)
	identity := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: schema.InstanceName{Service: "web", Instance: "b"}})
	if _, err := exchangeByte(t, identity.ServerTLSConfig("*"), newStockConfig(revoked)); err == nil {
		t.Error("the server accepted a revoked client")
	}
	if _, err := exchangeByte(t, newStockConfig(revoked), identity.ClientTLSConfig("web")); !errors.Is(err, client.ErrNoRevocationList) {
		t.Errorf("the handshake with a revoked server has error %v, expected ErrNoRevocationList", err)
	}
	if _, err := identity.DialTLS(ctx, "web"); !errors.Is(err, client.ErrNoRevocationList) {
		t.Errorf("DialTLS has error %v, expected ErrNoRevocationList", err)
	}
	supplyLists()
	waitUntil(ctx, t, "the server is known to be revoked", func() bool {
		return errors.Is(getError(exchangeByte(t, newStockConfig(revoked), identity.ClientTLSConfig("web"))), client.ErrRevoked)
	})
}

func delayRevocationLists(cluster *mockcluster.Cluster) {
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isList := call.Message.(*protocol.GetRevocationList); isList {
			call.Serve(func(reply protocol.Message) { time.AfterFunc(500*time.Millisecond, func() { call.Reply(reply) }) })
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
}

// A stock peer checks no CRL, so the identity itself must not present a certificate that was revoked while its program was stopped.
func TestHandshakeAtTheStartPresentsNoRevokedCertificate(t *testing.T) {
	ctx, cluster := startCluster(t)
	first := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance})
	revoked := first.Credential()
	first.Close()
	peer := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: schema.InstanceName{Service: "web", Instance: "b"}}).Credential()
	cluster.Revoke(revoked.Receipt.Index)
	delayRevocationLists(cluster)
	identity := testutil.Must(newClient(t, cluster).NewIdentity(client.IdentityConfig{Name: webInstance, Stored: revoked}))
	if state, err := exchangeByte(t, identity.ServerTLSConfig("*"), newStockConfig(peer)); err == nil && state.PeerCertificates[0].Equal(revoked.Leaf) {
		t.Error("the handshake succeeded with the revoked certificate")
	}
}

// A program with a stored credential need not call WaitForCredential.
func TestHandshakeAtTheStartWaitsForTheFirstCRL(t *testing.T) {
	ctx, cluster := startCluster(t)
	stored := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance}).Credential()
	revoked := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: schema.InstanceName{Service: "web", Instance: "b"}}).Credential()
	cluster.Revoke(revoked.Receipt.Index)
	delayRevocationLists(cluster)
	for peer, expected := range map[*client.Credential]error{stored: nil, revoked: client.ErrRevoked} {
		identity := testutil.Must(newClient(t, cluster).NewIdentity(client.IdentityConfig{Name: webInstance, Stored: stored}))
		if _, err := exchangeByte(t, newStockConfig(peer), identity.ClientTLSConfig("web")); !errors.Is(err, expected) {
			t.Errorf("the first handshake has error %v, expected %v", err, expected)
		}
	}
}

func TestEveryDialSendsTheServerName(t *testing.T) {
	ctx, cluster := startCluster(t)
	serverClient := newClient(t, cluster)
	web := startIdentity(ctx, t, serverClient, client.IdentityConfig{Name: webInstance})
	shop := startIdentity(ctx, t, serverClient, client.IdentityConfig{Name: schema.InstanceName{Service: "shop", Instance: "a"}})
	serverName := schema.ServiceDNSName(serverClient.Chain().Genesis().Domain, "web")
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == serverName {
			return web.ServerTLSConfig("*"), nil
		}
		return shop.ServerTLSConfig("*"), nil
	}}
	server.StartTLS()
	defer server.Close()
	address := server.Listener.Addr().String()
	testutil.Must(serverClient.Register(ctx, webInstance, address))

	c := newClient(t, cluster)
	caller := testutil.Must(c.NewIdentity(client.IdentityConfig{Name: schema.InstanceName{Service: "frontend", Instance: "a"}}))
	config := caller.ClientTLSConfig("web") // The client may not know the domain yet.
	testutil.Must(caller.WaitForCredential(ctx))
	fetch := func(url string, dial func(context.Context, string, string) (net.Conn, error)) (io.Closer, error) {
		response, err := (&http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: config, DisableKeepAlives: true}}).Get(url)
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	}
	for name, dial := range map[string]func() (io.Closer, error){
		"DialTLS":           func() (io.Closer, error) { return caller.DialTLS(ctx, "web") },
		"tls.Dial":          func() (io.Closer, error) { return tls.Dial("tcp", address, config) },
		"URL of a label":    func() (io.Closer, error) { return fetch("https://web/", c.DialContext) },
		"URL of a name":     func() (io.Closer, error) { return fetch("https://"+serverName+"/", c.DialContext) },
		"URL of an address": func() (io.Closer, error) { return fetch(server.URL, nil) },
	} {
		if connection, err := dial(); err != nil {
			t.Errorf("%s: %v", name, err)
		} else {
			connection.Close()
		}
	}
	if name := caller.ClientTLSConfig("web*").ServerName; name != "" {
		t.Errorf("a pattern has the server name %q, expected none", name)
	}
}
