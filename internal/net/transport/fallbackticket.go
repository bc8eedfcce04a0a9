package transport

import (
	"context"
	"crypto/ed25519"
	"errors"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// alpnFallbackTicketPrefix starts an ALPN protocol that is never selected. A protocol.DialRequest in base64 follows.
const alpnFallbackTicketPrefix = "septet-fallback/"

var errNoDialGrant = errors.New("host has relays, and the replica has no dial grant for it")

// DialAsFallback is Dial for a host that has relays. The replica may refuse ticket before it computes anything for the handshake.
func (d Dialer) DialAsFallback(ctx context.Context, address string, hostKey ed25519.PrivateKey, ticket *protocol.DialRequest) (*ReplicaConn, error) {
	return d.dialClient(ctx, address, hostKey, encodeTicket(alpnFallbackTicketPrefix, ticket))
}

// GetFallbackTicket returns the argument of the client's DialAsFallback, or nil after another dial.
func (c *Conn) GetFallbackTicket() *protocol.DialRequest { return c.fallbackTicket }

// checkFallbackTicket returns errNoDialGrant if protocols has a ticket that Config.AdmitFallback refuses.
func (c *Conn) checkFallbackTicket(protocols []string) error {
	ticket, admit := new(protocol.DialRequest), c.server.config.AdmitFallback
	if admit == nil || !findTicket(protocols, alpnFallbackTicketPrefix, ticket) {
		return nil
	}
	if !admit(ticket, c.source) {
		return errNoDialGrant
	}
	c.fallbackTicket = ticket
	return nil
}
