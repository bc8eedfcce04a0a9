package node

import (
	"sync"
	"time"
)

// A host whose relays fail a sync asks by datagram before it dials. The relays of a fleet are slow together, and the handshakes
// of all their hosts would stop consensus, which keeps the relays slow. See journal/sync-overload.md.
const (
	// grantPeriod admits maxGrantsPerPeriod source addresses. That is below heavySessionRate, so stalled requests can still come.
	grantPeriod, maxGrantsPerPeriod = 250 * time.Millisecond, 75
)

// dialGrants answers dial probes. It is safe for concurrent use.
type dialGrants struct {
	mutex     sync.Mutex
	periodEnd time.Duration
	// sources holds those that have a grant in this period, so that one cannot use up the others'.
	sources map[string]bool
	// isFull is set while the name server has no room for further resolvers.
	isFull bool
}

func (g *dialGrants) setFull(isFull bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isFull = isFull
}

func (g *dialGrants) grantDial(source string, now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now >= g.periodEnd {
		g.periodEnd, g.sources = now+grantPeriod, map[string]bool{}
	}
	if len(g.sources) < maxGrantsPerPeriod {
		g.sources[source] = true
	}
	return g.sources[source] && !g.isFull
}

// GrantDial returns the answer to a dial probe from source. It may be called from any goroutine.
func (n *Node) GrantDial(source string) bool {
	return n.dialGrants.grantDial(source, n.scheduler.Now())
}
