package host

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// upstreamTimeout bounds a relay's call for a consistency proof, and its calls to check keys.
const upstreamTimeout = 2 * time.Second

// An Upstream is a relay's access to the replicas. It implements names.Upstream.
type Upstream struct {
	names.Cluster
	host *Host
}

// NewUpstream returns an Upstream whose syncs have connections of their own. The host must have an epoch chain.
func (h *Host) NewUpstream() *Upstream { return &Upstream{h.Peers.NewSibling().NewSyncCluster(), h} }

// FetchConsistency implements names.Upstream.
func (u *Upstream) FetchConsistency(older, newer schema.Tree, done func(schema.Proof, error)) {
	scope := u.host.Lifetime.WithTimeout(upstreamTimeout)
	u.host.Reader.GetConsistencyProof(scope, older, newer, env.CloseBefore(scope, done))
}

// CheckKeys finds the account of each of at most protocol.MaxKeysPerCheck keys, or zero if it may not read names.
// One replica whose state has reached the log age minAge can admit a key, since it could disclose the names itself.
// Up to f more are asked about a denied key.
func (u *Upstream) CheckKeys(keys []schema.PublicKey, minAge time.Duration, done func(accounts []schema.Hash, err error)) {
	scope, accountByKey := u.host.Lifetime.WithTimeout(upstreamTimeout), map[schema.PublicKey]schema.Hash{}
	done = env.CloseBefore(scope, done)
	var askReplica func(rank int, denied []schema.PublicKey)
	askReplica = func(rank int, denied []schema.PublicKey) {
		message := &protocol.GetKeyAccounts{CheckKeys: protocol.CheckKeys{Keys: denied}}
		peers.Call(u.host.Peers, scope, peers.Options{FirstRank: rank}, message, func(reply *protocol.KeyAccountsReply) ([]schema.Hash, error) {
			if len(reply.Accounts) != len(denied) {
				return nil, invalid.Errorf("reply has %d accounts, expected %d", len(reply.Accounts), len(denied))
			}
			if reply.Age < minAge {
				return nil, schema.Refuse(schema.Unavailable, "its state has log age %v, expected at least %v", reply.Age, minAge)
			}
			return reply.Accounts, nil
		}, func(accounts []schema.Hash, err error) {
			if err != nil && rank == 0 {
				done(nil, err)
				return
			}
			for index, account := range accounts {
				accountByKey[denied[index]] = account
			}
			denied := slices.DeleteFunc(slices.Clone(denied), func(key schema.PublicKey) bool { return accountByKey[key] != schema.Hash{} })
			if err == nil && len(denied) > 0 && rank < u.Chain().Latest().MaxFaulty() {
				askReplica(rank+1, denied)
				return
			}
			accounts = make([]schema.Hash, len(keys))
			for index, key := range keys {
				accounts[index] = accountByKey[key]
			}
			done(accounts, nil)
		})
	}
	askReplica(0, keys)
}
