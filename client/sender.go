package client

import (
	"context"
	"math/rand/v2"

	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/schema"
)

func init() {
	clienthook.NewAgentClient = func(config any, sender schema.SenderID) (any, error) { return newForSender(config.(Config), sender) }
}

func generateProgramSender() schema.SenderID { return 1 + rand.N(schema.AgentSenderFlag-1) }

// getSender returns the ID in this client's requests and heartbeats under stateVersion.
func (c *Client) getSender(stateVersion uint16) schema.SenderID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sender.IsAgent() && stateVersion < 3 {
		return 0
	}
	return c.sender
}

// chooseEndpointSender is getSender for a monitored endpoint. Under state version 2 that follows the whole
// host, for which a program then sends its heartbeats until it ends.
func (c *Client) chooseEndpointSender(stateVersion uint16) schema.SenderID {
	c.mutex.Lock()
	if !c.sender.CoversHost() && stateVersion < 3 {
		c.sender = 0
		if c.onHostKeyChange != nil {
			c.onHostKeyChange()
		}
	}
	c.mutex.Unlock()
	return c.getSender(stateVersion)
}

// getRemovalSender returns the ID in a Deregister or a Release.
func (c *Client) getRemovalSender(ctx context.Context) (schema.SenderID, error) {
	if !c.getSender(schema.LatestStateVersion).IsAgent() {
		return 0, nil
	}
	head, err := c.getRecentHead(ctx)
	if err != nil {
		return 0, err
	}
	return c.getSender(head.Seal.StateVersion), nil
}

// listOwnSenders returns the IDs whose marks this client clears.
func (c *Client) listOwnSenders() []schema.SenderID {
	sender := c.getSender(schema.LatestStateVersion)
	if sender.IsAgent() {
		return []schema.SenderID{0, sender}
	}
	return []schema.SenderID{sender}
}

// IsTakeoverRefused reports whether err rejects a change to the endpoint of a running agent with the same host key.
// The same change succeeds once that agent is marked down.
func IsTakeoverRefused(err error) bool {
	rejected := FindRejection(err)
	return rejected != nil && rejected.Refusal.Code == schema.Conflict && rejected.Refusal.RetryAfter > 0
}
