package node

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// A snapshot is due when replay since the last would cost about a second, counting a batch as
	// batchReplayCost entries. A backlog of requests postpones it, up to a factor.
	snapshotReplayCost  = 100_000
	batchReplayCost     = 8
	maxSnapshotDeferral = 8
	// snapshotScrubRate, in bytes per second, takes about a thousandth of a core.
	snapshotScrubRate = 1 << 20
)

// The snapshotMaintenance saves snapshots, prunes behind them, scrubs them, and stores those that its
// repair has fetched.
type snapshotMaintenance struct {
	*syncEnvironment
	replica snapshotReplica
	repair  snapshotRepair
	// isRunning is set while a job owns the snapshot files.
	isRunning bool
	// isRequired makes the next snapshot due at once.
	isRequired    bool
	savedSeal     schema.Seal
	savedSize     int64
	nextScrub     time.Duration
	repairedCount uint64
}

// A snapshotReplica is the rest of the replica, as the snapshotMaintenance sees it.
type snapshotReplica interface {
	getCommitted() (*schema.Head, *state.View)
	isBusy() bool
	// finishScrubPass is called after the last snapshot of each pass.
	finishScrubPass()
	// stopOnError stops the replica unless err is nil, and reports whether it has.
	stopOnError(err error) bool
}

func newSnapshotMaintenance(environment *syncEnvironment, replica snapshotReplica, stored *ledger.Stored) *snapshotMaintenance {
	return &snapshotMaintenance{
		syncEnvironment: environment, replica: replica, savedSeal: stored.SnapshotSeal, savedSize: stored.SnapshotSize,
		repair: snapshotRepair{syncEnvironment: environment, downloader: snapshotDownloader{syncEnvironment: environment, class: sched.Bulk}},
	}
}

// requireSnapshot has the next run save the committed state.
func (m *snapshotMaintenance) requireSnapshot() { m.isRequired = true }

// maintainSnapshots starts the job that is due.
func (m *snapshotMaintenance) maintainSnapshots() {
	head, view := m.replica.getCommitted()
	switch {
	case m.isRunning || head == nil:
	case m.isSnapshotDue(head, view.Parameters().Retention):
		m.isRequired, m.savedSeal, m.savedSize = false, head.Seal, head.Size
		m.saveAndPrune(func() error { return m.ledger.SaveSnapshot(head, view) }, nil)
	case m.replica.isBusy() || m.scheduler.Now() < m.nextScrub:
		m.runJob(func() error { return nil }, nil) // a read may have found damage
	default:
		m.scrubNext()
	}
}

// isSnapshotDue is also true at the start of each retention period.
func (m *snapshotMaintenance) isSnapshotDue(head *schema.Head, retention time.Duration) bool {
	if head.Size <= m.savedSize {
		return m.isRequired && head.Size == m.savedSize
	}
	threshold := int64(snapshotReplayCost)
	if m.replica.isBusy() {
		threshold *= maxSnapshotDeferral
	}
	replayCost := head.Size - m.savedSize + batchReplayCost*int64(head.Seal.Slot-m.savedSeal.Slot)
	return m.isRequired || replayCost >= threshold || ledger.GetPeriod(head.Seal.Age, retention) != ledger.GetPeriod(m.savedSeal.Age, retention)
}

func (m *snapshotMaintenance) scrubNext() {
	var length int64
	var isComplete bool
	m.runJob(func() error {
		length, isComplete = m.ledger.ScrubSnapshot()
		return nil
	}, func() {
		m.nextScrub = m.scheduler.Now() + time.Duration(length/snapshotScrubRate)*time.Second
		if isComplete {
			m.nextScrub += scrubPassPause
			m.replica.finishScrubPass()
		}
	})
}

// repairSnapshots takes the next step toward a needed snapshot. It waits for a backlog of requests to drain.
func (m *snapshotMaintenance) repairSnapshots() {
	if m.isRunning || m.replica.isBusy() {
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
		return m.ledger.SaveFetchedSnapshot(fetched.head, machine.View())
	}, func() {
		m.logger.Info("stored a peer's snapshot of a past state", "size", fetched.head.Size)
		m.repairedCount++
	})
}

func (m *snapshotMaintenance) saveAndPrune(save func() error, done func()) {
	_, view := m.replica.getCommitted()
	chain := m.getChain()
	m.runJob(func() error {
		if err := save(); err != nil {
			return err
		}
		return m.ledger.Prune(chain, view.Seal().Age, m.scheduler.WallTime(), view.Parameters().Retention)
	}, done)
}

// runJob runs work on the snapshot files off the loop, updates the needs, and calls done unless it
// is nil. An error of work stops the replica.
func (m *snapshotMaintenance) runJob(work func() error, done func()) {
	m.isRunning = true
	_, view := m.replica.getCommitted()
	chain, firstIndex := m.getChain(), m.getCommonFirstIndex()
	var needs ledger.SnapshotNeeds
	var err, listErr error
	m.scheduler.Go(sched.Urgent, func() {
		err = work()
		if err == nil {
			err = m.ledger.AbandonBundles(firstIndex)
		}
		if err == nil {
			needs, listErr = m.ledger.ListSnapshotNeeds(chain, view.Seal().Age, view.Parameters().Retention)
		}
	}, func() {
		if m.replica.stopOnError(err) {
			return
		}
		if listErr != nil {
			m.logger.Warn("cannot inspect the snapshots", "error", listErr)
		}
		m.isRunning, m.isRequired = false, m.isRequired || needs.Current
		m.repair.setNeeds(needs.Past)
		if done != nil {
			done()
		}
	})
}
