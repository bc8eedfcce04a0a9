package fleet

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/transport"
)

// A host is one simulated machine.
type host struct {
	*blocking.Client
	number     int
	datacenter string

	// successor, unless nil, replaces Client at restartTime.
	successor    *blocking.Client
	restartTime  time.Duration
	hasRestarted atomic.Bool

	// receivedBytes and sentBytes count the TCP payload of all its connections.
	receivedBytes, sentBytes atomic.Int64
}

// getClient returns the client that is running.
func (h *host) getClient() *blocking.Client {
	if h.hasRestarted.Load() {
		return h.successor
	}
	return h.Client
}

// restartOnce does nothing for a host without a successor.
func (h *host) restartOnce() {
	if h.successor != nil && !h.hasRestarted.Swap(true) {
		go h.Close()
	}
}

func (h *host) listClients() []*blocking.Client {
	if h.successor == nil {
		return []*blocking.Client{h.Client}
	}
	return []*blocking.Client{h.Client, h.successor}
}

// newCountingDialer returns dialer with connections that count their bytes in h.
func (h *host) newCountingDialer(dialer transport.Dialer) transport.Dialer {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		connection, err := dialer.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		return &countingConn{connection, h}, nil
	}
}

type countingConn struct {
	net.Conn
	host *host
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.host.receivedBytes.Add(int64(length))
	return length, err
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	length, err := c.Conn.Write(buffer)
	c.host.sentBytes.Add(int64(length))
	return length, err
}
