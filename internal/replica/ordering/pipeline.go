package ordering

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
)

const (
	// groupRequestCount ends a group of slots that run together, so that the later stages get work early.
	groupRequestCount = 1024
	// maxUnsealedGroups bounds the layers that a read of the state passes, and maxPipelinedSlots the memory behind a slow disk.
	maxUnsealedGroups, maxPipelinedSlots = 2, 2 * pipelineDepth
)

// A pipeline holds the slots that have started to execute and are not durable. Each of its stages has at
// most one job, and takes the slots in order. Nothing outside it sees a slot before that is durable.
// See journal/executor-pipeline.md.
type pipeline struct {
	slotCount                         int
	isRunning, isSealing, isAppending bool
	runTimer, sealTimer, appendTimer  statetimer.Timer
	// nextSlot and nextEpoch follow the last slot that has run. They are stale while slotCount is 0.
	nextSlot, nextEpoch uint64
	// unsealed starts with the group that is being sealed.
	unsealed []unsealedGroup
	// sealed and results are parallel, and await the next append.
	sealed  []*Batch
	results []*state.Result
}

// An unsealedGroup is consecutive decisions with the result of running each.
type unsealedGroup struct {
	decided  []*Batch
	unsealed []*state.UnsealedBatch
}

// executeReady starts each stage that is idle and has input.
func (e *Executor) executeReady() {
	e.startAppend()
	e.startSeal()
	e.startRun()
}

// listReady returns the next slots that are decided and verified. It stops after a renewal, which would otherwise
// wait for the later slots too.
func (e *Executor) listReady() (ready []*Batch) {
	p := &e.pipeline
	if p.slotCount == 0 {
		p.nextSlot, p.nextEpoch = e.GetView().GetNextSlot()
	}
	for requestCount := 0; requestCount < groupRequestCount && p.slotCount+len(ready) < maxPipelinedSlots; {
		batch := e.findDecided(p.nextSlot+uint64(len(ready)), p.nextEpoch)
		if batch != nil && errors.Is(batch.err, errInvalidRequest) {
			e.verifyBatch(batch, decidedSender) // a quorum has accepted what this member rejected
		}
		if batch == nil || batch.err != nil {
			break
		}
		ready, requestCount = append(ready, batch), requestCount+len(batch.requests)
		if slices.ContainsFunc(batch.requests, e.isValidRenewal) {
			break
		}
	}
	return ready
}

func (e *Executor) startRun() {
	p := &e.pipeline
	isOwnedByOtherJob := p.isAppending && p.slotCount == 0
	if p.isRunning || len(p.unsealed) >= maxUnsealedGroups || isOwnedByOtherJob || e.Ledger.NeedsSnapshot() {
		return
	}
	ready := e.listReady()
	if len(ready) == 0 {
		return
	}
	decisions := make([]ledger.Decision, len(ready))
	for i, batch := range ready {
		decisions[i] = batch.buildDecision()
	}
	p.isRunning, p.slotCount = true, p.slotCount+len(ready)
	var unsealed []*state.UnsealedBatch
	var err error
	startTimedJob(e.Scheduler, &p.runTimer, func() { unsealed, err = e.Ledger.Run(decisions) }, func() {
		if e.StopOnError(err) {
			return
		}
		p.isRunning, p.slotCount = false, p.slotCount-(len(ready)-len(unsealed)) // those behind a boundary are void
		p.nextSlot, p.nextEpoch = unsealed[len(unsealed)-1].GetNextSlot()
		p.unsealed = append(p.unsealed, unsealedGroup{ready[:len(unsealed)], unsealed})
		e.executeReady()
	})
}

func (e *Executor) startSeal() {
	p := &e.pipeline
	if p.isSealing || len(p.unsealed) == 0 {
		return
	}
	p.isSealing = true
	group := p.unsealed[0]
	var results []*state.Result
	startTimedJob(e.Scheduler, &p.sealTimer, func() { results = e.Ledger.Seal(group.unsealed) }, func() {
		p.isSealing, p.unsealed = false, slices.Delete(p.unsealed, 0, 1)
		p.sealed, p.results = append(p.sealed, group.decided...), append(p.results, results...)
		e.executeReady()
	})
}

// startAppend makes all sealed slots durable with one fsync.
func (e *Executor) startAppend() {
	p := &e.pipeline
	if p.isAppending || len(p.sealed) == 0 {
		return
	}
	decided, results := p.sealed, p.results
	p.sealed, p.results = nil, nil
	e.startAppendJob(len(decided), func() ([]*ledger.Batch, error) { return e.Ledger.Append(results) }, func(executed []*ledger.Batch) {
		for i, batch := range executed {
			e.batchCount++
			e.refusals.recordBatch(decided[i], batch)
			if slices.ContainsFunc(batch.Outcomes, isWasted) {
				e.nextPredictableSlot = decided[i].Slot + predictionPause
			}
			e.OnExecuted(decided[i], batch)
		}
	})
}

// ModifyLedger runs a job that appends batches, which are durable when it returns. The executor
// must not be busy. An error stops the Node.
func (e *Executor) ModifyLedger(job func() ([]*ledger.Batch, error), observe func([]*ledger.Batch)) {
	e.startAppendJob(0, job, observe)
}

// startAppendJob runs a job that takes slotCount slots out of the pipeline.
func (e *Executor) startAppendJob(slotCount int, job func() ([]*ledger.Batch, error), observe func([]*ledger.Batch)) {
	p := &e.pipeline
	p.isAppending = true
	var batches []*ledger.Batch
	var err error
	startTimedJob(e.Scheduler, &p.appendTimer, func() { batches, err = job() }, func() {
		if e.StopOnError(err) {
			return
		}
		p.isAppending, p.slotCount = false, p.slotCount-slotCount
		if len(batches) > 0 {
			e.advanceTo(batches[len(batches)-1])
		}
		observe(batches)
		e.refusals.skipTo(e.GetSlot())
		e.OnAppended(batches)
		e.executeReady()
		e.OnJobFinished()
	})
}

func (e *Executor) advanceTo(last *ledger.Batch) {
	previous := e.view.Swap(last.View)
	e.tree = last.Tree
	e.observeDownHosts(last.View.CountDownHosts(), last.View.HasQueuedEndpoints())
	e.clock.observeSeal(e.Scheduler.Now(), last.View.Seal().Time.Time())
	e.ageBounds.observeSeal(e.Scheduler.Now(), last.View.Seal().Age, last.View.Parameters().MaxAgeStep())
	slot := e.GetSlot()
	e.prepared = slices.DeleteFunc(e.prepared, func(b *Batch) bool { return b.Slot <= slot })
	e.verifyDeferred()
	if havePeersChanged(previous, last.View) {
		e.OnPeersChanged()
	}
}
