package statesync

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// After each peer has been asked for a snapshot, a repair pauses for a delay that doubles.
const (
	minRepairDelay = storedOfferInterval
	maxRepairDelay = time.Minute
)

// The snapshotRepair fetches snapshots of past states.
//
// A peer's snapshots are at other sizes than this replica's. If one is before the first stored entry,
// the backfill fetches the entries in between. Nothing is stored until it is verified and nothing is
// removed until it is replaced, so a crash only restarts the repair.
type snapshotRepair struct {
	*Config
	downloader snapshotDownloader
	needs      []ledger.AgeRange

	source                   schema.MemberID
	attemptCount             int
	nextAttempt, repairDelay time.Duration

	// fetched is a complete download that awaits its entries. It is dropped if the log still starts at
	// firstIndex at the deadline.
	fetched    *fetchedSnapshot
	firstIndex int64
	deadline   time.Duration
}

func (r *snapshotRepair) setNeeds(needs []ledger.AgeRange) {
	if len(needs) != len(r.needs) {
		r.resetBackoff()
	}
	r.needs = needs
}

func (r *snapshotRepair) resetBackoff() { r.attemptCount, r.nextAttempt, r.repairDelay = 0, 0, 0 }

// getFirstRequiredIndex returns the index from which the fetched snapshot needs the entries.
func (r *snapshotRepair) getFirstRequiredIndex() int64 {
	if r.fetched == nil {
		return math.MaxInt64
	}
	return r.fetched.head.Size
}

// continueRepair takes the next step. It returns a snapshot that is ready to be stored, or nil.
func (r *snapshotRepair) continueRepair() *fetchedSnapshot {
	r.downloader.continueDownload()
	if fetched := r.downloader.takeSnapshot(); fetched != nil {
		r.fetched, r.firstIndex = fetched, math.MaxInt64
	}
	fetched, firstIndex, now := r.fetched, r.Ledger.Log.FirstIndex(), r.Scheduler.Now()
	switch {
	case fetched == nil:
		r.requestSnapshot()
	case !slices.ContainsFunc(r.needs, func(ages ledger.AgeRange) bool { return ages.Contains(fetched.head.Seal.Age) }):
		r.fetched = nil
	case fetched.head.Size >= firstIndex:
		r.fetched = nil
		r.resetBackoff()
		return fetched
	case firstIndex < r.firstIndex:
		r.firstIndex, r.deadline = firstIndex, now+max(minStallTimeout, r.repairDelay)
	case now >= r.deadline:
		r.fetched = nil
	}
	return nil
}

// requestSnapshot asks every peer in turn for one need, and then goes on to the next need.
func (r *snapshotRepair) requestSnapshot() {
	now := r.Scheduler.Now()
	if len(r.needs) == 0 || r.downloader.isActive() || now < r.nextAttempt {
		return
	}
	sources := r.listSourcesWithSize(1)
	if len(sources) == 0 {
		return
	}
	ages := r.needs[r.attemptCount/len(sources)%len(r.needs)]
	r.source = selectNextSource(sources, r.source)
	r.attemptCount++
	if r.attemptCount%len(sources) == 0 {
		r.repairDelay = min(max(2*r.repairDelay, minRepairDelay), maxRepairDelay)
		r.nextAttempt = now + r.repairDelay
	}
	// A liar must not make this replica store again what the correct members have pruned.
	log := r.Ledger.Log
	minSize := min(log.FirstIndex(), r.getCommonFirstIndex())
	r.downloader.startDownload([]schema.MemberID{r.source}, &peermsg.FetchStoredSnapshot{AgeRange: ages}, func(offer *peermsg.SnapshotPart) (bool, error) {
		head := offer.Head
		if !ages.Contains(head.Seal.Age) {
			return false, fmt.Errorf("offered snapshot has age %v, expected %v to %v", head.Seal.Age, ages.Min, ages.Max)
		}
		// The keys of a past epoch may have leaked, so the head must also be in this replica's log.
		tree, err := log.TreeAt(head.Size)
		isInLog := err == nil
		if isInLog && tree.Hash != head.Root {
			return false, fmt.Errorf("offered snapshot has root %v at size %d, expected %v", head.Root, head.Size, tree.Hash)
		}
		return isInLog && head.Size >= minSize, nil
	})
}
