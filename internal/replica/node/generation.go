package node

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// adoptStoredChain brings the data directory in line with the later chain of the two directories, and returns what the
// ledger holds afterwards. That chain is stored there last, so a crash repeats every step. After an error the ledger is closed.
func (n *Node) adoptStoredChain(stored *ledger.Stored, votes *ordering.StoredVotes) (*ledger.Stored, error) {
	chain := stored.Chain
	keyChain, err := n.keys.ReadChain(stored.Chain)
	if err == nil {
		chain = recovery.SelectChain(stored.Chain, keyChain, schema.PublicKeyOf(n.keys.Signing))
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.ledger.ReportDamage("chain in the key directory", err)
	}
	if missed := n.config.MissedChain; n.config.ReadOnlyCause != nil && missed != nil && missed.Generation() > chain.Generation() {
		chain = missed
	}
	// The copies of a link may differ in their signatures, which the scrub would report as damage.
	n.isKeyChainStale = chain.Epoch() > 0 && (keyChain == nil || !bytes.Equal(keyChain.Marshal(), chain.Marshal()))
	log := recovery.StoredLog{Size: n.ledger.Log.Size(), Generation: recovery.ReadLogGeneration(n.ledger, stored), Chain: stored.Chain}
	if chain == stored.Chain {
		return stored, nil
	}
	if log.Generation < chain.Generation() {
		err = n.discardEarlierGeneration(log, chain, votes)
	} else {
		err = n.ledger.SaveChain(chain)
	}
	if err = errors.Join(err, n.ledger.Close()); err != nil {
		return nil, err
	}
	return n.openLedger()
}

// discardEarlierGeneration removes all votes, and the entries that the recoveries of chain do not keep.
func (n *Node) discardEarlierGeneration(log recovery.StoredLog, chain *verify.Chain, votes *ordering.StoredVotes) error {
	size, err := recovery.FindKeptSize(log, chain, n.config.Name)
	if err != nil {
		return err
	}
	if size < log.Size {
		n.logger.Warn("truncating the log by admin recovery", "size", log.Size, "new_size", size)
		if err := n.resetLogSizeMark(keystore.SizeMark{}); err != nil { // the truncation may empty the log
			return err
		}
	}
	votes.Records = nil
	if err := votes.WAL.Rewrite(nil); err != nil {
		return err
	}
	return n.ledger.Truncate(size, chain)
}

// settleLearner ends the status of a learner that a recovery names. It starts that status if a recovery before state
// version 4 is unfinished, since its rules for the votes that members have discarded no longer exist.
func (n *Node) settleLearner() (err error) {
	n.legacyRecords, err = recovery.ReadLegacyRecords(n.chain, n.config.KeyDirectory, n.config.DataDirectory)
	if err != nil {
		n.ledger.ReportDamage(recovery.LegacyFileName, err)
	}
	switch {
	case recovery.IsLearnerRecovered(n.chain, &n.keys.Keys):
		n.logger.Warn("voting again by admin recovery", "generation", n.chain.Generation())
		return n.keys.UnmarkLearner()
	case n.legacyRecords.IsUnfinished && n.keys.Learner == nil:
		return n.markLearner("a recovery of an earlier release has not finished")
	default:
		return nil
	}
}

// explainsCosignatures reports whether correct members may have cosigned an unverified head that the log lacks.
func (n *Node) explainsCosignatures(head *schema.Head) bool {
	isPadded := func(r *schema.SignedRecovery) bool {
		return r.Plan.Kept.Size < head.Size && head.Size <= r.Plan.GetStartSize()
	}
	return n.chain.FindDroppingRecovery(head.Seal.Epoch, head.Size) != nil || slices.ContainsFunc(n.chain.ListRecoveries(), isPadded) ||
		n.legacyRecords.ExplainsCosignatures(head)
}

// getDroppedSize returns a size above which this member has cosigned no tree that a loss or a recovery has removed from its log.
func (n *Node) getDroppedSize() int64 { return max(n.sizeMarks.peak.Size, n.getRecoveredSize()) }

// getRecoveredSize returns the size from which the log has continued after the last admin recovery, or 0.
func (n *Node) getRecoveredSize() int64 {
	if last := n.chain.GetLastRecovery(); last != nil {
		return last.Plan.GetStartSize()
	}
	return n.legacyRecords.GetRecoveredSize()
}

func (n *Node) hasPassedRecovery() bool {
	recoveredSize := n.getRecoveredSize()
	return recoveredSize > 0 && n.startup.isComplete() && n.committer.GetSize() >= max(recoveredSize, n.committer.GetTargetSize())
}

// BuildRecoveriesReply returns the latest records of recoveries before state version 4.
func (n *Node) BuildRecoveriesReply() *protocol.RecoveriesReply { return n.legacyRecords.ListLatest(0) }

// ListEvictedRecoveries returns the records that precede those of BuildRecoveriesReply.
func (n *Node) ListEvictedRecoveries() *protocol.EvictedRecoveries {
	return n.legacyRecords.ListEvicted()
}
