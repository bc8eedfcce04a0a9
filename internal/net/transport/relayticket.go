package transport

import (
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A granted relay has slots of its own, so that it can connect while a whole fleet dials the replicas. It proves the
// claim in its ClientHello, with its host key. See journal/relay-shares.md.
const (
	// alpnRelayTicketPrefix starts an ALPN protocol that is never selected. A relayTicket in base64 follows.
	alpnRelayTicketPrefix = "septet-relay/"
	// A relay has one connection to a replica, and a further one for each restart that the replica has not noticed yet.
	maxRelayHandshakes, maxRelayConnections = 8, 4
)

// A relayTicket is the handshakeTicket of a relay. It names no acceptor, since a relay may know only an address. So a
// faulty replica can use it once at each of the others, for a handshake that fails.
type relayTicket struct {
	key       schema.PublicKey
	nonce     schema.Hash
	signature schema.Signature
}

func (t *relayTicket) Wire(c *wire.Codec) {
	t.key.Wire(c)
	t.nonce.Wire(c)
	t.signature.Wire(c)
}

func (t *relayTicket) buildMessage(genesis schema.Hash) []byte {
	return schema.SignedMessage("relay-ticket", genesis, t.nonce[:])
}

func createRelayTicket(genesis schema.Hash, hostKey ed25519.PrivateKey) string {
	ticket := &relayTicket{key: schema.PublicKeyOf(hostKey), nonce: drawTicketNonce()}
	ticket.signature = schema.Sign(hostKey, ticket.buildMessage(genesis))
	return encodeTicket(alpnRelayTicketPrefix, ticket)
}

// relaySlots are those of one relay's key.
type relaySlots struct {
	key                     schema.PublicKey
	handshakes, connections fairshare.Connections
}

// A relayAdmission holds the slots of each key that has had a valid ticket while it was granted.
type relayAdmission struct {
	slots           sync.Map // of *relaySlots, by key
	spentTickets    spentTickets[schema.PublicKey]
	connectionCount atomic.Int64
}

// admitRelayTicket returns the slots that protocols selects, or nil.
func (s *Server) admitRelayTicket(protocols []string) *relaySlots {
	var ticket relayTicket
	if s.config.IsRelay == nil || !findTicket(protocols, alpnRelayTicketPrefix, &ticket) || !s.config.IsRelay(ticket.key) {
		return nil
	}
	relays := &s.admission.relays
	if !ed25519.Verify(ticket.key[:], ticket.buildMessage(s.config.Genesis), ticket.signature[:]) || !relays.spentTickets.spendTicket(ticket.key, ticket.nonce) {
		return nil
	}
	stored, _ := relays.slots.LoadOrStore(ticket.key, &relaySlots{key: ticket.key})
	slots, _ := stored.(*relaySlots)
	return slots
}

// confirmRelay moves a completed handshake to the connections of its relay, which no replayed ticket can evict.
func (h *inboundHandshake) confirmRelay() error {
	if h.client.peerKey != h.relay.key {
		return errors.New("client has presented the ticket of another key")
	}
	h.release()
	release, count := h.relay.connections.Add(h.socket.RemoteAddr(), maxRelayConnections, h.client.evict), &h.server.admission.relays.connectionCount
	count.Add(1)
	h.release = sync.OnceFunc(func() {
		release()
		count.Add(-1)
	})
	return nil
}
