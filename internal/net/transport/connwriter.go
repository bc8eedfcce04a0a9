package transport

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/net/protocol"
)

type writerPhase uint8

const (
	writerIdle writerPhase = iota
	writerQueued
	writerRunning
	// writerBlocked waits for room in the kernel's send buffer.
	writerBlocked
)

// A writerState is the sending side of a Conn.
type writerState struct {
	queue frameQueue
	phase writerPhase
	// priority is the highest of the frames since the writer was idle, because they leave in order.
	priority fairshare.Priority
	// isWritable records an event of the poller during a turn.
	isWritable bool
	queuedAt   time.Time
	// timeout is nil unless the writer is blocked.
	timeout *time.Timer
}

var recordBuffers = sync.Pool{New: func() any { return new([coalesceLength]byte) }}

// Send is SendWithPriority with fairshare.PriorityQuery.
func (c *Conn) Send(payload []byte) error {
	return c.SendWithPriority(payload, fairshare.PriorityQuery)
}

// SendWithPriority queues a frame and never blocks. The payload is not copied, and must not be modified
// afterwards. Every error closes the connection, so that the client never waits for a reply that was dropped.
func (c *Conn) SendWithPriority(payload []byte, priority fairshare.Priority) error {
	if err := checkFrameLength(uint64(len(payload)), protocol.MaxReplyLength); err != nil {
		c.abort(err)
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	w := &c.writer
	previous := w.queue
	if !w.queue.push(payload, maxClientQueueByteCount) || !c.server.budget.resize(c.source, previous.byteCount, w.queue.byteCount) {
		w.queue = previous
		c.abortLocked(ErrQueueFull)
		return ErrQueueFull
	}
	if w.phase == writerIdle || w.phase == writerQueued && priority < w.priority {
		w.priority = priority
		c.scheduleWriteLocked()
	}
	w.priority = min(w.priority, priority)
	return nil
}

// scheduleWriteLocked may queue a second job, of a higher priority. The later one then finds no work.
func (c *Conn) scheduleWriteLocked() {
	c.writer.phase, c.writer.queuedAt = writerQueued, time.Now()
	c.server.clientWriters.pushJob(c.writer.priority, c.account, func() int64 { return int64(c.writeRecord()) })
}

func (c *Conn) resumeWriterLocked() {
	w := &c.writer
	w.isWritable = true
	if w.phase == writerBlocked {
		w.timeout.Stop()
		w.timeout = nil
		c.scheduleWriteLocked()
	}
}

// writeRecord writes one TLS record, or the rest of the last one, and returns the length of the new plaintext.
func (c *Conn) writeRecord() (length int) {
	buffer, _ := recordBuffers.Get().(*[coalesceLength]byte)
	defer recordBuffers.Put(buffer)
	length, isCompressible, isStarted := c.startWriteTurn(buffer[:])
	if !isStarted {
		return 0
	}
	if isCompressible {
		length = compressFrames(buffer[:length])
	}
	var err error
	if length > 0 {
		_, err = c.tls.Write(buffer[:length])
	} else {
		_, err = c.polled.Write(nil)
	}
	c.finishWriteTurn(err)
	return length
}

func (c *Conn) startWriteTurn(buffer []byte) (length int, isCompressible, isStarted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer.phase != writerQueued {
		return 0, false, false
	}
	c.writer.phase, c.writer.isWritable = writerRunning, false
	if c.polled.countUnsentBytes() > 0 {
		return 0, false, true
	}
	frameCount, wholeLength := c.writer.queue.measureWholeFrames()
	if c.acceptsCompression && frameCount > 1 && wholeLength >= minCompressibleLength {
		buffer, isCompressible = buffer[:wholeLength], true
	}
	queuedByteCount := c.writer.queue.byteCount
	length = c.writer.queue.takeBytes(buffer)
	c.server.budget.resize(c.source, queuedByteCount, c.writer.queue.byteCount)
	return length, isCompressible, true
}

func (c *Conn) finishWriteTurn(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.abortLocked(c.wrapWriteError(err))
	}
	w, isKernelFull := &c.writer, err == nil && c.polled.countUnsentBytes() > 0
	if isKernelFull || len(w.queue.payloads) == 0 {
		c.server.admission.output.recordWrite(c.samplingKey, c.polled.descriptor, time.Since(w.queuedAt))
	}
	switch {
	case isKernelFull && !w.isWritable:
		w.phase = writerBlocked
		w.timeout = time.AfterFunc(c.server.config.timeouts.clientFrame, func() { c.abort(c.wrapWriteError(os.ErrDeadlineExceeded)) })
	case isKernelFull || len(w.queue.payloads) > 0:
		c.scheduleWriteLocked()
	default:
		*w = writerState{}
		c.removeIfClosedLocked()
	}
}

func (c *Conn) wrapWriteError(err error) error {
	return fmt.Errorf("write to %v: %w", c.socket.RemoteAddr(), err)
}
