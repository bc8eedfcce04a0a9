package client

import (
	"errors"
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
func (c *Client) chooseEndpointSender(stateVersion uint16) (sender schema.SenderID) {
	if stateVersion >= senderStateVersion {
		sender = c.sender
	}
	c.addUsedSender(sender)
	return sender
}

// addUsedSender makes the client send heartbeats for sender until it is closed, since only an Identity repeats its registration.
func (c *Client) addUsedSender(sender schema.SenderID) {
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
}

// executeWithHostFallback calls execute with options, and again without the sender ID if needsFallback holds for its error.
// So an endpoint follows the host's mark when the host has reached its limit of senders.
func (c *Client) executeWithHostFallback(
	options *schema.EndpointOptions, needsFallback func(error) bool, execute func(*schema.EndpointOptions) (*schema.Receipt, error),
) (*schema.Receipt, error) {
	receipt, err := execute(options)
	if !c.config.SendHeartbeats || options.Get().Sender == 0 || !needsFallback(err) {
		return receipt, err
	}
	hostOptions := *options
	hostOptions.Sender = 0
	receipt, err = execute(&hostOptions)
	if unknown, isUnknown := errors.AsType[*OutcomeUnknownError](err); err == nil || isUnknown && unknown.Rejection == nil {
		c.addUsedSender(0)
	}
	return receipt, err
}

// isConfirmedSenderLimit is needsFallback for a call that may commit only once.
func isConfirmedSenderLimit(err error) bool { return IsRejected(err, schema.SenderLimit) }

// isAnySenderLimit is needsFallback for an Identity, which also repeats a request with an unknown outcome.
func isAnySenderLimit(err error) bool {
	rejected := FindRejection(err)
	return rejected != nil && rejected.Refusal.Code == schema.SenderLimit
}

// lacksEndpointOptions reports whether stateVersion lacks an option of this client's monitored or unhealthy endpoints.
func (c *Client) lacksEndpointOptions(stateVersion uint16) bool {
	return stateVersion == 1 || stateVersion < senderStateVersion && c.config.SendHeartbeats && c.sender != 0
}
