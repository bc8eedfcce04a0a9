package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxLaneQueueByteCount bounds one lane's send queue. The batch being written is extra.
	maxLaneQueueByteCount = 32 << 20
	// minDialInterval bounds the rate of dials, whatever the peer does to provoke them.
	minDialInterval = 20 * time.Millisecond
	maxDialInterval = time.Second
)

// A remote is the outbound side of one peer, its share of the inbound handshakes, and the order of its messages.
type remote struct {
	server *Server
	id     schema.MemberID
	stop   context.CancelFunc
	links  [laneCount]*link

	inboundHandshakes fairshare.Connections
	deliveryOrders    [laneCount]deliveryOrder
}

func (s *Server) startRemote(id schema.MemberID) *remote {
	ctx, stop := context.WithCancel(s.ctx)
	r := &remote{server: s, id: id, stop: stop}
	for lane := range laneCount {
		r.links[lane] = &link{remote: r, lane: lane, wake: newSignal(), queued: newSignal()}
	}
	for _, l := range r.links {
		s.goroutines.Go(func() { l.maintainConnection(ctx) })
	}
	return r
}

func (r *remote) wakeLinks() {
	for _, l := range r.links {
		l.wake.notify()
	}
}

// getChannel returns ChannelDown without a control connection, and ChannelRecovery while either lane uses that.
func (r *remote) getChannel() protocol.Channel {
	switch control, bulk := r.links[LaneControl].current.Load(), r.links[LaneBulk].current.Load(); {
	case control == nil:
		return protocol.ChannelDown
	case control.identity.recovery || bulk != nil && bulk.identity.recovery:
		return protocol.ChannelRecovery
	}
	return protocol.ChannelNormal
}

// reportChannel calls OnChannel if the channel to peer has changed. It reads the current remote, since
// a connection may end after its peer has been removed and added again.
func (s *Server) reportChannel(peer schema.MemberID) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	channel := protocol.ChannelDown
	if current := s.getRemote(peer); current != nil {
		channel = current.getChannel()
	}
	if channel != cmp.Or(s.reportedChannels[peer], protocol.ChannelDown) && s.ctx.Err() == nil {
		s.reportedChannels[peer] = channel
		s.config.Logger.Info("peer channel changed", "peer", peer, "channel", channel)
		if s.config.OnChannel != nil {
			s.config.OnChannel(peer, channel)
		}
	}
}

// A link is one lane to a peer: a queue that outlives the connections that carry it.
type link struct {
	remote *remote
	lane   Lane
	// current is nil while the link is down.
	current atomic.Pointer[peerConn]
	// wake ends a backoff, and queued wakes the writer.
	wake, queued signal

	mutex sync.Mutex
	queue frameQueue
}

func (l *link) enqueue(payload []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queued.notify()
	return l.queue.push(payload, maxLaneQueueByteCount)
}

func (l *link) takeQueue() frameQueue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.takeAll()
}

// maintainConnection dials whenever the link is down or its connection is outdated.
func (l *link) maintainConnection(ctx context.Context) {
	s := l.remote.server
	stopWriter := func() {}
	backoff := minDialInterval
	for ctx.Err() == nil {
		current := l.current.Load()
		if current != nil && !l.isOutdated(current) {
			l.waitForWake(ctx, nil)
			continue
		}
		next, err := l.dialPeer(ctx, current == nil)
		if err == nil {
			l.current.Store(next)
			s.goroutines.Go(func() { l.serveOutbound(next) })
			stopWriter()
			stopWriter, backoff = l.startWriter(next), minDialInterval
			sleep(ctx, minDialInterval)
			continue
		}
		s.config.Logger.Debug("dial failed", "peer", l.remote.id, "lane", l.lane, "error", err)
		if current == nil {
			s.messagesDropped.Add(int64(len(l.takeQueue().payloads)))
		}
		sleep(ctx, minDialInterval)
		l.waitForWake(ctx, time.After(rand.N(backoff)))
		backoff = min(2*backoff, maxDialInterval)
	}
}

func (l *link) waitForWake(ctx context.Context, timeout <-chan time.Time) {
	select {
	case <-l.wake:
	case <-timeout:
	case <-ctx.Done():
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// isOutdated reports whether both ends have valid certificates other than the pair that conn uses.
func (l *link) isOutdated(conn *peerConn) bool {
	s := l.remote.server
	trust := s.trust.Load()
	peer, ownKey, peerKey := trust.getPeer(l.remote.id), trust.getValidTransportKey(s.config.Now()), *conn.announcedKey.Load()
	return peer != nil && ownKey != schema.PublicKey{} && slices.Contains(peer.TransportKeys, peerKey) &&
		(conn.identity.recovery || ownKey != conn.ownTransportKey || peerKey != conn.identity.key)
}

// serveOutbound reads announcements until conn ends.
func (l *link) serveOutbound(conn *peerConn) {
	conn.serve(func() error {
		l.remote.server.reportChannel(l.remote.id)
		for {
			if err := conn.readAnnouncement(); err != nil {
				return err
			}
			if l.isOutdated(conn) {
				l.wake.notify()
			}
		}
	})
	if l.current.CompareAndSwap(conn, nil) {
		l.remote.server.reportChannel(l.remote.id)
		l.wake.notify()
	}
}

// startWriter writes the queue to conn. The returned function stops the writer and waits until the
// peer has delivered all that was written, so that the next connection cannot overtake this one.
func (l *link) startWriter(conn *peerConn) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	l.remote.server.goroutines.Go(func() {
		defer close(stopped)
		if err := l.writeQueue(conn, stopping); err != nil {
			conn.cancel(err)
		}
	})
	return func() {
		close(stopping)
		<-stopped
		<-conn.ctx.Done()
	}
}

func (l *link) writeQueue(conn *peerConn, stopping <-chan struct{}) error {
	s := l.remote.server
	for conn.ctx.Err() == nil {
		if batch := l.takeQueue(); len(batch.payloads) > 0 {
			if err := conn.writeFrames(batch.payloads...); err != nil {
				return err
			}
			s.messagesSent.Add(int64(len(batch.payloads)))
			s.bytesSent.Add(int64(batch.byteCount - len(batch.payloads)*queueEntryOverhead))
		}
		select {
		case <-l.queued:
		case <-conn.ctx.Done():
		case <-stopping:
			return conn.closeWrite()
		}
	}
	return nil
}

// dialPeer tries each address. It uses the recovery channel only if allowRecovery is set and the
// normal channel is impossible or was refused: a network failure is no reason to.
func (l *link) dialPeer(ctx context.Context, allowRecovery bool) (*peerConn, error) {
	peer := l.remote.server.trust.Load().getPeer(l.remote.id)
	if peer == nil || len(peer.Addresses) == 0 {
		return nil, errors.New("peer has no address")
	}
	var failures []error
	for _, address := range peer.Addresses {
		conn, err := l.dialAddress(ctx, address, false)
		if allowRecovery && (errors.Is(err, errNoCertificate) || isRejection(err)) {
			conn, err = l.dialAddress(ctx, address, true)
		}
		if err == nil {
			return conn, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return nil, errors.Join(failures...)
}

func (l *link) dialAddress(ctx context.Context, address string, recovery bool) (*peerConn, error) {
	s := l.remote.server
	conn := &peerConn{server: s, identity: peerIdentity{id: l.remote.id}}
	config, err := conn.createTLSConfig(recovery)
	if err != nil {
		return nil, err
	}
	config.NextProtos = append(config.NextProtos, s.trust.Load().createTicket(s.config.Genesis, l.remote.id))
	dialCtx, cancelDial := context.WithTimeout(ctx, s.config.timeouts.peerSilence)
	defer cancelDial()
	tcp, err := s.config.Dialer.DialTCP(dialCtx, address)
	if err != nil {
		return nil, err
	}
	conn.socket = &socket{Conn: tcp}
	conn.tls = tls.Client(conn.socket, config)
	conn.socket.setTimeout(s.config.timeouts.peerHandshake)
	defer context.AfterFunc(ctx, conn.socket.abort)()
	err = conn.readAnnouncement()
	if err == nil { // the first read runs the TLS handshake
		err = conn.writeFrames(wire.Marshal(&greeting{s.config.Genesis, l.lane}))
	}
	if err == nil {
		err = conn.register(ctx)
	}
	if err != nil {
		conn.socket.abort()
		return nil, err
	}
	return conn, nil
}
