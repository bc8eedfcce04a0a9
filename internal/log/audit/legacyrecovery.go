package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Before state version 4 a recovery was not in the epoch chain. Only a record beside it tells its loss from a fork, and
// only a correct member's answer shows that no such record exists.

func (a *Auditor) findRecordAdmins(record *schema.RecoveryRecord) *schema.Admins {
	return a.findAdmins(record.Tree.Size)
}

// checkLegacyRecoveries reports a Loss if an admin recovery explains why a witness is not a prefix of tree. It
// returns the witnesses that remain to be compared.
func (a *Auditor) checkLegacyRecoveries(ctx context.Context, tree *logclient.Tree, witnesses []witness, summary *Summary) (remaining []witness, err error) {
	if !logclient.MayHaveLegacyRecoveries(tree.Chain) {
		return witnesses, nil
	}
	fetchRecords := sync.OnceValue(func() logclient.Recoveries { return a.Client.WaitForRecoveries(ctx, tree.Chain, a.SkipMembers) })
	var largest *Loss
	var unavailableErr error
	for _, witness := range witnesses {
		if evidence.ExcludesUnknownRecovery(tree.Head, witness.head) {
			remaining = append(remaining, witness)
			continue
		}
		isContradicted, err := isOnOtherBranch(ctx, tree, witness.head)
		if err != nil {
			return nil, err
		}
		var loss *evidence.Loss
		if isContradicted {
			loss, err = a.findLegacyLoss(ctx, tree, witness.head, fetchRecords().Records, summary)
		}
		isApproved := false
		if isContradicted && witness.isBoundary && loss == nil && err == nil {
			isApproved, err = a.isSkipApprovedLater(ctx, tree, witness.head, fetchRecords().Records, summary)
		}
		servesDroppedHead := true
		if witness.servedHead != nil && witness.servedHead.Size <= tree.Head.Size && loss != nil && loss.AreAdminsVerified && err == nil {
			servesDroppedHead, err = isOnOtherBranch(ctx, tree, witness.servedHead)
		}
		switch {
		case err != nil:
			return nil, err
		case !servesDroppedHead: // A restored member serves the links of its key directory until it has fetched the record.
			a.OnEvent(&Warning{witness.source, fmt.Sprintf("it serves the dropped link that ends epoch %d: %v", witness.head.Seal.Epoch, loss)})
		case isApproved:
			a.OnEvent(&Warning{witness.source, fmt.Sprintf("the log lacks the end of epoch %d: a later admin recovery has signed the padding that replaces it", witness.head.Seal.Epoch)})
		case loss == nil && isContradicted && !fetchRecords().IsComplete && !witness.isMinority:
			unavailableErr = fmt.Errorf("%w: the head of %s is not in the log, which is a fork unless a recovery from before state version 4 has dropped it; "+
				"that needs the answers of %d members, which --skip-members omits", ErrIncomplete, witness.source, tree.Chain.Latest().MaxFaulty()+1)
			unavailableErr = errors.Join(unavailableErr, fetchRecords().Err)
			if err := a.keepUnexplainedHead(ctx, tree, witness, summary); err != nil {
				return nil, err
			}
		case loss == nil && (!isContradicted || fetchRecords().IsComplete):
			remaining = append(remaining, witness)
		case witness.isBoundary && a.isSkipped(tree, witness.head, fetchRecords().Records):
			a.OnEvent(&Warning{witness.source, fmt.Sprintf("the log lacks the end of epoch %d: %v", witness.head.Seal.Epoch, loss)})
		case witness.isMinority:
			a.OnEvent(&Warning{witness.source, "its head is not cosigned by a quorum, and an admin recovery may have dropped it"})
		case witness.isAuthentic(tree.Chain):
			if largest == nil || loss.DroppedSize > largest.DroppedSize {
				largest = &Loss{witness.source, *loss}
			}
		default: // anybody can have written it
			remaining = append(remaining, witness)
		}
	}
	if largest != nil {
		return nil, a.storeLoss(largest)
	}
	return remaining, unavailableErr
}

// keepUnexplainedHead has later passes compare the head of witness, which contradicts tree, even if its source is gone.
// A boundary is left out, since a recovery can skip it without a loss, and its chain supplies it again.
func (a *Auditor) keepUnexplainedHead(ctx context.Context, tree *logclient.Tree, witness witness, summary *Summary) error {
	if witness.isBoundary || witness.servedHead != nil || !witness.isAuthentic(tree.Chain) {
		return nil
	}
	a.unconfirmed, a.isDirty = appendUnconfirmed(a.unconfirmed, witness.head), true
	if a.head != nil {
		a.unconfirmed = appendUnconfirmed(a.unconfirmed, tree.Head) // the next pass may get only the branch of witness
		return nil
	}
	// The state can be saved only with a head of its own.
	if err := a.replayAdmins(ctx, tree, summary); !isIncomplete(err) {
		return err
	}
	return nil
}

// findLegacyLoss first replays tree if that tells the Auditor who the admins were.
func (a *Auditor) findLegacyLoss(ctx context.Context, tree *logclient.Tree, head *schema.Head, records []schema.RecoveryRecord, summary *Summary) (*evidence.Loss, error) {
	loss := evidence.FindLegacyLoss(tree.Chain, tree.Head, head, records, a.findRecordAdmins)
	if loss == nil || loss.AreAdminsVerified {
		return loss, ctx.Err()
	}
	if err := a.replayAdmins(ctx, tree, summary); err != nil && !isIncomplete(err) {
		return nil, err
	}
	return evidence.FindLegacyLoss(tree.Chain, tree.Head, head, records, a.findRecordAdmins), nil
}

// isSkipApprovedLater reports whether the admins have signed a prefix of tree that has padding instead of boundary. The record
// of the skip itself is missing after a restore from a mirror that precedes its completion, or once later records have displaced it.
func (a *Auditor) isSkipApprovedLater(ctx context.Context, tree *logclient.Tree, boundary *schema.Head, records []schema.RecoveryRecord, summary *Summary) (bool, error) {
	for _, record := range records {
		if record.Tree.Size < boundary.Size || record.Tree.Size > tree.Head.Size {
			continue
		}
		root, err := tree.GetRoot(ctx, record.Tree.Size)
		if err == nil && a.getSize() < record.Tree.Size {
			err = a.replayAdmins(ctx, tree, summary)
		}
		if lacksAdmins := root == record.Tree.Root && a.getSize() < record.Tree.Size; err != nil && (lacksAdmins || !isIncomplete(err)) {
			return false, err
		}
		admins := cmp.Or(a.findAdmins(record.Tree.Size), &record.Admins) // only the endorsements name the admins of a pruned tree
		if root == record.Tree.Root && verify.CheckApprovals(admins, record.ApprovalMessage(tree.Chain.GenesisHash()), record.Approvals) == nil {
			return endsInPadding(ctx, tree, boundary)
		}
	}
	return false, nil
}

// endsInPadding reports whether one of the last two entries of tree within the size of boundary is padding. The other
// may be a seal. It compares hashes, since the entries may be pruned.
func endsInPadding(ctx context.Context, tree *logclient.Tree, boundary *schema.Head) (bool, error) {
	hashes, err := tree.ReadEntryHashes(ctx, max(boundary.Size-2, 0), boundary.Size)
	if err != nil {
		return false, err
	}
	containsEntry := func(entry schema.Entry) bool {
		return slices.Contains(hashes, tlog.RecordHash(schema.MarshalEntry(entry)))
	}
	return containsEntry(&schema.PaddingEntry{}) || slices.ContainsFunc(tree.Chain.LinksFrom(boundary.Seal.Epoch), func(link schema.EpochLink) bool {
		return containsEntry(schema.NewLostEpochsEntry(tree.Chain.LinksFrom(0), link.Next.Epoch))
	}), nil
}

// keepPassedBoundaries follows an error of checkLegacyRecoveries, whose replay may have passed boundaries that tree lacks.
// It has the next pass compare them again.
func (a *Auditor) keepPassedBoundaries(ctx context.Context, tree *logclient.Tree, witnesses []witness) {
	for _, witness := range slices.Backward(witnesses) {
		if witness.isBoundary && witness.head.Size <= a.getSize() && tree.CheckPrefix(ctx, witness.head.Tree) != nil {
			a.unconfirmed, a.isDirty = appendUnconfirmed(a.unconfirmed, witness.head), true
		}
	}
}

// isSkipped reports whether a recovery has skipped the epoch that boundary ends. The chain keeps that link for good, so
// it must not fail every audit of the recovered log.
func (a *Auditor) isSkipped(tree *logclient.Tree, boundary *schema.Head, records []schema.RecoveryRecord) bool {
	records = slices.DeleteFunc(slices.Clone(records), func(record schema.RecoveryRecord) bool { return !record.SkipsHead(boundary.Seal.Epoch, boundary.Size) })
	return evidence.FindLegacyLoss(tree.Chain, tree.Head, boundary, records, a.findRecordAdmins) != nil
}

// checkLostEpochs requires that a batch which skips epochs describes a link of chain. The log cannot hold the boundary
// that one of its earlier entries names, so checkLegacyRecoveries has required the admins' signatures for it or for a tree that contains it.
func (a *Auditor) checkLostEpochs(chain *verify.Chain, batch *state.SealedBatch) error {
	entry, isLostEpochs := batch.Entries()[0].(*schema.LostEpochsEntry)
	if !isLostEpochs {
		return nil
	}
	if expected := schema.NewLostEpochsEntry(chain.LinksFrom(0), entry.Next.Epoch); expected != nil && bytes.Equal(batch.Encoded()[0], schema.MarshalEntry(expected)) {
		return nil
	}
	return fmt.Errorf("%w: entry %d skips to epoch %d by a link that is not in the epoch chain", ErrMisbehaviour, a.getSize(), entry.Next.Epoch)
}

// isOnOtherBranch reports whether head contradicts tree, or continues an epoch that has ended in it.
func isOnOtherBranch(ctx context.Context, tree *logclient.Tree, head *schema.Head) (bool, error) {
	if head.Size > tree.Head.Size {
		return head.Seal.Epoch < tree.Chain.Truncate(tree.Head.Size).Epoch(), nil
	}
	conflict, err := findConflict(ctx, tree, tree.Head, head)
	return conflict != nil, err
}
