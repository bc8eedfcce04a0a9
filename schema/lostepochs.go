package schema

import "github.com/lomafreight/septet/internal/base/wire"

// A LostEpochsEntry starts each batch of padding that replaces the epochs which an admin recovery has skipped.
// It describes the last link of those epochs, which stays in the epoch chain although the log lacks its boundary.
type LostEpochsEntry struct {
	Boundary Tree       `json:"boundary"`
	Slot     uint64     `json:"slot"`
	Next     Membership `json:"next"`
}

// NewLostEpochsEntry omits the cosignatures of link, which differ between its holders.
func NewLostEpochsEntry(link *EpochLink) *LostEpochsEntry {
	return &LostEpochsEntry{Boundary: link.Boundary.Tree, Slot: link.Boundary.Seal.Slot, Next: link.Next}
}

// Wire implements the canonical encoding.
func (e *LostEpochsEntry) Wire(c *Codec) {
	e.Boundary.Wire(c)
	wire.Uint64(c, &e.Slot)
	e.Next.Wire(c)
}

// SkipsHead reports whether the recovery gives up the head of size in epoch, and resumes the log in a later epoch.
func (r *Recovery) SkipsHead(epoch uint64, size int64) bool {
	return r.Terms != nil && r.Terms.Head != nil && r.Terms.Head.Seal.Epoch <= epoch && epoch < r.Terms.Epoch && size > r.Tree.Size
}
