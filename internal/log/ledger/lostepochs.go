package ledger

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// CanReplayTo reports whether the log can be truncated to size, and its state then be rebuilt without a peer.
func (l *Ledger) CanReplayTo(size int64) bool {
	intact, _, _, err := l.classifySnapshots()
	firstIndex := l.Log.FindReadableStart()
	return err == nil && l.CanTruncate(size) &&
		(firstIndex == 0 || slices.ContainsFunc(intact, func(name snapshotName) bool { return firstIndex <= name.size && name.size <= size }))
}

// SkipToEpoch pads the log to the size of the boundary that starts epoch in chain, and puts that epoch's keys in force.
func (l *Ledger) SkipToEpoch(chain *verify.Chain, epoch uint64) error {
	entry := schema.NewLostEpochsEntry(chain.LinksFrom(0), epoch)
	for l.machine.View().Membership().Epoch < epoch {
		if entry == nil || l.NeedsSnapshot() || !l.machine.View().AcceptsLostEpochs(entry) {
			return fmt.Errorf("the log of size %d cannot resume in epoch %d; empty the data directory and restore it again", l.Log.Size(), epoch)
		}
		if err := l.append(l.machine.ExecuteLostEpochs(entry).Entries, nil); err != nil {
			return err
		}
	}
	return nil
}
