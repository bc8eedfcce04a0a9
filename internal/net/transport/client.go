package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxClientQueueByteCount bounds one connection's send queue. The batch being written is extra.
	maxClientQueueByteCount = 2 * protocol.MaxReplyLength
	// A replica lets each client buffer freeClientByteCount bytes in a partial frame, in the send
	// queue and in the batch being written. Any excess comes out of sharedClientByteCount.
	freeClientByteCount   = 8 << 10
	sharedClientByteCount = 512 << 20
)

var errBudgetExhausted = errors.New("the source address has filled its share of the replica's buffer")

// A byteBudget bounds the memory in the buffers of all clients.
type byteBudget struct {
	mutex    sync.Mutex
	capacity int
	shares   fairshare.Budget[netip.Prefix]
}

// A sourceBudget is one source's share of a byteBudget. A nil budget has no bound.
type sourceBudget struct {
	*byteBudget
	source netip.Prefix
}

// resize accounts for a buffer's change of size. It fails only if the buffer grows.
func (b *sourceBudget) resize(oldByteCount, newByteCount int) bool {
	growth := max(newByteCount, freeClientByteCount) - max(oldByteCount, freeClientByteCount)
	if b == nil || growth == 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if growth > 0 {
		return b.shares.Reserve(b.source, growth, b.capacity)
	}
	b.shares.Release(b.source, -growth)
	return true
}

type connLimits struct {
	maxReceiveLength, maxSendLength, maxRecordLength int
}

// A tls.Conn keeps a read buffer of over twice the largest record that it has received. Clients
// write short records, because a replica has thousands of those buffers.
var (
	clientEnd  = connLimits{maxReceiveLength: protocol.MaxReplyLength, maxSendLength: protocol.MaxCallLength, maxRecordLength: 4 << 10}
	replicaEnd = connLimits{maxReceiveLength: protocol.MaxCallLength, maxSendLength: protocol.MaxReplyLength, maxRecordLength: coalesceLength}
)

// A recordWriter bounds the length of TLS records.
type recordWriter struct {
	conn      *tls.Conn
	maxLength int
}

func (w recordWriter) Write(data []byte) (writtenCount int, err error) {
	for record := range slices.Chunk(data, w.maxLength) {
		count, err := w.conn.Write(record)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// A Conn is either end of a client connection. Its methods are safe for concurrent use. It has a
// writer goroutine only while frames are queued.
type Conn struct {
	socket       *socket
	tls          *tls.Conn
	peerKey      schema.PublicKey
	limits       *connLimits
	frameTimeout time.Duration
	// budget and output are nil at the client's end.
	budget    *sourceBudget
	output    *congestionMeter
	writer    sync.WaitGroup
	isSampled atomic.Bool

	mutex   sync.Mutex
	queue   frameQueue
	writing bool
	err     error // why the connection is closed, or nil
}

func newConn(socket *socket, conn *tls.Conn, limits *connLimits) *Conn {
	peerKey, _ := getCertificateKey(getLeaf(conn.ConnectionState())) // zero for an anonymous client
	return &Conn{socket: socket, tls: conn, peerKey: peerKey, limits: limits, frameTimeout: defaultTimeouts.clientFrame}
}

// PeerKey returns the key that the other end proved to hold: a replica's signing key or a client's
// host key. It is the zero key for an anonymous client.
func (c *Conn) PeerKey() schema.PublicKey { return c.peerKey }

// RemoteAddr returns the address of the other end.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// Send queues a frame and never blocks. The payload is not copied, and must not be modified
// afterwards. On ErrQueueFull a client may try again later, whereas a replica closes the
// connection, so that the client never waits for a reply that was dropped.
func (c *Conn) Send(payload []byte) error {
	if err := checkFrameLength(uint64(len(payload)), c.limits.maxSendLength); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	previous := c.queue
	if !c.queue.push(payload, maxClientQueueByteCount) || !c.budget.resize(previous.byteCount, c.queue.byteCount) {
		c.queue = previous
		if c.budget != nil {
			c.abortLocked(ErrQueueFull)
		}
		return ErrQueueFull
	}
	if !c.writing {
		c.writing = true
		c.writer.Go(c.writeQueue)
	}
	return nil
}

// Close ends the connection without blocking. Frames that are already queued are still written.
func (c *Conn) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cmp.Or(c.err, net.ErrClosed)
	if c.writing {
		c.socket.setReadTimeout(-1) // interrupts the reader; the writer closes the socket
	} else {
		c.socket.abort()
	}
}

func (c *Conn) abort(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked(err)
}

func (c *Conn) abortLocked(err error) {
	c.err = cmp.Or(c.err, err)
	c.budget.resize(c.queue.takeAll().byteCount, 0)
	c.socket.abort()
}

func (c *Conn) writeQueue() {
	for {
		batch := c.takeBatch()
		if len(batch.payloads) == 0 {
			return
		}
		c.socket.setWriteTimeout(c.frameTimeout)
		err := writeFrames(recordWriter{c.tls, c.limits.maxRecordLength}, batch.payloads...)
		c.budget.resize(batch.byteCount, 0)
		c.output.recordWrite(c)
		if err != nil {
			c.abort(fmt.Errorf("write to %v: %w", c.RemoteAddr(), err))
		}
	}
}

// takeBatch returns the queued frames. If there are none, the writer must exit.
func (c *Conn) takeBatch() frameQueue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writing = len(c.queue.payloads) > 0
	if !c.writing && c.err != nil {
		c.socket.abort()
	}
	return c.queue.takeAll()
}

// receive returns the next frame. After an error the connection is closed.
func (c *Conn) receive() ([]byte, error) {
	payload, err := c.readFrame()
	if errors.Is(err, ErrFrameTooLarge) && c.limits == &replicaEnd {
		// The stream cannot continue, but the client learns why.
		refusal := &protocol.Refused{Refusal: *schema.Refuse(schema.Malformed, "%v", err)}
		_ = c.Send(wire.Marshal(&protocol.Frame{Message: refusal})) // fails only if the connection is closed
		c.Close()
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil && err != nil {
		c.abortLocked(err)
	}
	if c.err != nil {
		return nil, c.err
	}
	return payload, nil
}

func (c *Conn) readFrame() ([]byte, error) {
	length, err := readFrameLength(c.tls, c.limits.maxReceiveLength)
	if err != nil {
		return nil, err
	}
	if length > freeClientByteCount {
		if !c.budget.resize(0, length) {
			return nil, errBudgetExhausted
		}
		defer c.budget.resize(length, 0)
		timer := time.AfterFunc(c.frameTimeout, func() {
			c.abort(fmt.Errorf("frame of %d bytes did not arrive within %v", length, c.frameTimeout))
		})
		defer timer.Stop()
	}
	return readFramePayload(c.tls, length)
}

// A ReplicaConn is a client's connection to a replica.
type ReplicaConn struct {
	*Conn
}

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
	if config.NextProtos = alpns; hostKey != nil {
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
	return &ReplicaConn{newConn(socket, conn, &clientEnd)}, nil
}

// Receive blocks until the next frame and returns its newly allocated payload. Only one goroutine
// may call it at a time. After an error the connection is closed; the error is net.ErrClosed after
// Close, and io.EOF if the replica closed the connection between frames.
func (c *ReplicaConn) Receive() ([]byte, error) { return c.receive() }
