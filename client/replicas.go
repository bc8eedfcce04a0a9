package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A replica that fails is ranked last for one of these periods, doubled for each further failure.
const (
	penaltyUnavailable = time.Second      // unreachable, silent or refusing for the moment
	penaltyOutdone     = 30 * time.Second // another replica served what this one delayed or refused
	maxPenalty         = 10 * time.Minute // also the penalty for an invalid reply
)

// A failed dial is repeated no sooner than after a backoff within these bounds. A refused TCP
// connection costs a replica nothing, and a restarted one should be found soon. A handshake that is
// refused or times out indicates overload, which further handshakes would add to.
const (
	minRedialDelay         = 50 * time.Millisecond
	maxRedialDelay         = time.Second
	minOverloadRedialDelay = time.Second
	maxOverloadRedialDelay = 16 * time.Second
)

// A replica that declines a speculative dial gets the next one after busyRedialDelay, doubled each
// time. Anyone can exhaust its quota, so a caller tolerates only so many recent ones, and then makes
// an ordinary dial. A resolver tolerates more, because it ceases to be speculative near its deadline.
const (
	busyRedialDelay      = 1500 * time.Millisecond
	maxDeclinedCallDials = 2
	maxDeclinedSyncDials = 5
	declinedDialExpiry   = 10 * time.Second
)

// A replicaSet holds a replica for each address of the latest epoch and of the configuration.
type replicaSet struct {
	client *Client

	mutex sync.Mutex
	// replicas was built for chain. Neither it nor the order of its elements is modified.
	replicas []*replica
	chain    *verify.Chain
}

// A replica is one address, with the client's connection to it and its record of failures.
type replica struct {
	client  *Client
	address string
	// randomRank spreads the clients evenly over replicas that are otherwise equal.
	randomRank uint32
	// isRelay is set for a relay's address, which is in no replicaSet and is not authenticated.
	isRelay bool
	// recoveriesEpochCount is the length of the chain when the replica last listed all its recoveries, or 0.
	recoveriesEpochCount atomic.Uint64

	mutex sync.Mutex
	// member is the latest epoch's member with this address, or nil.
	member           *schema.Member
	connection       *connection
	dialFailureCount int
	// overloadCount counts the latest consecutive dial failures that indicate overload.
	overloadCount int
	redialAt      time.Time
	// declinedCount counts the latest consecutive speculative dials that were declined, and
	// busyUntil delays the next.
	declinedCount int
	busyUntil     time.Time
	failureCount  int
	penaltyEnd    time.Time
	probe         *exchange
}

// rank returns the replicas, most preferred first: those without a penalty, then members before
// other addresses, then those in the client's datacenter. The first is the home replica.
func (s *replicaSet) rank() []*replica {
	type rankedReplica struct {
		*replica
		penalty  time.Duration
		distance int
	}
	now := time.Now()
	replicas := s.list()
	ranked := make([]rankedReplica, len(replicas))
	for i, r := range replicas {
		r.mutex.Lock()
		ranked[i] = rankedReplica{replica: r, penalty: max(0, r.penaltyEnd.Sub(now))}
		if r.member == nil {
			ranked[i].distance = 2
		} else if r.member.Datacenter != s.client.config.Datacenter {
			ranked[i].distance = 1
		}
		r.mutex.Unlock()
	}
	slices.SortFunc(ranked, func(a, b rankedReplica) int {
		return cmp.Or(cmp.Compare(a.penalty, b.penalty), cmp.Compare(a.distance, b.distance), cmp.Compare(a.randomRank, b.randomRank))
	})
	result := make([]*replica, len(ranked))
	for i := range ranked {
		result[i] = ranked[i].replica
	}
	return result
}

// findMember returns the most preferred replica that is known to be member.
func (s *replicaSet) findMember(member *schema.Member) *replica {
	for _, r := range s.rank() {
		if known := r.getMember(); known != nil && known.ID == member.ID {
			return r
		}
	}
	// The member has left since the caller read the chain.
	return &replica{client: s.client, address: member.Address}
}

// list returns the replicas for the latest chain. A replica that stays keeps its connection and record.
func (s *replicaSet) list() []*replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chain := s.client.Chain()
	if s.replicas != nil && chain == s.chain {
		return s.replicas
	}
	var replicas []*replica
	add := func(address string, member *schema.Member) {
		hasAddress := func(r *replica) bool { return r.address == address }
		if slices.ContainsFunc(replicas, hasAddress) {
			return
		}
		r := &replica{client: s.client, address: address, randomRank: rand.Uint32()}
		if i := slices.IndexFunc(s.replicas, hasAddress); i >= 0 {
			r = s.replicas[i]
		}
		r.mutex.Lock()
		r.member = member
		r.mutex.Unlock()
		replicas = append(replicas, r)
	}
	if chain != nil {
		for _, member := range chain.Latest().Members {
			add(member.Address, &member)
		}
	}
	for _, address := range s.client.config.Replicas {
		add(address, nil)
	}
	s.replicas, s.chain = replicas, chain
	return replicas
}

// getMember returns the member that has this address or has authenticated at it, or nil.
func (r *replica) getMember() *schema.Member {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.member == nil && r.connection != nil {
		return r.connection.getPeer()
	}
	return r.member
}

func (r *replica) getName() string {
	if member := r.getMember(); member != nil {
		return member.Name
	}
	return r.address
}

// connect returns a connection without waiting for it. While a redial is delayed, that is the
// failed connection, on which every exchange fails with the dial's error.
func (r *replica) connect() *connection { return r.getConnection(0) }

// getConnection is connect if maxDeclinedDials is 0. Any other caller still waits for another
// replica, and its exchanges may fail with errBusy.
func (r *replica) getConnection(maxDeclinedDials int) *connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.connection != nil && (r.connection.isUsable() || now.Before(r.redialAt) || maxDeclinedDials > 0 && now.Before(r.busyUntil)) {
		return r.connection
	}
	if now.Sub(r.busyUntil) > declinedDialExpiry {
		r.declinedCount = 0
	}
	r.connection = openConnection(r, r.declinedCount < maxDeclinedDials)
	return r.connection
}

func (r *replica) getBusyUntil() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.busyUntil
}

// recordDial sets the delay before the next dial.
func (r *replica) recordDial(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.dialFailureCount, r.overloadCount, r.declinedCount, r.busyUntil = 0, 0, 0, time.Time{}
		return
	}
	if errors.Is(err, errBusy) {
		r.declinedCount++
		r.busyUntil = time.Now().Add(computeBackoff(busyRedialDelay, maxOverloadRedialDelay, r.declinedCount))
		return
	}
	if errors.Is(err, transport.ErrHandshakeRefused) || errors.Is(err, context.DeadlineExceeded) {
		r.overloadCount++
		r.redialAt = time.Now().Add(computeBackoff(minOverloadRedialDelay, maxOverloadRedialDelay, r.overloadCount))
		return
	}
	r.dialFailureCount, r.overloadCount = r.dialFailureCount+1, 0
	r.redialAt = time.Now().Add(computeBackoff(minRedialDelay, maxRedialDelay, r.dialFailureCount))
}

// penalize ranks the replica last for a period. Failures during a penalty do not double it, since
// one fault fails many concurrent calls.
func (r *replica) penalize(period time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if now.After(r.penaltyEnd) {
		r.failureCount++
	}
	if end := now.Add(computeBackoff(period, min(maxPenalty, 64*period), r.failureCount)); end.After(r.penaltyEnd) {
		r.penaltyEnd = end
	}
}

// recordSuccess resets the doubling of penalties, but does not end one that is running.
func (r *replica) recordSuccess() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failureCount = 0
}

// requestEstimate returns a GetEstimate exchange that wakes wakeup. Concurrent calls share one,
// and a reply is reused for an eighth of the wait that it estimates unless it predates notBefore.
func (r *replica) requestEstimate(notBefore time.Time, wakeup chan<- struct{}) *exchange {
	connection := r.getConnection(maxDeclinedCallDials)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if probe := r.probe; probe != nil && probe.connection == connection {
		state := probe.subscribe(wakeup)
		reply, _ := state.reply.(*protocol.EstimateReply)
		if !state.isDone() && time.Since(probe.startedAt) < probeTimeout {
			return probe
		}
		if reply != nil && probe.startedAt.After(notBefore) && time.Since(state.doneAt) < min(reply.EstimatedWait, maxCheckInterval)/8 {
			return probe
		}
		probe.cancel()
	}
	r.client.counters.probes.Add(1)
	r.probe = connection.start(&protocol.GetEstimate{}, wakeup)
	return r.probe
}
