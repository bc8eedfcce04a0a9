package recovery

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// This file decides what a replica that opens does with a data directory from before a recovery.

// SelectChain returns the later of the chains of the two directories. They contradict each other only if a recovery
// before state version 4 has dropped links of one. That of the key directory then applies if it has ownKey in force.
func SelectChain(dataChain, keyChain *verify.Chain, ownKey schema.PublicKey) *verify.Chain {
	merged, err := dataChain.Merge(keyChain.LinksFrom(0), nil)
	switch {
	case err == nil:
		return merged
	case keyChain.Generation() > dataChain.Generation() || keyChain.Generation() == dataChain.Generation() && keyChain.Latest().ByKey(ownKey) != nil:
		return keyChain
	default:
		return dataChain
	}
}

// ReadLogGeneration returns the generation of the last seal of the log. If that is unreadable, it returns that of
// the data directory's chain, which is stored only after a truncation.
func ReadLogGeneration(opened *ledger.Ledger, stored *ledger.Stored) uint64 {
	if !opened.NeedsSnapshot() {
		return stored.Batches[len(stored.Batches)-1].View.Seal().Generation
	}
	if encoded, err := opened.Log.ReadEntry(opened.Log.Size() - 1); err == nil {
		if entry, _ := schema.ParseEntry(encoded); schema.IsSeal(encoded) && entry != nil {
			seal, _ := entry.(*schema.Seal)
			return seal.Generation
		}
	}
	return stored.Chain.Generation()
}

// A StoredLog describes the log of a data directory.
type StoredLog struct {
	Size       int64
	Generation uint64
	// Chain is that of the same directory.
	Chain *verify.Chain
}

// FindKeptSize returns how many entries of log the recoveries of chain keep. It fails rather than have an abandoned
// member delete entries that may be confirmed, since it may hold their only copy.
func FindKeptSize(log StoredLog, chain *verify.Chain, memberName string) (int64, error) {
	size := log.Size
	for _, applied := range log.Chain.ListRecoveries() {
		isReplaced := !slices.ContainsFunc(chain.ListRecoveries(), func(r *schema.SignedRecovery) bool { return r.Plan.Generation == applied.Plan.Generation })
		if isReplaced && applied.Plan.Generation <= log.Generation {
			size = min(size, applied.Plan.Kept.Size)
		}
	}
	for _, recovery := range chain.ListRecoveries() {
		plan := &recovery.Plan
		if plan.Generation <= log.Generation || size <= plan.Kept.Size {
			continue
		}
		if member := plan.BuildMembership().ByName(memberName); plan.AcceptsLoss() && member != nil && plan.IsAbandoned(member.ID) {
			return 0, fmt.Errorf("the log of %d entries is on a branch that an admin recovery has dropped from size %d on; %w, and keep it, since it holds the dropped entries",
				log.Size, plan.Kept.Size, commit.ErrContradictedLog)
		}
		size = plan.Kept.Size
	}
	return size, nil
}

// IsLearnerRecovered reports whether a recovery of chain names the loss of data of keys. The replica has been a learner since
// before that recovery, so it has cast no vote in its generation or a later one.
func IsLearnerRecovered(chain *verify.Chain, keys *keystore.Keys) bool {
	return keys.Learner != nil && slices.ContainsFunc(chain.ListRecoveries(), func(recovery *schema.SignedRecovery) bool {
		return slices.ContainsFunc(recovery.Plan.Learners, func(learner schema.RecoveredLearner) bool { return learner.Nonce == keys.Learner.Mark })
	})
}
