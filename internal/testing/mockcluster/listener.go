package mockcluster

import (
	"net"
	"sync"
	"testing"
)

// A listener holds its port until the test ends, so that the clients of a stopped replica cannot
// reach another program. After Close it closes each new connection.
type listener struct {
	net.Listener
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func listen(t testing.TB) net.Listener {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	l := &listener{Listener: tcp, accepted: make(chan net.Conn), closed: make(chan struct{})}
	go func() {
		for conn, err := tcp.Accept(); err == nil; conn, err = tcp.Accept() {
			select {
			case l.accepted <- conn:
			case <-l.closed:
				conn.Close()
			}
		}
	}()
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}
