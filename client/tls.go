package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"

	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// ServerTLSConfig returns a configuration that presents the identity's latest certificate and
// accepts a client only with a valid, unrevoked certificate for one of allowedServices. Each is a
// service name or a prefix pattern such as "billing-*" or "*". With none, every client is refused.
//
// Neither this configuration nor ClientTLSConfig resumes sessions: a peer would keep seeing the certificate
// of the first handshake, also after its revocation. Both refuse every peer, with ErrNoRevocationList, until the client holds
// a CRL. A handshake that precedes the first waits for it as long as WaitForCredential would.
func (i *Identity) ServerTLSConfig(allowedServices ...string) *tls.Config {
	return i.inner.ServerTLSConfig(allowedServices...)
}

// ClientTLSConfig returns a configuration that presents the identity's latest certificate and
// accepts a server only with a valid, unrevoked certificate for service, whatever address is dialled.
//
// Its ServerName is <service>.svc.<domain>, for servers and proxies that route by SNI. A client that has not
// yet learned the domain waits for it for up to 5 seconds, and otherwise leaves ServerName empty. Use the same name
// in URLs: a server with virtual hosts refuses a request whose Host differs from it.
func (i *Identity) ClientTLSConfig(service string) *tls.Config {
	return i.inner.ClientTLSConfig(service)
}

// DialTLS connects to an instance of service, as Client.Dial does, with mutual TLS. It tries
// another instance if the handshake fails.
func (i *Identity) DialTLS(ctx context.Context, service string) (net.Conn, error) {
	if err := schema.ValidateService(service); err != nil {
		return nil, err
	}
	// A handshake could not end its wait for the CRL with ctx.
	if _, err := i.client.inner.WaitForRevocationList(ctx); err != nil {
		return nil, fmt.Errorf("dial service %s: %w", service, err)
	}
	config := i.ClientTLSConfig(service)
	return i.client.dialService(ctx, service, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := i.client.inner.GetConfig().DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(socket, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return conn, nil
	})
}

// ParseInstanceName returns the instance that a Septet service certificate names. It verifies
// nothing: pass it the peer certificate of a connection that an Identity has accepted.
func ParseInstanceName(certificate *x509.Certificate) (schema.InstanceName, error) {
	return renewal.ParseInstanceName(certificate)
}
