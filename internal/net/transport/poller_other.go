//go:build !linux

package transport

import (
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// A poller reports the readiness of clients' sockets. Without epoll it parks a goroutine for each.
type poller struct{}

func newPoller() (*poller, error) { return new(poller), nil }

func (*poller) close() {}

// addSocket reports the events of socket to conn.
func (*poller) addSocket(socket net.Conn, conn *Conn) (*polledDescriptor, error) {
	raw, err := getRawConn(socket)
	return &polledDescriptor{raw, socket, conn}, err
}

// A polledDescriptor is a non-blocking socket in a poller. It is safe for concurrent use.
type polledDescriptor struct {
	syscall.RawConn
	io.Closer
	conn *Conn
}

func (d *polledDescriptor) watchReadable() { go d.awaitEvent(d.Read, unix.POLLIN) }
func (d *polledDescriptor) watchWritable() { go d.awaitEvent(d.Write, unix.POLLOUT) }

func (d *polledDescriptor) awaitEvent(waitUntil func(func(uintptr) bool) error, event int16) {
	_ = waitUntil(func(descriptor uintptr) bool { // the next read or write reports a failure
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0)
		return count != 0
	})
	d.conn.handleReadiness(event == unix.POLLIN, event == unix.POLLOUT)
}
