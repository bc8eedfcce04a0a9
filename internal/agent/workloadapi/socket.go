package workloadapi

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"google.golang.org/grpc"
)

// A Server serves the instances of an Index on the socket at one path. Its methods must not be called concurrently.
type Server struct {
	path          string
	openDirectory func() (*os.Root, error)
	grpcServer    *grpc.Server
	callers       *callerSet
	// socket is nil until EnsureSocket succeeds.
	socket *socket
}

type socket struct {
	listener *net.UnixListener
	// info is that of its file. The listener keeps the inode from being reused.
	info fs.FileInfo
	// ended is closed when the listener no longer accepts connections.
	ended chan struct{}
}

// NewServer returns a Server without a socket. OpenDirectory opens, and if necessary creates, the directory of path.
func NewServer(index *Index, path string, openDirectory func() (*os.Root, error)) *Server {
	grpcServer := grpc.NewServer(grpc.MaxConcurrentStreams(maxStreamsPerConnection), grpc.MaxRecvMsgSize(maxRequestSize),
		grpc.MaxHeaderListSize(maxHeaderSize), grpc.ConnectionTimeout(handshakeTimeout))
	workload.RegisterSpiffeWorkloadAPIServer(grpcServer, service{index: index})
	return &Server{path: path, openDirectory: openDirectory, grpcServer: grpcServer, callers: &callerSet{index: index, connectionCounts: map[int]int{}}}
}

// EnsureSocket creates the socket, open to every user, unless the path leads to the one that s serves. It replaces
// a socket that a dead process has left, but neither one in use nor another kind of file. Open connections continue.
func (s *Server) EnsureSocket() error {
	if s.ownsPath() {
		return nil
	}
	created, err := s.createSocket()
	if err != nil {
		return err
	}
	if s.socket != nil {
		s.socket.listener.Close()
	}
	s.socket = created
	go func() {
		defer close(created.ended)
		_ = s.grpcServer.Serve(&callerListener{created.listener, s.callers}) // The next call replaces a listener that has failed.
	}()
	return nil
}

// ownsPath reports whether the path leads to the socket of s, and that accepts connections.
func (s *Server) ownsPath() bool {
	if s.socket == nil {
		return false
	}
	select {
	case <-s.socket.ended:
		return false
	default:
		info, err := os.Lstat(s.path)
		return err == nil && os.SameFile(info, s.socket.info)
	}
}

// createSocket changes files only through the directory's os.Root, since a workload may be able to replace the socket with a link.
func (s *Server) createSocket() (*socket, error) {
	directory, err := s.openDirectory()
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	name := filepath.Base(s.path)
	if info, err := directory.Lstat(name); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s exists and is not a socket", s.path)
		}
		if connection, err := net.Dial("unix", s.path); err == nil {
			connection.Close()
			return nil, fmt.Errorf("another process is listening on %s", s.path)
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = directory.Remove(name) // If the file stays, the listen reports that.
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: s.path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // The path may belong to a successor by then.
	info, err := directory.Lstat(name)
	if err == nil && info.Mode().Type() != fs.ModeSocket {
		err = fmt.Errorf("%s was replaced while it was created", s.path)
	}
	if err == nil {
		err = directory.Chmod(name, 0o666)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &socket{listener, info, make(chan struct{})}, nil
}

// Close ends every stream and removes the socket.
func (s *Server) Close() {
	if s.ownsPath() {
		os.Remove(s.path)
	}
	s.grpcServer.Stop()
	if s.socket != nil {
		<-s.socket.ended
	}
}
