package sites

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestDelayedConnDelaysBothDirectionsAndKeepsAHalfClose(t *testing.T) {
	const delay = 20 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			received, _ := io.ReadAll(accepted)
			_, _ = accepted.Write(received)
		}
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn := newDelayedConn(socket.(*net.TCPConn), delay)
	defer conn.Close()

	_ = conn.SetReadDeadline(time.Now())
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected the deadline", err)
	}
	start := time.Now()
	_, writeErr := conn.Write([]byte("echo"))
	if err := errors.Join(writeErr, conn.CloseWrite(), conn.SetReadDeadline(time.Time{})); err != nil {
		t.Fatal(err)
	}
	if echoed, err := io.ReadAll(conn); err != nil || string(echoed) != "echo" {
		t.Errorf("read %q with error %v, expected echo", echoed, err)
	}
	if elapsed := time.Since(start); elapsed < 2*delay {
		t.Errorf("the round trip took %v, expected at least %v", elapsed, 2*delay)
	}
}
