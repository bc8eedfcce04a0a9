// Package publication answers GetRevocationList, on a replica and on a relay.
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

// A Signed is a verified publication, with the changes that have led to it. Only BuildReply modifies it.
type Signed struct {
	// Lists has the DER CRL of each trusted root.
	Lists [][]byte

	receipt    *schema.Receipt
	bundle     string
	bundleHash schema.Hash
	first      crl.Parts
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
}

// New returns the Signed that follows previous, which may be nil. Receipt is that of the last entry of the publication. It reads each
// entry of both, so call it off the loop.
func New(previous *Signed, receipt *schema.Receipt, lists [][]byte, bundle []byte) *Signed {
	s := &Signed{Lists: lists, receipt: receipt, bundle: string(bundle), bundleHash: sha256.Sum256(bundle), steps: []step{{baseIndex: receipt.Index}}}
	s.first, _ = crl.Split(lists[0]) // It is verified.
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

// BuildReply returns the reply to query, whose byte slices are shared.
func (s *Signed) BuildReply(query protocol.RevocationListQuery) *protocol.Committed {
	reply := &protocol.Committed{Receipt: *s.receipt, Signed: s.Lists[0], Publication: protocol.PublicationParts{SecondList: s.secondList}}
	if query.BundleHash != s.bundleHash {
		reply.Publication.Bundle = s.bundle
	}
	position := slices.IndexFunc(s.steps, func(earlier step) bool { return earlier.baseIndex <= query.BaseIndex })
	if position >= 0 && query.BaseIndex <= s.GetIndex() {
		if patch := s.getPatch(position); len(patch) < len(reply.Signed) {
			reply.Signed = patch
		}
	}
	return reply
}

func (s *Signed) getPatch(position int) []byte {
	for len(s.patches) <= position {
		changes := s.steps[len(s.patches)].changes
		if len(s.patches) > 0 {
			changes = changes.Append(s.patches[len(s.patches)-1].changes)
		}
		s.patches = append(s.patches, cachedPatch{changes: changes})
	}
	patch := &s.patches[position]
	if patch.encoded == nil {
		patch.encoded = crl.EncodePatch(s.first, patch.changes)
	}
	return patch.encoded
}
