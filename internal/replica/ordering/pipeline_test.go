package ordering

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
)

// A steppedScheduler holds each job, and then its completion, until the test runs it.
type steppedScheduler struct {
	sched.Scheduler
	steps []func()
}

func (s *steppedScheduler) Go(_ sched.Class, work, done func()) {
	s.steps = append(s.steps, func() {
		work()
		s.steps = append(s.steps, done)
	})
}

func (s *steppedScheduler) runStep(index int) {
	step := s.steps[index]
	s.steps = slices.Delete(s.steps, index, index+1)
	step()
}

func newSteppedFixture(t *testing.T) (*executorFixture, *steppedScheduler) {
	f := newExecutorFixture(t)
	scheduler := &steppedScheduler{Scheduler: f.Scheduler}
	f.executor.Scheduler = scheduler
	return f, scheduler
}

func (f *executorFixture) decideSlot(offset uint64, requests ...[]byte) {
	f.executor.enqueueDecision(term{epoch: f.GetChain().Epoch()}, f.buildProposal(offset, requests...))
	f.Clock.RunFor(0)
}

func TestStagesOverlapInAnyOrderAndReportOnlyDurableSlots(t *testing.T) {
	const slotCount = 24
	hasOverlapped := false
	for seed := range uint64(10) {
		f, scheduler := newSteppedFixture(t)
		random, reportedCount := rand.New(rand.NewPCG(seed, 0)), uint64(0)
		f.executor.OnExecuted = func(batch *Batch, executed *ledger.Batch) {
			reportedCount++
			if batch.Slot != f.Stored.Head.Seal.Slot+reportedCount || executed.View.Seal().Slot != batch.Slot || executed.Tree.Size > f.Ledger.Log.Size() {
				t.Fatalf("seed %d: report %d is of slot %d and size %d, and the log has size %d", seed, reportedCount, batch.Slot, executed.Tree.Size, f.Ledger.Log.Size())
			}
			// Each request is repeated in the next slot, which must see it however far its first slot has come.
			if outcome := executed.Outcomes[0]; outcome.Refusal != nil || outcome.Duplicate != (reportedCount%2 == 0) {
				t.Fatalf("seed %d: report %d has the outcome %+v", seed, reportedCount, outcome)
			}
		}
		var request []byte
		for decidedCount := uint64(0); decidedCount < slotCount || len(scheduler.steps) > 0; {
			if choice := random.IntN(len(scheduler.steps) + 1); choice < len(scheduler.steps) {
				scheduler.runStep(choice)
			} else if decidedCount < slotCount {
				if decidedCount++; decidedCount%2 == 1 {
					request = f.Source.SignEnroll(fmt.Sprint("host-", decidedCount)).Marshal()
				}
				f.decideSlot(decidedCount, request)
			}
			p := &f.executor.pipeline
			hasOverlapped = hasOverlapped || p.isRunning && p.isSealing && p.isAppending
			if f.executor.GetSize() > f.Ledger.Log.Size() || f.executor.IsBusy() != (len(scheduler.steps) > 0) {
				t.Fatalf("seed %d: size is %d of %d durable entries, and IsBusy is %t with %d steps", seed, f.executor.GetSize(), f.Ledger.Log.Size(), f.executor.IsBusy(), len(scheduler.steps))
			}
		}
		if reportedCount != slotCount {
			t.Errorf("seed %d: %d slots were reported, expected %d", seed, reportedCount, slotCount)
		}
	}
	if !hasOverlapped {
		t.Error("the three stages never had a job at once")
	}
}

func TestSlotsBehindAHungAppendAreBoundedAndShareTheNextOne(t *testing.T) {
	f, scheduler := newSteppedFixture(t)
	f.decideSlot(1)
	for !f.executor.pipeline.isAppending {
		scheduler.runStep(0)
	}
	for offset := range uint64(2 * maxPipelinedSlots) {
		for f.decideSlot(2 + offset); len(scheduler.steps) > 1; {
			scheduler.runStep(1)
		}
	}
	if count := len(f.executor.pipeline.sealed); len(f.events) > 0 || count != maxPipelinedSlots-1 {
		t.Fatalf("events are %q with %d sealed slots, expected none and %d", f.events, count, maxPipelinedSlots-1)
	}
	for len(scheduler.steps) > 0 {
		scheduler.runStep(0)
	}
	if !slices.Contains(f.events, fmt.Sprint("appended ", maxPipelinedSlots-1)) || !slices.Contains(f.events, fmt.Sprint("executed ", 2*maxPipelinedSlots+1)) {
		t.Errorf("events are %q, expected one append of the sealed slots, and every slot", f.events)
	}
}

func TestNoSlotRunsWhileAnotherJobOwnsTheLedger(t *testing.T) {
	f, scheduler := newSteppedFixture(t)
	f.executor.ModifyLedger(func() ([]*ledger.Batch, error) { return nil, nil }, func([]*ledger.Batch) {})
	f.decideSlot(1)
	if len(scheduler.steps) != 1 {
		t.Fatalf("%d jobs have started, expected 1", len(scheduler.steps))
	}
	for len(scheduler.steps) > 0 {
		scheduler.runStep(0)
	}
	if !slices.Contains(f.events, "executed 1") {
		t.Errorf("events are %q, expected the slot to execute afterwards", f.events)
	}
}
