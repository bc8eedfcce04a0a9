package node

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// verificationChunk is the number of requests whose signatures one job checks as a batch.
	verificationChunk = 512
	// maxPreparedBatches bounds the batches that await a decision or execution. A replica that is
	// further behind fetches the committed entries instead.
	maxPreparedBatches = 2 * pbft.SlotCapacity
)

// The executor applies decided batches to the ledger, in order and off the loop.
type executor struct {
	*Node
	// view and tree describe the durable log. Signers read view from other goroutines.
	view atomic.Pointer[state.View]
	tree schema.Tree
	// busy is set while a job owns the ledger.
	busy bool
	// prepared holds proposals and decisions in the order of their arrival.
	prepared    []*preparedBatch
	commitTimer commitTimer
	verifier    *verifier
	cache       requestCache
}

var errVerifying = errors.New("the batch's requests are being verified")

// A preparedBatch is a proposal whose requests are verified once, for the vote and for execution.
type preparedBatch struct {
	slot     uint64
	digest   schema.Hash
	proposer schema.MemberID
	time     schema.Timestamp
	requests []*request
	digests  []schema.Hash // of each request's encoding
	// err is errVerifying or errInvalidRequest until every request has its result.
	err     error
	decided bool
	// term is that of the decision.
	term
}

func (b *preparedBatch) buildDecision() ledger.Decision {
	decision := ledger.Decision{Proposer: b.proposer, Time: b.time, Requests: make([]state.VerifiedRequest, len(b.requests))}
	for i, r := range b.requests {
		decision.Requests[i] = r.verified
	}
	return decision
}

func (e *executor) restore(stored *ledger.Stored) {
	last := stored.Batches[len(stored.Batches)-1]
	e.view.Store(last.View)
	e.tree = last.Tree
	e.verifier = newVerifier(e.scheduler, e.config.Genesis.Hash())
}

func (e *executor) getView() *state.View { return e.view.Load() }

func (e *executor) getSlot() uint64 { return e.getView().Seal().Slot }

func (e *executor) isLogged(r *request) bool {
	_, isLogged := e.getView().FindRequest(&r.verified)
	return isLogged
}

// findVerified returns the request with digest if it is known to pass the stateless checks, or nil.
func (e *executor) findVerified(digest schema.Hash) *request {
	if own := e.intake.submissions[digest]; own != nil && own.admitted {
		return &own.request
	}
	return e.cache.findRequest(digest)
}

// prepare returns the batch for a proposal. If it is new, it starts to verify it in the queue of sender.
func (e *executor) prepare(proposal pbft.Batch, sender schema.MemberID) *preparedBatch {
	for _, batch := range e.prepared {
		if batch.slot == proposal.Slot && batch.digest == proposal.Digest {
			return batch
		}
	}
	e.commitTimer.start(proposal.Slot, e.scheduler.Now())
	parsed, err := state.ParseBatch(proposal.Payload)
	if err != nil {
		parsed = new(state.Batch) // every replica executes it as the null batch
	}
	batch := &preparedBatch{slot: proposal.Slot, digest: proposal.Digest, proposer: parsed.Proposer, time: parsed.Time}
	for _, encoded := range parsed.Requests {
		digest := sha256.Sum256(encoded)
		r := e.findVerified(digest)
		if r == nil {
			r = &request{encoded: encoded, digest: digest}
		}
		batch.requests, batch.digests = append(batch.requests, r), append(batch.digests, digest)
	}
	e.verifyBatch(batch, sender)
	if len(e.prepared) == maxPreparedBatches {
		// Proposals of past views go first.
		evicted := max(0, slices.IndexFunc(e.prepared, func(b *preparedBatch) bool { return !b.decided }))
		e.prepared = slices.Delete(e.prepared, evicted, evicted+1)
	}
	e.prepared = append(e.prepared, batch)
	return batch
}

func (e *executor) verifyBatch(batch *preparedBatch, sender schema.MemberID) {
	unverified := slices.DeleteFunc(slices.Clone(batch.requests), func(r *request) bool { return r.verified.Request != nil })
	if len(unverified) == 0 {
		batch.err = nil
		return
	}
	batch.err = errVerifying
	e.verifier.verifyRequests(sender, unverified, func(isAccepted bool) {
		batch.err = nil
		if !isAccepted {
			batch.err = errInvalidRequest
			e.proposer.reportInvalidRequest(sender)
		}
		e.consensus.retryProposals()
		e.executeReady()
	})
}

func (e *executor) enqueue(decidedIn term, decision pbft.Batch) {
	if decision.Slot > e.getSlot() {
		batch := e.prepare(decision, decidedSender)
		batch.decided, batch.term = true, decidedIn
		e.proposer.observeDecision(batch)
		e.executeReady()
	}
}

// findDecided returns the decision for a slot in the epoch that the executed state is in. One of
// an earlier epoch was pipelined behind that epoch's boundary, and is void.
func (e *executor) findDecided(slot uint64) *preparedBatch {
	for _, batch := range e.prepared {
		if batch.decided && batch.slot == slot && batch.epoch == e.getView().Membership().Epoch {
			return batch
		}
	}
	return nil
}

// predictFirstIndex returns the log index at which slot starts, if the proposals before it are
// known and each of their requests adds one entry.
func (e *executor) predictFirstIndex(slot uint64) (index int64, predictable bool) {
	index, count := e.tree.Size, uint64(0)
	for _, batch := range e.prepared {
		if batch.slot < slot {
			index += int64(len(batch.digests)) + 1
			count++
		}
	}
	return index, e.getSlot()+count+1 == slot
}

// executeReady executes all consecutive slots that are decided and verified, with one fsync.
func (e *executor) executeReady() {
	if e.busy || e.ledger.NeedsSnapshot() {
		return
	}
	var ready []*preparedBatch
	var decisions []ledger.Decision
	for slot := e.getSlot() + 1; ; slot++ {
		batch := e.findDecided(slot)
		if batch != nil && errors.Is(batch.err, errInvalidRequest) {
			e.verifyBatch(batch, decidedSender) // a quorum has accepted what this member rejected
		}
		if batch == nil || batch.err != nil {
			break
		}
		ready, decisions = append(ready, batch), append(decisions, batch.buildDecision())
	}
	if len(ready) == 0 {
		return
	}
	e.modifyLedger(func() ([]*ledger.Batch, error) { return e.ledger.Execute(decisions) }, func(executed []*ledger.Batch) {
		for i, batch := range executed {
			e.counters.Batches++
			if batch.View.EndsEpoch() {
				e.consensus.boundaryTerm = ready[i].term
			}
			e.proposer.chargeWaste(ready[i], batch.Outcomes)
			e.intake.observeExecution(batch, ready[i].digests)
		}
	})
}

// modifyLedger runs a job that appends batches, which are durable when it returns. The executor
// must not be busy. An error stops the Node.
func (e *executor) modifyLedger(job func() ([]*ledger.Batch, error), observe func([]*ledger.Batch)) {
	e.busy = true
	var batches []*ledger.Batch
	var err error
	e.scheduler.Go(sched.Urgent, func() { batches, err = job() }, func() {
		if !e.succeeded(err) {
			return
		}
		e.busy = false
		if len(batches) > 0 {
			e.advanceTo(batches[len(batches)-1])
		}
		observe(batches)
		e.proposer.observeExecution(e.getSlot())
		e.committer.addBatches(batches)
		e.signing.advance()
		e.executeReady()
		e.catchUp.advance()
		e.consensus.reconcile()
	})
}

func (e *executor) advanceTo(last *ledger.Batch) {
	previous := e.view.Swap(last.View)
	e.tree = last.Tree
	slot := e.getSlot()
	e.prepared = slices.DeleteFunc(e.prepared, func(b *preparedBatch) bool { return b.slot <= slot })
	if havePeersChanged(previous, last.View) {
		e.peers.update()
	}
}

// havePeersChanged compares what two views contribute to the network's directory.
func havePeersChanged(before, after *state.View) bool {
	return before.Membership().Epoch != after.Membership().Epoch ||
		!slices.Equal(before.PendingMembers(), after.PendingMembers()) ||
		slices.ContainsFunc(after.Membership().Members, func(m schema.Member) bool {
			return !slices.Equal(before.TransportCertificates(m.ID), after.TransportCertificates(m.ID))
		})
}
