package ingress

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxUnenrolledSubmissions bounds the unanswered submissions of a connection whose key is not enrolled.
const maxUnenrolledSubmissions = 1024

// A Client holds the submissions of one connection.
type Client struct {
	frontend *Frontend
	key      schema.PublicKey
	// payer is that of the connection's own calls in the state of payerSlot. Its Relay is set if key is a granted relay's.
	payer     admission.Payer
	payerSlot uint64
	// hostAccount, unless empty, is that of hostKey in the same state. A relay sends a host's requests together.
	hostKey     schema.PublicKey
	hostAccount admission.Account
	// awaited holds the calls that are neither answered nor cancelled, by ID.
	awaited         map[uint64]*waiter
	submissionCount int
}

// NewClient returns the Client of a connection that has proved key, which is zero if it is anonymous.
func (f *Frontend) NewClient(key schema.PublicKey) *Client {
	return &Client{frontend: f, key: key, awaited: map[uint64]*waiter{}}
}

// Cancel suppresses the reply to the call id, and drops its request if that is queued and no longer needed.
func (c *Client) Cancel(id uint64) {
	if w := c.awaited[id]; w != nil {
		delete(c.awaited, id)
		w.isCancelled = true
		w.submission.awaitedCount--
		if s := w.submission; s.queue == &c.frontend.queue && s.isDroppable() {
			c.frontend.dropSubmission(s)
		}
	}
}

// Close cancels all calls. The Client must not be used afterwards.
func (c *Client) Close() {
	for _, id := range slices.Sorted(maps.Keys(c.awaited)) {
		c.Cancel(id)
	}
}

// getPayer follows the state, since a host enrols, is revoked or loses its grant on an open connection.
func (c *Client) getPayer() admission.Payer {
	if view := c.frontend.Executor.GetView(); c.payer.Account == "" || c.payerSlot != view.Seal().Slot {
		c.payer, c.payerSlot, c.hostAccount = admission.Payer{Account: getCallerAccount(view, c.key)}, view.Seal().Slot, ""
		if _, isRelay := view.FindRelay(c.key); isRelay {
			c.payer.Relay = c.payer.Account
		}
	}
	return c.payer
}

// GetAccount returns the account of the connection's key.
func (c *Client) GetAccount() admission.Account { return c.getPayer().Account }

// IsRelay reports whether the connection's key is that of a granted relay.
func (c *Client) IsRelay() bool { return c.getPayer().Relay != "" }

// getCallerAccount is GetAccount for any key. Those that are not enrolled share one account.
func getCallerAccount(view *state.View, key schema.PublicKey) admission.Account {
	if name, isHost := view.FindHost(key); isHost {
		return admission.Account("host " + name)
	}
	if view.MayReadNames(key) {
		return GetAccount(view, key)
	}
	return unenrolledAccount
}

// Submit either returns a refusal, or calls reply with an Accepted and later with the result.
func (c *Client) Submit(id uint64, encoded []byte, reply func(protocol.Message)) *schema.Refusal {
	return c.startCall(encoded, &waiter{client: c, payer: c.getPayer(), key: c.key, callID: id, reply: reply})
}

// Hedge is Submit for a protocol.Hedge.
func (c *Client) Hedge(id uint64, encoded []byte, reply func(protocol.Message)) *schema.Refusal {
	if refusal := c.frontend.checkHedge(c.getPayer()); refusal != nil {
		return refusal
	}
	return c.Submit(id, encoded, reply)
}

// SubmitRelayed is Submit or Hedge with signed permanent refusals. Only a granted relay selects the account.
func (c *Client) SubmitRelayed(id uint64, call *protocol.RelayedSubmit, reply func(protocol.Message)) *schema.Refusal {
	if call.IsHedge {
		if refusal := c.frontend.checkHedge(c.getPayer()); refusal != nil {
			return refusal
		}
	}
	w := &waiter{client: c, payer: c.getPayer(), key: c.key, callID: id, relayed: call, reply: reply}
	if w.payer.Relay != "" {
		if c.hostAccount == "" || c.hostKey != call.Host {
			c.hostKey, c.hostAccount = call.Host, getCallerAccount(c.frontend.Executor.GetView(), call.Host)
		}
		w.payer.Account, w.key = c.hostAccount, call.Host
	}
	return c.startCall(call.Request, w)
}

func (c *Client) startCall(encoded []byte, w *waiter) *schema.Refusal {
	if refusal := c.frontend.CheckQuorum(); refusal != nil {
		return refusal
	}
	if c.payer.Account == unenrolledAccount && c.submissionCount >= maxUnenrolledSubmissions {
		return protocol.RefuseFor(time.Second, schema.Overloaded, "the connection has %d unanswered requests", c.submissionCount)
	}
	c.Cancel(w.callID) // A call replaces one with the same ID.
	if refusal := c.frontend.submitRequest(encoded, w); refusal != nil {
		return refusal
	}
	c.submissionCount++
	c.awaited[w.callID] = w
	w.reply(&protocol.Accepted{})
	return nil
}

// finishCall gives w its final reply. A temporary refusal needs no signature, since a relay could as well drop the call.
func (c *Client) finishCall(w *waiter, reply protocol.Message) {
	c.submissionCount--
	if w.isCancelled {
		return
	}
	delete(c.awaited, w.callID)
	refused, isRefused := reply.(*protocol.Refused)
	if !isRefused || w.relayed == nil || refused.Code.Temporary() {
		w.reply(reply)
		return
	}
	f := c.frontend
	genesis, self, key := f.GetChain().GenesisHash(), f.Peers.GetSelf(), f.Keys.Signing
	f.Scheduler.Go(sched.Urgent, func() { reply = protocol.SignRefusal(genesis, self, key, w.relayed, &refused.Refusal) }, func() { w.reply(reply) })
}
