// Package read fetches the epoch chain, heads, receipts and proofs, through the relays or from the replicas.
//
// Invariants: no result is returned before package verify has accepted it, except for status reports.
// A head dates a request only if it is recent, or if f+1 members cannot improve it.
package read

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// memberTimeout bounds the wait for one replica in a call to all of them.
	memberTimeout = 2 * time.Second
	// pollGracePeriod is how long a poll of all members waits for a quorum after the first reply.
	pollGracePeriod = 500 * time.Millisecond
	// relayedHeadInterval is the time for which a larger head from the relays must suffice. Otherwise the members are polled.
	relayedHeadInterval = 10 * time.Second
)

var errNoHead = &schema.Refusal{Code: schema.Unavailable, Reason: "no batch has committed yet"}

// A Reader runs a host's reads. Each retries until it succeeds, f+1 members reject it or its Scope is cancelled.
type Reader struct {
	env   *env.Env
	trust *trust.Store
	peers *peers.Set
	// validity is that of the requests that GetRecentHead dates.
	validity  time.Duration
	headCheck headCheck
	// relayedSize is that of the last head that GetLargerHead has obtained without a poll, at relayedAt.
	relayedSize int64
	relayedAt   time.Duration
}

// New returns a Reader for a host whose requests can commit during validity.
func New(e *env.Env, store *trust.Store, set *peers.Set, validity time.Duration) *Reader {
	return &Reader{env: e, trust: store, peers: set, validity: validity}
}

// EnsureChain fetches the epoch chain if the host has none.
func (r *Reader) EnsureChain(scope *sched.Scope, done func(error)) {
	r.fetchChainUnless(scope, r.trust.GetChain() != nil, nil, done)
}

// GetChain asks all members for their epoch chain and returns the longest. It needs no quorum.
func (r *Reader) GetChain(scope *sched.Scope, done func(*verify.Chain, error)) {
	pollAll := func() {
		r.pollMembers(scope, r.peers.ConnectToMember, func(hasReply bool) {
			// If no member has answered in time, retry until one does.
			r.fetchChainUnless(scope, hasReply, nil, env.ThenRun(done, func() { done(r.trust.GetChain(), nil) }))
		})
	}
	if r.trust.GetChain() != nil {
		pollAll()
	} else { // The poll dials every member anyway, so early hedges add no dial.
		r.fetchChain(scope, peers.Options{HedgesEarly: true}, nil, env.ThenRun(done, pollAll))
	}
}

// GetHead asks all members for their latest head and returns the largest. It needs no quorum.
func (r *Reader) GetHead(scope *sched.Scope, done func(*schema.Head, error)) {
	r.GetChain(scope, env.Then(done, func(*verify.Chain) { r.GetLargerHead(scope, 0, done) }))
}

// GetLargerHead returns a head of more than size entries. One peer could supply a head that is larger and still old.
// So unless size is 0 it polls all members, if the host has no relays or if their last head has not sufficed and the members admit the host.
func (r *Reader) GetLargerHead(scope *sched.Scope, size int64, done func(*schema.Head, error)) {
	checkSize := func() error {
		if head := r.trust.GetHead(); head == nil {
			return errNoHead
		} else if head.Size <= size {
			return schema.Refuse(schema.Unavailable, "latest head has size %d, expected more than %d", head.Size, size)
		}
		return nil
	}
	fetchIfSmall := func(bool) {
		r.fetchChainUnless(scope, checkSize() == nil, checkSize, env.ThenRun(done, func() { done(r.trust.GetHead(), nil) }))
	}
	fetchViaRelays := func() {
		r.fetchChain(scope, peers.Options{Route: peers.ViaRelays}, checkSize, env.ThenRun(done, func() {
			r.relayedSize, r.relayedAt = r.trust.GetHead().Size, r.env.Now()
			done(r.trust.GetHead(), nil)
		}))
	}
	switch isRepeated := r.relayedSize > 0 && size >= r.relayedSize && r.env.Now() < r.relayedAt+relayedHeadInterval; {
	case size == 0:
		fetchIfSmall(false)
	case !r.peers.HasRelays():
		r.pollMembers(scope, r.peers.ConnectToMember, fetchIfSmall)
	case isRepeated:
		r.peers.RequestAdmission(scope, func(isRefused bool) {
			if isRefused {
				fetchViaRelays()
			} else {
				r.pollMembers(scope, r.peers.ConnectToMemberAsFallback, fetchIfSmall)
			}
		})
	default:
		fetchViaRelays()
	}
}

// FetchHead extends the chain and the head from one replica, starting at the one with rank.
func (r *Reader) FetchHead(scope *sched.Scope, rank int, done func(error)) {
	r.fetchChain(scope, peers.Options{FirstRank: rank}, nil, done)
}

func (r *Reader) fetchChainUnless(scope *sched.Scope, isNeedless bool, check func() error, done func(error)) {
	if isNeedless {
		done(nil)
	} else {
		r.fetchChain(scope, peers.Options{Route: peers.ViaRelays}, check, done)
	}
}

// fetchChain extends the chain and the head from one peer after another, until check, if it is not nil, accepts the result.
func (r *Reader) fetchChain(scope *sched.Scope, options peers.Options, check func() error, done func(error)) {
	call := r.trust.NewChainCall()
	peers.CallWithAccept(r.peers, scope, options, call, func(reply *protocol.ChainReply, done func(bool, error)) {
		r.trust.ApplyChainReply(scope, call, reply, func(hasMore bool, err error) {
			if err == nil && !hasMore && check != nil {
				err = check()
			}
			done(hasMore, err)
		})
	}, func(hasMore bool, err error) {
		if hasMore {
			r.fetchChain(scope, options, check, done)
		} else {
			done(err)
		}
	})
}

// pollMembers polls the members, and polls again if that has revealed other members or addresses. It
// reports whether any member replied to the last poll.
func (r *Reader) pollMembers(scope *sched.Scope, connect connectFunc, done func(hasReply bool)) {
	// A poll ends when a quorum has replied, or pollGracePeriod after the first reply.
	polled, pollScope, replyCount := r.trust.GetChain().Latest(), scope.WithTimeout(memberTimeout), 0
	env.ForEach(polled.Members, func(member *schema.Member, done func()) {
		syncChainOf(pollScope, member, connect, func(err error) {
			if err == nil {
				if replyCount++; replyCount == polled.Quorum() {
					pollScope.Close()
				} else if replyCount == 1 {
					pollScope.After(pollGracePeriod, pollScope.Close)
				}
			}
			done()
		})
	}, func() {
		pollScope.Close()
		if slices.EqualFunc(polled.Members, r.trust.GetChain().Latest().Members, func(a, b schema.Member) bool { return a.ID == b.ID && a.Address == b.Address }) {
			done(replyCount > 0)
		} else {
			r.pollMembers(scope, connect, done)
		}
	})
}

// A connectFunc is peers.Set.ConnectToMember, or its form for a fallback.
type connectFunc func(scope *sched.Scope, member *schema.Member, done func(*peers.Connection, error))

func syncChainOf(scope *sched.Scope, member *schema.Member, connect connectFunc, done func(error)) {
	connect(scope, member, func(connection *peers.Connection, err error) {
		if err != nil {
			done(err)
		} else {
			connection.Session.SyncChain(scope, done)
		}
	})
}
