package trust

import (
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// callTimeout bounds a Session's download of the chain, and each of its other calls.
const callTimeout = 10 * time.Second

// droppedBranchCodes are those with which a peer refuses a head or a host key that a recovery has dropped.
var droppedBranchCodes = []schema.RefusalCode{schema.Unavailable, schema.Unauthorized, schema.Conflict}

// ErrNotMember reports a peer that has not supplied an epoch with its key.
var ErrNotMember = errors.New("replica's key is not that of a current member")

// A Peer is one connection to a replica or a relay. Nothing that it says is trusted.
type Peer interface {
	// Call passes each reply through Session.PrepareReply. The error of a refusal is its *schema.Refusal.
	Call(scope *sched.Scope, message protocol.Message, done func(protocol.Message, error))
	IsRelay() bool
	GetName() string
}

// CallPeer is Peer.Call for a reply of type R.
func CallPeer[R protocol.Message](scope *sched.Scope, peer Peer, message protocol.Message, done func(R, error)) {
	peer.Call(scope, message, env.Then(done, func(reply protocol.Message) { done(CastReply[R](reply)) }))
}

// CastReply fails unless message is of type R.
func CastReply[R protocol.Message](message protocol.Message) (R, error) {
	reply, isExpected := message.(R)
	if !isExpected {
		return reply, fmt.Errorf("reply is a %T, expected a %T", message, reply)
	}
	return reply, nil
}

// NeedsAuthentication is false for the call by which a replica proves its key. Its reply verifies itself.
func NeedsAuthentication(message protocol.Message) bool {
	_, isChainCall := message.(*protocol.GetChain)
	return !isChainCall
}

// A Session extends the Store from one Peer.
type Session struct {
	store *Store
	// scope ends with the connection.
	scope *sched.Scope
	peer  Peer
	// epochWaiters holds the replies that need an epoch, which have waitingByteCount bytes.
	epochWaiters     []*epochWaiter
	waitingByteCount int
	// One download of the chain for them is running while isSyncingForWaiters is set.
	isSyncingForWaiters bool
	// mayBeAhead is set by a refusal that may be due to a recovery which the Store lacks, until the next Poll.
	mayBeAhead bool
}

// NewSession returns the Session of a connection that lasts for scope.
func (s *Store) NewSession(scope *sched.Scope, peer Peer) *Session {
	return &Session{store: s, scope: scope, peer: peer}
}

// SyncChain extends the chain and the head with the peer's.
func (s *Session) SyncChain(scope *sched.Scope, done func(error)) {
	scope = scope.WithTimeout(callTimeout)
	var fetchPage func(hasMore bool, err error)
	fetchPage = func(hasMore bool, err error) {
		if err != nil || !hasMore {
			scope.Close()
			done(err)
			return
		}
		call := s.store.NewChainCall()
		CallPeer(scope, s.peer, call, env.Then(fetchPage, func(reply *protocol.ChainReply) { s.store.ApplyChainReply(scope, call, reply, fetchPage) }))
	}
	fetchPage(true, nil)
}

// Poll is called every few seconds on an established connection. A call that names a dropped head is refused, and a
// refusal shows no generation, so Poll then asks for the chain.
func (s *Session) Poll() {
	if s.mayBeAhead {
		s.mayBeAhead = false
		s.SyncChain(s.scope, func(error) {}) // The next refusal repeats it.
	}
}
