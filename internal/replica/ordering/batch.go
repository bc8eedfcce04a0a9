package ordering

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

var errVerifying = errors.New("the batch's requests are being verified")

// A Batch is a proposal whose requests are verified once, for the vote and for execution.
type Batch struct {
	Slot     uint64
	digest   schema.Hash
	proposer schema.MemberID
	time     schema.Timestamp
	maxAge   time.Duration
	requests []*Request
	Digests  []schema.Hash // of each request's encoding
	// locations and encodings are parallel to requests. The leader sets them once for all recipients of its proposal.
	locations []bundle.Location
	encodings [][]byte
	// err is errVerifying or errInvalidRequest until every request has its result.
	err     error
	decided bool
	// isDeferred is set while the slot is too far after the log to verify it in the queue of sender.
	isDeferred bool
	sender     schema.MemberID
	// task is its last verification, which has started at verifyingSince.
	task           *verificationTask
	verifyingSince time.Duration
	// preparedIn is the last term in which this member has prepared it, and term that of the decision.
	preparedIn term
	term
}

func (b *Batch) buildDecision() ledger.Decision {
	decision := ledger.Decision{Proposer: b.proposer, Time: b.time, MaxAge: b.maxAge, Requests: make([]state.VerifiedRequest, len(b.requests))}
	for i, r := range b.requests {
		decision.Requests[i] = r.Verified
	}
	return decision
}

// findVerified returns the request with digest if it is known to pass the stateless checks, or nil.
func (e *Executor) findVerified(digest schema.Hash) *Request {
	if own := e.FindAdmitted(digest); own != nil {
		return own
	}
	return e.cache.findRequest(digest)
}

func (e *Executor) findPrepared(slot uint64, digest schema.Hash) *Batch {
	for _, batch := range e.prepared {
		if batch.Slot == slot && batch.digest == digest {
			return batch
		}
	}
	return nil
}

// isPreparedIn reports whether the request with digest is in an unexecuted batch that this member has prepared in a term.
func (e *Executor) isPreparedIn(current term, digest schema.Hash) bool {
	return slices.ContainsFunc(e.prepared, func(b *Batch) bool { return b.preparedIn == current && slices.Contains(b.Digests, digest) })
}

// prepareBatch returns the batch for a proposal. If it is new, it starts to verify it in the queue of sender.
func (e *Executor) prepareBatch(proposal pbft.Batch, sender schema.MemberID) *Batch {
	if batch := e.findPrepared(proposal.Slot, proposal.Digest); batch != nil {
		return batch
	}
	e.commitTimer.start(proposal.Slot, e.Scheduler.Now())
	parsed, err := state.ParseBatch(proposal.Payload)
	if err != nil {
		parsed = new(state.Batch) // every replica executes it as the null batch
	}
	batch := &Batch{Slot: proposal.Slot, digest: proposal.Digest, proposer: parsed.Proposer, time: parsed.Time, maxAge: parsed.MaxAge}
	batch.requests, batch.Digests = make([]*Request, len(parsed.Requests)), make([]schema.Hash, len(parsed.Requests))
	batchhash.Sum256(batch.Digests, parsed.Requests)
	unknown := make([]Request, len(parsed.Requests)) // They all end with the batch, so one allocation retains nothing.
	for i, digest := range batch.Digests {
		if batch.requests[i] = e.findVerified(digest); batch.requests[i] == nil {
			unknown[i] = Request{Encoded: parsed.Requests[i], Digest: digest}
			batch.requests[i] = &unknown[i]
		}
	}
	e.verifyBatch(batch, sender)
	if len(e.prepared) == maxPreparedBatches {
		// A slot that far before a proposal is committed, so catch-up can fetch it. Proposals of past views go next.
		evicted := slices.IndexFunc(e.prepared, func(b *Batch) bool { return b.Slot+pbft.SlotCapacity <= proposal.Slot })
		if evicted < 0 {
			evicted = max(0, slices.IndexFunc(e.prepared, func(b *Batch) bool { return !b.decided }))
		}
		e.prepared = slices.Delete(e.prepared, evicted, evicted+1)
	}
	e.prepared = append(e.prepared, batch)
	return batch
}

// isNearLog reports whether batch may execute without catch-up. A replica that is further behind verifies no
// request, so that its processor time goes to the replay. See journal/catch-up-in-a-storm.md.
func (e *Executor) isNearLog(batch *Batch) bool { return batch.Slot <= e.GetSlot()+pbft.SlotCapacity }

// verifyDeferred starts to verify the batches that the log has approached.
func (e *Executor) verifyDeferred() {
	for _, batch := range e.prepared {
		if batch.isDeferred && e.isNearLog(batch) {
			e.verifyBatch(batch, batch.sender)
		}
	}
}

// measureVerification returns the longest that any batch has been waiting for its verification, or zero.
func (e *Executor) measureVerification() (duration time.Duration) {
	for _, batch := range e.prepared {
		if errors.Is(batch.err, errVerifying) && !batch.isDeferred {
			duration = max(duration, e.Scheduler.Now()-batch.verifyingSince)
		}
	}
	return duration
}

func (e *Executor) verifyBatch(batch *Batch, sender schema.MemberID) {
	unverified := slices.DeleteFunc(slices.Clone(batch.requests), func(r *Request) bool { return r.Verified.Request != nil })
	if len(unverified) == 0 {
		batch.err, batch.isDeferred = nil, false
		return
	}
	batch.err, batch.isDeferred, batch.sender = errVerifying, !e.isNearLog(batch), sender
	if batch.isDeferred {
		return
	}
	batch.verifyingSince = e.Scheduler.Now()
	batch.task = e.verifier.verifyRequests(sender, unverified, func(isAccepted bool) {
		batch.err = nil
		if !isAccepted {
			batch.err = errInvalidRequest
		}
		e.OnVerified(sender, isAccepted)
		e.executeReady()
	})
}
