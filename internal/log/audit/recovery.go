package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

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

// checkRecoveries reports a Loss if a recovery has dropped the committed head of a witness. It returns the witnesses
// that remain to be compared with tree.
func (a *Auditor) checkRecoveries(ctx context.Context, tree *logclient.Tree, witnesses []witness, summary *Summary) (remaining []witness, err error) {
	var largest *witness
	for _, witness := range witnesses {
		recovery, err := findDroppingRecovery(ctx, tree, witness.head)
		switch {
		case err != nil:
			return nil, err
		case recovery == nil:
			remaining = append(remaining, witness)
		case witness.servedHead != nil: // the head of that source decides
		case witness.isMember && recovery.Plan.IsIndexLost(witness.head.Size-1): // the link declares this loss, and checkRecoveryBatch checks its admins
			a.OnEvent(&Warning{witness.source, fmt.Sprintf("it serves a head of size %d that recovery %d has dropped; stop it, and move its data directory aside",
				witness.head.Size, recovery.Plan.Generation)})
		case witness.isMinority:
			a.OnEvent(&Warning{witness.source, "its head is not cosigned by a quorum, and an admin recovery may have dropped it"})
		case witness.chain == nil && !witness.isInternal && !evidence.IsCommitted(tree.Chain, witness.head):
			remaining = append(remaining, witness) // it proves nothing, and so stays unresolved
		case largest == nil || witness.head.Size > largest.head.Size:
			largest = &witness
		}
	}
	if largest != nil {
		return nil, a.reportDroppedHead(ctx, tree, largest, summary)
	}
	return a.checkLegacyRecoveries(ctx, tree, remaining, summary)
}

// findDroppingRecovery returns nil unless head is not a prefix of tree, and a recovery may be the cause.
func findDroppingRecovery(ctx context.Context, tree *logclient.Tree, head *schema.Head) (*schema.SignedRecovery, error) {
	recovery := evidence.FindExplainingRecovery(tree.Chain, head)
	switch {
	case recovery == nil:
		return nil, nil
	case head.Size <= tree.Head.Size:
		if conflict, err := findConflict(ctx, tree, tree.Head, head); conflict == nil {
			return nil, err
		}
	case head.Size > recovery.Plan.GetMaxSize() && !evidence.HasProvenSeal(head): // the log may yet reach it
		return nil, nil
	}
	return recovery, nil
}

// reportDroppedHead first replays tree if that tells the Auditor who the admins were.
func (a *Auditor) reportDroppedHead(ctx context.Context, tree *logclient.Tree, dropped *witness, summary *Summary) error {
	recovery := evidence.FindExplainingRecovery(tree.Chain, dropped.head)
	if a.getSize() < recovery.Plan.Kept.Size {
		if err := a.replayAdmins(ctx, tree, summary); err != nil && !isIncomplete(err) {
			return err
		}
	}
	admins := []*schema.Admins{a.findAdmins(recovery.Plan.Kept.Size), a.findAdmins(min(a.getSize(), recovery.Plan.GetMaxSize()))}
	if a.getSize() < recovery.Plan.Kept.Size {
		admins = nil
	}
	loss := evidence.NewLoss(tree.Chain, recovery, dropped.head.Size, admins...)
	loss.AreAdminsVerified = loss.AreAdminsVerified || slices.Contains(a.AcceptedRecoveries, loss.Generation)
	return a.storeLoss(&Loss{dropped.source, *loss})
}

// checkKeptTrees requires that tree continues the kept tree of each recovery that it has passed, and that the Auditor has not.
func (a *Auditor) checkKeptTrees(ctx context.Context, tree *logclient.Tree) error {
	for _, recovery := range tree.Chain.ListRecoveries() {
		plan := &recovery.Plan
		if plan.Generation > tree.Head.Seal.Generation || plan.Kept.Size < a.getSize() || tree.Chain.FindDroppingRecovery(plan.Epoch, plan.Kept.Size) != nil {
			continue
		}
		root, err := tree.GetRoot(ctx, plan.Kept.Size)
		if err != nil {
			return err
		}
		if root != plan.Kept.Root {
			return fmt.Errorf("%w: it lacks the tree of size %d that recovery %d keeps", ErrMisbehaviour, plan.Kept.Size, plan.Generation)
		}
	}
	return nil
}

// checkRecoveryBatch requires that the batches of a recovery have the plan of a link, that no other interrupts
// them, and that the admins of the kept tree have approved that plan. View follows batch.
func (a *Auditor) checkRecoveryBatch(chain *verify.Chain, batch *state.SealedBatch, view *state.View) error {
	seal := view.Seal()
	if seal.Generation == 0 {
		return nil
	}
	recoveries := chain.ListRecoveries()
	index := slices.IndexFunc(recoveries, func(recovery *schema.SignedRecovery) bool { return recovery.Plan.Generation == seal.Generation })
	entry, isRecovery := batch.Entries()[0].(*schema.RecoveryEntry)
	switch {
	case index < 0 || isRecovery && entry.Plan.Digest() != recoveries[index].Plan.Digest():
		return fmt.Errorf("%w: entry %d has a recovery that is not in the epoch chain", ErrMisbehaviour, a.getSize())
	case !isRecovery && seal.Epoch <= recoveries[index].Plan.Epoch:
		return fmt.Errorf("%w: entry %d interrupts the padding of recovery %d", ErrMisbehaviour, a.getSize(), seal.Generation)
	case seal.Generation == a.view.Seal().Generation:
		return nil
	}
	loss := evidence.NewLoss(chain, recoveries[index], 0, a.view.Admins())
	if !loss.AreAdminsVerified && !slices.Contains(a.AcceptedRecoveries, seal.Generation) {
		return fmt.Errorf("%w: recovery %d, at entry %d, is signed by %v, and the log before it has other admins; either the lost entries replaced the admins, "+
			"or a quorum of members has forged it; if those keys were the admins, continue with --accept-recovery %[2]d", ErrIncomplete, seal.Generation, a.getSize(), loss.Admins)
	}
	if loss.AreAdminsVerified = true; entry.Plan.LostSize > entry.Plan.Kept.Size {
		a.OnEvent(&Warning{"the epoch chain", loss.String()})
	}
	return a.checkRecoveredControl(&entry.Plan, view)
}

// checkRecoveredControl takes the view after the first batch of plan. Members of state version 4 may have signed any record
// that the admins approved, and earlier ones have merged theirs from several files.
func (a *Auditor) checkRecoveredControl(plan *schema.RecoveryPlan, view *state.View) error {
	text := fmt.Sprintf("recovery %d, at entry %d, loses no entry and has another control record than the log", plan.Generation, a.getSize())
	switch rules := a.view.Rules(); {
	case view.HasUnloggedControl() && rules.RecordsAdminDecisions:
		return fmt.Errorf("%w: %s", ErrMisbehaviour, text)
	case view.HasUnloggedControl() && rules.RecoversByLink:
		a.OnEvent(&Warning{"the epoch chain", text})
	case plan.ControlSource != 0:
		a.OnEvent(&Warning{"the epoch chain", fmt.Sprintf("recovery %d takes its control record on the word of member %d alone", plan.Generation, plan.ControlSource)})
	}
	return nil
}

// warnAboutOldSources reports each source that is so far behind that a restore from it would have to replace the root.
func (a *Auditor) warnAboutOldSources(logEnd *logclient.LogEnd) {
	for _, claim := range logEnd.Claims {
		if claim.Err != nil || logEnd.Tree.Chain.Latest().ByName(claim.Source) != nil {
			continue
		}
		if missingCount := logEnd.Tree.Head.Size - claim.Head.Size; missingCount > schema.MaxListedLoss {
			a.OnEvent(&Warning{claim.Source, fmt.Sprintf("it lacks the last %d entries, and a recovery that loses more than %d replaces the root; update it with `septet log mirror`",
				missingCount, schema.MaxListedLoss)})
		}
	}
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
