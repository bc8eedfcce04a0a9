package transport

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/schema"
)

const (
	clientsPerUnidentified = 8
	minUnidentifiedReserve = 64
	// maxPeerHandshakes applies to the tickets of each member, and to all peers without one together.
	maxPeerHandshakes = 32
	// reservedFileCount is the part of the file limit that neither clients nor the HTTP listeners use.
	reservedFileCount = 1024
	httpListenerCount = 2
	// directHandshakeInterval leaves those handshakes about a fifth of a core.
	directHandshakeInterval = time.Millisecond
)

// admission bounds inbound connections. Peers and clients share nothing once the ClientHello has
// arrived, so that no number of clients can delay a peer's handshake. Each bound is divided among
// source addresses.
type admission struct {
	// unidentified holds the connections whose ClientHello has not arrived.
	unidentified fairshare.Connections
	// unticketedPeers holds the peer handshakes without a valid ticket, as when this replica has missed
	// the dialer's key rotation.
	unticketedPeers fairshare.Connections
	spentTickets    spentTickets[schema.MemberID]
	relays          relayAdmission
	// clients includes those that are still in their handshake, and no granted relay.
	clients    fairshare.Connections
	maxClients int
	// unidentifiedReserve is the capacity of unidentified while every client slot is in use.
	unidentifiedReserve int
	// peerCPU runs the handshakes of peers, and clientCPU the handshakes and reads of clients.
	peerCPU, clientCPU *workerPool
	// directCPU runs the handshakes of hosts while a granted relay is connected. Those hosts have another path, and
	// a whole fleet of them must not slow the replica so much that the rest follow.
	directCPU *workerPool
	output    congestionMeter
}

func newAdmission(maxClients int) *admission {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && limit.Cur < math.MaxInt32 {
		fileCount := max(int(limit.Cur)-reservedFileCount-httpListenerCount*httpserver.GetConnectionLimit(limit.Cur), int(limit.Cur)/2)
		maxClients = min(maxClients, fileCount-fileCount/(clientsPerUnidentified+1))
	}
	cpuCount := max(1, runtime.GOMAXPROCS(0)/2)
	return &admission{
		unidentifiedReserve: max(minUnidentifiedReserve, maxClients/clientsPerUnidentified),
		maxClients:          maxClients,
		peerCPU:             newWorkerPool(cpuCount),
		clientCPU:           newWorkerPool(cpuCount),
		directCPU:           &workerPool{maxWorkerCount: 1, pause: directHandshakeInterval},
	}
}

// addUnidentified also uses the free client slots, so that a burst of clients that fits is not evicted.
func (a *admission) addUnidentified(s *socket, evict func()) (remove func()) {
	return a.unidentified.Add(s.RemoteAddr(), a.unidentifiedReserve+a.maxClients-a.clients.Len(), evict)
}
