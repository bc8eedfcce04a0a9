package ingress

import (
	"slices"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// The window is the part of the intake's backlog that has been forwarded to the leader and not yet answered.

// maxControlInFlight leaves part of the watch quota for the replica's own requests.
const maxControlInFlight = peermsg.MaxWatchedPerPeer / 2

// An account with few requests may exceed the window by interactiveReserve, so that it does not wait for the next answers.
const interactiveReserve = 16

// fillWindow fills the windows from the queues.
func (i *Intake) fillWindow() {
	for len(i.control) < maxControlInFlight {
		s := popSubmission(&i.controlQueue)
		if s == nil {
			break
		}
		i.moveToWindow(s)
	}
	var unchecked []*submission
	maxUnexecuted, windowLimit := min(i.computeMaxUnexecuted(i.countLoad())+i.countInTransit(), admission.WindowRequests), i.windowLimit.Get(i.Scheduler.Now())
	for i.unexecutedBytes+i.checkingBytes < admission.WindowBytes && len(i.forwarded)+i.checkingCount < maxUnexecuted {
		s := i.popForWindow(windowLimit - i.windowRequests - i.checkingCount)
		if s == nil {
			break
		}
		if s.admitted {
			i.moveToWindow(s)
		} else {
			unchecked, i.checkingCount, i.checkingBytes = append(unchecked, s), i.checkingCount+1, i.checkingBytes+len(s.Encoded)
		}
	}
	for chunk := range slices.Chunk(unchecked, ordering.VerificationChunk) {
		i.checkSubmissions(chunk, func() {
			for _, s := range chunk {
				i.checkingCount, i.checkingBytes = i.checkingCount-1, i.checkingBytes-len(s.Encoded)
			}
		})
	}
	unsent := i.forwarded[len(i.forwarded)-i.unsentCount:]
	i.unsentCount = 0
	i.forwardAdded(unsent)
	i.completion.flush()
}

// popForWindow returns the next submission for a window with freeCount slots, or nil.
func (i *Intake) popForWindow(freeCount int) *submission {
	switch {
	case freeCount > 0:
		return popSubmission(&i.queue)
	case freeCount > -interactiveReserve:
		return takeTicket(i.queue.PopInteractive())
	default:
		return nil
	}
}

// moveToWindow moves a submission from its queue into its window.
func (i *Intake) moveToWindow(s *submission) {
	index, isLogged := i.Executor.GetView().FindRequest(&s.Verified)
	if isLogged && s.isAbandoned() {
		i.dropSubmission(s)
		return
	}
	s.inWindow, s.forwardedAt = true, i.Scheduler.Now()
	i.windowRequests++
	switch {
	case isLogged:
		s.isReplay = !i.completion.isFailover(s, index)
		i.completion.addExecuted(s, index)
	case s.IsControl():
		i.control, i.unexecutedBytes = append(i.control, s), i.unexecutedBytes+len(s.Encoded)
		i.sendToLeader([]*submission{s}, true)
	default:
		i.forwarded, i.unexecutedBytes = append(i.forwarded, s), i.unexecutedBytes+len(s.Encoded)
		i.unsentCount++ // Each caller ends with fillWindow.
	}
}

// ObserveProposal stops resending the requests of batch, and starts their signatures if the load allows.
func (i *Intake) ObserveProposal(batch *ordering.Batch) {
	var positions []int
	for position, digest := range batch.Digests {
		if s := i.submissions[digest]; s != nil && s.inWindow && s.slot == 0 {
			s.slot = batch.Slot
			if !s.IsControl() && !s.executed && s.isCertificate() {
				positions = append(positions, position)
			}
		}
	}
	// A signer that is asked early computes the group commitment, at twice the cost of checking it.
	if len(positions) > 0 && i.isLoadLight() {
		i.signEarly(batch, positions)
	}
}

// signEarly asks for the signatures of the certificates at positions in a proposal, and of its
// head, at the indexes that they get if the pipeline is decided and every request is accepted.
func (i *Intake) signEarly(batch *ordering.Batch, positions []int) {
	firstIndex, predictable := i.Executor.PredictFirstIndex(batch.Slot)
	if !predictable {
		return
	}
	targets := []issuer.Target{{Kind: issuer.Head, Index: firstIndex + int64(len(batch.Digests)) + 1}}
	for _, position := range positions {
		targets = append(targets, issuer.Target{Kind: issuer.Certificate, Index: firstIndex + int64(position)})
	}
	i.Signer.SignEarly(targets)
}

// ObserveExecution takes the outcomes of a batch whose requests have the given digests.
func (i *Intake) ObserveExecution(batch *ledger.Batch, digests []schema.Hash) {
	for j, digest := range digests {
		s := i.submissions[digest]
		if s == nil || !s.inWindow || s.executed {
			continue
		}
		switch outcome := batch.Outcomes[j]; {
		case outcome.Refusal != nil:
			i.finishSubmission(s, &protocol.Refused{Refusal: *outcome.Refusal})
		case s.isAbandoned(): // Nobody needs its signature.
			s.executed = true
			i.finishSubmission(s, nil)
		default:
			i.completion.addExecuted(s, outcome.Index)
		}
	}
	i.removeExecuted()
	i.completion.flushWithHead(batch.Tree.Size)
}

// ObserveCommit continues the executed requests that head covers.
func (i *Intake) ObserveCommit(head *schema.Head) { i.completion.observeCommit(head) }

// ObserveReplay finds the window's requests in entries that were fetched and not executed here. Those
// batches may also have refused a request, which must not be sent again once its author has had that answer from others.
func (i *Intake) ObserveReplay() {
	for _, s := range slices.Concat(i.forwarded, i.control) {
		if s.isAbandoned() {
			i.dropSubmission(s)
		}
	}
	i.removeExecuted()
	i.completeLogged(len(i.forwarded))
}

// completeLogged looks in the log for the control requests, and for the oldest maxCount others of the window.
func (i *Intake) completeLogged(maxCount int) {
	for _, s := range slices.Concat(i.forwarded[:min(len(i.forwarded), maxCount)], i.control) {
		if index, logged := i.Executor.GetView().FindRequest(&s.Verified); logged {
			i.completion.addExecuted(s, index)
		}
	}
	i.removeExecuted()
	i.completion.flush()
}

func (i *Intake) removeExecuted() {
	isExecuted := func(s *submission) bool { return s.executed || !s.inWindow }
	i.forwarded, i.control = slices.DeleteFunc(i.forwarded, isExecuted), slices.DeleteFunc(i.control, isExecuted)
	i.unexecutedBytes = 0
	for _, s := range slices.Concat(i.forwarded, i.control) {
		i.unexecutedBytes += len(s.Encoded)
	}
	i.forwarding.Request(i.Scheduler, i.fillWindow)
}
