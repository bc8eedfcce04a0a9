package ledger

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/disk"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// The retention is divided into periodCount periods. A Ledger keeps the first snapshot of each
// period and the newest one, and prunes up to the newest snapshot that is older than the retention.
// Entry bodies so live for one retention and at most two periods more, and replay has a start.
const periodCount = 8

// GetPeriod returns the number of the period that holds a log age.
func GetPeriod(age, retention time.Duration) int64 { return int64(age / (retention / periodCount)) }

// A snapshotName is a snapshot file's log size and log age. Names sort by size. The file holds
// what WriteSnapshot writes, then its SHA-256.
type snapshotName struct {
	size int64
	age  time.Duration
}

const snapshotNameFormat = "%019d-%d"

func (n snapshotName) String() string {
	return fmt.Sprintf(snapshotNameFormat, n.size, n.age.Milliseconds())
}

// listSnapshots returns the stored snapshots, oldest first.
func (l *Ledger) listSnapshots() (names []snapshotName, err error) {
	files, err := l.snapshots.List()
	for _, file := range files {
		var size, milliseconds int64
		if _, err := fmt.Sscanf(file, snapshotNameFormat, &size, &milliseconds); err == nil {
			names = append(names, snapshotName{size, time.Duration(milliseconds) * time.Millisecond})
		}
	}
	return names, err
}

// SaveSnapshot durably adds a snapshot of view, the state at head. It must not overlap with Prune.
func (l *Ledger) SaveSnapshot(head *schema.Head, view *state.View) error {
	const pendingName = "pending" // one name, so that crashes leave at most one partial file
	err := disk.WriteStream(l.snapshots, pendingName, 0o600, func(output io.Writer) error {
		checksum := sha256.New()
		if err := WriteSnapshot(io.MultiWriter(output, checksum), head, view); err != nil {
			return err
		}
		_, err := output.Write(checksum.Sum(nil))
		return err
	})
	if err == nil {
		err = l.snapshots.Rename(pendingName, snapshotName{head.Size, head.Seal.Age}.String())
	}
	if err != nil {
		return fmt.Errorf("save snapshot: %w", err)
	}
	return l.snapshots.Sync()
}

// Prune removes the entry bodies and snapshots that the retention no longer requires at a log age.
// Bodies go first and only behind a verified snapshot, so a crash at any step leaves a replay start.
func (l *Ledger) Prune(chain *verify.Chain, age, retention time.Duration) error {
	names, err := l.listSnapshots()
	if err != nil {
		return err
	}
	var kept, removed []snapshotName
	for i, name := range names {
		if i == 0 || i == len(names)-1 || GetPeriod(name.age, retention) != GetPeriod(names[i-1].age, retention) {
			kept = append(kept, name)
		} else {
			removed = append(removed, name)
		}
	}
	for i, name := range slices.Backward(kept) {
		if name.age > age-retention {
			continue
		}
		if name.size-l.Log.FirstIndex() >= logstore.TileWidth {
			if _, _, err := l.readSnapshot(name, chain); err != nil {
				l.logger.Warn("removing a damaged snapshot", "file", name.String(), "error", err)
				removed = append(removed, name)
				continue
			}
			if err := l.Log.Prune(name.size); err != nil {
				return fmt.Errorf("prune: %w", err)
			}
		}
		removed = append(removed, kept[:i]...)
		break
	}
	for _, name := range removed {
		if err := disk.RemoveIfExists(l.snapshots, name.String()); err != nil {
			return err
		}
	}
	return nil
}

// AbandonExpiredBackfill stops waiting for entries that a state transfer skipped and that are
// older than the retention at a log age, since the peers may have pruned them.
func (l *Ledger) AbandonExpiredBackfill(age, retention time.Duration) error {
	missing := l.Log.NextMissing(1)
	names, err := l.listSnapshots()
	if err != nil || len(missing) == 0 || missing[0].L != logstore.BundleLevel || len(names) == 0 {
		return err
	}
	end := (missing[0].N + 1) * logstore.TileWidth
	if end > names[0].size {
		return nil // a stored snapshot needs these entries
	}
	// The next seal is at least as young as every entry before it.
	entries, _ := l.Log.ReadEntries(end, min(end+state.MaxBatchRequests, l.Log.Size()), 2*state.MaxBatchLength)
	if index := slices.IndexFunc(entries, schema.IsSeal); index >= 0 {
		entry, _ := schema.ParseEntry(entries[index])
		if seal, isSeal := entry.(*schema.Seal); isSeal && seal.Age <= age-retention {
			return l.Log.Prune(end)
		}
	}
	return nil
}

// A SnapshotFile is a stored snapshot whose checksum has been verified.
type SnapshotFile struct {
	*io.SectionReader
	io.Closer
}

// OpenReplayStart opens the oldest intact snapshot after which no entry is pruned.
func (l *Ledger) OpenReplayStart() (*SnapshotFile, error) {
	names, err := l.listSnapshots()
	for _, name := range names {
		if name.size >= l.Log.FirstIndex() {
			if file, err := l.openSnapshot(name); err == nil {
				return file, nil
			}
		}
	}
	return nil, errors.Join(fs.ErrNotExist, err)
}

func (l *Ledger) openSnapshot(name snapshotName) (*SnapshotFile, error) {
	file, err := l.snapshots.Open(name.String())
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	length := max(0, size-sha256.Size)
	checksum, stored := sha256.New(), make([]byte, sha256.Size)
	if err == nil {
		_, err = io.Copy(checksum, io.NewSectionReader(file, 0, length))
	}
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(file, length, sha256.Size), stored)
	}
	if err == nil && !bytes.Equal(checksum.Sum(nil), stored) {
		err = errors.New("checksum does not match")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &SnapshotFile{io.NewSectionReader(file, 0, length), file}, nil
}

// readSnapshot verifies a stored snapshot against its name, the chain and the log.
func (l *Ledger) readSnapshot(name snapshotName, chain *verify.Chain) (*schema.Head, *state.Machine, error) {
	file, err := l.openSnapshot(name)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	head, machine, err := ReadSnapshot(bufio.NewReader(file), chain)
	if err != nil {
		return nil, nil, err
	}
	if name != (snapshotName{head.Size, head.Seal.Age}) {
		return nil, nil, fmt.Errorf("snapshot has size %d and age %v, unlike its name", head.Size, head.Seal.Age)
	}
	// A hash tile that awaits repair says nothing against a quorum-signed head.
	if tree, err := l.Log.TreeAt(head.Size); head.Size > l.Log.Size() || err == nil && fromTlog(tree) != head.Tree {
		return nil, nil, fmt.Errorf("the log of %d entries does not contain the snapshot's tree of size %d", l.Log.Size(), head.Size)
	}
	return head, machine, nil
}

// loadNewestSnapshot restores the newest snapshot that verifies.
func (l *Ledger) loadNewestSnapshot(stored *Stored) error {
	names, err := l.listSnapshots()
	for _, name := range slices.Backward(names) {
		head, machine, readErr := l.readSnapshot(name, stored.Chain)
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%v: %w", name, readErr))
			continue
		}
		if l.machine = machine; stored.Head == nil || stored.Head.Size < head.Size {
			stored.Head = head
		}
		break
	}
	return err
}
