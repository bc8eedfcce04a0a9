// Package pipeline runs the stages of a computation over a sequence concurrently.
//
// Invariants: outputs are in the order of the inputs, whatever the scheduling, and no goroutine
// outlives the iteration.
package pipeline

import (
	"context"
	"iter"
	"sync"
)

// MapOrdered yields transform of each input, in order. It runs up to depth calls concurrently, ahead
// of the consumer, and stops after the first error. All calls have returned when it ends.
func MapOrdered[In, Out any](ctx context.Context, depth int, inputs iter.Seq2[In, error], transform func(context.Context, In) (Out, error)) iter.Seq2[Out, error] {
	type result struct {
		output Out
		err    error
	}
	return func(yield func(Out, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		pending := make(chan chan result, depth)
		isStopped := make(chan struct{})
		defer close(isStopped)
		workers.Go(func() {
			defer close(pending)
			for input, err := range inputs {
				done := make(chan result, 1)
				select {
				case pending <- done:
				case <-isStopped:
					return
				}
				if err != nil {
					done <- result{err: err}
					return
				}
				workers.Go(func() {
					output, err := transform(ctx, input)
					done <- result{output, err}
				})
			}
		})
		for done := range pending {
			if next := <-done; !yield(next.output, next.err) || next.err != nil {
				return
			}
		}
	}
}

// MapSequential is MapOrdered for a transform whose calls must not overlap.
func MapSequential[In, Out any](ctx context.Context, depth int, inputs iter.Seq2[In, error], transform func(In) Out) iter.Seq2[Out, error] {
	outputs := func(yield func(Out, error) bool) {
		for input, err := range inputs {
			var output Out
			if err == nil {
				output = transform(input)
			}
			if !yield(output, err) {
				return
			}
		}
	}
	return MapOrdered(ctx, depth, outputs, func(_ context.Context, output Out) (Out, error) { return output, nil })
}
