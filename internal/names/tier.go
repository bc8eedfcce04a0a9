package names

import (
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

// A Transport reaches the servers of one tier, each identified by a K. A Resolver calls it on the loop.
// Each callback must run on the loop, at most once, and not before the method has returned.
type Transport[K comparable] interface {
	// GetCaller returns the policy that chooses among the servers. It runs on the Resolver's loop.
	GetCaller() *calling.Caller[K]
	// GetMember returns the current member that server is known to be, or nil.
	GetMember(server K) *schema.Member
	// ExtendChain asks server for the epochs after the host's, and calls done once the host has them.
	ExtendChain(server K, done func(error))
	// Sync sends a protocol.Sync. The error is as for calling.Attempt.Finish.
	Sync(server K, payload []byte, reply func(payload []byte, err error))
}

// A Tier is the replicas, or a host's relays.
type Tier interface {
	startCall(call syncCall) (cancel func())
	countServers() int
}

// NewTier returns the Tier of the servers that transport reaches.
func NewTier[K comparable](transport Transport[K]) Tier { return tier[K]{transport} }

// A syncCall is a calling.Call at any Tier.
type syncCall struct {
	firstHedgeDelay, hedgeInterval time.Duration
	maxAttempts                    int
	send                           func(*attempt)
	// reject gets one of the permanent refusals of f+1 members.
	reject func(refusal error)
}

// An attempt is a calling.Attempt with the Transport's methods for its server.
type attempt struct {
	server any
	// member is nil for a relay.
	member              *schema.Member
	hasEnded, isAtRelay bool
	// startedAt is the time of the latest request.
	startedAt   time.Duration
	sync        func(payload []byte, reply func([]byte, error))
	extendChain func(done func(error))
	finish      func(error)
	// demote ranks the server last, even after the attempt has ended.
	demote func()
	// waitingReply is set during extendChain, which may outlast the attempt and must not retain it then.
	waitingReply []byte
}

func (a *attempt) end() { a.hasEnded, a.waitingReply = true, nil }

type tier[K comparable] struct{ Transport[K] }

func (t tier[K]) startCall(call syncCall) (cancel func()) {
	started := &calling.Call[K]{
		MinTimeout: call.firstHedgeDelay, HedgeInterval: call.hedgeInterval, MaxAttempts: call.maxAttempts,
		Reject: func(refusals []calling.Failure[K]) { call.reject(refusals[0].Err) },
		Send: func(chosen *calling.Attempt[K]) func() {
			a := t.bindAttempt(chosen)
			call.send(a)
			return a.end
		},
	}
	t.GetCaller().Start(started)
	return func() { started.Cancel() }
}

func (t tier[K]) bindAttempt(chosen *calling.Attempt[K]) *attempt {
	server := chosen.Replica
	return &attempt{
		server: server, member: t.GetMember(server),
		sync:        func(payload []byte, reply func([]byte, error)) { t.Sync(server, payload, reply) },
		extendChain: func(done func(error)) { t.ExtendChain(server, done) },
		finish:      func(err error) { chosen.Finish(t.getMemberID(server), err) },
		demote:      func() { t.GetCaller().Demote(server) },
	}
}

func (t tier[K]) countServers() int { return len(t.GetCaller().RankReplicas()) }

func (t tier[K]) getMemberID(server K) schema.MemberID {
	if member := t.GetMember(server); member != nil {
		return member.ID
	}
	return 0
}
