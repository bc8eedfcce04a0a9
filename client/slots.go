package client

import (
	"context"
	"slices"
	"sync"
)

// The entry replica coordinates a request's signature, which costs it twice the work of the other
// signers. So a client that has slotsPerReplica requests at its home replica sends further ones to
// the next in its ranking. See journal/busy-clients.md.
const (
	slotsPerReplica = 512
	// maxEntryReplicas is the number of replicas that still work when two of seven have failed.
	maxEntryReplicas = 5
)

// requestSlots bounds a client's requests in flight, and spreads them over the replicas.
type requestSlots struct {
	semaphore chan struct{}

	mutex sync.Mutex
	// usedCounts is indexed by rank.
	usedCounts [maxEntryReplicas]int
}

func newRequestSlots() *requestSlots {
	return &requestSlots{semaphore: make(chan struct{}, maxEntryReplicas*slotsPerReplica)}
}

// acquire waits for a slot, and returns the rank of the replica that should get the request first.
func (s *requestSlots) acquire(ctx context.Context) (rank int, err error) {
	select {
	case s.semaphore <- struct{}{}:
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rank = slices.IndexFunc(s.usedCounts[:], func(usedCount int) bool { return usedCount < slotsPerReplica })
	s.usedCounts[rank]++
	return rank, nil
}

func (s *requestSlots) release(rank int) {
	s.mutex.Lock()
	s.usedCounts[rank]--
	s.mutex.Unlock()
	<-s.semaphore
}
