// Package logwriter separates a daemon from the reader of its diagnostic log.
//
// Invariants: Write never blocks and never fails. Each message is output whole and in order, or
// dropped whole and counted. Memory is bounded.
package logwriter

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Messages beyond either bound are dropped. A reader that keeps up needs a small part of both.
	maxQueuedCount = 8192
	maxQueuedSize  = 2 << 20
	// closeTimeout bounds how long a stalled reader delays the end of the process.
	closeTimeout = 2 * time.Second
)

// A Writer queues messages for an output that may block or fail. It is safe for concurrent use.
type Writer struct {
	queue                    chan []byte
	queuedSize, droppedCount atomic.Int64
	requestClose             func()
	closing, closed          chan struct{}
}

// New starts a Writer. Once output has caught up after a loss, the Writer passes the number of
// dropped messages to reportLoss, which writes a message in the log's format to output.
func New(output io.Writer, reportLoss func(droppedCount int64)) *Writer {
	w := &Writer{queue: make(chan []byte, maxQueuedCount), closing: make(chan struct{}), closed: make(chan struct{})}
	w.requestClose = sync.OnceFunc(func() { close(w.closing) })
	go w.copyMessages(output, reportLoss)
	return w
}

// Write queues or drops one message.
func (w *Writer) Write(message []byte) (int, error) {
	if w.queuedSize.Add(int64(len(message))) <= maxQueuedSize {
		select {
		case w.queue <- bytes.Clone(message):
			return len(message), nil
		default:
		}
	}
	w.queuedSize.Add(-int64(len(message)))
	w.droppedCount.Add(1)
	return len(message), nil
}

// Close waits until the queued messages are written, for at most closeTimeout.
func (w *Writer) Close() {
	w.requestClose()
	select {
	case <-w.closed:
	case <-time.After(closeTimeout):
	}
}

func (w *Writer) copyMessages(output io.Writer, reportLoss func(int64)) {
	defer close(w.closed)
	for {
		select {
		case message := <-w.queue:
			_, err := output.Write(message)
			w.queuedSize.Add(-int64(len(message)))
			if err != nil {
				w.droppedCount.Add(1)
			} else if len(w.queue) == 0 && w.droppedCount.Load() > 0 {
				reportLoss(w.droppedCount.Swap(0))
			}
		case <-w.closing:
			if len(w.queue) == 0 {
				return
			}
		}
	}
}
