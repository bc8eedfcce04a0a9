package ordering

import (
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/schema"
)

// A refusal leaves no entry, so a late copy of a refused request could commit in a later state, after its author has been
// told of the refusal. Each copy therefore names the slot that its entry replica had executed, and is dropped if a
// later slot may have refused it. A request that its author submits again names a later slot.

// refusalGenerationSize is the number of refusals that a refusalHistory always holds.
const refusalGenerationSize = 1 << 15

// A refusalHistory holds two generations of the slots in which requests were last refused, by digest.
type refusalHistory struct {
	current, previous map[schema.Hash]uint64
	// It holds all refusals of the slots after startSlot, up to lastSlot. Those of previous end at previousSlot.
	startSlot, previousSlot, lastSlot uint64
}

func (h *refusalHistory) addRefusal(digest schema.Hash, slot uint64) {
	if h.current == nil || len(h.current) >= refusalGenerationSize {
		h.startSlot, h.previousSlot = max(h.startSlot, h.previousSlot), slot
		h.current, h.previous = map[schema.Hash]uint64{}, h.current
	}
	h.current[digest] = slot
}

// skipTo notes that the slots after lastSlot, up to slot, were not executed here. Their entries show no refusals.
func (h *refusalHistory) skipTo(slot uint64) {
	if slot != h.lastSlot {
		h.startSlot, h.lastSlot = slot, slot
	}
}

func (h *refusalHistory) recordBatch(batch *Batch, executed *ledger.Batch) {
	h.lastSlot = batch.Slot
	for index, outcome := range executed.Outcomes {
		if outcome.Refusal != nil {
			h.addRefusal(batch.Digests[index], batch.Slot)
		}
	}
}

func (h *refusalHistory) isRefusedAfter(r *Request, slot uint64) bool {
	return max(h.current[r.Digest], h.previous[r.Digest]) > slot
}

// mayBeRefusedAfter reports whether a copy of r that names slot must be dropped. A restart or a fetch shortens the history.
func (h *refusalHistory) mayBeRefusedAfter(r *Request, slot uint64) bool {
	return slot < h.startSlot || h.isRefusedAfter(r, slot)
}

// advanceSlot returns the latest slot that a copy of r which names slot may name, so that a leader with a shorter history takes it.
func (h *refusalHistory) advanceSlot(r *Request, slot uint64) uint64 {
	if h.mayBeRefusedAfter(r, slot) {
		return slot
	}
	return max(slot, h.lastSlot)
}

// hasRefusedAny reports whether one of requests has been refused before.
func (h *refusalHistory) hasRefusedAny(requests []*Request) bool {
	return slices.ContainsFunc(requests, func(r *Request) bool { return h.isRefusedAfter(r, 0) })
}
