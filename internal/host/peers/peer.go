package peers

import (
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

// minIdleDuration exceeds the round trip of a slow link, and its time for one packet.
const minIdleDuration = time.Second

var errDialBudget = errors.New("budget for dials is spent")

// A Peer is one address, with the host's connection to it.
type Peer struct {
	set     *Set
	address string
	// isRelay is set for a relay's address, which is not authenticated.
	isRelay bool
	// loggedMember is the latest epoch's member with this address, or nil.
	loggedMember *schema.Member
	// connection is the latest, which may have failed, or nil.
	connection *Connection
	// grant is nil until a host with relays turns to this replica.
	grant *grantState
}

// NewRelay returns a Peer for a relay that the Set does not choose by itself.
func (s *Set) NewRelay(address string) *Peer { return &Peer{set: s, address: address, isRelay: true} }

// GetAddress returns the peer's host:port.
func (p *Peer) GetAddress() string { return p.address }

// getMember returns the member that has this address or has authenticated at it, or nil.
func (p *Peer) getMember() *schema.Member {
	if p.loggedMember == nil && p.connection != nil {
		return p.connection.member
	}
	return p.loggedMember
}

func (p *Peer) getName() string {
	if member := p.getMember(); member != nil {
		return member.Name
	}
	return p.address
}

func (p *Peer) getConnectionState() calling.ConnectionState {
	switch {
	case p.connection == nil || !p.connection.isUsable():
		return calling.Disconnected
	case p.connection.state != established:
		return calling.Connecting
	default:
		return calling.Connected
	}
}

// isLinkIdle reports whether the latest connection, which must exist, lacks its TLS handshake or has received nothing for minIdleDuration.
func (p *Peer) isLinkIdle() bool {
	return p.connection.state == dialing || p.connection.socket.MeasureSilence() >= minIdleDuration
}

// Connect returns a connection without waiting for it. It spends no budget, so a caller that retries must.
func (p *Peer) Connect() *Connection {
	if p.connection == nil || !p.connection.isUsable() {
		p.connection = openConnection(p, nil)
	}
	return p.connection
}

// connectWithinBudget dials only if the budget allows it. Otherwise it returns the failure of the last
// connection, or errDialBudget.
func (p *Peer) connectWithinBudget() (*Connection, error) {
	if p.getConnectionState() != calling.Disconnected || p.set.getCaller().SpendDial() {
		return p.Connect(), nil
	}
	if p.hasFailedConnection() {
		return nil, p.connection.scope.Err()
	}
	return nil, errDialBudget
}

// hasFailedConnection reports whether the latest connection has ended other than by being idle.
func (p *Peer) hasFailedConnection() bool {
	return p.connection != nil && p.connection.scope.Err() != nil && !errors.Is(p.connection.scope.Err(), errConnectionIdle)
}

// isConnectedTo reports whether member has authenticated on an open connection.
func (p *Peer) isConnectedTo(member *schema.Member) bool {
	return p.getConnectionState() == calling.Connected && p.connection.getCurrentMemberID() == member.ID
}

// hasUnloggedMember reports whether a member has authenticated on the last connection, and the log gives it another address.
func (p *Peer) hasUnloggedMember() bool {
	return p.connection != nil && p.connection.member != nil && (p.loggedMember == nil || p.loggedMember.ID != p.connection.member.ID)
}
