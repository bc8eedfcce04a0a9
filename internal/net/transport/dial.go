package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// ErrHandshakeRefused reports a server that accepted the TCP connection and rejected the handshake.
var ErrHandshakeRefused = errors.New("refused the handshake (it has too many clients or is not a replica)")

// ErrRateLimited accompanies ErrHandshakeRefused if the replica has capacity, and only its quota of
// speculative handshakes is exhausted.
var ErrRateLimited = errors.New("too many speculative handshakes")

// Dial connects to the replica at address, as the holder of hostKey or, if that is nil,
// anonymously. It accepts any replica key and reads no wall clock: the caller must check PeerKey
// against its epoch chain. The context bounds only the dial and the handshake.
func (d Dialer) Dial(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return d.dial(ctx, address, hostKey, alpnClient)
}

// Dial is Dialer.Dial with the default Dialer.
func Dial(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return Dialer(nil).Dial(ctx, address, hostKey)
}

// DialSpeculatively is Dial for a client that still waits for another replica. A whole fleet does so
// at once when the cluster is slow, so the replica limits the rate of these handshakes, and refuses
// the excess with ErrHandshakeRefused before it has computed anything.
func (d Dialer) DialSpeculatively(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return d.dial(ctx, address, hostKey, alpnClient, alpnSpeculative)
}

func (d Dialer) dial(ctx context.Context, address string, hostKey ed25519.PrivateKey, alpns ...string) (*ReplicaConn, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeouts.clientHandshake)
	defer cancel()
	tcp, err := d.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	socket := &socket{Conn: tcp}
	config := newTLSConfig(alpnClient, nil, checkOptionalCertificate)
	config.NextProtos = alpns
	if hostKey != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return createSelfSignedCertificate(hostKey)
		}
	}
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.abort()
		if slices.Contains(alpns, alpnSpeculative) && errors.Is(err, syscall.ECONNRESET) {
			return nil, fmt.Errorf("%s %w: %w", address, ErrHandshakeRefused, ErrRateLimited)
		}
		if isRejection(err) {
			return nil, fmt.Errorf("%s %w: %w", address, ErrHandshakeRefused, err)
		}
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return &ReplicaConn{socket: socket, tls: conn, peerKey: getPeerKey(conn)}, nil
}
