package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// lossName is the file of a reported Loss. It is no evidence, since it accuses nobody.
const lossName = "loss.json"

// A Loss is a head of Source that is not in the log because of an admin recovery.
type Loss struct {
	Source string `json:"source"`
	evidence.Loss
}

// Name implements Event.
func (*Loss) Name() string { return "loss" }

func (l *Loss) String() string {
	return fmt.Sprintf("%v; found by comparing with %s", &l.Loss, l.Source)
}

// An adminTerm is the admins in force from a log size on.
type adminTerm struct {
	startSize int64
	admins    *schema.Admins
}

// recordAdmins extends adminTerms to the Auditor's view.
func (a *Auditor) recordAdmins() {
	admins := a.view.Admins()
	isEqual := func(other *schema.Admins) bool {
		return other.Threshold == admins.Threshold && slices.Equal(other.Keys, admins.Keys)
	}
	switch {
	case len(a.adminTerms) == 0 && isEqual(&a.chain.Genesis().Admins):
		// No key of theirs has been retired, so they have been admins throughout.
		a.adminTerms = []adminTerm{{0, admins}}
	case len(a.adminTerms) == 0 || !isEqual(a.adminTerms[len(a.adminTerms)-1].admins):
		a.adminTerms = append(a.adminTerms, adminTerm{a.getSize(), admins})
	}
}

// findAdmins returns the admins that the Auditor has seen in force at the tree of record, or nil. Members
// that fork the log can endorse any others.
func (a *Auditor) findAdmins(record *schema.RecoveryRecord) *schema.Admins {
	for _, term := range slices.Backward(a.adminTerms) {
		if term.startSize <= record.Tree.Size && record.Tree.Size <= a.getSize() {
			return term.admins
		}
	}
	return nil
}

// checkRecoveries reports a Loss if an admin recovery explains why a witness is not a prefix of tree. It
// returns the witnesses that remain to be compared.
func (a *Auditor) checkRecoveries(ctx context.Context, tree *logclient.Tree, witnesses []witness, summary *Summary) (remaining []witness, err error) {
	fetchRecords := sync.OnceValue(func() logclient.Recoveries { return a.Client.WaitForRecoveries(ctx, tree.Chain, a.SkipMembers) })
	var largest *Loss
	var unavailableErr error
	for _, witness := range witnesses {
		isContradicted, err := isOnOtherBranch(ctx, tree, witness.head)
		if err != nil {
			return nil, err
		}
		var loss *evidence.Loss
		if isContradicted {
			loss, err = a.findLoss(ctx, tree, witness.head, fetchRecords().Records, summary)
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
		case loss == nil && isContradicted && fetchRecords().Err != nil:
			unavailableErr = fmt.Errorf("the head of %s is not in the log, which is a fork unless an admin recovery has dropped it: %w", witness.source, fetchRecords().Err)
			if err := a.keepUnexplainedHead(ctx, tree, witness, summary); err != nil {
				return nil, err
			}
		case loss == nil:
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
	if witness.isBoundary || witness.servedHead != nil || witness.isMinority || !witness.isAuthentic(tree.Chain) {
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

// findLoss first replays tree if that tells the Auditor who the admins were.
func (a *Auditor) findLoss(ctx context.Context, tree *logclient.Tree, head *schema.Head, records []schema.RecoveryRecord, summary *Summary) (*evidence.Loss, error) {
	loss := evidence.FindLoss(tree.Chain, tree.Head, head, records, a.findAdmins)
	if loss == nil || loss.AreAdminsVerified {
		return loss, ctx.Err()
	}
	if err := a.replayAdmins(ctx, tree, summary); err != nil && !isIncomplete(err) {
		return nil, err
	}
	return evidence.FindLoss(tree.Chain, tree.Head, head, records, a.findAdmins), nil
}

// replayAdmins extends adminTerms over what the sources serve of tree, unless that contradicts the Auditor's head.
func (a *Auditor) replayAdmins(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	if a.head != nil && a.head.Size > tree.Head.Size {
		return fmt.Errorf("%w: the previous audit has a head of size %d, but the sources serve only %d entries", ErrIncomplete, a.head.Size, tree.Head.Size)
	}
	if a.head != nil && tree.CheckPrefix(ctx, a.head.Tree) != nil {
		return ctx.Err()
	}
	err := a.replayRetained(ctx, tree, summary)
	if err != nil && !isIncomplete(err) {
		return err
	}
	return cmp.Or(ctx.Err(), err)
}

func isIncomplete(err error) bool {
	return errors.Is(err, ErrIncomplete) || errors.Is(err, logclient.ErrUnavailable)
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
		admins := cmp.Or(a.findAdmins(&record), &record.Admins) // only the endorsements name the admins of a pruned tree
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

// keepPassedBoundaries follows an error of checkRecoveries, whose replay may have passed boundaries that tree lacks.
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
	return evidence.FindLoss(tree.Chain, tree.Head, boundary, records, a.findAdmins) != nil
}

// checkLostEpochs requires that a batch which skips epochs describes a link of chain. The log cannot hold the boundary
// that one of its earlier entries names, so checkRecoveries has required the admins' signatures for it or for a tree that contains it.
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

// storeLoss reports loss, and keeps it for every later pass, which may lack the dropped head.
func (a *Auditor) storeLoss(loss *Loss) error {
	encoded, err := json.Marshal(loss)
	if err == nil {
		err = disk.WriteFile(a.directory, lossName, encoded, 0o644)
	}
	return errors.Join(a.reportLoss(loss), err)
}

func (a *Auditor) checkStoredLoss() error {
	encoded, err := a.directory.ReadFile(lossName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	loss := new(Loss)
	if err == nil {
		err = json.Unmarshal(encoded, loss)
	}
	if err != nil {
		return fmt.Errorf("stored loss %s: %w", lossName, err)
	}
	return a.reportLoss(loss)
}

func (a *Auditor) reportLoss(loss *Loss) error {
	a.OnEvent(loss)
	return fmt.Errorf("%w: it lacks committed entries; audit the recovered log in a new --dir, without the dropped heads", ErrMisbehaviour)
}
