package client_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/testutil"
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
	stock := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{peer.Leaf.Raw}, PrivateKey: peer.Key}}, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
	}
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
