package blocking

import (
	"context"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A resolverCluster implements names.Cluster on the loop of a replicaSet.
type resolverCluster struct {
	names.Tier
	*replicaSet
}

func (s *replicaSet) newResolverCluster() *resolverCluster {
	return &resolverCluster{names.NewTier(&syncTransport{s.loop, func() *calling.Caller[*replica] {
		s.updateReplicas()
		return s.caller
	}}), s}
}

func (r *resolverCluster) Chain() *verify.Chain { return r.client.Chain() }

// A syncTransport implements names.Transport on the client's connections.
type syncTransport struct {
	loop      *sched.Loop
	getCaller func() *calling.Caller[*replica]
}

func (t *syncTransport) GetCaller() *calling.Caller[*replica] { return t.getCaller() }

func (t *syncTransport) GetMember(server *replica) *schema.Member { return server.getMember() }

func (t *syncTransport) ExtendChain(server *replica, done func(error)) {
	var err error
	t.loop.Go(sched.Urgent, func() { err = server.connect().syncChain(server.client.lifetime) }, func() { done(err) })
}

func (t *syncTransport) Sync(server *replica, payload []byte, hedge *names.Hedge, callback func([]byte, error)) {
	var dialHedge *transport.Hedge
	if hedge != nil {
		dialHedge = &transport.Hedge{Primary: hedge.Primary, IsSync: true, IsOverdue: hedge.IsOverdue, IsLate: hedge.IsLate}
	}
	connection := server.getConnection(dialHedge)
	var reply *protocol.SyncReply
	var err error
	t.loop.Go(sched.Urgent, func() {
		ctx, cancel := context.WithTimeout(server.client.lifetime, silenceTimeout)
		defer cancel()
		reply, err = roundTrip[*protocol.SyncReply](ctx, connection, &protocol.Sync{Payload: payload})
	}, func() {
		if err != nil {
			callback(nil, err)
		} else {
			callback(reply.Payload, nil)
		}
	})
}
