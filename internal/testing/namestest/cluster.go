// Package namestest runs the name servers of a cluster on one scheduler, without consensus or
// sockets, for tests and benchmarks of resolvers.
package namestest

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A Cluster is seven replicas that share one log. Use it on its scheduler's loop.
type Cluster struct {
	Scheduler sched.Scheduler
	Log       *verifytest.Log
	Trie      trie.Trie
	// Replicas[i] is the member with ID i+1.
	Replicas []*Replica
	// Delay is the one-way delay of every message.
	Delay time.Duration
	// DropPeerMessage, if set, decides the loss of each message between replicas.
	DropPeerMessage func() bool
	// IsLinkCut, if set, discards the messages from one replica to another.
	IsLinkCut func(from, to schema.MemberID) bool

	// logMutex orders the servers' workers with appends to Log.
	logMutex    sync.RWMutex
	clientCount int
}

// Faults are those that both a Replica and a Relay can have.
type Faults struct {
	// Down discards every message to the server.
	Down bool
	// RefusesConnections fails every sync at once.
	RefusesConnections bool
	// Refusal, if set, answers every sync at once.
	Refusal *schema.Refusal
	// HoldReply, if set, decides when each reply leaves the server.
	HoldReply func(send func())
	// AlterRequest and AlterReply, if set, modify what the server receives and sends.
	AlterRequest func(*names.SyncRequest)
	AlterReply   func(*names.SyncReply)
	// ReplyDelay is added to the delay of the server's replies to syncs.
	ReplyDelay time.Duration
	// IsCongested is what the server's network reports.
	IsCongested bool
}

// A Replica is one member. Its fields inject faults.
type Replica struct {
	Faults
	ID     schema.MemberID
	Server *names.Server
	// Lagging withholds new heads from the replica.
	Lagging bool
	// Key is nil for a replica that cannot attest. CosignedSize is the size that it attests.
	Key          ed25519.PrivateKey
	CosignedSize int64
	// AheadHints counts the calls of OnPeerAhead.
	AheadHints int

	membership *schema.Membership
}

// NewCluster returns a Cluster with an empty name trie. Each edit may change a server's configuration.
func NewCluster(scheduler sched.Scheduler, delay time.Duration, edits ...func(*names.ServerConfig)) *Cluster {
	c := &Cluster{Scheduler: scheduler, Log: verifytest.NewLog(7), Delay: delay}
	for _, member := range c.Log.Chain.Latest().Members {
		replica := &Replica{ID: member.ID}
		config := names.ServerConfig{
			Scheduler:        scheduler,
			GetSigningDomain: c.Log.Chain.GetSigningDomain,
			Self:             func() schema.MemberID { return replica.ID },
			Membership:       func() *schema.Membership { return replica.membership },
			Attest:           func() (int64, ed25519.PrivateKey) { return replica.CosignedSize, replica.Key },
			ProveConsistency: func(oldSize, newSize int64) (schema.Proof, error) {
				c.logMutex.RLock()
				defer c.logMutex.RUnlock()
				return c.Log.ProveConsistency(oldSize, newSize), nil
			},
			Send:        func(to schema.MemberID, payload []byte) { c.sendToPeer(replica.ID, c.Replicas[to-1], payload) },
			OnPeerAhead: func(schema.MemberID, int64) { replica.AheadHints++ },
			IsCongested: func() bool { return replica.IsCongested },
		}
		for _, edit := range edits {
			edit(&config)
		}
		replica.Server = names.NewServer(config)
		c.Replicas = append(c.Replicas, replica)
	}
	c.PublishHead()
	return c
}

func (c *Cluster) sendToPeer(from schema.MemberID, to *Replica, payload []byte) {
	if c.DropPeerMessage != nil && c.DropPeerMessage() || c.IsLinkCut != nil && c.IsLinkCut(from, to.ID) {
		return
	}
	c.Scheduler.After(c.Delay, func() {
		if !to.Down {
			if err := to.Server.Receive(from, payload); err != nil {
				panic(err)
			}
		}
	})
}

// PublishHead gives the log's head and keys to every replica that is not lagging.
func (c *Cluster) PublishHead() {
	for _, replica := range c.Replicas {
		if !replica.Lagging {
			replica.Key, replica.CosignedSize, replica.membership = c.Log.Keys[replica.ID], c.Log.Head.Size, c.Log.Chain.Latest()
			replica.Server.SetHead(c.Log.Head, c.Trie)
		}
	}
}

// Commit commits one batch that sets endpoints, or removes those whose Address is empty.
func (c *Cluster) Commit(endpoints ...schema.Endpoint) {
	editor := c.Trie.Edit()
	for _, endpoint := range endpoints {
		if key := nametrie.Key(endpoint.InstanceName); endpoint.Address == "" && endpoint.Service != nametrie.DualStackService {
			editor.Delete(key)
		} else {
			editor.Set(key, wire.Append(nil, &endpoint))
		}
	}
	c.Trie = editor.Commit()
	c.logMutex.Lock()
	c.Log.NameRoot = c.Trie.Root()
	c.Log.Commit()
	c.logMutex.Unlock()
	c.PublishHead()
}

// MakeEndpoints returns the instances i0, i1 and so on of service, with distinct IPv4 addresses, in
// the datacenters dc1 to dc3 by turns.
func MakeEndpoints(service string, count int) []schema.Endpoint {
	endpoints := make([]schema.Endpoint, count)
	for i := range endpoints {
		endpoints[i] = schema.Endpoint{
			InstanceName: schema.InstanceName{Service: service, Instance: fmt.Sprintf("i%d", i)},
			Address:      fmt.Sprintf("10.0.%d.%d:8443", i/250, 1+i%250),
			Datacenter:   fmt.Sprintf("dc%d", 1+i%3),
		}
	}
	return endpoints
}

// MakeServices returns instanceCount endpoints of each of the services s0, s1 and so on.
func MakeServices(serviceCount, instanceCount int) []schema.Endpoint {
	var endpoints []schema.Endpoint
	for service := range serviceCount {
		endpoints = append(endpoints, MakeEndpoints(fmt.Sprint("s", service), instanceCount)...)
	}
	return endpoints
}

// A Client implements names.Cluster. It prefers the members in order of ID. A test may replace Tier
// with that of a names.Transport that wraps the Client.
type Client struct {
	names.Tier
	// SyncCount counts requests to replicas, and the lengths are the bytes of all requests and replies.
	SyncCount, RequestLength, ReplyLength int
	// FetchCount counts the consistency proofs that a relay has fetched.
	FetchCount int
	// IsPartitioned discards the requests to replicas.
	IsPartitioned bool
	// LinkRate, unless 0, is the bytes a second that all replies share.
	LinkRate int
	// NeedsWholeReplies makes the replicas defer no name, as those of the last release.
	NeedsWholeReplies bool
	// LinkFaults, if set, replaces the Faults of every replica for this Client.
	LinkFaults *Faults

	// relayHost is empty unless the Client is that of a relay.
	relayHost string
	cluster   *Cluster
	caller    *calling.Caller[schema.MemberID]
	// linkIdleAt is when the link has carried all replies so far.
	linkIdleAt time.Duration
	// usedAt holds the time of the last sync to each member.
	usedAt   map[schema.MemberID]time.Duration
	chain    *verify.Chain
	sessions map[schema.MemberID]*names.Session
}

func (c *Cluster) newRandom() *rand.ChaCha8 {
	return rand.NewChaCha8([32]byte{byte(c.clientCount), byte(c.clientCount >> 8)})
}

func (c *Cluster) newClient() *Client {
	c.clientCount++
	client := &Client{cluster: c, chain: c.Log.Chain, sessions: map[schema.MemberID]*names.Session{}, usedAt: map[schema.MemberID]time.Duration{}}
	var replicas []calling.Replica[schema.MemberID]
	for _, member := range client.chain.Latest().Members {
		replicas = append(replicas, calling.Replica[schema.MemberID]{Key: member.ID, Distance: calling.Fallback + calling.Distance(member.ID)})
	}
	client.caller = calling.New(calling.Config[schema.MemberID]{
		Scheduler: c.Scheduler, Random: rand.New(c.newRandom()),
		GetConnectionState: client.getConnectionState, Disconnect: func(member schema.MemberID) { delete(client.usedAt, member) },
	}, replicas, client.chain.Latest().MaxFaulty())
	client.Tier = names.NewTier(client)
	return client
}

// getConnectionState closes an idle connection as soon as package client does, so that dials spend the budget.
func (c *Client) getConnectionState(member schema.MemberID) calling.ConnectionState {
	if usedAt, found := c.usedAt[member]; found && c.cluster.Scheduler.Now()-usedAt < 3*time.Second {
		return calling.Connected
	}
	return calling.Disconnected
}

// NewResolver returns a Resolver that uses relays, and its Client. Config needs only its options.
func (c *Cluster) NewResolver(config names.ResolverConfig, relays ...*Relay) (*names.Resolver, *Client) {
	client := c.newClient()
	if len(relays) > 0 {
		config.Relays = names.NewTier(newRelayTransport(client, relays))
	}
	config.Scheduler, config.Cluster, config.Random = c.Scheduler, client, c.newRandom()
	resolver, err := names.NewResolver(config)
	if err != nil {
		panic(err)
	}
	return resolver, client
}

// Reconnect closes every session, so that the next sync opens a new one.
func (c *Client) Reconnect() {
	for id, session := range c.sessions {
		session.Close()
		delete(c.sessions, id)
	}
}

// Chain implements names.Cluster.
func (c *Client) Chain() *verify.Chain { return c.chain }

// ExtendChain implements names.Transport.
func (c *Client) ExtendChain(_ schema.MemberID, done func(error)) {
	c.cluster.Scheduler.After(2*c.cluster.Delay, func() {
		c.chain = c.cluster.Log.Chain
		done(nil)
	})
}

// GetCaller implements names.Transport.
func (c *Client) GetCaller() *calling.Caller[schema.MemberID] { return c.caller }

// GetMember implements names.Transport.
func (c *Client) GetMember(id schema.MemberID) *schema.Member { return c.chain.Latest().ByID(id) }

// Sync implements names.Transport.
func (c *Client) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	c.SyncCount++
	c.usedAt[member] = c.cluster.Scheduler.Now() + 7*time.Second // A connection awaits a reply for 10 s.
	if c.IsPartitioned {
		return
	}
	replica := c.cluster.Replicas[member-1]
	receiveReply := func(payload []byte, err error) {
		c.usedAt[member] = c.cluster.Scheduler.Now()
		reply(payload, err)
	}
	c.deliverSync(cmp.Or(c.LinkFaults, &replica.Faults), payload, receiveReply, func() *names.Session {
		if c.sessions[member] == nil {
			c.sessions[member] = replica.Server.NewSession()
			c.sessions[member].GetRelayHost = func() string { return c.relayHost }
			c.sessions[member].NeedsWholeReplies = c.NeedsWholeReplies
		}
		return c.sessions[member]
	})
}

func (c *Client) deliverSync(faults *Faults, payload []byte, reply func([]byte, error), getSession func() *names.Session) {
	scheduler := c.cluster.Scheduler
	c.RequestLength += len(payload)
	scheduler.After(c.cluster.Delay, func() {
		if faults.Down {
			return
		}
		if faults.RefusesConnections {
			scheduler.After(c.cluster.Delay, func() { reply(nil, errors.New("connection refused")) })
			return
		}
		sendReply := func(payload []byte, refusal *schema.Refusal) {
			scheduler.After(c.cluster.Delay+faults.ReplyDelay+c.occupyLink(len(payload)), func() {
				c.ReplyLength += len(payload)
				if refusal != nil {
					reply(nil, errors.Join(refusal))
				} else {
					reply(alterMessage(payload, faults.AlterReply), nil)
				}
			})
		}
		if faults.Refusal != nil {
			sendReply(nil, faults.Refusal)
			return
		}
		getSession().HandleSync(alterMessage(payload, faults.AlterRequest), func(payload []byte, refusal *schema.Refusal) {
			if faults.HoldReply == nil {
				sendReply(payload, refusal)
			} else {
				faults.HoldReply(func() { sendReply(payload, refusal) })
			}
		})
	})
}

// occupyLink returns the time until the link has carried length further bytes.
func (c *Client) occupyLink(length int) time.Duration {
	if c.LinkRate == 0 {
		return 0
	}
	now := c.cluster.Scheduler.Now()
	c.linkIdleAt = max(c.linkIdleAt, now) + time.Duration(length)*time.Second/time.Duration(c.LinkRate)
	return c.linkIdleAt - now
}

func alterMessage[T any, P wire.Pointer[T]](payload []byte, alter func(P)) []byte {
	if alter == nil {
		return payload
	}
	message := P(new(T))
	if err := wire.Unmarshal(slices.Clone(payload), message); err != nil {
		panic(err)
	}
	alter(message)
	return wire.Marshal(message)
}
