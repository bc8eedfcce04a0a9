package peers

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

const (
	relayFileSuffix = ".relays"
	// maxRememberedRelays is all that the first sync can try.
	maxRememberedRelays = names.MaxRelayAttempts
)

// A relaySet holds the relays that the configuration or else the log lists. They have their own Caller, so
// that dead ones cannot spend the budget of the fallback to the replicas.
type relaySet struct {
	caller    *calling.Caller[*Peer]
	byAddress map[string]*Peer
	// remembered holds the most preferred addresses of the log. With them, a restarted host needs no replica for lookups.
	remembered, saved []string
	// writer is nil without a Storage.
	writer *statefile.Writer
}

// loadRelays skips invalid lines, since the first sync replaces them.
func (s *Set) loadRelays() {
	if s.config.Storage == nil {
		return
	}
	r := &s.relays
	for _, address := range statefile.ReadAddresses(s.config.Storage, relayFileSuffix, s.env.Logger) {
		if _, err := schema.ParseServiceAddress(address); err == nil && !slices.Contains(r.remembered, address) && len(r.remembered) < maxRememberedRelays {
			r.remembered = append(r.remembered, address)
		}
	}
	r.saved = r.remembered
	r.writer = statefile.NewWriter(s.env, func() (write, finish func()) {
		addresses, isChanged := r.remembered, !slices.Equal(r.remembered, r.saved)
		r.saved = addresses
		return func() {
			if isChanged {
				statefile.WriteAddresses(s.config.Storage, relayFileSuffix, addresses, s.env.Logger)
			}
		}, nil
	})
}

// ListRememberedRelays returns the addresses that the first sync after a restart would try.
func (s *Set) ListRememberedRelays() []string { return s.relays.remembered }

// RememberRelays replaces those addresses, also in the relay file.
func (s *Set) RememberRelays(addresses []string) {
	r := &s.relays
	r.remembered = addresses[:min(len(addresses), maxRememberedRelays)]
	if r.writer != nil && !slices.Equal(r.remembered, r.saved) {
		r.writer.Start()
	}
}

// SaveRelays calls done once the relay file is written, however long that takes. If mayBeDeleted is set, it also writes an unchanged one.
func (s *Set) SaveRelays(mayBeDeleted bool, done func()) {
	if s.relays.writer == nil {
		done()
		return
	}
	if mayBeDeleted {
		s.relays.saved = nil
	}
	s.relays.writer.Write(done)
}

// AttachRelays makes resolver sync through the relays. It must precede the first sync.
func (s *Set) AttachRelays(resolver *names.Resolver) error {
	hostKey := schema.PublicKeyOf(s.config.GetHostKey())
	s.relays.caller = s.newCaller()
	if len(s.config.Relays) > 0 || schema.ValidateLabel("datacenter", s.config.Datacenter) != nil {
		var configured []schema.Endpoint
		for _, address := range s.config.Relays {
			configured = append(configured, schema.Endpoint{InstanceName: schema.InstanceName{Instance: address}, Address: address})
		}
		resolver.SetRelays(s.updateRelayTier(names.RankRelays(configured, hostKey)))
		return nil
	}
	resolver.SetRelays(s.updateRelayTier(s.relays.remembered))
	return resolver.DiscoverRelays(s.config.Datacenter, hostKey, func(addresses []string) names.Tier {
		s.RememberRelays(addresses)
		return s.updateRelayTier(addresses)
	})
}

// updateRelayTier returns nil without addresses. The connection to a removed relay closes once it is idle.
func (s *Set) updateRelayTier(addresses []string) names.Tier {
	byAddress := map[string]*Peer{}
	var relays []calling.Replica[*Peer]
	for index, address := range addresses {
		relay := cmp.Or(s.relays.byAddress[address], s.NewRelay(address))
		byAddress[address], relays = relay, append(relays, names.DescribeRankedRelay(relay, index))
	}
	s.relays.byAddress = byAddress
	s.relays.caller.SetReplicas(relays, names.MaxRelayAttempts-1)
	if len(relays) == 0 {
		return nil
	}
	return names.NewTier(syncTransport(func() *calling.Caller[*Peer] { return s.relays.caller }))
}
