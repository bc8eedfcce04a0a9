package node

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/sched"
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
	// After each peer has been asked for a snapshot, a repair pauses for a delay that doubles.
	minRepairDelay = storedOfferInterval
	maxRepairDelay = 10 * time.Minute
)

// The snapshotKeeper saves snapshots, prunes behind them, scrubs them, and replaces damaged ones.
//
// A past state comes from a peer, whose snapshots are at other sizes than this replica's. If one is
// before the first stored entry, the entries in between are fetched too. Nothing is stored until it
// is verified and nothing is removed until it is replaced, so a crash only restarts the repair.
type snapshotKeeper struct {
	*Node
	// busy is set while a job owns the snapshot files.
	busy bool
	// isRequired makes the next snapshot due at once.
	isRequired bool
	savedSeal  schema.Seal
	savedSize  int64
	nextScrub  time.Duration

	needs []ledger.AgeRange
	// fetched is a complete download that is not stored yet.
	fetched                  *download
	attemptCount             int
	nextAttempt, repairDelay time.Duration
}

func (k *snapshotKeeper) restore(stored *ledger.Stored) {
	k.savedSeal, k.savedSize = stored.SnapshotSeal, stored.SnapshotSize
}

func (k *snapshotKeeper) maintain() {
	head, view, chain := k.committer.head, k.committer.view, k.chain
	if k.busy || head == nil {
		return
	}
	switch {
	case k.isSnapshotDue():
		k.isRequired, k.savedSeal, k.savedSize = false, head.Seal, head.Size
		k.runJob(func() error {
			if err := k.ledger.SaveSnapshot(head, view); err != nil {
				return err
			}
			return k.ledger.Prune(chain, head.Seal.Age, view.Parameters().Retention)
		}, nil)
	case k.intake.isBusy():
	case k.scheduler.Now() < k.nextScrub:
		k.runJob(func() error { return nil }, nil) // a read may have found damage
	default:
		k.scrubNext()
	}
}

// isSnapshotDue is also true at the start of each retention period.
func (k *snapshotKeeper) isSnapshotDue() bool {
	head, retention := k.committer.head, k.committer.view.Parameters().Retention
	if head.Size <= k.savedSize {
		return k.isRequired && head.Size == k.savedSize
	}
	threshold := int64(snapshotReplayCost)
	if k.intake.isBusy() {
		threshold *= maxSnapshotDeferral
	}
	replayCost := head.Size - k.savedSize + batchReplayCost*int64(head.Seal.Slot-k.savedSeal.Slot)
	return k.isRequired || replayCost >= threshold || ledger.GetPeriod(head.Seal.Age, retention) != ledger.GetPeriod(k.savedSeal.Age, retention)
}

func (k *snapshotKeeper) scrubNext() {
	var length int64
	var isComplete bool
	k.runJob(func() error {
		length, isComplete = k.ledger.ScrubSnapshot()
		return nil
	}, func() {
		if k.nextScrub = k.scheduler.Now() + time.Duration(length/snapshotScrubRate)*time.Second; isComplete {
			k.nextScrub += scrubPassPause
			k.diskMaintenance.scrubSmallFiles()
		}
	})
}

// runJob runs work on the snapshot files off the loop, updates the needs, and calls done unless it
// is nil. An error of work stops the Node.
func (k *snapshotKeeper) runJob(work func() error, done func()) {
	k.busy = true
	view, chain := k.committer.view, k.chain
	var needs ledger.SnapshotNeeds
	var err, listErr error
	k.scheduler.Go(sched.Urgent, func() {
		if err = work(); err == nil {
			needs, listErr = k.ledger.ListSnapshotNeeds(chain, view.Seal().Age, view.Parameters().Retention)
		}
	}, func() {
		if !k.succeeded(err) {
			return
		}
		if listErr != nil {
			k.logger.Warn("cannot inspect the snapshots", "error", listErr)
		}
		k.busy, k.needs, k.isRequired = false, needs.Past, k.isRequired || needs.Current
		if done != nil {
			done()
		}
	})
}

// repair takes the next step toward a needed snapshot. It waits for a backlog of requests to drain.
func (k *snapshotKeeper) repair() {
	t := &k.transfer
	if k.busy || t.isActive() || t.isWaiting() {
		return
	}
	if t.download.isComplete() {
		k.fetched, k.diskMaintenance.refusalCount = t.download, 0
	}
	if t.download = nil; k.fetched != nil && !k.isNeeded(k.fetched.head) {
		k.fetched = nil
	}
	switch {
	case len(k.needs) == 0:
		k.attemptCount, k.nextAttempt, k.repairDelay = 0, 0, 0
	case !k.startup.isComplete() || k.intake.isBusy():
	case k.fetched == nil:
		k.requestSnapshot()
	case k.fetched.head.Size >= k.ledger.Log.FirstIndex():
		k.storeFetched()
	case k.diskMaintenance.isRefusedByAll():
		k.fetched = nil // no peer has the entries that follow it
	}
}

func (k *snapshotKeeper) isNeeded(head *schema.Head) bool {
	return slices.ContainsFunc(k.needs, func(ages ledger.AgeRange) bool { return ages.Contains(head.Seal.Age) })
}

// getFirstRequiredBundle returns the bundle from which the fetched snapshot needs the entries.
func (k *snapshotKeeper) getFirstRequiredBundle() int64 {
	if k.fetched == nil {
		return math.MaxInt64
	}
	return k.fetched.head.Size / logstore.TileWidth
}

// requestSnapshot asks every peer in turn for one need, and then goes on to the next need.
func (k *snapshotKeeper) requestSnapshot() {
	now, source := k.scheduler.Now(), k.peers.selectSource(k.transfer.fetch.source, 1)
	if source == nil || now < k.nextAttempt {
		return
	}
	ages := k.needs[k.attemptCount/len(k.peers.list)%len(k.needs)]
	if k.attemptCount++; k.attemptCount%len(k.peers.list) == 0 {
		k.repairDelay = min(max(2*k.repairDelay, minRepairDelay), maxRepairDelay)
		k.nextAttempt = now + k.repairDelay
	}
	k.transfer.download = &download{isRepair: true, checkOffer: func(head *schema.Head) error {
		if !ages.Contains(head.Seal.Age) {
			return fmt.Errorf("offered snapshot has age %v, expected %v to %v", head.Seal.Age, ages.Min, ages.Max)
		}
		// The keys of a past epoch may have leaked, so the head must also be in this replica's log.
		tree, err := k.ledger.Log.TreeAt(head.Size)
		if err == nil && tree.Hash != head.Root {
			err = fmt.Errorf("offered snapshot has root %v at size %d, expected %v", head.Root, head.Size, tree.Hash)
		}
		return err
	}}
	k.transfer.request(source.ID, &FetchStoredSnapshot{ages})
}

func (k *snapshotKeeper) storeFetched() {
	fetched := k.fetched
	k.fetched = nil
	k.runJob(func() error {
		machine, err := fetched.restorer.Finish()
		if err != nil {
			return err
		}
		return k.ledger.SaveFetchedSnapshot(fetched.head, machine.View())
	}, func() {
		k.logger.Info("stored a peer's snapshot of a past state", "size", fetched.head.Size)
		k.counters.SnapshotsRepaired++
		k.nextAttempt, k.repairDelay = 0, 0
	})
}
