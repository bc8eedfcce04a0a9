package node

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// The sizeMarks record in the key directory how much the WAL and the log hold. Each is advanced after an append
// is durable and before anything is signed for it, so a start detects a rollback without the help of a peer.
type sizeMarks struct {
	// The mark of the log is synced each time, since a recovery revokes no lost certificate above it.
	wal, log keystore.SizeFile
	// peakLog stores peakLogSize, the largest value from which the mark of the log has been lowered. It outlives a
	// loss of the data directory, and so bounds the branch that a recovery drops.
	peakLog     keystore.SizeFile
	peakLogSize int64
	// peakSealTime is the PeakSealTime of the mark of the log. A recovery with a loss must not be dated before it.
	peakSealTime atomic.Int64
}

func newSizeMarks(keyDirectory disk.FS) *sizeMarks {
	return &sizeMarks{
		wal: keystore.SizeFile{Directory: keyDirectory, Name: keystore.WALSizeFileName},
		log: keystore.SizeFile{Directory: keyDirectory, Name: keystore.LogSizeFileName, SyncsEachAdvance: true},

		peakLog: keystore.SizeFile{Directory: keyDirectory, Name: keystore.PeakLogSizeFileName},
	}
}

func (m *sizeMarks) sync() error { return errors.Join(m.wal.Sync(), m.log.Sync()) }

func (m *sizeMarks) getPeakSealTime() schema.Timestamp {
	return schema.Timestamp(m.peakSealTime.Load())
}

// buildLogMark raises peakSealTime to sealTime, and returns the mark of a log with size entries. Calls must not overlap.
func (m *sizeMarks) buildLogMark(size int64, sealTime schema.Timestamp) keystore.SizeMark {
	sealTime = max(sealTime, m.getPeakSealTime())
	m.peakSealTime.Store(int64(sealTime))
	return keystore.SizeMark{Size: size, PeakSealTime: sealTime}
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
	if !n.keys.MayVote() || n.keys.Learner == nil && !isOfEarlierKey && !disk.Exists(n.config.KeyDirectory, keystore.LogSizeFileName) {
		return mark.LogSize
	}
	return uint64(n.readSizeMark(&n.sizeMarks.log).Size) //nolint:gosec // A size is never negative.
}

// resetLogSizeMark durably sets the mark to size. Call it only while the replica is a learner, after the
// log has passed its check, or before a signed truncation. If it cannot raise the mark, trackSizes tries again.
func (n *Node) resetLogSizeMark(size int64) error {
	stored, err := n.sizeMarks.log.Read()
	mark := n.sizeMarks.buildLogMark(size, stored.PeakSealTime)
	if err := n.raisePeakLogSize(stored.Size, size); err != nil {
		return err
	}
	if err == nil && stored.Size == size && disk.Exists(n.config.KeyDirectory, keystore.LogSizeFileName) {
		return nil
	}
	// After a failed write, the end of the log may not be durable.
	if stored.Size <= size && n.ledger.Log.CheckWritable() != nil {
		return nil
	}
	if err := n.sizeMarks.log.Replace(mark); err != nil && stored.Size > size {
		return err
	}
	return nil
}

// raisePeakLogSize keeps markedSize before the mark of the log is lowered to size.
func (n *Node) raisePeakLogSize(markedSize, size int64) error {
	marks := n.sizeMarks
	marks.peakLogSize = n.readSizeMark(&marks.peakLog).Size
	if markedSize <= max(size, marks.peakLogSize) {
		return nil
	}
	marks.peakLogSize = markedSize
	return marks.peakLog.Replace(keystore.SizeMark{Size: markedSize})
}

// trackSizes advances the marks now and after each append, and returns the first failed write of the WAL, the log
// or a mark. A learner appends no vote, so the mark of an awaited WAL stays.
func (n *Node) trackSizes(votes *wal.Log, lastSealTime schema.Timestamp) error {
	n.ledger.OnDurable = func(tree schema.Tree, view *state.View) error {
		return n.sizeMarks.log.Advance(n.sizeMarks.buildLogMark(tree.Size, view.Seal().Time))
	}
	votes.OnDurable = func() error {
		return n.sizeMarks.wal.Advance(keystore.SizeMark{Generation: votes.GetGeneration(), Size: votes.Size()})
	}
	if err := cmp.Or(votes.CheckWritable(), n.ledger.Log.CheckWritable()); err != nil {
		return err
	}
	// The replica signs for what is stored, and the previous process may have ended before it wrote the marks.
	if err := n.sizeMarks.log.Advance(n.sizeMarks.buildLogMark(n.ledger.Log.Size(), lastSealTime)); err != nil || !n.keys.MayVote() {
		return err
	}
	return votes.OnDurable()
}
