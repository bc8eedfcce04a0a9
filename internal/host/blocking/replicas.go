package blocking

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A replicaSet holds a replica for each address of the latest epoch and of the configuration, and
// runs the calling policy for them on a loop.
type replicaSet struct {
	client *Client
	loop   *sched.Loop
	// loopLifetime ends once the loop has run its last callback.
	loopLifetime context.Context

	// Only the loop uses these. Replicas was built for chain.
	caller   *calling.Caller[*replica]
	replicas []*replica
	chain    *verify.Chain
}

// A replica is one address, with the client's connection to it.
type replica struct {
	client  *Client
	address string
	// isRelay is set for a relay's address, which is in no replicaSet and is not authenticated.
	isRelay bool
	// recoveriesEpochCount is the length of the chain when the replica last listed all its recoveries, or 0.
	recoveriesEpochCount atomic.Uint64

	mutex sync.Mutex
	// member is the latest epoch's member with this address, or nil.
	member     *schema.Member
	connection *connection
}

func newCaller(loop *sched.Loop, replicas []calling.Replica[*replica], maxFaulty int) *calling.Caller[*replica] {
	return calling.New(calling.Config[*replica]{
		Scheduler: loop, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		GetConnectionState: (*replica).getConnectionState,
		Disconnect:         func(r *replica) { r.getLastConnection().closeIfIdle(0) },
	}, replicas, maxFaulty)
}

func newReplicaSet(c *Client, loop *sched.Loop) *replicaSet {
	return &replicaSet{client: c, loop: loop, caller: newCaller(loop, nil, 0)}
}

func startReplicaSet(c *Client) *replicaSet {
	s := newReplicaSet(c, sched.NewLoop())
	loopLifetime, markStopped := context.WithCancel(context.Background())
	s.loopLifetime = loopLifetime
	c.runInBackground(func() {
		defer markStopped()
		s.loop.Run(c.lifetime)
	})
	return s
}

func (s *replicaSet) startCall(call *calling.Call[*replica]) {
	s.loop.Post(func() {
		s.updateReplicas()
		s.caller.Start(call)
	})
}

// runOnLoop returns once callback has run or, after Close, never will.
func (s *replicaSet) runOnLoop(callback func()) {
	_ = s.loop.Call(s.loopLifetime, func() {
		s.updateReplicas()
		callback()
	})
}

// rankReplicas returns the replicas, most preferred first, or none after Close.
func (s *replicaSet) rankReplicas() (ranked []*replica) {
	s.runOnLoop(func() { ranked = s.caller.RankReplicas() })
	return ranked
}

// updateReplicas follows the latest chain, on the loop. A replica that stays keeps its connection.
func (s *replicaSet) updateReplicas() {
	chain := s.client.Chain()
	if s.replicas != nil && chain == s.chain {
		return
	}
	previous, maxFaulty := s.replicas, quorum.MaxFaulty(len(s.client.config.Replicas))
	s.replicas, s.chain = nil, chain
	var destinations []calling.Replica[*replica]
	addReplica := func(address string, member *schema.Member) {
		hasAddress := func(r *replica) bool { return r.address == address }
		if slices.ContainsFunc(s.replicas, hasAddress) {
			return
		}
		r := &replica{client: s.client, address: address}
		if i := slices.IndexFunc(previous, hasAddress); i >= 0 {
			r = previous[i]
		}
		r.mutex.Lock()
		r.member = member
		r.mutex.Unlock()
		s.replicas, destinations = append(s.replicas, r), append(destinations, calling.DescribeReplica(r, member, s.client.config.Datacenter))
	}
	if chain != nil {
		maxFaulty = chain.Latest().MaxFaulty()
		for _, member := range chain.Latest().Members {
			addReplica(member.Address, &member)
		}
	}
	for _, address := range slices.Concat(s.client.trust.listDroppedAddresses(), s.client.config.Replicas) {
		addReplica(address, nil)
	}
	s.caller.SetReplicas(destinations, maxFaulty)
}

// spendDial reports whether the budget allows a dial outside a call.
func (s *replicaSet) spendDial() (isAllowed bool) {
	s.runOnLoop(func() { isAllowed = s.caller.SpendDial() })
	return isAllowed
}

// describeHedge returns the description of an optional dial by caller.
func describeHedge(caller *calling.Caller[*replica]) *transport.Hedge {
	hedge := new(transport.Hedge)
	if member := caller.GetPrimary().getMember(); member != nil {
		hedge.Primary = member.ID
	}
	return hedge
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

// getLastConnection returns the latest connection, which may have failed, or nil.
func (r *replica) getLastConnection() *connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.connection
}

func (r *replica) getConnectionState() calling.ConnectionState {
	switch last := r.getLastConnection(); {
	case last == nil || !last.isUsable():
		return calling.Disconnected
	case !last.isEstablished():
		return calling.Connecting
	default:
		return calling.Connected
	}
}

// awaitsHandshake reports whether the latest connection, which must exist, lacks its TLS handshake.
func (r *replica) awaitsHandshake() bool {
	last := r.getLastConnection()
	last.mutex.Lock()
	defer last.mutex.Unlock()
	return last.socket == nil
}

// getConnection returns a connection without waiting for it. If it has to dial, a loaded replica may
// decline a hedge that is not nil. It spends no budget, so a caller that retries must.
func (r *replica) getConnection(hedge *transport.Hedge) *connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection == nil || !r.connection.isUsable() {
		r.connection = openConnection(r, hedge)
	}
	return r.connection
}

// connect returns a connection for a single call to this replica.
func (r *replica) connect() *connection { return r.getConnection(nil) }

// connectWithinBudget dials only if the budget allows it. Otherwise it returns the failure of the last
// connection, or errDialBudget.
func (r *replica) connectWithinBudget() (*connection, error) {
	if r.getConnectionState() != calling.Disconnected || r.client.replicas.spendDial() {
		return r.connect(), nil
	}
	if last := r.getLastConnection(); last != nil && last.getError() != nil && !errors.Is(last.getError(), errConnectionIdle) {
		return nil, last.getError()
	}
	return nil, errDialBudget
}
