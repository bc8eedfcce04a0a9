package node

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ReceiveChain handles the reply to a Network.FetchChain. It is untrusted, and ignored if invalid.
func (n *Node) ReceiveChain(reply *protocol.ChainReply) {
	if n.failed {
		return
	}
	if len(reply.Links) == protocol.MaxLinksPerReply && reply.Links[0].Boundary.Seal.Epoch == n.chain.Epoch() {
		n.peers.nextChainFetch = 0 // more may follow
	}
	if err := n.receiveHeadUpdate(&HeadUpdate{reply.Links, reply.Head}); err != nil {
		n.logger.Debug("fetched epoch chain is unusable", "error", err)
	}
}

// buildHeadUpdate returns the committed head with the first links from epoch on.
func (n *Node) buildHeadUpdate(epoch uint64) *HeadUpdate {
	links := n.chain.LinksFrom(epoch)
	return &HeadUpdate{Links: links[:min(len(links), protocol.MaxLinksPerReply)], Head: n.committer.head}
}

func (n *Node) receiveHeadUpdate(update *HeadUpdate) error {
	if err := n.extendChain(update.Links); err != nil {
		return err
	}
	if update.Head == nil {
		return nil
	}
	if update.Head.Size <= n.committer.getTargetSize() {
		n.evidence.inspectHead(update.Head)
		return nil
	}
	if err := n.chain.VerifyHead(update.Head); err != nil {
		return err
	}
	n.committer.learnHead(update.Head)
	return nil
}

// extendChain verifies links, makes them durable and moves to the epoch that they start.
func (n *Node) extendChain(links []schema.EpochLink) error {
	extended, err := n.chain.Extend(links)
	if err != nil || extended == n.chain || !n.branchCheck.checkExtension(extended) || !n.succeeded(n.ledger.SaveChain(extended)) {
		return err
	}
	n.chain = extended
	n.logger.Info("entered epoch", "epoch", extended.Epoch())
	n.adoptChain()
	n.committer.learnHead(n.getLastBoundary())
	n.consensus.reconcile()
	return nil
}

// adoptChain brings the keys and the connections in line with the durable chain. It also runs at
// every start, which completes a rotation that a crash interrupted.
func (n *Node) adoptChain() {
	if !n.adminRecovery.endorseLinks() {
		return
	}
	latest := n.chain.Latest()
	if n.keys.Next != nil && latest.ByKey(schema.PublicKeyOf(n.keys.Next)) != nil {
		if !n.succeeded(n.keys.CompleteRotation()) {
			return
		}
		n.logger.Info("rotated signing key", "key", schema.PublicKeyOf(n.keys.Signing))
	}
	n.peers.update()
	n.peers.storeAddresses()
}

// getLastBoundary returns the head that started the latest epoch, or nil in epoch 0.
func (n *Node) getLastBoundary() *schema.Head {
	if n.chain.Epoch() == 0 {
		return nil
	}
	return &n.chain.LinksFrom(n.chain.Epoch() - 1)[0].Boundary
}

// isRetired reports whether the signing key was a member's in an earlier epoch and no longer is.
func (n *Node) isRetired() bool {
	ownKey := schema.PublicKeyOf(n.keys.Signing)
	return !n.peers.isMember && (n.config.Genesis.Membership().ByKey(ownKey) != nil ||
		slices.ContainsFunc(n.chain.LinksFrom(0), func(link schema.EpochLink) bool { return link.Next.ByKey(ownKey) != nil }))
}

// ignoreUnknownEpoch drops an error that only says that the local chain is behind.
func ignoreUnknownEpoch(err error) error {
	if errors.Is(err, verify.ErrUnknownEpoch) {
		return nil
	}
	return err
}
