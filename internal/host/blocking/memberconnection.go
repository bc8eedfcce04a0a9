package blocking

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// fallbackDelay is how long a member has to authenticate at its usual address before others are dialled.
const fallbackDelay = 250 * time.Millisecond

// findMember returns a replica at which member has authenticated on an open connection, or else the
// most preferred one that is known to be member.
func (s *replicaSet) findMember(member *schema.Member) *replica {
	ranked := s.rankReplicas()
	for _, r := range ranked {
		if r.isConnectedTo(member) {
			return r
		}
	}
	for _, r := range ranked {
		if known := r.getMember(); known != nil && known.ID == member.ID {
			return r
		}
	}
	// The member has left since the caller read the chain.
	return &replica{client: s.client, address: member.Address}
}

// connectToMember returns a connection on which member has authenticated, at any address that calls use.
// The error is that of its usual address. A replica at a configured address may extend the chain meanwhile.
func (s *replicaSet) connectToMember(ctx context.Context, member *schema.Member) (*connection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		connection *connection
		err        error
	}
	usual, others := s.findMember(member), s.rankReplicas()
	mayBeReused := slices.ContainsFunc(others, (*replica).hasUnloggedPeer) // A member that has moved leaves its logged address to another.
	others = slices.DeleteFunc(others, func(r *replica) bool {
		return r == usual || !mayBeReused && r.isLogged() && r.getConnectionState() == calling.Disconnected
	})
	results, usualConnection := make(chan result, len(others)+1), usual.connect()
	go func() { results <- result{usualConnection, usualConnection.awaitMember(ctx, member)} }()
	for _, r := range others {
		go func() {
			if !r.isLogged() || mayBeReused && r.getConnectionState() == calling.Disconnected {
				select {
				case <-time.After(fallbackDelay):
				case <-ctx.Done():
					results <- result{nil, ctx.Err()}
					return
				}
				r.connect()
			}
			other := r.getLastConnection()
			results <- result{other, other.awaitMember(ctx, member)}
		}()
	}
	var usualErr error
	for range cap(results) {
		received := <-results
		if received.err == nil {
			return received.connection, nil
		}
		if received.connection == usualConnection {
			usualErr = received.err
		}
	}
	return nil, usualErr
}

// checkLoggedAddress returns nil once member has authenticated at member.Address, which is all that other hosts may know.
func (s *replicaSet) checkLoggedAddress(ctx context.Context, member *schema.Member) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, r := range s.rankReplicas() {
		if r.address != member.Address {
			continue
		}
		if r.isConnectedTo(member) { // Ctx may have just ended.
			return nil
		}
		return r.connect().awaitMember(ctx, member)
	}
	return nil // The address has changed since the caller read the chain.
}

// isConnectedTo reports whether member has authenticated on an open connection.
func (r *replica) isConnectedTo(member *schema.Member) bool {
	return r.getConnectionState() == calling.Connected && r.getLastConnection().getCurrentMemberID() == member.ID
}

// isLogged reports whether the address is that of a member of the latest epoch.
func (r *replica) isLogged() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.member != nil
}

// hasUnloggedPeer reports whether a member has authenticated on the last connection, and the log gives it another address.
func (r *replica) hasUnloggedPeer() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection == nil {
		return false
	}
	peer := r.connection.getPeer()
	return peer != nil && (r.member == nil || r.member.ID != peer.ID)
}

// awaitMember returns nil once member has authenticated on the connection.
func (c *connection) awaitMember(ctx context.Context, member *schema.Member) error {
	select {
	case <-c.authenticated:
	case <-c.ctx.Done():
		return cmp.Or(c.getError(), ErrClosed)
	case <-ctx.Done():
		return calling.ErrNoResponse
	}
	if peer := c.getPeer(); peer.ID != member.ID {
		return fmt.Errorf("the replica at %s is %s, expected %s", c.replica.address, peer.Name, member.Name)
	}
	return nil
}

// CallMember makes one attempt to get a reply of type R from the named member of the client's latest epoch.
// Only the reply's sender is verified. The *ReplicaError of a refusal wraps a *schema.Refusal.
func CallMember[R protocol.Message](ctx context.Context, c *Client, memberName string, message protocol.Message) (reply R, err error) {
	if err := c.EnsureChain(ctx); err != nil {
		return reply, err
	}
	member := c.Chain().Latest().ByName(memberName)
	if member == nil {
		return reply, invalid.Errorf("epoch %d has no member named %q", c.Chain().Epoch(), memberName)
	}
	connection, err := c.replicas.connectToMember(ctx, member)
	if err == nil {
		reply, err = roundTrip[R](ctx, connection, message)
	}
	if err != nil {
		return reply, &ReplicaError{memberName, err}
	}
	return reply, nil
}
