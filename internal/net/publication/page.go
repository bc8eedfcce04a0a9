package publication

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// Each page is cut from the server's current list, so a transfer costs the server no memory and outlasts any number of
// publications. See journal/paged-transfers.md.
const (
	// MaxWholeLength is the length of the longest list or patch that is sent without pages.
	MaxWholeLength = 64 << 10
	// MaxListLength bounds the unverified entries of an Assembly. It holds about 6 million.
	MaxListLength = 128 << 20
	// maxPageAge is the time after which an Assembly updates the pages that it has, while the server retains their changes.
	maxPageAge = 5 * time.Second
)

// BuildPage returns the reply to query.
func (s *Signed) BuildPage(query *protocol.GetRevocationPage) *protocol.RevocationPage {
	maxLength := int(min(max(query.MaxLength, protocol.MinPageLength), protocol.MaxPageLength))
	page := &protocol.RevocationPage{Index: s.GetIndex()}
	patch := s.findPatch(query.BaseIndex)
	if patch == nil {
		page.Added, page.Last = s.index.ListRange(query.After, query.Through, maxLength)
		return page
	}
	if patch.removed == nil && patch.added == nil {
		patch.removed, patch.added = crl.NewIndex(patch.changes.Removed), crl.NewIndex(patch.changes.Added)
	}
	removed, last := patch.removed.ListRange(query.After, query.Through, maxLength/2)
	page.Added, page.Last = patch.added.ListRange(query.After, last, maxLength-len(removed))
	page.Removed, _ = removed.Cut(page.Last)
	page.IsPatch = true
	return page
}

// An Assembly applies the untrusted pages of one server to the entries of a base. The pages may be of different
// lists, so the result is only a base for a shorter patch.
type Assembly struct {
	// passes holds the pass over all serial numbers, and then each one that updates the output of its predecessor.
	passes []pass
}

// A pass turns rest, in the range of query, into output.
type pass struct {
	query        protocol.GetRevocationPage
	output, rest crl.Entries
	// firstIndex is the number of the oldest list in output, whose page has arrived at firstPageAt. It is 0 before that.
	firstIndex  int64
	firstPageAt time.Duration
}

// A Base is a set of entries to which a server's changes since Index apply. The zero value is that of a host without a CRL.
type Base struct {
	Index   int64
	Entries crl.Entries
}

// NewAssembly returns an Assembly that starts from base, which it does not modify.
func NewAssembly(base Base) *Assembly {
	return &Assembly{[]pass{{query: protocol.GetRevocationPage{BaseIndex: base.Index, Through: math.MaxInt64}, rest: base.Entries}}}
}

// BuildQuery returns the call for the next page.
func (a *Assembly) BuildQuery(maxLength int) *protocol.GetRevocationPage {
	query := a.passes[len(a.passes)-1].query
	query.MaxLength = uint32(maxLength)
	return &query
}

// ApplyPage takes the reply to BuildQuery. It returns nil until the last page. After that or an error, the Assembly is unusable.
func (a *Assembly) ApplyPage(page *protocol.RevocationPage, now time.Duration) (*Base, error) {
	current := &a.passes[len(a.passes)-1]
	if err := a.checkPage(page, &current.query); err != nil {
		return nil, err
	}
	var held crl.Entries
	held, current.rest = current.rest.Cut(page.Last)
	if !page.IsPatch {
		held = nil
	}
	current.output = crl.Changes{Removed: page.Removed, Added: page.Added}.AppendResult(current.output, held)
	current.query.After = page.Last
	if current.firstIndex == 0 {
		current.firstIndex, current.firstPageAt = page.Index, now
	}
	isLast := page.Last == current.query.Through
	switch {
	case isLast && len(a.passes) == 1:
		return &Base{current.firstIndex, current.output}, nil
	case isLast:
		parent := &a.passes[len(a.passes)-2]
		parent.output, parent.firstIndex, parent.firstPageAt = current.output, current.firstIndex, current.firstPageAt
		*current = pass{}
		a.passes = a.passes[:len(a.passes)-1]
	case page.Index != current.firstIndex && now-current.firstPageAt >= maxPageAge:
		update := pass{query: protocol.GetRevocationPage{BaseIndex: current.firstIndex, Through: page.Last}, rest: current.output}
		current.output = nil
		a.passes = append(a.passes, update)
	}
	return nil, nil
}

func (a *Assembly) checkPage(page *protocol.RevocationPage, query *protocol.GetRevocationPage) error {
	length := len(page.Added)
	for _, held := range a.passes {
		length += len(held.output)
	}
	switch {
	case page.Last <= query.After || page.Last > query.Through:
		return fmt.Errorf("page ends at serial number %d, expected %d to %d", page.Last, query.After+1, query.Through)
	case page.Last < query.Through && len(page.Removed)+len(page.Added) == 0:
		return errors.New("page is empty and is not the last")
	case length > MaxListLength:
		return fmt.Errorf("pages have %d bytes, expected at most %d", length, MaxListLength)
	default:
		return nil
	}
}
