package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

const (
	// silenceTimeout is how long a peer may be silent and still count toward a quorum.
	silenceTimeout = 3 * time.Second
	// A peer that sends more than maxFaultsPerPoll invalid messages in one poll interval is ignored
	// for muteDuration. No correct peer sends that many, even of a type that this version lacks.
	maxFaultsPerPoll = 100
	muteDuration     = 2 * time.Second
	// faultLogInterval keeps a lying peer from filling the operator's log.
	faultLogInterval = 10 * time.Second
)

// The peerTable tracks the other replicas: the members of the chain's latest epoch, and those of
// a pending membership.
type peerTable struct {
	*Node
	// self is zero while neither the members nor the pending members include this replica's key.
	self     schema.MemberID
	isMember bool
	list     []*peer

	nextChainFetch time.Duration
}

type peer struct {
	schema.Member
	addresses []string
	channel   protocol.Channel
	announced Announce
	// clockOffset is how far its wall clock was ahead of this replica's when announced arrived.
	clockOffset time.Duration
	// published is the peer's latest origin-signed head, unverified.
	published *schema.Head
	// The peer is responsive until silentAt. The other times limit how often it is answered.
	silentAt, nextHeadUpdate, nextHelloReply, nextEvidence, nextFaultLog time.Duration
	faultCount                                                           int
	mutedUntil                                                           time.Duration
	fragments                                                            reassembly
	// gracePeriodCount counts its changes of signing key within the last rotationGracePeriod.
	gracePeriodCount int
	// nextPushedEpoch is that of the first link that pushChains sends next.
	nextPushedEpoch uint64
}

// Receive handles a payload from an authenticated peer.
func (n *Node) Receive(from schema.MemberID, payload []byte) {
	sender := n.peers.find(from)
	if sender == nil || n.failed || n.scheduler.Now() < sender.mutedUntil {
		return
	}
	message, err := Messages.Unmarshal(payload)
	if err == nil {
		err = n.dispatch(sender, message)
	}
	n.peers.reportFault(sender, err)
}

func (n *Node) dispatch(from *peer, message Message) error {
	switch message := message.(type) {
	case *Hello:
		n.startup.answerHello(from, message)
	case *HelloReply:
		return n.startup.receiveHelloReply(from, message)
	case *Announce:
		n.peers.receiveAnnounce(from, message)
	case *HeadUpdate:
		return ignoreUnknownEpoch(n.receiveHeadUpdate(message))
	case *Published:
		from.published = &message.Head
	case *Cosign:
		n.committer.receiveCosign(from, message)
	case *Forward:
		n.proposer.receiveForward(from.ID, message)
	case *Watch:
		n.proposer.receiveWatch(from.ID, message)
	case *Consensus:
		return n.consensus.receive(from.ID, message.Payload)
	case *Signing:
		return n.signing.receive(from.ID, message.Payload)
	case *Freshness:
		return n.names.Receive(from.ID, message.Payload)
	case *FetchEntries:
		n.syncServer.serveEntries(from.ID, message)
	case *Entries:
		n.catchUp.receiveEntries(from.ID, message)
	case *FetchSnapshot:
		n.syncServer.serveSnapshot(from.ID, message)
	case *FetchStoredSnapshot:
		n.syncServer.offerStoredSnapshot(from.ID, message)
	case *SnapshotPart:
		n.receiveSnapshotPart(from.ID, message)
	case *FetchTiles:
		n.syncServer.serveTiles(from.ID, message)
	case *Tiles:
		n.backfill.receiveTiles(from.ID, message)
	case *FetchEvidence:
		n.evidence.serveFile(from, message)
	case *Evidence:
		n.evidence.receiveFile(from, message)
	case *Recoveries:
		return n.adminRecovery.receiveRecords(from, message)
	case *FetchPrefix:
		n.branchCheck.servePrefix(from, message)
	case *Prefix:
		return n.branchCheck.receivePrefix(from, message)
	case *Fragment:
		reply, err := from.fragments.addFragment(message)
		if reply == nil {
			return err
		}
		return n.dispatch(from, reply)
	default:
		return fmt.Errorf("unexpected message %T", message)
	}
	return nil
}

// SetChannel reports a change of the connection to a peer.
func (n *Node) SetChannel(id schema.MemberID, channel protocol.Channel) {
	changed := n.peers.find(id)
	if changed == nil || n.failed {
		return
	}
	wasDown := changed.channel == protocol.ChannelDown
	changed.channel = channel
	n.signing.setPeerConnected(id, channel != protocol.ChannelDown)
	switch {
	case channel == protocol.ChannelDown:
		changed.silentAt = 0
		n.consensus.reportPeerDown(id)
	case wasDown:
		n.startup.sendHello(changed)
		n.peers.announceTo(id)
	}
}

// update derives the peers from the chain and the state, and tells the network.
func (t *peerTable) update() {
	members, view := t.chain.Latest().Members, t.executor.getView()
	ownKey := schema.PublicKeyOf(t.keys.Signing)
	t.isMember = t.chain.Latest().ByKey(ownKey) != nil
	if view.Membership().Epoch == t.chain.Epoch() {
		for _, pending := range view.PendingMembers() {
			if t.chain.Latest().ByID(pending.ID) == nil {
				members = append(slices.Clip(members), pending)
			}
		}
	}

	directory := transport.Directory{SigningKey: t.keys.Signing, Certificate: t.selfMaintenance.certificate, TransportKey: t.selfMaintenance.transportKey}
	if authority := t.chain.Latest().Authority; authority != nil {
		directory.Root = authority.RootCertificate
	}
	var list []*peer
	for _, member := range members {
		if member.SigningKey == ownKey {
			directory.Self = member.ID
			continue
		}
		entry := t.find(member.ID)
		if entry == nil {
			entry = &peer{channel: protocol.ChannelDown}
		}
		t.setMember(entry, member)
		list = append(list, entry)

		described := transport.Peer{
			ID: member.ID, DNSName: schema.ReplicaDNSName(t.config.Genesis.Domain, member.Name),
			Addresses: entry.addresses, SigningKey: member.SigningKey, TransportKeys: t.listTransportKeys(entry),
		}
		directory.Peers = append(directory.Peers, described)
	}
	t.self, t.list = directory.Self, list
	t.signing.reconcile()
	t.config.Network.Update(directory)
}

// listAddresses resolves a member's name in the replica's own committed name trie, since the
// resolver would need the quorum that these addresses are for. The chain's address follows, in
// case the state is behind the chain, and then the configured hint.
func (t *peerTable) listAddresses(member schema.Member) []string {
	var addresses []string
	for _, endpoint := range nametrie.ListEndpoints(t.committer.view.Names(), member.Name+schema.ReplicaSuffix) {
		addresses = append(addresses, endpoint.Address)
	}
	for _, address := range []string{member.Address, t.config.PeerHints[member.Name]} {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (t *peerTable) find(id schema.MemberID) *peer {
	for _, candidate := range t.list {
		if candidate.ID == id {
			return candidate
		}
	}
	return nil
}

func (t *peerTable) send(to schema.MemberID, message Message) {
	t.sendOn(transport.LaneControl, to, message)
}

func (t *peerTable) sendOn(lane transport.Lane, to schema.MemberID, message Message) {
	if !t.failed {
		t.config.Network.Send(to, lane, Messages.Marshal(message))
	}
}

func (t *peerTable) broadcast(message Message) {
	payload := Messages.Marshal(message)
	for _, recipient := range t.list {
		if !t.failed {
			t.config.Network.Send(recipient.ID, transport.LaneControl, payload)
		}
	}
}

func (t *peerTable) poll() {
	for _, other := range t.list {
		other.faultCount = 0
	}
	t.broadcast(t.buildAnnounce())
	if t.isDue(&t.nextChainFetch, chainFetchInterval) {
		t.fetchChains()
		t.pushChains()
	}
	t.storeAddresses()
}

func (t *peerTable) buildAnnounce() *Announce {
	announce := &Announce{Epoch: t.chain.Epoch(), Size: t.committer.getSize(), Voting: t.mayVote(), Impairments: t.getImpairments(), Wait: t.intake.estimateOwnWait()}
	announce.FirstIndex, announce.Backfill = t.ledger.Log.FirstIndex(), t.getBackfillStatus()
	announce.UnheardPeers, announce.WallTime = t.listUnheardPeers(), schema.TimestampOf(t.scheduler.WallTime())
	announce.ExecutedSharingID = t.getExecutedSharingID()
	if wait := t.intake.estimateWait(); announce.Voting && wait >= protocol.MinReportedWait {
		announce.Backlog = &protocol.BacklogReport{Member: t.self, Size: announce.Size, Wait: wait}
		announce.Backlog.Signature = schema.Sign(t.keys.Signing, announce.Backlog.SignedMessage(t.chain.GenesisHash()))
	}
	return announce
}

// listBacklogs returns the reports of f peers, unverified. They rotate with the committed size, so
// that a liar's spoils only some replies.
func (t *peerTable) listBacklogs() (reports []protocol.BacklogReport) {
	for offset := range t.list {
		other := t.list[(offset+int(t.committer.getSize()))%len(t.list)]
		if t.isVoter(other) && other.announced.Backlog != nil && len(reports) < t.chain.Latest().MaxFaulty() {
			reports = append(reports, *other.announced.Backlog)
		}
	}
	return reports
}

func (t *peerTable) announceTo(id schema.MemberID) { t.send(id, t.buildAnnounce()) }

func (t *peerTable) receiveAnnounce(from *peer, announce *Announce) {
	from.announced, from.silentAt = *announce, t.scheduler.Now()+silenceTimeout
	from.clockOffset = announce.WallTime.Time().Sub(t.scheduler.WallTime())
	// The target is passed on before it is executed here. Peers that hold its entries but missed its
	// quorum announce a smaller size, and would never be asked for them.
	isBehind := announce.Size < t.committer.getTargetSize() || announce.Epoch < t.chain.Epoch()
	if isBehind && t.isDue(&from.nextHeadUpdate, pollInterval/2) {
		update := t.buildHeadUpdate(announce.Epoch)
		update.Head = t.committer.target
		t.send(from.ID, update)
	}
	t.catchUp.advance()
}

func (t *peerTable) isResponsive(p *peer) bool { return t.scheduler.Now() < p.silentAt }

func (t *peerTable) isVoter(p *peer) bool {
	return t.isResponsive(p) && p.announced.Voting && t.chain.Latest().ByID(p.ID) != nil
}

func (t *peerTable) listUnheardPeers() (unheard []string) {
	for _, other := range t.list {
		if !t.isVoter(other) {
			unheard = append(unheard, other.Name)
		}
	}
	return unheard
}

func (t *peerTable) listClockOffsets() (offsets []time.Duration) {
	for _, other := range t.list {
		if t.isVoter(other) {
			offsets = append(offsets, other.clockOffset)
		}
	}
	return offsets
}

// countVoters returns how many members, this one included, are responsive and say that they vote.
func (t *peerTable) countVoters() int {
	count := 0
	if t.mayVote() {
		count++
	}
	for _, other := range t.list {
		if t.isVoter(other) {
			count++
		}
	}
	return count
}

// getCommonWait returns the longest wait that more than f responsive peers announce.
func (t *peerTable) getCommonWait() time.Duration {
	var buffer [2 * schema.MaxMembers]time.Duration
	waits := buffer[:0]
	for _, other := range t.list {
		if t.isVoter(other) {
			waits = append(waits, other.announced.Wait)
		}
	}
	slices.Sort(waits)
	if index := len(waits) - 1 - t.chain.Latest().MaxFaulty(); index >= 0 {
		return waits[index]
	}
	return 0
}

// reportFault logs err, if it is not nil, as the misbehaviour of a peer.
func (t *peerTable) reportFault(culprit *peer, err error) {
	if err == nil || culprit == nil {
		return
	}
	t.counters.PeerFaults++
	if culprit.faultCount++; culprit.faultCount > maxFaultsPerPoll {
		culprit.mutedUntil = t.scheduler.Now() + muteDuration
	}
	if t.isDue(&culprit.nextFaultLog, faultLogInterval) {
		t.logger.Warn("invalid message from peer", "peer", culprit.Name, "error", err)
	}
}

// isDue reports whether the time *next has come, and if so moves it to interval from now.
func (n *Node) isDue(next *time.Duration, interval time.Duration) bool {
	now := n.scheduler.Now()
	if now < *next {
		return false
	}
	*next = now + interval
	return true
}
