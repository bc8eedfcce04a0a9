package namestest

import (
	"fmt"
	"math/rand/v2"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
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
	relay := new(Relay)
	c.RestartRelay(relay)
	return relay
}

// RestartRelay replaces the process of relay with one that has no state and no Faults.
func (c *Cluster) RestartRelay(relay *Relay) {
	if relay.Upstream != nil {
		relay.Upstream.IsPartitioned = true
	}
	*relay = Relay{Upstream: c.newClient()}
	relay.Upstream.relayHost = fmt.Sprint("relay", c.clientCount)
	var err error
	relay.Relay, err = names.NewRelay(c.Scheduler, relay.Upstream, c.newRandom(), 2, func() bool { return relay.IsCongested })
	if err != nil {
		panic(err)
	}
}

// FetchConsistency implements names.Upstream.
func (c *Client) FetchConsistency(older, newer schema.Tree, done func(schema.Proof, error)) {
	c.FetchCount++
	c.cluster.Scheduler.After(2*c.cluster.Delay, func() {
		proof := c.cluster.Log.ProveConsistency(older.Size, newer.Size)
		done(proof, verify.CheckConsistency(older, newer, proof))
	})
}

// A relayTransport implements names.Transport.
type relayTransport struct {
	client   *Client
	caller   *calling.Caller[*Relay]
	sessions map[*names.Relay]*names.Session
}

func newRelayTransport(client *Client, relays []*Relay) *relayTransport {
	r := &relayTransport{client: client, sessions: map[*names.Relay]*names.Session{}}
	var servers []calling.Replica[*Relay]
	for rank, relay := range relays {
		servers = append(servers, calling.Replica[*Relay]{Key: relay, Rank: rank})
	}
	r.caller = calling.New(calling.Config[*Relay]{
		Scheduler: client.cluster.Scheduler, Random: rand.New(client.cluster.newRandom()),
		GetConnectionState: func(*Relay) calling.ConnectionState { return calling.Connected }, Disconnect: func(*Relay) {},
	}, servers, 1)
	return r
}

func (r *relayTransport) GetCaller() *calling.Caller[*Relay] { return r.caller }
func (r *relayTransport) GetMember(*Relay) *schema.Member    { return nil }

func (r *relayTransport) ExtendChain(relay *Relay, done func(error)) {
	r.client.cluster.Scheduler.After(2*r.client.cluster.Delay, func() {
		extended, err := r.client.chain.Extend(relay.Upstream.chain.LinksFrom(0))
		if err == nil {
			r.client.chain = extended
		}
		done(err)
	})
}

func (r *relayTransport) Sync(relay *Relay, payload []byte, reply func([]byte, error)) {
	r.client.deliverSync(&relay.Faults, payload, reply, func() *names.Session {
		if r.sessions[relay.Relay] == nil {
			r.sessions[relay.Relay] = relay.NewSession()
		}
		return r.sessions[relay.Relay]
	})
}
