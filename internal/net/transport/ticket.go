package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strings"
	"sync"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// alpnTicketPrefix starts an ALPN protocol that is never selected. A handshakeTicket in hex follows.
const alpnTicketPrefix = "septet-ticket/"

// A handshakeTicket in a ClientHello gets the handshake its member's share of the acceptor, before any key
// exchange. It authenticates nothing, and only its first use counts, since an eavesdropper can replay it. See journal/connection-isolation.md.
type handshakeTicket struct {
	dialer    schema.MemberID
	nonce     schema.Hash
	signature schema.Signature
}

// maxSpentTickets is the number of each member's latest tickets that an acceptor remembers.
const maxSpentTickets = 4096

// spentTickets holds the nonces of valid tickets, oldest first. Its zero value is ready to use.
type spentTickets struct {
	mutex    sync.Mutex
	byDialer map[schema.MemberID][]schema.Hash
}

// spendTicket reports whether this is the first use of a valid ticket.
func (s *spentTickets) spendTicket(ticket *handshakeTicket) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nonces := s.byDialer[ticket.dialer]
	if slices.Contains(nonces, ticket.nonce) {
		return false
	}
	if s.byDialer == nil {
		s.byDialer = map[schema.MemberID][]schema.Hash{}
	}
	s.byDialer[ticket.dialer] = append(nonces[max(len(nonces)+1-maxSpentTickets, 0):], ticket.nonce)
	return true
}

// admitTicket returns the peer whose share of the handshakes protocols selects, or nil.
func (s *Server) admitTicket(protocols []string) *remote {
	ticket := s.trust.Load().verifyTicket(s.config.Genesis, protocols)
	if ticket == nil || !s.admission.spentTickets.spendTicket(ticket) {
		return nil
	}
	return s.getRemote(ticket.dialer)
}

func (t *handshakeTicket) Wire(c *wire.Codec) {
	t.dialer.Wire(c)
	t.nonce.Wire(c)
	t.signature.Wire(c)
}

// buildTicketMessage names the acceptor, so that a faulty one cannot use the ticket elsewhere.
func buildTicketMessage(genesis schema.Hash, acceptor schema.MemberID, nonce schema.Hash) []byte {
	return schema.SignedMessage("handshake-ticket", genesis, append(wire.Marshal(&acceptor), nonce[:]...))
}

// createTicket returns the ALPN protocol that this replica offers to acceptor.
func (t *trustStore) createTicket(genesis schema.Hash, acceptor schema.MemberID) string {
	ticket := &handshakeTicket{dialer: t.Self}
	_, _ = rand.Read(ticket.nonce[:]) // It never fails.
	ticket.signature = schema.Sign(t.SigningKey, buildTicketMessage(genesis, acceptor, ticket.nonce))
	return alpnTicketPrefix + hex.EncodeToString(wire.Marshal(ticket))
}

// verifyTicket returns the first ticket among protocols if a peer has signed it, or nil.
func (t *trustStore) verifyTicket(genesis schema.Hash, protocols []string) *handshakeTicket {
	index := slices.IndexFunc(protocols, func(protocol string) bool { return strings.HasPrefix(protocol, alpnTicketPrefix) })
	if index < 0 {
		return nil
	}
	var ticket handshakeTicket
	encoded, err := hex.DecodeString(strings.TrimPrefix(protocols[index], alpnTicketPrefix))
	if err != nil || wire.Unmarshal(encoded, &ticket) != nil {
		return nil
	}
	peer := t.getPeer(ticket.dialer)
	if peer == nil || !ed25519.Verify(peer.SigningKey[:], buildTicketMessage(genesis, t.Self, ticket.nonce), ticket.signature[:]) {
		return nil
	}
	return &ticket
}
