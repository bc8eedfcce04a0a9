package statesync

import (
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxExpiryScanBytes bounds the entries that one job reads, so that a long scan delays no snapshot.
const maxExpiryScanBytes = 16 << 20

// An expiryProof verifies that a correct member could have pruned the entries before index end. It checks the
// condition of Ledger.Prune: at some committed seal, a snapshot after those entries was older than the retention
// in force at that seal. The missing entries may have changed the retention, so the scan starts at a peer's snapshot.
type expiryProof struct {
	end int64
	// minAge excludes the fetched snapshots that precede end.
	minAge time.Duration
	// start is the seal of the oldest fetched snapshot with a size of at least end, or nil.
	start *schema.Seal
	// retention is in force before the entry at nextIndex.
	nextIndex int64
	retention time.Duration
	isExpired bool
}

// addSnapshot takes the verified state of a prefix of the log.
func (p *expiryProof) addSnapshot(view *state.View) {
	seal := view.Seal()
	switch {
	case p.end == 0 || p.isExpired:
	case view.LogSize() < p.end:
		p.minAge = max(p.minAge, seal.Age+time.Millisecond)
	case p.start == nil || seal.Age < p.start.Age:
		p.start, p.nextIndex, p.retention = &seal, view.LogSize(), view.Parameters().Retention
	}
}

// scanEntries reads the next entries before committedSize. After an error, the next call retries the same index.
func (p *expiryProof) scanEntries(log *logstore.Store, committedSize int64) error {
	if p.start == nil || p.isExpired || p.nextIndex >= committedSize || p.nextIndex < log.FindReadableStart() {
		return nil
	}
	entries, err := log.ReadEntries(p.nextIndex, committedSize, maxExpiryScanBytes)
	if err != nil {
		return err
	}
	for _, encoded := range entries {
		entry, err := schema.ParseEntry(encoded)
		if err != nil {
			return err
		}
		if parameters := state.FindNewParameters(entry); parameters != nil {
			p.retention = parameters.Retention
		}
		if seal, isSeal := entry.(*schema.Seal); isSeal && seal.Age-p.start.Age >= p.retention {
			p.isExpired = true
			return nil
		}
		p.nextIndex++
	}
	return nil
}

// isComplete reports whether the entries before end have expired, both in log age and by the local clock now.
func (p *expiryProof) isComplete(now time.Time) bool {
	return p.isExpired && now.Sub(p.start.Time.Time()) >= p.retention
}

// listSnapshotNeeds returns the ages, up to maxAge, of a snapshot that could complete the proof.
func (p *expiryProof) listSnapshotNeeds(maxAge time.Duration) []ledger.AgeRange {
	if p.start != nil {
		maxAge = p.start.Age - time.Millisecond
	}
	if p.isExpired || maxAge < p.minAge {
		return nil
	}
	return []ledger.AgeRange{{Min: p.minAge, Max: maxAge}}
}
