package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The ALPN protocols, which also version the frame formats.
const (
	alpnNormal   = "septet-peer/2"
	alpnRecovery = "septet-recovery/2"
	alpnClient   = "septet-client/1"
)

var errNoCertificate = errors.New("replica has no valid transport certificate")

// newTLSConfig returns the configuration of either end of a connection. The handshake proves that
// the other end holds the key of its certificate; verify decides whether that key is acceptable,
// and gets nil if there is no certificate.
func newTLSConfig(alpn string, certificate *tls.Certificate, verify func(leaf *x509.Certificate) error) *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{alpn},
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768}, // a dialer cannot choose a costlier one
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequestClientCert,
		InsecureSkipVerify:          true, // VerifyConnection replaces the web PKI's checks.
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != alpn {
				return fmt.Errorf("negotiated protocol is %q, expected %q", state.NegotiatedProtocol, alpn)
			}
			if count := len(state.PeerCertificates); count > 1 { // the connection would retain them all
				return fmt.Errorf("%d certificates were presented, expected at most 1", count)
			}
			return verify(getLeaf(state))
		},
	}
	if certificate != nil {
		config.Certificates = []tls.Certificate{*certificate}
	}
	if alpn == alpnClient {
		// Client connections carry no secret, and a whole fleet may reconnect at once, so they do
		// without the hybrid post-quantum exchange (journal/transport-client-connections.md).
		config.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	return config
}

// createSelfSignedCertificate wraps key in the certificate that TLS requires. Only its public key
// is ever read, so it has no name and constant dates.
func createSelfSignedCertificate(key ed25519.PrivateKey) (*tls.Certificate, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // no expiry, by RFC 5280
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create self-signed certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// getCertificateTemplate returns the certificate of a constant key.
var getCertificateTemplate = sync.OnceValues(func() (*tls.Certificate, error) {
	return createSelfSignedCertificate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
})

// wrapHostKey is createSelfSignedCertificate without a valid signature, which no server reads. Creating and checking one
// would add a fifth to the client's work in a handshake.
func wrapHostKey(key ed25519.PrivateKey) (*tls.Certificate, error) {
	template, err := getCertificateTemplate()
	if err != nil || len(key) != ed25519.PrivateKeySize {
		return createSelfSignedCertificate(key)
	}
	placeholder := template.PrivateKey.(ed25519.PrivateKey)[ed25519.SeedSize:]
	return &tls.Certificate{Certificate: [][]byte{bytes.Replace(template.Certificate[0], placeholder, key[ed25519.SeedSize:], 1)}, PrivateKey: key}, nil
}

// getLeaf returns the other end's certificate, or nil.
func getLeaf(state tls.ConnectionState) *x509.Certificate {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	return state.PeerCertificates[0]
}

// getPeerKey returns the zero key for an anonymous client.
func getPeerKey(conn *tls.Conn) schema.PublicKey {
	key, _ := getCertificateKey(getLeaf(conn.ConnectionState()))
	return key
}

func getCertificateKey(leaf *x509.Certificate) (schema.PublicKey, error) {
	if leaf == nil {
		return schema.PublicKey{}, errors.New("no certificate was presented")
	}
	key, isEd25519 := leaf.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return schema.PublicKey{}, fmt.Errorf("certificate key is %v, expected Ed25519", leaf.PublicKeyAlgorithm)
	}
	return schema.PublicKey(key), nil
}

// checkOptionalCertificate accepts any Ed25519 key, and the absence of one. TLS 1.3 itself does
// not let a server omit its certificate.
func checkOptionalCertificate(leaf *x509.Certificate) (err error) {
	if leaf != nil {
		_, err = getCertificateKey(leaf)
	}
	return err
}

// isRejection reports whether either end refused a handshake, as opposed to a network failure.
func isRejection(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	return errors.Is(err, errUntrustedPeer) || isOperation && operation.Op == "remote error" // a TLS alert
}

// A Dialer opens the stream below TLS, like net.Dialer.DialContext, which is what a nil Dialer does.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// DialTCP opens a stream to address.
func (d Dialer) DialTCP(ctx context.Context, address string) (net.Conn, error) {
	if d == nil {
		d = new(net.Dialer).DialContext
	}
	return d(ctx, "tcp", address)
}

// maxUndeliveredLength covers a handshake, or one record. TLS itself would buffer 256 KiB of a handshake
// message, at any time.
const maxUndeliveredLength = coalesceLength + 1<<10

// A socket is the TCP connection below TLS. Closing it never blocks, unlike closing a tls.Conn.
type socket struct {
	net.Conn
	// idleTimeout, unless zero, bounds each Read, so that a large frame may arrive slowly.
	idleTimeout time.Duration
	// beforeWrite, unless nil, runs once before the next Write.
	beforeWrite func()
	// If isLimited, Read fails once undeliveredLength reaches maxUndeliveredLength. The owner resets it
	// whenever TLS returns plaintext.
	isLimited         bool
	undeliveredLength int
	// readAt is when the last Read has returned, as the time since clockOrigin.
	readAt atomic.Int64
}

var clockOrigin = time.Now()

func (s *socket) Read(buffer []byte) (int, error) {
	defer func() { s.readAt.Store(int64(time.Since(clockOrigin))) }()
	if s.idleTimeout > 0 {
		s.setReadTimeout(s.idleTimeout)
	}
	if !s.isLimited {
		return s.Conn.Read(buffer)
	}
	if s.undeliveredLength == maxUndeliveredLength {
		return 0, fmt.Errorf("more than %d bytes without application data", maxUndeliveredLength)
	}
	count, err := s.Conn.Read(buffer[:min(len(buffer), maxUndeliveredLength-s.undeliveredLength)])
	s.undeliveredLength += count
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.runBeforeWrite()
	return s.Conn.Write(data)
}

func (s *socket) runBeforeWrite() {
	if callback := s.beforeWrite; callback != nil {
		s.beforeWrite = nil
		callback()
	}
}

// Setting a deadline fails only on a closed socket, which the next read or write reports.

func (s *socket) setReadTimeout(timeout time.Duration)  { _ = s.SetReadDeadline(getDeadline(timeout)) }
func (s *socket) setWriteTimeout(timeout time.Duration) { _ = s.SetWriteDeadline(getDeadline(timeout)) }
func (s *socket) setTimeout(timeout time.Duration)      { _ = s.SetDeadline(getDeadline(timeout)) }
func (s *socket) abort()                                { _ = s.Close() }

// getDeadline returns no deadline for a timeout of zero.
func getDeadline(timeout time.Duration) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}
