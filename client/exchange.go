package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// maxEstimate bounds the wait that a replica can announce.
const maxEstimate = 5 * time.Minute

// An exchange is one message on one connection, and the replica's answer to it. The connection's
// mutex guards the fields after startedAt.
type exchange struct {
	connection *connection
	id         uint64
	startedAt  time.Time

	isEarlyHedge bool
	wakeups      []chan<- struct{}
	state        exchangeState
	// isAwaitingChain is set while a reply waits for the epoch that it needs.
	isAwaitingChain bool
	// reportedOnce lets the calls that share a probe verify its reports once.
	reportedOnce sync.Once
}

type exchangeState struct {
	// wasSent is set once the message may have left the process.
	wasSent bool
	// dueAt is when the first Accepted expects the reply. Later ones cannot postpone it.
	dueAt time.Time
	// Either reply or err is set at doneAt. The err of a Refused is its *schema.Refusal.
	doneAt time.Time
	reply  protocol.Message
	err    error
	// isSilent says that the connection has received nothing since the exchange started, or for
	// probeTimeout since a later message.
	isSilent bool
}

func (s *exchangeState) isDone() bool { return !s.doneAt.IsZero() }

func (e *exchange) getState() exchangeState { return e.subscribe(nil) }

// subscribe returns the state. Unless the exchange is done, its end also signals wakeup.
func (e *exchange) subscribe(wakeup chan<- struct{}) exchangeState {
	e.connection.mutex.Lock()
	defer e.connection.mutex.Unlock()
	if wakeup != nil && !e.state.isDone() {
		e.wakeups = append(e.wakeups, wakeup)
	}
	state := e.state
	unansweredSince := e.connection.unansweredSince
	state.isSilent = !e.connection.receivedAt.After(e.startedAt) || !unansweredSince.IsZero() && time.Since(unansweredSince) > probeTimeout
	return state
}

// cancel ends the exchange if it is pending, and withdraws a request that the replica has queued.
func (e *exchange) cancel() {
	e.connection.mutex.Lock()
	defer e.connection.mutex.Unlock()
	e.cancelLocked(errNoResponse)
}

func (e *exchange) cancelLocked(err error) {
	if !e.state.isDone() && (!e.state.dueAt.IsZero() || e.isEarlyHedge && e.state.wasSent) {
		// If this is lost, the replica only does needless work.
		_ = e.connection.socket.Send(wire.Marshal(&protocol.Frame{CallID: e.id, Message: &protocol.Cancel{}}))
	}
	e.finishLocked(nil, err)
}

func (e *exchange) finishLocked(reply protocol.Message, err error) {
	if e.state.isDone() {
		return
	}
	if delete(e.connection.pending, e.id); e.isEarlyHedge {
		e.connection.earlyHedgeCount--
	}
	e.state.doneAt, e.state.reply, e.state.err = time.Now(), reply, err
	e.wakeSubscribers()
	e.wakeups = nil
}

// wakeSubscribers needs the connection's mutex.
func (e *exchange) wakeSubscribers() {
	for _, wakeup := range e.wakeups {
		signal(wakeup)
	}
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
	e := c.start(message, wakeup)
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
