package node

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// The sizeMarks record in the key directory how much the WAL and the log hold. Each is advanced after an append
// is durable and before anything is signed for it, so a start detects a rollback without the help of a peer.
type sizeMarks struct {
	wal, log keystore.SizeFile
	// peakLog stores peak, the largest value from which the mark of the log has been lowered. It outlives a
	// loss of the data directory, and so bounds the branch that a recovery drops.
	peakLog keystore.SizeFile
	peak    keystore.SizeMark
	// current is the stored mark of the log.
	current atomic.Pointer[keystore.SizeMark]
}

func newSizeMarks(keyDirectory disk.FS) *sizeMarks {
	return &sizeMarks{
		wal: keystore.SizeFile{Directory: keyDirectory, Name: keystore.WALSizeFileName},
		log: keystore.SizeFile{Directory: keyDirectory, Name: keystore.LogSizeFileName},

		peakLog: keystore.SizeFile{Directory: keyDirectory, Name: keystore.PeakLogSizeFileName},
	}
}

func (m *sizeMarks) takeFailure() error { return errors.Join(m.wal.TakeFailure(), m.log.TakeFailure()) }

// getLargestLog returns the later of the two marks of the log.
func (m *sizeMarks) getLargestLog() keystore.SizeMark {
	largest := *m.current.Load()
	if m.peak.IsAfter(largest) {
		largest.Generation, largest.Size, largest.Root = m.peak.Generation, m.peak.Size, m.peak.Root
	}
	return largest
}

// keepSealTime returns mark with a PeakSealTime that is not before that of the current one.
func (m *sizeMarks) keepSealTime(mark keystore.SizeMark) keystore.SizeMark {
	if current := m.current.Load(); current != nil {
		mark.PeakSealTime = max(mark.PeakSealTime, current.PeakSealTime)
	}
	return mark
}

// advanceLog stores the mark of a log that has grown. Calls must not overlap.
func (m *sizeMarks) advanceLog(mark keystore.SizeMark) error {
	mark = m.keepSealTime(mark)
	m.current.Store(&mark)
	return m.log.Advance(mark)
}

// describeLog returns the mark of the open log. Its root is zero if the state is unknown, since the log may then end inside a batch.
func (n *Node) describeLog(stored *ledger.Stored) keystore.SizeMark {
	mark := keystore.SizeMark{Generation: recovery.ReadLogGeneration(n.ledger, stored), Size: n.ledger.Log.Size()}
	if last := stored.Batches[len(stored.Batches)-1]; !n.ledger.NeedsSnapshot() {
		mark.Root, mark.PeakSealTime = last.Tree.Root, last.View.Seal().Time
	}
	return mark
}

func (n *Node) readSizeMark(file *keystore.SizeFile) keystore.SizeMark {
	mark, err := file.Read()
	if err != nil {
		n.logger.Warn("continuing without a size mark, which the next append replaces", "error", err)
	}
	return mark
}

// checkWALSize fails with wal.ErrCorrupt if votes lacks a group that was durable. The WAL alone cannot tell that from a torn write.
func (n *Node) checkWALSize(votes *wal.Log) error {
	if mark := n.readSizeMark(&n.sizeMarks.wal); votes.IsBefore(mark.Generation, mark.Size) {
		return fmt.Errorf("%w: it has %d bytes and precedes %d compactions, expected at least %d bytes and no compaction",
			wal.ErrCorrupt, votes.Size(), mark.Generation-votes.GetGeneration(), mark.Size)
	}
	return nil
}

// readVoterLogSize returns the size of the log from which the replica has voted, given its data mark.
func (n *Node) readVoterLogSize(mark keystore.DataMark) uint64 {
	// Before the first start of this release, only the data mark has a size. That of a learner precedes its loss,
	// and stays until the first probe after its rotation, although a recovery may have shortened the log.
	isOfEarlierKey := mark.SigningKey != schema.PublicKey{} && mark.SigningKey != schema.PublicKeyOf(n.keys.Signing)
	if !n.keys.MayVote() || !isOfEarlierKey && !disk.Exists(n.config.KeyDirectory, keystore.LogSizeFileName) {
		return mark.LogSize
	}
	return uint64(n.readSizeMark(&n.sizeMarks.log).Size) //nolint:gosec // A size is never negative.
}

// recordUnknownSize runs before the mark of the log is reset. If a learner has no such mark, its lost log may have had any
// size from that in mark on. The first two releases stored none.
func (n *Node) recordUnknownSize(stored *ledger.Stored, mark *keystore.DataMark) error {
	_, logErr := n.sizeMarks.log.Read()
	_, peakErr := n.sizeMarks.peakLog.Read()
	if n.keys.Learner == nil || logErr == nil && peakErr == nil && disk.Exists(n.config.KeyDirectory, keystore.LogSizeFileName) {
		return nil
	}
	chain, record := stored.Chain, n.keys.Record
	if keyChain, err := n.keys.ReadChain(chain); err == nil && keyChain.Generation() > chain.Generation() {
		chain = keyChain
	}
	record.UnknownSize = keystore.UnknownSize{Key: schema.PublicKeyOf(n.keys.Signing), Generation: chain.Generation()}
	if err := n.keys.SetRecord(record); err != nil {
		return err
	}
	return n.raisePeak(keystore.SizeMark{Generation: chain.Generation(), Size: int64(mark.LogSize)}, keystore.SizeMark{}) //nolint:gosec // It was an int64.
}

// resetLogSizeMark durably replaces the mark. Call it only while the replica is a learner, after the
// log has passed its check, or before a signed truncation. If it cannot raise the mark, trackSizes tries again.
func (n *Node) resetLogSizeMark(mark keystore.SizeMark) error {
	stored, err := n.sizeMarks.log.Read()
	mark.PeakSealTime = max(mark.PeakSealTime, stored.PeakSealTime)
	n.sizeMarks.current.Store(&mark)
	if err := n.raisePeak(stored, mark); err != nil {
		return err
	}
	if err == nil && stored.Size == mark.Size && stored.Generation == mark.Generation && disk.Exists(n.config.KeyDirectory, keystore.LogSizeFileName) {
		return nil
	}
	// After a failed write, the end of the log may not be durable.
	if !stored.IsAfter(mark) && n.ledger.Log.CheckWritable() != nil {
		return nil
	}
	if err := n.sizeMarks.log.Replace(mark); err != nil && stored.IsAfter(mark) {
		return err
	}
	return nil
}

// raisePeak keeps previous before the mark of the log is lowered to next.
func (n *Node) raisePeak(previous, next keystore.SizeMark) error {
	marks := n.sizeMarks
	marks.peak = n.readSizeMark(&marks.peakLog)
	if !previous.IsAfter(next) || !previous.IsAfter(marks.peak) {
		return nil
	}
	marks.peak = previous
	return marks.peakLog.Replace(previous)
}

// trackSizes advances the marks now and after each append, and returns the first failed write of the WAL, the log
// or a mark. A learner appends no vote, so the mark of an awaited WAL stays.
func (n *Node) trackSizes(votes *wal.Log, stored *ledger.Stored) error {
	n.ledger.OnDurable = func(tree schema.Tree, view *state.View) error {
		return n.sizeMarks.advanceLog(keystore.SizeMark{Generation: view.Seal().Generation, Size: tree.Size, PeakSealTime: view.Seal().Time, Root: tree.Root})
	}
	votes.OnDurable = func() error {
		return n.sizeMarks.wal.Advance(keystore.SizeMark{Generation: votes.GetGeneration(), Size: votes.Size()})
	}
	if err := cmp.Or(votes.CheckWritable(), n.ledger.Log.CheckWritable()); err != nil {
		return err
	}
	// The replica signs for what is stored, and the previous process may have ended before it wrote the marks.
	if err := n.sizeMarks.advanceLog(n.describeLog(stored)); err != nil || !n.keys.MayVote() {
		return err
	}
	return votes.OnDurable()
}
