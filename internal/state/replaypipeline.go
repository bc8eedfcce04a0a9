package state

import (
	"context"
	"iter"
	"runtime"

	"github.com/lomafreight/septet/internal/base/pipeline"
	"github.com/lomafreight/septet/schema"
)

const (
	// MinRunLength entries pass each stage together, so that small batches share a signature check.
	MinRunLength = 2048
	// stageDepth groups can wait after each sequential stage.
	stageDepth = 2
)

// A Run is consecutive encoded batches. A batch ends with a seal, or at its maximum length in an invalid log.
type Run struct {
	firstIndex, endIndex int64
	Batches              [][][]byte
}

// SplitRuns yields the batches in bundles, whose first entry has index start. It drops an incomplete
// last batch, and yields an error of bundles after the batches before it.
func SplitRuns(start int64, bundles iter.Seq2[[][]byte, error]) iter.Seq2[Run, error] {
	return func(yield func(Run, error) bool) {
		var batch, bundle [][]byte
		var err error
		next := Run{firstIndex: start, endIndex: start}
		for bundle, err = range bundles {
			if err != nil {
				break
			}
			for _, entry := range bundle {
				batch = append(batch, entry)
				if schema.IsSeal(entry) || len(batch) == MaxBatchEntries {
					next.Batches, next.endIndex, batch = append(next.Batches, batch), next.endIndex+int64(len(batch)), nil
				}
			}
			if next.endIndex-next.firstIndex >= MinRunLength {
				if !yield(next, nil) {
					return
				}
				next = Run{firstIndex: next.endIndex, endIndex: next.endIndex}
			}
		}
		if yield(next, nil) && err != nil {
			yield(Run{}, err)
		}
	}
}

// RunStages is the pipeline up to Finish: parallel stateless checks, execution, and the update of each
// part of the tries.
func (r *Replayer) RunStages(ctx context.Context, runs iter.Seq2[Run, error], mode ReplayMode) iter.Seq2[*ReplayGroup, error] {
	start := r.machine.view
	prepared := pipeline.MapOrdered(ctx, 2*runtime.GOMAXPROCS(0), runs, func(_ context.Context, run Run) ([]SealedBatch, error) {
		return start.PrepareReplay(run.firstIndex, run.Batches, mode), nil
	})
	groups := pipeline.MapSequential(ctx, stageDepth, r.executeRuns(prepared), func(group *ReplayGroup) *ReplayGroup { return group })
	for part := range ReplayPartCount {
		groups = pipeline.MapSequential(ctx, stageDepth, groups, func(group *ReplayGroup) *ReplayGroup {
			r.UpdatePart(part, group)
			return group
		})
	}
	return groups
}

// executeRuns yields one or more groups for each of runs. The goroutine that iterates it is the stage of Execute.
func (r *Replayer) executeRuns(runs iter.Seq2[[]SealedBatch, error]) iter.Seq2[*ReplayGroup, error] {
	return func(yield func(*ReplayGroup, error) bool) {
		for batches, err := range runs {
			if err != nil && !yield(nil, err) {
				return
			}
			for len(batches) > 0 {
				var group *ReplayGroup
				if group, batches = r.Execute(batches); !yield(group, nil) {
					return
				}
			}
		}
	}
}
