package blocking

import (
	"context"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// upstreamTimeout bounds a relay's call for a consistency proof, and each of its calls to check keys.
const upstreamTimeout = 2 * time.Second

// An Upstream is a relay's access to the replicas. Call its methods on the loop, where their callbacks run too.
type Upstream interface {
	names.Upstream
	// CheckKeys finds the account of each of at most protocol.MaxKeysPerCheck keys, or zero if it may not read names.
	// It ignores a replica whose state has a log age below minAge.
	CheckKeys(keys []schema.PublicKey, minAge time.Duration, done func(accounts []schema.Hash, err error))
	// WatchRecoveries calls callback after each admin recovery that the client verifies.
	WatchRecoveries(callback func(isDropped func(*schema.Head) bool))
}

// An upstream implements Upstream.
type upstream struct {
	*resolverCluster
}

// NewUpstream returns an Upstream for loop. It contacts a replica only if the client has no epoch chain.
func (c *Client) NewUpstream(ctx context.Context, loop *sched.Loop) (Upstream, error) {
	if c.getHostKey() == nil {
		return nil, ErrNoHostKey
	}
	if err := c.EnsureChain(ctx); err != nil {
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

// CheckKeys implements Upstream.
func (u *upstream) CheckKeys(keys []schema.PublicKey, minAge time.Duration, done func(accounts []schema.Hash, err error)) {
	var accounts []schema.Hash
	var err error
	u.loop.Go(sched.Urgent, func() { accounts, err = u.fetchKeyAccounts(keys, minAge) }, func() { done(accounts, err) })
}

// fetchKeyAccounts lets one replica that has reached minAge admit a key, since that replica could disclose the names itself.
// It asks up to f more about a denied key.
func (u *upstream) fetchKeyAccounts(keys []schema.PublicKey, minAge time.Duration) ([]schema.Hash, error) {
	ctx, cancel := context.WithTimeout(u.client.lifetime, upstreamTimeout)
	defer cancel()
	accountByKey, denied := map[schema.PublicKey]schema.Hash{}, keys
	for rotation := 0; rotation <= u.Chain().Latest().MaxFaulty() && len(denied) > 0; rotation++ {
		check := newCall(u.client, &protocol.GetKeyAccounts{CheckKeys: protocol.CheckKeys{Keys: denied}}, func(reply *protocol.KeyAccountsReply) error {
			if len(reply.Accounts) != len(denied) {
				return invalid.Errorf("reply has %d accounts, expected %d", len(reply.Accounts), len(denied))
			}
			if reply.Age < minAge {
				return schema.Refuse(schema.Unavailable, "its state has log age %v, expected at least %v", reply.Age, minAge)
			}
			for index, key := range denied {
				accountByKey[key] = reply.Accounts[index]
			}
			return nil
		})
		check.FirstRank = rotation
		if err := check.run(ctx); err != nil {
			if rotation == 0 {
				return nil, err
			}
			break
		}
		denied = slices.DeleteFunc(slices.Clone(denied), func(key schema.PublicKey) bool { return accountByKey[key] != schema.Hash{} })
	}
	accounts := make([]schema.Hash, len(keys))
	for index, key := range keys {
		accounts[index] = accountByKey[key]
	}
	return accounts, nil
}
