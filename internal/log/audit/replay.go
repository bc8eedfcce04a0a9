package audit

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"time"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// minGroupLength entries pass each stage together, so that small batches share a signature check.
	minGroupLength = 2048
	// stageDepth groups can wait after each sequential stage.
	stageDepth       = 2
	progressInterval = time.Second
)

// A group is consecutive batches. A batch ends with a seal, or at its maximum length in an invalid log.
type group struct {
	firstIndex, endIndex int64
	batches              [][][]byte
}

// readGroups yields the batches of tree from index start on.
func readGroups(ctx context.Context, tree *logclient.Tree, start int64) iter.Seq2[group, error] {
	numbers := func(yield func(int64, error) bool) {
		for number := start / logstore.TileWidth; number*logstore.TileWidth < tree.Head.Size && yield(number, ctx.Err()); {
			number++
		}
	}
	return func(yield func(group, error) bool) {
		var batch, bundle [][]byte
		var err error
		next, skipCount := group{firstIndex: start, endIndex: start}, start%logstore.TileWidth
		for bundle, err = range mapOrdered(ctx, logclient.Concurrency, numbers, tree.ReadBundle) {
			if err != nil {
				break
			}
			for _, entry := range bundle[skipCount:] {
				if batch = append(batch, entry); schema.IsSeal(entry) || len(batch) == state.MaxBatchEntries {
					next.batches, next.endIndex, batch = append(next.batches, batch), next.endIndex+int64(len(batch)), nil
				}
			}
			if skipCount = 0; next.endIndex-next.firstIndex >= minGroupLength {
				if !yield(next, nil) {
					return
				}
				next = group{firstIndex: next.endIndex, endIndex: next.endIndex}
			}
		}
		if yield(next, nil) && err != nil {
			yield(group{}, err)
		}
	}
}

// replayGroups is a pipeline: parallel fetches, parallel stateless checks, execution, and the update
// of each part of the tries. See journal/audit-replay-pipeline.md.
func replayGroups(ctx context.Context, tree *logclient.Tree, start *state.View, replayer *state.Replayer) iter.Seq2[*state.ReplayGroup, error] {
	prepared := mapOrdered(ctx, 2*runtime.GOMAXPROCS(0), readGroups(ctx, tree, start.LogSize()), func(_ context.Context, g group) ([]state.SealedBatch, error) {
		return start.PrepareReplay(g.firstIndex, g.batches, state.CheckSignatures), nil
	})
	groups := mapSequential(ctx, stageDepth, prepared, replayer.Execute)
	for part := range state.ReplayPartCount {
		groups = mapSequential(ctx, stageDepth, groups, func(group *state.ReplayGroup) *state.ReplayGroup {
			replayer.UpdatePart(part, group)
			return group
		})
	}
	return groups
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
	for group, err := range replayGroups(ctx, tree, a.view, replayer) {
		if err != nil {
			return err // it follows everything that the machine has executed
		}
		invalid, err := replayer.Finish(group, func(batch *state.SealedBatch, view *state.View) error {
			return a.acceptBatch(batch, view, summary)
		})
		if invalid != nil {
			err = a.reportReplayError(ctx, tree, invalid.Encoded(), err)
		}
		if elapsed := time.Since(reportedAt); err == nil && elapsed >= progressInterval {
			a.OnEvent(&Progress{a.getSize(), tree.Head.Size, int64(float64(a.getSize()-reportedSize) / elapsed.Seconds())})
			reportedAt, reportedSize, err = time.Now(), a.getSize(), a.saveIfDue()
		}
		if a.failure = err; err != nil {
			cancel() // ends the fetches, for which the loop waits
			return err
		}
	}
	return nil
}

func (a *Auditor) replayGenesis(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for first, err := range readGroups(ctx, tree, 0) {
		if err != nil {
			return err
		}
		if len(first.batches) == 0 {
			continue // the error follows
		}
		machine, err := state.ReplayGenesis(tree.Chain.Genesis(), first.batches[0])
		if err == nil {
			a.machine, a.view, a.isDirty = machine, machine.View(), true
			summary.ReplayedCount += a.getSize()
		} else {
			err = a.reportReplayError(ctx, tree, first.batches[0], err)
		}
		cancel()
		return err
	}
	return errors.New("the log has no first batch")
}

// acceptBatch indexes a valid batch and raises its alerts.
func (a *Auditor) acceptBatch(batch *state.SealedBatch, view *state.View, summary *Summary) error {
	for i, entry := range batch.Entries() {
		record, isIndexed := a.buildRecord(a.getSize()+int64(i), entry, view)
		if !isIndexed {
			continue
		}
		if err := a.index.add(&record); err != nil {
			a.isDirty = false // the index has part of this batch, so the saved state must stay
			return err
		}
		if record.Operation == OperationIssue && state.CoversPattern(a.WatchedServices, record.Service) {
			a.pendingAlertCount++
			a.OnEvent(&Alert{record})
		}
	}
	summary.ReplayedCount += int64(len(batch.Entries()))
	a.view, a.isDirty = view, true
	return nil
}
