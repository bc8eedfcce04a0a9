package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxReadsPerTurn bounds the calls of tls.Conn.Read in one job. A short frame takes two.
	maxReadsPerTurn = 32
	// A connection is not read while its retained frames hold maxRetainedByteCount bytes.
	maxRetainedByteCount = 32 << 10
)

// A partialFrame is the frame that is arriving.
type partialFrame struct {
	header [frameHeaderLength]byte
	// payload is nil until the header is complete. receivedCount includes the header.
	payload       []byte
	receivedCount int
	// timer is nil unless the payload is charged to the server's budget.
	timer *time.Timer
}

// RetainFrame counts a received payload of length bytes as unhandled, until ReleaseFrame. The connection is
// not read while it has about 32 KiB of those.
func (c *Conn) RetainFrame(length int) { c.addRetainedBytes(length + queueEntryOverhead) }

// ReleaseFrame reverses one RetainFrame.
func (c *Conn) ReleaseFrame(length int) { c.addRetainedBytes(-length - queueEntryOverhead) }

// PauseReads stops reading the connection until resume is called.
func (c *Conn) PauseReads() (resume func()) {
	c.addRetainedBytes(maxRetainedByteCount)
	return func() { c.addRetainedBytes(-maxRetainedByteCount) }
}

func (c *Conn) addRetainedBytes(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retainedByteCount += byteCount
	c.scheduleReadLocked()
}

func (c *Conn) startReader(handlers Handlers) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handlers, c.isReaderBusy, c.isReadable = handlers, false, true // TLS may have buffered a frame
	c.scheduleReadLocked()
}

func (c *Conn) mayCloseReaderLocked() bool {
	return c.err != nil && (c.retainedByteCount == 0 || c.isEvicted)
}

func (c *Conn) scheduleReadLocked() {
	if !c.isReaderBusy && (c.mayCloseReaderLocked() || c.err == nil && c.isReadable && c.retainedByteCount < maxRetainedByteCount) {
		c.isReaderBusy, c.isReadable = true, false
		// A call's priority is unknown until it has been read.
		c.server.admission.clientCPU.pushJob(fairshare.PriorityRefresh, c.account, c.readFrames)
	}
}

func (c *Conn) mayRead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err == nil && c.retainedByteCount < maxRetainedByteCount
}

// readFrames is the job of one turn.
func (c *Conn) readFrames() int64 {
	start := time.Now()
	var err error
	for readCount := 0; readCount < maxReadsPerTurn && err == nil && c.mayRead(); readCount++ {
		err = c.readFramePart()
	}
	closeErr := c.finishReadTurn(err)
	if closeErr != nil {
		c.closeReader(closeErr)
	}
	return int64(time.Since(start))
}

// finishReadTurn takes the error of the turn's last read, and returns why the connection is closed if OnClose is due, or nil.
func (c *Conn) finishReadTurn(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil && err != nil && !errors.Is(err, syscall.EAGAIN) {
		c.abortLocked(err)
	}
	if c.mayCloseReaderLocked() {
		return c.err
	}
	c.isReaderBusy, c.isReadable = false, c.isReadable || err == nil
	c.scheduleReadLocked()
	return nil
}

func (c *Conn) closeReader(err error) {
	c.takePayload()
	if c.handlers.OnClose != nil {
		c.handlers.OnClose(err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReaderClosed = true
	c.removeIfClosedLocked()
}

// readFramePart reads once, and delivers the frame if that completes it.
func (c *Conn) readFramePart() error {
	frame := &c.partial
	missing := frame.header[min(frame.receivedCount, frameHeaderLength):]
	if frame.payload != nil {
		missing = frame.payload[frame.receivedCount-frameHeaderLength:]
	}
	count, readErr := c.tls.Read(missing)
	if count > 0 {
		c.socket.undeliveredLength = 0
	}
	frame.receivedCount += count
	if frame.receivedCount == frameHeaderLength && frame.payload == nil {
		err := c.allocatePayload(binary.BigEndian.Uint32(frame.header[:]))
		if err != nil {
			return err
		}
	}
	if frame.receivedCount == frameHeaderLength+len(frame.payload) {
		payload := c.takePayload()
		if c.handlers.OnFrame != nil {
			c.handlers.OnFrame(payload)
		}
	}
	if errors.Is(readErr, io.EOF) && frame.receivedCount > 0 {
		return fmt.Errorf("frame ends after %d bytes: %w", frame.receivedCount, io.ErrUnexpectedEOF)
	}
	return readErr
}

func (c *Conn) allocatePayload(length uint32) error {
	err := checkFrameLength(uint64(length), protocol.MaxCallLength)
	if err != nil {
		// The stream cannot continue, but the client learns why.
		refusal := &protocol.Refused{Refusal: *schema.Refuse(schema.Malformed, "%v", err)}
		_ = c.Send(protocol.EncodeReply(protocol.Frame{Message: refusal})) // fails only if the connection is closed
		c.closeWithError(err)
		return err
	}
	if length > freeClientByteCount {
		if !c.server.budget.resize(c.source, 0, int(length)) {
			return errBudgetExhausted
		}
		c.partial.timer = startFrameTimer(int(length), c.server.config.timeouts.clientFrame, c.abort)
	}
	c.partial.payload = make([]byte, length)
	return nil
}

// takePayload ends the partial frame, and releases its share of the budget.
func (c *Conn) takePayload() []byte {
	frame := c.partial
	if frame.timer != nil {
		frame.timer.Stop()
		c.server.budget.resize(c.source, len(frame.payload), 0)
	}
	c.partial = partialFrame{}
	return frame.payload
}
