package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"syscall"
)

// ErrHandshakeRefused reports a server that accepted the TCP connection and rejected the handshake.
var ErrHandshakeRefused = errors.New("refused the handshake (it has too many clients or is not a replica)")

// Dial connects to the replica at address, as the holder of hostKey or, if that is nil,
// anonymously. It accepts any replica key and reads no wall clock: the caller must check PeerKey
// against its epoch chain. The context bounds only the dial and the handshake.
func (d Dialer) Dial(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return d.DialHedge(ctx, address, hostKey, nil)
}

// Dial is Dialer.Dial with the default Dialer.
func Dial(ctx context.Context, address string, hostKey ed25519.PrivateKey) (*ReplicaConn, error) {
	return Dialer(nil).Dial(ctx, address, hostKey)
}

// DialHedge is Dial, except that a loaded server declines a hedge that is not nil, with ErrHandshakeRefused.
func (d Dialer) DialHedge(ctx context.Context, address string, hostKey ed25519.PrivateKey, hedge *Hedge) (*ReplicaConn, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeouts.clientHandshake)
	defer cancel()
	tcp, err := d.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	socket := &socket{Conn: tcp}
	config := newTLSConfig(alpnClient, nil, checkOptionalCertificate)
	config.NextProtos = append(config.NextProtos, alpnCompression, alpnStateVersion)
	if hedge != nil {
		config.NextProtos = append(config.NextProtos, hedge.listProtocols()...)
	}
	if hostKey != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return wrapHostKey(hostKey)
		}
	}
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.abort()
		if isRejection(err) || hedge != nil && errors.Is(err, syscall.ECONNRESET) {
			return nil, fmt.Errorf("%s %w: %w", address, ErrHandshakeRefused, err)
		}
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return &ReplicaConn{socket: socket, tls: conn, peerKey: getPeerKey(conn)}, nil
}
