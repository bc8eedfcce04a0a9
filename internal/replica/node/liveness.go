package node

import (
	"crypto/ed25519"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// minColumnCost is the number of rows that a shorter column counts as.
const minColumnCost = 512

func (n *Node) startLiveness() {
	n.liveness = liveness.Start(liveness.Config{
		Scheduler: n.scheduler, Logger: n.logger, Random: n.config.Random, Genesis: n.chain.GenesisHash(),
		GetView: n.committer.GetView, Submit: n.frontend.SubmitOwn,
		GetSigningKey:        func() ed25519.PrivateKey { return n.keys.Signing },
		HasClientBacklog:     func() bool { return n.config.Network.HasClientBacklog() },
		HasRefusedHeartbeats: func() bool { return n.dialGrants.hasRefusedHeartbeats(n.scheduler.Now()) },
		IsInQuorum:           func() bool { return n.mayVote() && n.hasQuorum() },
		Send: func(to schema.MemberID, payload []byte) {
			n.peers.SendOn(transport.LaneBulk, to, &peermsg.Liveness{Payload: payload})
		},
		SendUrgent: func(to schema.MemberID, payload []byte) { n.peers.Send(to, &peermsg.Liveness{Payload: payload}) },
	})
}

func (s *Session) forwardHeartbeat(call *protocol.Heartbeat, reply func(protocol.Message)) *schema.Refusal {
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	return s.node.liveness.ForwardHeartbeat(string(s.client.GetAccount()), call, reply)
}

// RecordHeartbeatRows counts the rows of datagrams, and returns an acknowledgement or zero for each.
func (n *Node) RecordHeartbeatRows(rows []protocol.HeartbeatRow) []protocol.HeartbeatAck {
	if n.failed {
		return make([]protocol.HeartbeatAck, len(rows))
	}
	return n.liveness.RecordRows(rows)
}

// recordColumn has a rate limit of its own, so that the other calls of a relay's hosts cannot displace their heartbeats.
func (s *Session) recordColumn(call *protocol.HeartbeatColumn, reply func(protocol.Message)) *schema.Refusal {
	if s.columnRows == nil {
		s.columnRows = rate.NewLimiter(rate.Limit(heartbeat.MaxRowRate), heartbeat.MaxRowRate)
	}
	if !s.columnRows.AllowN(time.Time{}.Add(s.node.scheduler.Now()), max(len(call.Rows), minColumnCost)) {
		return protocol.RefuseFor(time.Second, schema.Overloaded, "more than %d heartbeat rows per second on one connection", heartbeat.MaxRowRate)
	}
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	s.recordRelayLoad(len(call.Rows), 0)
	reply(&protocol.HeartbeatReply{Acks: s.node.liveness.RecordRows(call.Rows)})
	return nil
}

// getRegistrations serves any enrolled key, since registrations follow from the public log.
func (s *Session) getRegistrations(call *protocol.GetRegistrations, reply func(protocol.Message)) *schema.Refusal {
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	head, view, refusal := s.node.getCommittedState(call.MinSize)
	if refusal != nil {
		return refusal
	}
	return s.readOffLoop(&s.node.listings, maxListings, "listings", reply, func() protocol.Message {
		page, err := view.ProveRegistrations(call.HostKey, call.Process, call.First)
		if err != nil {
			return &protocol.Refused{Refusal: *schema.Refuse(schema.Unavailable, "prove the registrations: %v", err)}
		}
		return &protocol.RegistrationsReply{Head: *head, Page: page}
	})
}
