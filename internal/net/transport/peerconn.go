package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxInboundPerPeer leaves room for both lanes during a renewal, and as many stale connections.
	maxInboundPerPeer     = 8
	maxControlFrameLength = 128
)

var errCertificateExpired = errors.New("a certificate of the connection is outside its validity period")

// A peerConn is one connection between replicas. After the TLS handshake:
//
//	acceptor → dialer:  announcement, repeated as the heartbeat
//	dialer → acceptor:  greeting, then messages, with empty frames as the heartbeat
//
// The first announcement tells the dialer that it was accepted, which TLS 1.3 does not.
type peerConn struct {
	server  *Server
	socket  *socket
	tls     *tls.Conn
	inbound bool
	// identity and ownTransportKey are set during the handshake.
	identity        peerIdentity
	ownTransportKey schema.PublicKey
	// announcedKey is the transport key in the acceptor's latest announcement.
	announcedKey atomic.Pointer[schema.PublicKey]
	// serial increases with each register. A dialer sends no message before the acceptor has registered it.
	serial uint64

	ctx        context.Context // ends with the connection; nil until register
	cancel     context.CancelCauseFunc
	writeMutex sync.Mutex
}

// An announcement holds the acceptor's valid transport key, or the zero key. From it the dialer
// learns when a newer normal connection is possible.
type announcement struct {
	genesis      schema.Hash
	transportKey schema.PublicKey
}

func (a *announcement) Wire(c *wire.Codec) {
	a.genesis.Wire(c)
	a.transportKey.Wire(c)
}

type greeting struct {
	genesis schema.Hash
	lane    Lane
}

func (g *greeting) Wire(c *wire.Codec) {
	g.genesis.Wire(c)
	wire.Uint8(c, &g.lane)
	if g.lane >= laneCount {
		c.Fail(fmt.Errorf("lane is %d, expected less than %d", g.lane, laneCount))
	}
}

// createTLSConfig returns a configuration whose handshake sets c.identity. If c.identity already
// has an ID, only that peer is accepted.
func (c *peerConn) createTLSConfig(recovery bool) (*tls.Config, error) {
	s, trust := c.server, c.server.trust.Load()
	alpn, certificate := alpnRecovery, trust.signingCertificate
	if !recovery {
		alpn, certificate = alpnNormal, trust.getValidCertificate(s.config.Now())
		if certificate == nil {
			return nil, errNoCertificate
		}
		c.ownTransportKey = schema.PublicKeyOf(trust.TransportKey)
	}
	return newTLSConfig(alpn, certificate, func(leaf *x509.Certificate) error {
		identity, err := s.trust.Load().authenticatePeer(leaf, recovery, s.config.Now())
		if err == nil && !c.inbound && identity.id != c.identity.id {
			err = fmt.Errorf("address is that of member %d, expected %d", identity.id, c.identity.id)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errUntrustedPeer, err)
		}
		if !recovery {
			identity.restrictValidity(certificate.Leaf)
		}
		c.identity = identity
		return nil
	}), nil
}

// register makes an authenticated connection subject to Update. After it succeeds, the caller must
// call serve.
func (c *peerConn) register(parent context.Context) error {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The directory may have changed since the handshake read it.
	if err := s.trust.Load().checkIdentity(&c.identity); err != nil {
		return err
	}
	inboundCount := 0
	for other := range s.peerConns {
		if other.inbound && other.identity.id == c.identity.id {
			inboundCount++
		}
	}
	if c.inbound && inboundCount >= maxInboundPerPeer {
		return fmt.Errorf("member %d has its maximum of %d connections", c.identity.id, maxInboundPerPeer)
	}
	c.ctx, c.cancel = context.WithCancelCause(parent)
	context.AfterFunc(c.ctx, c.socket.abort)
	s.peerConns[c] = struct{}{}
	if c.identity.recovery {
		s.counters.RecoveryOpened++
	} else {
		s.counters.NormalOpened++
	}
	s.lastPeerConnSerial++
	c.serial = s.lastPeerConnSerial
	return nil
}

// serve sends heartbeats and enforces expiry until readFrames fails, and then closes the connection.
func (c *peerConn) serve(readFrames func() error) {
	s := c.server
	if !c.identity.recovery {
		timer := time.AfterFunc(c.identity.notAfter.Sub(s.config.Now()), func() { c.cancel(errCertificateExpired) })
		defer timer.Stop()
		if s.config.OnCertificate != nil {
			s.config.OnCertificate(c.identity.id, getLeaf(c.tls.ConnectionState()))
		}
	}
	c.socket.setTimeout(0)
	c.socket.idleTimeout = s.config.timeouts.peerSilence
	s.goroutines.Go(c.sendHeartbeats)
	c.cancel(readFrames())
	s.config.Logger.Debug("peer connection closed", "peer", c.identity.id, "inbound", c.inbound, "recovery", c.identity.recovery, "cause", context.Cause(c.ctx))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.peerConns, c)
}

// sendHeartbeats has its own goroutine, so that backpressure does not look like a dead peer.
func (c *peerConn) sendHeartbeats() {
	s := c.server
	ticker := time.NewTicker(s.config.timeouts.heartbeatInterval)
	defer ticker.Stop()
	for {
		trust := s.trust.Load()
		var heartbeat []byte
		if c.inbound {
			heartbeat = wire.Marshal(&announcement{s.config.Genesis, trust.getValidTransportKey(s.config.Now())})
		}
		if c.writeFrames(heartbeat) != nil {
			return // the reader decides when the connection has ended
		}
		select {
		case <-ticker.C:
		case <-trust.superseded:
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *peerConn) writeFrames(payloads ...[]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return writeFrames(c.tls, payloads...)
}

// closeWrite ends the stream after the last frame. The acceptor closes the connection once it has
// delivered that frame. This is a TCP half-close, since a TLS alert times out under backpressure.
func (c *peerConn) closeWrite() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if tcp, hasHalfClose := c.socket.Conn.(interface{ CloseWrite() error }); hasHalfClose {
		return tcp.CloseWrite()
	}
	return c.socket.Close()
}

// readFrame returns no frame once the connection is cancelled, although TLS may have buffered
// some. It reads the wall clock because the expiry timer does not notice a clock step.
func (c *peerConn) readFrame(maxLength int) ([]byte, error) {
	payload, err := readFrame(c.tls, maxLength)
	if err != nil {
		return nil, err
	}
	now, lead := c.server.config.Now(), c.server.trust.Load().MaxCertificateLead
	if !c.identity.recovery && (now.Add(lead).Before(c.identity.notBefore) || now.After(c.identity.notAfter)) {
		return nil, errCertificateExpired
	}
	if c.ctx != nil && c.ctx.Err() != nil {
		return nil, context.Cause(c.ctx)
	}
	return payload, nil
}

// readControlFrame decodes a greeting or an announcement, of which genesis is a field.
func (c *peerConn) readControlFrame(message wire.Message, genesis *schema.Hash) error {
	payload, err := c.readFrame(maxControlFrameLength)
	if err != nil {
		return err
	}
	if err := wire.Unmarshal(payload, message); err != nil {
		return err
	}
	if expected := c.server.config.Genesis; *genesis != expected {
		return fmt.Errorf("peer has genesis %s, expected %s", *genesis, expected)
	}
	return nil
}

func (c *peerConn) readAnnouncement() error {
	var a announcement
	if err := c.readControlFrame(&a, &a.genesis); err != nil {
		return err
	}
	c.announcedKey.Store(&a.transportKey)
	return nil
}

func (c *peerConn) serveInbound() { c.serve(c.deliverMessages) }

func (c *peerConn) deliverMessages() error {
	s := c.server
	var g greeting
	if err := c.readControlFrame(&g, &g.genesis); err != nil {
		return err
	}
	remote := s.getRemote(c.identity.id)
	if remote == nil {
		return fmt.Errorf("%w: member %d has been removed", errUntrustedPeer, c.identity.id)
	}
	remote.wakeLinks() // the peer is up, so do not wait out a backoff
	for {
		payload, err := c.readFrame(MaxPeerPayloadLength)
		if err != nil {
			return err
		}
		if len(payload) == 0 || s.config.OnMessage == nil {
			continue
		}
		err = remote.deliveryOrders[g.lane].deliverMessage(c.serial, func() {
			s.messagesReceived.Add(1)
			s.bytesReceived.Add(int64(len(payload)))
			s.config.OnMessage(c.identity.id, g.lane, payload)
		})
		if err != nil {
			return err
		}
	}
}
