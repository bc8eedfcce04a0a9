package sim

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// discardReceipts exempts the receipts from firstIndex on from the checks of lookUp and Drain.
func (w *Workload) discardReceipts(firstIndex int64) {
	count := len(w.Issued)
	w.Issued = slices.DeleteFunc(w.Issued, func(issued *protocol.Committed) bool { return issued.Receipt.Index >= firstIndex })
	w.discardedCount += count - len(w.Issued)
	for service := range w.registered {
		w.registered[service] = slices.DeleteFunc(w.registered[service], func(r registration) bool { return r.index >= firstIndex })
	}
}
