package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// Limits.
const (
	// MaxPeerPayloadLength bounds one message between peers.
	MaxPeerPayloadLength = 4 << 20
	// DefaultMaxClients is the default of Config.MaxClients.
	DefaultMaxClients = 65536
)

// A Lane is one of the two independent, ordered streams to a peer.
type Lane uint8

// The lanes. Each has its own connection and queue, so bulk data never delays a control message.
const (
	LaneControl Lane = iota
	LaneBulk
	laneCount
)

// Config is the fixed configuration of a Server. Callbacks run on the Server's goroutines, never
// inside one of its methods, and may run concurrently. Any callback may be nil.
type Config struct {
	Genesis schema.Hash
	// OnMessage receives a newly allocated payload. Blocking applies backpressure to that lane.
	OnMessage func(from schema.MemberID, lane Lane, payload []byte)
	// OnChannel reports each change of the channel to a peer, in order. A peer starts as
	// ChannelDown. A refused or reset connection is reported at once, silence after two seconds.
	OnChannel func(peer schema.MemberID, channel protocol.Channel)
	// OnCertificate reports the peer's certificate of every normal connection.
	OnCertificate func(peer schema.MemberID, certificate *x509.Certificate)
	// AcceptClient returns the handlers of a new client connection. If nil, clients are refused.
	AcceptClient func(conn *Conn) Handlers
	// IsRelay reports whether key is that of a granted relay, whose connections MaxClients does not cover.
	IsRelay func(key schema.PublicKey) bool
	// AdmitFallback reports whether the handshake of a host with relays may go on. Source is the result of fairshare.GetSource.
	AdmitFallback func(ticket *protocol.DialRequest, source string) bool
	// MaxClients bounds the client connections. It is lowered to fit the process's file limit.
	MaxClients int
	// Now is the wall clock against which transport certificates are checked. It defaults to time.Now.
	Now func() time.Time
	// Dialer opens the connections to peers.
	Dialer Dialer
	// Logger defaults to none.
	Logger *slog.Logger

	timeouts timeouts
}

type timeouts struct {
	heartbeatInterval time.Duration
	// peerSilence bounds a TCP connect to a peer, and the silence on an established connection.
	peerSilence time.Duration
	// peerHandshake and clientHandshake include the wait for the CPU.
	peerHandshake, clientHandshake time.Duration
	// clientFrame bounds the rest of a frame after its header, and the write of one batch of frames.
	clientFrame time.Duration
}

var defaultTimeouts = timeouts{
	heartbeatInterval: 250 * time.Millisecond,
	peerSilence:       2 * time.Second,
	peerHandshake:     5 * time.Second,
	clientHandshake:   15 * time.Second,
	clientFrame:       30 * time.Second,
}

// Counters are a Server's metrics.
type Counters struct {
	// Connections that are open now. A healthy replica has four normal ones per peer.
	NormalOpen, RecoveryOpen, ClientsOpen int64
	// OutdatedClientsOpen counts the clients that do not implement schema.LatestStateVersion.
	OutdatedClientsOpen int64
	// Connections that were ever established, in either direction.
	NormalOpened, RecoveryOpened, ClientsOpened int64
	// HandshakesFailed counts the inbound connections that were refused or abandoned.
	HandshakesFailed int64
	// Messages and payload bytes between peers. A dropped message was never written.
	MessagesSent, MessagesReceived, MessagesDropped int64
	BytesSent, BytesReceived                        int64
}

// A Server is a replica's end of all its connections. Its methods are safe for concurrent use.
type Server struct {
	config    Config
	listener  net.Listener
	admission *admission
	budget    byteBudget
	poller    *poller
	// clientWriters encrypt and write all replies.
	clientWriters *workerPool
	ctx           context.Context // ends with Close
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	trust         atomic.Pointer[trustStore]

	messagesSent, messagesReceived, messagesDropped atomic.Int64
	bytesSent, bytesReceived, handshakesFailed      atomic.Int64

	// reportMutex orders the calls of OnChannel. It is acquired before mutex.
	reportMutex      sync.Mutex
	reportedChannels map[schema.MemberID]protocol.Channel

	mutex     sync.RWMutex
	remotes   map[schema.MemberID]*remote
	peerConns map[*peerConn]struct{}
	// lastPeerConnSerial is the largest peerConn.serial.
	lastPeerConnSerial uint64
	clients            map[*Conn]struct{}
	counters           Counters // only the fields that count established connections
}

// Serve accepts connections on listener and connects to the peers in directory, until Close.
// Unless it returns an error, the Server owns listener, whose connections must implement syscall.Conn.
func Serve(listener net.Listener, config Config, directory Directory) (*Server, error) {
	config.timeouts = cmp.Or(config.timeouts, defaultTimeouts)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	s := &Server{
		config: config, listener: listener, admission: newAdmission(cmp.Or(config.MaxClients, DefaultMaxClients)),
		remotes: map[schema.MemberID]*remote{}, peerConns: map[*peerConn]struct{}{}, clients: map[*Conn]struct{}{},
		poller: poller, clientWriters: newWorkerPool(max(1, runtime.GOMAXPROCS(0)/4)), reportedChannels: map[schema.MemberID]protocol.Channel{},
	}
	s.budget.capacity = sharedClientByteCount
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.Update(directory); err != nil {
		s.cancel()
		poller.close()
		return nil, err
	}
	s.goroutines.Go(s.acceptConnections)
	return s, nil
}

// Update replaces the directory, and closes the connections of the peers and keys that it no longer
// lists. It does not block, and is cheap if nothing changed. After an error nothing has changed.
func (s *Server) Update(directory Directory) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return net.ErrClosed
	}
	previous := s.trust.Load()
	if previous != nil && reflect.DeepEqual(previous.Directory, directory) {
		return nil
	}
	trust, err := newTrustStore(directory)
	if err != nil {
		return err
	}
	s.trust.Store(trust)
	if previous != nil {
		close(previous.superseded)
	}
	for conn := range s.peerConns {
		if err := trust.checkIdentity(&conn.identity); err != nil {
			conn.cancel(err)
		}
	}
	for id, remote := range s.remotes {
		if trust.getPeer(id) == nil {
			remote.stop()
			delete(s.remotes, id)
		} else {
			remote.wakeLinks()
		}
	}
	for _, peer := range directory.Peers {
		if peer.ID != directory.Self && s.remotes[peer.ID] == nil {
			s.remotes[peer.ID] = s.startRemote(peer.ID)
		}
	}
	return nil
}

// Send queues payload for a peer and reports whether it did. It never blocks. The payload has 1 to
// MaxPeerPayloadLength bytes, is not copied, and must not be modified afterwards.
//
// Messages on one lane arrive in order unless a connection fails. They are lost if it does, if the
// queue is full, or if the next attempt to connect fails.
func (s *Server) Send(to schema.MemberID, lane Lane, payload []byte) bool {
	remote := s.getRemote(to)
	if remote != nil && lane < laneCount && len(payload) > 0 && len(payload) <= MaxPeerPayloadLength && remote.links[lane].enqueue(payload) {
		return true
	}
	s.messagesDropped.Add(1)
	return false
}

// GetCounters returns the current metrics.
func (s *Server) GetCounters() Counters {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	counters := s.counters
	for conn := range s.peerConns {
		if conn.identity.recovery {
			counters.RecoveryOpen++
		} else {
			counters.NormalOpen++
		}
	}
	counters.ClientsOpen, counters.HandshakesFailed = int64(len(s.clients)), s.handshakesFailed.Load()
	counters.MessagesSent, counters.BytesSent = s.messagesSent.Load(), s.bytesSent.Load()
	counters.MessagesReceived, counters.BytesReceived = s.messagesReceived.Load(), s.bytesReceived.Load()
	counters.MessagesDropped = s.messagesDropped.Load()
	return counters
}

// Close closes the listener and all connections, and waits until every callback has returned.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	for conn := range s.clients {
		conn.evict()
	}
	s.mutex.Unlock()
	err := s.listener.Close()
	s.goroutines.Wait()
	s.poller.close()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (s *Server) getRemote(id schema.MemberID) *remote {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.remotes[id]
}
