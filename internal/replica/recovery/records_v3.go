package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// LegacyFileName is that of the records of recoveries before state version 4, in both directories.
const LegacyFileName = ledger.RecoveriesFileName

// LegacyRecords are the read-only records of those recoveries. They resumed an epoch without a link, so the chain
// also verifies heads that they have dropped.
type LegacyRecords struct {
	// complete holds the records whose link is in the chain and has enough endorsements, oldest first.
	complete []schema.RecoveryRecord
	// ended also holds those that lack endorsements.
	ended []schema.RecoveryRecord
	// IsUnfinished reports that such a recovery has resumed the latest epoch, in which a member may have discarded votes.
	IsUnfinished bool
}

type legacyFile struct {
	records ledger.RecoveryRecords
	evicted []schema.RecoveryRecord
}

func (f *legacyFile) Wire(c *wire.Codec) {
	f.records.Wire(c)
	hasEvicted := len(f.evicted) > 0
	if wire.Extension(c, &hasEvicted, (*wire.Codec).Bool); hasEvicted {
		wire.List(c, &f.evicted, math.MaxInt32)
	}
}

// ReadLegacyRecords returns the records in directories that are valid under chain, also with an error.
func ReadLegacyRecords(chain *verify.Chain, directories ...disk.FS) (*LegacyRecords, error) {
	records, failures := new(LegacyRecords), []error{}
	for _, directory := range directories {
		var file legacyFile
		data, err := directory.ReadFile(LegacyFileName)
		if err == nil {
			err = wire.Unmarshal(data, &file)
		}
		if err == nil {
			for _, record := range slices.Concat(file.evicted, file.records.Complete, file.records.Pending) {
				records.addRecord(chain, record)
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	slices.SortStableFunc(records.complete, func(a, b schema.RecoveryRecord) int { return cmp.Compare(a.Terms.Time, b.Terms.Time) })
	return records, errors.Join(failures...)
}

func (l *LegacyRecords) addRecord(chain *verify.Chain, record schema.RecoveryRecord) {
	message := record.ApprovalMessage(chain.GenesisHash())
	isKnown := slices.ContainsFunc(l.complete, func(r schema.RecoveryRecord) bool {
		return bytes.Equal(r.ApprovalMessage(chain.GenesisHash()), message)
	})
	if isKnown || verify.CheckApprovals(&record.Admins, message, record.Approvals) != nil {
		return
	}
	if record.Link == nil {
		l.IsUnfinished = l.IsUnfinished || record.Terms.Epoch == chain.Epoch() && chain.Generation() == 0
		return
	}
	if record.Terms.Epoch >= chain.Epoch() || chain.IsDroppedBy(&record) {
		return
	}
	l.ended = append(l.ended, record)
	if err := chain.VerifyLegacyRecord(&record); err == nil {
		l.complete = append(l.complete, record)
	}
}

// ListLatest answers a GetRecoveries for endEpoch.
func (l *LegacyRecords) ListLatest(endEpoch uint64) *protocol.RecoveriesReply {
	records := slices.DeleteFunc(slices.Clone(l.complete), func(r schema.RecoveryRecord) bool { return endEpoch > 0 && r.Terms.Epoch >= endEpoch })
	return &protocol.RecoveriesReply{Records: records[max(0, len(records)-protocol.MaxRecoveryRecords):]}
}

// ListEvicted returns the records before those of ListLatest(0).
func (l *LegacyRecords) ListEvicted() *protocol.EvictedRecoveries {
	return &protocol.EvictedRecoveries{Records: l.complete[:max(0, len(l.complete)-protocol.MaxRecoveryRecords)]}
}

// GetRecoveredSize returns the largest boundary that has ended a recovered epoch, or 0. A smaller head may be dropped.
func (l *LegacyRecords) GetRecoveredSize() (size int64) {
	for _, record := range l.ended {
		size = max(size, record.Link.Boundary.Size)
	}
	return size
}

// MayHaveDropped reports whether the log may lack the entries of head.
func (l *LegacyRecords) MayHaveDropped(head *schema.Head) bool {
	return slices.ContainsFunc(l.ended, func(r schema.RecoveryRecord) bool { return r.MayHaveDropped(head.Seal.Epoch, head.Tree) })
}

// ExplainsCosignatures reports whether correct members may have cosigned an unverified head on a dropped branch.
func (l *LegacyRecords) ExplainsCosignatures(head *schema.Head) bool {
	return slices.ContainsFunc(l.ended, func(r schema.RecoveryRecord) bool { return r.ExplainsCosignatures(head) })
}

// HasDropped reports whether a recovery gave up head, and had no survivor that could keep it. A later recovery replaces
// that one, unless it resumes after a link that is dated after the earlier one.
func (l *LegacyRecords) HasDropped(head *schema.Head) bool {
	records := slices.DeleteFunc(slices.Clone(l.ended), func(r schema.RecoveryRecord) bool {
		return r.Terms.Epoch != head.Seal.Epoch && !r.SkipsHead(head.Seal.Epoch, math.MaxInt64)
	})
	return slices.ContainsFunc(records, func(r schema.RecoveryRecord) bool {
		isReplaced := slices.ContainsFunc(records, func(later schema.RecoveryRecord) bool {
			return r.Terms.Time < later.Terms.Time && (later.Terms.Epoch <= r.Terms.Epoch || r.Link.Boundary.Seal.Time <= r.Terms.Time)
		})
		return !isReplaced && head.Size > r.Tree.Size && head.Seal.Time <= r.Terms.Time && (r.Terms.Head != nil || len(r.Terms.Survivors) == 0)
	})
}
