package liar

import (
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxRemembered bounds each list in a Liar's memory.
	maxRemembered = 256
	// stallDelay is just under the shortest timeout of a fetch.
	stallDelay = 450 * time.Millisecond
)

// A memory holds what the behaviours keep between messages.
type memory struct {
	// firstHead is the first committed head that the Liar saw, and lastHead the latest.
	firstHead, lastHead *schema.Head
	packets             []*packet
	// firstVotes holds the first vote that was recorded of each member.
	firstVotes map[schema.MemberID]*pbft.Vote
	// nonces holds those of the recent suspicions of correct members, oldest first.
	nonces []recordedNonce

	censoredHost     schema.PublicKey
	censoredAuthors  []schema.PublicKey
	lastCommitted    *protocol.Committed
	heldRequestCount int
	invalid          [][]byte

	// zeroShareDealing is the result of forgeZeroShareDealing for zeroShareCeremony.
	zeroShareCeremony *dkg.Ceremony
	zeroShareDealing  []byte

	// forgedCount makes each result of forgeRequests distinct. costlyBatchSize is that of the last costly batch.
	forgedCount, costlyBatchSize int

	batchOrder   batchOrderMemory
	verification verificationMemory
}

func appendBounded[T any](list []T, element T) []T {
	return append(list[max(0, len(list)+1-maxRemembered):], element)
}

func (m *memory) observeHead(l *Liar) {
	m.lastHead = l.Node.BuildChainReply(&protocol.GetChain{Epoch: l.Node.Chain().Epoch()}).Head
	if m.firstHead == nil {
		m.firstHead = m.lastHead
	}
}

// getHeadUpdate returns the head and links that a message offers, or nil.
func getHeadUpdate(p *packet) *peermsg.HeadUpdate {
	if reply, isReply := p.message.(*peermsg.HelloReply); isReply {
		return &reply.HeadUpdate
	}
	update, _ := p.message.(*peermsg.HeadUpdate)
	return update
}

// recordPacket keeps signed messages for replayRecorded. Recording is no lie.
func (l *Liar) recordPacket(p *packet) bool {
	m := &l.memory
	switch message := p.message.(type) {
	case *pbft.Vote:
		if m.firstVotes == nil {
			m.firstVotes = map[schema.MemberID]*pbft.Vote{}
		}
		if m.firstVotes[p.peer] == nil {
			m.firstVotes[p.peer] = message
		}
	case *pbft.Certificate, *pbft.ViewChange, *pbft.NewView, *pbft.Checkpoint, *peermsg.Watch, *peermsg.HeadUpdate, *peermsg.Published,
		*peermsg.StoreCheckpoint:
	default:
		return false
	}
	if len(m.packets) < maxRemembered {
		m.packets = append(m.packets, p)
	} else {
		m.packets[l.random.IntN(maxRemembered)] = p
	}
	return false
}

// replayRecorded broadcasts an old message. One of consensus goes in the current epoch's envelope.
func (l *Liar) replayRecorded() bool {
	if len(l.memory.packets) == 0 {
		return false
	}
	p := l.memory.packets[l.random.IntN(len(l.memory.packets))]
	message := p.wrap(p.message)
	if _, isConsensus := message.(*peermsg.Consensus); isConsensus {
		message = wrapConsensus(l.Node.Chain().Epoch(), p.message)
	}
	l.broadcast(message)
	return true
}

func (l *Liar) replayToPeer(p *packet) bool {
	update := getHeadUpdate(p)
	if update == nil {
		return false
	}
	*update = peermsg.HeadUpdate{Head: l.memory.firstHead}
	if reply, isReply := p.message.(*peermsg.HelloReply); isReply {
		reply.NewestCosigned = l.memory.firstHead
		if vote := l.memory.firstVotes[p.peer]; vote != nil {
			reply.NewestVote = wire.Marshal(vote)
		}
	}
	return true
}

// hideRollback lets a second process with the same keys vote, as one of twins.
func hideRollback(_ *Liar, _ *packet, reply *peermsg.HelloReply) bool {
	reply.NewestVote, reply.NewestCosigned, reply.Head = nil, nil, nil
	return true
}

// forgeHead returns a head that differs from genuine, or nil if that is nil. It keeps the other
// members' cosignatures or repeats this member's, which is valid.
func (l *Liar) forgeHead(genuine *schema.Head) *schema.Head {
	head := new(schema.Head)
	if genuine == nil || wire.Unmarshal(wire.Marshal(genuine), head) != nil {
		return nil
	}
	l.flipBit(head.Seal.NameRoot[:])
	// The seal is the last leaf, so all of its proof is on its left.
	head.Root, head.OriginSignature = tlog.RecordHash(schema.MarshalEntry(&head.Seal)), nil
	for _, sibling := range head.SealProof {
		head.Root = tlog.NodeHash(sibling, head.Root)
	}
	l.runOneOf(func() {}, func() {}, func() { head.Size |= 1 << 40 }, func() { head.Size = math.MaxInt64 })
	own := schema.Cosignature{
		Member: l.directory.Self, Signature: schema.Sign(l.getKey(), head.CosignatureMessage(l.Node.Chain().Origin(), head.Seal.CosignatureTime())),
	}
	l.runOneOf(
		func() { head.Cosignatures = []schema.Cosignature{own} },
		func() { head.Cosignatures = slices.Repeat([]schema.Cosignature{own}, len(head.Cosignatures)) },
		func() { head.Cosignatures[0] = own },
	)
	return head
}

// forgeLink ends the current epoch with a membership in which this member holds a second key.
func (l *Liar) forgeLink() []schema.EpochLink {
	boundary := l.forgeHead(l.memory.lastHead)
	if boundary == nil {
		return nil
	}
	next := *l.getMembership()
	next.Epoch, next.Members = next.Epoch+1, slices.Clone(next.Members)
	next.Members[0].SigningKey = schema.PublicKeyOf(l.getKey())
	return []schema.EpochLink{{Boundary: *boundary, Next: next}}
}

func (l *Liar) forgeHeadUpdate(update *peermsg.HeadUpdate) bool {
	return l.runOneOf(func() { update.Head = l.forgeHead(l.memory.lastHead) }, func() { update.Links = l.forgeLink() })
}

func (l *Liar) forgeHeadForPeer(p *packet) bool {
	switch message := p.message.(type) {
	case *peermsg.Announce:
		message.Size, message.Epoch = math.MaxInt64, math.MaxUint64
		return true
	case *peermsg.Published:
		genuine := message.Head
		message.Head = *l.forgeHead(&genuine)
		message.Head.OriginSignature = genuine.OriginSignature
		return true
	case *peermsg.StoreCheckpoint:
		genuine := message.Head
		message.Head = *l.forgeHead(&genuine)
		message.Head.OriginSignature = genuine.OriginSignature
		return true
	case *peermsg.CheckpointStored:
		message.Size = math.MaxInt64
		return true
	case *pbft.Checkpoint:
		message.Slot += 1000
		return true
	case *peermsg.HelloReply:
		message.NewestCosigned = l.forgeHead(l.memory.lastHead)
		vote := pbft.Vote{Endorsement: pbft.Endorsement{Member: p.peer, Serial: math.MaxUint64}}
		message.NewestVote = wire.Marshal(&vote)
	}
	update := getHeadUpdate(p)
	return update != nil && l.forgeHeadUpdate(update)
}

func (l *Liar) broadcastForgedHead() bool {
	update := new(peermsg.HeadUpdate)
	l.forgeHeadUpdate(update)
	l.broadcast(update)
	if head := l.forgeHead(l.memory.lastHead); head != nil {
		head.OriginSignature = new(schema.Signature)
		l.broadcast(&peermsg.Published{Head: *head})
	}
	return l.memory.lastHead != nil
}

func (l *Liar) forgeTransfer(p *packet) bool {
	switch message := p.message.(type) {
	case *peermsg.Entries:
		count := len(message.Entries)
		return count > 0 && l.runOneOf(
			func() { l.flipBit(message.Entries[l.random.IntN(count)]) },
			func() { message.Entries = message.Entries[1:] },
			func() { message.Entries = message.Entries[:count-1] },
			func() { message.Entries = nil },
		)
	case *peermsg.SnapshotPart:
		if message.Head != nil && l.random.IntN(2) == 0 {
			return l.runOneOf(func() { message.Head = l.forgeHead(message.Head) }, func() { message.Head = l.memory.firstHead })
		}
		// Some parts pass, so that a lie can also come late in a transfer.
		return l.random.IntN(3) > 0 && l.flipBit(message.Data)
	case *peermsg.Tiles:
		for i := range message.Tiles {
			l.flipBit(message.Tiles[i].Data)
		}
		return len(message.Tiles) > 0
	}
	return false
}

func (l *Liar) stallTransfer(p *packet) bool {
	switch message := p.message.(type) {
	case *peermsg.Announce:
		message.Size = math.MaxInt64 // so that every peer takes it for a source
	case *peermsg.Entries, *peermsg.SnapshotPart, *peermsg.Tiles:
		return l.runOneOf(func() { p.drop() }, func() { p.delay = stallDelay })
	}
	return false
}
