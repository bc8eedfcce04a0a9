package recovery

import (
	"fmt"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// An Archive keeps the records of ended epochs in the key directory, since a data directory may be restored from a
// mirror that lacks them. Its records are verified when they are read. It is not safe for concurrent use.
type Archive struct {
	stored Store
	// evicted holds the complete records that no longer fit in stored.
	evicted []schema.RecoveryRecord
	// verified and verifiedEvicted hold the valid records of stored and evicted whose link is in verifiedChain.
	verified        Store
	verifiedEvicted []schema.RecoveryRecord
	verifiedChain   *verify.Chain
}

type archiveFile struct {
	records Records
	evicted []schema.RecoveryRecord
}

func (f *archiveFile) Wire(c *wire.Codec) {
	f.records.Wire(c)
	hasEvicted := len(f.evicted) > 0
	if wire.Extension(c, &hasEvicted, (*wire.Codec).Bool); hasEvicted {
		wire.List(c, &f.evicted, math.MaxInt32)
	}
}

// OpenArchive reads the records in keyDirectory. The Archive is usable, and empty, even with an error.
func OpenArchive(keyDirectory disk.FS, genesis schema.Hash) (*Archive, error) {
	file, err := readRecords[archiveFile](keyDirectory)
	return &Archive{stored: Store{file.records, keyDirectory, genesis}, evicted: file.evicted}, err
}

// MergeRecords adds those of records that have a link and the complete ones of evicted, and rewrites the file unless the Archive is empty.
func (a *Archive) MergeRecords(records Records, evicted ...schema.RecoveryRecord) error {
	added := Store{Records: records, genesis: a.stored.genesis}
	added.Pending = slices.DeleteFunc(slices.Clone(added.Pending), func(r schema.RecoveryRecord) bool {
		return r.Link == nil || a.stored.IsComplete(&r.Recovery)
	})
	for _, record := range a.stored.Pending {
		if !added.Contains(&record.Recovery) {
			added.Pending = insertRecord(added.Pending, record)
		}
	}
	known := slices.Concat(a.stored.Complete, records.Complete, evicted)
	a.stored.Records = Records{Complete: added.listCompleteWith(slices.Concat(a.stored.Complete, evicted)), Pending: added.Pending}
	for _, record := range known {
		if !a.IsComplete(&record.Recovery) {
			a.evicted = append(a.evicted, record)
		}
	}
	slices.SortStableFunc(a.evicted, compareRecordTimes)
	a.verifiedChain = nil
	if len(a.stored.Complete)+len(a.stored.Pending) == 0 {
		return nil
	}
	if err := disk.WriteFile(a.stored.directory, FileName, wire.Marshal(&archiveFile{a.stored.Records, a.evicted}), 0o600); err != nil {
		return fmt.Errorf("archive recoveries: %w", err)
	}
	return nil
}

// ListComplete returns the complete records of store, and those of the Archive whose link is in chain.
func (a *Archive) ListComplete(chain *verify.Chain, store *Store) []schema.RecoveryRecord {
	return store.listCompleteWith(a.verifyRecords(chain).Complete)
}

// IsComplete reports whether recovery has a complete record, which may be evicted.
func (a *Archive) IsComplete(recovery *schema.Recovery) bool {
	return a.stored.IsComplete(recovery) || a.stored.findRecord(a.evicted, recovery) != nil
}

// ListEvicted returns the valid evicted records whose link is in chain. The result is read-only.
func (a *Archive) ListEvicted(chain *verify.Chain) []schema.RecoveryRecord {
	if len(a.evicted) > 0 {
		a.verifyRecords(chain)
	}
	return a.verifiedEvicted
}

// ListBeforeEpoch returns the last records of the epochs before endEpoch, among latest, which is
// the result of ListComplete, and the evicted ones whose link is in chain.
func (a *Archive) ListBeforeEpoch(chain *verify.Chain, latest []schema.RecoveryRecord, endEpoch uint64) []schema.RecoveryRecord {
	records := slices.DeleteFunc(slices.Concat(a.evicted, latest), func(r schema.RecoveryRecord) bool {
		return r.Terms.Epoch >= endEpoch || lacksLink(chain, &r)
	})
	return records[max(0, len(records)-protocol.MaxRecoveryRecords):]
}

func lacksLink(chain *verify.Chain, record *schema.RecoveryRecord) bool {
	return record.Link == nil || record.Terms.Epoch >= chain.Epoch() || chain.IsDroppedBy(record)
}

// HasDropped is Store.HasDropped for the records whose link is in chain.
func (a *Archive) HasDropped(chain *verify.Chain, head *schema.Head) bool {
	return a.verifyRecords(chain).HasDropped(head)
}

func (a *Archive) verifyRecords(chain *verify.Chain) *Store {
	if chain == a.verifiedChain {
		return &a.verified
	}
	a.verifiedChain = chain
	isInvalid := func(r schema.RecoveryRecord) bool {
		_, err := chain.ApplyRecovery(&r)
		return err != nil || lacksLink(chain, &r)
	}
	a.verified.Complete = slices.DeleteFunc(slices.Clone(a.stored.Complete), isInvalid)
	a.verifiedEvicted = slices.DeleteFunc(slices.Clone(a.evicted), isInvalid)
	a.verified.Pending = slices.DeleteFunc(slices.Clone(a.stored.Pending), func(r schema.RecoveryRecord) bool {
		return lacksLink(chain, &r) || verify.CheckApprovals(&r.Admins, r.ApprovalMessage(chain.GenesisHash()), r.Approvals) != nil
	})
	return &a.verified
}

// listCompleteWith returns the Store's complete records, and those of others that it lacks.
func (s *Store) listCompleteWith(others []schema.RecoveryRecord) []schema.RecoveryRecord {
	records := s.Complete
	for _, record := range others {
		if !s.IsComplete(&record.Recovery) {
			records = insertRecord(records, record)
		}
	}
	return records
}
