package peermsg

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Message passes between replicas. The channel authenticates its sender and may lose it.
type Message wire.Message

// Messages is the codec of all messages between replicas.
var Messages = wire.NewUnion(map[uint8]Message{
	1: &Hello{}, 2: &HelloReply{}, 3: &Announce{}, 4: &HeadUpdate{}, 5: &Cosign{},
	6: &Forward{}, 7: &Watch{}, 50: &Bundle{}, 51: &BundleStored{}, 52: &CompactProposal{},
	8: &Consensus{}, 9: &Signing{}, 80: &RSASigning{}, 10: &Freshness{}, 70: &LivenessV3{}, 71: &Liveness{},
	11: &FetchEntries{}, 12: &Entries{}, 13: &FetchSnapshot{}, 14: &SnapshotPart{}, 15: &FetchTiles{}, 16: &Tiles{},
	17: &Published{}, 18: &Fragment{}, 19: &FetchStoredSnapshot{}, 20: &FetchEvidence{}, 21: &Evidence{},
	90: &StoreCheckpoint{}, 91: &CheckpointStored{}, 95: &ControlReport{},
})

// Limits of one message.
const (
	maxPayloadLength = transport.MaxPeerPayloadLength
	// A reply holds at most MaxEntriesPerFetch entries and MaxFetchBytes. If its first batch is longer, it
	// holds at most MaxBatchBytes, which fit the entries of any one batch and can be sent in fragments.
	MaxEntriesPerFetch = 16384
	MaxFetchBytes      = 3 << 20
	MaxBatchBytes      = 15 << 20
	MaxTilesPerFetch   = 64
	// MaxWatchedPerPeer is each replica's quota of requests that the others time for it. Control
	// operations have one of their own, so that no service request keeps a renewal from being timed.
	MaxWatchedPerPeer = 16
)

// Hello starts step 2 of the start path.
type Hello struct {
	Nonce schema.Hash
	// Epoch is that of the first link that the reply needs.
	Epoch uint64
}

// Wire implements wire.Message.
func (m *Hello) Wire(c *wire.Codec) {
	m.Nonce.Wire(c)
	wire.Uint64(c, &m.Epoch)
}

// HelloReply gives the sender's latest head, and the newest things that it has seen signed by the
// recipient, which prove a rollback if the recipient has forgotten them.
type HelloReply struct {
	Nonce schema.Hash
	HeadUpdate
	NewestVote []byte
	// NewestCosigned holds only the recipient's cosignature.
	NewestCosigned *schema.Head
}

// Wire implements wire.Message.
func (m *HelloReply) Wire(c *wire.Codec) {
	m.Nonce.Wire(c)
	m.HeadUpdate.Wire(c)
	c.Bytes(&m.NewestVote, 1024)
	wire.Optional(c, &m.NewestCosigned)
}

// Announce is sent periodically, also when idle. A peer that is ahead answers with a HeadUpdate.
type Announce struct {
	// Generation and Epoch are the latest in the sender's chain. A recovery may replace its links from SyncEpoch on.
	Generation, Epoch, SyncEpoch uint64
	// Size is that of its committed head.
	Size        int64
	Voting      bool
	Impairments health.Impairments
	// HasLostVotes reports that the sender cannot vote, in any membership, until its signing key has rotated.
	HasLostVotes bool
	// UnheardPeers names the peers that the sender does not hear vote.
	UnheardPeers []string
	WallTime     schema.Timestamp
	// FirstIndex is that of the first entry that the sender has not pruned. MissingEnd follows its last missing bundle, or is 0.
	FirstIndex, MissingEnd int64
	// Backfill is for operators. It is nil if the sender holds the retained log.
	Backfill *protocol.BackfillStatus
	// Wait is the estimate for the sender's own backlog.
	Wait time.Duration
	// Load is the number of requests in that backlog, without those that are refused, throttled or await an RSA signature.
	Load int64
}

// Wire implements wire.Message.
func (m *Announce) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Generation)
	wire.Uint64(c, &m.Epoch)
	wire.Uint64(c, &m.SyncEpoch)
	wire.Int64(c, &m.Size)
	c.Bool(&m.Voting)
	wire.Uint16(c, &m.Impairments)
	c.Bool(&m.HasLostVotes)
	wire.Strings(c, &m.UnheardPeers, 2*schema.MaxMembers, schema.MaxLabelLength)
	m.WallTime.Wire(c)
	wire.Int64(c, &m.FirstIndex)
	wire.Int64(c, &m.MissingEnd)
	wire.Optional(c, &m.Backfill)
	schema.WireDuration(c, &m.Wait)
	wire.Int64(c, &m.Load)
}

// HeadUpdate carries a committed head, if there is one, and the links that the recipient lacks.
type HeadUpdate struct {
	Links []schema.EpochLink
	Head  *schema.Head
}

// Wire implements wire.Message.
func (m *HeadUpdate) Wire(c *wire.Codec) {
	wire.List(c, &m.Links, protocol.MaxLinksPerReply)
	wire.Optional(c, &m.Head)
}

// MaxLinksPerUpdate links of any size fit in one payload.
const MaxLinksPerUpdate = 48

// ListLinks returns as many links of chain, from epoch on, as a HeadUpdate can carry.
func ListLinks(chain *verify.Chain, epoch uint64) []schema.EpochLink {
	links := chain.LinksFrom(epoch)
	return links[:min(len(links), MaxLinksPerUpdate)]
}

// Published carries a committed head with the origin signature that the sender has obtained.
type Published struct{ Head schema.Head }

// Wire implements wire.Message.
func (m *Published) Wire(c *wire.Codec) { m.Head.Wire(c) }

// ControlReport is the sender's schema.ControlReport of the record that is in force at Size. It needs state version 5.
type ControlReport struct {
	Size      int64
	Signature schema.Signature
}

// Wire implements wire.Message.
func (m *ControlReport) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Size)
	m.Signature.Wire(c)
}

// StoreCheckpoint asks for a CheckpointStored of at least the size of Head, which has an origin signature. It needs state version 5.
type StoreCheckpoint struct{ Head schema.Head }

// Wire implements wire.Message.
func (m *StoreCheckpoint) Wire(c *wire.Codec) { m.Head.Wire(c) }

// CheckpointStored says that the sender would serve a checkpoint of Size after a power loss.
type CheckpointStored struct{ Size int64 }

// Wire implements wire.Message.
func (m *CheckpointStored) Wire(c *wire.Codec) { wire.Int64(c, &m.Size) }

// Cosign is the sender's cosignature of its tree of Size entries.
type Cosign struct {
	Size      int64
	Signature schema.Signature
}

// Wire implements wire.Message.
func (m *Cosign) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Size)
	m.Signature.Wire(c)
}

// MaxForwardedRequests bounds those of one Forward or Bundle.
const MaxForwardedRequests = 2048

// Forward gives requests to the leader.
type Forward struct {
	Urgent bool
	// Slot is the last that the requests' entry replica had executed when it sent them.
	Slot     uint64
	Requests [][]byte
}

// Wire implements wire.Message.
func (m *Forward) Wire(c *wire.Codec) {
	c.Bool(&m.Urgent)
	wire.Uint64(c, &m.Slot)
	wire.ByteStrings(c, &m.Requests, MaxForwardedRequests, schema.MaxRequestLength)
}

// Watch asks every member to forward requests to the leader and to time it.
type Watch struct {
	// Slot is the last that the sender has executed.
	Slot     uint64
	Requests [][]byte
}

// Wire implements wire.Message.
func (m *Watch) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Slot)
	wire.ByteStrings(c, &m.Requests, MaxWatchedPerPeer, schema.MaxRequestLength)
}

// Consensus carries a message of package pbft.
type Consensus struct{ Payload []byte }

// Wire implements wire.Message.
func (m *Consensus) Wire(c *wire.Codec) { c.Bytes(&m.Payload, maxPayloadLength) }

// Signing carries a message of package issuer.
type Signing struct{ Payload []byte }

// Wire implements wire.Message.
func (m *Signing) Wire(c *wire.Codec) { c.Bytes(&m.Payload, maxPayloadLength) }

// RSASigning carries a message of package rsaissuer.
type RSASigning struct{ Payload []byte }

// Wire implements wire.Message.
func (m *RSASigning) Wire(c *wire.Codec) { c.Bytes(&m.Payload, maxPayloadLength) }

// Liveness carries a message of package liveness.
type Liveness struct{ Payload []byte }

// Wire implements wire.Message.
func (m *Liveness) Wire(c *wire.Codec) { c.Bytes(&m.Payload, maxPayloadLength) }

// LivenessV3 is ignored. Replicas of release 717bba9d send it about the endpoints of state versions 2 and 3.
type LivenessV3 Liveness

// Wire implements wire.Message.
func (m *LivenessV3) Wire(c *wire.Codec) { (*Liveness)(m).Wire(c) }

// Freshness carries a message of package names.
type Freshness struct{ Payload []byte }

// Wire implements wire.Message.
func (m *Freshness) Wire(c *wire.Codec) { c.Bytes(&m.Payload, maxPayloadLength) }

// FetchEntries asks for entries from Start on, toward the committed head of size Goal.
type FetchEntries struct{ Start, Goal int64 }

// Wire implements wire.Message.
func (m *FetchEntries) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Start)
	wire.Int64(c, &m.Goal)
}

// Entries answers FetchEntries with whole batches, or with none if the sender lacks them.
type Entries struct {
	FetchEntries
	Entries [][]byte
	// Proof shows that the tree which ends with Entries is a prefix of the goal.
	Proof schema.Proof
}

// Wire implements wire.Message.
func (m *Entries) Wire(c *wire.Codec) {
	m.FetchEntries.Wire(c)
	wire.ByteStrings(c, &m.Entries, MaxEntriesPerFetch, schema.MaxEntryLength)
	m.Proof.Wire(c)
}

// FetchSnapshot asks for the chunk that is SkipCount chunks after Cursor, in the state at the head of
// Size. Size 0 asks the recipient to offer its committed head, and to keep that state for the sender.
type FetchSnapshot struct {
	Size      int64
	Cursor    state.SnapshotCursor
	SkipCount uint8
}

// Wire implements wire.Message.
func (m *FetchSnapshot) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Size)
	m.Cursor.Wire(c)
	wire.Uint8(c, &m.SkipCount)
}

// FetchStoredSnapshot is a FetchSnapshot of Size 0 that asks the recipient to offer its oldest
// stored snapshot in a range of log ages. The offer has no Data.
type FetchStoredSnapshot struct{ ledger.AgeRange }

// SnapshotPart answers FetchSnapshot. Its Data is empty after the last chunk.
type SnapshotPart struct {
	FetchSnapshot
	// IsStored marks the answer to FetchStoredSnapshot. IsRefused says that the sender lacks the state.
	IsStored, IsRefused bool
	// Head is set in an offer, whose Data is the right edge of the log. Otherwise Data is a chunk.
	Head *schema.Head
	Data []byte
}

// Wire implements wire.Message.
func (m *SnapshotPart) Wire(c *wire.Codec) {
	m.FetchSnapshot.Wire(c)
	c.Bool(&m.IsStored)
	c.Bool(&m.IsRefused)
	wire.Optional(c, &m.Head)
	c.Bytes(&m.Data, logstore.MaxEdgeLength)
}

// A Tile is a full hash tile or entry bundle.
type Tile struct {
	// Level is 0 for a bundle, and otherwise one more than the tile's level.
	Level uint8
	Index int64
	// Data is empty in a request, and for a tile that the sender lacks.
	Data []byte
}

// Wire implements wire.Message.
func (t *Tile) Wire(c *wire.Codec) {
	wire.Uint8(c, &t.Level)
	wire.Int64(c, &t.Index)
	c.Bytes(&t.Data, logstore.MaxBundleLength)
}

// ToTlog returns the coordinates of the tile.
func (t *Tile) ToTlog() tlog.Tile {
	return tlog.Tile{H: logstore.TileHeight, L: int(t.Level) + logstore.BundleLevel, N: t.Index, W: logstore.TileWidth}
}

// FetchTiles asks for tiles that are missing or corrupt.
type FetchTiles struct{ Tiles []Tile }

// Wire implements wire.Message.
func (m *FetchTiles) Wire(c *wire.Codec) { wire.List(c, &m.Tiles, MaxTilesPerFetch) }

// Tiles answers FetchTiles with as many of the tiles as fit in MaxFetchBytes, or with one that is larger.
type Tiles struct{ Tiles []Tile }

// Wire implements wire.Message.
func (m *Tiles) Wire(c *wire.Codec) { wire.List(c, &m.Tiles, MaxTilesPerFetch) }

// FetchEvidence asks for the file MEMBER.KIND of the evidence directory.
type FetchEvidence struct{ File string }

// Wire implements wire.Message.
func (m *FetchEvidence) Wire(c *wire.Codec) { c.String(&m.File, 255) }

// Evidence answers FetchEvidence if the sender has the file.
type Evidence struct{ Data []byte }

// Wire implements wire.Message.
func (m *Evidence) Wire(c *wire.Codec) { c.Bytes(&m.Data, MaxFetchBytes) }
