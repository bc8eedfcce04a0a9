package unixsocket

import (
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func newTestServer(t *testing.T, path string) *Server {
	server := NewServer(Config{
		Path: path, OpenDirectory: func() (*os.Root, error) { return os.OpenRoot(filepath.Dir(path)) },
		IsKnown: func(Caller) bool { return false }, Serve: func(listener net.Listener) error { return http.Serve(listener, nil) },
	})
	t.Cleanup(server.Close)
	return server
}

func TestUnmappedCallersCannotDisplaceAWorkload(t *testing.T) {
	l := &connectionCounter{isKnown: func(c Caller) bool { return c.GroupID == 1 }, limitPerUser: 1, counts: map[int]int{}}
	var release func()
	for userID := range maxUnknownConnections {
		release = l.reserveConnection(Caller{UserID: userID})
	}
	if l.reserveConnection(Caller{UserID: 1000}) != nil || l.reserveConnection(Caller{GroupID: 1}) == nil {
		t.Error("expected a full budget for unmapped callers, and none used for the workload")
	}
	release()
	release()
	if l.reserveConnection(Caller{}) == nil || l.reserveConnection(Caller{}) != nil {
		t.Error("expected one connection to be released")
	}
}

func TestServerReplacesOnlyAnUnusedSocket(t *testing.T) {
	directory := testutil.Must(os.MkdirTemp("", "")) // The path of t.TempDir may be too long.
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "socket")
	first, second := newTestServer(t, path), newTestServer(t, path)
	testutil.RequireNoError(t, first.EnsureSocket())
	if mode := testutil.Must(os.Stat(path)).Mode().Perm(); mode != 0o666 {
		t.Errorf("mode is %o, expected 666", mode)
	}
	if second.EnsureSocket() == nil {
		t.Error("EnsureSocket replaced a socket in use")
	}
	first.socket.listener.Close() // This leaves the file, as a dead process does.
	<-first.socket.ended
	testutil.RequireNoError(t, second.EnsureSocket())
	first.Close()
	if !second.ownsPath() {
		t.Error("Close removed the socket of another server")
	}
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o644)))
	if second.EnsureSocket() == nil {
		t.Error("EnsureSocket replaced a regular file")
	}
}
