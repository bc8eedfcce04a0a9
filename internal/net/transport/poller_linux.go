package transport

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A poller reports the readiness of clients' sockets. The runtime's poller returns 128 events at a time, in
// order, so a peer's would wait behind thousands of these. In their own epoll instance they are one event.
type poller struct {
	file  *os.File
	epoll syscall.RawConn

	mutex sync.Mutex
	conns map[int32]*Conn // by descriptor
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	// Neither call fails on an open descriptor.
	_ = unix.SetNonblock(descriptor, true)
	p := &poller{file: os.NewFile(uintptr(descriptor), "epoll"), conns: map[int32]*Conn{}}
	p.epoll, _ = p.file.SyscallConn()
	go func() { _ = p.epoll.Read(p.dispatchEvents) }() // ends with close
	return p, nil
}

func (p *poller) close() { _ = p.file.Close() }

// dispatchEvents returns false, so that syscall.RawConn.Read calls it again when there are more.
func (p *poller) dispatchEvents(epoll uintptr) bool {
	var events [128]unix.EpollEvent
	for {
		count, _ := unix.EpollWait(int(epoll), events[:], 0) // without a timeout it is never interrupted
		if count <= 0 {
			return false
		}
		for _, event := range events[:count] {
			p.mutex.Lock()
			conn := p.conns[event.Fd] // the event of a closed descriptor is harmless to its next user
			p.mutex.Unlock()
			if conn != nil {
				conn.handleReadiness(event.Events&^unix.EPOLLOUT != 0, event.Events&^unix.EPOLLIN != 0)
			}
		}
	}
}

// addSocket reports the events of socket to conn. It moves the socket to a new descriptor and closes the
// original, which is the only way to remove it from the runtime's poller.
func (p *poller) addSocket(socket net.Conn, conn *Conn) (*polledDescriptor, error) {
	defer socket.Close()
	raw, err := getRawConn(socket)
	if err != nil {
		return nil, err
	}
	d := &polledDescriptor{poller: p}
	closedErr := raw.Control(func(original uintptr) { d.number, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if closedErr != nil || err != nil {
		return nil, fmt.Errorf("duplicate the descriptor: %w", cmp.Or(closedErr, err))
	}
	p.mutex.Lock()
	p.conns[int32(d.number)] = conn
	p.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(d.number)}
	closedErr = p.epoll.Control(func(epoll uintptr) { err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, d.number, &event) })
	if closedErr != nil || err != nil {
		_ = d.Close()
		return nil, fmt.Errorf("poll the descriptor: %w", cmp.Or(closedErr, err))
	}
	return d, nil
}

// A polledDescriptor is a non-blocking socket in a poller. It is safe for concurrent use.
type polledDescriptor struct {
	poller *poller
	mutex  sync.RWMutex
	number int // negative after Close
}

// Control implements controller.
func (d *polledDescriptor) Control(use func(descriptor uintptr)) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.number < 0 {
		return net.ErrClosed
	}
	use(uintptr(d.number))
	return nil
}

func (d *polledDescriptor) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	number := d.number
	if number < 0 {
		return net.ErrClosed
	}
	d.number = -1
	d.poller.mutex.Lock()
	delete(d.poller.conns, int32(number))
	d.poller.mutex.Unlock()
	return unix.Close(number)
}

// An edge-triggered descriptor is always watched.

func (*polledDescriptor) watchReadable() {}
func (*polledDescriptor) watchWritable() {}
