package blocking

import (
	"context"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// An exchange is one message on one connection, and the replica's answer to it. The connection's
// mutex guards the fields after wakeup.
type exchange struct {
	connection *connection
	id         uint64
	// attempt is nil unless the exchange belongs to a call.
	attempt           *calling.Attempt[*replica]
	isSubmit, isHedge bool
	wakeup            chan<- struct{}

	state      exchangeState
	isAccepted bool
	// isAwaitingChain is set while a reply waits for the epoch that it needs.
	isAwaitingChain bool
}

type exchangeState struct {
	// wasSent is set once the message may have left the process.
	wasSent bool
	// Either reply or err is set with isDone. The err of a Refused is its *schema.Refusal.
	isDone bool
	reply  protocol.Message
	err    error
}

func (e *exchange) getState() exchangeState {
	e.connection.mutex.Lock()
	defer e.connection.mutex.Unlock()
	return e.state
}

// cancel ends the exchange if it is pending, and withdraws a request that the replica may have queued.
func (e *exchange) cancel() {
	e.connection.mutex.Lock()
	defer e.connection.mutex.Unlock()
	if !e.state.isDone && e.state.wasSent && (e.isSubmit || e.isHedge) {
		// If this is lost, the replica only does needless work.
		_ = e.connection.socket.Send(wire.Marshal(&protocol.Frame{CallID: e.id, Message: &protocol.Cancel{}}))
	}
	e.finishLocked(nil, calling.ErrNoResponse)
}

// cancelIfUnsent ends the exchange if its message still waits for the connection.
func (e *exchange) cancelIfUnsent() {
	e.connection.mutex.Lock()
	defer e.connection.mutex.Unlock()
	if !e.state.wasSent {
		e.finishLocked(nil, calling.ErrNoResponse)
	}
}

func (e *exchange) finishLocked(reply protocol.Message, err error) {
	if e.state.isDone {
		return
	}
	delete(e.connection.pending, e.id)
	e.state.isDone, e.state.reply, e.state.err = true, reply, err
	signal(e.wakeup)
}

// signal wakes the receiver of a channel with a capacity of one, and never blocks.
func signal(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

// roundTrip sends message on one connection and waits for a reply of type R.
func roundTrip[R protocol.Message](ctx context.Context, c *connection, message protocol.Message) (reply R, err error) {
	wakeup := make(chan struct{}, 1)
	e := c.startExchange(message, nil, wakeup)
	select {
	case <-wakeup:
	case <-ctx.Done():
		e.cancel()
	}
	state := e.getState()
	if state.err != nil {
		return reply, state.err
	}
	return castReply[R](state.reply)
}

func castReply[R protocol.Message](message protocol.Message) (R, error) {
	reply, ok := message.(R)
	if !ok {
		return reply, fmt.Errorf("reply is a %T, expected a %T", message, reply)
	}
	return reply, nil
}
