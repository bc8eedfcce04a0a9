package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// A replica that slept through a peer's rotation or move cannot authenticate or dial that peer, until it has
// the links of the epoch chain that it missed. So every chainFetchInterval it asks silent peers for the
// chain, and sends its own to those that it can reach.
const chainFetchInterval = time.Second

// fetchChains asks for the epoch chain wherever a missing link may be the reason for silence.
func (t *peerTable) fetchChains() {
	var addresses []string
	for _, silent := range t.list {
		if !t.isResponsive(silent) {
			addresses = append(addresses, silent.addresses...)
		}
	}
	if t.countVoters() < t.chain.Latest().Quorum() {
		addresses = slices.AppendSeq(append(addresses, t.keys.PeerAddresses...), maps.Values(t.config.PeerHints))
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		t.config.Network.FetchChain(address, t.chain.Epoch())
	}
}

// pushChains sends the epoch chain to each peer that accepts this replica's connection and is silent. Its
// epoch is unknown, so it gets one message's worth of links at a time, in a cycle.
func (t *peerTable) pushChains() {
	for _, other := range t.list {
		if t.isResponsive(other) || other.channel == protocol.ChannelDown {
			other.nextPushedEpoch = other.announced.Epoch
			continue
		}
		if other.nextPushedEpoch >= t.chain.Epoch() {
			other.nextPushedEpoch = 0
		}
		t.send(other.ID, &HeadUpdate{Links: t.buildHeadUpdate(other.nextPushedEpoch).Links})
		other.nextPushedEpoch += protocol.MaxLinksPerReply
	}
}

// storeAddresses keeps the members' addresses in the key directory, for a start without data. It waits for
// a quorum's word, since until then the chain may be older than the stored addresses.
func (t *peerTable) storeAddresses() {
	var addresses []string
	for _, member := range t.chain.Latest().Members {
		addresses = append(addresses, member.Address)
	}
	if t.isMember && t.startup.isComplete() && !slices.Equal(addresses, t.keys.PeerAddresses) {
		t.succeeded(t.keys.SetPeerAddresses(addresses))
	}
}
