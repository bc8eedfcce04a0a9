package recovery

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// An Archive keeps the records of ended epochs in the key directory, since a data directory may be restored from a
// mirror that lacks them. Its records are verified when they are read. It is not safe for concurrent use.
type Archive struct {
	stored Store
	// verified holds the valid records of stored whose link is in verifiedChain.
	verified      Store
	verifiedChain *verify.Chain
}

// OpenArchive reads the records in keyDirectory. The Archive is usable, and empty, even with an error.
func OpenArchive(keyDirectory disk.FS, genesis schema.Hash) (*Archive, error) {
	records, err := readRecords(keyDirectory)
	return &Archive{stored: Store{records, keyDirectory, genesis}}, err
}

// MergeRecords adds those of records that have a link, and rewrites the file unless the Archive is empty.
func (a *Archive) MergeRecords(records Records) error {
	added := Store{Records: records, genesis: a.stored.genesis}
	added.Pending = slices.DeleteFunc(slices.Clone(added.Pending), func(r schema.RecoveryRecord) bool {
		return r.Link == nil || a.stored.IsComplete(&r.Recovery)
	})
	for _, record := range a.stored.Pending {
		if !added.Contains(&record.Recovery) {
			added.Pending = insertRecord(added.Pending, record)
		}
	}
	a.stored.Records = Records{Complete: added.listCompleteWith(a.stored.Complete), Pending: added.Pending}
	a.verifiedChain = nil
	if len(a.stored.Complete)+len(a.stored.Pending) == 0 {
		return nil
	}
	return a.stored.saveRecords()
}

// ListComplete returns the complete records of store, and those of the Archive whose link is in chain.
func (a *Archive) ListComplete(chain *verify.Chain, store *Store) []schema.RecoveryRecord {
	return store.listCompleteWith(a.verifyRecords(chain).Complete)
}

// HasDropped is Store.HasDropped for the records whose link is in chain.
func (a *Archive) HasDropped(chain *verify.Chain, head *schema.Head) bool {
	return a.verifyRecords(chain).HasDropped(head)
}

func (a *Archive) verifyRecords(chain *verify.Chain) *Store {
	if chain == a.verifiedChain {
		return &a.verified
	}
	lacksLink := func(r *schema.RecoveryRecord) bool {
		return r.Link == nil || r.Terms.Epoch >= chain.Epoch() || chain.IsDroppedBy(r)
	}
	a.verifiedChain = chain
	a.verified.Complete = slices.DeleteFunc(slices.Clone(a.stored.Complete), func(r schema.RecoveryRecord) bool {
		_, err := chain.ApplyRecovery(&r)
		return err != nil || lacksLink(&r)
	})
	a.verified.Pending = slices.DeleteFunc(slices.Clone(a.stored.Pending), func(r schema.RecoveryRecord) bool {
		return lacksLink(&r) || verify.CheckApprovals(&r.Admins, r.ApprovalMessage(chain.GenesisHash()), r.Approvals) != nil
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
