package sim

import (
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// getSource returns the address from which the client's datagrams and connections come.
func (c *Client) getSource() string { return schema.PublicKeyOf(c.Key).String() }

// admitTicket reports whether the handshake goes on. Otherwise the client learns of the refusal.
func (c *clientConnection) admitTicket() bool {
	p, isReplica := c.process.(*process)
	if !isReplica || c.ticket == nil {
		return true
	}
	if p.replica.OnDialRequest != nil {
		p.replica.OnDialRequest()
	}
	if p.node.AdmitFallback(c.ticket, c.client.getSource()) {
		return true
	}
	c.transmitReply(0, func() {
		c.Close()
		c.handler.HandleClose(transport.ErrHandshakeRefused)
	})
	return false
}

// addFallback reports whether the replica keeps the connection of clientKey. Otherwise it resets the connection.
func (c *clientConnection) addFallback(clientKey schema.PublicKey) bool {
	p, isReplica := c.process.(*process)
	if !isReplica || c.ticket == nil {
		return true
	}
	if observe := c.client.cluster.OnFallbackConnection; observe != nil {
		observe()
	}
	reset := func() { c.client.cluster.After(c.drawDelay(), c.resetConnection) }
	if c.removeFallback = p.node.AddFallback(c.ticket, clientKey, c.client.getSource(), reset); c.removeFallback == nil {
		reset()
	}
	return c.removeFallback != nil
}
