package replica

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A share may have refusalBurst calls refused at once, and refusalRate per second. Beyond that its
// connections are not read, for at most maxReadPause after the last refusal.
const (
	refusalRate, refusalBurst = 1000, 10_000
	maxReadPause              = time.Second
)

// queryGateSize bounds one share's callbacks on the loop, other than submissions and cancellations. A query can
// cost much more than those.
const queryGateSize = 8

// A shareKey is an enrolled key or, since anyone can create other keys, a source address.
type shareKey struct {
	key    schema.PublicKey
	source netip.Prefix
}

// A clientShare is the part of the loop that the connections with one shareKey have together.
type clientShare struct {
	// turn lets one of them wait for the loop at a time, so that more connections gain nothing.
	turn      sync.Mutex
	queryGate gate
	refusals  *rate.Limiter
}

func newClientShare() *clientShare {
	return &clientShare{queryGate: make(gate, queryGateSize), refusals: rate.NewLimiter(refusalRate, refusalBurst)}
}

// chargeRefusal never blocks.
func (s *clientShare) chargeRefusal() {
	if s.getReadPause() < maxReadPause {
		s.refusals.Reserve()
	}
}

// getReadPause returns the time until the share is within its rate of refusals, or 0.
func (s *clientShare) getReadPause() time.Duration {
	return max(0, time.Duration(-s.refusals.Tokens()/refusalRate*float64(time.Second)))
}

// runInTurn runs deliver once the share may make another call.
func (s *clientShare) runInTurn(ctx context.Context, deliver func()) {
	s.turn.Lock()
	defer s.turn.Unlock()
	if pause := s.getReadPause(); pause > 0 {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	deliver()
}

// enterGate blocks while call would exceed queryGateSize. Call leave once the loop has handled it.
func (s *clientShare) enterGate(ctx context.Context, call protocol.Message) (leave func()) {
	switch call.(type) {
	case *protocol.Submit, *protocol.Cancel:
		return func() {}
	}
	select {
	case s.queryGate <- struct{}{}:
		return func() { <-s.queryGate }
	case <-ctx.Done():
		return func() {}
	}
}
