package node

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// FetchPrefix asks for the root that the recipient's committed log has at Size.
type FetchPrefix struct{ Size int64 }

// Wire implements wire.Message.
func (m *FetchPrefix) Wire(c *wire.Codec) { wire.Int64(c, &m.Size) }

// Prefix answers FetchPrefix. Proof shows that Tree is a prefix of Head.
type Prefix struct {
	Tree  schema.Tree
	Head  schema.Head
	Proof schema.Proof
}

// Wire implements wire.Message.
func (m *Prefix) Wire(c *wire.Codec) {
	m.Tree.Wire(c)
	m.Head.Wire(c)
	m.Proof.Wire(c)
}

// The branchCheck stops a replica that was absent from an admin recovery and holds entries which that
// recovery has dropped. Such a replica can never catch up.
type branchCheck struct {
	*Node
	// served and received hold the peers whose FetchPrefix and Prefix were handled since the last fetchPrefix.
	served, received []schema.MemberID
}

func (n *Node) stopOnDroppedBranch(committedSize int64) {
	n.succeeded(fmt.Errorf("the log of %d entries is on a branch that an admin recovery has dropped: it contradicts the committed head of size %d; "+
		"move the data directory aside to rejoin as a learner, and keep it, since it holds the dropped entries", n.executor.tree.Size, committedSize))
}

// checkExtension reports whether the links that extended adds fit the log. It discards a target that they
// show to be dropped: any peer can send one to a replica that lacks those links.
func (b *branchCheck) checkExtension(extended *verify.Chain) bool {
	boundary, head, target := &extended.LinksFrom(b.chain.Epoch())[0].Boundary, b.committer.head, b.committer.target
	tree, err := b.ledger.Log.TreeAt(boundary.Size)
	if err == nil && tree.Hash != boundary.Root || head != nil && extended.VerifyHead(head) != nil {
		b.stopOnDroppedBranch(boundary.Size)
	} else if target != nil && extended.VerifyHead(target) != nil {
		b.committer.target, b.catchUp.goal, b.startup.requiredSize = head, boundary, min(b.startup.requiredSize, boundary.Size)
	}
	return !b.failed
}

// isInDoubt reports whether the log is behind, and ends where a recovery may have dropped entries.
func (b *branchCheck) isInDoubt() bool {
	return b.executor.tree.Size < b.committer.getTargetSize() && b.adminRecovery.store.MayHaveDropped(b.executor.getView().Seal().Epoch, b.executor.tree)
}

func (b *branchCheck) fetchPrefix() {
	b.served, b.received = b.served[:0], b.received[:0]
	if b.isInDoubt() {
		b.peers.broadcast(&FetchPrefix{b.executor.tree.Size})
	}
}

func (b *branchCheck) servePrefix(to *peer, request *FetchPrefix) {
	head := b.committer.head
	if request.Size >= getHeadSize(head) || slices.Contains(b.served, to.ID) {
		return
	}
	b.served = append(b.served, to.ID)
	tree, treeErr := b.ledger.Log.TreeAt(request.Size)
	proof, proofErr := b.ledger.Log.ProveConsistency(request.Size, head.Size)
	if treeErr == nil && proofErr == nil {
		b.peers.send(to.ID, &Prefix{schema.Tree{Size: tree.N, Root: tree.Hash}, *head, proof})
	}
}

func (b *branchCheck) receivePrefix(from *peer, reply *Prefix) error {
	if own := b.executor.tree; !b.isInDoubt() || reply.Tree.Size != own.Size || reply.Tree == own || slices.Contains(b.received, from.ID) {
		return nil
	}
	b.received = append(b.received, from.ID)
	if err := b.chain.VerifyHead(&reply.Head); err != nil {
		return ignoreUnknownEpoch(err)
	}
	if err := verify.CheckConsistency(reply.Tree, reply.Head.Tree, reply.Proof); err != nil {
		return err
	}
	b.stopOnDroppedBranch(reply.Head.Size)
	return nil
}
