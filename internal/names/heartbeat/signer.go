package heartbeat

import (
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A Signer creates the rows of one process and checks their acknowledgements. Times are monotonic.
// It is not safe for concurrent use.
type Signer struct {
	genesis schema.Hash
	random  io.Reader
	hostKey ed25519.PrivateKey
	deriver *KeyDeriver
	members map[schema.MemberID]*memberState
	// incompleteRounds holds the ended rounds that a member may still acknowledge.
	incompleteRounds []*Round
}

// A memberState is what a Signer knows about one member.
type memberState struct {
	signingKey schema.PublicKey
	// key belongs to signingKey. ackedKey, unless nil, is the last under which the member has answered. After a
	// rotation the member has only that one until it has derived the next.
	key, ackedKey *Key
	// Unless ackedKey is nil, the member's clock was at most clock at the time sampledAt.
	clock     Clock
	sampledAt time.Duration
	// updatedAt is the time at which that estimate was set.
	updatedAt time.Duration
}

// setClock takes clock from the acknowledgement of a row of round. However late that is, it postdates no row by over MaxAckDelay.
func (m *memberState) setClock(round *Round, now time.Duration, clock Clock) {
	m.clock, m.sampledAt, m.updatedAt = clock, max(round.createdAt, now-MaxAckDelay), now
}

// NewSigner returns a Signer that knows no member's clock.
func NewSigner(genesis schema.Hash, random io.Reader) *Signer {
	return &Signer{genesis: genesis, random: random}
}

// A Round is one attempt to deliver a heartbeat.
type Round struct {
	// Call goes to a Forwarder.
	Call *protocol.Heartbeat

	createdAt time.Duration
	// maxAckDelay is MaxAckDelay, unless the Sender of a starved host has raised it.
	maxAckDelay time.Duration
	membership  *schema.Membership
	// rows has an element for each of Call.Rows, which are in the order of the membership.
	rows []rowSource
}

type rowSource struct {
	key            *Key
	memberPosition int
}

// CreateRound returns the rows of process for membership.
func (s *Signer) CreateRound(now time.Duration, hostKey ed25519.PrivateKey, membership *schema.Membership, process Process) *Round {
	if !hostKey.Equal(s.hostKey) {
		s.hostKey, s.deriver, s.members = hostKey, NewKeyDeriver(s.genesis, hostKey), map[schema.MemberID]*memberState{}
		s.incompleteRounds = nil
	}
	s.updateMembers(membership)
	count, selector := len(membership.Members), process.ComputeSelector(schema.PublicKeyOf(hostKey))
	round := &Round{&protocol.Heartbeat{Rows: make([]protocol.AddressedRow, 0, count)}, now, MaxAckDelay, membership, make([]rowSource, 0, count)}
	for position := range membership.Members {
		member := &membership.Members[position]
		state := s.members[member.ID]
		date := state.clock.Add(now - state.sampledAt)
		if state.ackedKey == nil { // a random date only asks for the clock, and no earlier acknowledgement answers it
			date = DrawClock(s.random)
		}
		addRow := func(key *Key) {
			round.Call.Rows = append(round.Call.Rows, protocol.AddressedRow{Member: member.ID, Row: key.CreateRow(selector, date)})
			round.rows = append(round.rows, rowSource{key, position})
		}
		if state.ackedKey != nil && state.ackedKey != state.key {
			addRow(state.ackedKey)
		}
		addRow(state.key)
	}
	return round
}

// DrawClock returns a random Clock.
func DrawClock(random io.Reader) Clock {
	var buffer [8]byte
	_, _ = io.ReadFull(random, buffer[:]) // neither the system's source nor a seeded one fails
	return Clock(binary.BigEndian.Uint64(buffer[:])).Add(0)
}

// updateMembers derives the keys of all new signing keys together, which is faster than one at a time.
func (s *Signer) updateMembers(membership *schema.Membership) {
	maps.DeleteFunc(s.members, func(id schema.MemberID, _ *memberState) bool { return membership.ByID(id) == nil })
	var changed []*memberState
	var signingKeys []schema.PublicKey
	for i := range membership.Members {
		member := &membership.Members[i]
		if s.members[member.ID] == nil {
			s.members[member.ID] = new(memberState)
		}
		if state := s.members[member.ID]; state.signingKey != member.SigningKey {
			changed, signingKeys = append(changed, state), append(signingKeys, member.SigningKey)
		}
	}
	for i, key := range s.deriver.DeriveKeys(signingKeys) { // a membership has valid keys
		changed[i].signingKey, changed[i].key = signingKeys[i], &key
	}
}

// A Result says what a Round has achieved.
type Result struct {
	// IsDelivered is set if a quorum has counted the heartbeat. No quorum then votes against the incarnation
	// until Timeout after the creation of the Round, if the acknowledgements took at most MaxAckDelay.
	IsDelivered bool
	// IsRedated is set if a quorum has answered, but too few rows had a current date. The next Round has those dates.
	IsRedated bool
}

// A memberSet has a bit for each position in the membership of a Round.
type memberSet uint64

func (s memberSet) contains(position int) bool { return s>>position&1 != 0 }

// A Tally holds the members that have acknowledged a row of one Round, and those of them that have counted it.
type Tally struct{ answered, counted memberSet }

func (t Tally) merge(other Tally) Tally {
	return Tally{t.answered | other.answered, t.counted | other.counted}
}

// GetResult returns what tally shows.
func (r *Round) GetResult(tally Tally) Result {
	quorum := r.membership.Quorum()
	isDelivered := bits.OnesCount64(uint64(tally.counted)) >= quorum
	return Result{IsDelivered: isDelivered, IsRedated: !isDelivered && bits.OnesCount64(uint64(tally.answered)) >= quorum}
}

// CheckAcks takes the untrusted acknowledgements of the rows of round from firstRow on.
func (s *Signer) CheckAcks(round *Round, now time.Duration, firstRow int, acks []protocol.HeartbeatAck) (tally Tally) {
	if now-round.createdAt > round.maxAckDelay || firstRow+len(acks) > len(round.rows) {
		return Tally{}
	}
	for offset := range acks {
		row, source := &round.Call.Rows[firstRow+offset], &round.rows[firstRow+offset]
		clock, isValid := source.key.verifyAck(&row.Row, &acks[offset])
		state := s.members[row.Member]
		if !isValid || state == nil {
			continue
		}
		tally.answered |= 1 << source.memberPosition
		isCounted := round.isDatedCorrectly(&row.Row, now, clock)
		if isCounted {
			tally.counted |= 1 << source.memberPosition
		}
		// A late sample may predate rows, so it replaces no estimate that works.
		if state.ackedKey = source.key; !isCounted || now-round.createdAt <= MaxAckDelay {
			state.setClock(round, now, clock)
		}
	}
	return tally
}

// isDatedCorrectly reports whether a member that has acknowledged row at clock has counted it from the creation of r or later.
func (r *Round) isDatedCorrectly(row *protocol.HeartbeatRow, now time.Duration, clock Clock) bool {
	// A host whose clock has stood still, as in a suspended machine, dates its row too early.
	age, isCurrent := GetAge(row, clock)
	return isCurrent && age <= now-r.createdAt+maxClockError
}

// endRound keeps round for checkLateAcks, unless tally has every member.
func (s *Signer) endRound(round *Round, now time.Duration, tally Tally) {
	if bits.OnesCount64(uint64(tally.answered)) < len(round.membership.Members) {
		s.incompleteRounds = append(s.incompleteRounds, round)
	}
	s.incompleteRounds = slices.DeleteFunc(s.incompleteRounds, func(r *Round) bool { return now-r.createdAt > MaxLateAckDelay })
}

// checkLateAcks takes the untrusted reply to round, and uses the acknowledgements of earlier rounds in it to correct estimates
// of clocks. They deliver no round. It returns the members whose estimates have changed.
func (s *Signer) checkLateAcks(round *Round, now time.Duration, acks []protocol.HeartbeatAck) (redated memberSet) {
	for position := range min(len(acks), len(round.rows)) {
		if acks[position] != (protocol.HeartbeatAck{}) && s.checkLateAck(round.Call.Rows[position].Member, now, &acks[position]) {
			redated |= 1 << round.rows[position].memberPosition
		}
	}
	return redated
}

// checkLateAck replaces the estimate of the clock of member only if ack shows that a row with that same estimate had a wrong date.
// So a withheld acknowledgement can neither spoil an estimate that works nor restore the clock from before a restart.
func (s *Signer) checkLateAck(member schema.MemberID, now time.Duration, ack *protocol.HeartbeatAck) (isRedated bool) {
	state := s.members[member]
	for _, round := range s.incompleteRounds {
		if state == nil || round.createdAt < state.updatedAt || now-round.createdAt > MaxLateAckDelay {
			continue
		}
		for position, source := range round.rows {
			row := &round.Call.Rows[position]
			if row.Member != member {
				continue
			}
			if clock, isValid := source.key.verifyAck(&row.Row, ack); isValid && !round.isDatedCorrectly(&row.Row, now, clock) {
				state.ackedKey = source.key
				state.setClock(round, now, clock)
				return true
			}
		}
	}
	return false
}
