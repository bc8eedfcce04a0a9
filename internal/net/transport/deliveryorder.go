package transport

import (
	"errors"
	"sync"
)

var errConnectionOvertaken = errors.New("a later connection of the peer has delivered a message on this lane")

// A deliveryOrder keeps the messages of one peer and lane in order across inbound connections. A dialer drains a
// connection before it uses the next, unless the connection has failed or the dialer's process has ended. What is
// left on it is then older than the next connection's messages, and must not replace the state that those report.
type deliveryOrder struct {
	mutex sync.Mutex
	// lastSerial is the peerConn.serial of the connection that has delivered the last message.
	lastSerial uint64
}

// deliverMessage calls deliver, unless a connection with a larger serial has delivered a message.
func (o *deliveryOrder) deliverMessage(serial uint64, deliver func()) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if serial < o.lastSerial {
		return errConnectionOvertaken
	}
	o.lastSerial = serial
	deliver()
	return nil
}
