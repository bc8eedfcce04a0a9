// Package mockcluster serves the client protocol on loopback from one in-memory log, for tests of
// clients that need replicas to misbehave on demand.
//
// It uses the production transport and name server, and signs with package verifytest. It has no
// consensus, authorizes every request, and marks no incarnation down.
package mockcluster

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// MemberCount is the number of replicas. Their IDs start at 1, and each has its own datacenter,
// named like the replica, so that a client's datacenter selects its home replica.
const MemberCount = 7

// A Cluster runs on one event loop. Its methods may be called from any other goroutine.
type Cluster struct {
	GenesisHash schema.Hash
	// Addresses holds the replicas' addresses at genesis.
	Addresses []string

	t        testing.TB
	loop     *sched.Loop
	replicas map[schema.MemberID]*replica

	// The remaining fields belong to the loop.
	log      *verifytest.Log
	nameTrie trie.Trie
	// records is the state trie, which has only the records of package registry.
	records        trie.Trie
	incarnations   map[schema.IncarnationID]*registry.Incarnation
	committed      map[schema.Hash]logged
	sequences      map[schema.InstanceName]uint64
	datacenters    map[schema.PublicKey]string
	revocationList logged
	// revocationLists holds every CRL by its number.
	revocationLists    map[int64]crl.Parts
	omitsAnnouncements bool
	openCount          int
}

// logged is an entry's index and the DER that the CA key signed for it.
type logged struct {
	index  int64
	signed []byte
}

type replica struct {
	server *transport.Server
	// The remaining fields belong to the loop.
	names      *names.Server
	fault      Fault
	isStopped  bool
	callCounts map[reflect.Type]int
}

// A Call is one message from a client.
type Call struct {
	Message protocol.Message
	// IsOptional marks a Submit that arrived as a protocol.Hedge.
	IsOptional bool
	// Reply sends a message to the client. It may be called later, from any goroutine.
	Reply func(protocol.Message)
	// Serve handles the call honestly, and passes the answers to reply.
	Serve func(reply func(protocol.Message))
}

// A Fault handles every call to a replica, on the loop.
type Fault func(Call)

// Start starts a cluster that has published its root. It stops when the test ends.
func Start(t testing.TB, certificateLifetime time.Duration) *Cluster {
	c := &Cluster{
		t: t, loop: sched.NewLoop(), replicas: make(map[schema.MemberID]*replica), committed: make(map[schema.Hash]logged),
		sequences: make(map[schema.InstanceName]uint64), datacenters: make(map[schema.PublicKey]string),
		revocationLists: map[int64]crl.Parts{}, incarnations: map[schema.IncarnationID]*registry.Incarnation{},
	}
	var listeners []net.Listener
	c.log = verifytest.NewLog(MemberCount, func(genesis *schema.Genesis) {
		genesis.Time, genesis.Parameters = schema.TimestampOf(time.Now()), schema.DefaultParameters(certificateLifetime)
		for i := range genesis.Members {
			listeners = append(listeners, listen(c.t))
			c.Addresses = append(c.Addresses, listeners[i].Addr().String())
			genesis.Members[i].Address, genesis.Members[i].Datacenter = c.Addresses[i], genesis.Members[i].Name
		}
	})
	c.GenesisHash = c.log.Chain.GenesisHash()
	c.log.StateVersion = schema.LatestStateVersion
	c.log.PublishAuthority()
	c.appendRevocationList()
	for i, listener := range listeners {
		id := schema.MemberID(i + 1)
		c.replicas[id] = &replica{names: c.newNameServer(id), callCounts: make(map[reflect.Type]int)}
		c.serve(id, listener, c.log.Keys[id])
	}
	c.commit()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.loop.Run(ctx) })
	t.Cleanup(func() {
		for id := range c.replicas {
			c.Stop(id)
		}
		cancel()
		running.Wait()
	})
	return c
}

// Stop closes a replica's present and future connections, and ends its attestations.
func (c *Cluster) Stop(id schema.MemberID) {
	if err := c.replicas[id].server.Close(); err != nil && !errors.Is(err, net.ErrClosed) {
		c.t.Errorf("close replica %d: %v", id, err)
	}
	c.runOnLoop(func() { c.replicas[id].isStopped = true })
}

// SetFault makes fault handle the calls to some replicas. Nil restores honest service.
func (c *Cluster) SetFault(fault Fault, ids ...schema.MemberID) {
	c.runOnLoop(func() {
		for _, id := range ids {
			c.replicas[id].fault = fault
		}
	})
}

// CountCalls returns how many messages of the type of example some replicas have received, or all
// replicas if ids is empty.
func (c *Cluster) CountCalls(example protocol.Message, ids ...schema.MemberID) (count int) {
	c.runOnLoop(func() {
		for id, r := range c.replicas {
			if len(ids) == 0 || slices.Contains(ids, id) {
				count += r.callCounts[reflect.TypeOf(example)]
			}
		}
	})
	return count
}

// CountRequests returns the number of requests in the log, without those that open an incarnation.
func (c *Cluster) CountRequests() (count int) {
	c.runOnLoop(func() { count = len(c.committed) - c.openCount })
	return count
}

// EditLog runs edit on the loop and then commits a batch.
func (c *Cluster) EditLog(edit func(*verifytest.Log)) {
	c.runOnLoop(func() {
		edit(c.log)
		c.commit()
	})
}

// Revoke publishes a CRL of the certificates at indexes.
func (c *Cluster) Revoke(indexes ...int64) {
	c.EditLog(func(*verifytest.Log) { c.appendRevocationList(indexes...) })
}

// RotateKey gives a running replica a new signing key.
func (c *Cluster) RotateKey(id schema.MemberID) {
	c.EditLog(func(log *verifytest.Log) {
		log.RotateKey(id)
		err := c.replicas[id].server.Update(transport.Directory{Self: id, SigningKey: log.Keys[id]})
		if err != nil {
			c.t.Errorf("rotate the key of replica %d: %v", id, err)
		}
	})
}

// Move restarts a replica with a new signing key at a new address, which it returns.
func (c *Cluster) Move(id schema.MemberID) string {
	listener := listen(c.t)
	c.Stop(id)
	var key ed25519.PrivateKey
	c.EditLog(func(log *verifytest.Log) {
		log.RotateKey(id)
		log.EndEpoch(func(next *schema.Membership) { next.ByID(id).Address = listener.Addr().String() })
		key, c.replicas[id].isStopped = log.Keys[id], false
	})
	c.serve(id, listener, key)
	return listener.Addr().String()
}

// Impersonate serves the log under a key that no member has, and returns the address.
func (c *Cluster) Impersonate(fault Fault) string {
	listener, id := listen(c.t), schema.MemberID(len(c.replicas)+1)
	c.runOnLoop(func() {
		c.replicas[id] = &replica{names: c.newNameServer(id), fault: fault, callCounts: make(map[reflect.Type]int)}
	})
	c.serve(id, listener, verifytest.DeriveKey(listener.Addr().String()))
	return listener.Addr().String()
}

func (c *Cluster) runOnLoop(callback func()) {
	_ = c.loop.Call(context.Background(), callback) // It fails only if its context ends.
}

func (c *Cluster) serve(id schema.MemberID, listener net.Listener, key ed25519.PrivateKey) {
	r := c.replicas[id]
	acceptClient := func(conn *transport.Conn) transport.Handlers {
		var session *names.Session
		c.loop.Post(func() { session = r.names.NewSession() })
		return transport.Handlers{
			OnFrame: func(payload []byte) { c.loop.Post(func() { c.handleFrame(id, conn, session, payload) }) },
			OnClose: func(error) { c.loop.Post(func() { session.Close() }) },
		}
	}
	var err error
	r.server, err = transport.Serve(listener, transport.Config{Genesis: c.GenesisHash, AcceptClient: acceptClient}, transport.Directory{Self: id, SigningKey: key})
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) handleFrame(id schema.MemberID, conn *transport.Conn, session *names.Session, payload []byte) {
	var frame protocol.Frame
	if err := wire.Unmarshal(payload, &frame); err != nil {
		c.t.Errorf("replica %d received a malformed frame: %v", id, err)
		return
	}
	for _, call := range frame.Unpack() {
		c.handleCall(id, conn, session, call)
	}
}

func (c *Cluster) handleCall(id schema.MemberID, conn *transport.Conn, session *names.Session, frame protocol.Frame) {
	r := c.replicas[id]
	r.callCounts[reflect.TypeOf(frame.Message)]++
	hedge, isOptional := frame.Message.(*protocol.Hedge)
	if isOptional {
		frame.Message = (*protocol.Submit)(hedge)
	}
	call := Call{
		Message: frame.Message, IsOptional: isOptional,
		Reply: func(message protocol.Message) {
			_ = conn.Send(wire.Marshal(&protocol.Frame{CallID: frame.CallID, Message: message})) // The client may have left.
		},
		Serve: func(reply func(protocol.Message)) { c.serveCall(id, session, frame.Message, reply) },
	}
	if r.fault != nil {
		r.fault(call)
	} else {
		call.Serve(call.Reply)
	}
}

func (c *Cluster) newNameServer(id schema.MemberID) *names.Server {
	return names.NewServer(names.ServerConfig{
		Scheduler:        c.loop,
		GetSigningDomain: func() schema.Hash { return c.log.Chain.GetSigningDomain() },
		Self:             func() schema.MemberID { return id },
		Membership:       func() *schema.Membership { return c.log.Chain.Latest() },
		Attest: func() (int64, ed25519.PrivateKey) {
			if c.replicas[id].isStopped {
				return 0, nil
			}
			return c.log.Head.Size, c.log.Keys[id]
		},
		ProveConsistency: func(oldSize, newSize int64) (schema.Proof, error) {
			var proof schema.Proof
			if err := c.loop.Call(c.t.Context(), func() { proof = c.log.ProveConsistency(oldSize, newSize) }); err != nil {
				return nil, err
			}
			return proof, nil
		},
		Send: func(to schema.MemberID, payload []byte) {
			c.loop.Post(func() {
				if err := c.replicas[to].names.Receive(id, payload); err != nil {
					c.t.Errorf("name server %d: %v", to, err)
				}
			})
		},
		IsCongested: func() bool { return false },
		OnPeerAhead: func(schema.MemberID, int64) {},
	})
}
