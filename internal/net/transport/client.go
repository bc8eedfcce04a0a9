package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxClientQueueByteCount bounds the send queue at either end of a client connection.
	maxClientQueueByteCount = 2 * (protocol.MaxReplyLength + queueEntryOverhead)
	// A tls.Conn keeps a read buffer of over twice the largest record that it has received. Clients
	// write short records, because a replica has thousands of those buffers.
	maxCallRecordLength = 4 << 10
)

// A recordWriter writes TLS records of at most maxCallRecordLength bytes.
type recordWriter struct{ conn *tls.Conn }

func (w recordWriter) Write(data []byte) (writtenCount int, err error) {
	for record := range slices.Chunk(data, maxCallRecordLength) {
		count, err := w.conn.Write(record)
		writtenCount += count
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// A ReplicaConn is a client's connection to a replica. Its methods are safe for concurrent use. It has a
// writer goroutine only while frames are queued.
type ReplicaConn struct {
	socket  *socket
	tls     *tls.Conn
	peerKey schema.PublicKey
	// decompressed holds the rest of a compressed frame. It belongs to the caller of Receive.
	decompressed bytes.Reader

	mutex   sync.Mutex
	queue   frameQueue
	writing bool
	err     error // why the connection is closed, or nil
}

// PeerKey returns the signing key that the replica proved to hold.
func (c *ReplicaConn) PeerKey() schema.PublicKey { return c.peerKey }

// MeasureSilence returns the time since Receive or the handshake has last read a byte, which may be part of a long frame.
func (c *ReplicaConn) MeasureSilence() time.Duration {
	return time.Since(clockOrigin) - time.Duration(c.socket.readAt.Load())
}

// CountRetransmissions returns how often in a row TCP has retransmitted without an acknowledgement, or 0 if that is
// unknown. A replica that is only slow or does not read causes none.
func (c *ReplicaConn) CountRetransmissions() int {
	tcp, hasDescriptor := c.socket.Conn.(syscall.Conn)
	if !hasDescriptor {
		return 0
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0
	}
	state, _ := readTCPState(raw)
	return state.retransmissionCount
}

// Send queues a frame and never blocks. The payload is not copied, and must not be modified
// afterwards. After ErrQueueFull the caller may try again later.
func (c *ReplicaConn) Send(payload []byte) error {
	if err := checkFrameLength(uint64(len(payload)), protocol.MaxCallLength); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	if !c.queue.push(payload, maxClientQueueByteCount) {
		return ErrQueueFull
	}
	if !c.writing {
		c.writing = true
		go c.writeQueue()
	}
	return nil
}

// Close ends the connection without blocking. Frames that are already queued are still written.
func (c *ReplicaConn) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cmp.Or(c.err, net.ErrClosed)
	if c.writing {
		c.socket.setReadTimeout(-1) // interrupts the reader; the writer closes the socket
	} else {
		c.socket.abort()
	}
}

func (c *ReplicaConn) abort(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked(err)
}

func (c *ReplicaConn) abortLocked(err error) {
	c.err, c.queue = cmp.Or(c.err, err), frameQueue{}
	c.socket.abort()
}

func (c *ReplicaConn) writeQueue() {
	for batch := c.takeBatch(); len(batch.payloads) > 0; batch = c.takeBatch() {
		c.socket.setWriteTimeout(defaultTimeouts.clientFrame)
		err := writeFrames(recordWriter{c.tls}, batch.payloads...)
		if err != nil {
			c.abort(fmt.Errorf("write to %v: %w", c.socket.RemoteAddr(), err))
		}
	}
}

// takeBatch returns the queued frames. If there are none, the writer must exit.
func (c *ReplicaConn) takeBatch() frameQueue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writing = len(c.queue.payloads) > 0
	if !c.writing && c.err != nil {
		c.socket.abort()
	}
	return c.queue.takeAll()
}

// Receive blocks until the next frame and returns its newly allocated payload. Only one goroutine
// may call it at a time. After an error the connection is closed; the error is net.ErrClosed after
// Close, and io.EOF if the replica closed the connection between frames.
func (c *ReplicaConn) Receive() ([]byte, error) {
	payload, err := c.readFrame()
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

func (c *ReplicaConn) readFrame() ([]byte, error) {
	for c.decompressed.Len() == 0 {
		header, err := readFrameHeader(c.tls)
		if err != nil {
			return nil, err
		}
		if header&compressedFlag == 0 {
			return c.readPayload(int(header))
		}
		frames, err := readCompressedFrames(c.tls, header&^compressedFlag)
		if err != nil {
			return nil, err
		}
		c.decompressed.Reset(frames)
	}
	payload, err := readFrame(&c.decompressed, coalesceLength)
	if c.decompressed.Len() == 0 {
		c.decompressed.Reset(nil)
	}
	return payload, err
}

func (c *ReplicaConn) readPayload(length int) ([]byte, error) {
	if err := checkFrameLength(uint64(length), protocol.MaxReplyLength); err != nil {
		return nil, err
	}
	if length > freeClientByteCount {
		defer startFrameTimer(length, defaultTimeouts.clientFrame, c.abort).Stop()
	}
	return readFramePayload(c.tls, length)
}

// startFrameTimer calls abort after timeout, unless the caller stops the timer when length bytes have arrived.
func startFrameTimer(length int, timeout time.Duration, abort func(error)) *time.Timer {
	return time.AfterFunc(timeout, func() { abort(fmt.Errorf("frame of %d bytes did not arrive within %v", length, timeout)) })
}
