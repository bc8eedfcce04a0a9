package namestest

import (
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

// NewDiscoveringResolver returns a Resolver that uses the relays of datacenter, which it reaches by their addresses.
func (c *Cluster) NewDiscoveringResolver(datacenter string, hostKey schema.PublicKey, byAddress map[string]*Relay) (*names.Resolver, *Client) {
	resolver, client := c.NewResolver(names.ResolverConfig{})
	transport := newRelayTransport(client, nil)
	err := resolver.WatchRelays(datacenter, func(endpoints []schema.Endpoint) {
		var relays []calling.Replica[*Relay]
		for index, address := range names.RankRelays(endpoints, hostKey) {
			relays = append(relays, calling.Replica[*Relay]{Key: byAddress[address], Rank: index})
		}
		transport.caller.SetReplicas(relays, 1)
		if len(relays) == 0 {
			resolver.SetRelays(nil)
		} else {
			resolver.SetRelays(names.NewTier(transport))
		}
	})
	if err != nil {
		panic(err)
	}
	return resolver, client
}
