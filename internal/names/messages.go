package names

import (
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Limits on one sync. Together they keep a SyncRequest within protocol.MaxCallLength.
const (
	// MaxSelectors bounds the selectors that one resolver holds.
	MaxSelectors = delta.MaxSelectors
	// MaxChanges bounds the selectors that one sync adds, and those that it removes.
	MaxChanges = 256
	// MaxDeltaLength leaves room in a reply for the head and the proofs.
	MaxDeltaLength = protocol.MaxReplyLength - 64<<10
)

// A SyncRequest is the payload of a protocol.Sync. It describes what the resolver holds and what
// it needs, and its reply is valid whichever replica computes it.
type SyncRequest struct {
	// Nonce asks for a freshness proof. A request without one is served without a quorum.
	Nonce *schema.Hash
	// IsRelayTier marks the sync of a relay, if it selects the whole trie. A replica serves it before others.
	IsRelayTier bool
	// Size, LogRoot and NameRoot are those of the resolver's head, or zero. A relay needs LogRoot to
	// verify the consistency proof that it fetches.
	Size     int64
	LogRoot  tlog.Hash
	NameRoot schema.Hash
	// HeldID names the selection that the resolver holds. Held spells it out, and may be nil if
	// the session has seen it. A session that has not refuses with schema.NotFound.
	HeldID uint64
	Held   *HeldSelection
	// NextID names the selection that results from Add and Remove.
	NextID      uint64
	Add, Remove []delta.Selector
	SyncOptions
}

// SyncOptions are the parts of a SyncRequest that few have.
type SyncOptions struct {
	// Preimage is set if the nonce commits to heartbeats.
	Preimage *NoncePreimage
	syncExtension
}

// A syncExtension is omitted from the encoding if it is zero.
type syncExtension struct {
	// Mirror is set if the resolver holds every name.
	Mirror *MirrorRequest
	// HeldOffsets belong to the held selection.
	HeldOffsets delta.Offsets
	// MirrorPageLength is the PageLength of a delta.Mirror. It is 0 before protocol.PagedRepliesVersion.
	MirrorPageLength uint32
}

func codeSyncExtension(c *wire.Codec, e *syncExtension) {
	wire.Optional(c, &e.Mirror)
	e.HeldOffsets.Wire(c)
	wire.Extension(c, &e.MirrorPageLength, wire.Uint32)
}

// Wire implements the canonical encoding.
func (r *SyncRequest) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Optional(c, &r.Nonce)
	c.Bool(&r.IsRelayTier)
	wire.Int64(c, &r.Size)
	c.Fixed(r.LogRoot[:])
	r.NameRoot.Wire(c)
	wire.Uint64(c, &r.HeldID)
	wire.Optional(c, &r.Held)
	wire.Uint64(c, &r.NextID)
	wire.List(c, &r.Add, MaxChanges)
	wire.List(c, &r.Remove, MaxChanges)
	codeReservedFlag(c, true)
	codeReservedFlag(c, false)
	wire.Optional(c, &r.Preimage)
	codeReservedFlag(c, false)
	wire.Extension(c, &r.syncExtension, codeSyncExtension)
}

// codeReservedFlag codes a flag whose only valid value is expected.
func codeReservedFlag(c *wire.Codec, expected bool) {
	value := expected
	c.Bool(&value)
	if value != expected {
		c.Fail(fmt.Errorf("reserved flag of a sync is %v, expected %v", value, expected))
	}
}

// A HeldSelection is a delta.Selection in transit.
type HeldSelection struct {
	Sample    delta.Sample
	Selectors []delta.Selector
}

// Wire implements the canonical encoding.
func (h *HeldSelection) Wire(c *wire.Codec) {
	h.Sample.Wire(c)
	wire.List(c, &h.Selectors, MaxSelectors)
}

// A SyncReply is the payload of a protocol.SyncReply.
type SyncReply struct {
	// Head is nil if it is the resolver's own. It and Consistency need ExpandHeader.
	Head *schema.Head
	// Consistency proves that the resolver's head is a prefix of Head.
	Consistency schema.Proof
	// Freshness is present if the request had a nonce.
	Freshness *verify.FreshnessProof
	// Relayed is present if Freshness is for the root of a relay's nonce tree.
	Relayed *verify.RelayProof
	// Delta is the input of delta.Partial.Apply for the head's name root, or a mirrorUpdate.
	Delta []byte
	// RefreshInterval asks for the time from this nonce to the next, to shed load and to
	// meet a cohort. It is one replica's word, and the resolver bounds it.
	RefreshInterval time.Duration
	// IsDeferred is set if Delta has only the samples of the added names. See partialname.go.
	IsDeferred bool
}

// Wire implements the canonical encoding.
func (r *SyncReply) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Optional(c, &r.Head)
	r.Consistency.Wire(c)
	wire.Optional(c, &r.Freshness)
	wire.Optional(c, &r.Relayed)
	c.Bytes(&r.Delta, MaxDeltaLength)
	schema.WireDuration(c, &r.RefreshInterval)
	wire.Extension(c, &r.IsDeferred, (*wire.Codec).Bool)
}

// GetRefreshInterval returns RefreshInterval up to its maximum, or the default in place of one that is too short.
func (r *SyncReply) GetRefreshInterval() time.Duration {
	if r.RefreshInterval < RefreshInterval-cohortInterval-cohortLead {
		return RefreshInterval
	}
	return min(r.RefreshInterval, maxRefreshInterval)
}
