package liveness

import (
	"crypto/sha256"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

const (
	// MaxSuspects bounds a suspicion. Further incarnations follow once these are marked.
	MaxSuspects = 1 << 18
	// maxReportedIndexes bounds a DeadlineReport. A starting member waits a whole timeout for higher indexes.
	maxReportedIndexes = 1 << 21
)

// Messages is the codec of the payloads between Detectors.
var Messages = wire.NewUnion(map[uint8]wire.Message{
	1: &Suspicion{}, 2: &PollRequest{}, 3: &PollReply{}, 4: &DeadlineRequest{}, 5: &DeadlineReport{},
	6: &heartbeat.Column{}, 7: &heartbeat.ColumnAcks{}, 8: &Connectivity{},
})

// A Connectivity says that the sender hears enough hosts.
type Connectivity struct{}

// Wire implements wire.Message.
func (*Connectivity) Wire(*wire.Codec) {}

// A Suspicion lists the incarnations that were silent at the sender when it created Nonce.
type Suspicion struct {
	Nonce schema.Hash
	// WasIsolated is set if the sender has recently heard too few hosts.
	WasIsolated bool
	Indexes     schema.IndexSet
}

// Wire implements wire.Message.
func (m *Suspicion) Wire(c *wire.Codec) {
	m.Nonce.Wire(c)
	c.Bool(&m.WasIsolated)
	m.Indexes.Code(c, MaxSuspects)
}

// A PollRequest asks for the vote of each member that has created one of Nonces.
type PollRequest struct {
	Epoch   uint64
	Nonces  []schema.Hash
	LogSize int64
	Indexes schema.IndexSet
}

// Wire implements wire.Message.
func (m *PollRequest) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Epoch)
	wire.List(c, &m.Nonces, schema.MaxMembers)
	wire.Int64(c, &m.LogSize)
	m.Indexes.Code(c, schema.MaxIncarnationsPerPoll)
}

// GetPoll returns what the votes sign.
func (m *PollRequest) GetPoll() schema.IncarnationPoll {
	return schema.IncarnationPoll{Epoch: m.Epoch, NonceDigest: HashNonces(m.Nonces), LogSize: m.LogSize, Indexes: m.Indexes}
}

// HashNonces returns the NonceDigest of a poll.
func HashNonces(nonces []schema.Hash) schema.Hash {
	digest := sha256.New()
	for _, nonce := range nonces {
		digest.Write(nonce[:])
	}
	return schema.Hash(digest.Sum(nil))
}

// A PollReply answers a PollRequest.
type PollReply struct {
	PollDigest schema.Hash
	Vote       schema.SilenceVote
}

// Wire implements wire.Message.
func (m *PollReply) Wire(c *wire.Codec) {
	m.PollDigest.Wire(c)
	m.Vote.Wire(c)
}

// A DeadlineRequest asks for a DeadlineReport.
type DeadlineRequest struct {
	Nonce schema.Hash
}

// Wire implements wire.Message.
func (m *DeadlineRequest) Wire(c *wire.Codec) { m.Nonce.Wire(c) }

// A DeadlineReport has the deadlines that the sender knows of the incarnations in a log of LogSize entries.
type DeadlineReport struct {
	// Nonce is that of the request.
	Nonce   schema.Hash
	LogSize int64
	// Remaining has for each index 0, or a number of deadlineUnits after which it is silent unless the sender
	// receives another heartbeat.
	Remaining []byte
}

// Wire implements wire.Message.
func (m *DeadlineReport) Wire(c *wire.Codec) {
	m.Nonce.Wire(c)
	wire.Int64(c, &m.LogSize)
	c.Bytes(&m.Remaining, maxReportedIndexes)
}
