package largefleet

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

const (
	// joinTimeout bounds the time between the starts of the first machine and the last.
	joinTimeout = 3 * time.Minute
	// maxQueueLength covers the updates of several minutes, which a paused shard does not read.
	maxQueueLength = 1 << 14
)

// A message passes between the coordinator and a participant, which is a machine or a shard. It carries only data of
// the measurement. Both ends know from their own options which one comes next:
//
//	machine:    Name, Run, Members ->  <- Genesis;  serving ->  <- Tokens;  relays listed ->
//	shard:      Name ->  <- Setup, Receipts
//	an outage:  from machines: repaired ->  <- all repaired
//	each phase: prepared, LiveHeap ->  <- Start;  from shards: Result ->;  to machines: <- finished;  Usage ->;  <- Capacity, IsLast
//
// An update, with Receipts, Usage or Progress, and a Failure may come at any time.
type message struct {
	IsUpdate bool
	Failure  string

	Name, Run string
	// Members maps a replica's name to its member.toml, and Tokens a kind of role to its join token.
	Members map[string][]byte
	Genesis []byte
	Tokens  map[roleKind]string
	Setup   *fleetSetup

	LiveHeap int64
	Start    time.Time
	// Leadership comes from machines before and after a phase, and goes to them with Start.
	Leadership leadership
	Result     *shardResult
	Usage      *machineUsage
	Progress   *shardProgress
	// RejoinTime is that of a restarted replica, and Exits counts the processes that have exited without a fault.
	RejoinTime time.Duration
	Exits      errorTally
	// Capacity is the rate of the first issuance.
	Capacity float64
	IsLast   bool

	Receipts *receiptBatch
}

// A link is one end of the connection between the coordinator and a participant.
type link struct {
	peerName           string
	connection         net.Conn
	outgoing, incoming chan *message
	// lifetime has the cause with which the connection has ended.
	lifetime context.Context
	cancel   context.CancelCauseFunc
}

// newLink calls handleUpdate on a goroutine of its own, before any later message is received.
func newLink(connection net.Conn, peerName string, handleUpdate func(*message)) *link {
	l := &link{peerName: peerName, connection: connection, outgoing: make(chan *message, maxQueueLength), incoming: make(chan *message, maxQueueLength)}
	l.lifetime, l.cancel = context.WithCancelCause(context.Background())
	go func() {
		defer close(l.incoming)
		for decoder := gob.NewDecoder(connection); ; {
			received := new(message)
			switch err := decoder.Decode(received); {
			case err != nil:
				l.cancel(err)
				return
			case received.Failure != "":
				l.cancel(errors.New(received.Failure))
				return
			case received.IsUpdate:
				handleUpdate(received)
			default:
				l.incoming <- received
			}
		}
	}()
	go func() {
		defer connection.Close()
		for encoder := gob.NewEncoder(connection); ; {
			select {
			case <-l.lifetime.Done():
				return
			case next := <-l.outgoing:
				if encoder.Encode(next) != nil { // The reader gets the cause.
					<-l.lifetime.Done()
				}
			}
		}
	}()
	return l
}

// dialCoordinator retries for joinTimeout, and sends hello.
func dialCoordinator(ctx context.Context, address string, hello *message, handleUpdate func(*message)) (*link, error) {
	var connection net.Conn
	err := waitUntil(ctx, joinTimeout, func(ctx context.Context) (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, "tcp", address)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("connect to the coordinator: %w", err)
	}
	l := newLink(connection, string(coordinatorRole), handleUpdate)
	l.send(hello)
	return l, nil
}

// send does not wait. The caller must not modify next afterwards.
func (l *link) send(next *message) {
	select {
	case l.outgoing <- next:
	default:
		l.cancel(fmt.Errorf("%d messages are unread", maxQueueLength))
	}
}

func (l *link) receive(ctx context.Context) (*message, error) {
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for %s: %w", l.peerName, context.Cause(ctx))
	case received, isOpen := <-l.incoming:
		if !isOpen {
			return nil, fmt.Errorf("%s: %w", l.peerName, context.Cause(l.lifetime))
		}
		return received, nil
	}
}

func (l *link) exchange(ctx context.Context, next *message) (*message, error) {
	l.send(next)
	return l.receive(ctx)
}

// closeAfter sends last, and gives the peer closeTimeout to close the connection first.
func (l *link) closeAfter(last *message) {
	const closeTimeout = 5 * time.Second
	l.send(last)
	fleet.SleepUntil(l.lifetime, time.Now().Add(closeTimeout))
	l.close()
}

func (l *link) close() {
	l.cancel(net.ErrClosed)
	l.connection.Close()
}

// waitUntil repeats check until it succeeds, and returns its last error after timeout.
func waitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if fleet.SleepUntil(ctx, time.Now().Add(statusInterval)); ctx.Err() != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}
