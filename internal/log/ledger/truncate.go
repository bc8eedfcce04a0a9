package ledger

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// CanTruncate reports whether the log holds the right edge of the tree of size.
func (l *Ledger) CanTruncate(size int64) bool {
	_, err := l.Log.ExportEdge(size)
	return err == nil
}

// Truncate removes the entries, snapshots and heads that follow head, and stores keptChain. Unless CanTruncate
// holds, it empties the log. Repeat it after a crash, and open the Ledger again afterwards.
func (l *Ledger) Truncate(head *schema.Head, keptChain *verify.Chain) error {
	names, err := l.listSnapshots()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name snapshotName) bool { return name.size <= head.Size })
	if err := l.removeSnapshots(names); err != nil {
		return err
	}
	if err := l.snapshots.Sync(); err != nil {
		return err
	}
	if err := l.SaveHeads(&Heads{Committed: head}); err != nil {
		return err
	}
	if err := l.SaveChain(keptChain); err != nil {
		return err
	}
	err = l.Log.Truncate(head.Size)
	if _, lacksTile := errors.AsType[*logstore.TileError](err); lacksTile || errors.Is(err, logstore.ErrOutOfRange) {
		return l.Log.Truncate(0)
	}
	return err
}
