package audit

import (
	"context"
	"fmt"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
)

// replayRetained adopts tree, which extends the Auditor's head, and replays it, from a snapshot if the next entry is pruned.
func (a *Auditor) replayRetained(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	if err := a.checkKeptTrees(ctx, tree); err != nil {
		return err
	}
	a.chain, a.head = tree.Chain, tree.Head
	for {
		replayErr := a.replay(ctx, tree, summary)
		if !logclient.IsPruned(replayErr) {
			return replayErr
		}
		head, machine, err := tree.ReadSnapshot(ctx, a.getSize()+1)
		if err != nil {
			return fmt.Errorf("%w, and %w", replayErr, err)
		}
		if err := a.checkGap(tree, head); err != nil {
			return err
		}
		if err := a.addRecord(&Record{Index: head.Size - 1, Time: head.Seal.Time.Time().UTC(), Operation: operationGap}); err != nil {
			return err
		}
		a.OnEvent(&Gap{Start: a.getSize(), End: head.Size})
		a.machine, a.view, a.firstIndex, a.isDirty = machine, machine.View(), head.Size, true
		a.adminTerms, a.unexpiredGapAge = nil, head.Seal.Age
		a.recordAdmins()
	}
}

// checkGap returns an error unless the Auditor may skip the entries before snapshot. A colluding
// quorum can put any retention into a snapshot, so only that of the genesis excuses a gap, and only
// at the start of an audit. Every other gap is for the operator to accept.
func (a *Auditor) checkGap(tree *logclient.Tree, snapshot *schema.Head) error {
	age, retention := tree.Head.Seal.Age-snapshot.Seal.Age, tree.Chain.Genesis().Parameters.Retention
	if snapshot.Size <= a.AcceptedGapEnd || a.isCatchingUp && age >= retention {
		return nil
	}
	return fmt.Errorf("%w: entries %d to %d were pruned before this auditor read them; the last is %v old, and the genesis has a retention of %v; "+
		"add a mirror that has them as --log, or leave them unchecked with --accept-gap %d",
		ErrIncomplete, a.getSize(), snapshot.Size-1, age, retention, snapshot.Size)
}

// checkGapExpiry returns an error unless the skipped entries were older than the retention in force at some replayed seal.
// The admins may have raised the retention after the snapshot.
func (a *Auditor) checkGapExpiry() error {
	if a.unexpiredGapAge == 0 {
		return nil
	}
	if a.firstIndex <= a.AcceptedGapEnd {
		a.unexpiredGapAge, a.isDirty = 0, true
		return nil
	}
	return fmt.Errorf("the entries before index %d were pruned before they expired; the last is %v old, and the retention is %v; "+
		"audit a mirror that has them in a new --dir, or leave them unchecked with --accept-gap %d",
		a.firstIndex, a.view.Seal().Age-a.unexpiredGapAge, a.view.Parameters().Retention, a.firstIndex)
}
