package ledger

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// An AgeRange is the log ages from Min to Max, inclusive.
type AgeRange struct{ Min, Max time.Duration }

// Contains reports whether age is in the range.
func (r AgeRange) Contains(age time.Duration) bool { return r.Min <= age && age <= r.Max }

// Wire implements wire.Message. Ages are whole milliseconds.
func (r *AgeRange) Wire(c *wire.Codec) {
	schema.WireDuration(c, &r.Min)
	schema.WireDuration(c, &r.Max)
}

// ReportDamage logs and counts a damaged file.
func (l *Ledger) ReportDamage(file string, cause error) {
	l.damagedFileCount.Add(1)
	l.logger.Warn("found a damaged file", "file", file, "error", cause)
}

// CountDamagedFiles returns the number of ReportDamage calls since Open.
func (l *Ledger) CountDamagedFiles() uint64 { return l.damagedFileCount.Load() }

var errDiffers = errors.New("it differed from the copy in memory, and was rewritten")

// RunScrub calls scrub, which compares file with memory and rewrites it, and reports any damage.
func (l *Ledger) RunScrub(file string, scrub func() (wasDamaged bool, err error)) error {
	wasDamaged, err := scrub()
	if wasDamaged {
		l.ReportDamage(file, errDiffers)
	}
	return err
}

// ScrubChain rewrites the stored genesis hash and chain if they differ from chain, which is the
// last one saved. It must not overlap with SaveChain.
func (l *Ledger) ScrubChain(chain *verify.Chain) error {
	scrubFile := func(name string, expected []byte) error {
		return l.RunScrub(name, func() (bool, error) { return disk.ScrubFile(l.directory, name, expected, 0o600) })
	}
	return errors.Join(scrubFile(genesisName, formatGenesisBinding(chain.GenesisHash())), scrubFile(chainName, chain.Marshal()))
}

// ScrubSnapshot verifies the next snapshot on the device by its checksum, and returns its length. After the
// last one it returns isComplete, and the next call starts a new pass.
func (l *Ledger) ScrubSnapshot() (length int64, isComplete bool) {
	names, _ := l.listSnapshots() // an error ends the pass
	index := slices.IndexFunc(names, func(name snapshotName) bool { return name.size > l.scrubbedSize })
	if index >= 0 {
		l.scrubbedSize = names[index].size
		if file, err := l.snapshots.OpenUncached(names[index].String()); err == nil {
			if content, err := l.checkSnapshotFile(names[index], file); err == nil {
				length = content.Size()
			}
			_ = file.Close() // nothing was written
		}
	}
	isComplete = index < 0 || index == len(names)-1
	if isComplete {
		l.scrubbedSize = 0
	}
	return length, isComplete
}

// SnapshotNeeds lists the snapshots that a Ledger lacks.
type SnapshotNeeds struct {
	// Current asks for a snapshot of the current state, which replaces a damaged one of this period.
	Current bool
	// Past has one range for each snapshot that only a peer can supply. Any snapshot in it will do.
	Past []AgeRange
}

// ListSnapshotNeeds says what the Ledger lacks at a log age: a replay start, a more recent one, or
// the replacement of a damaged snapshot. It removes the damaged ones that need no replacement.
func (l *Ledger) ListSnapshotNeeds(chain *verify.Chain, age, retention time.Duration) (needs SnapshotNeeds, err error) {
	intact, damaged, _, err := l.classifySnapshots()
	if err != nil {
		return needs, err
	}
	// After the retention is raised, a later snapshot may satisfy an auditor and still skip entries
	// that must be retained.
	isStartDamaged := l.Log.FirstIndex() > 0 && len(damaged) > 0 &&
		(len(intact) == 0 || damaged[0].size < intact[0].size && intact[0].age > age-retention)
	if isStartDamaged {
		damaged, needs.Current = damaged[1:], len(intact) == 0
	}
	var replayStartSize int64
	if l.Log.FirstIndex() > 0 && !isStartDamaged && l.containsReplayStart(intact, chain, age, retention) {
		replayStartSize = intact[0].size
	}
	l.replayStartSize.Store(replayStartSize)
	if l.HasReplayStart() {
		needs.Past = listPruningNeeds(slices.Concat(intact, damaged), age, retention)
	}
	// The retention may have been raised before the entries that precede the replay start had expired.
	if !l.HasReplayStart() || replayStartSize > 0 && !l.precedesRetainedEntries(intact[0], age, retention) {
		// Any older snapshot is progress, so a cluster without a replay start soon stops transferring.
		ages := AgeRange{Max: age}
		if len(intact) > 0 {
			ages.Max = max(0, intact[0].age-time.Millisecond)
		}
		needs.Past = append(needs.Past, ages)
	}
	var replaced []snapshotName
	for _, name := range damaged {
		period := GetPeriod(name.age, retention)
		isCurrent := period == GetPeriod(age, retention)
		switch {
		case slices.ContainsFunc(intact, func(other snapshotName) bool {
			isLater := other.size > name.size
			return GetPeriod(other.age, retention) == period && (isLater || !isCurrent) || isLater && other.age <= age-retention
		}):
			replaced = append(replaced, name)
		case isCurrent:
			needs.Current = true
		default:
			needs.Past = append(needs.Past, getPeriodAges(period, retention))
		}
	}
	return needs, l.removeSnapshots(replaced)
}

// SaveFetchedSnapshot is SaveSnapshot for one that meets a need. If it is now the oldest intact one,
// it replaces a damaged replay start, even an earlier one.
func (l *Ledger) SaveFetchedSnapshot(head *schema.Head, view *state.View) error {
	// Maintain makes the unpruned entries after the snapshot durable first.
	if err := l.Log.Maintain(); err != nil {
		return err
	}
	if err := l.SaveSnapshot(head, view); err != nil {
		return err
	}
	intact, damaged, _, err := l.classifySnapshots()
	if err != nil || len(intact) == 0 || len(damaged) == 0 || intact[0].size != head.Size || damaged[0].size > head.Size {
		return err
	}
	return l.removeSnapshots(damaged[:1])
}

// precedesRetainedEntries holds for the snapshot behind which the log was pruned, under whatever retention,
// and for any that is older than the current retention.
func (l *Ledger) precedesRetainedEntries(name snapshotName, age, retention time.Duration) bool {
	return name.size-l.Log.FirstIndex() <= logstore.TileWidth || name.age <= age-retention
}

// containsReplayStart reports whether the first of intact is a replay start. That also holds if it or a later one is
// older than the retention in its own state, since no peer may have an earlier snapshot.
func (l *Ledger) containsReplayStart(intact []snapshotName, chain *verify.Chain, age, retention time.Duration) bool {
	cachedRetentions := l.snapshotRetentions
	l.snapshotRetentions = map[snapshotName]time.Duration{}
	index := slices.IndexFunc(intact, func(name snapshotName) bool {
		if l.precedesRetainedEntries(name, age, retention) {
			return true
		}
		snapshotRetention, isCached := cachedRetentions[name]
		if !isCached {
			snapshotRetention = retention
			if parameters, err := l.readSnapshotParameters(name, chain); err == nil {
				snapshotRetention = parameters.Retention
			}
		}
		l.snapshotRetentions[name] = snapshotRetention
		return name.age <= age-snapshotRetention
	})
	if index >= 0 {
		l.expiredSnapshot = intact[index]
	}
	return index >= 0
}
