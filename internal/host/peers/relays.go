package peers

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

const (
	relayFileSuffix = ".relays"
	// relayConnectionCount relays get each request at once, and keep their connections.
	relayConnectionCount = 2
	// maxRelays is the number of relays that a host may call, and stores.
	maxRelays = 8
	// maxWatchedDatacenters bounds the relay lists that a host's syncs carry.
	maxWatchedDatacenters = 4
	// A connected relay that the log no longer lists stays for up to unlistedTimeout. After a long outage every lease has
	// lapsed, and the whole fleet would otherwise turn to the replicas or to the first relay that registers.
	unlistedTimeout, unlistedCheckInterval = 2 * time.Minute, 5 * time.Second
)

// A Relay is the address of a relay. Name is its host's, and selects the hosts that prefer it. An empty Name
// stands for Address, and an empty Datacenter for that of the host.
type Relay struct{ Address, Datacenter, Name string }

// ParseRelay parses the result of Relay.String.
func ParseRelay(text string) (Relay, error) {
	address, labels, _ := strings.Cut(text, ",")
	datacenter, name, _ := strings.Cut(labels, ",")
	relay := Relay{address, datacenter, name}
	return relay, relay.Validate()
}

// String returns ADDRESS, or ADDRESS,DATACENTER,NAME.
func (r Relay) String() string {
	return strings.TrimRight(r.Address+","+r.Datacenter+","+r.Name, ",")
}

// Validate checks the syntax of each field.
func (r Relay) Validate() error {
	err := cmp.Or(schema.ValidateMemberAddress(r.Address), schema.ValidateLabel("datacenter", cmp.Or(r.Datacenter, "local")),
		schema.ValidateLabel("host name", cmp.Or(r.Name, "unnamed")))
	if err != nil {
		return fmt.Errorf("relay %w", err)
	}
	return nil
}

// Wire implements wire.Message.
func (r *Relay) Wire(c *wire.Codec) {
	c.String(&r.Address, schema.MaxAddressLength)
	c.String(&r.Datacenter, schema.MaxLabelLength)
	c.String(&r.Name, schema.MaxLabelLength)
}

// A relaySet holds the relays that the configuration or else the log lists. They have their own Caller, so
// that dead ones cannot spend the budget of the fallback to the replicas.
type relaySet struct {
	// caller and peers are built at the first use. peers has the order of ranked.
	caller *calling.Caller[*Peer]
	peers  []*Peer
	// ranked holds the relays to call, most preferred first, and saved those of the relay file.
	ranked, saved []Relay
	// listed holds the log's relays for each watched datacenter whose list has arrived.
	listed map[string][]Relay
	// watched holds those datacenters and the others that are watched.
	watched []string
	// unlistedCheck is the timer of the next check, while a relay stays that the log has not listed since unlistedSince. Otherwise it is nil.
	unlistedCheck *sched.Scope
	unlistedSince time.Duration
	// resolver is nil before AttachRelays, and writer without a Storage.
	resolver *names.Resolver
	writer   *statefile.Writer
}

// usesListedRelays reports whether the relays are those of the log, of which the relay file holds some.
func (s *Set) usesListedRelays() bool { return !s.config.IsRelay && len(s.config.Relays) == 0 }

// loadRelays skips invalid lines of the relay file, since the first sync replaces them.
func (s *Set) loadRelays() {
	r := &s.relays
	if s.config.Storage == nil || !s.usesListedRelays() {
		return
	}
	for _, line := range statefile.ReadAddresses(s.config.Storage, relayFileSuffix, s.env.Logger) {
		if relay, err := ParseRelay(line); err == nil && len(r.saved) < maxRelays {
			r.saved = append(r.saved, relay)
		}
	}
	r.writer = statefile.NewWriter(s.env, func() (write, finish func()) {
		var lines []string
		for _, relay := range s.ListRememberedRelays() {
			lines = append(lines, relay.String())
		}
		isChanged := !slices.Equal(r.ranked, r.saved)
		r.saved = r.ranked
		return func() {
			if isChanged {
				statefile.WriteAddresses(s.config.Storage, relayFileSuffix, lines, s.env.Logger)
			}
		}, nil
	})
}

// getRelays ranks the initial relays at its first call, when the host key is known.
func (s *Set) getRelays() *relaySet {
	r := &s.relays
	if r.listed != nil || s.config.IsRelay {
		return r
	}
	r.listed = map[string][]Relay{}
	var initial []Relay
	for _, address := range s.config.Relays {
		initial = append(initial, Relay{Address: address})
	}
	if initial == nil {
		initial = r.saved
	}
	if len(initial) == 0 {
		initial = s.config.KnownRelays
	}
	s.useRelays(initial)
	return r
}

// HasRelays reports whether the host knows a relay that it may call.
func (s *Set) HasRelays() bool { return len(s.getRelays().ranked) > 0 }

// ListRememberedRelays returns the relays that the host would call after a restart, unless its configuration has others.
func (s *Set) ListRememberedRelays() []Relay {
	if !s.usesListedRelays() {
		return nil
	}
	return s.getRelays().ranked
}

// RememberRelays replaces those relays with the preferred ones of relays, also in the relay file.
func (s *Set) RememberRelays(relays []Relay) {
	if !s.usesListedRelays() {
		return
	}
	r := s.getRelays()
	if s.useRelays(relays); r.writer != nil && !slices.Equal(r.ranked, r.saved) {
		r.writer.Start()
	}
}

// SaveRelays calls done once the relay file is written, however long that takes. If mayBeDeleted is set, it also writes an unchanged one.
func (s *Set) SaveRelays(mayBeDeleted bool, done func()) {
	r := s.getRelays()
	if r.writer == nil {
		done()
		return
	}
	if mayBeDeleted {
		r.saved = nil
	}
	r.writer.Write(done)
}

// rankRelays returns at most maxRelays: relayConnectionCount local ones, and then remote and local ones in turn, so that
// the loss of a datacenter's relays costs only the first attempts. Rendezvous hashing spreads the hosts evenly at each rank.
func (s *Set) rankRelays(relays []Relay) (ranked []Relay) {
	var hostKey schema.PublicKey
	if key := s.config.GetHostKey(); key != nil {
		hostKey = schema.PublicKeyOf(key)
	}
	endpoints, byAddress := make([]schema.Endpoint, len(relays)), map[string]Relay{}
	for index, relay := range relays {
		endpoints[index].Instance, endpoints[index].Address, byAddress[relay.Address] = cmp.Or(relay.Name, relay.Address), relay.Address, relay
	}
	var local, remote []Relay
	for _, address := range names.RankRelays(endpoints, hostKey) {
		if relay := byAddress[address]; relay.Datacenter == "" || relay.Datacenter == s.config.Datacenter {
			local = append(local, relay)
		} else {
			remote = append(remote, relay)
		}
	}
	for rank := 0; rank < maxRelays && len(local)+len(remote) > 0; rank++ {
		next := &local
		if len(local) == 0 || len(remote) > 0 && rank >= relayConnectionCount && rank%2 == 0 {
			next = &remote
		}
		ranked, *next = append(ranked, (*next)[0]), (*next)[1:]
	}
	return ranked
}

// useRelays makes the host call the preferred ones of relays. The connection to a removed relay closes once it is idle.
func (s *Set) useRelays(relays []Relay) {
	r, previous := &s.relays, s.relays.peers
	ranked := s.rankRelays(relays)
	if slices.Equal(ranked, r.ranked) {
		return
	}
	r.ranked, r.peers = ranked, nil
	var destinations []calling.Replica[*Peer]
	for rank, relay := range ranked {
		peer := s.NewRelay(relay.Address)
		if index := slices.IndexFunc(previous, func(p *Peer) bool { return p.address == relay.Address }); index >= 0 {
			peer = previous[index]
		}
		r.peers, destinations = append(r.peers, peer), append(destinations, calling.Replica[*Peer]{Key: peer, Rank: rank})
	}
	if r.caller == nil {
		r.caller = s.newCaller(relaySilenceTimeout)
	}
	if len(destinations) > 0 { // Otherwise the running calls keep their relays, until they reach the replicas.
		r.caller.SetReplicas(destinations, relayConnectionCount-1)
	}
	s.updateSyncTier()
}

func (s *Set) updateSyncTier() {
	switch r := &s.relays; {
	case r.resolver == nil:
	case len(r.ranked) == 0:
		r.resolver.SetRelays(nil)
	default:
		r.resolver.SetRelays(names.NewTier(syncTransport(func() *calling.Caller[*Peer] { return r.caller })))
	}
}

// ConnectToRelays dials the relays that get the host's next request, which then waits for no handshake.
func (s *Set) ConnectToRelays() {
	if !s.HasRelays() {
		return
	}
	for rank, relay := range s.relays.caller.RankReplicas() {
		if rank < relayConnectionCount {
			relay.Connect()
		}
	}
}

// isPreferredRelay reports whether p is one of the most preferred connected relays.
func (s *Set) isPreferredRelay(p *Peer) bool {
	isDisconnected := func(other *Peer) bool { return other.getConnectionState() != calling.Connected }
	connected := slices.DeleteFunc(slices.Clone(s.relays.peers), isDisconnected)
	if len(connected) > relayConnectionCount {
		connected = slices.DeleteFunc(s.relays.caller.RankReplicas(), isDisconnected)[:relayConnectionCount]
	}
	return slices.Contains(connected, p)
}

// AttachRelays makes resolver sync through the relays, and follow the log's lists of them. It must precede the first sync.
func (s *Set) AttachRelays(resolver *names.Resolver) error {
	s.getRelays().resolver = resolver
	resolver.ShareRelayHealth(&s.fallback.health)
	s.updateSyncTier()
	if !s.usesListedRelays() || schema.ValidateLabel("datacenter", s.config.Datacenter) != nil {
		return nil
	}
	return s.watchRelays(s.config.Datacenter)
}

func (s *Set) watchRelays(datacenter string) error {
	r := &s.relays
	err := r.resolver.WatchRelays(datacenter, func(endpoints []schema.Endpoint) {
		r.listed[datacenter] = ListRelays(datacenter, endpoints)
		for _, member := range s.config.Trust.GetChain().Latest().Members {
			hasRelays := s.HasRelays() || len(endpoints) > 0 // A fleet without relays needs only the local list.
			if hasRelays && !slices.Contains(r.watched, member.Datacenter) && len(r.watched) < maxWatchedDatacenters {
				_ = s.watchRelays(member.Datacenter) // The next change of a list repeats it.
			}
		}
		s.useListedRelays()
	})
	if err == nil {
		r.watched = append(r.watched, datacenter)
	}
	return err
}

// useListedRelays follows the log's lists. A known relay stays until the list of its own datacenter has arrived.
func (s *Set) useListedRelays() {
	r, now := &s.relays, s.env.Now()
	if r.unlistedCheck == nil {
		r.unlistedSince = now
	} else {
		r.unlistedCheck.Close()
	}
	var relays []Relay
	for _, datacenter := range r.watched {
		relays = append(relays, r.listed[datacenter]...)
	}
	hasUnlisted := false
	for index, relay := range r.ranked {
		datacenter := cmp.Or(relay.Datacenter, s.config.Datacenter)
		switch _, hasArrived := r.listed[datacenter]; {
		case slices.ContainsFunc(relays, func(listed Relay) bool { return listed.Address == relay.Address }):
		case !hasArrived && slices.Contains(r.watched, datacenter):
			relays = append(relays, relay)
		case r.peers[index].getConnectionState() == calling.Connected && now < r.unlistedSince+unlistedTimeout:
			relays, hasUnlisted = append(relays, relay), true
		}
	}
	if r.unlistedCheck = nil; hasUnlisted {
		r.unlistedCheck = s.env.Lifetime.NewChild()
		r.unlistedCheck.After(unlistedCheckInterval, s.useListedRelays)
	}
	s.RememberRelays(relays)
}

// ListRelays converts the endpoints of the relay service of datacenter.
func ListRelays(datacenter string, endpoints []schema.Endpoint) (relays []Relay) {
	for _, endpoint := range endpoints {
		relays = append(relays, Relay{Address: endpoint.Address, Datacenter: datacenter, Name: endpoint.Instance})
	}
	return relays
}
