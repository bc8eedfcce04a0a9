package ordering

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// An admin recovery keeps the batches that its participants have executed. Each announces its own, and a backup prepares
// none that a correct holder may contradict. If the holders disagree, the admins must abandon some of them.

// A BatchHolder is a peer that announces an executed batch in some slot.
type BatchHolder struct {
	ID        schema.MemberID
	Announced *peermsg.Announce
}

func containsHolder(holders []BatchHolder, id schema.MemberID) bool {
	return slices.ContainsFunc(holders, func(holder BatchHolder) bool { return holder.ID == id })
}

func (c *Consensus) listBatchHolders(slot uint64) []BatchHolder {
	if c.ListBatchHolders == nil {
		return nil
	}
	return c.ListBatchHolders(slot)
}

// DescribeUncommittedBatches sets the Proposers of announce, and its PayloadDigests if areKept is set.
func (c *Consensus) DescribeUncommittedBatches(announce *peermsg.Announce, areKept bool) {
	digests := map[schema.Tree]schema.Hash{}
	for slot := announce.ExecutedSlot; slot > 0; slot-- {
		start, head := c.Committer.FindPendingSlot(slot)
		if head == nil {
			break
		}
		announce.Proposers = append(announce.Proposers, head.Seal.Proposer)
		if !areKept {
			continue
		}
		if digest, isCached := c.reproposalDigests[head.Tree]; isCached {
			digests[head.Tree] = digest
		} else if payload, err := readBatchPayload(c.Ledger.Log, start, head); err == nil {
			digests[head.Tree] = pbft.HashPayload(payload)
		}
		announce.PayloadDigests = append(announce.PayloadDigests, digests[head.Tree]) // zero while the batch is unreadable
	}
	c.reproposalDigests = digests
}

// checkHoldersAgree requires the agreement of all holders, or of more than f and so of a correct one.
func (c *Consensus) checkHoldersAgree(slot uint64, holders []BatchHolder, agrees func(holder BatchHolder, index uint64) bool) error {
	agreeingCount := 0
	for _, holder := range holders {
		if agrees(holder, holder.Announced.ExecutedSlot-slot) {
			agreeingCount++
		}
	}
	if agreeingCount == len(holders) || agreeingCount > c.GetChain().Latest().MaxFaulty() {
		return nil
	}
	return fmt.Errorf("%d members have executed slot %d, and only %d of them announce this batch", len(holders), slot, agreeingCount)
}

// checkKeptBatch refuses a fresh proposal that may replace a batch which only other members' logs hold.
// It ends the view of a leader that is no holder.
func (c *Consensus) checkKeptBatch(leader schema.MemberID, proposal pbft.Batch) error {
	holders := c.listBatchHolders(proposal.Slot)
	if len(holders) > 0 && !containsHolder(holders, leader) {
		c.Proposer.ReportLeaderFault(leader, "it lacks a batch that the admin recovery keeps")
		return fmt.Errorf("another member has executed slot %d, and the leader has not", proposal.Slot)
	}
	return c.checkHoldersAgree(proposal.Slot, holders, func(holder BatchHolder, index uint64) bool {
		digests := holder.Announced.PayloadDigests
		return holder.ID == leader || index < uint64(len(digests)) && digests[index] == proposal.Digest
	})
}

// validateCarriedBatch refuses a batch of a new view that would replace an executed one whose certificate is lost.
// That is the null batch or one of an earlier view, so its proposer differs. Its digest cannot be compared, since
// a log omits the refused requests.
func (c *Consensus) validateCarriedBatch(carried pbft.Batch) error {
	var proposer schema.MemberID
	if batch, err := state.ParseBatch(carried.Payload); err == nil && c.GetChain().Latest().ByID(batch.Proposer) != nil {
		proposer = batch.Proposer
	}
	if _, head := c.Committer.FindPendingSlot(carried.Slot); head != nil && head.Seal.Proposer != proposer {
		return fmt.Errorf("batch has proposer %d, and this member has executed one of %d in slot %d", proposer, head.Seal.Proposer, carried.Slot)
	}
	if carried.Slot <= c.Executor.GetSlot() {
		return nil
	}
	return c.checkHoldersAgree(carried.Slot, c.listBatchHolders(carried.Slot), func(holder BatchHolder, index uint64) bool {
		proposers := holder.Announced.Proposers
		return index >= uint64(len(proposers)) || proposers[index] == proposer // a committed batch is fetched
	})
}
