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

// IsFallback reports whether the client has dialled with DialAsFallback.
func (c *Conn) IsFallback() bool { return c.isFallback }

// checkFallbackTicket returns errNoDialGrant if protocols has a ticket that Config.AdmitFallback refuses.
func (c *Conn) checkFallbackTicket(protocols []string) error {
	var ticket protocol.DialRequest
	admit := c.server.config.AdmitFallback
	c.isFallback = admit != nil && findTicket(protocols, alpnFallbackTicketPrefix, &ticket)
	if c.isFallback && !admit(&ticket, c.source) {
		return errNoDialGrant
	}
	return nil
}
