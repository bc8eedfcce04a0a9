package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Truncate removes the entries, snapshots and heads beyond size, and the stored CRL. It empties a longer log that lacks the
// right edge of that tree. It stores chain last. Repeat it after a crash, and open the Ledger again afterwards.
func (l *Ledger) Truncate(size int64, chain *verify.Chain) error {
	names, err := l.listSnapshots()
	if err != nil {
		return err
	}
	if err := l.removeSnapshots(slices.DeleteFunc(names, func(name snapshotName) bool { return name.size <= size })); err != nil {
		return err
	}
	if err := errors.Join(l.snapshots.Sync(), disk.RemoveIfExists(l.directory, publicationName)); err != nil {
		return err
	}
	if err := l.truncateHeads(size, chain); err != nil {
		return err
	}
	if size < l.Log.Size() {
		err = l.Log.Truncate(size)
	}
	if _, lacksTile := errors.AsType[*logstore.TileError](err); lacksTile || errors.Is(err, logstore.ErrOutOfRange) {
		err = l.Log.Truncate(0)
	}
	if err != nil {
		return err
	}
	return l.SaveChain(chain)
}

// truncateHeads keeps the stored heads within size that chain verifies.
func (l *Ledger) truncateHeads(size int64, chain *verify.Chain) error {
	stored, _ := l.readHeads() // Open has reported any damage
	var kept Heads
	for _, head := range []*schema.Head{stored.Published, stored.Committed} {
		if head == nil || head.Size > size || chain.VerifyHead(head) != nil {
			continue
		}
		if kept.Committed = head; head.OriginSignature != nil {
			kept.Published = head
		}
	}
	return l.SaveHeads(&kept)
}

// ExecuteRecovery pads a log that has the kept tree of plan, or a part of its padding, to plan.GetStartSize. It returns the
// last batches. After an error the Ledger must be opened again.
func (l *Ledger) ExecuteRecovery(plan *schema.RecoveryPlan, pages ...*schema.HistoryPage) (batches []*Batch, err error) {
	if l.NeedsSnapshot() {
		return nil, errors.New("the state cannot be rebuilt from the log, so the recovery needs a peer's snapshot")
	}
	if tree, err := l.Log.TreeAt(plan.Kept.Size); err != nil || fromTlog(tree) != plan.Kept {
		return nil, errors.Join(fmt.Errorf("the log of size %d lacks the tree of size %d that the recovery keeps", l.Log.Size(), plan.Kept.Size), err)
	}
	for l.Log.Size() < plan.GetStartSize() {
		if err := l.machine.View().CheckRecovery(plan, pages...); err != nil {
			return nil, err
		}
		result := l.machine.ExecuteRecovery(plan, pages...)
		batch := &Batch{View: result.View}
		if err := l.append(result.Entries, []*Batch{batch}); err != nil {
			return nil, err
		}
		batches = appendRecent(batches, batch)
	}
	return batches, nil
}
