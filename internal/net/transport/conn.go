package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// Handlers receive the events of one client connection, one at a time. They run on workers that all
// clients share, and must not block. Either may be nil.
type Handlers struct {
	// OnFrame receives a newly allocated payload. Conn.RetainFrame applies backpressure to the client.
	OnFrame func(payload []byte)
	// OnClose runs once, after the last OnFrame and the release of all retained frames, so that it overtakes no call.
	// Only an eviction and Server.Close do not wait for that release. The error is io.EOF if the client closed the
	// connection between frames, and net.ErrClosed if the replica did.
	OnClose func(err error)
}

// A Conn is a server's end of a client connection. Its methods are safe for concurrent use.
type Conn struct {
	server  *Server
	socket  *socket
	polled  polledSocket
	tls     *tls.Conn
	peerKey schema.PublicKey
	// source is the result of fairshare.GetSource.
	source             string
	releaseSlot        func()
	acceptsCompression bool
	// fallbackTicket is nil unless the client has dialled with DialAsFallback.
	fallbackTicket *protocol.DialRequest
	// stateVersion is the latest that the client implements.
	stateVersion uint16

	// Only the job that has set isReaderBusy uses handlers and partial.
	handlers Handlers
	partial  partialFrame

	mutex sync.Mutex
	// cancelHandshake is nil once the handshake is complete.
	cancelHandshake      context.CancelFunc
	account, samplingKey string
	err                  error // why the connection is closed, or nil
	// isReaderBusy is set before startReader, while a read is queued or running, and from OnClose on.
	isReaderBusy, isReadable, isReaderClosed bool
	isEvicted                                bool
	retainedByteCount                        int
	writer                                   writerState
}

// PeerKey returns the host key that the client proved to hold, or the zero key if it is anonymous.
func (c *Conn) PeerKey() schema.PublicKey { return c.peerKey }

// GetAccount returns the account in whose turns the connection is read and written. It is the source
// address until SetAccount.
func (c *Conn) GetAccount() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.account
}

// SetAccount replaces the result of GetAccount.
func (c *Conn) SetAccount(account string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.account = account
}

// Close ends the connection without blocking. Frames that are already queued are still written.
func (c *Conn) Close() { c.closeWithError(net.ErrClosed) }

func (c *Conn) closeWithError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cmp.Or(c.err, err)
	c.scheduleReadLocked()
}

// abort ends the connection and discards its queued frames.
func (c *Conn) abort(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked(err)
}

// evict aborts the connection without waiting for its retained frames, which no slot would bound any more.
func (c *Conn) evict() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEvicted = true
	c.abortLocked(net.ErrClosed)
}

func (c *Conn) abortLocked(err error) {
	if c.cancelHandshake != nil {
		c.cancelHandshake()
	}
	c.err = cmp.Or(c.err, err)
	c.server.budget.resize(c.source, c.writer.queue.takeAll().byteCount, 0)
	c.socket.abort()
	c.scheduleReadLocked()
	c.resumeWriterLocked()
}

func (c *Conn) attachPoller() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor, err := c.server.poller.addSocket(c.socket.Conn, c)
	if err == nil {
		c.polled.Conn, c.polled.descriptor = c.socket.Conn, descriptor
		c.socket.Conn, c.cancelHandshake = &c.polled, nil
	}
	return err
}

// handleReadiness takes an event of the poller, which may be spurious.
func (c *Conn) handleReadiness(isReadable, isWritable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isReadable {
		c.isReadable = true
		c.scheduleReadLocked()
	}
	if isWritable {
		c.resumeWriterLocked()
	}
}

// removeIfClosedLocked runs when the reader has closed and when the writer has become idle, and acts on the later of the two.
func (c *Conn) removeIfClosedLocked() {
	if c.isReaderClosed && c.writer.phase == writerIdle {
		c.socket.abort()
		go c.server.removeClient(c) // it takes locks whose holders call abort
	}
}
