package sites

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/net/transport"
)

const (
	// delayVariable holds a one-way delay and then the addresses that it applies to, separated by spaces.
	delayVariable = "SEPTET_FLEET_DELAY"
	// sourceVariable, if set, holds the first three bytes of the addresses to dial from.
	sourceVariable = "SEPTET_FLEET_SOURCE"
	// At most maxChunkCount reads of up to chunkLength bytes are in flight in each direction.
	maxChunkCount, chunkLength = 256, 16 << 10
)

// LoadDialer returns the Dialer that delays this process's connections to the replicas of other
// sites. It returns nil, the default Dialer, unless Run has started the process.
func LoadDialer() (transport.Dialer, error) {
	fields := strings.Fields(os.Getenv(delayVariable))
	if len(fields) == 0 {
		return nil, nil
	}
	delay, err := time.ParseDuration(fields[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", delayVariable, err)
	}
	sourcePrefix := os.Getenv(sourceVariable)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		var dialer net.Dialer
		if sourcePrefix != "" { // One address would run out of ports.
			dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(fmt.Sprint(sourcePrefix, 1+rand.N(254)))}
		}
		if !slices.Contains(fields[1:], address) {
			return dialer.DialContext(ctx, network, address)
		}
		select {
		case <-time.After(2 * delay): // the TCP handshake
		case <-ctx.Done():
		}
		socket, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return newDelayedConn(socket.(*net.TCPConn), delay), nil
	}, nil
}

// A delayedConn delays both directions of a socket, so the other end needs no emulation.
type delayedConn struct {
	// Conn is the pipe for reads and writer that for writes. Pipes implement the deadlines.
	net.Conn
	writer net.Conn
	// readErr is what has ended the socket's stream. A client tells a reset from a close.
	readErr    atomic.Pointer[error]
	markClosed context.CancelFunc
}

func newDelayedConn(socket *net.TCPConn, delay time.Duration) *delayedConn {
	reader, inbound := net.Pipe()
	writer, outbound := net.Pipe()
	lifetime, cancel := context.WithCancel(context.Background())
	conn := &delayedConn{Conn: reader, writer: writer, markClosed: cancel}
	go func() {
		err := copyWithDelay(inbound, socket, delay)
		conn.readErr.Store(&err)
		inbound.Close()
	}()
	go func() {
		_ = copyWithDelay(socket, outbound, delay) // A pipe ends only by its Close.
		_ = socket.CloseWrite()                    // If this fails, so does Read.
		<-lifetime.Done()
		socket.Close()
	}()
	return conn
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = *c.readErr.Load()
	}
	return length, err
}

func (c *delayedConn) Write(data []byte) (int, error) { return c.writer.Write(data) }
func (c *delayedConn) SetWriteDeadline(deadline time.Time) error {
	return c.writer.SetDeadline(deadline)
}
func (c *delayedConn) CloseWrite() error { return c.writer.Close() }

func (c *delayedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *delayedConn) Close() error {
	c.markClosed()
	return errors.Join(c.Conn.Close(), c.writer.Close())
}

// copyWithDelay writes each chunk of source to destination after delay. It returns the error that
// ends source, also after delay.
func copyWithDelay(destination io.Writer, source io.Reader, delay time.Duration) error {
	type chunk struct {
		data  []byte
		err   error
		dueAt time.Time
	}
	chunks := make(chan *chunk, maxChunkCount)
	go func() {
		buffer := make([]byte, chunkLength)
		for {
			length, err := source.Read(buffer)
			chunks <- (&chunk{slices.Clone(buffer[:length]), err, time.Now().Add(delay)})
			if err != nil {
				return
			}
		}
	}()
	for {
		next := <-chunks
		time.Sleep(time.Until(next.dueAt))
		if len(next.data) > 0 {
			_, _ = destination.Write(next.data) // The opposite direction's Read reports a failure.
		}
		if next.err != nil {
			return next.err
		}
	}
}
