package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/schema"
)

// acceptRetryInterval is the pause after a failed accept, as when the process is out of files.
const acceptRetryInterval = 50 * time.Millisecond

// A client's handshake waits for a worker for at most this fraction of its timeout. After a longer wait the client would
// give up during the key exchange, and under a lasting overload no handshake would complete.
const handshakeQueueDivisor = 3

func (s *Server) acceptConnections() {
	for {
		conn, err := s.listener.Accept()
		if s.ctx.Err() == nil && err == nil {
			s.startHandshake(&socket{Conn: conn, isLimited: true})
			continue
		}
		if err == nil {
			_ = conn.Close()
		}
		if s.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			return
		}
		s.config.Logger.Warn("accept failed", "error", err)
		time.Sleep(acceptRetryInterval)
	}
}

// An inboundHandshake is an accepted connection that is not yet authenticated.
type inboundHandshake struct {
	server *Server
	socket *socket
	cancel context.CancelFunc
	// release returns the admission slot that the connection holds.
	release func()
	// The ClientHello sets one of peer and client.
	peer   *peerConn
	client *Conn
	// relay is set if the client has a relay's ticket.
	relay *relaySlots
}

func (s *Server) startHandshake(socket *socket) {
	ctx, cancel := context.WithTimeout(s.ctx, s.config.timeouts.clientHandshake)
	h := &inboundHandshake{server: s, socket: socket, cancel: cancel, release: s.admission.addUnidentified(socket, cancel)}
	s.goroutines.Go(func() {
		defer cancel()
		if err := h.run(ctx); err != nil {
			h.release()
			socket.abort()
			s.handshakesFailed.Add(1)
			s.config.Logger.Debug("inbound handshake failed", "address", socket.RemoteAddr(), "error", err)
		}
	})
}

// run completes the handshake and starts the connection. A peer gets a new goroutine, because
// the handshake has grown this one's stack.
func (h *inboundHandshake) run(ctx context.Context) error {
	s := h.server
	conn := tls.Server(h.socket, &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, GetConfigForClient: h.selectConfig})
	err := conn.HandshakeContext(ctx)
	h.socket.runBeforeWrite()
	if err != nil {
		return err
	}
	h.socket.isLimited, h.socket.undeliveredLength = h.peer == nil, 0
	if h.peer == nil {
		h.client.tls, h.client.peerKey = conn, getPeerKey(conn)
		if h.relay != nil {
			if err := h.confirmRelay(); err != nil {
				return err
			}
		}
		h.client.releaseSlot = h.release
		return s.startClient(h.client)
	}
	h.release()
	h.peer.tls = conn
	if err := h.peer.register(s.ctx); err != nil {
		return err
	}
	s.goroutines.Go(h.peer.serveInbound)
	return nil
}

// selectConfig moves the connection to the admission class of its ALPN and its ticket.
func (h *inboundHandshake) selectConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	s := h.server
	h.release()
	source := fairshare.GetSource(h.socket.RemoteAddr()).String()
	isOffered := func(alpn string) bool { return slices.Contains(hello.SupportedProtos, alpn) }
	switch {
	case isOffered(alpnNormal), isOffered(alpnRecovery):
		handshakes, cpu := &s.admission.unticketedPeers, s.admission.clientCPU
		if dialer := s.admitTicket(hello.SupportedProtos); dialer != nil {
			handshakes, cpu = &dialer.inboundHandshakes, s.admission.peerCPU
		}
		h.release = handshakes.Add(h.socket.RemoteAddr(), maxPeerHandshakes, h.cancel)
		h.socket.setTimeout(s.config.timeouts.peerHandshake)
		h.peer = &peerConn{server: s, socket: h.socket, inbound: true}
		config, err := h.peer.createTLSConfig(!isOffered(alpnNormal))
		if err != nil {
			return nil, err
		}
		return config, cpu.acquireWorker(hello.Context(), fairshare.PriorityConnection, source, h.socket)
	case isOffered(alpnClient) && s.config.AcceptClient != nil:
		return s.trust.Load().clientConfig, h.admitClient(hello, source)
	default:
		return nil, fmt.Errorf("none of the %d offered ALPN protocols is served", len(hello.SupportedProtos))
	}
}

// admitClient returns once a client's handshake has a slot and a worker.
func (h *inboundHandshake) admitClient(hello *tls.ClientHelloInfo, source string) error {
	s, ctx := h.server, hello.Context()
	client := &Conn{server: s, socket: h.socket, source: source, account: source, cancelHandshake: h.cancel, isReaderBusy: true}
	client.acceptsCompression = slices.Contains(hello.SupportedProtos, alpnCompression)
	client.stateVersion = parseStateVersion(hello.SupportedProtos)
	if h.relay = s.admitRelayTicket(hello.SupportedProtos); h.relay != nil {
		h.client, h.release = client, h.relay.handshakes.Add(h.socket.RemoteAddr(), maxRelayHandshakes, h.cancel)
		return s.admission.clientCPU.acquireWorker(ctx, fairshare.PriorityQuery, h.relay.key.String(), h.socket)
	}
	if err := client.checkFallbackTicket(hello.SupportedProtos); err != nil {
		return err
	}
	release := s.admission.clients.TryAdd(h.socket.RemoteAddr(), s.admission.maxClients, client.evict)
	if release == nil {
		return fmt.Errorf("replica has its maximum of %d client connections", s.admission.maxClients)
	}
	h.client, h.release = client, release
	ctx, cancel := context.WithTimeout(ctx, s.config.timeouts.clientHandshake/handshakeQueueDivisor)
	defer cancel()
	if s.admission.relays.connectionCount.Load() > 0 {
		return s.admission.directCPU.acquireWorker(ctx, fairshare.PriorityConnection, source, h.socket)
	}
	return s.admission.clientCPU.acquireWorker(ctx, fairshare.PriorityConnection, source, h.socket)
}

// startClient moves an authenticated client's socket to the poller.
func (s *Server) startClient(conn *Conn) error {
	err := conn.attachPoller()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return net.ErrClosed
	}
	s.clients[conn] = struct{}{}
	s.counters.ClientsOpened++
	if conn.stateVersion < schema.LatestStateVersion {
		s.counters.OutdatedClientsOpen++
	}
	s.goroutines.Add(1) // until removeClient
	s.mutex.Unlock()
	conn.startReader(s.config.AcceptClient(conn))
	return nil
}

func (s *Server) removeClient(conn *Conn) {
	conn.releaseSlot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.clients, conn)
	if conn.stateVersion < schema.LatestStateVersion {
		s.counters.OutdatedClientsOpen--
	}
	s.goroutines.Done()
}
