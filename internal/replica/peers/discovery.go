package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A replica that slept through a peer's rotation or move cannot authenticate or dial that peer, until it has
// the links of the epoch chain that it missed. So every chainFetchInterval it asks silent peers for the
// chain, and sends them its own: over the peer channel if that is up, and as an unauthenticated offer.
const chainFetchInterval = time.Second

// fetchChains asks for the epoch chain wherever a missing link may be the reason for silence.
func (t *Table) fetchChains() {
	var addresses []string
	for _, other := range t.list {
		if !t.IsResponsive(other) || other.Channel == protocol.ChannelDown { // its last announcement may follow the disconnection
			addresses = append(addresses, other.addresses...)
		}
	}
	if t.CountVoters() < t.GetChain().Latest().Quorum() {
		addresses = slices.AppendSeq(append(addresses, t.Keys.PeerAddresses...), maps.Values(t.PeerHints))
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		t.Network.FetchChain(address, t.GetChain())
	}
}

// RequestChainFetch makes the next fetch of the epoch chain due at once.
func (t *Table) RequestChainFetch() { t.nextChainFetch = 0 }

// pushChains sends the epoch chain to each peer that accepts this replica's connection and is silent. Its
// epoch is unknown, so it gets one message's worth of links at a time, in a cycle.
func (t *Table) pushChains() {
	for _, other := range t.list {
		if t.IsResponsive(other) || other.Channel == protocol.ChannelDown {
			other.nextPushedEpoch = other.Announced.SyncEpoch
			continue
		}
		if other.nextPushedEpoch >= t.GetChain().Epoch() {
			other.nextPushedEpoch = 0
		}
		t.Send(other.ID, &peermsg.HeadUpdate{Links: peermsg.ListLinks(t.GetChain(), other.nextPushedEpoch)})
		other.nextPushedEpoch += peermsg.MaxLinksPerUpdate
	}
}

// StoreAddresses keeps the members' addresses in the key directory, for a start without data. It waits for
// a quorum's word, since until then the chain may be older than the stored addresses.
func (t *Table) StoreAddresses() {
	var addresses []string
	for _, member := range t.GetChain().Latest().Members {
		addresses = append(addresses, member.Address)
	}
	mayBeRestored := t.Keys.Learner != nil && len(t.storedAddresses) > 0 // a quorum may then share the older chain
	if t.isMember && t.IsStarted() && !mayBeRestored && !slices.Equal(addresses, t.Keys.PeerAddresses) {
		t.StopOnError(t.Keys.SetPeerAddresses(addresses))
	}
}

// findStoredAddress returns the address that the key directory had for a member while this replica was starting as a
// learner, if its chain had another one: a restored log, its own or a peer's, may precede the member's move. Otherwise it returns "".
func (t *Table) findStoredAddress(id schema.MemberID) string {
	if t.storedAddresses == nil {
		t.storedAddresses = map[schema.MemberID]string{}
	} else if t.Keys.Learner == nil || t.IsStarted() {
		return t.storedAddresses[id]
	}
	members := t.GetChain().Latest().Members
	if t.Keys.Learner != nil && t.GetChain().Epoch() > 0 && len(members) == len(t.Keys.PeerAddresses) {
		for i, address := range t.Keys.PeerAddresses {
			if members[i].Address != address {
				t.storedAddresses[members[i].ID] = address
			}
		}
	}
	return t.storedAddresses[id]
}
