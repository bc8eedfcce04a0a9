package ledger_test

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/schema"
)

// pruneAfter prunes at a log age of one retention after committed, when elapsed has passed on the clock.
func (f *fixture) pruneAfter(committed committedState, elapsed time.Duration) {
	f.Helper()
	seal := &committed.head.Seal
	f.requireError(f.ledger.Prune(f.source.GetChain(), seal.Age+retention, seal.Time.Time().Add(elapsed), retention), nil)
}

func (f *fixture) requireFirstBundleOf(index int64) {
	f.Helper()
	if first, expected := f.ledger.Log.FirstIndex(), index-index%logstore.TileWidth; first != expected {
		f.Fatalf("the first index is %d, expected %d", first, expected)
	}
}

func TestPruneWaitsForTheLocalClock(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	committed := f.enrollHosts(300)
	f.replayUntil(committed)
	f.saveSnapshot(committed)
	f.pruneAfter(committed, retention-time.Second)
	f.requireFirstBundleOf(0)
	f.pruneAfter(committed, retention)
	f.requireFirstBundleOf(committed.head.Size)
	f.requireRetainedLog(true, "after Prune")
}

func TestClosedDirectoryIsPrunedBehindASnapshotThatKeepsTheRetainedEntries(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var states []committedState
	for range 3 {
		states = append(states, f.enrollHosts(300))
		f.replayUntil(states[len(states)-1])
		f.saveSnapshot(states[len(states)-1])
	}
	f.requireError(f.ledger.Log.Maintain(), nil)
	middleSize := states[1].head.Size
	middleStart := middleSize - middleSize%logstore.TileWidth
	for firstIndex, expected := range map[int64]int64{0: 0, middleStart - logstore.TileWidth: states[0].head.Size, middleStart: middleSize} {
		if size, err := f.ledger.FindPrunableSize(f.source.GetChain(), firstIndex); size != expected || err != nil {
			t.Errorf("the prunable size for firstIndex %d is %d with error %v, expected %d", firstIndex, size, err, expected)
		}
	}

	freeSpace := f.disk.ExhaustSpace("")
	f.requireError(ledger.PruneDirectory(f.disk, middleSize), syscall.ENOSPC)
	freeSpace()
	if head, err := f.ledger.FindSnapshot(ledger.AgeRange{Max: retention}); err != nil || head.Size != middleSize {
		t.Fatalf("the oldest snapshot is %v with error %v, expected that of size %d", head, err, middleSize)
	}
	f.requireError(ledger.PruneDirectory(f.disk, middleSize), nil)
	f.restartLedger()
	f.requireFirstBundleOf(middleSize)
	f.requireRetainedLog(true, "after PruneDirectory")
	if size, err := f.ledger.FindPrunableSize(f.source.GetChain(), middleStart); size != 0 || err != nil {
		t.Errorf("the prunable size is then %d with error %v, expected 0", size, err)
	}
}

// It is not parallel, because it measures the allocations of the process.
func TestPruneBuildsNoSecondState(t *testing.T) {
	f := newFixture(t)
	committed := f.enrollHosts(5000)
	f.replayUntil(committed)
	f.requireError(f.ledger.Log.Maintain(), nil)
	f.saveSnapshot(committed)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.pruneAfter(committed, retention)
	runtime.ReadMemStats(&after)
	f.requireFirstBundleOf(committed.head.Size)
	if allocated, length := after.TotalAlloc-before.TotalAlloc, uint64(len(f.encodeSnapshot(committed))); allocated > length {
		t.Errorf("Prune allocated %d bytes, expected at most the snapshot's length of %d", allocated, length)
	}
}

func TestLedgerThatAbandonsBundlesNeedsAReplayStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start, current := f.enrollHosts(200), f.enrollHosts(300)
	f.installSnapshot(current)
	f.requireError(f.ledger.AbandonBundles(start.head.Size), nil)
	f.requireFirstBundleOf(0) // no snapshot is stored yet
	f.saveSnapshot(current)
	f.requireError(f.ledger.AbandonBundles(start.head.Size), nil)
	f.requireFirstBundleOf(start.head.Size)
	f.fillTiles()

	age := start.head.Seal.Age + retention
	if needs := f.listPastNeeds(age, retention); len(needs) != 1 || !needs[0].Contains(start.head.Seal.Age) {
		t.Fatalf("the needs are %v, expected one that contains %v", needs, start.head.Seal.Age)
	}
	f.requireRetainedLog(false, "without a replay start")
	f.requireError(f.ledger.SaveFetchedSnapshot(start.head, start.view), nil)
	for _, currentRetention := range []time.Duration{retention, 4 * retention} {
		if needs := f.listPastNeeds(age, currentRetention); len(needs) > 0 {
			t.Errorf("with a retention of %v the needs are %v, expected none", currentRetention, needs)
		}
		f.requireRetainedLog(true, "with a replay start")
	}
	f.requireError(f.ledger.AbandonBundles(current.head.Size), nil)
	f.requireFirstBundleOf(start.head.Size) // stored bundles stay
}

func TestLedgerThatMissedPeriodsNeedsASnapshotToPruneBehind(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	if needs := f.listPastNeeds(retention*5/4, retention); len(needs) > 0 {
		t.Errorf("the needs are %v at 1.25 retentions, expected none", needs)
	}
	if needs := f.listPastNeeds(2*retention, retention); len(needs) != 1 || needs[0].Max != retention {
		t.Errorf("the needs are %v at 2 retentions, expected an expired snapshot", needs)
	}
}

// Prune would remove a fetched snapshot of that period, and the need would recur.
func TestPruningNeedExcludesThePeriodOfTheExpiredSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	committed := f.enrollHosts(1)
	f.replayUntil(committed)
	f.saveSnapshot(committed)
	if needs := f.listPastNeeds(2*retention, retention); len(needs) != 1 || needs[0].Min != retention/8 {
		t.Errorf("the needs are %v, expected one that starts with the second period at %v", needs, retention/8)
	}
}

// The snapshot is younger than both the current retention and the one in its own state.
func TestReplayStartOutlastsATemporarilyShortRetention(t *testing.T) {
	t.Parallel()
	const shortRetention = 24 * time.Hour
	f := newFixture(t)
	committed := f.enrollHosts(300)
	f.replayUntil(committed)
	f.saveSnapshot(committed)
	age, now := committed.head.Seal.Age+shortRetention, committed.head.Seal.Time.Time().Add(shortRetention)
	f.requireError(f.ledger.Prune(f.source.GetChain(), age, now, shortRetention), nil)
	f.requireFirstBundleOf(committed.head.Size)
	if needs := f.listPastNeeds(age, retention); len(needs) > 0 {
		t.Errorf("the needs are %v, expected none", needs)
	}
	f.requireRetainedLog(true, "after the retention is raised again")
	f.restartLedger()
	f.requireRetainedLog(true, "after a restart")
}

// The snapshot is older than the retention in its own state, and stored entries precede it.
func TestLedgerNeedsAnEarlierSnapshotAfterTheRetentionIsRaised(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start, later := f.enrollHosts(200), f.enrollHosts(300)
	f.installSnapshot(later)
	f.saveSnapshot(later)
	f.requireError(f.ledger.AbandonBundles(start.head.Size), nil)
	f.fillTiles()
	age := later.head.Seal.Age + retention
	if needs := f.listPastNeeds(age, 4*retention); len(needs) != 1 || !needs[0].Contains(start.head.Seal.Age) {
		t.Fatalf("the needs are %v, expected one that contains %v", needs, start.head.Seal.Age)
	}
	f.requireRetainedLog(true, "although no peer may have an earlier snapshot")
	f.requireError(f.ledger.SaveFetchedSnapshot(start.head, start.view), nil)
	if needs := f.listPastNeeds(age, 4*retention); len(needs) > 0 {
		t.Errorf("the needs are %v, expected none", needs)
	}
}

// Only the later snapshot is older than the retention in its own state, and over one stored bundle precedes both.
func TestFetchedEarlierSnapshotKeepsTheReplayStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pruned, earlier := f.enrollHosts(200), f.enrollHosts(300)
	parameters := *earlier.view.Parameters()
	parameters.Retention = 24 * time.Hour
	f.source.Execute(f.source.Sign("admin", &schema.SetParameters{Parameters: parameters}))
	later := f.enrollHosts(1)
	f.installSnapshot(later)
	f.saveSnapshot(later)
	f.requireError(f.ledger.AbandonBundles(pruned.head.Size), nil)
	f.fillTiles()
	age := later.head.Seal.Age + parameters.Retention
	if needs := f.listPastNeeds(age, retention); len(needs) != 1 || !needs[0].Contains(earlier.head.Seal.Age) {
		t.Fatalf("the needs are %v, expected one that contains %v", needs, earlier.head.Seal.Age)
	}
	f.requireRetainedLog(true, "before SaveFetchedSnapshot")
	f.requireError(f.ledger.SaveFetchedSnapshot(earlier.head, earlier.view), nil)
	if needs := f.listPastNeeds(age, retention); len(needs) != 1 || needs[0].Max >= earlier.head.Seal.Age {
		t.Errorf("the needs are %v, expected one that ends before %v", needs, earlier.head.Seal.Age)
	}
	f.requireRetainedLog(true, "after SaveFetchedSnapshot")
	newest := f.enrollHosts(1)
	f.replayUntil(newest)
	f.saveSnapshot(newest) // all three snapshots are in one period
	f.requireError(f.ledger.Prune(f.source.GetChain(), age, newest.head.Seal.Time.Time(), retention), nil)
	f.listPastNeeds(age, retention)
	f.requireRetainedLog(true, "after Prune")
	f.listPastNeeds(later.head.Seal.Age, retention)
	f.requireRetainedLog(false, "at an age at which neither snapshot has expired")
}
