package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/schema"
)

// ErrHandshakeRefused reports a server that accepted the TCP connection and rejected the handshake.
var ErrHandshakeRefused = errors.New("refused the handshake (it has too many clients or is not a replica)")

// Dial connects to the replica at address, as the holder of hostKey or, if that is nil,
// anonymously. It accepts any replica key and reads no wall clock: the caller must check PeerKey
// against its epoch chain. The context bounds only the dial and the handshake.
func (d Dialer) Dial(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return d.dialClient(ctx, address, hostKey)
}

// Dial is Dialer.Dial with the default Dialer.
func Dial(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return Dialer(nil).Dial(ctx, address, hostKey)
}

// DialAsRelay is Dial with a ticket for the slots that the replicas of genesis reserve for a granted relay.
func (d Dialer) DialAsRelay(ctx context.Context, address string, hostKey ed25519.PrivateKey, genesis schema.Hash) (*ReplicaConn, error) {
	return d.dialClient(ctx, address, hostKey, createRelayTicket(genesis, hostKey))
}

func (d Dialer) dialClient(ctx context.Context, address string, hostKey ed25519.PrivateKey, tickets ...string) (*ReplicaConn, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeouts.clientHandshake)
	defer cancel()
	tcp, err := d.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	socket := &socket{Conn: tcp}
	config := newTLSConfig(alpnClient, nil, checkOptionalCertificate)
	config.NextProtos = append(append(config.NextProtos, alpnCompression, alpnStateVersion), tickets...)
	if hostKey != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return wrapHostKey(hostKey)
		}
	}
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.abort()
		if isRejection(err) {
			return nil, fmt.Errorf("%s %w: %w", address, ErrHandshakeRefused, err)
		}
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return &ReplicaConn{socket: socket, tls: conn, peerKey: getPeerKey(conn)}, nil
}
