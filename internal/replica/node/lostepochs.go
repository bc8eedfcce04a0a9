package node

import (
	"errors"
	"io/fs"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A mirror may precede the members' signing keys. Their key directories hold the links that lead to those keys, and a
// recovery then skips the epochs in between. See journal/bugs/recovery/known-k10-mirror-before-rotation.md.

// saveChainCopy must precede the erasure of a signing key. A failure must not delay that erasure.
func (n *Node) saveChainCopy() {
	if err := keystore.WriteChain(n.config.KeyDirectory, n.chain); err != nil {
		n.logger.Warn("cannot copy the epoch chain to the key directory", "error", err)
	}
	n.adminRecovery.archiveRecords()
}

// archiveRecords adds the store's records and the verified evicted ones. It only logs a failure, since the next key rotation repeats the write.
func (a *adminRecovery) archiveRecords(evicted ...schema.RecoveryRecord) {
	if err := a.archive.MergeRecords(a.store.Records, evicted...); err != nil {
		a.Logger.Warn("cannot copy the recovery records to the key directory", "error", err)
	}
}

// loadChainCopy extends the chain of a learner whose restored log precedes its signing key.
func (n *Node) loadChainCopy() {
	head := n.committer.GetHead()
	if n.failed || n.keys.Learner == nil || head == nil || n.peers.IsMember() || n.adminRecovery.isPending() {
		return
	}
	saved, err := keystore.ReadChain(n.config.KeyDirectory, n.chain.GenesisHash())
	if err == nil && state.CanSkipEpochs(&head.Seal, n.chain.Latest(), saved.Latest()) && saved.VerifyHead(head) == nil {
		err = n.extendChain(saved.LinksFrom(0))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("continuing without the epoch chain of the key directory", "error", err)
	}
}

// skipsEpochs reports whether request gives up the boundary that starts its epoch in chain.
func skipsEpochs(request *schema.Recovery, chain *verify.Chain) bool {
	return request.Terms.Head != nil && request.Terms.Epoch > chain.Truncate(request.Tree.Size).Epoch()
}

// selectKeptChain returns what remains of chain after the truncation for request.
func selectKeptChain(request *schema.Recovery, chain *verify.Chain) *verify.Chain {
	if !skipsEpochs(request, chain) {
		return chain.Truncate(request.Tree.Size)
	}
	if request.Terms.Epoch < chain.Epoch() { // A participant's pending recovery may have dropped the later links.
		return chain.Truncate(chain.LinksFrom(request.Terms.Epoch)[0].Boundary.Size - 1)
	}
	return chain
}

// checkSkippedEpochs checks a truncation for a later epoch than that of its tree. Only members that lack that epoch may skip to it.
func (a *adminRecovery) checkSkippedEpochs(request *schema.Recovery) *schema.Refusal {
	chain, terms := selectKeptChain(request, a.GetChain()), request.Terms
	switch boundary := ledger.GetLastBoundary(chain); {
	case !skipsEpochs(request, chain):
		return nil
	case len(terms.Survivors) > 0 || a.committer.GetSize() >= boundary.Size:
		return schema.Refuse(schema.Conflict, "a recovery to size %d can skip to epoch %d only if it has no survivor and %s lacks that epoch", request.Tree.Size, terms.Epoch, a.Name)
	case !state.CanSkipEpochs(&terms.Head.Seal, chain.Truncate(request.Tree.Size).Latest(), chain.Latest()):
		return schema.Refuse(schema.Conflict, "the log of size %d precedes state version 3 or a change of the members, so it cannot resume in epoch %d", request.Tree.Size, terms.Epoch)
	case terms.LostSize < boundary.Size || terms.Time < boundary.Seal.Time:
		return schema.Refuse(schema.Conflict, "the recovery does not give up the committed head of size %d; create another recovery", boundary.Size)
	case !a.Ledger.CanReplayTo(request.Tree.Size):
		return schema.Refuse(schema.Unavailable, "%s cannot rebuild the state of size %d; wait for its backfill, or restore its data directory", a.Name, request.Tree.Size)
	case a.archive.HasDropped(a.GetChain(), terms.Head): // The chain verifies the heads of both branches.
		return schema.Refuse(schema.Conflict, "the file %s in the key directory of %s shows that an earlier recovery has dropped the log of size %d; "+
			"restore a mirror of the recovered log", recovery.FileName, a.Name, request.Tree.Size)
	default:
		return nil
	}
}

// padSkippedEpochs follows the truncation for request, with the ledger closed. Chain is that from before the truncation.
func (n *Node) padSkippedEpochs(request *schema.Recovery, chain *verify.Chain) error {
	if _, err := n.openLedger(); err != nil {
		return err
	}
	return errors.Join(n.ledger.SkipToEpoch(chain, request.Terms.Epoch), n.ledger.Close())
}

// isSkipped reports whether a recovery has given up head, which may be nil, and kept the link that ends its epoch.
func (a *adminRecovery) isSkipped(head *schema.Head) bool {
	for _, records := range [][]schema.RecoveryRecord{a.store.Complete, a.store.Pending, a.archive.ListEvicted(a.GetChain())} {
		for i := range records {
			if request := &records[i].Recovery; head != nil && request.SkipsHead(head.Seal.Epoch, head.Size) && a.isLostBy(request, head) {
				return true
			}
		}
	}
	return false
}
