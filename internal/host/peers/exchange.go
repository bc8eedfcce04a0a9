package peers

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// An exchange is one message on one connection, and the peer's answer to it.
type exchange struct {
	connection *Connection
	id         uint64
	// payload is nil once it has been sent.
	payload                                []byte
	needsAuthentication, isSubmit, isHedge bool
	// attempt is nil unless the exchange belongs to a call.
	attempt *calling.Attempt[*Peer]
	// onEnd runs on the loop after the exchange has ended, and never within a method of the exchange.
	onEnd func()

	// wasSent is set once the message may have left the process.
	wasSent bool
	// isAccepted is set once the peer has claimed to work on the call.
	isAccepted bool
	// isPreparingReply is set while a reply waits for the epochs that it needs.
	isPreparingReply bool
	// Either reply or err is set with hasEnded. The err of a Refused is its *schema.Refusal.
	hasEnded bool
	reply    protocol.Message
	err      error
}

// Call implements trust.Peer. If scope is cancelled first, the error is calling.ErrNoResponse.
func (c *Connection) Call(scope *sched.Scope, message protocol.Message, done func(protocol.Message, error)) {
	var e *exchange
	removeCallback := scope.OnCancel(func() { e.cancel() })
	e = c.startExchange(message, nil, func() {
		removeCallback()
		done(e.reply, e.err)
	})
}

// startExchange sends message, or holds it until the connection is ready. Attempt may be nil.
func (c *Connection) startExchange(message protocol.Message, attempt *calling.Attempt[*Peer], onEnd func()) *exchange {
	c.lastID, c.usedAt = c.lastID+1, c.set.env.Now()
	e := &exchange{connection: c, id: c.lastID, attempt: attempt, onEnd: onEnd, needsAuthentication: trust.NeedsAuthentication(message)}
	switch message := message.(type) {
	case *protocol.Submit:
		e.isSubmit = true
	case *protocol.Hedge:
		e.isHedge = true
	case *protocol.RelayedSubmit:
		e.isSubmit, e.isHedge = !message.IsHedge, message.IsHedge
	}
	payload, err := wire.Encode(&protocol.Frame{CallID: e.id, Message: message})
	if err = cmp.Or(c.scope.Err(), err); err != nil {
		e.finish(nil, err)
		return e
	}
	c.pending[e.id], e.payload = e, payload
	if !e.trySend() {
		c.held = append(c.held, e)
	}
	return e
}

func (c *Connection) sendHeldMessages() { c.held = slices.DeleteFunc(c.held, (*exchange).trySend) }

// trySend sends the message, or drops it if the exchange has ended. It returns false if the message must wait.
func (e *exchange) trySend() bool {
	c := e.connection
	if e.hasEnded {
		return true
	}
	if c.state == dialing || c.state == authenticating && e.needsAuthentication {
		return false
	}
	if err := c.socket.Send(e.payload); err != nil {
		e.finish(nil, err)
		return true
	}
	e.wasSent, e.payload = true, nil
	if e.isSubmit {
		c.set.counters.submits.Add(1)
	} else if e.isHedge {
		c.set.counters.hedges.Add(1)
	}
	if !c.isUnanswered {
		c.unansweredSince, c.isUnanswered = c.set.env.Now(), true
	}
	return true
}

func (e *exchange) handleReply(message protocol.Message) {
	if _, isAccepted := message.(*protocol.Accepted); isAccepted {
		if e.isAccepted = true; e.attempt != nil {
			e.attempt.Acknowledge()
		}
		return
	}
	if e.isPreparingReply {
		return
	}
	e.isPreparingReply = true
	e.connection.Session.PrepareReply(message, func(err error) {
		switch refused, isRefused := message.(*protocol.Refused); {
		case err != nil:
			e.finish(nil, err)
		case isRefused:
			if e.isHedge && refused.Code == schema.Overloaded {
				e.connection.set.counters.probes.Add(1)
			}
			e.finish(nil, &refused.Refusal)
		default:
			e.finish(message, nil)
		}
	})
}

// cancel ends the exchange if it is pending, and withdraws a request that the replica may have queued.
func (e *exchange) cancel() {
	if !e.hasEnded && e.wasSent && (e.isSubmit || e.isHedge) {
		// If this is lost, the replica only does needless work.
		_ = e.connection.socket.Send(wire.Marshal(&protocol.Frame{CallID: e.id, Message: &protocol.Cancel{}}))
	}
	e.finish(nil, calling.ErrNoResponse)
}

// cancelIfUnsent ends the exchange if its message still waits for the connection.
func (e *exchange) cancelIfUnsent() {
	if !e.wasSent {
		e.finish(nil, calling.ErrNoResponse)
	}
}

func (e *exchange) finish(reply protocol.Message, err error) {
	if !e.hasEnded {
		delete(e.connection.pending, e.id)
		e.hasEnded, e.reply, e.err, e.payload = true, reply, err, nil
		e.connection.set.env.After(0, e.onEnd)
	}
}

// mayBeForwarded reports whether the replica of an ended exchange may have forwarded its request.
func (e *exchange) mayBeForwarded() bool {
	refusal := GetRefusal(e.err)
	return e.wasSent && (refusal == nil || protocol.IsForwarded(refusal))
}
