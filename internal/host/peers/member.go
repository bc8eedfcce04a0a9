package peers

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// fallbackDelay is how long a member has to authenticate at its usual address before others are dialled.
const fallbackDelay = 250 * time.Millisecond

// CallMember makes one attempt to get a reply of type R from member. Only the reply's sender is verified.
func CallMember[R protocol.Message](s *Set, scope *sched.Scope, member *schema.Member, message protocol.Message, done func(R, error)) {
	s.ConnectToMember(scope, member, env.Then(done, func(c *Connection) { trust.CallPeer(scope, c, message, done) }))
}

// CallMemberAsFallback is CallMember for a heartbeat that other paths have not delivered. A host with relays dials a member that
// grants that or is silent: the member answers a dial request at once, however late its loop answers heartbeats.
func CallMemberAsFallback[R protocol.Message](s *Set, scope *sched.Scope, member *schema.Member, message protocol.Message, done func(R, error)) {
	const purpose = protocol.DialForExpiry
	p := s.findMember(member)
	if !s.HasRelays() {
		CallMember(s, scope, member, message, done)
		return
	}
	var unasked []*Peer
	if p.needsRequest(purpose) {
		unasked = []*Peer{p}
	}
	wait := scope.NewChild()
	wait.OnCancel(func() {
		if scope.Err() != nil || !p.hasGrant(purpose) && (p.isRefusing(purpose) || s.isRefused(purpose)) {
			done(*new(R), errDialDeclined)
			return
		}
		connect := func(p *Peer) *Connection { return p.connectAsFallback(purpose) }
		s.connectToMember(scope, member, connect, env.Then(done, func(c *Connection) { trust.CallPeer(scope, c, message, done) }))
	})
	wait.After(0, func() { s.requestGrants(wait, unasked, purpose, wait.Close) })
}

// findMember returns a peer at which member has authenticated on an open connection, or else the
// most preferred one that is known to be member.
func (s *Set) findMember(member *schema.Member) *Peer {
	ranked := s.RankReplicas()
	for _, p := range ranked {
		if p.isConnectedTo(member) {
			return p
		}
	}
	for _, p := range ranked {
		if known := p.getMember(); known != nil && known.ID == member.ID {
			return p
		}
	}
	// The member has left since the caller read the chain.
	return &Peer{set: s, address: member.Address}
}

// ConnectToMember returns a connection on which member has authenticated, at any address that calls use.
// The error is that of its usual address. A replica at a configured address may extend the chain meanwhile.
func (s *Set) ConnectToMember(scope *sched.Scope, member *schema.Member, done func(*Connection, error)) {
	s.connectToMember(scope, member, (*Peer).Connect, done)
}

// ConnectToMemberAsFallback is ConnectToMember for a host whose relays have not sufficed. It fails unless member admits the host.
func (s *Set) ConnectToMemberAsFallback(scope *sched.Scope, member *schema.Member, done func(*Connection, error)) {
	purpose := s.getCallPurpose()
	wait, grantErr := scope.NewChild(), calling.ErrNoResponse
	wait.OnCancel(func() {
		if grantErr != nil {
			done(nil, grantErr)
			return
		}
		s.connectToMember(scope, member, func(p *Peer) *Connection { return p.connectAsFallback(purpose) }, done)
	})
	s.findMember(member).obtainGrant(wait, purpose, func(err error) {
		grantErr = err
		wait.Close()
	})
}

func (s *Set) connectToMember(scope *sched.Scope, member *schema.Member, connect func(*Peer) *Connection, done func(*Connection, error)) {
	usual, others := s.findMember(member), s.RankReplicas()
	if usual.isConnectedTo(member) {
		done(usual.connection, nil)
		return
	}
	isDisconnected := func(p *Peer) bool { return p.getConnectionState() == calling.Disconnected }
	mayBeReused := slices.ContainsFunc(others, (*Peer).hasUnloggedMember) // A member that has moved leaves its logged address to another.
	others = slices.DeleteFunc(others, func(p *Peer) bool { return p == usual || !mayBeReused && p.loggedMember != nil && isDisconnected(p) })

	scope = scope.NewChild()
	var found *Connection
	var usualErr error
	env.ForEach(append([]*Peer{usual}, others...), func(candidate **Peer, done func()) {
		p := *candidate
		awaitMember := func(c *Connection) {
			c.awaitMember(scope, member, func(err error) {
				if err == nil && found == nil {
					found = c
					scope.Close()
				} else if p == usual {
					usualErr = err
				}
				done()
			})
		}
		if p == usual || p.loggedMember != nil && !isDisconnected(p) {
			awaitMember(connect(p))
			return
		}
		scope.Sleep(fallbackDelay, func() {
			if scope.Err() != nil {
				done()
			} else {
				awaitMember(connect(p))
			}
		})
	}, func() {
		if scope.Close(); found != nil {
			usualErr = nil
		}
		done(found, usualErr)
	})
}

// ReconnectToMember is ConnectToMember for a retry. It tries only the usual address, and dials only if the budget allows it.
func (s *Set) ReconnectToMember(scope *sched.Scope, member *schema.Member, done func(*Connection, error)) {
	c, err := s.findMember(member).connectWithinBudget()
	if err != nil {
		done(nil, err)
		return
	}
	c.awaitMember(scope, member, env.ThenRun(done, func() { done(c, nil) }))
}

// CheckLoggedAddress succeeds once member has authenticated at member.Address, which is all that other hosts may know.
func (s *Set) CheckLoggedAddress(scope *sched.Scope, member *schema.Member, done func(error)) {
	for _, p := range s.RankReplicas() {
		if p.address == member.Address {
			p.Connect().awaitMember(scope, member, done)
			return
		}
	}
	done(nil) // The address has changed since the caller read the chain.
}

// awaitMember succeeds once member has authenticated on the connection.
func (c *Connection) awaitMember(scope *sched.Scope, member *schema.Member, done func(error)) {
	checkMember := func(err error) {
		if err == nil && c.member.ID != member.ID {
			err = fmt.Errorf("the replica at %s is %s, expected %s", c.peer.address, c.member.Name, member.Name)
		}
		done(err)
	}
	if c.state == established || c.scope.Err() != nil {
		checkMember(c.scope.Err())
	} else {
		env.AwaitEvent(scope, &c.settled, checkMember, func() { done(calling.ErrNoResponse) })
	}
}
