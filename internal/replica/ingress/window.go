package ingress

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// The window is the part of the frontend's backlog that has been forwarded to the leader and not yet answered.

// maxControlInFlight leaves part of the watch quota for the replica's own requests.
const maxControlInFlight = peermsg.MaxWatchedPerPeer / 2

// The accounts with few requests may have interactiveReserve requests beyond a full window, so that they wait for no answer.
// Those are counted separately, since the limit of the window can fall far below its content.
const interactiveReserve = 16

func (s *submission) getCost() int { return admission.MeasureCost(len(s.Encoded)) }

// fillWindow fills the windows from the queues.
func (f *Frontend) fillWindow() {
	for len(f.control) < maxControlInFlight {
		s := popSubmission(&f.controlQueue)
		if s == nil {
			break
		}
		f.moveToWindow(s)
	}
	var unchecked []*submission
	maxUnexecuted, windowLimit := f.computeUnexecutedLimit(), f.windowLimit.Get(f.Scheduler.Now())
	for f.unexecutedCost+f.checkingCost < admission.MaxWindowCost && len(f.forwarded)+f.checkingCount < maxUnexecuted {
		s := f.popForWindow(windowLimit - f.windowRequests - f.checkingCount)
		if s == nil {
			break
		}
		if s.admitted {
			f.moveToWindow(s)
		} else {
			unchecked, f.checkingCount, f.checkingCost = append(unchecked, s), f.checkingCount+1, f.checkingCost+s.getCost()
		}
	}
	limit := limitedByAccounts
	switch {
	case f.queue.Len() == 0:
		limit = statetimer.Idle
	case len(f.forwarded)+f.checkingCount >= maxUnexecuted:
		limit = limitedByUnexecuted
	case f.unexecutedCost+f.checkingCost >= admission.MaxWindowCost:
		limit = limitedByCost
	case f.windowRequests+f.checkingCount >= windowLimit:
		limit = limitedByUnanswered
	}
	f.windowTimer.Set(f.Scheduler.Now(), limit)
	for chunk := range slices.Chunk(unchecked, ordering.VerificationChunk) {
		f.checkSubmissions(chunk, func() {
			for _, s := range chunk {
				f.checkingCount, f.checkingCost = f.checkingCount-1, f.checkingCost-s.getCost()
			}
		})
	}
	unsent := f.forwarded[len(f.forwarded)-f.unsentCount:]
	f.unsentCount = 0
	f.forwardAdded(unsent)
	f.completion.flush()
}

// popForWindow returns the next submission for a window with freeCount slots, or nil.
func (f *Frontend) popForWindow(freeCount int) *submission {
	if freeCount > 0 {
		return popSubmission(&f.queue)
	}
	if f.reservedCount >= interactiveReserve {
		return nil
	}
	s := takeTicket(f.queue.PopInteractive())
	if s != nil && !s.usesReserve {
		s.usesReserve = true
		f.reservedCount++
	}
	return s
}

func (f *Frontend) releaseReserve(s *submission) {
	if s.usesReserve {
		s.usesReserve = false
		f.reservedCount--
	}
}

// findEntry repeats the lookup of the submission's check only if the log has grown since.
func (f *Frontend) findEntry(s *submission) (index int64, isLogged bool) {
	view := f.Executor.GetView()
	if view.LogSize() == s.unloggedSize {
		return 0, false
	}
	return view.FindRequest(&s.Verified)
}

// moveToWindow moves a submission from its queue into its window.
func (f *Frontend) moveToWindow(s *submission) {
	index, isLogged := f.findEntry(s)
	if isLogged && s.isAbandoned() { // The copy of a removal stays queued after another replica has answered.
		f.releaseTickets(s, f.completion.isFailover(s, index))
		f.completion.served.addIndex(index)
		f.dropSubmission(s)
		return
	}
	if !s.usesRSA() {
		f.windowRequests++
	} else if refusal := f.reserveRSABacklog(s); refusal != nil {
		f.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
		return
	}
	if s.usesRSA() {
		f.releaseReserve(s)
	}
	s.inWindow, s.forwardedAt, f.window[s.Digest] = true, f.Scheduler.Now(), s
	switch {
	case isLogged:
		s.isReplay = !f.completion.isFailover(s, index)
		f.completion.addExecuted(s, index)
	case s.IsControl():
		f.control, f.unexecutedCost = append(f.control, s), f.unexecutedCost+s.getCost()
		f.sendToLeader([]*submission{s}, true)
	default:
		f.forwarded, f.unexecutedCost = append(f.forwarded, s), f.unexecutedCost+s.getCost()
		f.unsentCount++ // Each caller ends with fillWindow.
	}
}

// ObserveProposal stops resending the requests of batch, and starts their signatures unless they are a backlog.
func (f *Frontend) ObserveProposal(batch *ordering.Batch) {
	var positions []int
	needsHead := false
	now := f.Scheduler.Now()
	for position, digest := range batch.Digests {
		if s := f.window[digest]; s != nil && s.slot == 0 {
			s.slot, s.stageEnds[stageProposal] = batch.Slot, now
			if !s.IsControl() && !s.executed && s.isCertificate() && !s.usesRSA() {
				positions = append(positions, position)
			}
			needsHead = needsHead || !s.IsControl() && !s.executed && s.requiresPublication()
		}
	}
	// An early session uses the interactive lane, which costs several times as much as that of a backlog.
	if len(positions) > 0 && !f.isLoadLight() {
		positions = slices.DeleteFunc(positions, func(position int) bool { return f.window[batch.Digests[position]].selectLane() == issuer.BulkLane })
	}
	if len(positions) > 0 || needsHead {
		f.signEarly(batch, positions)
	}
}

// signEarly asks for the signatures of the certificates at positions in a proposal, and of its
// head, at the indexes that they get if the pipeline is decided and every request is accepted.
func (f *Frontend) signEarly(batch *ordering.Batch, positions []int) {
	firstIndex, predictable := f.Executor.PredictFirstIndex(batch.Slot)
	if !predictable {
		return
	}
	targets := []issuer.Target{{Kind: issuer.Head, Index: firstIndex + int64(len(batch.Digests)) + 1}}
	for _, position := range positions {
		targets = append(targets, issuer.Target{Kind: issuer.Certificate, Index: firstIndex + int64(position)})
	}
	f.Signer.SignEarly(targets)
}

// ObserveExecution takes the outcomes of a batch whose requests have the given digests.
func (f *Frontend) ObserveExecution(batch *ledger.Batch, digests []schema.Hash) {
	now := f.Scheduler.Now()
	for j, digest := range digests {
		s := f.window[digest]
		if s == nil || s.executed {
			continue
		}
		switch outcome := batch.Outcomes[j]; {
		case outcome.ExceedsBatchLimit: // The leader is at fault, so RetryOverdue or ForwardAgain sends it again.
			s.timing = timing{}
		case outcome.Refusal != nil:
			f.finishSubmission(s, &protocol.Refused{Refusal: *outcome.Refusal})
		case s.isAbandoned(): // Nobody needs its signature.
			s.executed = true
			f.finishSubmission(s, nil)
		default:
			s.stageEnds[stageExecution] = now
			f.completion.addExecuted(s, outcome.Index)
		}
	}
	f.removeExecuted()
	f.completion.flushWithHead(batch.Tree.Size)
}

// ObserveCommit continues the executed requests that head covers.
func (f *Frontend) ObserveCommit(head *schema.Head) { f.completion.observeCommit(head) }

// ObserveReplay finds the window's requests in entries that were fetched and not executed here. Those
// batches may also have refused a request, which must not be sent again once its author has had that answer from others.
func (f *Frontend) ObserveReplay() {
	for _, s := range slices.Concat(f.forwarded, f.control) {
		if s.isAbandoned() {
			f.dropSubmission(s)
		}
	}
	f.removeExecuted()
	f.completeLogged(len(f.forwarded))
}

// completeLogged looks in the log for the control requests, and for the oldest maxCount others of the window.
func (f *Frontend) completeLogged(maxCount int) {
	for _, s := range slices.Concat(f.forwarded[:min(len(f.forwarded), maxCount)], f.control) {
		if s.slot > f.Executor.GetSlot() { // ObserveExecution will find it.
			continue
		}
		if index, logged := f.Executor.GetView().FindRequest(&s.Verified); logged {
			f.completion.addExecuted(s, index)
		}
	}
	f.removeExecuted()
	f.completion.flush()
}

func (f *Frontend) removeExecuted() {
	releaseIfExecuted := func(s *submission) bool {
		isExecuted := s.executed || !s.inWindow
		if isExecuted {
			f.unexecutedCost -= s.getCost()
		}
		return isExecuted
	}
	f.forwarded, f.control = slices.DeleteFunc(f.forwarded, releaseIfExecuted), slices.DeleteFunc(f.control, releaseIfExecuted)
	f.forwarding.Request(f.Scheduler, f.fillWindow)
}
