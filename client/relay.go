package client

import (
	"context"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// upstreamTimeout bounds a relay's call for a consistency proof, and each of its calls to check keys.
const upstreamTimeout = 2 * time.Second

// A relayClient implements names.RelayClient.
type relayClient struct {
	relay *replica
	loop  *sched.Loop
	// isSyncing is set while the relay owes a reply to a sync. Another would only queue behind it.
	isSyncing bool
	// budget is separate from that of the replicas, so that a dead relay cannot delay the fallback to them.
	budget calling.Budget
}

func (c *Client) newRelayClients(loop *sched.Loop) (clients []names.RelayClient) {
	for _, address := range c.config.Relays {
		clients = append(clients, &relayClient{relay: &replica{client: c, address: address, isRelay: true}, loop: loop})
	}
	return clients
}

func (r *relayClient) ExtendChain(done func(error)) {
	var err error
	r.loop.Go(sched.Urgent, func() { err = r.relay.connect().syncChain(r.relay.client.lifetime) }, func() { done(err) })
}

func (r *relayClient) Sync(payload []byte, isSpeculative bool, callback func([]byte, error)) {
	if r.isSyncing {
		r.loop.Post(func() { callback(nil, names.ErrSaturated) })
		return
	}
	r.isSyncing = true
	var replyPayload []byte
	var err error
	r.loop.Go(sched.Urgent, func() {
		ctx, cancel := context.WithTimeout(r.relay.client.lifetime, syncTimeout)
		defer cancel()
		var connection *connection
		connection, err = r.relay.connectWithinBudget(isSpeculative, func(*replica, bool) bool { return r.budget.SpendDial(r.loop.Now()) })
		if err == nil {
			replyPayload, err = connection.sync(ctx, payload)
		}
	}, func() {
		r.isSyncing = false
		callback(replyPayload, err)
	})
}

// An upstream implements clienthook.Upstream.
type upstream struct {
	*resolverCluster
}

func (c *Client) newUpstream(ctx context.Context, loop *sched.Loop) (clienthook.Upstream, error) {
	if c.getHostKey() == nil {
		return nil, ErrNoHostKey
	}
	if err := c.ensureChain(ctx); err != nil {
		return nil, err
	}
	return &upstream{c.newResolverCluster(loop)}, nil
}

// FetchConsistency implements names.Upstream.
func (u *upstream) FetchConsistency(older, newer schema.Tree, done func(schema.Proof, error)) {
	var proof schema.Proof
	var err error
	u.loop.Go(sched.Urgent, func() {
		ctx, cancel := context.WithTimeout(u.client.lifetime, upstreamTimeout)
		defer cancel()
		proof, err = u.client.GetConsistencyProof(ctx, older, newer)
	}, func() { done(proof, err) })
}

// CheckKeys finds which of at most protocol.MaxKeysPerCheck keys may not read names. One replica's word
// admits a key, since that replica could disclose the names itself. A denial is put to up to f more.
func (u *upstream) CheckKeys(keys []schema.PublicKey, done func(denied []schema.PublicKey, err error)) {
	var err error
	u.loop.Go(sched.Urgent, func() {
		ctx, cancel := context.WithTimeout(u.client.lifetime, upstreamTimeout)
		defer cancel()
		for rotation := 0; rotation <= u.Chain().Latest().MaxFaulty() && len(keys) > 0; rotation++ {
			check := newCall(u.client, &protocol.CheckKeys{Keys: keys}, func(reply *protocol.KeysReply) error {
				keys = reply.Denied
				return nil
			})
			check.FirstRank = rotation
			if callErr := check.run(ctx); callErr != nil {
				if rotation == 0 {
					err = callErr
				}
				return
			}
		}
	}, func() { done(keys, err) })
}
