package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/pipeline"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
)

var errUnsealed = errors.New("the log ends inside a batch")

// replayStored replays the rest of the log, and sets stored.Batches. The batches before stored.Head
// are committed, so nothing needs their tries.
func (l *Ledger) replayStored(stored *Stored) error {
	var recent []*Batch
	var headBatch *Batch
	firstViewSize := min(GetHeadSize(stored.Head), l.Log.Size())
	observe := func(view *state.View) {
		recent = appendRecent(recent, &Batch{View: view})
		if view.LogSize() == GetHeadSize(stored.Head) {
			headBatch = recent[len(recent)-1]
		}
	}
	start := l.machine.View()
	if start.LogSize() >= firstViewSize {
		observe(start)
	}
	if err := l.replayBundles(l.readBundles(start.LogSize()), firstViewSize, observe); err != nil {
		return err
	}
	if l.machine.View().LogSize() < l.Log.Size() {
		return errUnsealed
	}
	stored.Batches = recent
	if headBatch != nil && !slices.Contains(recent, headBatch) {
		stored.Batches = slices.Insert(recent, 0, headBatch)
	}
	return l.addTrees(stored.Batches)
}

// concurrentReadCount bundles are read at once, which hides the latency of a network disk.
const concurrentReadCount = 16

// readBundles yields the entries from index start on.
func (l *Ledger) readBundles(start int64) iter.Seq2[[][]byte, error] {
	getBundleEnd := func(index int64) int64 { return min(index-index%logstore.TileWidth+logstore.TileWidth, l.Log.Size()) }
	indexes := func(yield func(int64, error) bool) {
		for index := start; index < l.Log.Size() && yield(index, nil); {
			index = getBundleEnd(index)
		}
	}
	return pipeline.MapOrdered(context.Background(), concurrentReadCount, indexes, func(_ context.Context, index int64) ([][]byte, error) {
		return l.Log.ReadEntries(index, getBundleEnd(index), math.MaxInt)
	})
}

// replayBundles runs entries that are already trusted, so their signatures are not checked again. It
// calls observe after each batch that ends at or after firstViewSize.
func (l *Ledger) replayBundles(bundles iter.Seq2[[][]byte, error], firstViewSize int64, observe func(*state.View)) error {
	replayer := l.machine.NewReplayer()
	replayer.FirstViewSize = firstViewSize
	runs := state.SplitRuns(l.machine.View().LogSize(), bundles)
	for group, err := range replayer.RunStages(context.Background(), runs, state.SkipSignatures) {
		if err == nil {
			_, err = replayer.Finish(group, func(_ *state.SealedBatch, view *state.View) error {
				observe(view)
				return nil
			})
		}
		if err != nil {
			return fmt.Errorf("replay committed entries: %w", err)
		}
	}
	return nil
}
