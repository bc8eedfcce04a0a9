package signing

import (
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A revocationHistory keeps the lists of the last two publications, and earlier ones within these bounds.
const maxHistoryLists, maxHistoryBytes = 1024, 32 << 20

// maxRecentLists bounds the lists whose RSA signatures a call can request, to a fraction of what a signer queues for one peer.
const maxRecentLists = 32

// A revocationHistory holds the TBSCertList of each recently executed CRL. A list can so be signed
// after the next has replaced it. It is safe for concurrent use.
type revocationHistory struct {
	mutex sync.Mutex
	// lists is in ascending order of indexes.
	lists     []executedList
	byteCount int
}

type executedList struct {
	publicationIndex int64
	state.PublishedList
	// byteCount is the memory that it does not share with earlier lists.
	byteCount int
}

// addLists adds the CRLs of view, if they are newer than all others.
func (h *revocationHistory) addLists(view *state.View) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	publication := view.Publication()
	if publication == nil || len(h.lists) > 0 && h.lists[len(h.lists)-1].publicationIndex >= publication.Index {
		return
	}
	for _, list := range publication.Lists {
		h.lists = append(h.lists, executedList{publication.Index, list, publication.NewByteCount})
		h.byteCount += publication.NewByteCount
	}
	for len(h.lists) > maxHistoryLists || len(h.lists) > len(publication.Lists)+schema.MaxSigningRoots && h.byteCount > maxHistoryBytes {
		h.byteCount -= h.lists[0].byteCount
		h.lists = slices.Delete(h.lists, 0, 1)
	}
}

// findTBS returns a copy of the TBSCertList with hash, or nil.
func (h *revocationHistory) findTBS(hash schema.Hash) []byte {
	h.mutex.Lock()
	position := slices.IndexFunc(h.lists, func(list executedList) bool { return list.Entry.TBSHash == hash })
	if position < 0 {
		h.mutex.Unlock()
		return nil
	}
	list := h.lists[position]
	h.mutex.Unlock()
	return list.JoinTBS()
}

// isRecent reports whether one of the last maxRecentLists lists has the CRL number index.
func (h *revocationHistory) isRecent(index int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.lists[max(0, len(h.lists)-maxRecentLists):], func(list executedList) bool { return list.publicationIndex == index })
}

// contains reports whether any list has the CRL number index.
func (h *revocationHistory) contains(index int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.lists, func(list executedList) bool { return list.publicationIndex == index })
}
