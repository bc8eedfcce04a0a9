package node

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

// A start without a current WAL and log cannot distinguish a lost data directory from a volume that is not mounted yet.
// The replica becomes a learner in both cases. A learner signs no vote, so if the volume returns before
// the key has rotated, it still holds every vote of that key. The mount point then has a WAL too, so a
// replica also becomes a learner whenever it starts on another directory. See journal/late-volumes.md.

// getDirectoryID returns what follows the identity in the header of a data directory's WAL. That is the learner
// mark with which it replaced a lost WAL, or zero for the first WAL. No copy or damage separates it from the votes.
func getDirectoryID(walHeader []byte) (id schema.Hash) {
	copy(id[:], walHeader[min(len(walHeader), len(schema.PublicKey{})):])
	return id
}

// HoldsVotes reports whether a replica that has opened these directories may have voted from them.
func HoldsVotes(keyDirectory, dataDirectory disk.FS) bool {
	keys, err := keystore.Open(keyDirectory, nil)
	if err != nil {
		return HasWAL(dataDirectory)
	}
	defer keys.Close()
	return keys.MayVote() && HasWAL(dataDirectory)
}

// CheckSameReplica fails unless the WALs of two data directories belong to one key directory.
func CheckSameReplica(first, second disk.FS) error {
	firstHeader, firstErr := wal.ReadHeader(first, walName)
	secondHeader, secondErr := wal.ReadHeader(second, walName)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	if !bytes.HasPrefix(secondHeader, firstHeader[:min(len(firstHeader), len(schema.PublicKey{}))]) {
		return errForeignData
	}
	return nil
}

// ListDataNames returns the files and subdirectories that a replica keeps in its data directory. The WAL is the first.
func ListDataNames() []string {
	return append([]string{walName, recovery.LegacyFileName, droppedBranchFileName, commit.EvidenceDirectory}, ledger.ListNames()...)
}

// HasWAL reports whether a replica has initialized or opened dataDirectory.
func HasWAL(dataDirectory disk.FS) bool { return disk.Exists(dataDirectory, walName) }

// checkLogSize fails if the replica would vote from the open directory, which has id, and its log is shorter than in mark.
func (n *Node) checkLogSize(id schema.Hash, mark keystore.DataMark) error {
	if size := n.ledger.Log.Size(); uint64(size) < mark.LogSize && (n.keys.MayVote() || n.isAwaited(id, mark)) {
		return fmt.Errorf("the data directory is an old copy: its log has %d entries, expected at least %d", size, mark.LogSize)
	}
	return nil
}

func (n *Node) isAwaited(id schema.Hash, mark keystore.DataMark) bool {
	return mark.IsAwaitedBy(&n.keys.Keys) && id == mark.AwaitedDirectory
}

// markDirectoryAbsent makes the replica a learner, which awaits the directory with its votes if there is one.
func (n *Node) markDirectoryAbsent(cause string, mark *keystore.DataMark) error {
	wasVoter, wasAwaiting := n.keys.Learner == nil, mark.IsAwaitedBy(&n.keys.Keys)
	err := n.markLearner(cause)
	if err != nil || !wasVoter && !wasAwaiting {
		return err
	}
	if wasVoter {
		mark.AwaitedDirectory = mark.LastDirectory
	}
	mark.SigningKey, mark.LearnerMark = schema.PublicKeyOf(n.keys.Signing), n.keys.Learner.Mark
	return keystore.WriteDataMark(n.config.KeyDirectory, *mark)
}

// identifyDataDirectory records the id of the open data directory in mark, and lets the replica vote only if that holds its votes.
func (n *Node) identifyDataDirectory(id schema.Hash, stored *ledger.Stored, mark *keystore.DataMark) (err error) {
	if n.keys.MayVote() && mark.FollowsOtherDirectory(id) {
		err = n.markDirectoryAbsent("the data directory is not that of the previous start", mark)
	}
	if err == nil && mark.LastDirectory != id {
		mark.LastDirectory = id
		err = keystore.WriteDataMark(n.config.KeyDirectory, *mark)
	}
	size := n.ledger.Log.Size()
	if err == nil {
		err = n.recordUnknownSize(stored, mark)
	}
	if err == nil {
		err = n.resetLogSizeMark(n.describeLog(stored))
	}
	if err != nil || !n.isAwaited(id, *mark) {
		return err
	}
	n.logger.Info("the data directory is back; voting again", "size", size)
	return n.keys.UnmarkLearner()
}
