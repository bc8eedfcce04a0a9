package audit

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"time"

	"github.com/lomafreight/septet/internal/logclient"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// minGroupLength entries are prepared together, so that small batches share a signature check.
	minGroupLength   = 512
	progressInterval = time.Second
)

// readBatches yields the batches of tree from index start on, in groups. A batch ends with a seal,
// or at the maximum length if the log is invalid.
func readBatches(ctx context.Context, tree *logclient.Tree, start int64) iter.Seq2[[][][]byte, error] {
	numbers := func(yield func(int64, error) bool) {
		for number := start / logstore.TileWidth; number*logstore.TileWidth < tree.Head.Size && yield(number, ctx.Err()); {
			number++
		}
	}
	return func(yield func([][][]byte, error) bool) {
		var group [][][]byte
		var batch [][]byte
		var bundle [][]byte
		var err error
		skipCount, groupLength := start%logstore.TileWidth, 0
		for bundle, err = range mapOrdered(ctx, logclient.Concurrency, numbers, tree.ReadBundle) {
			if err != nil {
				break
			}
			for _, entry := range bundle[skipCount:] {
				if batch = append(batch, entry); schema.IsSeal(entry) || len(batch) == state.MaxBatchEntries {
					group, groupLength, batch = append(group, batch), groupLength+len(batch), nil
				}
			}
			if skipCount = 0; groupLength >= minGroupLength {
				if !yield(group, nil) {
					return
				}
				group, groupLength = nil, 0
			}
		}
		if (len(group) == 0 || yield(group, nil)) && err != nil {
			yield(nil, err)
		}
	}
}

// replay checks the entries from the Auditor's view to the head of tree.
func (a *Auditor) replay(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	if a.getSize() == tree.Head.Size {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prepare := func(_ context.Context, group [][][]byte) ([]state.SealedBatch, error) {
		return state.PrepareReplay(tree.Chain.GenesisHash(), group, state.CheckSignatures), nil
	}
	reportedAt, reportedSize := time.Now(), a.getSize()
	for batches, err := range mapOrdered(ctx, 2*runtime.GOMAXPROCS(0), readBatches(ctx, tree, a.getSize()), prepare) {
		if err != nil {
			return err
		}
		for i := range batches {
			if err := a.replayBatch(ctx, tree, &batches[i], summary); err != nil {
				cancel()
				return err
			}
		}
		if elapsed := time.Since(reportedAt); elapsed >= progressInterval {
			a.OnEvent(&Progress{a.getSize(), tree.Head.Size, int64(float64(a.getSize()-reportedSize) / elapsed.Seconds())})
			reportedAt, reportedSize = time.Now(), a.getSize()
			if err := a.saveIfDue(); err != nil {
				cancel()
				return err
			}
		}
	}
	return nil
}

func (a *Auditor) replayBatch(ctx context.Context, tree *logclient.Tree, batch *state.SealedBatch, summary *Summary) (err error) {
	if a.view == nil {
		a.machine, err = state.ReplayGenesis(tree.Chain.Genesis(), batch.Encoded())
	} else {
		_, err = a.machine.ReplayPrepared(batch)
	}
	if _, isInvalid := errors.AsType[*state.ReplayError](err); isInvalid {
		return a.reportInvalidBatch(ctx, tree, batch.Encoded(), err)
	}
	if err != nil {
		return err
	}
	return a.acceptBatch(batch, a.machine.View(), summary)
}

// acceptBatch indexes a batch that has replayed to view, and raises its alerts.
func (a *Auditor) acceptBatch(batch *state.SealedBatch, view *state.View, summary *Summary) error {
	for i, entry := range batch.Entries() {
		request := schema.RequestOf(entry)
		if request == nil {
			continue
		}
		record, isIndexed := buildRecord(a.getSize()+int64(i), request, view)
		if !isIndexed {
			continue
		}
		if err := a.index.add(&record); err != nil {
			a.isDirty = false // the index has part of this batch, so the saved state must stay
			return err
		}
		if record.Operation == OperationIssue && state.CoversPattern(a.WatchedServices, record.Service) {
			summary.AlertCount++
			a.OnEvent(&Alert{record})
		}
	}
	summary.ReplayedCount += int64(len(batch.Entries()))
	a.view, a.isDirty = view, true
	return nil
}
