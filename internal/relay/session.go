package relay

import (
	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// One connection may ask for the epoch chain chainBurst times at once, and chainRate times a second.
const chainRate, chainBurst = 10, 100

// A session is one client's connection. Only handleFrame uses chainCalls, and only the loop
// the fields after it.
type session struct {
	service    *service
	conn       *transport.Conn
	chainCalls *rate.Limiter

	permit permit
	// names is nil until the key is admitted.
	names *names.Session
}

func (s *service) acceptClient(conn *transport.Conn) transport.Handlers {
	client := &session{service: s, conn: conn, chainCalls: rate.NewLimiter(chainRate, chainBurst), permit: permit{key: conn.PeerKey(), source: conn.GetAccount()}}
	return transport.Handlers{OnFrame: client.handleFrame, OnClose: func(error) {
		s.loop.PostForClient(fairshare.PriorityConnection, conn.GetAccount(), client.close)
	}}
}

func (s *session) close() {
	s.service.admission.closePermit(&s.permit)
	if s.names != nil {
		s.names.Close()
	}
}

func (s *session) handleFrame(payload []byte) {
	var frame protocol.Frame
	if err := wire.Unmarshal(payload, &frame); err != nil {
		s.sendRefusal(frame.CallID, schema.Refuse(schema.Malformed, "%v", err))
		return
	}
	if head := s.service.names.Status().Head; head != nil {
		if refusal := s.conn.CheckStateVersion(head.Seal.StateVersion); refusal != nil {
			s.sendRefusal(frame.CallID, refusal)
			return
		}
	}
	switch call := frame.Message.(type) {
	case *protocol.Sync:
		s.conn.StartSync()
		length := len(payload)
		s.conn.RetainFrame(length)
		s.service.loop.PostForClient(names.GetSyncPriority(call.Payload), s.conn.GetAccount(), func() {
			s.handleSync(frame.CallID, call)
			s.conn.ReleaseFrame(length)
		})
	case *protocol.GetChain:
		s.handleGetChain(frame.CallID, call)
	case *protocol.GetRecoveries:
		if s.admitChainCall(frame.CallID) {
			s.sendReply(frame.CallID, s.service.client.Core().Trust.BuildRecoveriesReply(), fairshare.PriorityQuery)
		}
	default:
		s.sendRefusal(frame.CallID, schema.Refuse(schema.Malformed, "a relay serves only Sync, GetChain and GetRecoveries, not %T", call))
	}
}

func (s *session) handleSync(callID uint64, call *protocol.Sync) {
	if s.permit.isClosed {
		return
	}
	s.service.admission.admit(&s.permit, func(refusal *schema.Refusal) {
		if refusal != nil {
			s.sendRefusal(callID, refusal)
			return
		}
		if s.names == nil {
			s.names = s.service.names.NewSession()
			s.names.SetAccount(string(s.permit.key[:]))
			s.conn.EnableSampling(string(s.permit.key[:]))
		}
		priority := names.GetSyncPriority(call.Payload)
		s.names.HandleSync(call.Payload, func(payload []byte, refusal *schema.Refusal) {
			if refusal == names.ErrHedgeDeclined {
				s.conn.DiscardSync()
			}
			if refusal != nil {
				s.sendRefusal(callID, refusal)
				return
			}
			if alterReply := s.service.config.AlterReply; alterReply != nil {
				alterReply(payload)
			}
			s.conn.FinishSync()
			s.sendReply(callID, &protocol.SyncReply{Payload: payload}, priority)
		})
	})
}

// admitChainCall refuses a call beyond chainRate, and reports whether it may be served.
func (s *session) admitChainCall(callID uint64) bool {
	isAllowed := s.chainCalls.Allow()
	if !isAllowed {
		s.sendRefusal(callID, schema.Refuse(schema.Overloaded, "more than %d GetChain or GetRecoveries calls per second on one connection", chainRate))
	}
	return isAllowed
}

// handleGetChain needs no enrolment, as at a replica. The reply has no head.
func (s *session) handleGetChain(callID uint64, call *protocol.GetChain) {
	if !s.admitChainCall(callID) {
		return
	}
	chain := s.service.client.Chain()
	links := chain.LinksFrom(call.Epoch)
	reply := &protocol.ChainReply{Links: links[:min(len(links), protocol.MaxLinksPerReply)]}
	if call.WithGenesis {
		reply.Genesis = chain.Genesis()
	}
	s.sendReply(callID, reply, fairshare.PriorityQuery)
}

func (s *session) sendRefusal(callID uint64, refusal *schema.Refusal) {
	s.sendReply(callID, &protocol.Refused{Refusal: *refusal}, fairshare.PriorityQuery)
}

func (s *session) sendReply(callID uint64, reply protocol.Message, priority fairshare.Priority) {
	// A failed Send closes the connection, which the client notices.
	_ = s.conn.SendWithPriority(wire.Marshal(&protocol.Frame{CallID: callID, Message: reply}), priority)
}
