// Package httpserver serves HTTP with bounded descriptors, memory and time.
//
// Invariant: no number of idle or slow connections exhausts the process's descriptors or keeps a
// new connection from being served.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
)

const (
	// A listener holds at most maxConnections, and at most one per filesPerConnection of the file limit.
	maxConnections     = 1024
	filesPerConnection = 16
	maxLongPolls       = 1 << 16

	readTimeout = 10 * time.Second
	// writeTimeout includes the handler's time. A handler extends it with http.ResponseController.
	writeTimeout   = time.Minute
	idleTimeout    = time.Minute
	maxHeaderBytes = 16 << 10
)

// GetConnectionLimit returns how many connections one listener holds in a process that may open fileLimit files.
func GetConnectionLimit(fileLimit uint64) int {
	return int(min(maxConnections, fileLimit/filesPerConnection))
}

// Serve serves handler on listener, which may be a TLS listener, and closes it. It returns nil once ctx is done.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	return serveWithLimit(ctx, listener, handler, logger, GetConnectionLimit)
}

// ServeLongPolls is Serve for clients that keep thousands of requests open. Those may take a quarter of the file limit.
func ServeLongPolls(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	return serveWithLimit(ctx, listener, handler, logger, func(fileLimit uint64) int { return int(min(maxLongPolls, fileLimit/4)) })
}

func serveWithLimit(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger, getLimit func(fileLimit uint64) int) error {
	defer listener.Close()
	var fileLimit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit)
	if err != nil {
		return fmt.Errorf("read the file limit: %w", err)
	}
	limiter := &connectionLimiter{maxCount: getLimit(fileLimit.Cur), removers: map[net.Conn]func(){}}
	server := &http.Server{
		Handler: handler, ConnState: limiter.observeState, MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	err = server.Serve(listener)
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
}

// A connectionLimiter keeps at most maxCount connections, ordered by their last change of state.
type connectionLimiter struct {
	maxCount    int
	connections fairshare.Connections

	mutex    sync.Mutex
	removers map[net.Conn]func()
}

func (l *connectionLimiter) observeState(conn net.Conn, state http.ConnState) {
	if encrypted, isTLS := conn.(*tls.Conn); isTLS {
		conn = encrypted.NetConn() // closing a tls.Conn can block
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	remove, isOpen := l.removers[conn]
	if isOpen {
		remove()
		delete(l.removers, conn)
	}
	if state == http.StateNew || isOpen && (state == http.StateActive || state == http.StateIdle) {
		l.removers[conn] = l.connections.Add(conn.RemoteAddr(), l.maxCount, func() {
			delete(l.removers, conn) // only Add evicts, so the mutex is held
			conn.Close()
		})
	}
}
