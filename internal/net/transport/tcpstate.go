package transport

// A controller runs a function with a socket's descriptor unless it is closed, as a syscall.RawConn does.
type controller interface {
	Control(use func(descriptor uintptr)) error
}

// A tcpState is what the kernel knows about the sending side of a connection.
type tcpState struct {
	// The other end has acknowledged deliveredCount of the written bytes, and not yet queuedCount.
	deliveredCount, queuedCount uint64
	// retransmissionCount counts the consecutive timeouts of the oldest unacknowledged segment.
	retransmissionCount int
}
