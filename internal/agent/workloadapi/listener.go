package workloadapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"google.golang.org/grpc/peer"
)

// maxConnectionsPerUser bounds the connections of one user ID. The callers that no instance
// selects share one such budget, so they cannot displace a workload.
const maxConnectionsPerUser = 256

// A caller is the process that opened a connection. It is the connection's remote net.Addr.
type caller struct {
	userID, groupID int
	// hasInstance, as of the time of connecting, selects the budget of connections.
	hasInstance bool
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

// A callerSet identifies callers and counts their connections, on all sockets of a Server.
type callerSet struct {
	index *Index

	mutex sync.Mutex
	// connectionCounts is keyed by user ID, or by AnyID for the callers without an instance.
	connectionCounts map[int]int
}

// A callerListener closes the connections that are over their caller's budget.
type callerListener struct {
	*net.UnixListener
	*callerSet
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

func (l *callerSet) identifyCaller(connection *net.UnixConn) (*caller, error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := new(caller)
	controlErr := socket.Control(func(descriptor uintptr) { c.userID, c.groupID, err = getPeerCredentials(int(descriptor)) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	c.hasInstance = l.index.hasInstance(c)
	return c, nil
}

// reserveConnection returns the idempotent function that releases the reservation, or nil.
func (l *callerSet) reserveConnection(c *caller) (release func()) {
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
