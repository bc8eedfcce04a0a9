package ordering

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// VerificationChunk is the number of requests whose signatures one job checks as a batch.
	VerificationChunk = 512
	// maxPreparedBatches bounds the batches that await a decision or execution. A replica that is
	// further behind fetches the committed entries instead.
	maxPreparedBatches = 2 * pbft.SlotCapacity
	// predictionPause keeps a host's steady waste from making every prediction wrong, which costs more than none.
	predictionPause = 2 * pipelineDepth
)

// ExecutorConfig holds the inputs of an Executor.
type ExecutorConfig struct {
	env.Env
	// FindAdmitted returns the verified request with digest that a client has submitted here, or nil.
	FindAdmitted func(digest schema.Hash) *Request
	// OnVerified is called when the requests of a proposal by sender have been checked off the loop.
	OnVerified func(sender schema.MemberID, isAccepted bool)
	// OnDecided takes each decision that is not executed yet.
	OnDecided func(*Batch)

	// The remaining events follow each append to the ledger, in this order, once its batches are durable.

	// OnPeersChanged is called if members or transport certificates have changed.
	OnPeersChanged func()
	// OnExecuted takes each decided batch with its result.
	OnExecuted func(*Batch, *ledger.Batch)
	// OnAppended takes all batches of the append, whether decided here or fetched.
	OnAppended func([]*ledger.Batch)
	// OnJobFinished is called after the next execution, if one is ready, has started.
	OnJobFinished func()
}

// The Executor applies decided batches to the ledger, in order and off the loop.
type Executor struct {
	ExecutorConfig
	// view and tree describe the durable log. Signers read view from other goroutines.
	view atomic.Pointer[state.View]
	tree schema.Tree
	// clock follows the times of view, and ageBounds its ages.
	clock     logClock
	ageBounds ageBounds
	pipeline  pipeline
	// prepared holds proposals and decisions in the order of their arrival.
	prepared    []*Batch
	commitTimer commitTimer
	verifier    *verifier
	cache       requestCache
	refusals    refusalHistory
	// nextPredictableSlot is predictionPause slots after the last one with a request that added no entry.
	nextPredictableSlot uint64
	// downHostCount is that of view, and withdrawnHostCount that of the last view without queued endpoints.
	downHostCount, withdrawnHostCount int

	batchCount      uint64
	commitDurations histogram.Histogram
}

// Init resumes after the last stored batch.
func (e *Executor) Init(config ExecutorConfig, stored *ledger.Stored) {
	e.ExecutorConfig = config
	last := stored.Batches[len(stored.Batches)-1]
	e.view.Store(last.View)
	e.tree = last.Tree
	e.clock.observeSeal(e.Scheduler.Now(), last.View.Seal().Time.Time())
	e.ageBounds.observeSeal(e.Scheduler.Now(), last.View.Seal().Age, last.View.Parameters().MaxAgeStep())
	e.refusals.skipTo(e.GetSlot())
	e.observeDownHosts(last.View.CountDownHosts(), false)
	e.verifier = newVerifier(e.Scheduler, e.GetChain().GenesisHash())
}

// VerifyRequests runs the stateless checks, and skips the shared signatures that this replica has checked before,
// for a client or in a proposal. It is safe for concurrent use.
func (e *Executor) VerifyRequests(encoded [][]byte) []state.VerifiedRequest {
	return e.verifier.signatures.VerifyRequests(e.verifier.genesis, encoded)
}

// GetSize returns the size of the durable log.
func (e *Executor) GetSize() int64 { return e.tree.Size }

// GetTree returns the tree of the durable log.
func (e *Executor) GetTree() schema.Tree { return e.tree }

// IsBusy reports whether a job owns the ledger, or a slot has started to execute and is not durable.
func (e *Executor) IsBusy() bool { return e.pipeline.isAppending || e.pipeline.slotCount > 0 }

// HasSlotsInFlight reports whether any proposal or decision awaits execution.
func (e *Executor) HasSlotsInFlight() bool { return len(e.prepared) > 0 }

// CountBatches returns the number of decisions that this process has executed.
func (e *Executor) CountBatches() uint64 { return e.batchCount }

// GetCommitDurations returns the times from the arrival of proposals to their committed heads.
func (e *Executor) GetCommitDurations() histogram.Histogram { return e.commitDurations }

// GetView returns the state at the end of the durable log. It is safe for concurrent use.
func (e *Executor) GetView() *state.View { return e.view.Load() }

// GetSlot returns the last executed slot.
func (e *Executor) GetSlot() uint64 { return e.GetView().Seal().Slot }

// CountWithdrawingHosts returns by how many the hosts that are down have grown since no endpoint was queued. One host
// can keep the queue long, and cannot raise this.
func (e *Executor) CountWithdrawingHosts() int { return max(e.downHostCount-e.withdrawnHostCount, 0) }

func (e *Executor) observeDownHosts(count int, hasQueuedEndpoints bool) {
	if e.downHostCount = count; !hasQueuedEndpoints {
		e.withdrawnHostCount = count
	}
}

// GetSharingID returns 0 before the first key generation.
func (e *Executor) GetSharingID() uint64 {
	if sharing := e.GetView().Sharing(); sharing != nil {
		return sharing.ID
	}
	return 0
}

// IsLogged reports whether the verified request r has an entry in the durable log.
func (e *Executor) IsLogged(r *Request) bool {
	_, isLogged := e.GetView().FindRequest(&r.Verified)
	return isLogged
}

// isValidRenewal reports whether r is a new request for a transport certificate that the next batch would accept,
// whatever its time. The member's quota bounds how often a faulty member can cause that.
// See journal/renewal-in-a-burst.md.
func (e *Executor) isValidRenewal(r *Request) bool {
	if r.Verified.Refusal != nil {
		return false
	}
	_, isRenewal := r.Verified.Operation.(*schema.RenewTransport)
	view := e.GetView()
	return isRenewal && r.Verified.Expiry >= view.Seal().Age+view.Parameters().MaxAgeStep() && !e.IsLogged(r) && view.Check(&r.Verified) == nil
}

func (e *Executor) enqueueDecision(decidedIn term, decision pbft.Batch) {
	if decision.Slot > e.GetSlot() {
		batch := e.prepareBatch(decision, decidedSender)
		batch.decided, batch.term = true, decidedIn
		// The leader controls what else is in its queue, and the leader monitor excuses the wait for a head.
		e.verifier.expediteRequests(batch.sender, batch.task)
		batch.sender = decidedSender
		e.OnDecided(batch)
		e.executeReady()
	}
}

// findDecided returns the decision for a slot in the epoch that the state before it is in. One of
// an earlier epoch was pipelined behind that epoch's boundary, and is void.
func (e *Executor) findDecided(slot, epoch uint64) *Batch {
	for _, batch := range e.prepared {
		if batch.decided && batch.Slot == slot && batch.epoch == epoch {
			return batch
		}
	}
	return nil
}

// IsNextSlotDecided reports whether execution can continue without fetching entries.
func (e *Executor) IsNextSlotDecided() bool { return e.findDecided(e.GetView().GetNextSlot()) != nil }

// ObserveCommit records how long the proposals up to slot took to commit.
func (e *Executor) ObserveCommit(slot uint64) {
	e.commitTimer.stop(slot, e.Scheduler.Now(), &e.commitDurations)
}

// DiscardSuperseded forgets the other undecided proposals for the slot of accepted, which are of earlier views.
func (e *Executor) DiscardSuperseded(accepted *Batch) {
	e.prepared = slices.DeleteFunc(e.prepared, func(b *Batch) bool { return b.Slot == accepted.Slot && b != accepted && !b.decided })
}

// PredictFirstIndex returns the log index at which slot starts, if the proposals before it are
// known and each of their requests adds one entry. It is not predictable after recent waste.
func (e *Executor) PredictFirstIndex(slot uint64) (index int64, predictable bool) {
	index, count := e.tree.Size, uint64(0)
	for _, batch := range e.prepared {
		if batch.Slot > e.GetSlot() && batch.Slot < slot {
			index += int64(len(batch.Digests)) + 1
			count++
		}
	}
	return index, e.GetSlot()+count+1 == slot && slot >= e.nextPredictableSlot
}

// havePeersChanged compares what two views contribute to the network's directory.
func havePeersChanged(before, after *state.View) bool {
	return before.Membership().Epoch != after.Membership().Epoch ||
		!slices.EqualFunc(before.ListBundledRoots(), after.ListBundledRoots(), bytes.Equal) ||
		!slices.Equal(before.PendingMembers(), after.PendingMembers()) ||
		slices.ContainsFunc(after.Membership().Members, func(m schema.Member) bool {
			return !slices.Equal(before.TransportCertificates(m.ID), after.TransportCertificates(m.ID))
		})
}
