package client

import (
	"math"
	"math/rand/v2"

	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/schema"
)

func init() {
	clienthook.NewAgentClient = func(config any) (any, error) { return newForSender(config.(Config), 0) }
}

func generateProgramSender() schema.SenderID { return 1 + rand.N[schema.SenderID](math.MaxUint64) }

// getSender returns the ID in this client's registrations and heartbeats.
func (c *Client) getSender() schema.SenderID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sender
}

// chooseEndpointSender is getSender for a monitored endpoint. Under state version 2 that follows the whole
// host, for which a program then sends its heartbeats until it ends.
func (c *Client) chooseEndpointSender(stateVersion uint16) schema.SenderID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sender != 0 && stateVersion < 3 {
		c.sender = 0
		if c.onHostKeyChange != nil {
			c.onHostKeyChange()
		}
	}
	return c.sender
}
