package relay

import (
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// columnRedialDelay is the time after a failed connection to a member for which its columns are dropped.
const columnRedialDelay = 500 * time.Millisecond

// newHeartbeatForwarder returns a Forwarder with connections of its own, so that no backlog of requests delays a column.
func newHeartbeatForwarder(h *host.Host) (forwarder *heartbeat.Forwarder) {
	members, redialAt := h.Peers.NewSibling(), map[schema.MemberID]time.Duration{}
	return heartbeat.NewForwarder(h.Scheduler, func(to schema.MemberID, column *heartbeat.Column) {
		round, scope := column.Round, h.Lifetime.WithTimeout(heartbeat.MaxLateAckDelay)
		finish := env.CloseBefore(scope, func(reply *protocol.HeartbeatReply, _ error) {
			if reply == nil {
				forwarder.ReportFailure(to, round)
			} else {
				forwarder.ReceiveAcks(to, &heartbeat.ColumnAcks{Round: round, Acks: reply.Acks})
			}
		})
		member := h.Trust.GetChain().Latest().ByID(to)
		if member == nil || h.Now() < redialAt[to] {
			finish(nil, nil)
			return
		}
		members.ConnectToMember(scope.WithTimeout(heartbeat.MaxAckDelay), member, func(connection *peers.Connection, err error) {
			if err != nil {
				redialAt[to] = h.Now() + columnRedialDelay
				finish(nil, err)
			} else {
				trust.CallPeer(scope, connection, &protocol.HeartbeatColumn{Rows: column.Rows}, finish)
			}
		})
	})
}

// forwardHeartbeat needs no admission, since the members verify each row. Their acknowledgements renew one, so the key of a
// host that sends heartbeats is checked only once.
func (s *Session) forwardHeartbeat(c *call, message *protocol.Heartbeat) {
	membership, startedAt := s.core.host.Trust.GetChain().Latest(), s.core.host.Now()
	refusal := s.core.heartbeats.Forward(c.GetAccount(), membership, message, func(reply *protocol.HeartbeatReply) {
		if heartbeat.CountCurrentAcks(message, reply) > membership.MaxFaulty() {
			s.permit.extendAdmission(startedAt)
		}
		s.core.heartbeats.AddLateAcks(message, reply)
		c.Reply(reply)
	})
	if refusal != nil {
		c.Refuse(refusal)
	}
}
