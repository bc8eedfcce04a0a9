package namestest

import (
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Relay is a names.Relay on a Cluster. Its Faults affect only its resolvers' calls.
type Relay struct {
	*names.Relay
	Faults
	Upstream *Client
}

// NewRelay returns a Relay whose mirror starts to sync.
func (c *Cluster) NewRelay() *Relay {
	relay := &Relay{Upstream: c.newClient()}
	var err error
	relay.Relay, err = names.NewRelay(c.Scheduler, relay.Upstream, c.newRandom(), func() bool { return relay.IsCongested })
	if err != nil {
		panic(err)
	}
	return relay
}

// FetchConsistency implements names.Upstream.
func (c *Client) FetchConsistency(older, newer schema.Tree, done func(schema.Proof, error)) {
	c.FetchCount++
	c.cluster.Scheduler.After(2*c.cluster.Delay, func() {
		proof := c.cluster.Log.ProveConsistency(older.Size, newer.Size)
		done(proof, verify.CheckConsistency(older, newer, proof))
	})
}

// A relayClient implements names.RelayClient.
type relayClient struct {
	client  *Client
	relay   *Relay
	session *names.Session
}

func (r *relayClient) ExtendChain(done func(error)) {
	r.client.cluster.Scheduler.After(2*r.client.cluster.Delay, func() {
		extended, err := r.client.chain.Extend(r.relay.Upstream.chain.LinksFrom(0))
		if err == nil {
			r.client.chain = extended
		}
		done(err)
	})
}

func (r *relayClient) Sync(payload []byte, _ bool, reply func([]byte, error)) {
	r.client.deliverSync(&r.relay.Faults, payload, reply, func() *names.Session { return r.session })
}
