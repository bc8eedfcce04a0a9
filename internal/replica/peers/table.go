package peers

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// SilenceTimeout is how long a peer may be silent and still count toward a quorum.
	SilenceTimeout = 3 * time.Second
	// A peer that sends more than maxFaultsPerPoll invalid messages in one poll interval is ignored
	// for MuteDuration. No correct peer sends that many, even of a type that this version lacks.
	maxFaultsPerPoll = 100
	// MuteDuration is how long the input of a faulty peer is ignored.
	MuteDuration = 2 * time.Second
	// For MuteDuration after an invalid message, its sender is read at suspectReadRate bytes a second, so
	// that flow control keeps it off the link. That is more than a correct peer sends at a light load.
	suspectReadRate = 1 << 20
	// faultLogInterval keeps a lying peer from filling the operator's log.
	faultLogInterval = 10 * time.Second
)

// Config holds the inputs of a Table.
type Config struct {
	env.Env
	Keys      *keystore.Store
	Executor  interface{ GetView() *state.View }
	Committer interface {
		GetSize() int64
		GetView() *state.View
	}
	// MayVote reports whether the replica may sign votes and cosignatures.
	MayVote func() bool
	// IsStarted reports whether the replica has heard from a quorum and caught up.
	IsStarted func() bool
	// HasSlotsInFlight reports whether proposals await execution, so that votes or cosignatures are due.
	HasSlotsInFlight func() bool
	Network          interface {
		Send(to schema.MemberID, lane transport.Lane, payload []byte)
		Update(directory transport.Directory)
		FetchChain(address string, chain *verify.Chain)
	}
	// PeerHints maps member names to untrusted addresses.
	PeerHints map[string]string
	// GetCredentials returns the transport certificate and its key, or nil.
	GetCredentials func() ([]byte, ed25519.PrivateKey)
	// OnUpdate is called when the table has been derived anew, before the Network is told.
	OnUpdate func()
}

// The Table tracks the other replicas: the members of the chain's latest epoch, and those of
// a pending membership.
type Table struct {
	Config
	// self is zero while neither the members nor the pending members include this replica's key.
	self     schema.MemberID
	isMember bool
	list     []*Peer

	nextChainFetch   time.Duration
	faultCount       uint64
	isFlushScheduled bool
	// storedAddresses is nil until the first findStoredAddress.
	storedAddresses map[schema.MemberID]string
}

// Init must precede all other calls.
func (t *Table) Init(config Config) { t.Config = config }

// GetSelf returns this replica's member ID, or zero if it is neither a member nor a pending one.
func (t *Table) GetSelf() schema.MemberID { return t.self }

// IsMember reports whether the latest epoch includes this replica's signing key.
func (t *Table) IsMember() bool { return t.isMember }

// List returns the members and then the pending members. The caller must not modify the result.
func (t *Table) List() []*Peer { return t.list }

// CountFaults returns the number of invalid messages and shares from peers.
func (t *Table) CountFaults() uint64 { return t.faultCount }

// A Peer is another replica. Only this package writes its fields.
type Peer struct {
	schema.Member
	addresses []string
	Channel   protocol.Channel
	Announced peermsg.Announce
	// clockOffset is how far its wall clock was ahead of this replica's when Announced arrived.
	clockOffset time.Duration
	// The peer is responsive until silentAt.
	silentAt, nextFaultLog   time.Duration
	faultCount               int
	mutedUntil, suspectUntil time.Duration
	fragments                peermsg.Reassembly
	deferred                 deferredQueue
	// gracePeriodCount counts its changes of signing key within the last rotationGracePeriod.
	gracePeriodCount int
	// nextPushedEpoch is that of the first link that pushChains sends next.
	nextPushedEpoch uint64
}

// SetChannel records a change of the connection. A disconnected peer is unresponsive at once.
func (p *Peer) SetChannel(channel protocol.Channel) {
	p.Channel = channel
	if channel == protocol.ChannelDown {
		p.silentAt = 0
	}
}

// AddFragment returns the reply that fragment completes, or nil.
func (p *Peer) AddFragment(fragment *peermsg.Fragment) (peermsg.Message, error) {
	return p.fragments.AddFragment(fragment)
}

// Update derives the peers from the chain and the state, and tells the network.
func (t *Table) Update() {
	members, view := t.GetChain().Latest().Members, t.Executor.GetView()
	ownKey := schema.PublicKeyOf(t.Keys.Signing)
	t.isMember = t.GetChain().Latest().ByKey(ownKey) != nil
	if view.Membership().Epoch == t.GetChain().Epoch() {
		for _, pending := range view.PendingMembers() {
			if t.GetChain().Latest().ByID(pending.ID) == nil {
				members = append(slices.Clip(members), pending)
			}
		}
	}

	directory := transport.Directory{SigningKey: t.Keys.Signing, MaxCertificateLead: view.GetMaxCertificateLead()}
	directory.Certificate, directory.TransportKey = t.GetCredentials()
	directory.Roots = view.ListBundledRoots()
	if authority := t.GetChain().Latest().Authority; authority != nil && directory.Roots == nil {
		directory.Roots = [][]byte{authority.RootCertificate}
	}
	var list []*Peer
	for _, member := range members {
		if member.SigningKey == ownKey {
			directory.Self = member.ID
			continue
		}
		entry := t.Find(member.ID)
		if entry == nil {
			entry = &Peer{Channel: protocol.ChannelDown}
		}
		t.setMember(entry, member)
		list = append(list, entry)

		described := transport.Peer{
			ID: member.ID, DNSName: schema.ReplicaDNSName(t.GetChain().Genesis().Domain, member.Name),
			Addresses: entry.addresses, SigningKey: member.SigningKey, TransportKeys: t.listTransportKeys(entry),
		}
		directory.Peers = append(directory.Peers, described)
	}
	t.self, t.list = directory.Self, list
	t.OnUpdate()
	t.Network.Update(directory)
}

// listAddresses resolves a member's name in the replica's own committed name trie, since the
// resolver would need the quorum that these addresses are for. The chain's address follows, in
// case the state is behind the chain, and then the configured hint and the stored address.
func (t *Table) listAddresses(member schema.Member) []string {
	var addresses []string
	// The name may still be that of a member which this one replaces.
	if view := t.Committer.GetView(); view.Membership().ByID(member.ID) != nil {
		for _, endpoint := range nametrie.ListEndpoints(view.Names(), member.Name+schema.ReplicaSuffix) {
			addresses = append(addresses, endpoint.Address)
		}
	}
	for _, address := range []string{member.Address, t.PeerHints[member.Name], t.findStoredAddress(member.ID)} {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Find returns the peer with id, or nil.
func (t *Table) Find(id schema.MemberID) *Peer {
	for _, candidate := range t.list {
		if candidate.ID == id {
			return candidate
		}
	}
	return nil
}

// Send sends message on the control lane.
func (t *Table) Send(to schema.MemberID, message peermsg.Message) {
	t.SendOn(transport.LaneControl, to, message)
}

// SendOn sends message on lane.
func (t *Table) SendOn(lane transport.Lane, to schema.MemberID, message peermsg.Message) {
	t.sendPayload(lane, to, peermsg.Messages.Marshal(message))
}

func (t *Table) sendPayload(lane transport.Lane, to schema.MemberID, payload []byte) {
	if recipient := t.Find(to); recipient != nil && lane == transport.LaneControl {
		t.flushDeferred(recipient)
	}
	if !t.IsStopped() {
		t.Network.Send(to, lane, payload)
	}
}

// SendEncoded sends an encoded message on the bulk lane.
func (t *Table) SendEncoded(to schema.MemberID, payload []byte) {
	t.Network.Send(to, transport.LaneBulk, payload)
}

// Broadcast sends message to all peers on the control lane.
func (t *Table) Broadcast(message peermsg.Message) {
	payload := peermsg.Messages.Marshal(message)
	for _, recipient := range t.list {
		t.sendPayload(transport.LaneControl, recipient.ID, payload)
	}
}

// BroadcastAnnounce starts a poll interval. It also exchanges the epoch chain with silent peers.
func (t *Table) BroadcastAnnounce(announce *peermsg.Announce) {
	for _, other := range t.list {
		other.faultCount = 0
	}
	t.BroadcastDeferred(announce)
	if t.IsDue(&t.nextChainFetch, chainFetchInterval) {
		t.fetchChains()
		t.pushChains()
	}
	t.StoreAddresses()
}

// RecordAnnounce makes from responsive for SilenceTimeout. A peer of another generation is neither a voter nor a source.
func (t *Table) RecordAnnounce(from *Peer, announce *peermsg.Announce) {
	from.Announced, from.silentAt = *announce, t.Scheduler.Now()+SilenceTimeout
	if announce.Generation != t.GetChain().Generation() {
		from.Announced.Voting, from.Announced.Size = false, 0
		from.Announced.Impairments |= health.CannotVote
	}
	from.clockOffset = announce.WallTime.Time().Sub(t.Scheduler.WallTime())
}

// IsMuted reports whether the messages of p are to be ignored.
func (t *Table) IsMuted(p *Peer) bool { return t.Scheduler.Now() < p.mutedUntil }

// ComputeReadDelay returns how long the connection from id is to be left unread after a message of length bytes.
func (t *Table) ComputeReadDelay(id schema.MemberID, length int) time.Duration {
	if sender := t.Find(id); sender == nil || t.Scheduler.Now() >= sender.suspectUntil {
		return 0
	}
	return time.Duration(length) * time.Second / suspectReadRate
}

// ListResponsiveMembers omits pending members. The result is in the order of IDs.
func (t *Table) ListResponsiveMembers() (members []*Peer) {
	for _, other := range t.list {
		if t.IsResponsive(other) && t.GetChain().Latest().ByID(other.ID) != nil {
			members = append(members, other)
		}
	}
	return members
}

// IsResponsive reports whether p has announced itself within SilenceTimeout, and not disconnected since.
func (t *Table) IsResponsive(p *Peer) bool { return t.Scheduler.Now() < p.silentAt }

// IsVoter reports whether p is a responsive member that says that it votes.
func (t *Table) IsVoter(p *Peer) bool {
	return t.IsResponsive(p) && p.Announced.Voting && t.GetChain().Latest().ByID(p.ID) != nil
}

// GetImpairments returns what p, which may be nil, announces and what its channel shows.
func (t *Table) GetImpairments(p *Peer) health.Impairments {
	if p == nil || !t.IsResponsive(p) {
		return health.Unreachable
	}
	return p.Announced.Impairments&health.All | health.Unconfirmed.If(p.Channel != protocol.ChannelNormal)
}

// ListUnheardPeers returns the names of the other members that are not voters. It omits pending members, whose names
// may be those of members.
func (t *Table) ListUnheardPeers() (unheard []string) {
	for _, other := range t.list {
		if !t.IsVoter(other) && t.GetChain().Latest().ByID(other.ID) != nil {
			unheard = append(unheard, other.Name)
		}
	}
	return unheard
}

// ListUnreachedVoters returns the names of the voters that say that they do not hear this replica vote.
func (t *Table) ListUnreachedVoters() (names []string) {
	self := t.GetChain().Latest().ByID(t.self)
	for _, other := range t.list {
		if self != nil && t.IsVoter(other) && slices.Contains(other.Announced.UnheardPeers, self.Name) {
			names = append(names, other.Name)
		}
	}
	return names
}

// ListClockOffsets returns how far each voter's wall clock is ahead of the local one.
func (t *Table) ListClockOffsets() (offsets []time.Duration) {
	for _, other := range t.list {
		if t.IsVoter(other) {
			offsets = append(offsets, other.clockOffset)
		}
	}
	return offsets
}

// CountVoters returns how many members, this one included, are responsive and say that they vote.
func (t *Table) CountVoters() int {
	count := 0
	if t.MayVote() {
		count++
	}
	for _, other := range t.list {
		if t.IsVoter(other) {
			count++
		}
	}
	return count
}

// GetCommonWait returns the longest wait that more than f responsive peers announce.
func (t *Table) GetCommonWait() time.Duration {
	var buffer [2 * schema.MaxMembers]time.Duration
	waits := buffer[:0]
	for _, other := range t.list {
		if t.IsVoter(other) {
			waits = append(waits, other.Announced.Wait)
		}
	}
	slices.Sort(waits)
	if index := len(waits) - 1 - t.GetChain().Latest().MaxFaulty(); index >= 0 {
		return waits[index]
	}
	return 0
}

// ReportFault logs err, if it is not nil, as the misbehaviour of a peer.
func (t *Table) ReportFault(id schema.MemberID, err error) {
	culprit := t.Find(id)
	if err == nil || culprit == nil {
		return
	}
	t.faultCount++
	culprit.faultCount++
	culprit.suspectUntil = t.Scheduler.Now() + MuteDuration
	if culprit.faultCount > maxFaultsPerPoll {
		culprit.mutedUntil = t.Scheduler.Now() + MuteDuration
	}
	if t.IsDue(&culprit.nextFaultLog, faultLogInterval) {
		t.Logger.Warn("invalid message from peer", "peer", culprit.Name, "error", err)
	}
}

// IgnoreUnknownEpoch drops an error that only says that the local chain is behind.
func IgnoreUnknownEpoch(err error) error {
	if errors.Is(err, verify.ErrUnknownEpoch) {
		return nil
	}
	return err
}
