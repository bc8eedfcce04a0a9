package peers

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A syncCluster implements names.Cluster.
type syncCluster struct {
	names.Tier
	store *trust.Store
}

// NewSyncCluster returns a resolver's access to the replicas.
func (s *Set) NewSyncCluster() names.Cluster {
	return syncCluster{names.NewTier(syncTransport(s.getCaller)), s.config.Trust}
}

func (c syncCluster) Chain() *verify.Chain { return c.store.GetChain() }

// A syncTransport implements names.Transport for the peers of the Caller that it returns.
type syncTransport func() *calling.Caller[*Peer]

func (t syncTransport) GetCaller() *calling.Caller[*Peer] { return t() }

func (syncTransport) GetMember(server *Peer) *schema.Member { return server.getMember() }

func (syncTransport) ExtendChain(server *Peer, done func(error)) {
	server.Connect().Session.SyncChain(server.set.env.Lifetime, done)
}

func (syncTransport) Sync(server *Peer, payload []byte, done func([]byte, error)) {
	sendSync := func() {
		scope := server.set.env.Lifetime.WithTimeout(silenceTimeout)
		done := env.CloseBefore(scope, done)
		trust.CallPeer(scope, server.Connect(), &protocol.Sync{Payload: payload}, env.Then(done, func(reply *protocol.SyncReply) { done(reply.Payload, nil) }))
	}
	if server.isRelay || !server.set.HasRelays() || server.getConnectionState() != calling.Disconnected {
		sendSync()
	} else {
		server.askForDial(env.ThenRun(done, sendSync))
	}
}

const (
	// A replica that has not answered a dial probe within dialProbeTimeout is dialled, since datagrams may be blocked.
	dialProbeTimeout = 200 * time.Millisecond
	// One that has declined is asked again after once to twice declineDuration.
	declineDuration = 8 * time.Second
)

var (
	errDialDeclined    = protocol.RefuseFor(declineDuration, schema.Overloaded, "replica takes no further host that has relays")
	errReplicaStarting = protocol.RefuseFor(time.Second, schema.Unavailable, "replica is starting")
)

// askForDial calls done, after it has returned, with nil unless the replica declines a connection for syncs. A liar can decline only its own.
func (p *Peer) askForDial(done func(error)) {
	e := p.set.env
	if e.Now() < p.declinedUntil {
		e.After(0, func() { done(errDialDeclined) })
		return
	}
	scope := e.Lifetime.WithTimeout(dialProbeTimeout)
	var err error
	scope.OnCancel(func() { done(cmp.Or(e.Lifetime.Err(), err)) })
	p.set.sendDialProbe(scope, p.address, protocol.DialForSyncs, func(decision protocol.DialDecision) {
		if decision == protocol.DialUnavailable {
			err = errReplicaStarting
		} else if decision != protocol.DialGranted {
			err, p.declinedUntil = errDialDeclined, e.Now()+backoff.Draw(e.Random, declineDuration, 2*declineDuration)
		}
		scope.Close()
	})
}
