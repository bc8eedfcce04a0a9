package heartbeat

import (
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"maps"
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
	members map[schema.MemberID]*memberState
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
}

// NewSigner returns a Signer that knows no member's clock.
func NewSigner(genesis schema.Hash, random io.Reader) *Signer {
	return &Signer{genesis: genesis, random: random}
}

// A Round is one attempt to deliver a heartbeat.
type Round struct {
	// Call goes to any one server.
	Call *protocol.Heartbeat

	id        schema.IncarnationID
	createdAt time.Duration
	quorum    int
	// keys has the key of each row.
	keys []*Key
}

// CreateRound returns the rows of the incarnation with id and index for membership.
func (s *Signer) CreateRound(now time.Duration, hostKey ed25519.PrivateKey, membership *schema.Membership, id schema.IncarnationID, index uint32) *Round {
	if !hostKey.Equal(s.hostKey) {
		s.hostKey, s.members = hostKey, map[schema.MemberID]*memberState{}
	}
	maps.DeleteFunc(s.members, func(id schema.MemberID, _ *memberState) bool { return membership.ByID(id) == nil })
	round := &Round{Call: new(protocol.Heartbeat), id: id, createdAt: now, quorum: membership.Quorum()}
	for _, member := range membership.Members {
		state := s.updateMember(&member)
		date := state.clock.Add(now - state.sampledAt)
		if state.ackedKey == nil { // a random date only asks for the clock, and no earlier acknowledgement answers it
			date = DrawClock(s.random)
		}
		addRow := func(key *Key) {
			round.Call.Rows, round.keys = append(round.Call.Rows, protocol.AddressedRow{Member: member.ID, Row: key.CreateRow(id, index, date)}), append(round.keys, key)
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

func (s *Signer) updateMember(member *schema.Member) *memberState {
	state := s.members[member.ID]
	if state == nil {
		state = new(memberState)
		s.members[member.ID] = state
	}
	if state.signingKey != member.SigningKey {
		key, _ := NewKeyDeriver(s.genesis, s.hostKey).DeriveKey(member.SigningKey) // a membership has valid keys
		state.signingKey, state.key = member.SigningKey, &key
	}
	return state
}

// A Result says what a Round has achieved.
type Result struct {
	// IsDelivered is set if a quorum has counted the heartbeat. No quorum then votes against the incarnation
	// until Timeout after the creation of the Round.
	IsDelivered bool
	// IsRedated is set if a quorum has answered, but too few rows had a current date. The next Round has those dates.
	IsRedated bool
}

// CheckReply takes the untrusted reply to round.
func (s *Signer) CheckReply(round *Round, now time.Duration, reply *protocol.HeartbeatReply) Result {
	if now-round.createdAt > MaxAckDelay || len(reply.Acks) != len(round.keys) {
		return Result{}
	}
	answered, counted := map[schema.MemberID]bool{}, map[schema.MemberID]bool{}
	for position, key := range round.keys {
		row := &round.Call.Rows[position]
		clock, isValid := key.verifyAck(round.id, &row.Row, &reply.Acks[position])
		state := s.members[row.Member]
		if !isValid || state == nil {
			continue
		}
		answered[row.Member] = true
		// A host whose clock has stood still, as in a suspended machine, dates its row too early.
		if age, isCurrent := GetAge(&row.Row, clock); isCurrent && age <= now-round.createdAt+maxClockError {
			counted[row.Member] = true
		}
		state.ackedKey, state.clock, state.sampledAt = key, clock, round.createdAt
	}
	isDelivered := len(counted) >= round.quorum
	return Result{IsDelivered: isDelivered, IsRedated: !isDelivered && len(answered) >= round.quorum}
}
