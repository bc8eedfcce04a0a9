package audit

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/pipeline"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
)

const progressInterval = time.Second

// readRuns yields the batches of tree from index start on.
func readRuns(ctx context.Context, tree *logclient.Tree, start int64) iter.Seq2[state.Run, error] {
	numbers := func(yield func(int64, error) bool) {
		for number := start / logstore.TileWidth; number*logstore.TileWidth < tree.Head.Size && yield(number, ctx.Err()); {
			number++
		}
	}
	return state.SplitRuns(start, pipeline.MapOrdered(ctx, logclient.Concurrency, numbers, func(ctx context.Context, number int64) ([][]byte, error) {
		bundle, err := tree.ReadBundle(ctx, number)
		if err != nil {
			return nil, err
		}
		return bundle[max(0, start-number*logstore.TileWidth):], nil
	}))
}

// replay checks the entries from the Auditor's view to the head of tree.
func (a *Auditor) replay(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	if a.view == nil {
		if err := a.replayGenesis(ctx, tree, summary); err != nil {
			return err
		}
	}
	if a.getSize() == tree.Head.Size {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reportedAt, reportedSize := time.Now(), a.getSize()
	replayer := a.machine.NewReplayer()
	for group, err := range replayer.RunStages(ctx, readRuns(ctx, tree, a.getSize()), state.CheckSignatures) {
		if err != nil {
			return err // it follows everything that the machine has executed
		}
		invalid, err := replayer.Finish(group, func(batch *state.SealedBatch, view *state.View) error {
			if err := cmp.Or(a.checkLostEpochs(tree.Chain, batch), a.checkRecoveryBatch(tree.Chain, batch, view)); err != nil {
				return err
			}
			return a.acceptBatch(batch, view, summary)
		})
		if invalid != nil {
			err = a.reportReplayError(ctx, tree, invalid.Encoded(), err)
		}
		if elapsed := time.Since(reportedAt); err == nil && elapsed >= progressInterval {
			a.OnEvent(&Progress{a.getSize(), tree.Head.Size, int64(float64(a.getSize()-reportedSize) / elapsed.Seconds())})
			reportedAt, reportedSize, err = time.Now(), a.getSize(), a.saveIfDue()
		}
		a.failure = err
		if err != nil {
			cancel() // ends the fetches, for which the loop waits
			return err
		}
	}
	return nil
}

func (a *Auditor) replayGenesis(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for first, err := range readRuns(ctx, tree, 0) {
		if err != nil {
			return err
		}
		if len(first.Batches) == 0 {
			continue // the error follows
		}
		machine, err := state.ReplayGenesis(tree.Chain.Genesis(), first.Batches[0])
		if err == nil {
			a.machine, a.view, a.isDirty = machine, machine.View(), true
			a.recordAdmins()
			summary.ReplayedCount += a.getSize()
		} else {
			err = a.reportReplayError(ctx, tree, first.Batches[0], err)
		}
		cancel()
		return err
	}
	return errors.New("the log has no first batch")
}

func (a *Auditor) addRecord(record *Record) error {
	if a.isShared() {
		return nil
	}
	err := a.index.add(record)
	if err != nil {
		a.isDirty = false // the index has part of this batch, so the saved state must stay
	}
	return err
}

// acceptBatch indexes a valid batch and raises its alerts.
func (a *Auditor) acceptBatch(batch *state.SealedBatch, view *state.View, summary *Summary) error {
	if shift, isShifted := buildTimeShift(a.getSize(), a.view.Seal(), view.Seal()); isShifted {
		if err := a.addRecord(&shift); err != nil {
			return err
		}
	}
	for i, entry := range batch.Entries() {
		record, isIndexed := a.buildRecord(a.getSize()+int64(i), entry, view)
		if !isIndexed {
			continue
		}
		if err := a.addRecord(&record); err != nil {
			return err
		}
		if (record.Operation == OperationIssue || record.Operation == operationIssueJWT || record.Address != "") && record.isCoveredBy(a.WatchedServices...) {
			a.pendingAlertCount++
			a.OnEvent(&Alert{record})
		}
	}
	for _, record := range slices.Concat(a.buildRepeatedRecords(batch, view), buildBatchRecords(a.view, view)) {
		if err := a.addRecord(record); err != nil {
			return err
		}
	}
	summary.ReplayedCount += int64(len(batch.Entries()))
	if view.Seal().Age-a.unexpiredGapAge >= view.Parameters().Retention {
		a.unexpiredGapAge = 0
	}
	a.view, a.isDirty = view, true
	a.recordAdmins()
	return nil
}
