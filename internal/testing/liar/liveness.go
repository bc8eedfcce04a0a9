package liar

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// joinHooks returns a hook that applies the first of hooks that acts on a packet.
func joinHooks(hooks ...packetHook) packetHook {
	return func(l *Liar, p *packet) bool {
		return slices.ContainsFunc(hooks, func(hook packetHook) bool { return hook(l, p) })
	}
}

// forLiveness returns a hook that applies to the messages of type T of package liveness, and that may modify them.
func forLiveness[T wire.Message](hook func(*Liar, *packet, T) bool) packetHook {
	return forMessage(func(l *Liar, p *packet, envelope *peermsg.Liveness) bool {
		decoded, _ := liveness.Messages.Unmarshal(slices.Clone(envelope.Payload))
		message, matches := decoded.(T)
		if !matches || !hook(l, p, message) {
			return false
		}
		envelope.Payload = liveness.Messages.Marshal(message)
		return true
	})
}

// dropVotes drops every message of the detectors but heartbeats and their acknowledgements.
var dropVotes = forLiveness(func(_ *Liar, p *packet, message wire.Message) bool {
	switch message.(type) {
	case *heartbeat.Column, *heartbeat.ColumnAcks:
		return false
	default:
		return p.drop()
	}
})

// isSpareMember reports whether a quorum exists without the honest member peer. Each turn spares the next ones.
func (l *Liar) isSpareMember(peer schema.MemberID, turn int) bool {
	honest, neededCount := l.listHonestMembers(), l.getMembership().Quorum()-1-len(l.plan.Accomplices)
	index := slices.Index(honest, peer)
	return index >= 0 && (index+turn*(len(honest)-neededCount))%len(honest) >= neededCount
}

// withholdColumn keeps heartbeats from as many honest members as a quorum can spare.
func (l *Liar) withholdColumn(p *packet, _ *heartbeat.Column) bool {
	return l.isSpareMember(p.peer, 0) && p.drop()
}

// withholdColumnInTurn is withholdColumn for other members in each turn. A turn is long enough for them to hear no host.
func (l *Liar) withholdColumnInTurn(p *packet, _ *heartbeat.Column) bool {
	const turnSeconds = 11
	return l.isSpareMember(p.peer, int(l.config.Scheduler.WallTime().Unix()/turnSeconds)) && p.drop()
}

// alterColumn invalidates every row.
func (l *Liar) alterColumn(_ *packet, column *heartbeat.Column) bool {
	for position := range column.Rows {
		l.flipBit(column.Rows[position][:])
	}
	return true
}

// replayColumn repeats the rows of a column to their member for a minute, also with later dates.
func (l *Liar) replayColumn(p *packet, column *heartbeat.Column) bool {
	if l.isAccomplice(p.peer) {
		return false
	}
	peer := p.peer
	for delay := 10 * time.Second; delay <= time.Minute; delay += 10 * time.Second {
		replayed := &heartbeat.Column{Rows: slices.Clone(column.Rows)}
		for _, row := range column.Rows {
			row[len(heartbeat.Selector{})+4] += byte(delay / (256 * time.Millisecond)) // the second lowest byte of the date
			replayed.Rows = append(replayed.Rows, row)
		}
		l.config.Scheduler.After(delay, func() { l.send(peer, &peermsg.Liveness{Payload: liveness.Messages.Marshal(replayed)}) })
	}
	return true
}

// signAccusation returns a vote against all of a poll, which stays current for validity from the committed log age.
func (l *Liar) signAccusation(pollDigest schema.Hash, maxLength int, validity time.Duration) *liveness.PollReply {
	age := l.Node.CommittedView().Seal().Age + validity - state.SilenceVoteValidity
	vote := schema.SilenceVote{Member: l.directory.Self, Age: max(age, 0), Bitmap: slices.Repeat([]byte{0xff}, maxLength/8)}
	vote.Signature = schema.Sign(l.getKey(), vote.Message(l.genesis, pollDigest))
	return &liveness.PollReply{PollDigest: pollDigest, Vote: vote}
}

// accuseIncarnations claims to hear enough hosts, answers each suspicion with one of all indexes, and each poll with a vote against all of it.
func (l *Liar) accuseIncarnations(p *packet, message wire.Message) bool {
	var answer wire.Message
	switch message := message.(type) {
	case *liveness.Connectivity:
		answer = message
	case *liveness.Suspicion:
		answer = &liveness.Suspicion{Indexes: schema.IndexSet{{Count: liveness.MaxSuspects}}}
	case *liveness.PollRequest:
		answer = l.signAccusation(new(message.GetPoll()).Digest(), schema.MaxIncarnationsPerPoll, time.Hour)
	}
	if answer == nil || l.isAccomplice(p.peer) {
		return false
	}
	l.send(p.peer, &peermsg.Liveness{Payload: liveness.Messages.Marshal(answer)})
	return p.drop()
}

func (l *Liar) sendExpiringVote(p *packet, request *liveness.PollRequest) bool {
	reply := l.signAccusation(new(request.GetPoll()).Digest(), schema.MaxIncarnationsPerPoll, time.Millisecond)
	l.send(p.peer, &peermsg.Liveness{Payload: liveness.Messages.Marshal(reply)})
	return p.drop()
}

type recordedNonce struct {
	nonce      schema.Hash
	receivedAt time.Duration
}

func (l *Liar) recordNonce(p *packet, suspicion *liveness.Suspicion) bool {
	if !l.isAccomplice(p.peer) {
		l.memory.nonces = appendBounded(l.memory.nonces, recordedNonce{suspicion.Nonce, l.config.Scheduler.Now()})
	}
	return false
}

// replayNonce puts a nonce in the polls of correct members whose creator remembers it for at least another second.
func (l *Liar) replayNonce() bool {
	const maxNonceAge = 9 * time.Second
	l.memory.nonces = slices.DeleteFunc(l.memory.nonces, func(recorded recordedNonce) bool { return l.config.Scheduler.Now()-recorded.receivedAt > maxNonceAge })
	if len(l.memory.nonces) == 0 {
		return false
	}
	suspicion := &liveness.Suspicion{Nonce: l.memory.nonces[0].nonce, Indexes: schema.IndexSet{{Count: liveness.MaxSuspects}}}
	l.broadcast(&peermsg.Liveness{Payload: liveness.Messages.Marshal(suspicion)})
	return true
}
