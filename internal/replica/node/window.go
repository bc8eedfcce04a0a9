package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The window is the part of the intake's backlog that has been forwarded to the leader and not yet answered.
const (
	// maxUnexecuted is the part of the window that may await execution. Slots execute in order, so
	// a control operation cannot overtake it as it overtakes the part that awaits signatures.
	maxUnexecuted = 512
	// maxControlInFlight leaves part of the watch quota for the replica's own requests.
	maxControlInFlight = maxWatchedPerPeer / 2
)

// forward fills the windows from the queues.
func (i *intake) forward() {
	for len(i.control) < maxControlInFlight {
		s := popSubmission(&i.controlQueue)
		if s == nil {
			break
		}
		i.dispatch(s)
	}
	first := len(i.forwarded)
	for i.windowRequests < i.windowLimit.Get() && i.windowBytes < admission.WindowBytes && len(i.forwarded) < maxUnexecuted {
		s := popSubmission(&i.queue)
		if s == nil {
			break
		}
		i.dispatch(s)
	}
	i.send(i.forwarded[first:])
	i.completion.flush()
}

// dispatch moves a submission from its queue into its window.
func (i *intake) dispatch(s *submission) {
	if !slices.ContainsFunc(s.waiters, func(w waiter) bool { return w.session == nil || w.session.awaited[w.callID] }) {
		i.finish(s, &protocol.Refused{Refusal: *schema.Refuse(schema.Unavailable, "the call was cancelled")})
		return
	}
	s.inWindow, s.forwardedAt = true, i.scheduler.Now()
	i.windowRequests++
	i.windowBytes += len(s.encoded)
	switch index, logged := i.executor.getView().FindRequest(&s.verified); {
	case logged:
		s.isReplay = true
		i.completion.add(s, index)
	case s.isControl():
		i.control = append(i.control, s)
		i.transmit([]*submission{s}, true)
	default:
		i.forwarded = append(i.forwarded, s)
	}
}

func (i *intake) observeProposal(batch *preparedBatch) {
	var positions []int
	for position, digest := range batch.digests {
		if s := i.submissions[digest]; s != nil && s.inWindow && s.slot == 0 {
			s.slot = batch.slot
			if !s.isControl() && !s.executed && s.isCertificate() {
				positions = append(positions, position)
			}
		}
	}
	// A signer that is asked early computes the group commitment, at twice the cost of checking it.
	if len(positions) > 0 && !i.isBusy() {
		i.signing.signEarly(batch, positions)
	}
}

// observeExecution takes the outcomes of a batch whose requests have the given digests.
func (i *intake) observeExecution(batch *ledger.Batch, digests []schema.Hash) {
	for j, digest := range digests {
		s := i.submissions[digest]
		if s == nil || !s.inWindow || s.executed {
			continue
		}
		if outcome := batch.Outcomes[j]; outcome.Refusal != nil {
			i.finish(s, &protocol.Refused{Refusal: *outcome.Refusal})
		} else {
			i.completion.add(s, outcome.Index)
		}
	}
	i.removeExecuted()
	i.completion.flushWithHead(batch.Tree.Size)
}

// observeReplay finds the window's requests in entries that were fetched and not executed here.
func (i *intake) observeReplay() {
	for _, s := range slices.Concat(i.forwarded, i.control) {
		if index, logged := i.executor.getView().FindRequest(&s.verified); logged {
			i.completion.add(s, index)
		}
	}
	i.removeExecuted()
	i.completion.flush()
}

func (i *intake) removeExecuted() {
	isExecuted := func(s *submission) bool { return s.executed || !s.inWindow }
	i.forwarded, i.control = slices.DeleteFunc(i.forwarded, isExecuted), slices.DeleteFunc(i.control, isExecuted)
	i.forwarding.request(i.scheduler, i.forward)
}
