package ingress

import (
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxUnenrolledSubmissions bounds the unanswered submissions of a connection whose key is not enrolled.
const maxUnenrolledSubmissions = 1024

// A Client holds the submissions of one connection.
type Client struct {
	intake *Intake
	key    schema.PublicKey
	// account is empty until the key has submitted a request while enrolled.
	account admission.Account
	// awaited holds the call IDs of the submissions that are neither answered nor cancelled.
	awaited         map[uint64]bool
	submissionCount int
}

// NewClient returns the Client of a connection that has proved key, which is zero if it is anonymous.
func (i *Intake) NewClient(key schema.PublicKey) *Client {
	return &Client{intake: i, key: key, awaited: map[uint64]bool{}}
}

// Cancel suppresses the reply to the call id, and drops its request if that is still queued.
func (c *Client) Cancel(id uint64) { delete(c.awaited, id) }

// Close cancels all calls. The Client must not be used afterwards.
func (c *Client) Close() { c.awaited = nil }

// GetAccount is evaluated for each call, since a host enrols or is revoked on an open connection.
func (c *Client) GetAccount() admission.Account {
	view := c.intake.Executor.GetView()
	if !view.MayReadNames(c.key) {
		return unenrolledAccount
	}
	if c.account == "" {
		c.account = GetAccount(view, c.key)
	}
	return c.account
}

// GetOwnerAccount is GetAccount for any key. A retired key shares the account of its owner, and unknown keys share one.
func GetOwnerAccount(view *state.View, key schema.PublicKey) admission.Account {
	switch owner := view.GetKeyOwner(key); {
	case view.MayReadNames(key):
		return GetAccount(view, key)
	case owner != "":
		return admission.Account("host " + owner)
	default:
		return unenrolledAccount
	}
}

// Submit either returns a refusal, or calls reply with an Accepted and later with the result.
func (c *Client) Submit(id uint64, encoded []byte, reply func(protocol.Message)) *schema.Refusal {
	if refusal := c.intake.CheckQuorum(); refusal != nil {
		return refusal
	}
	account := c.GetAccount()
	if account == unenrolledAccount && c.submissionCount >= maxUnenrolledSubmissions {
		return protocol.RefuseFor(time.Second, schema.Overloaded, "the connection has %d unanswered requests", c.submissionCount)
	}
	refusal := c.intake.submitRequest(encoded, waiter{c, account, id, func(message protocol.Message) {
		c.submissionCount--
		if c.awaited[id] {
			delete(c.awaited, id)
			reply(message)
		}
	}})
	if refusal == nil {
		c.submissionCount++
		c.awaited[id] = true
		reply(&protocol.Accepted{})
	}
	return refusal
}
