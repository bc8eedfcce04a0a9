package transport

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/time/rate"
)

const (
	clientsPerUnidentified = 8
	minUnidentifiedReserve = 64
	maxPeerHandshakes      = 256
	// reservedFileCount is the part of the file limit that clients may not use.
	reservedFileCount = 1024
	// Speculative handshakes get about a sixth of a core, and none while more than
	// maxSpeculativeQueueLength handshakes wait for the CPU. See journal/sparse-hosts.md.
	speculativeRate, speculativeBurst = 400, 200
	maxSpeculativeQueueLength         = 64
)

// admission bounds inbound connections. Peers and clients share nothing once the ClientHello has
// arrived, so that no number of clients can delay a peer's handshake.
type admission struct {
	// unidentified holds the connections whose ClientHello has not arrived.
	unidentified   waitingSet
	peerHandshakes waitingSet
	// clientCount includes the clients that are still in their handshake.
	clientCount atomic.Int64
	maxClients  int64
	// unidentifiedReserve is the capacity of unidentified while every client slot is in use.
	unidentifiedReserve int64
	peerCPU, clientCPU  cpuLimiter
	speculative         *rate.Limiter
	output              congestionMeter
}

func newAdmission(maxClients int) *admission {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && limit.Cur < math.MaxInt32 {
		fileCount := max(int(limit.Cur)-reservedFileCount, int(limit.Cur)/2)
		maxClients = min(maxClients, fileCount-fileCount/(clientsPerUnidentified+1))
	}
	cpuCount := max(1, runtime.GOMAXPROCS(0)/2)
	return &admission{
		unidentifiedReserve: int64(max(minUnidentifiedReserve, maxClients/clientsPerUnidentified)),
		maxClients:          int64(maxClients),
		peerCPU:             cpuLimiter{slots: make(chan struct{}, cpuCount)},
		clientCPU:           cpuLimiter{slots: make(chan struct{}, cpuCount)},
		speculative:         rate.NewLimiter(speculativeRate, speculativeBurst),
	}
}

// addUnidentified also uses the free client slots, so that a burst of clients that fits is not evicted.
func (a *admission) addUnidentified(evict context.CancelFunc) (remove func()) {
	return a.unidentified.add(evict, int(a.unidentifiedReserve+a.maxClients-a.clientCount.Load()))
}

func (a *admission) addPeerHandshake(evict context.CancelFunc) (remove func()) {
	return a.peerHandshakes.add(evict, maxPeerHandshakes)
}

// isSaturated reports a delay. Resolvers take it as proof that this replica is as slow as their own,
// so neither many clients nor a high rate of output is enough.
func (a *admission) isSaturated() bool {
	return a.clientCPU.waitingCount.Load() > maxSpeculativeQueueLength || a.output.isCongested()
}

// allowSpeculative leaves the last quarter of the client slots to clients that have no other replica.
func (a *admission) allowSpeculative() bool {
	return a.clientCount.Load() < a.maxClients-a.maxClients/4 && a.speculative.Allow()
}

func (a *admission) addClient() error {
	if a.clientCount.Add(1) > a.maxClients {
		a.removeClient()
		return fmt.Errorf("replica has its maximum of %d client connections", a.maxClients)
	}
	return nil
}

func (a *admission) removeClient() { a.clientCount.Add(-1) }

// A waitingSet holds unauthenticated connections. When full it evicts the oldest, because refusing
// the newest would let idle connections lock everyone out.
type waitingSet struct {
	mutex   sync.Mutex
	entries list.List // of context.CancelFunc
}

// add registers a connection that evict ends. The returned function removes it, and is idempotent.
func (w *waitingSet) add(evict context.CancelFunc, maxCount int) (remove func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.entries.Len() >= max(1, maxCount) {
		evictOldest, _ := w.entries.Remove(w.entries.Front()).(context.CancelFunc)
		evictOldest()
	}
	entry := w.entries.PushBack(evict)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.entries.Remove(entry)
	}
}

// A cpuLimiter bounds the handshakes that compute at one time. Without it, thousands of runnable
// handshakes would queue ahead of the replica's other goroutines.
type cpuLimiter struct {
	slots        chan struct{}
	waitingCount atomic.Int64
}

// acquire takes a slot until the next write to s. That write sends the server's handshake flight,
// so a slot is never held while waiting for the network.
func (l *cpuLimiter) acquire(ctx context.Context, s *socket) error {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	select {
	case l.slots <- struct{}{}:
		s.beforeWrite = func() { <-l.slots }
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for a handshake slot: %w", ctx.Err())
	}
}
