package blocking

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

const (
	// The state file's name with relayFileSuffix is that of a file with one address on each line.
	relayFileSuffix = ".relays"
	// maxRememberedRelays is all that the first sync can try.
	maxRememberedRelays = names.MaxRelayAttempts
)

// A relaySet holds the relays that the configuration or else the log lists. They have their own Caller, so
// that dead ones cannot spend the budget of the fallback to the replicas.
type relaySet struct {
	client *Client
	// caller and byAddress belong to the resolver's loop.
	caller    *calling.Caller[*replica]
	byAddress map[string]*replica

	// remembered holds the most preferred addresses of the log. With them, a restarted host needs no replica for lookups.
	remembered atomic.Pointer[[]string]
	saveMutex  sync.Mutex
	// pendingSaves is separate from Client.background, since a write may hang. Only a task of that group adds to it.
	pendingSaves sync.WaitGroup
}

func newRelaySet(c *Client) *relaySet {
	s := &relaySet{client: c}
	s.remembered.Store(new(s.loadAddresses()))
	return s
}

// attachResolver runs on the loop, before the first sync of resolver.
func (s *relaySet) attachResolver(resolver *names.Resolver, hostKey schema.PublicKey) error {
	config := &s.client.config
	s.caller = newCaller(s.client.replicas.loop, nil, 0)
	if len(config.Relays) > 0 || schema.ValidateLabel("datacenter", config.Datacenter) != nil {
		var configured []schema.Endpoint
		for _, address := range config.Relays {
			configured = append(configured, schema.Endpoint{InstanceName: schema.InstanceName{Instance: address}, Address: address})
		}
		resolver.SetRelays(s.updateTier(names.RankRelays(configured, hostKey)))
		return nil
	}
	resolver.SetRelays(s.updateTier(*s.remembered.Load()))
	return resolver.DiscoverRelays(config.Datacenter, hostKey, func(addresses []string) names.Tier {
		s.rememberAddresses(addresses[:min(len(addresses), maxRememberedRelays)])
		return s.updateTier(addresses)
	})
}

// updateTier returns nil without addresses. The connection to a removed relay closes once it is idle.
func (s *relaySet) updateTier(addresses []string) names.Tier {
	byAddress := map[string]*replica{}
	var relays []calling.Replica[*replica]
	for index, address := range addresses {
		relay := s.byAddress[address]
		if relay == nil {
			relay = &replica{client: s.client, address: address, isRelay: true}
		}
		byAddress[address], relays = relay, append(relays, names.DescribeRankedRelay(relay, index))
	}
	s.byAddress = byAddress
	s.caller.SetReplicas(relays, names.MaxRelayAttempts-1)
	if len(relays) == 0 {
		return nil
	}
	return names.NewTier(&syncTransport{s.client.replicas.loop, func() *calling.Caller[*replica] { return s.caller }})
}

func (s *relaySet) rememberAddresses(addresses []string) {
	previous := s.remembered.Swap(&addresses)
	if s.client.config.StateFile != "" && !slices.Equal(addresses, *previous) {
		s.client.runInBackground(func() { s.pendingSaves.Go(s.saveAddresses) })
	}
}

// loadAddresses only reports an unusable file, and skips invalid lines, since the first sync replaces them.
func (s *relaySet) loadAddresses() (addresses []string) {
	for _, address := range s.client.config.readAddressFile(relayFileSuffix) {
		if _, err := schema.ParseServiceAddress(address); err == nil && !slices.Contains(addresses, address) && len(addresses) < maxRememberedRelays {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (s *relaySet) saveAddresses() {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.client.config.writeAddressFile(relayFileSuffix, *s.remembered.Load())
}

// CopyRelays gives a new client the relays that source has discovered, as a shared state file would.
func (c *Client) CopyRelays(source *Client) {
	c.relays.remembered.Store(source.relays.remembered.Load())
}
