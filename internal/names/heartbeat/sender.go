package heartbeat

import (
	"crypto/ed25519"
	"math/bits"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A round has up to three paths, of which only the first is used while it works. See journal/heartbeat-paths.md.
//
//  1. The forwarder: a relay, or a replica if the host knows no relay.
//  2. Datagrams to the members whose acknowledgements the forwarder has not returned.
//  3. After fallbackDelay without a delivery on those paths, a member that neither has reached forwards the round too.
//
// A round that may be the last before the members' Timeout sends its datagrams at once, and takes the third path through f+1 members.
//
// So an outage of some members, or a mark, makes no host dial a member that is running. No path pauses for over a round: the
// members restart their timeout at the end of an outage, and the host cannot observe that time.

const (
	// ForwarderTimeout is the time from the start of a round to its datagrams, unless the forwarder answers before.
	ForwarderTimeout = batchDelay + ackTimeout + 400*time.Millisecond
	// datagramTimeout is the wait for the answers to datagrams.
	datagramTimeout = MaxAckDelay - ForwarderTimeout
	// fallbackDelay lets two forwarders fail, and leaves time for six members before Timeout.
	fallbackDelay = 2*Interval - maxClockError
	// MaxPromptRetries is the number of consecutive failures that are retried after retryDelay. Even with a timeout
	// each, that covers most of Timeout. A longer run is an outage, in which the rate returns to the usual one.
	MaxPromptRetries = 8
	retryDelay       = Interval / 8
	// A host whose timer is over maxLoopDelay late is starved, and may not have read its answers. Further paths would add to its
	// load, so each of the round's two waits grows by that delay, up to maxExtension.
	maxLoopDelay, maxExtension = 150 * time.Millisecond, time.Second
	// The round grows by delaysPerRound times that delay, for three timers and both waits, up to maxRoundDuration.
	delaysPerRound, maxRoundDuration = 5, Timeout / 2
	// The rounds from lastRoundsDelay after a delivery until Timeout may each be the last. Their third path starts after lastRoundWait.
	lastRoundsDelay, lastRoundWait = Timeout - 3*MaxAckDelay, 300 * time.Millisecond
	// maxDeferral is the longest wait of a round's other datagrams for the answers to its first f+1.
	maxDeferral = datagramTimeout / 4
	// rankLifetime bounds how long heartbeats keep a connection to a replica that is not the preferred one.
	rankLifetime = 10 * time.Minute
)

// A Cluster carries the rounds of a Sender. No method calls its callback before it has returned.
type Cluster interface {
	GetHostKey() ed25519.PrivateKey
	// GetMembership returns nil until the host has an epoch chain.
	GetMembership() *schema.Membership
	// HasRelays reports whether ForwardHeartbeat uses a relay.
	HasRelays() bool
	// ForwardHeartbeat sends call to the preferred relay, or else to the replica that is preferred after rank others. It calls
	// done once, with nil after a failure. Demote makes later calls avoid the relay that was asked first, if any.
	ForwardHeartbeat(scope *sched.Scope, call *protocol.Heartbeat, rank int, done func(*protocol.HeartbeatReply)) (demote func())
	// SendHeartbeat sends call to member. It calls done once, with nil after a failure.
	SendHeartbeat(scope *sched.Scope, member *schema.Member, call *protocol.Heartbeat, done func(*protocol.HeartbeatReply))
	// SendDatagram sends payload to address, and passes the first answer to receive, unless scope is cancelled before.
	SendDatagram(scope *sched.Scope, address string, payload []byte, receive func(answer []byte))
}

// A Sender keeps one process from being marked down. It runs on the loop of Scheduler.
type Sender struct {
	Scheduler sched.Scheduler
	Cluster   Cluster
	Signer    *Signer
	// GetProcess returns the author of the next round.
	GetProcess func() Process
	// FallbackOffset is random, and spreads the hosts over the candidates of the third path.
	FallbackOffset uint32

	scope        *sched.Scope
	failureCount int
	// isRedating is set during a round that directly follows one which has only learned the members' clocks.
	isRedating bool
	// rank stays at a replica that has delivered, so that two liars delay only one heartbeat in rankLifetime.
	rank       int
	rankExpiry time.Duration
	// fallbackAt is the time from which rounds also take the third path. Its candidates are the unreached members
	// of the last round. Failed ones come last, so that a relay cannot steer every round to a liar.
	fallbackAt        time.Duration
	unreached, failed []schema.MemberID
	// deliveredAt is the start of the last round that was delivered, or 0.
	deliveredAt time.Duration
	// wasAcknowledged is set if the last round had a valid acknowledgement. roundCount counts those that have ended.
	wasAcknowledged bool
	roundCount      uint32
	// skipsDatagrams is set for every second round of an outage.
	skipsDatagrams bool
	// awaited holds the sources of which one answer is accepted after the end of its round.
	awaited []answerSource
}

// An answerSource is a member and the way to it. The zero value is whichever member forwards for a host without relays.
type answerSource struct {
	member     schema.MemberID
	isDatagram bool
}

// Start sends heartbeats from delay on, until scope is cancelled.
func (s *Sender) Start(scope *sched.Scope, delay time.Duration) {
	s.scope, s.fallbackAt = scope, s.Scheduler.Now()+fallbackDelay
	scope.After(delay, s.startRound)
}

// A delivery is a Round in progress.
type delivery struct {
	*Sender
	*Round
	scope *sched.Scope
	// There is a Tally for each path.
	forwarded, direct, fallback Tally
	// reached holds the members that have answered the forwarder or a datagram. The latter needs no valid acknowledgement.
	reached memberSet
	// redated holds the members whose clocks the acknowledgements of earlier rounds have corrected.
	redated memberSet
	// unawareCount counts the members that have answered a datagram without a valid acknowledgement.
	unawareCount int
	// fallbackMembers are those of the third path.
	fallbackMembers []schema.MemberID
	demote          func()
	// mayBeLast is set if the members may suspect the process before the next round.
	mayBeLast bool
	// pendingCount counts the paths that may still return acknowledgements.
	pendingCount     int
	hasSentDatagrams bool
	// deferred holds the positions of the members whose datagrams are not sent yet.
	deferred []int
	// extension is added to each wait of a starved host.
	extension time.Duration
}

func (s *Sender) startRound() {
	now, membership := s.Scheduler.Now(), s.Cluster.GetMembership()
	if membership == nil {
		s.scope.After(retryDelay, s.startRound)
		return
	}
	if now > s.rankExpiry {
		s.rank = 0
	}
	d := &delivery{Sender: s, Round: s.Signer.CreateRound(now, s.Cluster.GetHostKey(), membership, s.GetProcess()), scope: s.scope.NewChild(), pendingCount: 2}
	d.scope.OnCancel(d.finishRound)
	d.scope.After(ForwarderTimeout, d.handleForwarderTimeout)
	d.mayBeLast = s.deliveredAt > 0 && now >= s.deliveredAt+lastRoundsDelay && now < s.deliveredAt+Timeout
	if now >= s.fallbackAt && s.Cluster.HasRelays() {
		d.callFallbackMembers(s.unreached, 1)
	}
	callScope := d.newForwarderScope()
	d.demote = s.Cluster.ForwardHeartbeat(callScope, d.Call, s.rank, func(reply *protocol.HeartbeatReply) {
		defer callScope.Close()
		d.forwarded = d.checkReply(reply)
		d.reached |= d.forwarded.answered
		d.endPath()
		d.sendDatagrams()
	})
	if d.mayBeLast {
		d.pendingCount++
		d.sendDatagrams()
		d.scope.After(lastRoundWait, func() {
			d.callFallbackMembers(d.listUnreached(), membership.MaxFaulty()+1)
			d.endPath()
		})
	}
}

func (d *delivery) handleForwarderTimeout() {
	elapsed := d.Scheduler.Now() - d.createdAt
	if loopDelay := elapsed - ForwarderTimeout; loopDelay > maxLoopDelay {
		d.extension, d.maxAckDelay = min(loopDelay, maxExtension), min(MaxAckDelay+delaysPerRound*loopDelay, maxRoundDuration)
	}
	d.scope.After(d.maxAckDelay-elapsed, d.scope.Close)
	if d.extension > 0 && d.createdAt < d.fallbackAt {
		d.scope.After(d.extension, d.sendDatagrams)
	} else {
		d.sendDatagrams()
	}
}

// callFallbackMembers takes the third path through those of candidates that have failed least recently, until it has maxCount members.
func (d *delivery) callFallbackMembers(candidates []schema.MemberID, maxCount int) {
	if len(candidates) == 0 {
		return
	}
	first := int(d.FallbackOffset % uint32(len(candidates)))
	candidates = slices.Concat(candidates[first:], candidates[:first])
	// failed is in the order of the last failures, and lacks the members that have not failed.
	slices.SortStableFunc(candidates, func(a, b schema.MemberID) int { return slices.Index(d.failed, a) - slices.Index(d.failed, b) })
	for _, id := range candidates {
		member := d.membership.ByID(id)
		if member == nil || len(d.fallbackMembers) >= maxCount || slices.Contains(d.fallbackMembers, id) {
			continue
		}
		d.fallbackMembers = append(d.fallbackMembers, id)
		d.pendingCount++
		callScope := d.newAnswerScope(d.scope, answerSource{member: id})
		d.Cluster.SendHeartbeat(callScope, member, d.Call, func(reply *protocol.HeartbeatReply) {
			defer callScope.Close()
			d.fallback = d.fallback.merge(d.checkReply(reply))
			d.endPath()
		})
	}
}

// listUnreached returns the members that may still deliver the round.
func (d *delivery) listUnreached() (unreached []schema.MemberID) {
	for position, member := range d.membership.Members {
		if !d.reached.contains(position) && d.mayOtherPathDeliver() {
			unreached = append(unreached, member.ID)
		}
	}
	return unreached
}

func (d *delivery) checkReply(reply *protocol.HeartbeatReply) (tally Tally) {
	if reply == nil {
		return Tally{}
	}
	if d.scope.Err() == nil {
		tally = d.Signer.CheckAcks(d.Round, d.Scheduler.Now(), 0, reply.Acks)
	}
	d.redated |= d.Signer.checkLateAcks(d.Round, d.Scheduler.Now(), reply.Acks)
	return tally
}

// isDeliveredWithoutFallback reports whether the first two paths have sufficed.
func (d *delivery) isDeliveredWithoutFallback() bool {
	return d.GetResult(d.forwarded.merge(d.direct)).IsDelivered
}

func (d *delivery) hasReachedAll() bool { return d.reached == 1<<len(d.membership.Members)-1 }

// mayOtherPathDeliver is false if every member has the round, or if a correct one lacks the incarnation: that is not open
// yet or is marked down, or the members are starting.
func (d *delivery) mayOtherPathDeliver() bool {
	return !d.hasReachedAll() && d.unawareCount <= d.membership.MaxFaulty()
}

func (d *delivery) endPath() {
	if d.pendingCount--; d.pendingCount == 0 || d.isDeliveredWithoutFallback() || d.hasReachedAll() {
		d.scope.Close()
	}
}

func (d *delivery) sendDatagrams() {
	if d.hasSentDatagrams || d.scope.Err() != nil {
		return
	}
	if d.hasSentDatagrams = true; d.hasReachedAll() || d.skipsDatagrams {
		d.endPath()
		return
	}
	scope := d.scope.WithTimeout(datagramTimeout + d.extension)
	scope.OnCancel(d.endPath)
	for position := range d.membership.Members {
		if !d.reached.contains(position) {
			d.deferred = append(d.deferred, position)
		}
	}
	if d.wasAcknowledged || d.reached != 0 || d.mayBeLast {
		d.sendDeferredDatagrams(scope)
		return
	}
	// The members may be starting, or the incarnation may not be open yet, which holds for a whole fleet after an outage.
	// The zeros of f+1 show that. Those take turns, so a correct member that lags costs at most every second round.
	count := d.membership.MaxFaulty() + 1
	first := int((d.FallbackOffset + d.roundCount*uint32(count)) % uint32(len(d.deferred)))
	rotated := slices.Concat(d.deferred[first:], d.deferred[:first])
	d.deferred = rotated[count:]
	for _, position := range rotated[:count] {
		d.sendDatagram(scope, position)
	}
	scope.After(maxDeferral+d.extension/2, func() { d.sendDeferredDatagrams(scope) })
}

func (d *delivery) sendDeferredDatagrams(scope *sched.Scope) {
	for _, position := range d.deferred {
		d.sendDatagram(scope, position)
	}
	d.deferred = nil
}

// sendDatagram sends the rows of the member at position. A relay knows those, so only the random Round shows who answers.
func (d *delivery) sendDatagram(scope *sched.Scope, position int) {
	column := Column{Round: uint64(DrawClock(d.Signer.random))}
	firstRow := slices.IndexFunc(d.rows, func(row rowSource) bool { return row.memberPosition == position })
	for row := firstRow; row < len(d.rows) && d.rows[row].memberPosition == position; row++ {
		column.Rows = append(column.Rows, d.Call.Rows[row].Row)
	}
	member := &d.membership.Members[position]
	answerScope := d.newAnswerScope(scope, answerSource{member: member.ID, isDatagram: true})
	d.Cluster.SendDatagram(answerScope, member.Address, wire.Marshal(&column), func(payload []byte) {
		defer answerScope.Close()
		var answer ColumnAcks
		if wire.Unmarshal(payload, &answer) != nil || answer.Round != column.Round || len(answer.Acks) != len(column.Rows) {
			return
		}
		if scope.Err() != nil {
			d.maxAckDelay = maxRoundDuration
			d.Signer.CheckAcks(d.Round, d.Scheduler.Now(), firstRow, answer.Acks)
			return
		}
		d.direct, d.reached = d.direct.merge(d.Signer.CheckAcks(d.Round, d.Scheduler.Now(), firstRow, answer.Acks)), d.reached|1<<position
		if d.direct.answered.contains(position) {
			d.sendDeferredDatagrams(scope)
		} else {
			d.unawareCount++
		}
		if d.hasReachedAll() || d.isDeliveredWithoutFallback() || len(d.deferred) > 0 && !d.mayOtherPathDeliver() {
			scope.Close()
		}
	})
}

// newForwarderScope returns the time in which the reply on the first path is accepted. A relay answers in time however
// late the members are, and a longer call would only be hedged to more relays.
func (d *delivery) newForwarderScope() *sched.Scope {
	if d.Cluster.HasRelays() {
		return d.scope.NewChild()
	}
	return d.newAnswerScope(d.scope, answerSource{})
}

// newAnswerScope returns the time in which an answer from source is accepted. After a failed round, that outlasts
// pathScope for one message to each source: no row counts without the member's clock, however late an overloaded one answers.
func (d *delivery) newAnswerScope(pathScope *sched.Scope, source answerSource) *sched.Scope {
	if d.failureCount == 0 || slices.Contains(d.awaited, source) {
		return pathScope.NewChild()
	}
	scope := d.Sender.scope.WithTimeout(d.createdAt + maxRoundDuration - d.Scheduler.Now())
	d.awaited = append(d.awaited, source)
	scope.OnCancel(func() {
		d.awaited = slices.DeleteFunc(d.awaited, func(other answerSource) bool { return other == source })
	})
	return scope
}

// finishRound runs once, at the end of the round's scope.
func (d *delivery) finishRound() {
	if d.Sender.scope.Err() != nil {
		return
	}
	tally := d.forwarded.merge(d.direct).merge(d.fallback)
	result := d.GetResult(tally)
	d.wasAcknowledged, d.roundCount = tally.answered != 0, d.roundCount+1
	d.recordFallbackResult()
	d.Signer.endRound(d.Round, d.Scheduler.Now(), tally)
	isRedatedByLateAcks := !result.IsDelivered && bits.OnesCount64(uint64(d.redated)) > d.membership.MaxFaulty()
	if d.isRedating = (result.IsRedated || isRedatedByLateAcks) && !d.isRedating; d.isRedating {
		d.Sender.scope.After(0, d.startRound)
		return
	}
	nextAt := d.createdAt + Interval
	d.updateForwarder(result)
	d.updateFallback()
	if result.IsDelivered {
		d.failureCount, d.deliveredAt = 0, d.createdAt
	} else if d.failureCount++; d.failureCount <= MaxPromptRetries && d.mayOtherPathDeliver() {
		nextAt = d.createdAt + retryDelay
		if len(d.unreached) > 0 && d.Cluster.HasRelays() { // A relay that fails at once must not use up the retries before the third path.
			nextAt = d.createdAt + MaxAckDelay
		}
	}
	d.Sender.scope.After(nextAt-d.Scheduler.Now(), d.startRound)
}

// updateForwarder demotes a relay only if another path has shown that a quorum answers, so an outage moves no host.
func (d *delivery) updateForwarder(result Result) {
	switch {
	case !d.GetResult(d.forwarded).IsDelivered:
		d.rank, d.rankExpiry = (d.rank+1)%len(d.membership.Members), d.createdAt+rankLifetime
		if result.IsDelivered && d.extension == 0 && !d.mayBeLast {
			d.demote()
		}
	case d.failureCount > MaxPromptRetries: // The outage says nothing about the preferred replica.
		d.rank = 0
	}
}

func (d *delivery) updateFallback() {
	hasSkipped := d.skipsDatagrams
	d.skipsDatagrams = false
	switch {
	case d.isDeliveredWithoutFallback():
		d.unreached, d.fallbackAt = nil, d.createdAt+fallbackDelay
	case !hasSkipped:
		d.unreached = d.listUnreached()
		// Over f members are stopped or overloaded, and a whole fleet's datagrams would slow their return.
		d.skipsDatagrams = d.failureCount > MaxPromptRetries && len(d.unreached) > d.membership.MaxFaulty()
	}
}

// recordFallbackResult must follow every round, since liars can make one look redated, and each may cost only one.
func (d *delivery) recordFallbackResult() {
	if d.isDeliveredWithoutFallback() || d.GetResult(d.fallback).IsDelivered {
		return
	}
	d.failed = slices.DeleteFunc(d.failed, func(id schema.MemberID) bool {
		return slices.Contains(d.fallbackMembers, id) || d.membership.ByID(id) == nil
	})
	d.failed = append(d.failed, d.fallbackMembers...)
}
