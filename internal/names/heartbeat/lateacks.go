package heartbeat

import (
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// No row counts without its member's clock, which a host learns only from an acknowledgement. So a Forwarder keeps those that
// miss their reply, and returns them in the next. See journal/bugs/endpoints/late-members-mark-live-hosts.md.

const (
	// MaxLateAckDelay is the time after which an unanswered row is forgotten. A member counts no row that has waited longer.
	MaxLateAckDelay = Timeout
	// lateAckLifetime exceeds the time between two replies to one process.
	lateAckLifetime = Interval + MaxAckDelay
)

type columnID struct {
	member schema.MemberID
	round  uint64
}

type lateAckKey struct {
	member   schema.MemberID
	selector Selector
}

// lateAcks is the part of a Forwarder that outlives its batches. MaxRowRate and the two lifetimes bound its size.
type lateAcks struct {
	// unanswered has the selectors of each column whose batch has ended without its answer.
	unanswered map[columnID][]Selector
	// From rotationAt on, the next batch drops previousAcks and replaces it with currentAcks.
	currentAcks, previousAcks map[lateAckKey]protocol.HeartbeatAck
	rotationAt                time.Duration
}

// awaitLateAcks accepts the answer to column for MaxLateAckDelay.
func (f *Forwarder) awaitLateAcks(round uint64, column *pendingColumn) {
	id, selectors := columnID{column.member, round}, make([]Selector, len(column.rows))
	for index := range selectors {
		selectors[index] = GetSelector(&column.rows[index])
	}
	f.unanswered[id] = selectors
	f.scheduler.After(MaxLateAckDelay, func() { delete(f.unanswered, id) })
}

// storeLateAcks takes the untrusted answer of the member from to a batch that has ended.
func (l *lateAcks) storeLateAcks(from schema.MemberID, answer *ColumnAcks) {
	id := columnID{from, answer.Round}
	selectors := l.unanswered[id]
	delete(l.unanswered, id)
	if len(selectors) != len(answer.Acks) {
		return
	}
	for index, ack := range answer.Acks {
		if ack != (protocol.HeartbeatAck{}) {
			l.currentAcks[lateAckKey{from, selectors[index]}] = ack
		}
	}
}

// expireLateAcks keeps each acknowledgement for at least lateAckLifetime.
func (l *lateAcks) expireLateAcks(now time.Duration) {
	if now >= l.rotationAt {
		l.previousAcks, l.currentAcks = l.currentAcks, map[lateAckKey]protocol.HeartbeatAck{}
		l.rotationAt = now + lateAckLifetime
	}
}

// AddLateAcks fills each empty acknowledgement in reply with the member's latest late one for the same process, if any.
// That answers an earlier row, so CountCurrentAcks must run before. Reply must be that of Forward for call.
func (l *lateAcks) AddLateAcks(call *protocol.Heartbeat, reply *protocol.HeartbeatReply) {
	for position := range call.Rows {
		if reply.Acks[position] != (protocol.HeartbeatAck{}) {
			continue
		}
		key := lateAckKey{call.Rows[position].Member, GetSelector(&call.Rows[position].Row)}
		ack, isCurrent := l.currentAcks[key]
		if !isCurrent {
			ack = l.previousAcks[key]
		}
		reply.Acks[position] = ack
	}
}
