package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"slices"
	"strings"
	"sync"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// alpnTicketPrefix starts an ALPN protocol that is never selected. A handshakeTicket in base64 follows.
const alpnTicketPrefix = "septet-ticket/"

// A handshakeTicket in a ClientHello gets the handshake its member's share of the acceptor, before any key
// exchange. It authenticates nothing, and only its first use counts, since an eavesdropper can replay it. See journal/connection-isolation.md.
type handshakeTicket struct {
	dialer    schema.MemberID
	nonce     schema.Hash
	signature schema.Signature
}

// maxSpentTickets is the number of each dialer's latest tickets that an acceptor remembers.
const maxSpentTickets = 4096

// spentTickets holds the nonces of valid tickets, oldest first. Its zero value is ready to use.
type spentTickets[K comparable] struct {
	mutex    sync.Mutex
	byDialer map[K][]schema.Hash
}

// spendTicket reports whether this is the first use of a valid ticket.
func (s *spentTickets[K]) spendTicket(dialer K, nonce schema.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nonces := s.byDialer[dialer]
	if slices.Contains(nonces, nonce) {
		return false
	}
	if s.byDialer == nil {
		s.byDialer = map[K][]schema.Hash{}
	}
	s.byDialer[dialer] = append(nonces[max(len(nonces)+1-maxSpentTickets, 0):], nonce)
	return true
}

// admitTicket returns the peer whose share of the handshakes protocols selects, or nil.
func (s *Server) admitTicket(protocols []string) *remote {
	ticket := s.trust.Load().verifyTicket(s.config.Genesis, protocols)
	if ticket == nil || !s.admission.spentTickets.spendTicket(ticket.dialer, ticket.nonce) {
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
	ticket := &handshakeTicket{dialer: t.Self, nonce: drawTicketNonce()}
	ticket.signature = schema.Sign(t.SigningKey, buildTicketMessage(genesis, acceptor, ticket.nonce))
	return encodeTicket(alpnTicketPrefix, ticket)
}

func drawTicketNonce() (nonce schema.Hash) {
	_, _ = rand.Read(nonce[:]) // It never fails.
	return nonce
}

func encodeTicket(prefix string, ticket wire.Message) string {
	return prefix + base64.RawURLEncoding.EncodeToString(wire.Marshal(ticket))
}

// findTicket decodes the first of protocols that has prefix into ticket, and reports whether it could.
func findTicket(protocols []string, prefix string, ticket wire.Message) bool {
	for _, protocol := range protocols {
		if text, found := strings.CutPrefix(protocol, prefix); found {
			encoded, err := base64.RawURLEncoding.DecodeString(text)
			return err == nil && wire.Unmarshal(encoded, ticket) == nil
		}
	}
	return false
}

// verifyTicket returns the first ticket among protocols if a peer has signed it, or nil.
func (t *trustStore) verifyTicket(genesis schema.Hash, protocols []string) *handshakeTicket {
	var ticket handshakeTicket
	if !findTicket(protocols, alpnTicketPrefix, &ticket) {
		return nil
	}
	peer := t.getPeer(ticket.dialer)
	if peer == nil || !ed25519.Verify(peer.SigningKey[:], buildTicketMessage(genesis, t.Self, ticket.nonce), ticket.signature[:]) {
		return nil
	}
	return &ticket
}
