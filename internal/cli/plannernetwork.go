package cli

import (
	"context"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/planner"
)

// plannerCallTimeout covers a dial and one call.
const plannerCallTimeout = 3 * time.Second

// A plannerNetwork implements planner.Network. It does not use the session's connections, since those
// authenticate only members of the client's latest epoch, and a recovery may need others.
type plannerNetwork struct {
	ctx context.Context
	// idle holds the open *transport.ReplicaConn of each address that has no call in progress.
	idle sync.Map
}

func newPlannerNetwork(ctx context.Context) *plannerNetwork { return &plannerNetwork{ctx: ctx} }

func (n *plannerNetwork) close() {
	for _, conn := range n.idle.Range {
		conn.(*transport.ReplicaConn).Close()
	}
}

// Now implements planner.Network.
func (*plannerNetwork) Now() time.Time { return time.Now() }

// Sleep implements planner.Network.
func (n *plannerNetwork) Sleep(delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-n.ctx.Done():
	}
	return context.Cause(n.ctx)
}

// CallAll implements planner.Network.
func (n *plannerNetwork) CallAll(calls []planner.Call) []planner.Reply {
	ctx, cancel := context.WithTimeoutCause(n.ctx, plannerCallTimeout, calling.ErrNoResponse)
	defer cancel()
	replies := make([]planner.Reply, len(calls))
	var group sync.WaitGroup
	for i, call := range calls {
		group.Go(func() {
			if replies[i] = n.makeCall(ctx, call); replies[i].Err != nil && ctx.Err() != nil {
				replies[i].Err = context.Cause(ctx)
			}
		})
	}
	group.Wait()
	return replies
}

func (n *plannerNetwork) makeCall(ctx context.Context, call planner.Call) planner.Reply {
	stored, _ := n.idle.LoadAndDelete(call.Address)
	conn, isOpen := stored.(*transport.ReplicaConn)
	if !isOpen {
		var err error
		if conn, err = transport.Dial(ctx, call.Address, nil); err != nil {
			return planner.Reply{Err: err}
		}
	}
	defer context.AfterFunc(ctx, conn.Close)()
	message, err := conn.Call(call.Message)
	if err != nil {
		conn.Close()
		return planner.Reply{Key: conn.PeerKey(), Err: err}
	}
	n.idle.Store(call.Address, conn)
	if refused, isRefused := message.(*protocol.Refused); isRefused {
		return planner.Reply{Key: conn.PeerKey(), Err: &refused.Refusal}
	}
	return planner.Reply{Key: conn.PeerKey(), Message: message}
}
