package node

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ReceiveChain handles the reply to a Network.FetchChain. It is untrusted, and ignored if invalid.
func (n *Node) ReceiveChain(reply *protocol.ChainReply) {
	n.adminRecovery.replaceDroppedLinks(reply.Links)
	if n.failed {
		return
	}
	if len(reply.Links) == protocol.MaxLinksPerReply && reply.Links[0].Boundary.Seal.Epoch == n.chain.Epoch() {
		n.peers.RequestChainFetch() // more may follow
	}
	if err := n.receiveHeadUpdate(&peermsg.HeadUpdate{Links: reply.Links, Head: reply.Head}); err != nil {
		n.logger.Debug("fetched epoch chain is unusable", "error", err)
	}
}

// ReceiveOffer handles links from anyone, and ignores them if they are invalid. A replica that hears
// a quorum ignores all, since it gets its links from those peers.
func (n *Node) ReceiveOffer(offer *protocol.OfferLinks) *protocol.EpochReply {
	if len(offer.Links) > 0 && !n.hasQuorum() {
		n.ReceiveChain(&protocol.ChainReply{Links: offer.Links})
	}
	return &protocol.EpochReply{Epoch: n.chain.Epoch()}
}

// BuildOffer returns the links that follow a replica's epoch, or nil if chain has none.
func BuildOffer(chain *verify.Chain, epoch uint64) *protocol.OfferLinks {
	if epoch >= chain.Epoch() {
		return nil
	}
	links := chain.LinksFrom(epoch)
	return &protocol.OfferLinks{Links: links[:min(len(links), protocol.MaxLinksPerOffer)]}
}

// buildHeadUpdate returns the committed head with the first links from epoch on.
func (n *Node) buildHeadUpdate(epoch uint64) *peermsg.HeadUpdate {
	return &peermsg.HeadUpdate{Links: peermsg.ListLinks(n.chain, epoch), Head: n.committer.GetHead()}
}

func (n *Node) receiveHeadUpdate(update *peermsg.HeadUpdate) error {
	if n.findLostBoundary(update.Links) != nil && !n.provesLaterEpoch(update) {
		return nil
	}
	if err := n.extendChain(update.Links); err != nil {
		return err
	}
	if update.Head == nil || n.adminRecovery.isLost(update.Head) {
		return nil
	}
	if update.Head.Size <= n.committer.GetTargetSize() {
		n.evidence.InspectHead(update.Head)
		return nil
	}
	if err := n.chain.VerifyHead(update.Head); err != nil {
		return err
	}
	n.committer.LearnHead(update.Head)
	return nil
}

// extendChain verifies links, makes them durable and moves to the epoch that they start.
func (n *Node) extendChain(links []schema.EpochLink) error {
	extended, err := n.chain.Extend(links)
	if err != nil || extended == n.chain || !n.branchCheck.CheckExtension(extended) || n.stopOnError(n.ledger.SaveChain(extended)) {
		return err
	}
	n.chain = extended
	n.logger.Info("entered epoch", "epoch", extended.Epoch())
	n.adoptChain()
	n.committer.LearnHead(ledger.GetLastBoundary(n.chain))
	n.consensus.Reconcile()
	return nil
}

// adoptChain brings the keys and the connections in line with the durable chain. It also runs at
// every start, which completes a rotation that a crash interrupted.
func (n *Node) adoptChain() {
	n.startup.observeChain(n.adminRecovery.store.IsPendingIn(n.chain.Epoch()))
	if !n.adminRecovery.endorseLinks() {
		return
	}
	latest := n.chain.Latest()
	if n.keys.Next != nil && latest.ByKey(schema.PublicKeyOf(n.keys.Next)) != nil {
		n.saveChainCopy()
		if n.stopOnError(n.keys.CompleteRotation()) {
			return
		}
		n.logger.Info("rotated signing key", "key", schema.PublicKeyOf(n.keys.Signing))
	}
	n.peers.Update()
	n.peers.StoreAddresses()
}

// repairChainCopy replaces a member's damaged copy of the epoch chain, which a later restore would need.
func (n *Node) repairChainCopy() {
	if n.failed || !n.peers.IsMember() {
		return
	}
	if _, err := keystore.ReadChain(n.config.KeyDirectory, n.chain.GenesisHash()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("replacing the epoch chain of the key directory", "error", err)
		n.saveChainCopy()
	}
}

// isRetired reports whether the signing key was a member's in an earlier epoch and no longer is.
func (n *Node) isRetired() bool {
	ownKey := schema.PublicKeyOf(n.keys.Signing)
	return !n.peers.IsMember() && (n.config.Genesis.Membership().ByKey(ownKey) != nil ||
		slices.ContainsFunc(n.chain.LinksFrom(0), func(link schema.EpochLink) bool { return link.Next.ByKey(ownKey) != nil }))
}
