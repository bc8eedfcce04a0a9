package chaos

import (
	"errors"
	"io"
	"net"
	"sync"
)

// A network proxies every connection to a replica, and holds the bytes that a partition blocks. Its
// nodes are replicas and recorders, by name. The runner's own connections have the empty name.
type network struct {
	// identifyNode returns the node that has dialled connection.
	identifyNode func(connection net.Conn) (string, error)

	group     sync.WaitGroup
	mutex     sync.Mutex
	changed   *sync.Cond
	listeners []io.Closer
	// blocked holds the pairs of sender and receiver between which no bytes pass.
	blocked  map[[2]string]bool
	tunnels  map[*tunnel]bool
	isClosed bool
}

// A tunnel is one proxied connection. Index 0 is the side that dialled.
type tunnel struct {
	nodes       [2]string
	connections [2]net.Conn
}

func newNetwork(identifyNode func(net.Conn) (string, error)) *network {
	n := &network{identifyNode: identifyNode, blocked: map[[2]string]bool{}, tunnels: map[*tunnel]bool{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// addProxy forwards the connections that listener accepts to node, which listens at address.
func (n *network) addProxy(listener net.Listener, node, address string) {
	n.listeners = append(n.listeners, listener)
	n.group.Go(func() {
		for {
			connection, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				n.group.Go(func() { n.runTunnel(connection, node, address) })
			}
		}
	})
}

func (n *network) runTunnel(inbound net.Conn, node, address string) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer outbound.Close()
	source, err := n.identifyNode(inbound)
	if err != nil {
		return // The dialler has closed the connection.
	}
	t := &tunnel{[2]string{source, node}, [2]net.Conn{inbound, outbound}}
	n.update(func() {
		n.tunnels[t] = true
		if n.isClosed {
			n.closeTunnel(t)
		}
	})
	n.group.Go(func() { n.forwardBytes(t, 1, 0) })
	n.forwardBytes(t, 0, 1)
}

func (n *network) forwardBytes(t *tunnel, from, to int) {
	defer n.update(func() { n.closeTunnel(t) })
	buffer := make([]byte, 32<<10)
	for {
		length, err := t.connections[from].Read(buffer)
		n.mutex.Lock()
		for n.tunnels[t] && n.blocked[[2]string{t.nodes[from], t.nodes[to]}] {
			n.changed.Wait()
		}
		n.mutex.Unlock()
		if _, writeErr := t.connections[to].Write(buffer[:length]); err != nil || writeErr != nil {
			return
		}
	}
}

func (n *network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.Broadcast()
}

func (n *network) closeTunnel(t *tunnel) {
	delete(n.tunnels, t)
	t.connections[0].Close()
	t.connections[1].Close()
}

// block holds all bytes from senders to receivers.
func (n *network) block(senders, receivers []string) {
	n.update(func() {
		for _, sender := range senders {
			for _, receiver := range receivers {
				n.blocked[[2]string{sender, receiver}] = true
			}
		}
	})
}

// unblockAll ends every partition. It closes the affected connections if reset is set, and otherwise
// delivers their bytes late.
func (n *network) unblockAll(reset bool) {
	n.update(func() {
		for t := range n.tunnels {
			if reset && (n.blocked[t.nodes] || n.blocked[[2]string{t.nodes[1], t.nodes[0]}]) {
				n.closeTunnel(t)
			}
		}
		clear(n.blocked)
	})
}

func (n *network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.update(func() {
		n.isClosed = true
		for t := range n.tunnels {
			n.closeTunnel(t)
		}
	})
	n.group.Wait()
}
