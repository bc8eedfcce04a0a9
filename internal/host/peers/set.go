// Package peers connects a host to replicas and relays, and is the only code that chooses which of them gets a call.
//
// Invariants: a replica gets no call but those of package trust until its key is in the latest epoch. Fewer than f+1
// members cannot end a call, except with a reply that its caller has verified. Sockets are behind Network.
package peers

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Network opens a host's connections, and carries its datagrams.
type Network interface {
	// Dial returns at once. The methods of handler run on the loop, and none runs before Dial has returned.
	// A loaded peer may decline a hedge that is not nil, with transport.ErrHandshakeRefused.
	Dial(address string, hostKey ed25519.PrivateKey, handler Handler) Socket
	// SendDatagram sends payload to address, and passes the first answer to receive, unless scope is cancelled before.
	SendDatagram(scope *sched.Scope, address string, payload []byte, receive func(answer []byte))
}

// A Socket is one connection. Its methods do not block.
type Socket interface {
	// Send queues an encoded protocol.Frame. All methods but Close must follow Handler.HandleOpen.
	Send(payload []byte) error
	// CountRetransmissions returns how often in a row TCP has retransmitted without an acknowledgement.
	CountRetransmissions() int
	// MeasureSilence returns the time since the last byte has arrived.
	MeasureSilence() time.Duration
	// Close ends the dial or the connection.
	Close()
}

// A Handler receives the events of a Socket. It ignores those that follow Socket.Close.
type Handler interface {
	// GetTicket returns the argument of transport.Dialer.DialAsFallback, or nil for another dial. Network.Dial may call it.
	GetTicket() *protocol.DialRequest
	// HandleOpen reports the end of the handshake, in which the peer has proved to hold peerKey.
	HandleOpen(peerKey schema.PublicKey)
	HandleFrame(*protocol.Frame)
	// HandleClose reports the failure of the dial or of the connection.
	HandleClose(error)
}

// Config configures a Set.
type Config struct {
	Network Network
	Trust   *trust.Store
	// GetHostKey returns the key that authenticates new connections, or nil.
	GetHostKey func() ed25519.PrivateKey
	// Replicas holds addresses for the first contact. Relays, if any, replace those that the log lists for Datacenter.
	Replicas, Relays []string
	// KnownRelays serve until the relay file or the log lists others.
	KnownRelays []Relay
	Datacenter  string
	// IsRelay makes every call Direct.
	IsRelay bool
	// ForwardsRequests makes the host prefer the same f+1 replicas as the other relays of Datacenter.
	ForwardsRequests bool
	// Storage, unless nil, keeps the addresses of the relays between runs.
	Storage statefile.Storage
}

// A Set holds a Peer for each address of the latest epoch and of the configuration, and runs the calling policy for them.
type Set struct {
	env    *env.Env
	config Config
	// caller and replicas are built at the first use, and follow the chain from then on.
	caller   *calling.Caller[*Peer]
	replicas []*Peer
	// editRank, unless nil, changes the preference for a member.
	editRank func(*calling.Replica[*Peer], *schema.Member)
	relays   relaySet
	probe    quorumProbe
	fallback fallbackState
	counters struct{ dials, submits, hedges, probes, relayDials atomic.Int64 }
}

// New returns a Set without connections. It reads the relay file, so a Set with a Storage must precede the start of the loop.
func New(e *env.Env, config Config) *Set {
	s := &Set{env: e, config: config}
	s.loadRelays()
	config.Trust.ChainChanges.Subscribe(func(*verify.Chain) {
		if s.caller != nil {
			s.updateReplicas()
		}
	})
	return s
}

// NewSibling returns a Set with its own connections to the same replicas. A replica keeps the names of one resolver
// for each connection.
func (s *Set) NewSibling() *Set {
	config := s.config
	config.Storage, config.ForwardsRequests = nil, false
	return New(s.env, config)
}

// Stats is client.Stats, which documents it.
type Stats struct {
	Dials         int64 `json:"dials"`
	DeclinedDials int64 `json:"declined_dials"`
	Submits       int64 `json:"submits"`
	Hedges        int64 `json:"hedges"`
	Probes        int64 `json:"probes"`
	RelayDials    int64 `json:"relay_dials"`
}

// GetStats may be called from any goroutine.
func (s *Set) GetStats() Stats {
	relayDials := s.counters.relayDials.Load() // It is read first, so that it never exceeds Dials.
	return Stats{s.counters.dials.Load(), 0, s.counters.submits.Load(), s.counters.hedges.Load(), s.counters.probes.Load(), relayDials}
}

// SetPreference lets edit change the site and the distance that the calling policy has for each member.
func (s *Set) SetPreference(edit func(*calling.Replica[*Peer], *schema.Member)) {
	s.editRank = edit
	if s.caller != nil {
		s.updateReplicas()
	}
}

// RankReplicas returns the replicas, most preferred first.
func (s *Set) RankReplicas() []*Peer { return s.getCaller().RankReplicas() }

func (s *Set) newCaller(silenceTimeout time.Duration) *calling.Caller[*Peer] {
	return calling.New(calling.Config[*Peer]{
		Scheduler: s.env.Scheduler, Random: s.env.Random, GetConnectionState: (*Peer).getConnectionState,
		SilenceTimeout: silenceTimeout, DropsSubstitute: silenceTimeout > 0 || s.config.ForwardsRequests,
		Disconnect: func(p *Peer) {
			if !p.isRelay { // The dial may be that of a dead relay, so the surplus connection stays until it is idle.
				p.connection.closeIfIdle(0)
			}
		},
	}, nil, 0)
}

func (s *Set) getCaller() *calling.Caller[*Peer] {
	if s.caller == nil {
		s.caller = s.newCaller(0)
		s.updateReplicas()
	}
	return s.caller
}

// updateReplicas follows the latest chain. A replica that stays keeps its connection.
func (s *Set) updateReplicas() {
	previous, maxFaulty := s.replicas, quorum.MaxFaulty(len(s.config.Replicas))
	s.replicas = nil
	var destinations []calling.Replica[*Peer]
	addReplica := func(address string, member *schema.Member) {
		hasAddress := func(p *Peer) bool { return p.address == address }
		if slices.ContainsFunc(s.replicas, hasAddress) {
			return
		}
		p := &Peer{set: s, address: address}
		if i := slices.IndexFunc(previous, hasAddress); i >= 0 {
			p = previous[i]
		}
		p.loggedMember = member
		destination := calling.DescribeReplica(p, member, s.config.Datacenter)
		if member != nil && s.config.ForwardsRequests {
			destination.Site, destination.Rank = "", rankForSite(s.config.Trust.GetChain().Latest(), member, s.config.Datacenter)
		}
		if member != nil && s.editRank != nil {
			s.editRank(&destination, member)
		}
		s.replicas, destinations = append(s.replicas, p), append(destinations, destination)
	}
	if chain := s.config.Trust.GetChain(); chain != nil {
		maxFaulty = chain.Latest().MaxFaulty()
		for i := range chain.Latest().Members {
			addReplica(chain.Latest().Members[i].Address, &chain.Latest().Members[i])
		}
	}
	for _, address := range s.config.Replicas {
		addReplica(address, nil)
	}
	s.caller.SetReplicas(destinations, maxFaulty)
}

// rankForSite returns 0 for the member that follows the last one of datacenter, and otherwise 1. The two relays of a request so
// choose the same remote replica. Each replica that holds a copy obtains a threshold signature of its own.
func rankForSite(membership *schema.Membership, member *schema.Member, datacenter string) int {
	for index, local := range slices.Backward(membership.Members) {
		if local.Datacenter == datacenter {
			if next := &membership.Members[(index+1)%len(membership.Members)]; next.ID == member.ID && next.Datacenter != datacenter {
				return 0
			}
			break
		}
	}
	return 1
}
