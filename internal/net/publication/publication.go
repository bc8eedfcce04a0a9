// Package publication answers GetRevocationList and GetRevocationPage, on a replica and on a relay, and assembles the pages on a host.
//
// Invariants: the length of a patch follows the revocations since its base, which the server need not have held.
// The work for one publication is bounded, however many callers there are. See journal/revocation-changes.md.
package publication

import (
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A Signed keeps its last step, and earlier ones within these bounds. They cover half a minute of 1,250 revocations a second.
const maxStepCount, maxStepByteCount = 64, 1 << 20

// A Signed is a verified publication, with the changes that have led to it. Only BuildReply and BuildPage modify it.
type Signed struct {
	// Lists has the DER CRL of each trusted root.
	Lists [][]byte

	receipt    *schema.Receipt
	bundle     string
	bundleHash schema.Hash
	first      crl.Parts
	index      crl.Index
	secondList string
	// steps is in descending order. Its first element leads from this publication to itself.
	steps []step
	// patches has an element for each of the first steps.
	patches []cachedPatch
}

// A step holds the changes from the list with baseIndex to the next one that the server has held.
type step struct {
	baseIndex int64
	changes   crl.Changes
}

// A cachedPatch leads from the base of a step to the publication.
type cachedPatch struct {
	changes crl.Changes
	encoded []byte
	// removed and added index changes, once a page has needed them.
	removed, added crl.Index
}

// New returns the Signed that follows previous, which may be nil. Receipt is that of the last entry of the publication. It reads each
// entry of both, so call it off the loop.
func New(previous *Signed, receipt *schema.Receipt, lists [][]byte, bundle []byte) *Signed {
	s := &Signed{Lists: lists, receipt: receipt, bundle: string(bundle), bundleHash: sha256.Sum256(bundle), steps: []step{{baseIndex: receipt.Index}}}
	s.first, _ = crl.Split(lists[0]) // It is verified.
	s.index = crl.NewIndex(s.first.Entries)
	if len(lists) > 1 {
		second, _ := crl.Split(lists[1])
		s.secondList = string(crl.EncodePatch(second, crl.Compare(s.first.Entries, second.Entries)))
	}
	if previous == nil || previous.GetIndex() >= s.GetIndex() { // A recovery has dropped it.
		return s
	}
	s.steps = append(s.steps, step{previous.GetIndex(), crl.Compare(previous.first.Entries, s.first.Entries)})
	byteCount := s.steps[1].changes.GetLength()
	for _, earlier := range previous.steps[1:] {
		if byteCount += earlier.changes.GetLength(); byteCount > maxStepByteCount || len(s.steps) > maxStepCount {
			break
		}
		s.steps = append(s.steps, earlier)
	}
	return s
}

// GetIndex returns the number of the CRLs, or 0 for nil.
func (s *Signed) GetIndex() int64 {
	if s == nil {
		return 0
	}
	return s.receipt.Index
}

// BuildReply returns the *protocol.Committed for query, whose byte slices are shared, or a *protocol.LongRevocationList.
func (s *Signed) BuildReply(query protocol.RevocationListQuery) protocol.Message {
	patch, length := s.findPatch(query.BaseIndex), len(s.first.Entries)
	if patch != nil {
		length = patch.changes.GetLength()
	}
	if length > MaxWholeLength && !query.NeedsWholeReply {
		return &protocol.LongRevocationList{Index: s.GetIndex(), Length: int64(length)}
	}
	reply := &protocol.Committed{Receipt: *s.receipt, Signed: s.Lists[0], Publication: protocol.PublicationParts{SecondList: s.secondList}}
	if query.BundleHash != s.bundleHash {
		reply.Publication.Bundle = s.bundle
	}
	if patch != nil {
		if patch.encoded == nil {
			patch.encoded = crl.EncodePatch(s.first, patch.changes)
		}
		if len(patch.encoded) < len(reply.Signed) {
			reply.Signed = patch.encoded
		}
	}
	return reply
}

// MeasureReply returns the length of the lists and the bundle in a result of BuildReply.
func MeasureReply(reply protocol.Message) int {
	committed, isCommitted := reply.(*protocol.Committed)
	if !isCommitted {
		return 0
	}
	return len(committed.Signed) + len(committed.Publication.SecondList) + len(committed.Publication.Bundle)
}

// findPatch returns nil unless the changes since baseIndex are retained, and are shorter than the entries.
func (s *Signed) findPatch(baseIndex int64) *cachedPatch {
	position := slices.IndexFunc(s.steps, func(earlier step) bool { return earlier.baseIndex <= baseIndex })
	if position < 0 || baseIndex > s.GetIndex() {
		return nil
	}
	for len(s.patches) <= position {
		changes := s.steps[len(s.patches)].changes
		if len(s.patches) > 0 {
			changes = changes.Append(s.patches[len(s.patches)-1].changes)
		}
		s.patches = append(s.patches, cachedPatch{changes: changes})
	}
	if patch := &s.patches[position]; patch.changes.GetLength() <= len(s.first.Entries) {
		return patch
	}
	return nil
}
