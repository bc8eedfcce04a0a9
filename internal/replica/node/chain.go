package node

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ErrReopenDue is the failure of a Node that has stored the link of a recovery, and must be opened again. No component
// can undo a batch in memory.
var ErrReopenDue = errors.New("an admin recovery starts a new generation")

// ReceiveChain handles the reply to a Network.FetchChain. It is untrusted, and ignored if invalid.
func (n *Node) ReceiveChain(reply *protocol.ChainReply) {
	if n.failed {
		return
	}
	epoch := n.chain.Epoch()
	if err := n.receiveHeadUpdate(&peermsg.HeadUpdate{Links: reply.Links, Head: reply.Head}); err != nil {
		n.logger.Debug("fetched epoch chain is unusable", "error", err)
	}
	if len(reply.Links) == protocol.MaxLinksPerReply && n.chain.Epoch() > epoch {
		n.peers.RequestChainFetch() // more may follow
	}
}

// ReceiveOffer handles links from anyone, and ignores them if they are invalid. A replica that hears
// a quorum ignores all, since it gets its links from those peers.
func (n *Node) ReceiveOffer(offer *protocol.OfferLinks) *protocol.EpochReply {
	if len(offer.Links) > 0 && !n.hasQuorum() {
		n.ReceiveChain(&protocol.ChainReply{Links: offer.Links})
	}
	return &protocol.EpochReply{Epoch: n.getSyncEpoch()}
}

// BuildOffer returns the links that follow the epoch of a replica's EpochReply, or nil if chain has none.
func BuildOffer(chain *verify.Chain, epoch uint64) *protocol.OfferLinks {
	if epoch >= chain.Epoch() {
		return nil
	}
	return protocol.NewOffer(chain.LinksFrom(epoch))
}

func (n *Node) getSyncEpoch() uint64 { return n.chain.GetSyncEpoch(n.committer.GetTarget()) }

// buildHeadUpdate returns the committed head with the first links from epoch on.
func (n *Node) buildHeadUpdate(epoch uint64) *peermsg.HeadUpdate {
	return &peermsg.HeadUpdate{Links: peermsg.ListLinks(n.chain, epoch), Head: n.committer.GetHead()}
}

func (n *Node) receiveHeadUpdate(update *peermsg.HeadUpdate) error {
	if err := n.mergeLinks(update.Links); err != nil || update.Head == nil || n.failed {
		return err
	}
	if update.Head.Size <= n.committer.GetTargetSize() {
		n.evidence.InspectHead(update.Head)
		return nil
	}
	err := n.chain.VerifyHead(update.Head)
	if err == nil {
		n.committer.LearnHead(update.Head)
	}
	if errors.Is(err, verify.ErrDropped) {
		return nil // the sender lacks the link of the recovery
	}
	return err
}

// followPeerHead fetches what a peer holds while the entries of the target may be lost. Nothing waits for that head, since the peer may lie.
func (n *Node) followPeerHead(from schema.MemberID, head *schema.Head) {
	if size := ledger.GetHeadSize(head); size <= n.committer.GetSize() || size == ledger.GetHeadSize(n.syncer.GetGoal()) || !n.syncer.IsGoalUnconfirmed() {
		return
	}
	if !n.legacyRecords.MayHaveDropped(head) && n.chain.VerifyHead(head) == nil {
		n.syncer.FetchTreeFrom(from, head.Tree)
		n.committer.LearnHead(head)
	}
}

// mergeLinks verifies links, makes them durable and moves to the epoch that they start. The key directory is first,
// since a member must remember each epoch in which it has voted.
func (n *Node) mergeLinks(links []schema.EpochLink) error {
	merged, err := n.chain.Merge(links, n.committer.GetTarget())
	if err != nil || merged == n.chain {
		return err
	}
	if merged.Generation() > n.chain.Generation() {
		if !n.stopOnError(n.keys.WriteChain(merged)) {
			n.logger.Warn("received the link of an admin recovery", "generation", merged.Generation(), "epoch", merged.Epoch())
			n.stopOnError(ErrReopenDue)
		}
		return nil
	}
	if !n.checkExtension(merged) || n.stopOnError(n.keys.WriteChain(merged)) || n.stopOnError(n.ledger.SaveChain(merged)) {
		return nil
	}
	n.chain = merged
	n.logger.Info("entered epoch", "epoch", merged.Epoch())
	n.adoptChain()
	n.committer.LearnHead(n.chain.GetLastBoundary())
	n.consensus.Reconcile()
	return nil
}

// checkExtension reports whether the ordinary links that extended adds fit the log, and stops the replica otherwise.
func (n *Node) checkExtension(extended *verify.Chain) bool {
	boundary := &extended.LinksFrom(n.chain.Epoch())[0].Boundary
	isTargetDropped, err := n.committer.CheckExtension(extended, boundary)
	if isTargetDropped {
		n.syncer.ReplaceGoal(boundary)
		n.startup.limitRequiredSize(boundary.Size)
	}
	return !n.stopAndMarkBranch(err)
}

// adoptChain brings the keys and the connections in line with the durable chain. It also runs at
// every start, which completes a rotation that a crash interrupted.
func (n *Node) adoptChain() {
	n.startup.observeChain()
	if n.stopOnError(n.selectSigningKey()) {
		return
	}
	n.peers.Update()
	n.peers.StoreAddresses()
}

// selectSigningKey makes the key of the latest epoch the signing key. A later link may replace that of a recovery
// and lack its rotation, so only handleCommit erases the key that such a link replaces.
func (n *Node) selectSigningKey() error {
	isInForce := func(key ed25519.PrivateKey) bool {
		return key != nil && n.chain.Latest().ByKey(schema.PublicKeyOf(key)) != nil
	}
	var updateKeys func() error
	switch last := n.chain.GetLastRecovery(); {
	case isInForce(n.keys.Previous):
		updateKeys = n.keys.RevertRotation
	case !isInForce(n.keys.Next):
		return nil
	case last != nil && last.Plan.Epoch+1 == n.chain.Epoch():
		updateKeys = n.keys.CompleteRevertibleRotation
	default:
		updateKeys = n.keys.CompleteRotation
	}
	if err := n.signer.PrepareKeyRotation(); err != nil {
		return err
	}
	err := updateKeys()
	if err == nil {
		n.logger.Info("rotated signing key", "key", schema.PublicKeyOf(n.keys.Signing))
	}
	return err
}

// isRetired reports whether the signing key was a member's in an earlier epoch and no longer is.
func (n *Node) isRetired() bool {
	ownKey := schema.PublicKeyOf(n.keys.Signing)
	return !n.peers.IsMember() && (n.config.Genesis.Membership().ByKey(ownKey) != nil ||
		slices.ContainsFunc(n.chain.LinksFrom(0), func(link schema.EpochLink) bool { return link.Next.ByKey(ownKey) != nil }))
}
