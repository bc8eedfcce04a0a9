package liveness

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	tickInterval = 500 * time.Millisecond
	// A pause of the process or a loss of the quorum is an outage if it exceeds maxInterruption.
	maxInterruption = 3 * time.Second
	// A peer may send peerByteRate bytes a second, and each message counts as at least minMessageCost.
	peerByteRate, minMessageCost = 8 << 20, 32 << 10
)

// Config holds the inputs of a Detector. Its functions are called on the loop.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Random    io.Reader
	Genesis   schema.Hash
	// GetView returns the state at the committed head.
	GetView func() *state.View
	// GetSigningKey returns the replica's current key, and IsInQuorum whether it votes and hears a quorum vote.
	GetSigningKey func() ed25519.PrivateKey
	IsInQuorum    func() bool
	// HasClientBacklog reports whether heartbeats may be waiting for this replica to accept or read their connections.
	HasClientBacklog func() bool
	// HasRefusedHeartbeats reports whether hosts without datagrams may be silent because this replica has refused their connections.
	HasRefusedHeartbeats func() bool
	// Send delivers payload to the Receive method of a peer's Detector. It may drop it. SendUrgent does not
	// queue it behind bulk traffic.
	Send, SendUrgent func(to schema.MemberID, payload []byte)
	// Submit commits an encoded request.
	Submit func(request []byte, reply func(protocol.Message))
}

// A Detector is one member's part in marking incarnations down. Its methods run on the loop.
type Detector struct {
	config  Config
	tracker tracker
	polling
	isolation
	updating
	transfer  deadlineTransfer
	forwarder *heartbeat.Forwarder
	// clockOrigin is the heartbeat.Clock at the time 0, or nil before the first row.
	clockOrigin *heartbeat.Clock

	// membership is that of the last tick. In it, self has key, or is 0.
	membership *schema.Membership
	self       schema.MemberID
	key        ed25519.PrivateKey
	deriver    *heartbeat.KeyDeriver
	// activeAt is the time of the last tick with a quorum.
	activeAt time.Duration

	peerLimits PeerLimits
}

// Start returns a running Detector.
func Start(config Config) *Detector {
	d := &Detector{config: config, tracker: newTracker(), polling: newPolling(), peerLimits: PeerLimits{}}
	d.connectedAt, d.transfer.reportedAt = map[schema.MemberID]time.Duration{}, map[schema.MemberID]time.Duration{}
	d.forwarder = heartbeat.NewForwarder(config.Scheduler, d.sendColumn)
	sched.Every(config.Scheduler, tickInterval, d.runTick)
	return d
}

// ForwardHeartbeat delivers the rows of a client with account, and either calls reply once or returns a refusal.
func (d *Detector) ForwardHeartbeat(account string, call *protocol.Heartbeat, reply func(protocol.Message)) *schema.Refusal {
	return d.forwarder.Forward(account, d.config.GetView().Membership(), call, func(acks *protocol.HeartbeatReply) {
		d.forwarder.AddLateAcks(call, acks)
		reply(acks)
	})
}

func (d *Detector) sendColumn(to schema.MemberID, column *heartbeat.Column) {
	if own := d.config.GetView().Membership().ByKey(schema.PublicKeyOf(d.config.GetSigningKey())); own != nil && own.ID == to {
		d.forwarder.ReceiveAcks(to, d.recordColumn(column))
	} else {
		d.config.SendUrgent(to, Messages.Marshal(column))
	}
}

func (d *Detector) recordColumn(column *heartbeat.Column) *heartbeat.ColumnAcks {
	return &heartbeat.ColumnAcks{Round: column.Round, Acks: d.RecordRows(column.Rows)}
}

// RecordRows counts untrusted rows, and returns an acknowledgement or zero for each.
func (d *Detector) RecordRows(rows []protocol.HeartbeatRow) []protocol.HeartbeatAck {
	if d.clockOrigin == nil {
		d.clockOrigin = new(heartbeat.DrawClock(d.config.Random))
	}
	now := d.config.Scheduler.Now()
	clock, acks := d.clockOrigin.Add(now), make([]protocol.HeartbeatAck, len(rows))
	for position := range rows {
		if position%prefetchRowCount == 0 {
			d.tracker.prefetchRows(rows[position:min(position+prefetchRowCount, len(rows))])
		}
		acks[position] = d.tracker.recordRow(now, clock, &rows[position])
	}
	return acks
}

// Stats describes a Detector.
type Stats struct {
	// ExpectedHosts counts those with a process that should send heartbeats, and SuspectedHosts the silent processes.
	ExpectedHosts, SuspectedHosts int
	// Heartbeats counts the valid ones since the start, copies included.
	Heartbeats uint64
	// IsAbstaining is set while the member would vote against no process that has just become silent.
	IsAbstaining bool
}

// GetStats returns the current Stats.
func (d *Detector) GetStats() Stats {
	now := d.config.Scheduler.Now()
	return Stats{len(d.tracker.hosts), d.suspicions[d.self].Indexes.Len(), d.tracker.rowCount, d.tracker.hasUncertainDeadline(now) || d.getExtraTimeout(now) > 0}
}

// PeerLimits bounds the bytes that each peer makes a detector process.
type PeerLimits map[schema.MemberID]*rate.Limiter

// AdmitPayload charges payload to the member from, and reports whether its rate allows that.
func (l PeerLimits) AdmitPayload(now time.Duration, from schema.MemberID, payload []byte) bool {
	if l[from] == nil {
		l[from] = rate.NewLimiter(peerByteRate, peerByteRate)
	}
	return l[from].AllowN(time.Time{}.Add(now), max(len(payload), minMessageCost))
}

// Receive handles a payload from the Detector of an authenticated peer. It returns an error if that is faulty.
func (d *Detector) Receive(from schema.MemberID, payload []byte) error {
	now := d.config.Scheduler.Now()
	if d.config.GetView().Membership().ByID(from) == nil || !d.peerLimits.AdmitPayload(now, from, payload) {
		return nil
	}
	message, err := Messages.Unmarshal(payload)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *heartbeat.Column:
		d.config.SendUrgent(from, Messages.Marshal(d.recordColumn(message)))
	case *heartbeat.ColumnAcks:
		d.forwarder.ReceiveAcks(from, message)
	default:
		if d.self != 0 {
			return d.receiveAsVoter(now, from, message)
		}
	}
	return nil
}

func (d *Detector) receiveAsVoter(now time.Duration, from schema.MemberID, message wire.Message) error {
	switch message := message.(type) {
	case *Suspicion:
		d.suspicions[from] = receivedSuspicion{*message, now}
	case *Connectivity:
		d.connectedAt[from] = now
	case *PollRequest:
		if reply := d.answerPoll(message); reply != nil {
			d.config.Send(from, Messages.Marshal(reply))
		}
	case *PollReply:
		return d.receiveVote(from, message)
	case *DeadlineRequest:
		d.reportDeadlines(now, from, message)
	case *DeadlineReport:
		d.receiveDeadlines(now, from, message)
	}
	return nil
}

func (d *Detector) broadcast(message wire.Message) {
	payload := Messages.Marshal(message)
	for _, member := range d.membership.Members {
		if member.ID != d.self {
			d.config.Send(member.ID, payload)
		}
	}
}

func (d *Detector) drawNonce() (nonce schema.Hash, ok bool) {
	_, err := io.ReadFull(d.config.Random, nonce[:])
	if err != nil {
		d.config.Logger.Error("cannot create a nonce to check heartbeats", "error", err)
	}
	return nonce, err == nil
}

func (d *Detector) runTick() {
	now := d.config.Scheduler.Now()
	if now-d.activeAt > maxInterruption {
		if d.trackedAt = now; len(d.tracker.hosts) > 0 {
			d.tracker.restartObservation(now)
		}
	}
	d.updateIsolation(now)
	if !d.config.IsInQuorum() {
		return
	}
	d.activeAt = now
	d.adoptMembership(now, d.config.GetView().Membership())
	if d.self == 0 {
		return
	}
	d.updateTracker()
	d.transferDeadlines(now)
	silent := d.tracker.listSilent(now - d.getExtraTimeout(now))
	d.announceSuspects(now, silent)
	d.closePolls(now)
	d.startPolls(now, silent)
}

// KeepsHeartbeats reports whether a heartbeat that a quorum of previous has received is known to a correct member of
// every quorum of next. A new member has no deadline but those of such a quorum.
func KeepsHeartbeats(previous, next *schema.Membership) bool {
	return previous == nil || next.Quorum() > len(previous.Members)-previous.Quorum()+next.MaxFaulty()
}

func (d *Detector) adoptMembership(now time.Duration, next *schema.Membership) {
	if !KeepsHeartbeats(d.membership, next) {
		d.tracker.restartObservation(now)
	}
	if key := d.config.GetSigningKey(); !key.Equal(d.key) {
		d.tracker.outdateKeys(now)
		d.key, d.deriver = slices.Clone(key), heartbeat.NewKeyDeriver(d.config.Genesis, key)
	}
	d.membership, d.self = next, 0
	if member := next.ByKey(schema.PublicKeyOf(d.key)); member != nil {
		d.self = member.ID
	}
}
