package ledger

import (
	"fmt"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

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
