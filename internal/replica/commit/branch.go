package commit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ErrContradictedLog is part of the failure of a replica whose log contradicts a committed head.
var ErrContradictedLog = errors.New("move the data directory aside to rejoin as a learner")

// BranchConfig holds the inputs of a BranchCheck.
type BranchConfig struct {
	env.Env
	Peers interface {
		Broadcast(message peermsg.Message)
		Send(to schema.MemberID, message peermsg.Message)
	}
	Executor interface {
		GetSize() int64
		GetTree() schema.Tree
		GetView() *state.View
	}
	Committer *Committer
	// MayHaveDropped reports whether an admin recovery may have dropped entries of tree.
	MayHaveDropped func(epoch uint64, tree schema.Tree) bool
	// OnTargetDropped takes the boundary that contradicts the discarded target.
	OnTargetDropped func(boundary *schema.Head)
}

// The BranchCheck stops a replica that was absent from an admin recovery and holds entries which that
// recovery has dropped. Such a replica can never catch up.
type BranchCheck struct {
	BranchConfig
	// served and received hold the peers whose FetchPrefix and Prefix were handled since the last call of FetchPrefix.
	served, received []schema.MemberID
}

// Init must precede all other calls.
func (b *BranchCheck) Init(config BranchConfig) { b.BranchConfig = config }

// StopOnDroppedBranch stops a replica whose log contradicts the head of committedSize.
func (b *BranchCheck) StopOnDroppedBranch(committedSize int64) {
	b.StopOnError(fmt.Errorf("the log of %d entries is on a branch that an admin recovery has dropped: it contradicts the committed head of size %d; "+
		"%w, and keep it, since it holds the dropped entries", b.Executor.GetSize(), committedSize, ErrContradictedLog))
}

// CheckExtension reports whether the links that extended adds fit the log. It discards a target that they
// show to be dropped: any peer can send one to a replica that lacks those links.
func (b *BranchCheck) CheckExtension(extended *verify.Chain) bool {
	boundary, head, target := &extended.LinksFrom(b.GetChain().Epoch())[0].Boundary, b.Committer.GetHead(), b.Committer.GetTarget()
	tree, err := b.Ledger.Log.TreeAt(boundary.Size)
	if err == nil && tree.Hash != boundary.Root || head != nil && extended.VerifyHead(head) != nil {
		b.StopOnDroppedBranch(boundary.Size)
	} else if target != nil && extended.VerifyHead(target) != nil {
		b.Committer.DiscardTarget()
		b.OnTargetDropped(boundary)
	}
	return !b.IsStopped()
}

// isInDoubt reports whether the log is behind, and ends where a recovery may have dropped entries.
func (b *BranchCheck) isInDoubt() bool {
	return b.Executor.GetSize() < b.Committer.GetTargetSize() && b.MayHaveDropped(b.Executor.GetView().Seal().Epoch, b.Executor.GetTree())
}

// FetchPrefix asks the peers for their root at the local size, if the log may be on a dropped branch.
func (b *BranchCheck) FetchPrefix() {
	b.served, b.received = b.served[:0], b.received[:0]
	if b.isInDoubt() {
		b.Peers.Broadcast(&peermsg.FetchPrefix{Size: b.Executor.GetSize()})
	}
}

// ServePrefix answers each peer at most once between two calls of FetchPrefix.
func (b *BranchCheck) ServePrefix(to *peers.Peer, request *peermsg.FetchPrefix) {
	head := b.Committer.GetHead()
	if request.Size >= ledger.GetHeadSize(head) || slices.Contains(b.served, to.ID) {
		return
	}
	b.served = append(b.served, to.ID)
	tree, treeErr := b.Ledger.Log.TreeAt(request.Size)
	proof, proofErr := b.Ledger.Log.ProveConsistency(request.Size, head.Size)
	if treeErr == nil && proofErr == nil {
		b.Peers.Send(to.ID, &peermsg.Prefix{Tree: schema.Tree{Size: tree.N, Root: tree.Hash}, Head: *head, Proof: proof})
	}
}

// ReceivePrefix stops the replica if reply proves that its log is no prefix of a committed head.
func (b *BranchCheck) ReceivePrefix(from *peers.Peer, reply *peermsg.Prefix) error {
	if own := b.Executor.GetTree(); !b.isInDoubt() || reply.Tree.Size != own.Size || reply.Tree == own || slices.Contains(b.received, from.ID) {
		return nil
	}
	b.received = append(b.received, from.ID)
	if b.MayHaveDropped(reply.Head.Seal.Epoch, reply.Head.Tree) {
		return nil
	}
	if err := b.GetChain().VerifyHead(&reply.Head); err != nil {
		return peers.IgnoreUnknownEpoch(err)
	}
	if err := verify.CheckConsistency(reply.Tree, reply.Head.Tree, reply.Proof); err != nil {
		return err
	}
	b.StopOnDroppedBranch(reply.Head.Size)
	return nil
}
