// Package statefile writes the files in which a host keeps what saves it work at its next start.
//
// Invariants: the replicas can supply all that a file holds, so a failure is only logged. Each Writer has at most
// one write running and one queued, so a hung volume blocks one thread and delays calls at most twice.
package statefile

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
)

// WaitTimeout bounds how long one write delays the host's calls.
const WaitTimeout = 5 * time.Second

// A Storage holds the state file, whose suffix is empty, and the files beside it. Its methods may block.
type Storage interface {
	// Read returns an error that matches fs.ErrNotExist for an absent file.
	Read(suffix string) ([]byte, error)
	// Update replaces the file with the result of update, unless that is nil. No other process changes it meanwhile.
	Update(suffix string, update func() []byte) error
	// GetName returns the file's name, for log records.
	GetName(suffix string) string
}

// A Writer runs the writes of one file off the loop, one at a time.
type Writer struct {
	env *env.Env
	// prepare runs on the loop before each write, and returns the write and the callback that follows it.
	prepare   func() (write, finish func())
	isRunning bool
	queued    *queuedWrite
}

type queuedWrite struct {
	ended sched.Event[struct{}]
	// delay is cancelled when the write ends, or WaitTimeout after it was queued.
	delay *sched.Scope
}

// NewWriter returns a Writer for the writes that prepare returns. Finish may be nil.
func NewWriter(e *env.Env, prepare func() (write, finish func())) *Writer {
	return &Writer{env: e, prepare: prepare}
}

// Start begins a write of the current state, after the one that is running.
func (w *Writer) Start() { w.queueWrite() }

// WriteWithTimeout is Start, and calls done when the write ends, WaitTimeout after it was queued, or when scope is cancelled.
func (w *Writer) WriteWithTimeout(scope *sched.Scope, done func()) {
	wait := scope.NewChild()
	remove := w.queueWrite().delay.OnCancel(wait.Close)
	wait.OnCancel(func() {
		remove()
		done()
	})
}

// Write is Start, and calls done when the write ends, however long that takes.
func (w *Writer) Write(done func()) { w.queueWrite().ended.Subscribe(func(struct{}) { done() }) }

func (w *Writer) queueWrite() *queuedWrite {
	if w.queued == nil {
		w.queued = &queuedWrite{delay: sched.NewScope(w.env.Scheduler).WithTimeout(WaitTimeout)}
	}
	queued := w.queued
	w.startQueuedWrite()
	return queued
}

func (w *Writer) startQueuedWrite() {
	if w.isRunning || w.queued == nil {
		return
	}
	running := w.queued
	w.isRunning, w.queued = true, nil
	write, finish := w.prepare()
	w.env.Go(sched.Urgent, write, func() {
		if finish != nil {
			finish()
		}
		w.isRunning = false
		w.startQueuedWrite()
		running.delay.Close()
		running.ended.Publish(struct{}{})
	})
}

// ReadAddresses returns the unvalidated addresses of a file that has one on each line. Storage may be nil.
func ReadAddresses(storage Storage, suffix string, logger *slog.Logger) []string {
	if storage == nil {
		return nil
	}
	text, err := storage.Read(suffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring an address file", "error", err)
	}
	return strings.Fields(string(text))
}

// WriteAddresses writes the file that ReadAddresses reads.
func WriteAddresses(storage Storage, suffix string, addresses []string, logger *slog.Logger) {
	if err := storage.Update(suffix, func() []byte { return []byte(strings.Join(addresses, "\n") + "\n") }); err != nil {
		logger.Warn("cannot write an address file", "file", storage.GetName(suffix), "error", err)
	}
}
