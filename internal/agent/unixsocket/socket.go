// Package unixsocket keeps a Unix socket at one path, and identifies its callers by the credentials that the kernel reports.
//
// Invariant: each user's connections are bounded, and so are those of all unknown callers together.
package unixsocket

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// Config configures a Server.
type Config struct {
	Path string
	// OpenDirectory opens, and if necessary creates, the directory of Path.
	OpenDirectory func() (*os.Root, error)
	// A caller that IsKnown when it connects has the MaxConnectionsPerUser of its user ID.
	IsKnown               func(Caller) bool
	MaxConnectionsPerUser int
	// Serve returns when the listener is closed. The remote address of each connection is a Caller.
	Serve func(net.Listener) error
}

// A Server passes the socket at one path to Config.Serve. Its methods must not be called concurrently.
type Server struct {
	Config
	connections *connectionCounter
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

// NewServer returns a Server without a socket.
func NewServer(config Config) *Server {
	return &Server{Config: config, connections: &connectionCounter{isKnown: config.IsKnown, limitPerUser: config.MaxConnectionsPerUser, counts: map[int]int{}}}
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
		_ = s.Serve(&callerListener{created.listener, s.connections}) // The next call replaces a listener that has failed.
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
		info, err := os.Lstat(s.Path)
		return err == nil && os.SameFile(info, s.socket.info)
	}
}

// createSocket changes files only through the directory's os.Root, since a workload may be able to replace the socket with a link.
func (s *Server) createSocket() (*socket, error) {
	directory, err := s.OpenDirectory()
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	name := filepath.Base(s.Path)
	if info, err := directory.Lstat(name); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s exists and is not a socket", s.Path)
		}
		if connection, err := net.Dial("unix", s.Path); err == nil {
			connection.Close()
			return nil, fmt.Errorf("another process is listening on %s", s.Path)
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = directory.Remove(name) // If the file stays, the listen reports that.
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: s.Path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // The path may belong to a successor by then.
	info, err := directory.Lstat(name)
	if err == nil && info.Mode().Type() != fs.ModeSocket {
		err = fmt.Errorf("%s was replaced while it was created", s.Path)
	}
	if err == nil {
		err = directory.Chmod(name, 0o666)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &socket{listener, info, make(chan struct{})}, nil
}

// Close removes the socket. Open connections continue.
func (s *Server) Close() {
	if s.ownsPath() {
		os.Remove(s.Path)
	}
	if s.socket != nil {
		s.socket.listener.Close()
		<-s.socket.ended
	}
}
