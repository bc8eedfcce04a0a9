package relay

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// One connection may make queryBurst calls at once and queryRate a second, apart from syncs and requests.
const queryRate, queryBurst = 200, 1000

// A Conn is a host's connection. *transport.Conn implements it, and documents it.
type Conn interface {
	PeerKey() schema.PublicKey
	GetAccount() string
	CheckStateVersion(stateVersion uint16) *schema.Refusal
	SendWithPriority(payload []byte, priority fairshare.Priority) error
	EnableSampling(key string)
}

// A Session serves one Conn.
type Session struct {
	core *Core
	conn Conn
	// scope ends with the connection.
	scope   *sched.Scope
	queries *rate.Limiter
	permit  permit
	// earlyPermit is nil unless the host has asked for a listing before the mirror had a head.
	earlyPermit *permit
	// names is nil until the first sync of an admitted key.
	names *names.Session
	// requests is nil, or holds the unanswered ones by their call IDs.
	requests map[uint64]*forwardedRequest
	replies  *protocol.Packer
	// needsWholeReplies is set if the host's program precedes protocol.PagedRepliesVersion.
	needsWholeReplies bool
}

// NewSession returns the Session of conn. The caller must Close it.
func (c *Core) NewSession(conn Conn) *Session {
	s := &Session{
		core: c, conn: conn, scope: c.host.Lifetime.NewChild(), queries: rate.NewLimiter(queryRate, queryBurst),
		permit: permit{key: conn.PeerKey(), source: conn.GetAccount()},
	}
	s.needsWholeReplies = conn.CheckStateVersion(protocol.PagedRepliesVersion) != nil
	s.replies = protocol.NewReplyPacker(c.host.Scheduler, func(frame protocol.Frame) { s.sendFrame(frame, fairshare.PriorityRequest) })
	return s
}

func (s *Session) sendFrame(frame protocol.Frame, priority fairshare.Priority) {
	if s.scope.Err() == nil { // A failed send closes the connection, which the host notices.
		_ = s.conn.SendWithPriority(protocol.EncodeReply(frame), priority)
	}
}

func (s *Session) forgetRequest(callID uint64) {
	if delete(s.requests, callID); len(s.requests) == 0 {
		s.requests = nil
	}
}

// Close ends the calls of the Session.
func (s *Session) Close() {
	s.scope.Close()
	for _, callID := range slices.Sorted(maps.Keys(s.requests)) {
		s.core.forwarder.cancelRequest(s.requests[callID])
	}
	s.core.admission.closePermit(&s.permit)
	if s.earlyPermit != nil {
		s.core.earlyAdmission.closePermit(s.earlyPermit)
	}
	if s.names != nil {
		s.names.Close()
	}
}

// GetPriority returns the class in which a call waits for the loop, and its reply for the link.
func GetPriority(call protocol.Message) fairshare.Priority {
	switch call := call.(type) {
	case *protocol.Sync:
		return names.GetSyncPriority(call.Payload)
	case *protocol.Heartbeat:
		return fairshare.PriorityRefresh
	case *protocol.RelayedSubmit, *protocol.Cancel, *protocol.Run:
		return fairshare.PriorityRequest
	default:
		return fairshare.PriorityQuery
	}
}

// A call is one frame of a host, to which a handler replies once.
type call struct {
	protocol.Frame
	session *Session
	// Key is the one that the host has proved, or zero. Scope ends with its connection.
	Key   schema.PublicKey
	Scope *sched.Scope
}

// GetAccount returns the account that the call is charged to: the key while it is admitted, and otherwise the source address.
func (c *call) GetAccount() string {
	if c.session.core.admission.isAdmitted(&c.session.permit) {
		return string(c.Key[:])
	}
	return c.session.permit.source
}

// Reply sends message, unless the connection is closed.
func (c *call) Reply(message protocol.Message) {
	if tamper := c.session.core.config.Tamper; tamper != nil {
		tamper(c.Key, c.Message, message, c.sendReply)
	} else {
		c.sendReply(message)
	}
}

func (c *call) sendReply(message protocol.Message) {
	frame := protocol.Frame{CallID: c.CallID, Message: message}
	if priority := GetPriority(c.Message); priority == fairshare.PriorityRequest {
		c.session.replies.Send(frame)
	} else {
		c.session.sendFrame(frame, priority)
	}
}

// Refuse replies with refusal, which is only the relay's word.
func (c *call) Refuse(refusal *schema.Refusal) { c.Reply(&protocol.Refused{Refusal: *refusal}) }

// Handle serves one call, or those of a run.
func (s *Session) Handle(frame protocol.Frame) {
	for _, call := range s.replies.UnpackCalls(frame) {
		if intercept := s.core.config.Intercept; intercept != nil {
			intercept(s.permit.key, call, s.handleCall)
		} else {
			s.handleCall(call)
		}
	}
}

func (s *Session) handleCall(frame protocol.Frame) {
	if s.scope.Err() != nil {
		return
	}
	if s.needsWholeReplies {
		protocol.RequireWholeReply(frame.Message)
	}
	c := &call{Frame: frame, session: s, Key: s.permit.key, Scope: s.scope}
	if refusal := s.checkCall(frame.Message); refusal != nil {
		c.Refuse(refusal)
	} else {
		s.dispatchCall(c)
	}
}

func (s *Session) checkCall(message protocol.Message) *schema.Refusal {
	if head := s.core.names.Status().Head; head != nil {
		if refusal := s.conn.CheckStateVersion(head.Seal.StateVersion); refusal != nil {
			return refusal
		}
	}
	switch message.(type) {
	case *protocol.Sync, *protocol.RelayedSubmit, *protocol.Cancel:
	default:
		if !s.queries.AllowN(time.Time{}.Add(s.core.host.Now()), 1) {
			return protocol.RefuseFor(time.Second, schema.Overloaded, "more than %d queries per second on one connection", queryRate)
		}
	}
	return nil
}

func (s *Session) dispatchCall(c *call) {
	switch message := c.Message.(type) {
	case *protocol.Sync:
		s.serveEnrolled(c, func() { s.serveSync(c, message) })
	case *protocol.GetRSASignature:
		s.core.revocations.serveRSASignature(c, message)
	case *protocol.GetRevocationList:
		s.core.revocations.serveQuery(c, message.Query)
	case *protocol.GetRevocationPage:
		s.core.revocations.servePage(c, message)
	case *protocol.Heartbeat:
		s.forwardHeartbeat(c, message)
	case *protocol.GetChain:
		c.Reply(s.core.buildChainReply(message))
	case *protocol.RelayedSubmit:
		s.core.forwarder.acceptRequest(c, message)
	case *protocol.Cancel:
		s.core.forwarder.cancelRequest(s.requests[c.CallID])
	case *protocol.GetConsistency:
		s.core.reads.serveConsistency(c, message)
	case *protocol.GetReceipt:
		s.serveEnrolled(c, func() { s.core.reads.serveReceipt(c, message) })
	case *protocol.GetRegistrations:
		s.serveListing(c, message)
	default:
		c.Refuse(schema.Refuse(schema.Malformed, "a relay does not serve %T", message))
	}
}

// serveEnrolled calls serve once a replica has admitted the connection's key, and otherwise refuses c.
func (s *Session) serveEnrolled(c *call, serve func()) {
	s.core.admission.admit(&s.permit, c.refuseOrRun(serve))
}

// serveListing does not wait for the mirror, since after a cold restart every certificate waits for a listing.
func (s *Session) serveListing(c *call, message *protocol.GetRegistrations) {
	serve := func() { s.core.reads.serveRegistrations(c, message) }
	if s.core.names.Status().Head != nil {
		s.serveEnrolled(c, serve)
		return
	}
	if s.earlyPermit == nil {
		s.earlyPermit = &permit{key: s.permit.key, source: s.permit.source}
	}
	s.core.earlyAdmission.admit(s.earlyPermit, c.refuseOrRun(serve))
}

// refuseOrRun returns the callback of an admission.
func (c *call) refuseOrRun(serve func()) func(*schema.Refusal) {
	return func(refusal *schema.Refusal) {
		if refusal != nil {
			c.Refuse(refusal)
		} else {
			serve()
		}
	}
}
