package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/verify"
)

// The retention is divided into periodCount periods. A Ledger keeps the first snapshot of each
// period and the newest one, and prunes up to the newest snapshot that is older than the retention.
// Entry bodies so live for one retention and at most two periods more, and replay has a start.
const periodCount = 8

// GetPeriod returns the number of the period that holds a log age.
func GetPeriod(age, retention time.Duration) int64 { return int64(age / (retention / periodCount)) }

// getPeriodAges returns the whole milliseconds in a period.
func getPeriodAges(period int64, retention time.Duration) AgeRange {
	length := retention / periodCount
	start := time.Duration(period) * length
	return AgeRange{(start + time.Millisecond - 1).Truncate(time.Millisecond), (start + length - 1).Truncate(time.Millisecond)}
}

// Prune removes the entry bodies and snapshots that the retention no longer requires, both at a log
// age and by the local clock now. Bodies go first and only behind a verified snapshot, so a crash at
// any step leaves a replay start.
func (l *Ledger) Prune(chain *verify.Chain, age time.Duration, now time.Time, retention time.Duration) error {
	names, _, removed, err := l.classifySnapshots()
	if err != nil {
		return err
	}
	var kept []snapshotName
	for i, name := range names {
		if i == 0 || i == len(names)-1 || name == l.expiredSnapshot || GetPeriod(name.age, retention) != GetPeriod(names[i-1].age, retention) {
			kept = append(kept, name)
		} else {
			removed = append(removed, name)
		}
	}
	for i, name := range slices.Backward(kept) {
		if name.age > age-retention {
			continue
		}
		if i > 0 || name.size-l.Log.FirstIndex() >= logstore.TileWidth {
			head, err := l.verifySnapshot(name, chain)
			if err != nil {
				l.logger.Warn("not pruning behind an unusable snapshot", "file", name.String(), "error", err)
				if _, awaitsRepair := l.damagedSnapshots.Load(name); !awaitsRepair {
					removed = append(removed, name)
				}
				continue
			}
			if now.Sub(head.Seal.Time.Time()) < retention {
				continue
			}
			l.replayStartSize.Store(name.size)
			if err := l.Log.Prune(name.size); err != nil {
				return fmt.Errorf("prune: %w", err)
			}
		}
		removed = append(removed, kept[:i]...)
		break
	}
	return l.removeSnapshots(removed)
}

// FindPrunableSize returns the size of the newest verified snapshot that keeps every entry from firstIndex on, if
// pruning behind it would remove entries, or else 0. It writes nothing.
func (l *Ledger) FindPrunableSize(chain *verify.Chain, firstIndex int64) (int64, error) {
	names, _, _, err := l.classifySnapshots()
	for _, name := range slices.Backward(names) {
		if name.size-firstIndex >= logstore.TileWidth || name.size-l.Log.FirstIndex() < logstore.TileWidth {
			continue
		}
		_, err = l.verifySnapshot(name, chain)
		if err == nil {
			return name.size, nil
		}
	}
	return 0, err
}

// PruneDirectory removes the snapshots and entry bodies before size, a result of FindPrunableSize, from a directory that is not
// open. It works on a full disk, since it writes only after it has removed them.
func PruneDirectory(directory disk.FS, size int64) error {
	snapshots, err := directory.Sub(snapshotsName)
	if err != nil {
		return err
	}
	closed := &Ledger{snapshots: snapshots}
	names, err := closed.listSnapshots()
	if err != nil {
		return err
	}
	if err := closed.removeSnapshots(slices.DeleteFunc(names, func(name snapshotName) bool { return name.size >= size })); err != nil {
		return err
	}
	logDirectory, err := directory.Sub(logName)
	if err != nil {
		return err
	}
	return logstore.PruneDirectory(logDirectory, size)
}

// listPruningNeeds asks for a snapshot to prune behind, if the newest expired one of names, or else
// the genesis, expired more than two periods ago. A replica has none of the periods that it missed.
func listPruningNeeds(names []snapshotName, age, retention time.Duration) []AgeRange {
	startAge, minAge := time.Duration(0), time.Millisecond
	for _, name := range names {
		if name.age <= age-retention {
			startAge = max(startAge, name.age)
			minAge = getPeriodAges(GetPeriod(startAge, retention)+1, retention).Min // Prune keeps only the first of a period
		}
	}
	if startAge >= age-retention-2*retention/periodCount {
		return nil
	}
	return []AgeRange{{Min: minAge, Max: age - retention}}
}

// AbandonBundles prunes up to the last missing bundle before firstIndex, which a correct replica must have pruned
// unless it has expired and no member stores it. If the replay start needed those entries,
// ListSnapshotNeeds then asks for another.
func (l *Ledger) AbandonBundles(firstIndex int64) error {
	end := l.Log.FindMissingEnd(firstIndex)
	if end == 0 {
		return nil
	}
	names, _, _, err := l.classifySnapshots()
	if err != nil || len(names) == 0 || names[len(names)-1].size < end {
		return err // a restart needs a snapshot after the pruned entries
	}
	return l.Log.Prune(end)
}
