package liar

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A packet is a decoded message to or from a peer, which behaviours may modify.
type packet struct {
	peer schema.MemberID
	// message is the innermost: a pbft.Message, an issuer.Message, a *names.PeerMessage or else a
	// peermsg.Message. Wrap puts it back in its envelope.
	message wire.Message
	wrap    func(wire.Message) peermsg.Message

	isDropped bool
	delay     time.Duration
}

// decodePacket returns nil if payload is malformed. The result does not alias payload.
func decodePacket(peer schema.MemberID, payload []byte) *packet {
	outer, err := peermsg.Messages.Unmarshal(bytes.Clone(payload))
	p := &packet{peer: peer, message: outer, wrap: func(m wire.Message) peermsg.Message { return m }}
	switch outer := outer.(type) {
	case *peermsg.Consensus:
		var envelope pbft.Envelope
		envelope, err = pbft.DecodeMessage(outer.Payload)
		p.message, p.wrap = envelope.Message, func(m wire.Message) peermsg.Message { return wrapConsensus(envelope.Epoch, m) }
	case *peermsg.Signing:
		p.message, err = issuer.Messages.Unmarshal(outer.Payload)
		p.wrap = func(m wire.Message) peermsg.Message { return &peermsg.Signing{Payload: issuer.Messages.Marshal(m)} }
	case *peermsg.Freshness:
		p.message, p.wrap = new(names.PeerMessage), func(m wire.Message) peermsg.Message { return &peermsg.Freshness{Payload: wire.Marshal(m)} }
		err = wire.Unmarshal(outer.Payload, p.message)
	}
	if err != nil {
		return nil
	}
	return p
}

// expandProposal shows behaviours a compact proposal as a whole one. It stays compact unless they replace it.
func (l *Liar) expandProposal(p *packet) {
	if p == nil {
		return
	}
	if compact, isCompact := p.message.(*peermsg.CompactProposal); isCompact {
		expanded := l.Node.ExpandProposal(compact)
		p.message, p.wrap = expanded, func(m wire.Message) peermsg.Message {
			if m == expanded {
				return compact
			}
			return wrapConsensus(compact.Vote.Epoch, m)
		}
	}
}

func (p *packet) encode() []byte { return peermsg.Messages.Marshal(p.wrap(p.message)) }

// drop returns true, so that a hook can return its result.
func (p *packet) drop() bool {
	p.isDropped = true
	return true
}

func wrapConsensus(epoch uint64, message pbft.Message) peermsg.Message {
	return &peermsg.Consensus{Payload: pbft.EncodeMessage(epoch, message)}
}

// A lyingNetwork is the node.Network of the honest node inside a Liar.
type lyingNetwork struct {
	node.Network
	liar *Liar
}

func (n lyingNetwork) Update(directory transport.Directory) {
	n.liar.directory = directory
	n.Network.Update(directory)
}

func (n lyingNetwork) Send(to schema.MemberID, lane transport.Lane, payload []byte) {
	l := n.liar
	if len(l.rules) > 0 {
		payload = l.joiner.JoinFragments(to, payload)
	}
	if payload == nil {
		return
	}
	l.filterPacket(to, payload, func(b *behaviour) packetHook { return b.onSend }, func(payload []byte) {
		for _, part := range peermsg.SplitReply(payload, false) {
			n.Network.Send(to, lane, part)
		}
	})
}

// A FragmentJoiner lets a filter of one sender's messages see whole replies.
type FragmentJoiner map[schema.MemberID]peermsg.Reassembly

// JoinFragments returns payload unless it is a fragment, and otherwise the reply that it completes, or nil.
func (j FragmentJoiner) JoinFragments(to schema.MemberID, payload []byte) []byte {
	message, _ := peermsg.Messages.Unmarshal(payload)
	fragment, isFragment := message.(*peermsg.Fragment)
	if !isFragment {
		return payload
	}
	reassembly := j[to]
	reply, _ := reassembly.AddFragment(fragment) // The recipient would drop an invalid reply too.
	j[to] = reassembly
	if reply == nil {
		return nil
	}
	return peermsg.Messages.Marshal(reply)
}

// Receive replaces node.Node.Receive.
func (l *Liar) Receive(from schema.MemberID, payload []byte) {
	l.filterPacket(from, payload, func(b *behaviour) packetHook { return b.onReceive }, func(payload []byte) { l.Node.Receive(from, payload) })
}

// filterPacket passes payload through one hook of each behaviour, and delivers what remains.
func (l *Liar) filterPacket(peer schema.MemberID, payload []byte, getHook func(*behaviour) packetHook, deliver func([]byte)) {
	var p *packet
	l.applyPlanToPeer(peer, func(b *behaviour) bool {
		hook := getHook(b)
		if hook != nil && p == nil {
			p = decodePacket(peer, payload)
			l.expandProposal(p)
		}
		return hook != nil && p != nil && !p.isDropped && hook(l, p)
	})
	switch {
	case p == nil:
		deliver(payload)
	case p.isDropped:
	case p.delay > 0:
		l.config.Scheduler.After(p.delay, func() { deliver(p.encode()) })
	default:
		deliver(p.encode())
	}
}

// send bypasses the behaviours.
func (l *Liar) send(to schema.MemberID, message peermsg.Message) {
	l.config.Network.Send(to, transport.LaneControl, peermsg.Messages.Marshal(message))
}

func (l *Liar) broadcast(message peermsg.Message) {
	l.broadcastPayload(peermsg.Messages.Marshal(message))
}

func (l *Liar) broadcastPayload(payload []byte) {
	for _, peer := range l.directory.Peers {
		l.config.Network.Send(peer.ID, transport.LaneControl, payload)
	}
}

// A shiftedClock is the Scheduler of the honest node inside a Liar.
type shiftedClock struct {
	sched.Scheduler
	offset atomic.Int64
}

func (c *shiftedClock) WallTime() time.Time {
	return c.Scheduler.WallTime().Add(time.Duration(c.offset.Load()))
}
