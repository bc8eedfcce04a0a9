package client

import (
	"context"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// upstreamTimeout bounds a relay's call for a consistency proof, and each of its calls to check keys.
const upstreamTimeout = 2 * time.Second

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
	return &upstream{newReplicaSet(c, loop).newResolverCluster()}, nil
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
