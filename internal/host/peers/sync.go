package peers

import (
	"github.com/lomafreight/septet/internal/base/fairshare"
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
	lifetime := server.set.env.Lifetime
	sendSync := func(connection *Connection) {
		scope := lifetime.WithTimeout(silenceTimeout)
		done := env.CloseBefore(scope, done)
		trust.CallPeer(scope, connection, &protocol.Sync{Payload: payload}, env.Then(done, func(reply *protocol.SyncReply) { done(reply.Payload, nil) }))
	}
	if server.isRelay || !server.set.HasRelays() || server.getConnectionState() != calling.Disconnected {
		sendSync(server.Connect())
		return
	}
	purpose := protocol.DialForSyncs
	// A stale lookup needs the connection if this refresh fails, and the attempts of that would have spent the budget for dials.
	resolver := server.set.relays.resolver
	if names.GetSyncPriority(payload) == fairshare.PriorityRefresh && (resolver == nil || !resolver.HasStaleLookup()) {
		purpose = protocol.DialForRefreshes
	}
	lifetime.After(0, func() { // The callback must not run before this method returns.
		server.obtainGrant(lifetime, purpose, env.ThenRun(done, func() { sendSync(server.connectAsFallback(purpose)) }))
	})
}
