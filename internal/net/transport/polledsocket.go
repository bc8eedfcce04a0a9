package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
)

// maxUnsentLength covers one record of replies, and the alerts and key updates that TLS writes by itself.
const maxUnsentLength = 2 * coalesceLength

// A polledSocket is a client's socket after its handshake. It never blocks: Read fails with syscall.EAGAIN,
// after which TLS can resume, and Write keeps what the kernel does not take, since TLS cannot resume a write.
type polledSocket struct {
	// Conn supplies only the addresses.
	net.Conn
	descriptor *polledDescriptor

	mutex  sync.Mutex
	unsent []byte
}

func getRawConn(conn net.Conn) (syscall.RawConn, error) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return nil, fmt.Errorf("connection of type %T has no descriptor", conn)
	}
	return socket.SyscallConn()
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	count, err := s.transferBytes(syscall.Read, buffer)
	if errors.Is(err, syscall.EAGAIN) {
		s.descriptor.watchReadable()
	}
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s *polledSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if length := len(s.unsent) + len(data); length > maxUnsentLength {
		return 0, fmt.Errorf("%d bytes are unsent, expected at most %d", length, maxUnsentLength)
	}
	unsent := data
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, data...)
		unsent = s.unsent
	}
	for len(unsent) > 0 {
		count, err := s.transferBytes(syscall.Write, unsent)
		if errors.Is(err, syscall.EAGAIN) {
			s.descriptor.watchWritable()
			break
		}
		if err != nil {
			return 0, err
		}
		unsent = unsent[count:]
	}
	s.unsent = append([]byte(nil), unsent...)
	return len(data), nil
}

func (s *polledSocket) countUnsentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent)
}

func (s *polledSocket) Close() error { return s.descriptor.Close() }

func (s *polledSocket) transferBytes(systemCall func(int, []byte) (int, error), buffer []byte) (count int, err error) {
	closedErr := s.descriptor.Control(func(descriptor uintptr) { count, err = systemCall(int(descriptor), buffer) })
	if closedErr != nil {
		return 0, closedErr
	}
	return max(count, 0), err
}
