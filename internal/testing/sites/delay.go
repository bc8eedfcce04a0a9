package sites

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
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

// LoadDialer returns the Dialer that delays this process's connections to the replicas and relays of other
// sites. It returns nil, the default Dialer, unless the process has the settings of a Cluster.
func LoadDialer() (transport.Dialer, error) {
	emulation, err := LoadEmulation()
	if emulation == nil {
		return nil, err
	}
	sourcePrefix := os.Getenv(sourceVariable)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		var source netip.Addr
		if sourcePrefix != "" { // One address would run out of ports.
			source, _ = netip.ParseAddr(fmt.Sprint(sourcePrefix, 1+rand.N(254))) // The zero address lets the kernel choose.
		}
		return emulation.DialFrom(ctx, source, network, address)
	}, nil
}

// FormatDelaySetting returns the NAME=value pair with which a process delays its connections to remoteAddresses.
func FormatDelaySetting(roundTrip time.Duration, remoteAddresses []string) string {
	return delayVariable + "=" + (roundTrip / 2).String() + " " + strings.Join(remoteAddresses, " ")
}

// An Emulation is the network as one process sees it.
type Emulation struct {
	delay           time.Duration
	remoteAddresses []string
}

// LoadEmulation returns nil unless the process has the settings of a Cluster.
func LoadEmulation() (*Emulation, error) {
	fields := strings.Fields(os.Getenv(delayVariable))
	if len(fields) == 0 {
		return nil, nil
	}
	delay, err := time.ParseDuration(fields[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", delayVariable, err)
	}
	return &Emulation{delay, fields[1:]}, nil
}

// DialFrom opens a TCP or UDP socket. Source may be zero.
func (e *Emulation) DialFrom(ctx context.Context, source netip.Addr, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	isDatagram := strings.HasPrefix(network, "udp")
	if source.IsValid() && isDatagram {
		dialer.LocalAddr = &net.UDPAddr{IP: source.AsSlice()}
	} else if source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	if e.delay == 0 || !slices.Contains(e.remoteAddresses, address) {
		return dialer.DialContext(ctx, network, address)
	}
	if !isDatagram {
		select {
		case <-time.After(2 * e.delay): // the TCP handshake
		case <-ctx.Done():
		}
	}
	socket, err := dialer.DialContext(ctx, network, address)
	switch {
	case err != nil:
		return nil, err
	case isDatagram:
		return delayedDatagramConn{socket, e.delay}, nil
	default:
		return newDelayedConn(socket.(*net.TCPConn), e.delay), nil
	}
}

// A delayedDatagramConn delays a socket that has one datagram in flight at a time.
type delayedDatagramConn struct {
	net.Conn
	delay time.Duration
}

func (c delayedDatagramConn) Write(datagram []byte) (int, error) {
	copied := slices.Clone(datagram)
	time.AfterFunc(c.delay, func() { _, _ = c.Conn.Write(copied) }) // A datagram may be lost.
	return len(datagram), nil
}

func (c delayedDatagramConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if err == nil {
		time.Sleep(c.delay)
	}
	return length, err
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
