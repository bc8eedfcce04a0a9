package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// connectThroughProxy returns both ends of a proxied connection from node "a" to node "b".
func connectThroughProxy(t *testing.T) (n *network, a, b net.Conn) {
	n = newNetwork(func(connection net.Conn) (string, error) {
		return findDialler(connection, map[string]int{"a": os.Getpid()})
	})
	t.Cleanup(n.close)
	proxy, proxyErr := net.Listen("tcp", "127.0.0.1:0")
	server, serverErr := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(proxyErr, serverErr); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	n.addProxy(proxy, "b", server.Addr().String())
	a, err := net.Dial("tcp", proxy.Addr().String())
	if err == nil {
		b, err = server.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close(); b.Close() })
	return n, a, b
}

func readByte(connection net.Conn, timeout time.Duration) error {
	connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestPartitionHoldsOneDirection(t *testing.T) {
	for reset, expected := range map[bool]error{false: nil, true: io.EOF} {
		n, a, b := connectThroughProxy(t)
		n.block([]string{"a"}, []string{"b"})
		_, errA := a.Write([]byte{1})
		_, errB := b.Write([]byte{2})
		if err := errors.Join(errA, errB, readByte(a, time.Minute)); err != nil {
			t.Fatalf("the open direction fails: %v", err)
		}
		if err := readByte(b, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a read in the blocked direction returns %v, expected a timeout", err)
		}
		n.unblockAll(reset)
		if err := readByte(b, time.Minute); !errors.Is(err, expected) {
			t.Errorf("reset=%v: a read after the partition returns %v, expected %v", reset, err, expected)
		}
	}
}
