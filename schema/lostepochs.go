package schema

import "github.com/lomafreight/septet/internal/base/wire"

// A LostEpochsEntry starts each batch of padding that replaces the epochs which an admin recovery has skipped.
// It describes the last link of those epochs, which stays in the epoch chain although the log lacks its boundary.
type LostEpochsEntry struct {
	Boundary Tree       `json:"boundary"`
	Slot     uint64     `json:"slot"`
	Next     Membership `json:"next"`
	// LastMemberID is the highest ID in the epoch chain, which may be that of a member of the skipped epochs only.
	LastMemberID MemberID `json:"last_member_id"`
}

// NewLostEpochsEntry returns the entry that skips to epoch, or nil if none of links, which must be all of a chain,
// starts it. It omits the cosignatures of that link, which differ between its holders.
func NewLostEpochsEntry(links []EpochLink, epoch uint64) *LostEpochsEntry {
	var lastMemberID MemberID
	for _, link := range links {
		for _, member := range link.Next.Members {
			lastMemberID = max(lastMemberID, member.ID)
		}
		if link.Next.Epoch == epoch {
			return &LostEpochsEntry{Boundary: link.Boundary.Tree, Slot: link.Boundary.Seal.Slot, Next: link.Next, LastMemberID: lastMemberID}
		}
	}
	return nil
}

// Wire implements the canonical encoding.
func (e *LostEpochsEntry) Wire(c *Codec) {
	e.Boundary.Wire(c)
	wire.Uint64(c, &e.Slot)
	e.Next.Wire(c)
	e.LastMemberID.Wire(c)
}

// SkipsHead reports whether the recovery gives up the head of size in epoch, and resumes the log in a later epoch.
func (r *Recovery) SkipsHead(epoch uint64, size int64) bool {
	return r.Terms != nil && r.Terms.Head != nil && r.Terms.Head.Seal.Epoch <= epoch && epoch < r.Terms.Epoch && size > r.Tree.Size
}
