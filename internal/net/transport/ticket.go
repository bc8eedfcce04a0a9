package transport

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// alpnTicketPrefix starts an ALPN protocol that is never selected. A handshakeTicket in hex follows.
const alpnTicketPrefix = "septet-ticket/"

// A handshakeTicket in a ClientHello gets the handshake its member's share of the acceptor, before any key
// exchange. It authenticates nothing, since an eavesdropper can replay it. See journal/connection-isolation.md.
type handshakeTicket struct {
	dialer    schema.MemberID
	signature schema.Signature
}

func (t *handshakeTicket) Wire(c *wire.Codec) {
	t.dialer.Wire(c)
	t.signature.Wire(c)
}

// buildTicketMessage names the acceptor, so that a faulty one cannot use the ticket elsewhere.
func buildTicketMessage(genesis schema.Hash, acceptor schema.MemberID) []byte {
	return schema.SignedMessage("handshake-ticket", genesis, wire.Marshal(&acceptor))
}

// createTicket returns the ALPN protocol that this replica offers to acceptor.
func (t *trustStore) createTicket(genesis schema.Hash, acceptor schema.MemberID) string {
	ticket := &handshakeTicket{t.Self, schema.Sign(t.SigningKey, buildTicketMessage(genesis, acceptor))}
	return alpnTicketPrefix + hex.EncodeToString(wire.Marshal(ticket))
}

// verifyTicket returns the peer that signed the first ticket among protocols, or 0.
func (t *trustStore) verifyTicket(genesis schema.Hash, protocols []string) schema.MemberID {
	index := slices.IndexFunc(protocols, func(protocol string) bool { return strings.HasPrefix(protocol, alpnTicketPrefix) })
	if index < 0 {
		return 0
	}
	var ticket handshakeTicket
	encoded, err := hex.DecodeString(strings.TrimPrefix(protocols[index], alpnTicketPrefix))
	if err != nil || wire.Unmarshal(encoded, &ticket) != nil {
		return 0
	}
	peer := t.getPeer(ticket.dialer)
	if peer == nil || !ed25519.Verify(peer.SigningKey[:], buildTicketMessage(genesis, t.Self), ticket.signature[:]) {
		return 0
	}
	return peer.ID
}
