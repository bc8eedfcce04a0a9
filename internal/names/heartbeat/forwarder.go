package heartbeat

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// A Forwarder collects calls for batchDelay, and then waits for at most ackTimeout. A liar's acknowledgement looks
	// like any other, so a quorum of them does not end the wait.
	batchDelay, ackTimeout = 100 * time.Millisecond, 700 * time.Millisecond
	// maxRowsPerMember rows of a call are delivered: those under the member's previous and current key.
	maxRowsPerMember = 2
	// maxCallsPerBatch lets one Forwarder serve 108,000 processes.
	maxCallsPerBatch = protocol.MaxColumnLength / maxRowsPerMember
	// MaxRowRate bounds the rows that a Forwarder sends one member in a second.
	MaxRowRate = protocol.MaxColumnLength * int(time.Second/batchDelay)
)

// A Column holds rows for one member, as a message between replicas or as a datagram.
type Column struct {
	// Round is repeated in the ColumnAcks.
	Round uint64
	Rows  []protocol.HeartbeatRow
}

// Wire implements wire.Message.
func (m *Column) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Round)
	wire.List(c, &m.Rows, protocol.MaxColumnLength)
}

// ColumnAcks answers a Column, with one acknowledgement for each row.
type ColumnAcks struct {
	Round uint64
	Acks  []protocol.HeartbeatAck
}

// Wire implements wire.Message.
func (m *ColumnAcks) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Round)
	wire.List(c, &m.Acks, protocol.MaxColumnLength)
}

// A Forwarder turns the heartbeats of its clients into one Column for each member. It holds no key, so it can
// only delay or drop them, which the clients notice. Its methods run on the loop.
type Forwarder struct {
	scheduler sched.Scheduler
	send      func(to schema.MemberID, column *Column)
	// collecting is nil without a waiting call. sent holds the batches that await acknowledgements, by round.
	collecting *batch
	sent       map[uint64]*batch
	lastRound  uint64
	// silent holds the members that have left a column unanswered, and have answered none since. No batch waits for f of them,
	// so that the loss of a datacenter leaves the hosts their margin before ForwarderTimeout.
	silent map[schema.MemberID]bool
	lateAcks
}

type batch struct {
	shares  fairshare.Budget[string]
	columns []*pendingColumn
	calls   []pendingCall
	// maxFaulty is that of the membership, less the members whose columns have failed.
	maxFaulty int
}

// A pendingColumn has the destination of the acknowledgement of each of its rows.
type pendingColumn struct {
	member schema.MemberID
	rows   []protocol.HeartbeatRow
	acks   []*protocol.HeartbeatAck
}

type pendingCall struct {
	result *protocol.HeartbeatReply
	reply  func(*protocol.HeartbeatReply)
}

// NewForwarder returns a Forwarder whose send may drop a Column, and may call ReceiveAcks or ReportFailure.
func NewForwarder(scheduler sched.Scheduler, send func(to schema.MemberID, column *Column)) *Forwarder {
	f := &Forwarder{scheduler: scheduler, send: send, sent: map[uint64]*batch{}, silent: map[schema.MemberID]bool{}}
	f.unanswered = map[columnID][]Selector{}
	return f
}

// Forward delivers the rows of call for the members of membership. It either returns a refusal or calls reply once.
func (f *Forwarder) Forward(account string, membership *schema.Membership, call *protocol.Heartbeat, reply func(*protocol.HeartbeatReply)) *schema.Refusal {
	if f.collecting == nil {
		f.collecting = &batch{maxFaulty: membership.MaxFaulty()}
		f.scheduler.After(batchDelay, f.sendBatch)
	}
	b := f.collecting
	if !b.shares.Reserve(account, 1, maxCallsPerBatch) {
		return protocol.RefuseFor(batchDelay, schema.Overloaded, "%d heartbeats are waiting, and the share of %s is full", len(b.calls), account)
	}
	result := &protocol.HeartbeatReply{Acks: make([]protocol.HeartbeatAck, len(call.Rows))}
	for position, row := range call.Rows {
		earlierCount := 0
		for _, earlier := range call.Rows[:position] {
			if earlier.Member == row.Member {
				earlierCount++
			}
		}
		if earlierCount < maxRowsPerMember && membership.ByID(row.Member) != nil {
			b.addRow(row, &result.Acks[position])
		}
	}
	b.calls = append(b.calls, pendingCall{result, reply})
	return nil
}

func (b *batch) findColumn(member schema.MemberID) int {
	return slices.IndexFunc(b.columns, func(column *pendingColumn) bool { return column.member == member })
}

func (b *batch) addRow(row protocol.AddressedRow, ack *protocol.HeartbeatAck) {
	position := b.findColumn(row.Member)
	if position < 0 {
		b.columns, position = append(b.columns, &pendingColumn{member: row.Member}), len(b.columns)
	}
	column := b.columns[position]
	column.rows, column.acks = append(column.rows, row.Row), append(column.acks, ack)
}

func (f *Forwarder) sendBatch() {
	f.expireLateAcks(f.scheduler.Now())
	f.lastRound++
	b, round := f.collecting, f.lastRound
	f.collecting, f.sent[round] = nil, b
	for _, column := range slices.Clone(b.columns) {
		f.send(column.member, &Column{Round: round, Rows: column.rows})
	}
	f.scheduler.After(ackTimeout, func() {
		if f.sent[round] != nil {
			for _, column := range b.columns {
				f.silent[column.member] = true
			}
			f.finishBatch(round)
		}
	})
}

// ReceiveAcks takes the untrusted answer of the member from.
func (f *Forwarder) ReceiveAcks(from schema.MemberID, answer *ColumnAcks) {
	delete(f.silent, from)
	b := f.sent[answer.Round]
	if b == nil {
		f.storeLateAcks(from, answer)
		return
	}
	position := b.findColumn(from)
	if position < 0 || len(answer.Acks) != len(b.columns[position].acks) {
		return
	}
	for index, destination := range b.columns[position].acks {
		*destination = answer.Acks[index]
	}
	f.removeColumn(answer.Round, position)
}

// ReportFailure ends the wait for member in round.
func (f *Forwarder) ReportFailure(member schema.MemberID, round uint64) {
	delete(f.unanswered, columnID{member, round})
	if b := f.sent[round]; b != nil && b.findColumn(member) >= 0 {
		b.maxFaulty--
		f.removeColumn(round, b.findColumn(member))
	}
}

func (f *Forwarder) removeColumn(round uint64, position int) {
	b := f.sent[round]
	b.columns = slices.Delete(b.columns, position, position+1)
	if len(b.columns) <= max(b.maxFaulty, 0) && !slices.ContainsFunc(b.columns, func(column *pendingColumn) bool { return !f.silent[column.member] }) {
		f.finishBatch(round)
	}
}

func (f *Forwarder) finishBatch(round uint64) {
	b := f.sent[round]
	delete(f.sent, round)
	for _, column := range b.columns {
		f.awaitLateAcks(round, column)
	}
	for _, call := range b.calls {
		call.reply(call.result)
	}
}

// CountCurrentAcks returns the number of members that claim to have counted a row of call. A correct one does so only for
// a row that a live incarnation has created within Timeout. Reply must be that of Forward.
func CountCurrentAcks(call *protocol.Heartbeat, reply *protocol.HeartbeatReply) int {
	members := make([]schema.MemberID, 0, protocol.MaxHeartbeatRows)
	for position, row := range call.Rows {
		ack := &reply.Acks[position]
		if _, isCurrent := GetAge(&row.Row, loadClock(ack[:])); isCurrent && *ack != (protocol.HeartbeatAck{}) && !slices.Contains(members, row.Member) {
			members = append(members, row.Member)
		}
	}
	return len(members)
}
