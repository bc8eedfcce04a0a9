package host

import (
	"cmp"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func (c endpointCluster) HasRelays() bool { return c.Peers.HasRelays() }

func (c endpointCluster) ForwardHeartbeat(scope *sched.Scope, call *protocol.Heartbeat, rank int, done func(*protocol.HeartbeatReply)) (demote func()) {
	var firstRelay *peers.Peer
	options := peers.Options{FirstRank: rank, MinTimeout: heartbeat.MaxAckDelay}
	if c.HasRelays() {
		options = peers.Options{Route: peers.RelaysOnly, MinTimeout: heartbeat.ForwarderTimeout, OnAttempt: func(relay *peers.Peer) { firstRelay = cmp.Or(firstRelay, relay) }}
	}
	peers.CallWithAccept(c.Peers, scope, options, call,
		func(reply *protocol.HeartbeatReply, accept func(*protocol.HeartbeatReply, error)) { accept(reply, nil) },
		func(reply *protocol.HeartbeatReply, _ error) { done(reply) })
	return func() {
		if firstRelay != nil {
			c.Peers.DemoteRelay(firstRelay)
		}
	}
}

func (c endpointCluster) SendHeartbeat(scope *sched.Scope, member *schema.Member, call *protocol.Heartbeat, done func(*protocol.HeartbeatReply)) {
	peers.CallMemberAsFallback(c.Peers, scope, member, call, func(reply *protocol.HeartbeatReply, _ error) { done(reply) })
}

func (c endpointCluster) SendDatagram(scope *sched.Scope, address string, payload []byte, receive func([]byte)) {
	c.network.SendDatagram(scope, address, payload, receive)
}
