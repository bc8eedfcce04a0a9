package liar

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

const (
	// heldRequestDelay is how long after its false refusal a request is submitted.
	heldRequestDelay = 2 * time.Second
	// The delay of a sync grows within these bounds. A resolver hedges at twice the last latency, and
	// at the latest after 1.5 s.
	minSyncDelay, maxSyncDelay = 300 * time.Millisecond, 1400 * time.Millisecond
)

// A Session replaces a node.Session.
type Session struct {
	liar   *Liar
	honest *node.Session
	key    schema.PublicKey
	// send bypasses the behaviours.
	send func(protocol.Frame)
	// firstSync is the first answer that carried a head.
	firstSync *names.SyncReply
	// syncDelay is that of the last delayed answer.
	syncDelay            time.Duration
	hasSentPaddedReceipt bool
}

// A frame is a call, which behaviours may drop, or a reply, which they may also modify.
type frame struct {
	protocol.Frame
	isDropped bool
}

// drop returns true, so that a hook can return its result.
func (f *frame) drop() bool {
	f.isDropped = true
	return true
}

// NewSession replaces node.Node.NewSession.
func (l *Liar) NewSession(key schema.PublicKey, send func(protocol.Frame)) *Session {
	s := &Session{liar: l, key: key, send: send}
	s.honest = l.Node.NewSession(key, func(reply protocol.Frame) {
		s.filterFrame(reply, func(b *behaviour) frameHook { return b.onReply }, send)
	})
	return s
}

// Handle serves one call.
func (s *Session) Handle(call protocol.Frame) {
	shown := call
	if hedge, isHedge := call.Message.(*protocol.Hedge); isHedge {
		shown.Message = (*protocol.Submit)(hedge) // so that every lie about a Submit applies to it
	}
	s.filterFrame(shown, func(b *behaviour) frameHook { return b.onCall }, func(protocol.Frame) { s.honest.Handle(call) })
}

// Close releases the Session.
func (s *Session) Close() { s.honest.Close() }

// filterFrame passes a copy of original through one hook of each behaviour, and delivers what remains.
func (s *Session) filterFrame(original protocol.Frame, getHook func(*behaviour) frameHook, deliver func(protocol.Frame)) {
	var f frame
	if len(s.liar.plan.Behaviours) == 0 || wire.Unmarshal(wire.Marshal(&original), &f.Frame) != nil {
		deliver(original)
		return
	}
	s.liar.applyPlan(func(b *behaviour) bool { return getHook(b) != nil && !f.isDropped && getHook(b)(s, &f) })
	if !f.isDropped {
		deliver(f.Frame)
	}
}

// forSync returns a hook that applies to the decoded answers to a resolver.
func forSync(hook func(*Session, *names.SyncReply) bool) frameHook {
	return forFrame(func(s *Session, _ *frame, reply *protocol.SyncReply) bool {
		var decoded names.SyncReply
		if wire.Unmarshal(reply.Payload, &decoded) != nil || !hook(s, &decoded) {
			return false
		}
		reply.Payload = wire.Marshal(&decoded)
		return true
	})
}

// splitHead gives half of the keys a fork, and the others an old head with a new freshness proof.
func (s *Session) splitHead(reply *names.SyncReply) bool {
	if s.key[0]%2 == 0 {
		reply.Head = s.liar.forgeHead(s.liar.memory.lastHead)
	} else if reply.Head, reply.Consistency, reply.Delta = nil, nil, nil; s.liar.random.IntN(2) == 0 {
		reply.Head = s.liar.memory.firstHead
	}
	return true
}

func (s *Session) forgeNames(reply *names.SyncReply) bool { return s.liar.flipBit(reply.Delta) }

func (s *Session) omitNames(reply *names.SyncReply) bool {
	length := len(reply.Delta)
	return length > 0 && s.liar.runOneOf(
		func() { reply.Delta = nil },
		func() { reply.Delta = reply.Delta[:length/2] },
		func() { reply.Head, reply.Consistency, reply.Delta = nil, nil, nil },
	)
}

func (s *Session) delayNames(f *frame, _ *protocol.SyncReply) bool {
	s.syncDelay = min(max(s.syncDelay*7/4, minSyncDelay), maxSyncDelay)
	s.liar.config.Scheduler.After(s.syncDelay, func() { s.send(f.Frame) })
	return f.drop()
}

func (s *Session) replayToClient(f *frame) bool {
	if reply, isChain := f.Message.(*protocol.ChainReply); isChain {
		reply.Links, reply.Head = nil, s.liar.memory.firstHead
		return true
	}
	return forSync(func(s *Session, reply *names.SyncReply) bool {
		if s.firstSync == nil {
			s.firstSync = reply
			return false
		}
		*reply = *s.firstSync
		return true
	})(s, f)
}

func (s *Session) forgeChainReply(_ *frame, reply *protocol.ChainReply) bool {
	update := peermsg.HeadUpdate{Links: reply.Links, Head: reply.Head}
	s.liar.forgeHeadUpdate(&update)
	reply.Links, reply.Head = update.Links, update.Head
	return true
}

func (s *Session) forgeReceipt(f *frame, reply *protocol.Committed) bool {
	l, receipt := s.liar, &reply.Receipt
	previous, genuine := l.memory.lastCommitted, new(protocol.Committed)
	if wire.Unmarshal(wire.Marshal(reply), genuine) == nil {
		l.memory.lastCommitted = genuine
	}
	return l.runOneOf(
		func() { _ = l.flipBit(reply.Signed) || l.flipBit(receipt.Entry) },
		func() { l.flipBit(receipt.Entry) },
		func() { receipt.Index++ },
		func() { receipt.Head = *l.forgeHead(&receipt.Head) },
		func() { receipt.Head.Cosignatures = receipt.Head.Cosignatures[1:] },
		func() {
			receipt.Proof = nil
			if previous != nil {
				f.Message = previous
			}
		},
	)
}

func (s *Session) refuseFalsely(f *frame, _ *protocol.Submit) bool {
	l := s.liar
	refusal := schema.Refusal{Code: schema.RefusalCode(1 + l.random.IntN(int(schema.Unavailable))), Reason: "false refusal", RetryAfter: time.Hour}
	s.send(protocol.Frame{CallID: f.CallID, Message: &protocol.Refused{Refusal: refusal}})
	if l.memory.heldRequestCount < maxRemembered {
		l.memory.heldRequestCount++
		l.config.Scheduler.After(heldRequestDelay, func() {
			l.memory.heldRequestCount--
			l.Node.NewSession(s.key, func(protocol.Frame) {}).Handle(f.Frame)
		})
	}
	return f.drop()
}

// discardRequest passes for an honest replica, since the node's own reports answer every probe.
func (s *Session) discardRequest(f *frame, _ *protocol.Submit) bool {
	s.send(protocol.Frame{CallID: f.CallID, Message: &protocol.Accepted{}})
	return f.drop()
}

func announceLongWait(_ *Liar, _ *packet, announce *peermsg.Announce) bool {
	announce.Wait = time.Hour
	return true
}
