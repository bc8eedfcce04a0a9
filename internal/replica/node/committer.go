package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxEarlyCosigns bounds one peer's cosignatures of trees that this replica has not executed yet.
const maxEarlyCosigns = pbft.SlotCapacity

// The committer cosigns executed batches, and turns a quorum of cosignatures into a committed head.
type committer struct {
	*Node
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
	early  map[schema.MemberID][]Cosign
	// newestCosigned holds each peer's latest cosignature, unverified, as evidence of a rollback.
	newestCosigned map[schema.MemberID]*schema.Head
	// stalledSize is the executed size at the previous poll.
	stalledSize int64
}

// A pendingHead collects cosignatures. Those in Head are verified.
type pendingHead struct {
	schema.Head
	view       *state.View
	own        *Cosign
	unverified []schema.Cosignature
	// heardFrom lists the members whose cosignature has arrived, valid or not.
	heardFrom []schema.MemberID
}

func (c *committer) restore(stored *ledger.Stored) {
	c.view = stored.GenesisView
	c.early, c.newestCosigned = map[schema.MemberID][]Cosign{}, map[schema.MemberID]*schema.Head{}
	c.target = stored.Head
	for _, head := range stored.Cosigned {
		for _, cosignature := range head.Cosignatures {
			c.rememberCosignature(&head, cosignature)
		}
	}
	c.appendPending(stored.Batches)
}

// start commits the stored heads. The boundary may be newer than the head that was saved last.
func (c *committer) start() {
	c.commitIfExecuted(c.target)
	c.learnHead(c.getLastBoundary())
}

func (c *committer) getSize() int64 { return getHeadSize(c.head) }

func (c *committer) getTargetSize() int64 { return getHeadSize(c.target) }

func getHeadSize(head *schema.Head) int64 {
	if head == nil {
		return 0
	}
	return head.Size
}

func (c *committer) appendPending(batches []*ledger.Batch) {
	for _, batch := range batches {
		head := schema.Head{Tree: batch.Tree, Seal: batch.View.Seal(), SealProof: batch.SealProof}
		c.pending = append(c.pending, &pendingHead{Head: head, view: batch.View})
		c.revocations.history.addList(batch.View)
	}
	c.pending = slices.Delete(c.pending, 0, max(0, len(c.pending)-ledger.MaxRecentBatches))
}

// addBatches takes batches that have become durable.
func (c *committer) addBatches(batches []*ledger.Batch) {
	c.appendPending(batches)
	c.commitIfExecuted(c.catchUp.goal)
	c.commitIfExecuted(c.target)
	c.cosignPending()
	for _, member := range c.peers.list {
		early := c.early[member.ID]
		delete(c.early, member.ID)
		for i := range early {
			c.receiveCosign(member, &early[i])
		}
	}
}

// cosignPending cosigns the executed batches that still need it, which are all durable.
func (c *committer) cosignPending() {
	for _, pending := range slices.Clone(c.pending) {
		if pending.own != nil || pending.Size <= c.getTargetSize() || pending.Seal.Slot == 0 ||
			!c.mayVote() || pending.Seal.Epoch != c.chain.Epoch() {
			continue
		}
		message := pending.CosignatureMessage(c.chain.Origin(), pending.Seal.CosignatureTime())
		pending.own = &Cosign{Size: pending.Size, Signature: schema.Sign(c.keys.Signing, message)}
		pending.Cosignatures = append(pending.Cosignatures, schema.Cosignature{Member: c.peers.self, Signature: pending.own.Signature})
		c.peers.broadcast(pending.own)
		c.checkQuorum(pending)
	}
}

// poll repeats the latest cosignature if execution has stalled. One suffices: the pipeline is
// bounded, so all members stall at the same slot.
func (c *committer) poll() {
	if len(c.pending) > 0 && c.stalledSize == c.executor.tree.Size {
		if own := c.pending[len(c.pending)-1].own; own != nil {
			c.peers.broadcast(own)
		}
	}
	c.stalledSize = c.executor.tree.Size
}

func (c *committer) receiveCosign(from *peer, cosign *Cosign) {
	if cosign.Size > c.executor.tree.Size {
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

func (c *committer) rememberCosignature(head *schema.Head, cosignature schema.Cosignature) {
	if head.Size >= getHeadSize(c.newestCosigned[cosignature.Member]) {
		c.newestCosigned[cosignature.Member] = &schema.Head{Tree: head.Tree, Seal: head.Seal, Cosignatures: []schema.Cosignature{cosignature}}
	}
}

func (c *committer) listNewestCosigned() (heads []schema.Head) {
	for _, member := range c.peers.list {
		if head := c.newestCosigned[member.ID]; head != nil {
			heads = append(heads, *head)
		}
	}
	return heads
}

func (c *committer) findPending(size int64) *pendingHead {
	index, found := slices.BinarySearchFunc(c.pending, size, func(p *pendingHead, size int64) int { return cmp.Compare(p.Size, size) })
	if !found {
		return nil
	}
	return c.pending[index]
}

// checkQuorum verifies cosignatures only once they could make a quorum, and no more than it needs.
func (c *committer) checkQuorum(pending *pendingHead) {
	membership, err := c.chain.Membership(pending.Seal.Epoch)
	if err != nil {
		return
	}
	for len(pending.Cosignatures) < membership.Quorum() {
		if len(pending.Cosignatures)+len(pending.unverified) < membership.Quorum() {
			return
		}
		next := pending.unverified[0]
		pending.unverified = pending.unverified[1:]
		if err := c.chain.VerifyCosignature(pending.Tree, &pending.Seal, next); err != nil {
			c.peers.reportFault(c.peers.find(next.Member), err)
		} else {
			pending.Cosignatures = append(pending.Cosignatures, next)
		}
	}
	head := pending.Head
	slices.SortFunc(head.Cosignatures, func(a, b schema.Cosignature) int { return cmp.Compare(a.Member, b.Member) })
	c.learnHead(&head)
}

// learnHead takes a verified head, or nil.
func (c *committer) learnHead(head *schema.Head) {
	if getHeadSize(head) <= c.getTargetSize() {
		return
	}
	c.target = head
	c.commitIfExecuted(head)
	c.consensus.setCheckpoint(head)
	c.catchUp.advance()
}

func (c *committer) commitIfExecuted(head *schema.Head) {
	if getHeadSize(head) <= c.getSize() || head.Size > c.executor.tree.Size {
		return
	}
	if tree, err := c.ledger.Log.TreeAt(head.Size); err == nil && tree.Hash != head.Root {
		c.succeeded(fmt.Errorf("the log contradicts the committed head of size %d; move the data directory aside to rejoin as a learner", head.Size))
		return
	}
	pending := c.findPending(head.Size)
	if pending == nil || pending.Root != head.Root {
		return // its state is no longer held, so a later head must commit
	}
	c.head, c.view = head, pending.view
	c.recent = append(c.recent[max(0, len(c.recent)-pbft.SlotCapacity):], head)
	committedCount := slices.Index(c.pending, pending) + 1
	for _, committed := range c.pending[:committedCount] {
		c.syncServer.observeCommit(committed.view)
	}
	c.pending = slices.Delete(c.pending, 0, committedCount)
	c.executor.commitTimer.stop(head.Seal.Slot, c.scheduler.Now(), &c.counters.CommitDurations)
	c.publisher.observeCommit(head)
	if c.view.EndsEpoch() && !c.succeeded(c.extendChain([]schema.EpochLink{{Boundary: *head, Next: *c.view.Membership()}})) {
		return
	}
	c.proposer.observeCommit(&head.Seal)
	c.names.SetHead(head, c.view.Names())
	c.revocations.signCommitted()
	c.completion.observeCommit(head)
	c.selfMaintenance.requestRun()
}
