package unixsocket

import (
	"errors"
	"fmt"
	"net"
	"sync"
)

// maxUnknownConnections is shared by all callers that Config.IsKnown does not accept, so they cannot displace a workload.
const maxUnknownConnections, unknownUserID = 256, -1

// A Caller is the process that opened a connection. It is the connection's remote net.Addr.
type Caller struct{ UserID, GroupID int }

// Network implements net.Addr.
func (Caller) Network() string { return "unix" }

func (c Caller) String() string {
	return fmt.Sprintf("user ID %d with group ID %d", c.UserID, c.GroupID)
}

// A connectionCounter counts the connections of callers, on all sockets of a Server.
type connectionCounter struct {
	isKnown      func(Caller) bool
	limitPerUser int

	mutex sync.Mutex
	// counts is keyed by user ID, or by unknownUserID.
	counts map[int]int
}

// A callerListener closes the connections that are over their caller's budget.
type callerListener struct {
	*net.UnixListener
	*connectionCounter
}

func (l *callerListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		if caller, err := identifyCaller(connection); err == nil {
			if release := l.reserveConnection(caller); release != nil {
				return &callerConnection{connection, connection, caller, release}, nil
			}
		}
		connection.Close()
	}
}

func identifyCaller(connection *net.UnixConn) (c Caller, err error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return c, err
	}
	controlErr := socket.Control(func(descriptor uintptr) { c.UserID, c.GroupID, err = getPeerCredentials(int(descriptor)) })
	return c, errors.Join(controlErr, err)
}

// reserveConnection returns the idempotent function that releases the reservation, or nil.
func (l *connectionCounter) reserveConnection(c Caller) (release func()) {
	budgetID, limit := c.UserID, l.limitPerUser
	if !l.isKnown(c) {
		budgetID, limit = unknownUserID, maxUnknownConnections
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[budgetID] == limit {
		return nil
	}
	l.counts[budgetID]++
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.counts[budgetID]--; l.counts[budgetID] == 0 {
			delete(l.counts, budgetID)
		}
	})
}

type callerConnection struct {
	net.Conn
	socket  *net.UnixConn
	caller  Caller
	release func()
}

func (c *callerConnection) RemoteAddr() net.Addr { return c.caller }

func (c *callerConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
