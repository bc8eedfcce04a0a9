package client

import (
	"math/rand/v2"
	"slices"

	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

func init() {
	clienthook.NewAgentClient = func(config any) (any, error) { return newForSender(config.(Config), 0) }
}

// senderStateVersion is the first state version with sender IDs.
const senderStateVersion = 3

func generateProgramSender() schema.SenderID { return 1 + rand.N(heartbeat.HostFlag-1) }

// listSenders returns the IDs whose marks this client's endpoints may follow. The host's is 0, and comes last.
// The caller holds the mutex.
func (c *Client) listSenders() []schema.SenderID {
	if len(c.usedSenders) == 0 {
		return []schema.SenderID{c.sender}
	}
	return c.usedSenders
}

// getSender returns the ID that this client's identities have, or will have after their next registration.
func (c *Client) getSender() schema.SenderID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listSenders()[0]
}

// getHeartbeatSender returns the sender field of a heartbeat that counts for all of listSenders.
func (c *Client) getHeartbeatSender() schema.SenderID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.usedSenders) > 1 {
		return c.sender | heartbeat.HostFlag
	}
	return c.listSenders()[0]
}

// chooseEndpointSender returns the ID for a monitored endpoint, which under state version 2 follows the whole host.
// The client sends heartbeats for that ID until it is closed, since only an Identity repeats its registration.
func (c *Client) chooseEndpointSender(stateVersion uint16) (sender schema.SenderID) {
	if stateVersion >= senderStateVersion {
		sender = c.sender
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.usedSenders, sender) {
		previous := c.listSenders()
		if len(c.usedSenders) == 0 {
			c.usedSenders = []schema.SenderID{sender}
		} else {
			c.usedSenders = []schema.SenderID{c.sender, 0}
		}
		if c.onHostKeyChange != nil && !slices.Equal(previous, c.usedSenders) {
			c.onHostKeyChange()
		}
	}
	return sender
}

// lacksEndpointOptions reports whether stateVersion lacks an option of this client's monitored or unhealthy endpoints.
func (c *Client) lacksEndpointOptions(stateVersion uint16) bool {
	return stateVersion == 1 || stateVersion < senderStateVersion && c.config.SendHeartbeats && c.sender != 0
}
