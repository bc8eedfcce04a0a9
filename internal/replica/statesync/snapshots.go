package statesync

import (
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// A snapshot is due when replay since the last would cost about a second, counting a batch as batchReplayCost entries, and
	// changesPerEntry of its unrequested changes as one. A backlog of requests postpones it, up to a factor. So does a cost that
	// grows by fastReplayCostGrowth between two runs, since relays may hold the backlog. A large state waits for one entry
	// per leavesPerReplayedEntry leaves, which bounds the bytes written for each entry. See journal/churn-state.md.
	snapshotReplayCost     = 100_000
	leavesPerReplayedEntry = 32
	batchReplayCost        = 8
	changesPerEntry        = 2
	fastReplayCostGrowth   = 10_000
	maxSnapshotDeferral    = 8
	// snapshotScrubRate, in bytes per second, takes about a thousandth of a core.
	snapshotScrubRate = 1 << 20
	// maxSaveDelay bounds the backoff after a full disk. Each attempt briefly takes the free space that no other write of the replica needs.
	maxSaveDelay = 5 * time.Minute
)

// The snapshotMaintenance saves snapshots, prunes behind them, scrubs them, and stores those that its
// repair has fetched.
type snapshotMaintenance struct {
	*Config
	repair snapshotRepair
	// isRunning is set while a job owns the snapshot files and expiry.
	isRunning bool
	expiry    expiryProof
	// expiredEnd is the largest index before which expiry has proven that a correct member may prune.
	expiredEnd int64
	// isRequired makes the next snapshot due at once.
	isRequired bool
	savedSeal  schema.Seal
	savedSize  int64
	// savedChangeCount is the result of CountUnrequestedChanges in the saved View.
	savedChangeCount int64
	// sampledCost is the result of measureReplayCost in the last run, or 0.
	sampledCost   int64
	isGrowingFast bool
	nextScrub     time.Duration
	repairedCount uint64
	// No snapshot is saved before nextSave, which is saveDelay after the last one that did not fit.
	nextSave, saveDelay time.Duration
}

func newSnapshotMaintenance(config *Config, stored *ledger.Stored) *snapshotMaintenance {
	return &snapshotMaintenance{
		Config: config, savedSeal: stored.SnapshotSeal, savedSize: stored.SnapshotSize,
		repair: snapshotRepair{Config: config, downloader: snapshotDownloader{Config: config, class: sched.Bulk}},
	}
}

// requireSnapshot has the next run save the committed state.
func (m *snapshotMaintenance) requireSnapshot() { m.isRequired = true }

// maintainSnapshots starts the job that is due.
func (m *snapshotMaintenance) maintainSnapshots() {
	head, view := m.GetCommitted()
	if head != nil {
		m.sampleGrowth(head, view)
	}
	switch {
	case m.isRunning || head == nil:
	case m.Scheduler.Now() >= m.nextSave && m.isSnapshotDue(head, view):
		m.isRequired = false
		prune := m.preparePrune()
		m.saveAndPrune(func() error {
			err := prune() // the snapshot may need the space that a shorter retention frees
			if err != nil {
				return err
			}
			return m.Ledger.SaveSnapshot(head, view)
		}, func() {
			m.savedSeal, m.savedSize, m.savedChangeCount = head.Seal, head.Size, view.CountUnrequestedChanges()
		})
	case m.Scheduler.Now() < m.nextScrub:
		m.runJob(func() error { return nil }, nil) // a read may have found damage
	default:
		m.scrubNext()
	}
}

func (m *snapshotMaintenance) updateThrottle() {
	head, view := m.GetCommitted()
	m.Ledger.SnapshotThrottle.Set(m.isRunning && head != nil && m.hasBacklog() && !m.isSnapshotDue(head, view))
}

// A committedState is what isSnapshotDue reads of a *state.View.
type committedState interface {
	CountLeaves() int
	CountUnrequestedChanges() int64
	Parameters() *schema.Parameters
}

// measureReplayCost returns a number of entries, of which only differences have a meaning.
func measureReplayCost(size int64, seal *schema.Seal, unrequestedChangeCount int64) int64 {
	return size + batchReplayCost*int64(seal.Slot) + unrequestedChangeCount/changesPerEntry
}

func (m *snapshotMaintenance) sampleGrowth(head *schema.Head, view committedState) {
	cost := measureReplayCost(head.Size, &head.Seal, view.CountUnrequestedChanges())
	m.isGrowingFast, m.sampledCost = m.sampledCost > 0 && cost-m.sampledCost >= fastReplayCostGrowth, cost
}

func (m *snapshotMaintenance) hasBacklog() bool { return m.isGrowingFast || m.IsBusy() }

// isSnapshotDue is also true at the start of each retention period.
func (m *snapshotMaintenance) isSnapshotDue(head *schema.Head, view committedState) bool {
	if head.Size <= m.savedSize {
		return m.isRequired && head.Size == m.savedSize
	}
	threshold := int64(snapshotReplayCost)
	if m.hasBacklog() {
		threshold *= maxSnapshotDeferral
	}
	threshold = max(threshold, int64(view.CountLeaves()/leavesPerReplayedEntry))
	changeCount := max(view.CountUnrequestedChanges(), m.savedChangeCount) // A peer's snapshot restarts the count.
	replayCost := measureReplayCost(head.Size, &head.Seal, changeCount) - measureReplayCost(m.savedSize, &m.savedSeal, m.savedChangeCount)
	retention := view.Parameters().Retention
	return m.isRequired || replayCost >= threshold || ledger.GetPeriod(head.Seal.Age, retention) != ledger.GetPeriod(m.savedSeal.Age, retention)
}

func (m *snapshotMaintenance) scrubNext() {
	var length int64
	var isComplete bool
	m.runJob(func() error {
		length, isComplete = m.Ledger.ScrubSnapshot()
		return nil
	}, func() {
		m.nextScrub = m.Scheduler.Now() + time.Duration(length/snapshotScrubRate)*time.Second
		if isComplete {
			m.nextScrub += env.ScrubPassPause
			m.OnScrubPass()
		}
	})
}

// repairSnapshots takes the next step toward a needed snapshot. Its source limits the rate.
func (m *snapshotMaintenance) repairSnapshots() {
	if m.isRunning || m.Scheduler.Now() < m.nextSave {
		return
	}
	fetched := m.repair.continueRepair()
	if fetched == nil {
		return
	}
	m.saveAndPrune(func() error {
		machine, err := fetched.restorer.Finish()
		if err != nil {
			return err
		}
		m.expiry.addSnapshot(machine.View())
		return m.Ledger.SaveFetchedSnapshot(fetched.head, machine.View())
	}, func() {
		m.Logger.Info("stored a peer's snapshot of a past state", "size", fetched.head.Size)
		m.repairedCount++
	})
}

// preparePrune returns work for runJob that prunes by the committed state.
func (m *snapshotMaintenance) preparePrune() func() error {
	_, view := m.GetCommitted()
	chain := m.GetChain()
	return func() error {
		return m.Ledger.Prune(chain, view.Seal().Age, m.Scheduler.WallTime(), view.Parameters().Retention)
	}
}

// saveAndPrune calls done unless the snapshot does not fit on the disk. That does not stop the replica,
// since a restart would lose the state in memory and need the same snapshot again.
func (m *snapshotMaintenance) saveAndPrune(save func() error, done func()) {
	prune := m.preparePrune()
	var saveErr error
	m.runJob(func() error {
		saveErr = save()
		if saveErr != nil && !disk.IsFull(saveErr) {
			return saveErr
		}
		return prune()
	}, func() {
		if saveErr == nil {
			m.saveDelay = 0
			done()
			return
		}
		m.saveDelay = min(max(2*m.saveDelay, env.ScrubPassPause), maxSaveDelay)
		m.isRequired, m.nextSave = true, m.Scheduler.Now()+m.saveDelay
		m.Logger.Error("skipped a snapshot for lack of disk space", "retry_after", m.saveDelay, "error", saveErr)
	})
}

// proveExpiry returns end if the log up to committed proves that the entries before end have expired.
// Otherwise it returns 0 and the snapshots that the proof needs. It runs in a job.
func (m *snapshotMaintenance) proveExpiry(end int64, committed *state.View) (int64, []ledger.AgeRange) {
	if end == 0 {
		return 0, nil
	}
	if end != m.expiry.end {
		m.expiry = expiryProof{end: end}
	}
	if err := m.expiry.scanEntries(m.Ledger.Log, committed.LogSize()); err != nil {
		m.Logger.Warn("cannot check whether the missing entries have expired", "index", m.expiry.nextIndex, "error", err)
	}
	if m.expiry.isComplete(m.Scheduler.WallTime()) {
		return end, nil
	}
	return 0, m.expiry.listSnapshotNeeds(committed.Seal().Age)
}

// runJob runs work on the snapshot files off the loop, updates the needs, and calls done unless it
// is nil. An error of work stops the replica.
func (m *snapshotMaintenance) runJob(work func() error, done func()) {
	m.isRunning = true
	_, view := m.GetCommitted()
	chain, firstIndex, unavailableEnd := m.GetChain(), m.getCommonFirstIndex(), m.findUnavailableEnd()
	mayAbandon := m.mayAbandon(unavailableEnd)
	var expiredEnd int64
	var needs ledger.SnapshotNeeds
	var err, listErr error
	m.Scheduler.Go(sched.Urgent, func() {
		err = work()
		if err != nil {
			return
		}
		var proofNeeds []ledger.AgeRange
		expiredEnd, proofNeeds = m.proveExpiry(unavailableEnd, view)
		if mayAbandon {
			firstIndex = max(firstIndex, expiredEnd)
		}
		err = m.Ledger.AbandonBundles(firstIndex)
		if err == nil {
			needs, listErr = m.Ledger.ListSnapshotNeeds(chain, view.Seal().Age, view.Parameters().Retention)
			needs.Past = append(needs.Past, proofNeeds...)
		}
	}, func() {
		if m.StopOnError(err) {
			return
		}
		if listErr != nil {
			m.Logger.Warn("cannot inspect the snapshots", "error", listErr)
		}
		m.isRunning, m.isRequired = false, m.isRequired || needs.Current
		m.expiredEnd = max(m.expiredEnd, expiredEnd)
		m.repair.setNeeds(needs.Past)
		if done != nil {
			done()
		}
	})
}
