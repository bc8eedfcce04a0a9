// Package recovery keeps a replica's records of admin recoveries.
//
// A record is pending from when a member accepts the recovery until the epoch has ended and more than f
// members have endorsed the link that ends it. It is then complete, and proves itself to clients.
//
// Invariants: a change is durable when its method returns; and a member endorses only a recovery that it
// has checked against its own log and admins.
package recovery

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// FileName is that of the Records in a data directory.
const FileName = ledger.RecoveriesFileName

// Records are what a replica stores and sends to its peers.
type Records = ledger.RecoveryRecords

// A Store is not safe for concurrent use.
type Store struct {
	// Records is read-only. The Store's methods change it.
	Records
	directory disk.FS
	genesis   schema.Hash
}

// Open verifies the stored records under chain. The Store is usable, and empty, even with an error,
// because the peers send their records at every start.
func Open(directory disk.FS, chain *verify.Chain) (*Store, error) {
	store := &Store{directory: directory, genesis: chain.GenesisHash()}
	stored, err := readRecords[Records](directory)
	for _, record := range stored.Complete {
		_, recordErr := chain.ApplyRecovery(&record)
		err = errors.Join(err, recordErr)
	}
	for _, record := range stored.Pending {
		err = errors.Join(err, verify.CheckApprovals(&record.Admins, record.ApprovalMessage(store.genesis), record.Approvals))
	}
	if err == nil {
		store.Records = stored
	}
	return store, err
}

// readRecords returns no records if the file is absent, or with an error.
func readRecords[T any, P wire.Pointer[T]](directory disk.FS) (records T, err error) {
	data, err := directory.ReadFile(FileName)
	if err == nil {
		err = wire.Unmarshal(data, P(&records))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return *new(T), err
	}
	return records, nil
}

// IsComplete reports whether recovery has a complete record.
func (s *Store) IsComplete(recovery *schema.Recovery) bool {
	return s.findRecord(s.Complete, recovery) != nil
}

// Contains reports whether recovery has a record.
func (s *Store) Contains(recovery *schema.Recovery) bool {
	return s.IsComplete(recovery) || s.findRecord(s.Pending, recovery) != nil
}

// IsPendingIn reports whether a pending record is of epoch.
func (s *Store) IsPendingIn(epoch uint64) bool {
	return slices.ContainsFunc(s.Pending, func(r schema.RecoveryRecord) bool { return r.Terms.Epoch == epoch })
}

func (s *Store) findRecord(records []schema.RecoveryRecord, recovery *schema.Recovery) *schema.RecoveryRecord {
	for i := range records {
		if bytes.Equal(records[i].ApprovalMessage(s.genesis), recovery.ApprovalMessage(s.genesis)) {
			return &records[i]
		}
	}
	return nil
}

// MayHaveDropped is schema.RecoveryRecord.MayHaveDropped for any of the records.
func (s *Store) MayHaveDropped(epoch uint64, tree schema.Tree) bool {
	return slices.ContainsFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool { return r.MayHaveDropped(epoch, tree) })
}

// GetRecoveredSize returns the largest boundary of a complete record, or 0.
func (s *Store) GetRecoveredSize() (size int64) {
	for _, record := range s.Complete {
		size = max(size, record.Link.Boundary.Size)
	}
	return size
}

// AcceptsLoss reports whether the admins have signed for the loss of committed entries.
func AcceptsLoss(recovery *schema.Recovery) bool {
	return IsTruncating(recovery) || recovery.Terms != nil && len(recovery.Terms.Abandoned) > 0
}

// IsGivenUp reports whether a member that has accepted recovery no longer waits for head. LostSize is no upper bound,
// since a liar can reveal a larger head at any time. The head's time tells it from one on the recovered branch.
func IsGivenUp(recovery *schema.Recovery, head *schema.Head) bool {
	terms := recovery.Terms
	return terms != nil && head.Size > recovery.Tree.Size && head.Seal.Time <= terms.Time
}

// ExplainsCosignatures reports whether correct members may have cosigned an unverified head on a dropped
// branch. The head may be of a dropped epoch, and its cosignatures cover only its tree and time.
func (s *Store) ExplainsCosignatures(head *schema.Head) bool {
	return slices.ContainsFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool {
		return r.ExplainsCosignatures(head)
	})
}

// GetPendingTerms returns the terms of the latest pending recovery in epoch, or nil.
func (s *Store) GetPendingTerms(epoch uint64) *schema.RecoveryTerms {
	for _, record := range slices.Backward(s.Pending) {
		if record.Terms.Epoch == epoch {
			return record.Terms
		}
	}
	return nil
}

// IsParticipant reports whether a recovery is pending in epoch and does not abandon memberName.
func (s *Store) IsParticipant(epoch uint64, memberName string) bool {
	terms := s.GetPendingTerms(epoch)
	return terms != nil && !slices.Contains(terms.Abandoned, memberName)
}

// ListSurvivors returns the survivors of the latest pending recovery in the epoch of membership.
func (s *Store) ListSurvivors(membership *schema.Membership) (survivors []schema.MemberID) {
	terms := s.GetPendingTerms(membership.Epoch)
	for _, member := range membership.Members {
		if terms != nil && slices.Contains(terms.Survivors, member.Name) {
			survivors = append(survivors, member.ID)
		}
	}
	return survivors
}

// AddPending stores a recovery with Terms, which the caller has checked against its log and admins.
func (s *Store) AddPending(recovery *schema.Recovery, admins *schema.Admins) error {
	s.Pending = insertRecord(s.Pending, schema.RecoveryRecord{Recovery: *recovery, Admins: *admins})
	return s.saveRecords()
}

// AddComplete stores a record that has passed verify.Chain.ApplyRecovery.
func (s *Store) AddComplete(record schema.RecoveryRecord) error {
	s.Complete = insertRecord(s.Complete, record)
	s.Pending = slices.DeleteFunc(s.Pending, func(r schema.RecoveryRecord) bool { return s.IsComplete(&r.Recovery) })
	return s.saveRecords()
}

// EndorseLinks gives each pending record the link of chain that ends its epoch, and an endorsement by key
// if that is a member's in the epoch.
func (s *Store) EndorseLinks(chain *verify.Chain, key ed25519.PrivateKey) error {
	for i := range s.Pending {
		record := &s.Pending[i]
		if record.Link != nil || record.Terms.Epoch >= chain.Epoch() {
			continue
		}
		record.Link = &chain.LinksFrom(record.Terms.Epoch)[0]
		addEndorsements(chain, record, []schema.Approval{{Key: schema.PublicKeyOf(key), Signature: schema.Sign(key, record.EndorsementMessage(s.genesis))}})
		if err := s.saveRecords(); err != nil {
			return err
		}
	}
	return nil
}

// MergeEndorsements adds the valid endorsements of an untrusted record to the pending record of the same
// recovery. They are stored only once they complete it, since their senders repeat them until then.
func (s *Store) MergeEndorsements(chain *verify.Chain, other *schema.RecoveryRecord) error {
	record := s.findRecord(s.Pending, &other.Recovery)
	if record == nil || record.Link == nil {
		return nil
	}
	addEndorsements(chain, record, other.Endorsements)
	if _, err := chain.ApplyRecovery(record); err == nil {
		return s.AddComplete(*record)
	}
	return nil
}

func addEndorsements(chain *verify.Chain, record *schema.RecoveryRecord, endorsements []schema.Approval) {
	if membership, err := chain.Membership(record.Terms.Epoch); err == nil {
		record.Endorsements = append(record.Endorsements, endorsements...)
		record.Endorsements = chain.ListEndorsements(record, membership)
	}
}

func compareRecordTimes(a, b schema.RecoveryRecord) int {
	return cmp.Compare(a.Terms.Time, b.Terms.Time)
}

// insertRecord returns a new list, without the oldest record if it is full.
func insertRecord(records []schema.RecoveryRecord, record schema.RecoveryRecord) []schema.RecoveryRecord {
	records = append(slices.Clone(records), record)
	slices.SortStableFunc(records, compareRecordTimes)
	return records[max(0, len(records)-protocol.MaxRecoveryRecords):]
}

func (s *Store) saveRecords() error { return ledger.SaveRecoveries(s.directory, &s.Records) }
