package ledger

import (
	"fmt"
	"slices"
	"time"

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

// getPeriodAges returns the whole milliseconds in a period.
func getPeriodAges(period int64, retention time.Duration) AgeRange {
	length := retention / periodCount
	start := time.Duration(period) * length
	return AgeRange{(start + time.Millisecond - 1).Truncate(time.Millisecond), (start + length - 1).Truncate(time.Millisecond)}
}

// Prune removes the entry bodies and snapshots that the retention no longer requires at a log age.
// Bodies go first and only behind a verified snapshot, so a crash at any step leaves a replay start.
func (l *Ledger) Prune(chain *verify.Chain, age, retention time.Duration) error {
	names, _, removed, err := l.classifySnapshots()
	if err != nil {
		return err
	}
	var kept []snapshotName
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
		if i > 0 || name.size-l.Log.FirstIndex() >= logstore.TileWidth {
			if _, _, err := l.readSnapshot(name, chain); err != nil {
				l.logger.Warn("not pruning behind an unusable snapshot", "file", name.String(), "error", err)
				if _, awaitsRepair := l.damagedSnapshots.Load(name); !awaitsRepair {
					removed = append(removed, name)
				}
				continue
			}
			if err := l.Log.Prune(name.size); err != nil {
				return fmt.Errorf("prune: %w", err)
			}
		}
		removed = append(removed, kept[:i]...)
		break
	}
	return l.removeSnapshots(removed)
}

// AbandonExpiredBackfill stops waiting for missing entries that are older than the retention at a
// log age. Call it when no peer has them. If the replay start needed them, ListSnapshotNeeds then
// asks for another.
func (l *Ledger) AbandonExpiredBackfill(age, retention time.Duration) error {
	missing := l.Log.NextMissing(1)
	names, _, _, err := l.classifySnapshots()
	if err != nil || len(missing) == 0 || missing[0].L != logstore.BundleLevel || len(names) == 0 {
		return err
	}
	end := (missing[0].N + 1) * logstore.TileWidth
	if end > names[len(names)-1].size {
		return nil // a restart needs these entries
	}
	// The peers may have pruned under a shorter retention, which only their replay start can show.
	if end <= l.replayStartSize.Load() {
		return l.Log.Prune(end)
	}
	l.isBackfillRefused.Store(true)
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
