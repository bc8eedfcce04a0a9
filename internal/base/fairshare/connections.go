package fairshare

import (
	"cmp"
	"container/heap"
	"container/list"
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

// Connections divides a number of connections among sources. It evicts one of the source that has
// the most. It is safe for concurrent use, and the zero value is empty.
type Connections struct {
	mutex   sync.Mutex
	sources map[netip.Prefix]*sourceShare
	bySize  Heap[*sourceShare]
	count   int
	// lastNumber numbers the connections in the order of their arrival.
	lastNumber uint64
}

// A sourceShare exists while its source has connections.
type sourceShare struct {
	source      netip.Prefix
	connections list.List // of *connection, oldest first
	heapIndex   int
}

// IsBefore implements HeapElement, with the largest share first.
func (s *sourceShare) IsBefore(other *sourceShare) bool {
	return cmp.Or(cmp.Compare(other.connections.Len(), s.connections.Len()), cmp.Compare(s.getOldest().number, other.getOldest().number)) < 0
}

// SetHeapIndex implements HeapElement.
func (s *sourceShare) SetHeapIndex(index int) { s.heapIndex = index }

func (s *sourceShare) getOldest() *connection {
	oldest, _ := s.connections.Front().Value.(*connection)
	return oldest
}

type connection struct {
	share *sourceShare
	// element is nil once the connection is removed.
	element *list.Element
	number  uint64
	evict   func()
}

// Len returns the number of connections.
func (c *Connections) Len() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.count
}

// Add registers a connection from address, after evicting the oldest if there are maxCount. Evict must
// end the connection without blocking. The returned function removes it, and is idempotent.
func (c *Connections) Add(address net.Addr, maxCount int, evict func()) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFull(maxCount) {
		c.evictLocked(c.bySize[0].getOldest())
	}
	return c.addLocked(GetSource(address), evict)
}

// TryAdd is Add, but returns nil unless there is room or an eviction makes the shares more equal. It
// evicts the newest, so that a storm of handshakes displaces no established client, which would join it.
func (c *Connections) TryAdd(address net.Addr, maxCount int, evict func()) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	source := GetSource(address)
	ownCount := 0
	if share := c.sources[source]; share != nil {
		ownCount = share.connections.Len()
	}
	if c.isFull(maxCount) {
		largest := &c.bySize[0].connections
		if largest.Len() <= ownCount+1 {
			return nil
		}
		newest, _ := largest.Back().Value.(*connection)
		c.evictLocked(newest)
	}
	return c.addLocked(source, evict)
}

func (c *Connections) isFull(maxCount int) bool { return c.count >= max(1, maxCount) }

func (c *Connections) evictLocked(evicted *connection) {
	c.removeLocked(evicted)
	evicted.evict()
}

func (c *Connections) addLocked(source netip.Prefix, evict func()) (remove func()) {
	share, isKnown := c.sources[source]
	if !isKnown {
		if c.sources == nil {
			c.sources = map[netip.Prefix]*sourceShare{}
		}
		share = &sourceShare{source: source}
		c.sources[source] = share
	}
	c.count++
	c.lastNumber++
	added := &connection{share: share, number: c.lastNumber, evict: evict}
	added.element = share.connections.PushBack(added)
	if isKnown {
		heap.Fix(&c.bySize, share.heapIndex)
	} else {
		heap.Push(&c.bySize, share)
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeLocked(added)
	}
}

func (c *Connections) removeLocked(removed *connection) {
	if removed.element == nil {
		return
	}
	share := removed.share
	share.connections.Remove(removed.element)
	removed.element = nil
	c.count--
	if share.connections.Len() > 0 {
		heap.Fix(&c.bySize, share.heapIndex)
	} else {
		heap.Remove(&c.bySize, share.heapIndex)
		delete(c.sources, share.source)
	}
}
