package sim

import (
	"bytes"
	"crypto/x509"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// handshakeInterval is how often connections are established or dropped.
const handshakeInterval = 50 * time.Millisecond

// A Network carries messages between replicas. It models the authentication of package transport:
// two replicas are connected if each accepts the other's transport certificate or signing key.
type Network struct {
	MinDelay, MaxDelay time.Duration
	// SiteDelay is added between machines of different sites.
	SiteDelay time.Duration
	// LossRate is the share of messages lost. Reorder lets messages on one lane overtake each other.
	LossRate float64
	Reorder  bool
	// IsBlocked, if not nil, drops everything in one direction, without closing the connection.
	IsBlocked func(from, to *Replica) bool
	// Intercept, if not nil, returns what is delivered in place of a payload.
	Intercept func(from, to *Replica, payload []byte) [][]byte
	// RecoveryConnectionCount counts the connections ever opened on the recovery channel.
	RecoveryConnectionCount int

	cluster *Cluster
	// cutLinks holds pairs of a sending and a receiving site.
	cutLinks map[[2]int]bool
}

// The connections of one process.
type connections struct {
	directory   transport.Directory
	certificate *x509.Certificate
	links       map[schema.MemberID]*link
	joiner      liar.FragmentJoiner
	// sendingLane is the lane of the message that Network.Intercept is called with.
	sendingLane transport.Lane
	// lastSenderSerials holds the largest serial of the processes whose messages it has received.
	lastSenderSerials map[inboundLane]int
}

type inboundLane struct {
	sender *Replica
	lane   transport.Lane
}

// A link is the connection that a process has dialed to a peer.
type link struct {
	to *process
	// fromID is the ID under which the peer knows the dialer.
	fromID  schema.MemberID
	channel protocol.Channel
	// expiry is when the first of the two certificates of a normal connection ends.
	expiry      time.Time
	lastArrival [2]time.Duration
}

// Update implements node.Network.
func (p *process) Update(directory transport.Directory) {
	c := p.replica.cluster
	if !bytes.Equal(directory.Certificate, p.directory.Certificate) {
		certificate, err := x509.ParseCertificate(directory.Certificate)
		if c.require(err) {
			p.certificate = certificate
			c.checker.checkTransportCertificate(p.replica, certificate)
		}
	}
	p.directory = directory
	c.invariants.checkActivation(p.replica)
}

// Send implements node.Network.
func (p *process) Send(to schema.MemberID, lane transport.Lane, payload []byte) {
	n, l := &p.replica.cluster.Network, p.links[to]
	if len(payload) > transport.MaxPeerPayloadLength {
		n.cluster.violate("%s sent a message of %d bytes", p.replica.Name, len(payload))
	}
	if l == nil || !p.isRunning() {
		return
	}
	n.cluster.checker.checkMessage(p, payload)
	p.chargeMessage(len(payload))
	p.sendingLane = lane
	payloads := [][]byte{payload}
	if n.Intercept != nil {
		payloads = p.interceptPayload(to, payload)
	}
	for _, payload := range payloads {
		if n.isLost(p.replica, l.to.replica) {
			continue
		}
		delay, isDelivered := n.transmit(&p.replica.Machine, &l.to.replica.Machine, len(payload))
		if !isDelivered {
			continue
		}
		arrival := p.Now() + delay
		if !n.Reorder {
			arrival = max(arrival, l.lastArrival[lane])
		}
		l.lastArrival[lane] = arrival
		l.to.After(arrival-p.Now(), func() {
			l.to.chargeMessage(len(payload))
			l.to.receiveMessage(p, l.fromID, lane, payload)
		})
	}
}

// receiveMessage discards a message of an ended process once a later process of that machine has delivered one on
// lane, as package transport does. Until then it is delivered, however late.
func (p *process) receiveMessage(sender *process, senderID schema.MemberID, lane transport.Lane, payload []byte) {
	key := inboundLane{sender.replica, lane}
	if sender.serial >= p.lastSenderSerials[key] {
		p.lastSenderSerials[key] = sender.serial
		p.inbox.Receive(senderID, payload)
	}
}

// interceptPayload applies Network.Intercept, which sees a fragmented reply whole.
func (p *process) interceptPayload(to schema.MemberID, payload []byte) (payloads [][]byte) {
	if p.joiner == nil {
		p.joiner = liar.FragmentJoiner{}
	}
	payload = p.joiner.JoinFragments(to, payload)
	if payload == nil {
		return nil
	}
	for _, replacement := range p.replica.cluster.Network.Intercept(p.replica, p.links[to].to.replica, payload) {
		payloads = append(payloads, peermsg.SplitReply(replacement, false)...)
	}
	return payloads
}

// FetchChain implements node.Network.
func (p *process) FetchChain(address string, chain *verify.Chain) {
	n := &p.replica.cluster.Network
	for _, other := range n.cluster.Replicas {
		if source := other.process; other.Address == address && source != nil && !n.isLost(p.replica, other) && !n.isLost(other, p.replica) {
			source.After(n.drawDelay(), func() {
				source.inbox.NewSession(schema.PublicKey{}, func(frame protocol.Frame) {
					if reply, isChain := frame.Message.(*protocol.ChainReply); isChain {
						p.After(n.drawDelay(), func() { p.node.ReceiveChain(reply) })
					}
				}).Handle(protocol.Frame{Message: &protocol.GetChain{Epoch: chain.GetSyncEpoch(nil)}})
				if offer := node.BuildOffer(chain, source.node.Chain().GetSyncEpoch(nil)); offer != nil {
					source.After(2*n.MaxDelay, func() {
						source.inbox.NewSession(schema.PublicKey{}, func(protocol.Frame) {}).Handle(protocol.Frame{Message: offer})
					})
				}
			})
		}
	}
}

func (n *Network) drawDelay() time.Duration { return n.cluster.DrawDuration(n.MinDelay, n.MaxDelay) }

func (n *Network) isLost(from, to *Replica) bool {
	return n.IsBlocked != nil && n.IsBlocked(from, to) || n.LossRate > 0 && n.cluster.Random.Float64() < n.LossRate
}

// reconnect brings every link in line with the directories at its two ends.
func (n *Network) reconnect() {
	for _, replica := range n.cluster.Replicas {
		p := replica.process
		if p == nil || p.node == nil || p.Now() < p.pausedUntil {
			continue
		}
		previous := p.links
		p.links = map[schema.MemberID]*link{}
		for _, peer := range p.directory.Peers {
			before, after := previous[peer.ID], n.dial(p, peer, previous[peer.ID])
			if after != nil {
				p.links[peer.ID] = after
			}
			// A change from one of twins to the other looks like one process.
			if before != nil && (after == nil || !before.to.isRunning()) {
				p.node.SetChannel(peer.ID, protocol.ChannelDown)
			}
			if after != nil && after != before {
				p.node.SetChannel(peer.ID, after.channel)
			}
		}
	}
}

// dial returns the link from p to peer: the existing one if it is still the right one, or nil.
func (n *Network) dial(p *process, peer transport.Peer, existing *link) *link {
	for _, replica := range n.cluster.Replicas {
		to := replica.process
		if to == nil || !slices.Contains(peer.Addresses, replica.Address) || !p.replica.canReach(replica) {
			continue
		}
		isCurrent := existing != nil && existing.to == to
		for _, dialer := range to.directory.Peers {
			dialed := &link{to: to, fromID: dialer.ID}
			switch {
			case p.acceptsCertificate(peer, to) && to.acceptsCertificate(dialer, p):
				dialed.channel, dialed.expiry = protocol.ChannelNormal, slices.MinFunc([]time.Time{p.certificate.NotAfter, to.certificate.NotAfter}, time.Time.Compare)
			case isCurrent && existing.fromID == dialer.ID && p.WallTime().Before(existing.expiry) && to.WallTime().Before(existing.expiry):
				return existing // the old connection stays up until one with the new certificate is
			case peer.SigningKey == schema.PublicKeyOf(to.directory.SigningKey) && dialer.SigningKey == schema.PublicKeyOf(p.directory.SigningKey):
				dialed.channel = protocol.ChannelRecovery
			default:
				continue
			}
			if isCurrent && existing.channel == dialed.channel && existing.fromID == dialed.fromID {
				existing.expiry = dialed.expiry
				return existing
			}
			if isCurrent {
				dialed.lastArrival = existing.lastArrival
			}
			if dialed.channel == protocol.ChannelRecovery {
				n.RecoveryConnectionCount++
			}
			return dialed
		}
	}
	return nil
}

// hasIssuer reports whether one of the roots of p has the name of the issuer of certificate.
func (p *process) hasIssuer(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(p.directory.Roots, func(root []byte) bool { return bytes.Contains(root, certificate.RawIssuer) })
}

// acceptsCertificate reports whether p takes the certificate of other as that of peer.
func (p *process) acceptsCertificate(peer transport.Peer, other *process) bool {
	certificate := other.certificate
	return certificate != nil && p.hasIssuer(certificate) && slices.Contains(certificate.DNSNames, peer.DNSName) &&
		slices.Contains(peer.TransportKeys, schema.PublicKeyOf(other.directory.TransportKey)) &&
		!p.WallTime().Add(p.directory.MaxCertificateLead).Before(certificate.NotBefore) && p.WallTime().Before(certificate.NotAfter)
}
