package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// plannerTimeout is the --timeout of `septet recover`, and plannerCallTimeout that of each of its calls.
	plannerTimeout     = 15 * time.Second
	plannerCallTimeout = time.Second
)

var errUnreachable = errors.New("no replica has answered")

// NewPlanner returns the planner of `septet recover` on a machine that knows only the genesis and the address of every replica.
func (c *Cluster) NewPlanner() *planner.Planner {
	chain, err := verify.NewChain(c.Genesis, c.Genesis.Hash())
	c.require(err)
	config := planner.Config{Network: plannerNetwork{c}, Chain: chain, Timeout: plannerTimeout, CollectPages: state.CollectHistoryPages}
	for _, replica := range c.Replicas {
		config.Addresses = append(config.Addresses, replica.Address)
	}
	return planner.New(config)
}

// ApproveRecovery replaces the approvals of request by those of AdminKeys, and lets the checker accept its link.
func (c *Cluster) ApproveRecovery(request *protocol.SignRecovery) {
	request.Approvals = nil
	for _, key := range c.AdminKeys {
		signature := schema.Sign(key, request.Plan.ApprovalMessage(c.Genesis.Hash()))
		request.Approvals = append(request.Approvals, schema.Approval{Key: schema.PublicKeyOf(key), Signature: signature})
	}
	c.checker.approvals = append(c.checker.approvals, approvedPlan{new(request.Plan), c.Now()})
}

// Recover plans, approves and submits a recovery, and runs the cluster until the new generation has a head.
func (c *Cluster) Recover(options planner.Options) (*schema.RecoveryPlan, error) {
	request, err := c.NewPlanner().Plan(options)
	if err != nil {
		return nil, err
	}
	c.ApproveRecovery(request)
	_, err = c.NewPlanner().Submit(request)
	return &request.Plan, err
}

// A plannerNetwork implements planner.Network. Each of its methods runs the cluster.
type plannerNetwork struct{ *Cluster }

func (n plannerNetwork) Now() time.Time { return n.clock.WallTime().Add(n.ClockOffset) }

func (n plannerNetwork) Sleep(delay time.Duration) error { return n.RunFor(delay) }

func (n plannerNetwork) CallAll(calls []planner.Call) []planner.Reply {
	replies, pendingCount := make([]planner.Reply, len(calls)), 0
	for i, call := range calls {
		replies[i].Err = errUnreachable
		index := slices.IndexFunc(n.Replicas, func(r *Replica) bool { return r.Address == call.Address && r.Node != nil })
		if index >= 0 {
			pendingCount++
			n.Replicas[index].callAnonymously(call.Message, func(reply planner.Reply) { replies[i], pendingCount = reply, pendingCount-1 })
		}
	}
	n.clock.RunUntil(plannerCallTimeout, func() bool { return pendingCount == 0 })
	return slices.Clone(replies)
}

// callAnonymously makes one call on a connection of its own. It never calls done if the process ends first or does not answer.
func (r *Replica) callAnonymously(message protocol.Message, done func(planner.Reply)) {
	c, p, encoded := r.cluster, r.process, wire.Marshal(&protocol.Frame{CallID: 1, Message: message})
	if len(encoded) > protocol.MaxCallLength {
		c.violate("a %T has %d bytes, expected at most %d", message, len(encoded), protocol.MaxCallLength)
	}
	p.After(c.Network.drawDelay(), func() {
		var call protocol.Frame
		if !c.require(wire.Unmarshal(encoded, &call)) || p.directory.SigningKey == nil {
			return
		}
		key := schema.PublicKeyOf(p.directory.SigningKey)
		p.inbox.NewSession(schema.PublicKey{}, func(frame protocol.Frame) {
			var received protocol.Frame
			c.require(wire.Unmarshal(protocol.EncodeReply(frame), &received))
			reply := planner.Reply{Key: key, Message: received.Message}
			switch message := received.Message.(type) {
			case *protocol.Refused:
				reply.Message, reply.Err = nil, &message.Refusal
			case *protocol.RecoverySignature:
				c.checker.observePromise(r, &call.Message.(*protocol.SignRecovery).Plan)
			}
			c.After(c.Network.drawDelay(), func() { done(reply) })
		}).Handle(call)
	})
}
