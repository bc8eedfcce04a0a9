package blocking

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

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

// A commitPolicy says whether both a request and its fallback may commit.
type commitPolicy bool

const (
	commitOnce commitPolicy = false
	// allowDuplicate is for an Identity, which also repeats a request with an unknown outcome.
	allowDuplicate commitPolicy = true
)

// executeEndpointRequest is executeAsHost with the fallback at the sender limit.
func (c *Client) executeEndpointRequest(
	ctx context.Context, options *schema.EndpointOptions, policy commitPolicy, buildOperation func(*schema.EndpointOptions) schema.Operation,
) (*submit.Result, error) {
	var unknown *submit.OutcomeUnknownError
	return c.executeWithHostFallback(options, func(options *schema.EndpointOptions) (*submit.Result, error) {
		operation := buildOperation(options)
		if unknown != nil && policy == commitOnce {
			return c.submitAlternative(ctx, unknown, operation)
		}
		_, isIssue := operation.(*schema.Issue)
		result, err := c.execute(ctx, submit.Request{Build: submit.Fixed(operation), NeedsCertificate: isIssue, HasSenderFallback: c.config.SendHeartbeats})
		unknown, _ = errors.AsType[*submit.OutcomeUnknownError](err)
		return result, err
	})
}

// executeWithHostFallback calls execute with options, and again without the sender ID after a SenderLimit.
// So an endpoint follows the host's mark when the host has reached its limit of senders.
func (c *Client) executeWithHostFallback(options *schema.EndpointOptions, execute func(*schema.EndpointOptions) (*submit.Result, error)) (*submit.Result, error) {
	result, err := execute(options)
	rejected := submit.FindRejection(err)
	if !c.config.SendHeartbeats || options.Get().Sender == 0 || rejected == nil || rejected.Refusal.Code != schema.SenderLimit {
		return result, err
	}
	hostOptions := *options
	hostOptions.Sender = 0
	result, err = execute(&hostOptions)
	if unknown, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err); err == nil || isUnknown && unknown.Rejection == nil {
		c.addUsedSender(0)
	}
	return result, err
}

// lacksEndpointOptions reports whether stateVersion lacks an option of this client's monitored or unhealthy endpoints.
func (c *Client) lacksEndpointOptions(stateVersion uint16) bool {
	return stateVersion == 1 || stateVersion < senderStateVersion && c.config.SendHeartbeats && c.sender != 0
}

// NewForAgent is New without a sender ID, so that the endpoints outlast a restart, a reboot or a move of the agent.
func NewForAgent(config Config) (*Client, error) { return newClient(config, options{}) }
