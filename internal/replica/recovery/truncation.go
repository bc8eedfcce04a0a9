package recovery

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// TruncationFileName is that of an accepted record whose truncation the next start performs.
const TruncationFileName = "truncation"

// IsTruncating reports whether recovery removes every entry after its tree from the participants' logs.
func IsTruncating(recovery *schema.Recovery) bool {
	return recovery.Terms != nil && recovery.Terms.Head != nil
}

// IsSuperseded reports whether the Store has a record that is not older than recovery, which has Terms.
func (s *Store) IsSuperseded(recovery *schema.Recovery) bool {
	return slices.ContainsFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool { return r.Terms.Time >= recovery.Terms.Time })
}

// dropsEpoch reports whether later truncates the log, and resumes it in an epoch that earlier skips. Both have Terms.
func dropsEpoch(earlier, later *schema.Recovery) bool {
	return IsTruncating(later) && earlier.Terms.Time < later.Terms.Time && earlier.SkipsHead(later.Terms.Epoch, math.MaxInt64)
}

// IsEpochDropped reports whether a stored truncation has dropped the epoch of recovery, whose number the log then reuses.
func (s *Store) IsEpochDropped(recovery *schema.Recovery) bool {
	return slices.ContainsFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool { return dropsEpoch(recovery, &r.Recovery) })
}

// AddTruncation is AddPending for an applied truncation. The same write deletes the pending records of the epochs that it has dropped.
func (s *Store) AddTruncation(record *schema.RecoveryRecord) error {
	s.Pending = slices.DeleteFunc(slices.Clone(s.Pending), func(r schema.RecoveryRecord) bool { return dropsEpoch(&r.Recovery, &record.Recovery) })
	return s.AddPending(&record.Recovery, &record.Admins)
}

// HasDropped reports whether a recovery whose epoch has ended gave up head, and had no survivor that could keep it.
// A later recovery replaces it, unless that resumes after a link that is dated after the earlier one.
func (s *Store) HasDropped(head *schema.Head) bool {
	records := slices.DeleteFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool {
		return r.Link == nil || r.Terms.Epoch != head.Seal.Epoch && !r.SkipsHead(head.Seal.Epoch, math.MaxInt64)
	})
	return slices.ContainsFunc(records, func(r schema.RecoveryRecord) bool {
		isReplaced := slices.ContainsFunc(records, func(later schema.RecoveryRecord) bool {
			return r.Terms.Time < later.Terms.Time && (later.Terms.Epoch <= r.Terms.Epoch || r.Link.Boundary.Seal.Time <= r.Terms.Time)
		})
		return !isReplaced && IsGivenUp(&r.Recovery, head) && (IsTruncating(&r.Recovery) || len(r.Terms.Survivors) == 0)
	})
}

// IsLatestTruncating reports whether the Store has a record, and the admins have given up entries in the latest.
func (s *Store) IsLatestTruncating() bool {
	records := slices.Concat(s.Complete, s.Pending)
	return len(records) > 0 && slices.MaxFunc(records, func(a, b schema.RecoveryRecord) int { return cmp.Compare(a.Terms.Time, b.Terms.Time) }).Terms.Head != nil
}

// MayHaveTruncated reports whether a recovery may have removed the entries of an unverified head from the
// log. It reads only what a cosignature covers.
func (s *Store) MayHaveTruncated(head *schema.Head) bool {
	return slices.ContainsFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool {
		return IsTruncating(&r.Recovery) && head.Size > r.Tree.Size && head.Seal.CosignatureTime() <= uint64(r.Terms.Time.Time().Unix())
	})
}

// SaveTruncation stores a record for which IsTruncating holds.
func SaveTruncation(directory disk.FS, record *schema.RecoveryRecord) error {
	return disk.WriteFile(directory, TruncationFileName, wire.Marshal(record), 0o600)
}

// ReadTruncation returns the record of SaveTruncation, or nil if there is none or on an error.
func ReadTruncation(directory disk.FS, genesis schema.Hash) (*schema.RecoveryRecord, error) {
	data, err := directory.ReadFile(TruncationFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	record := new(schema.RecoveryRecord)
	if err == nil {
		err = wire.Unmarshal(data, record)
	}
	if err == nil {
		err = verify.CheckApprovals(&record.Admins, record.ApprovalMessage(genesis), record.Approvals)
	}
	if err != nil || !IsTruncating(&record.Recovery) {
		return nil, err
	}
	return record, nil
}

// RemoveTruncation durably removes the record of SaveTruncation.
func RemoveTruncation(directory disk.FS) error {
	if err := directory.Remove(TruncationFileName); err != nil {
		return err
	}
	return directory.Sync()
}
