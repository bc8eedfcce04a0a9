package fairshare

import (
	"net"
	"net/netip"
	"sync"
)

// GetSource returns the key under which a connection from address is charged until it has proved a
// key: its IPv4 address, or the /64 prefix of its IPv6 address, all of which one host may own.
func GetSource(address net.Addr) netip.Prefix {
	tcp, _ := address.(*net.TCPAddr) // all other addresses share the zero prefix
	ip := tcp.AddrPort().Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64)) // the length is valid
	return prefix
}

// Connections bounds unauthenticated connections. When full it evicts the oldest of the source that has
// the most, because refusing the newest would let idle connections lock everyone out. It is safe for
// concurrent use, and the zero value is empty.
type Connections struct {
	mutex sync.Mutex
	set   Set[netip.Prefix, *connection]
}

type connection struct {
	entry Entry[netip.Prefix]
	evict func()
}

// Add registers a connection from address, after evicting another if there are maxCount. Evict must
// end the connection without blocking. The returned function removes it, and is idempotent.
func (c *Connections) Add(address net.Addr, maxCount int, evict func()) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.set.TotalWeight() >= max(1, maxCount) {
		oldest, _ := c.set.FindLargestShare()
		c.set.Remove(&oldest.entry)
		oldest.evict()
	}
	added := &connection{evict: evict}
	added.entry = c.set.Add(GetSource(address), added, 1)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.set.Remove(&added.entry)
	}
}
