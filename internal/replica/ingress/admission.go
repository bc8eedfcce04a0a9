package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A request is checked before it is forwarded: its signatures, and then against the state. Behind a backlog that waits
// until it leaves the queue, so a request that is dropped has only been parsed. See journal/overload.md.

const (
	// maxAdmissionJobs bounds the goroutines that examine arriving requests.
	maxAdmissionJobs = 2
	// Unless the load is light, arrivals wait for admissionInterval after a job has taken all earlier ones.
	// They then share a batch of signature checks and a bundle. See journal/storm-batches.md.
	admissionInterval = 10 * time.Millisecond
	// A request is ordered as if it were due when its instance's certificate expires, but within
	// maxDeadline, so that nothing starves. A new instance is due after newInstanceDeadline.
	maxDeadline         = time.Minute
	newInstanceDeadline = 10 * time.Second
)

func (f *Frontend) startAdmission() {
	for f.jobCount < maxAdmissionJobs && f.isAdmissionDue() {
		var chunk []*submission
		for len(chunk) < ordering.VerificationChunk {
			s := popSubmission(&f.arrivals)
			if s == nil {
				break
			}
			chunk = append(chunk, s)
		}
		if len(chunk) == 0 {
			return
		}
		if f.jobCount++; f.arrivals.Len() == 0 {
			f.nextAdmission = f.Scheduler.Now() + admissionInterval
		}
		f.examineArrivals(chunk, func() {
			f.jobCount--
			f.startAdmission()
		})
	}
}

// isAdmissionDue sets a timer if it reports false.
func (f *Frontend) isAdmissionDue() bool {
	delay := f.nextAdmission - f.Scheduler.Now()
	if delay <= 0 || f.arrivals.Len() == 0 || f.isLoadLight() {
		return true
	}
	if !f.isAdmissionTimerSet {
		f.isAdmissionTimerSet = true
		f.Scheduler.After(delay, func() {
			f.isAdmissionTimerSet = false
			f.startAdmission()
		})
	}
	return false
}

// examineArrivals queues the submissions of chunk. It checks at once those whose account or queue depends on the result.
func (f *Frontend) examineArrivals(chunk []*submission, done func()) {
	if !f.hasBacklog() {
		f.checkSubmissions(chunk, done)
		return
	}
	var undeferred, deferred []*submission
	for _, s := range chunk {
		if slices.ContainsFunc(s.waiters, func(w *waiter) bool { return w.payer.Account == unenrolledAccount }) {
			undeferred = append(undeferred, s)
		} else {
			deferred = append(deferred, s)
		}
	}
	view, sweepStart := f.Executor.GetView(), f.joinSweep(f.Scheduler.Now())
	f.Scheduler.Go(sched.Urgent, func() {
		operations := make([]schema.Operation, 0, len(deferred))
		deferred = slices.DeleteFunc(deferred, func(s *submission) bool {
			request, err := schema.ParseRequest(s.Encoded)
			if err != nil || request.Operation.Priority() == schema.PriorityControl {
				undeferred = append(undeferred, s)
				return true
			}
			operations = append(operations, request.Operation)
			return false
		})
		view.PrefetchInstances(operations)
		for j, s := range deferred {
			s.setQueueOrder(view, operations[j], sweepStart)
		}
	}, func() {
		for _, s := range deferred {
			f.queueSubmission(s)
		}
		if f.fillWindow(); len(undeferred) > 0 {
			f.checkSubmissions(undeferred, done)
		} else {
			done()
		}
	})
}

// checkSubmissions verifies submissions and runs them against the state, off the loop, and passes on those that are valid.
func (f *Frontend) checkSubmissions(chunk []*submission, done func()) {
	view, sweepStart := f.Executor.GetView(), f.joinSweep(f.Scheduler.Now())
	var refusals []*schema.Refusal
	f.Scheduler.Go(sched.Urgent, func() {
		encoded := make([][]byte, len(chunk))
		for j, s := range chunk {
			encoded[j] = s.Encoded
		}
		for j, verified := range f.Executor.VerifyRequests(encoded) {
			chunk[j].Verified = verified
		}
		refusals = checkAgainstView(view, chunk, sweepStart)
	}, func() {
		servingRefusal := f.CheckServing()
		for j, s := range chunk {
			if s.needsCurrentView(refusals[j]) {
				f.releaseTickets(s, false)
				f.unconfirmed = append(f.unconfirmed, s)
			} else {
				f.admitSubmission(s, refusals[j], servingRefusal)
			}
		}
		f.confirmRefusals()
		done()
		f.fillWindow()
	})
}

// checkAgainstView returns the refusal of each verified submission, and sets the queue order of the others if they have none.
func checkAgainstView(view *state.View, submissions []*submission, sweepStart time.Duration) []*schema.Refusal {
	requests := make([]state.VerifiedRequest, len(submissions))
	for j, s := range submissions {
		requests[j] = s.Verified
	}
	outcomes, refusals := view.CheckRequests(requests), make([]*schema.Refusal, len(submissions))
	for j, s := range submissions {
		if !outcomes[j].Duplicate {
			s.unloggedSize = view.LogSize()
		}
		if refusals[j] = cmp.Or(checkLogSize(view, &s.Verified), outcomes[j].Refusal); refusals[j] == nil && !s.wasQueued {
			s.setQueueOrder(view, s.Verified.Operation, sweepStart)
		}
	}
	return refusals
}

// checkLogSize keeps a request from being judged by a state that is older than its author's.
func checkLogSize(view *state.View, verified *state.VerifiedRequest) *schema.Refusal {
	if verified.Refusal == nil && schema.SequenceLogSize(verified.Sequence) > view.LogSize() {
		return protocol.RefuseFor(2*env.TickInterval, schema.Unavailable, "the request follows log size %d, and this replica has %d",
			schema.SequenceLogSize(verified.Sequence), view.LogSize())
	}
	return nil
}

func (s *submission) setQueueOrder(view *state.View, operation schema.Operation, sweepStart time.Duration) {
	s.priority, s.position = operation.Priority(), sweepStart+computeSweepOffset(operation)
	s.deadline = s.position + computeUrgency(view, operation)
}

func computeUrgency(view *state.View, operation schema.Operation) time.Duration {
	if issue, isIssue := operation.(*schema.Issue); isIssue {
		if instance, found := view.FindInstance(issue.Name); found && instance.CertificateExpiry != 0 {
			return min(max(instance.CertificateExpiry.Time().Sub(view.Seal().Time.Time()), 0), maxDeadline)
		}
	}
	return newInstanceDeadline
}

// admitSubmission takes the results of the checks and of CheckServing. A submission that has already had its turn enters the window.
func (f *Frontend) admitSubmission(s *submission, refusal, servingRefusal *schema.Refusal) {
	if refusal == nil && !s.IsControl() {
		refusal = servingRefusal
	}
	if refusal == nil {
		refusal = f.checkCostlyAuthor(s)
	}
	if refusal == nil {
		refusal = f.chargeAuthor(s)
	}
	s.admitted = refusal == nil
	switch {
	case refusal != nil:
		f.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
	case s.waiters[0].client == nil || s.wasQueued && len(s.tickets) > 0 && !s.isDroppable():
		f.moveToWindow(s)
	default:
		f.queueSubmission(s)
	}
}

// checkCostlyAuthor refuses a client's costly request by another member. The leader would charge its refusal to this
// replica, and then drop the costly requests that this replica times.
func (f *Frontend) checkCostlyAuthor(s *submission) *schema.Refusal {
	if s.waiters[0].client == nil || !state.MayBeCostly(s.Verified.Request) || s.Verified.Author == schema.PublicKeyOf(f.Keys.Signing) {
		return nil
	}
	return schema.Refuse(schema.Unauthorized, "only the replica with key %s takes its operation %T", s.Verified.Author, s.Verified.Operation)
}

// queueSubmission moves a submission whose order is set to its queue, unless it is no longer needed.
func (f *Frontend) queueSubmission(s *submission) {
	if f.releaseTickets(s, !s.isDroppable()); s.isDroppable() {
		f.dropSubmission(s)
		return
	}
	s.queue, s.wasQueued = &f.queue, true
	if s.priority == schema.PriorityControl {
		s.queue = &f.controlQueue
	}
	for _, w := range s.waiters {
		s.pushTicket(w.payer)
	}
}
