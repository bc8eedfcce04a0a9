package workloadapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"google.golang.org/grpc/peer"
)

// maxConnectionsPerUser bounds the connections of one user ID. The callers that no instance
// selects share one such budget, so they cannot displace a workload.
const maxConnectionsPerUser = 256

// Listen creates the socket at path, open to every user, and its directory. It replaces a socket
// that a dead process has left, but neither one in use nor another kind of file.
func Listen(path string) (*net.UnixListener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	if info, err := os.Lstat(path); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s exists and is not a socket", path)
		}
		if connection, err := net.Dial("unix", path); err == nil {
			connection.Close()
			return nil, fmt.Errorf("another process is listening on %s", path)
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(path)
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// A caller is the process that opened a connection. It is the connection's remote net.Addr.
type caller struct {
	userID, groupID int
	// hasInstance, as of the time of connecting, selects the budget of connections.
	hasInstance bool
}

// selectInstances returns the instances as which c may act.
func (c *caller) selectInstances(instances []Instance) (selected []Instance) {
	for _, instance := range instances {
		if (instance.UserID == AnyID || instance.UserID == c.userID) && (instance.GroupID == AnyID || instance.GroupID == c.groupID) {
			selected = append(selected, instance)
		}
	}
	return selected
}

func (*caller) Network() string { return "unix" }

func (c *caller) String() string {
	return fmt.Sprintf("user ID %d with group ID %d", c.userID, c.groupID)
}

// getCaller returns the caller of a request that arrived through a callerListener.
func getCaller(ctx context.Context) *caller {
	remote, _ := peer.FromContext(ctx)
	return remote.Addr.(*caller)
}

// A callerListener identifies the caller of each connection, and closes those over its budget.
type callerListener struct {
	*net.UnixListener
	getInstances InstanceSource

	mutex sync.Mutex
	// connectionCounts is keyed by user ID, or by AnyID for the callers without an instance.
	connectionCounts map[int]int
}

func (l *callerListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		if caller, err := l.identifyCaller(connection); err == nil {
			if release := l.reserveConnection(caller); release != nil {
				return &callerConnection{connection, caller, release}, nil
			}
		}
		connection.Close()
	}
}

func (l *callerListener) identifyCaller(connection *net.UnixConn) (*caller, error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := new(caller)
	controlErr := socket.Control(func(descriptor uintptr) { c.userID, c.groupID, err = getPeerCredentials(int(descriptor)) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	instances, _ := l.getInstances()
	c.hasInstance = len(c.selectInstances(instances)) > 0
	return c, nil
}

// reserveConnection returns the idempotent function that releases the reservation, or nil.
func (l *callerListener) reserveConnection(c *caller) (release func()) {
	budgetID := c.userID
	if !c.hasInstance {
		budgetID = AnyID
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connectionCounts[budgetID] == maxConnectionsPerUser {
		return nil
	}
	l.connectionCounts[budgetID]++
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.connectionCounts[budgetID]--; l.connectionCounts[budgetID] == 0 {
			delete(l.connectionCounts, budgetID)
		}
	})
}

type callerConnection struct {
	net.Conn
	caller  *caller
	release func()
}

func (c *callerConnection) RemoteAddr() net.Addr { return c.caller }

func (c *callerConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
