package commit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ErrContradictedLog is part of the failure of a replica whose log contradicts a committed head.
var ErrContradictedLog = errors.New("move the data directory aside to rejoin as a learner")

// maxEarlyCosigns bounds one peer's cosignatures of trees that this replica has not executed yet.
const maxEarlyCosigns = pbft.SlotCapacity

// Config holds the inputs of a Committer.
type Config struct {
	env.Env
	Keys  *keystore.Store
	Peers interface {
		Broadcast(message peermsg.Message)
		GetSelf() schema.MemberID
		List() []*peers.Peer
		ReportFault(id schema.MemberID, err error)
	}
	Executor interface{ GetSize() int64 }
	// MayVote reports whether the replica may sign votes and cosignatures.
	MayVote func() bool
	// GetSignableSize bounds the batches that it may cosign. CosignPending must follow its growth.
	GetSignableSize func() int64
	// GetCatchUpGoal returns a verified head at or below the target, or nil.
	GetCatchUpGoal func() *schema.Head
	// OnTarget takes each larger committed head, whether or not it is executed here.
	OnTarget func(*schema.Head)
	// OnCommit takes each executed, committed head, with the state of each batch since the previous one.
	OnCommit func(*schema.Head, []*state.View)
}

// The Committer cosigns executed batches, and turns a quorum of cosignatures into a committed head.
type Committer struct {
	Config
	// head is the largest committed head that this replica has executed, and view its state.
	// Before the first, head is nil and view is that of the genesis.
	head *schema.Head
	view *state.View
	// target is the largest committed head known. It is ahead of head during catch-up.
	target *schema.Head
	// pending holds the executed batches above head, in order.
	pending []*pendingHead
	// recent holds the last committed heads, for the cosignatures of slow peers.
	recent []*schema.Head
	early  map[schema.MemberID][]peermsg.Cosign
	// newestCosigned holds each peer's latest cosignature, unverified, as evidence of a rollback.
	newestCosigned map[schema.MemberID]*schema.Head
	// stalledSize is the executed size at the previous poll.
	stalledSize int64
	verifier    edsig.StrictVerifier
	onCosign    func(schema.MemberID, int64)
}

// A pendingHead collects cosignatures. Those in Head are verified.
type pendingHead struct {
	schema.Head
	view       *state.View
	own        *peermsg.Cosign
	unverified []schema.Cosignature
	// heardFrom lists the members whose cosignature has arrived, valid or not.
	heardFrom []schema.MemberID
}

// Init restores the stored batches and cosignatures. Nothing is committed until Start.
func (c *Committer) Init(config Config, stored *ledger.Stored) {
	c.Config = config
	c.view = stored.GenesisView
	c.early, c.newestCosigned = map[schema.MemberID][]peermsg.Cosign{}, map[schema.MemberID]*schema.Head{}
	c.target = stored.Head
	for _, head := range stored.Cosigned {
		for _, cosignature := range head.Cosignatures {
			c.rememberCosignature(&head, cosignature)
		}
	}
	c.appendPending(stored.Batches)
}

// GetHead returns the largest committed head that is executed here, or nil.
func (c *Committer) GetHead() *schema.Head { return c.head }

// GetView returns the state at the committed head.
func (c *Committer) GetView() *state.View { return c.view }

// GetTarget returns the largest committed head known, or nil.
func (c *Committer) GetTarget() *schema.Head { return c.target }

// Start commits the stored heads. The boundary may be newer than the head that was saved last.
func (c *Committer) Start() {
	c.commitIfExecuted(c.target)
	c.LearnHead(c.GetChain().GetLastBoundary())
}

// GetSize returns the size of the committed head, or 0.
func (c *Committer) GetSize() int64 { return ledger.GetHeadSize(c.head) }

// GetTargetSize returns the size of the target, or 0.
func (c *Committer) GetTargetSize() int64 { return ledger.GetHeadSize(c.target) }

// GetEarlySize returns the size that member has last cosigned if this replica has yet to execute that, and otherwise 0.
func (c *Committer) GetEarlySize(member schema.MemberID) int64 {
	if early := c.early[member]; len(early) > 0 {
		return early[len(early)-1].Size
	}
	return 0
}

// GetExecutionLag returns by how many entries some correct peer has executed more than this replica, or 0.
func (c *Committer) GetExecutionLag() int64 {
	sizes := make([]int64, 0, schema.MaxMembers)
	for _, member := range c.GetChain().Latest().Members {
		if size := c.GetEarlySize(member.ID); size > 0 {
			sizes = append(sizes, size)
		}
	}
	maxFaulty := c.GetChain().Latest().MaxFaulty()
	if len(sizes) <= maxFaulty {
		return 0
	}
	slices.Sort(sizes)
	return max(sizes[len(sizes)-1-maxFaulty]-c.Executor.GetSize(), 0)
}

func (c *Committer) appendPending(batches []*ledger.Batch) {
	for _, batch := range batches {
		head := schema.Head{Tree: batch.Tree, Seal: batch.View.Seal(), SealProof: batch.SealProof}
		c.pending = append(c.pending, &pendingHead{Head: head, view: batch.View})
	}
	c.pending = slices.Delete(c.pending, 0, max(0, len(c.pending)-ledger.MaxRecentBatches))
}

// AddBatches takes batches that have become durable.
func (c *Committer) AddBatches(batches []*ledger.Batch) {
	c.appendPending(batches)
	c.commitIfExecuted(c.GetCatchUpGoal())
	c.commitIfExecuted(c.target)
	c.CosignPending()
	for _, member := range c.Peers.List() {
		early := c.early[member.ID]
		delete(c.early, member.ID)
		for i := range early {
			c.countCosign(member, &early[i])
		}
	}
}

// CosignPending cosigns the executed batches that still need it, which are all durable.
func (c *Committer) CosignPending() {
	for _, pending := range slices.Clone(c.pending) {
		if pending.own != nil || pending.Size <= c.GetTargetSize() || pending.Seal.Slot == 0 ||
			!c.MayVote() || pending.Size > c.GetSignableSize() || pending.Seal.Epoch != c.GetChain().Epoch() {
			continue
		}
		pending.own = &peermsg.Cosign{Size: pending.Size, Signature: schema.Sign(c.Keys.Signing, c.buildMessage(pending))}
		pending.Cosignatures = append(pending.Cosignatures, schema.Cosignature{Member: c.Peers.GetSelf(), Signature: pending.own.Signature})
		c.Peers.Broadcast(pending.own)
		c.checkQuorum(pending)
	}
}

func (c *Committer) buildMessage(pending *pendingHead) []byte {
	return pending.CosignatureMessage(c.GetChain().Origin(), pending.Seal.CosignatureTime())
}

// RepeatCosignature repeats the latest cosignature if execution has stalled. One suffices: the pipeline is
// bounded, so all members stall at the same slot.
func (c *Committer) RepeatCosignature() {
	if len(c.pending) > 0 && c.stalledSize == c.Executor.GetSize() {
		if own := c.pending[len(c.pending)-1].own; own != nil {
			c.Peers.Broadcast(own)
		}
	}
	c.stalledSize = c.Executor.GetSize()
}

// SetCosignObserver makes observer take the size of each cosignature of a peer as it arrives, unverified.
func (c *Committer) SetCosignObserver(observer func(schema.MemberID, int64)) { c.onCosign = observer }

// ReceiveCosign counts an untrusted cosignature, or keeps it until its batch is executed.
func (c *Committer) ReceiveCosign(from *peers.Peer, cosign *peermsg.Cosign) {
	if c.onCosign != nil {
		c.onCosign(from.ID, cosign.Size)
	}
	c.countCosign(from, cosign)
}

func (c *Committer) countCosign(from *peers.Peer, cosign *peermsg.Cosign) {
	if cosign.Size > c.Executor.GetSize() {
		early := append(c.early[from.ID], *cosign)
		c.early[from.ID] = early[max(0, len(early)-maxEarlyCosigns):]
		return
	}
	cosignature := schema.Cosignature{Member: from.ID, Signature: cosign.Signature}
	if index := slices.IndexFunc(c.recent, func(h *schema.Head) bool { return h.Size == cosign.Size }); index >= 0 {
		c.rememberCosignature(c.recent[index], cosignature)
	}
	if pending := c.findPending(cosign.Size); pending != nil && !slices.Contains(pending.heardFrom, from.ID) {
		c.rememberCosignature(&pending.Head, cosignature)
		pending.heardFrom, pending.unverified = append(pending.heardFrom, from.ID), append(pending.unverified, cosignature)
		c.checkQuorum(pending)
	}
}

func (c *Committer) rememberCosignature(head *schema.Head, cosignature schema.Cosignature) {
	if head.Size >= ledger.GetHeadSize(c.newestCosigned[cosignature.Member]) {
		c.newestCosigned[cosignature.Member] = &schema.Head{Tree: head.Tree, Seal: head.Seal, Cosignatures: []schema.Cosignature{cosignature}}
	}
}

// ListNewestCosigned returns the result of GetNewestCosigned for each peer that has one.
func (c *Committer) ListNewestCosigned() (heads []schema.Head) {
	for _, member := range c.Peers.List() {
		if head := c.newestCosigned[member.ID]; head != nil {
			heads = append(heads, *head)
		}
	}
	return heads
}

func (c *Committer) findPending(size int64) *pendingHead {
	index, found := slices.BinarySearchFunc(c.pending, size, func(p *pendingHead, size int64) int { return cmp.Compare(p.Size, size) })
	if !found {
		return nil
	}
	return c.pending[index]
}

// ListPendingTrees returns the trees of the batches that are executed and not committed, in order.
func (c *Committer) ListPendingTrees() []schema.Tree {
	trees := make([]schema.Tree, len(c.pending))
	for index, pending := range c.pending {
		trees[index] = pending.Tree
	}
	return trees
}

// IsPending reports whether tree ends a batch that is executed and not committed.
func (c *Committer) IsPending(tree schema.Tree) bool {
	pending := c.findPending(tree.Size)
	return pending != nil && pending.Tree == tree
}

// FindView returns the state at tree if that is the committed head or a pending batch, and otherwise nil.
func (c *Committer) FindView(tree schema.Tree) *state.View {
	if c.head != nil && c.head.Tree == tree {
		return c.view
	}
	if c.IsPending(tree) {
		return c.findPending(tree.Size).view
	}
	return nil
}

// GetNewestCosigned returns the head with the latest cosignature of member, unverified, or nil.
func (c *Committer) GetNewestCosigned(member schema.MemberID) *schema.Head {
	return c.newestCosigned[member]
}

// CheckExtension fails if the log contradicts boundary, the first that extended adds to the chain. It discards a target
// that extended refutes: any peer can send a head that a recovery before state version 4 has dropped.
func (c *Committer) CheckExtension(extended *verify.Chain, boundary *schema.Head) (isTargetDropped bool, err error) {
	tree, err := c.Ledger.Log.TreeAt(boundary.Size)
	if err == nil && tree.Hash != boundary.Root || c.head != nil && extended.VerifyHead(c.head) != nil {
		return false, fmt.Errorf("the log of %d entries is on a branch that an admin recovery has dropped: it contradicts the committed head of size %d; "+
			"%w, and keep it, since it holds the dropped entries", c.Executor.GetSize(), boundary.Size, ErrContradictedLog)
	}
	if c.target == nil || extended.VerifyHead(c.target) == nil {
		return false, nil
	}
	c.target = c.head
	return true, nil
}

// checkQuorum verifies cosignatures only once they could make a quorum, and no more than it needs.
func (c *Committer) checkQuorum(pending *pendingHead) {
	membership, err := c.GetChain().Membership(pending.Seal.Epoch)
	if err != nil {
		return
	}
	for len(pending.Cosignatures) < membership.Quorum() {
		if len(pending.Cosignatures)+len(pending.unverified) < membership.Quorum() {
			return
		}
		next := pending.unverified[0]
		pending.unverified = pending.unverified[1:]
		member := membership.ByID(next.Member)
		workcount.Add(workcount.SignatureCheck, 1)
		if member != nil && c.verifier.Verify(member.SigningKey, c.buildMessage(pending), next.Signature) {
			pending.Cosignatures = append(pending.Cosignatures, next)
		} else {
			c.Peers.ReportFault(next.Member, fmt.Errorf("cosignature of size %d is invalid in epoch %d", pending.Size, pending.Seal.Epoch))
		}
	}
	head := pending.Head
	slices.SortFunc(head.Cosignatures, func(a, b schema.Cosignature) int { return cmp.Compare(a.Member, b.Member) })
	c.LearnHead(&head)
}

// LearnHead takes a verified head, or nil.
func (c *Committer) LearnHead(head *schema.Head) {
	if head == nil {
		return
	}
	if head.Size <= c.GetTargetSize() {
		if c.IsPending(head.Tree) { // the entries of the target may never arrive
			c.commitIfExecuted(head)
		}
		return
	}
	c.target = head
	c.commitIfExecuted(head)
	c.OnTarget(head)
}

func (c *Committer) commitIfExecuted(head *schema.Head) {
	if ledger.GetHeadSize(head) <= c.GetSize() || head.Size > c.Executor.GetSize() {
		return
	}
	if tree, err := c.Ledger.Log.TreeAt(head.Size); err == nil && tree.Hash != head.Root {
		c.StopOnError(fmt.Errorf("the log contradicts the committed head of size %d; %w", head.Size, ErrContradictedLog))
		return
	}
	pending := c.findPending(head.Size)
	if pending == nil || pending.Root != head.Root {
		return // its state is no longer held, so a later head must commit
	}
	c.head, c.view = head, pending.view
	c.recent = append(c.recent[max(0, len(c.recent)-pbft.SlotCapacity):], head)
	views := make([]*state.View, slices.Index(c.pending, pending)+1)
	for index := range views {
		views[index] = c.pending[index].view
	}
	c.pending = slices.Delete(c.pending, 0, len(views))
	c.OnCommit(head, views)
}
