package state

import (
	"fmt"
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// The revocations that the control record evicts form a hash chain of pages, of which the state keeps the latest
// schema.MaxHistoryPages. Members copy those to their key directories, and a recovery logs the ones that it repeats.

// targetPageLength bounds a page with several elements.
const targetPageLength = maxRevocationHistoryLength / 2

// addRevocation appends added to history, which the caller then stores, and moves the oldest elements to pages.
func (t *transaction) addRevocation(history *revocationHistory, added *recordedRevocation) {
	history.appendElement(added)
	for len(history.Encoded) > maxRevocationHistoryLength {
		page := &schema.HistoryPage{Previous: history.LastPage, FirstIndex: history.FirstIndex}
		encoded := history.Encoded
		for len(page.Revocations) == 0 || len(page.Revocations)+measureFirstElement(history.Encoded) <= targetPageLength {
			history.evictOldest()
			page.Revocations = encoded[:len(encoded)-len(history.Encoded)]
		}
		history.LastPage = page.ComputeID()
		number := int64(history.LastPage.Number)
		t.storeRecord(kindHistoryPage.orderedKey(number), page)
		t.records.Delete(kindHistoryPage.orderedKey(number - schema.MaxHistoryPages))
	}
}

// GetLastHistoryPage returns the ID of the page that precedes the revocations of the control record.
func (v *View) GetLastHistoryPage() schema.HistoryPageID {
	return loadRevocationHistory(v.records).LastPage
}

// ListHistoryPages yields the pages of the state, oldest first.
func (v *View) ListHistoryPages() iter.Seq[*schema.HistoryPage] {
	return func(yield func(*schema.HistoryPage) bool) {
		for _, value := range v.records.Subtree(kindHistoryPage.prefix()).All() {
			if !yield(decodeRecord[schema.HistoryPage](value)) {
				return
			}
		}
	}
}

// A PageFinder returns an untrusted page, or nil.
type PageFinder = func(schema.HistoryPageID) *schema.HistoryPage

// FindPagesIn returns the PageFinder of pages.
func FindPagesIn(pages []*schema.HistoryPage) PageFinder {
	byID := make(map[schema.HistoryPageID]*schema.HistoryPage, len(pages))
	for _, page := range pages {
		byID[page.ComputeID()] = page
	}
	return func(id schema.HistoryPageID) *schema.HistoryPage { return byID[id] }
}

// CollectHistoryPages follows the pages of plan's control record back to the log index firstIndex, as far as findPage has them and
// the first batch of plan has room. It returns them oldest first, and the ID at which findPage has failed, or zero.
func CollectHistoryPages(plan *schema.RecoveryPlan, firstIndex int64, findPage PageFinder) (pages []*schema.HistoryPage, missing schema.HistoryPageID) {
	keys := new(keyState)
	if wire.Unmarshal(plan.Control.KeyState, keys) != nil || keys.Revocations == nil {
		return nil, missing
	}
	maxCount := min(schema.MaxHistoryPages, plan.GetMaxSize()-plan.Kept.Size)
	id, coveredIndex := keys.Revocations.LastPage, keys.Revocations.FirstIndex
	for coveredIndex > firstIndex && id.Hash != (schema.Hash{}) && int64(len(pages)) < maxCount {
		page := findPage(id)
		if page == nil || page.ComputeID() != id {
			missing = id
			break
		}
		pages = append(pages, page)
		id, coveredIndex = page.Previous, page.FirstIndex
	}
	slices.Reverse(pages)
	return pages, missing
}

// A MissingPageError names a page that a plan repeats, and that the PageFinder lacks.
type MissingPageError struct{ ID schema.HistoryPageID }

func (e *MissingPageError) Error() string {
	return fmt.Sprintf("page %d of the lost revocations is missing", e.ID.Number)
}

// LoadHistoryPages returns the pages that the first batch of plan logs. A result without an error cannot stop ExecuteRecovery.
func LoadHistoryPages(plan *schema.RecoveryPlan, findPage PageFinder) ([]*schema.HistoryPage, error) {
	if plan.FirstRepeatedIndex == 0 {
		return nil, nil
	}
	pages, missing := CollectHistoryPages(plan, plan.FirstRepeatedIndex, findPage)
	if missing != (schema.HistoryPageID{}) {
		return nil, &MissingPageError{missing}
	}
	if len(pages) == 0 || pages[0].FirstIndex > plan.FirstRepeatedIndex {
		return nil, fmt.Errorf("the %d pages of the control record do not reach back to entry %d", len(pages), plan.FirstRepeatedIndex)
	}
	for _, page := range pages {
		if _, err := decodeRevocations(page.Revocations); err != nil {
			return nil, fmt.Errorf("page %d of the lost revocations: %w", page.Previous.Number+1, err)
		}
	}
	return pages, nil
}

// ListLoggedPages returns the pages among the entries of b.
func (b *SealedBatch) ListLoggedPages() (pages []*schema.HistoryPage) {
	for _, entry := range b.entries {
		if page, isPage := entry.(*schema.HistoryPage); isPage {
			pages = append(pages, page)
		}
	}
	return pages
}

// prependPages returns the history from the FirstRepeatedIndex of plan on, or h itself without that. Its Encoded has no limit, and
// lacks the elements before h if pages is empty. H may be nil.
func (h *revocationHistory) prependPages(plan *schema.RecoveryPlan, pages []*schema.HistoryPage) *revocationHistory {
	if h == nil || plan.FirstRepeatedIndex == 0 {
		return h
	}
	extended := &revocationHistory{FirstIndex: min(h.FirstIndex, plan.FirstRepeatedIndex), LastPage: h.LastPage}
	for _, page := range pages {
		extended.Encoded = append(extended.Encoded, page.Revocations...)
	}
	extended.Encoded = append(extended.Encoded, h.Encoded...)
	return extended
}
