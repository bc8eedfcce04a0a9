package peers

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

var errOversizedResult = fmt.Errorf("%w: the result of a request has more than a receipt and a certificate", calling.ErrInvalidReply)

// An exchange is one message on one connection, and the peer's answer to it.
type exchange struct {
	connection *Connection
	id         uint64
	// message is nil once it has been sent.
	message                                protocol.Message
	needsAuthentication, isSubmit, isHedge bool
	// attempt is nil unless the exchange belongs to a call.
	attempt *calling.Attempt[*Peer]
	// onEnd runs on the loop after the exchange has ended, and never within a method of the exchange.
	onEnd func()
	// download is that of the call's Options.
	download func(*sched.Scope, trust.Peer, *protocol.LongRevocationList, func(protocol.Message, error))

	// wasSent is set once the message may have left the process.
	wasSent bool
	// cancelPreparation is set while a reply waits for the epochs or the pages that it needs.
	cancelPreparation func()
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
	if err := c.scope.Err(); err != nil {
		e.finish(nil, err)
		return e
	}
	c.pending[e.id], e.message = e, message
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
	if frame := (protocol.Frame{CallID: e.id, Message: e.message}); e.isSubmit || e.isHedge {
		c.requests.Send(frame)
	} else if err := c.sendFrame(frame); err != nil {
		e.finish(nil, err)
		return true
	}
	e.wasSent, e.message = true, nil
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

func (c *Connection) sendFrame(frame protocol.Frame) error {
	payload, err := wire.Encode(&frame)
	if err != nil {
		return err
	}
	return c.socket.Send(payload)
}

// sendRequests takes a frame of c.requests. If a protocol.Cancel is lost, the peer only does needless work.
func (c *Connection) sendRequests(frame protocol.Frame) {
	if err := c.sendFrame(frame); err != nil {
		for _, call := range frame.Unpack() {
			if e := c.pending[call.CallID]; e != nil {
				e.wasSent = false
				e.finish(nil, err)
			}
		}
	}
}

func (e *exchange) handleReply(message protocol.Message) {
	if _, isAccepted := message.(*protocol.Accepted); isAccepted {
		if e.attempt != nil {
			e.attempt.Acknowledge()
		}
		return
	}
	if e.cancelPreparation != nil {
		return
	}
	if long, isLong := message.(*protocol.LongRevocationList); isLong && e.download != nil {
		scope := e.connection.scope.NewChild()
		e.cancelPreparation = scope.Close
		e.attempt.Acknowledge()
		e.download(scope, e.connection, long, e.finish)
		return
	}
	if committed, isCommitted := message.(*protocol.Committed); isCommitted && (e.isSubmit || e.isHedge) && !committed.MayAnswerRequest() {
		e.finish(nil, errOversizedResult)
		return
	}
	e.cancelPreparation = e.connection.Session.PrepareReply(message, func(err error) {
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
		e.connection.requests.Send(protocol.Frame{CallID: e.id, Message: &protocol.Cancel{}})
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
		e.hasEnded, e.reply, e.err, e.message = true, reply, err, nil
		if e.cancelPreparation != nil {
			e.cancelPreparation()
		}
		e.connection.set.env.After(0, e.onEnd)
	}
}

// mayBeForwarded reports whether the replica of an ended exchange may have forwarded its request.
func (e *exchange) mayBeForwarded() bool {
	refusal := GetRefusal(e.err)
	return e.wasSent && (refusal == nil || protocol.IsForwarded(refusal))
}
