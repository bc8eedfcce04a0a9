package node

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxAdmissionJobs bounds the goroutines that check arriving requests.
	maxAdmissionJobs = 2
	// A request is ordered as if it were due when its instance's certificate expires, but within
	// maxDeadline, so that nothing starves. A new instance is due after newInstanceDeadline.
	maxDeadline         = time.Minute
	newInstanceDeadline = 10 * time.Second
	// lightLoadRequests is what one replica collects in a second of stall at a few hundred requests a second.
	lightLoadRequests = 128
)

// The intake is the entry replica's path from a request's arrival to its execution: check it,
// queue it, forward a window of the queue, and notice what the leader neglects.
type intake struct {
	*Node
	// submissions holds every unanswered request by the digest of its encoding.
	submissions map[schema.Hash]*submission
	backlog     fairshare.Budget[admission.Account]

	unverified admission.Queue[*submission]
	admitting  deferredCall
	jobCount   int

	queue, controlQueue admission.Queue[*submission]
	forwarding          deferredCall
	// forwarded and control hold what has left the queues and has not been executed.
	forwarded, control []*submission
	// The window also covers executed requests until they are answered, so signing has no backlog.
	windowRequests, windowBytes int
	windowLimit                 admission.WindowLimit

	estimator waitEstimator
}

// A request is a request's encoding with the result of the stateless checks.
type request struct {
	encoded  []byte
	digest   schema.Hash
	verified state.VerifiedRequest
}

// A submission is a request together with those who wait for it.
type submission struct {
	request
	waiters []waiter
	// admitted is set once request.verified is valid.
	admitted            bool
	arrivedAt, deadline time.Duration
	// queue is the one in which its tickets wait, or nil.
	queue   *admission.Queue[*submission]
	tickets []*admission.Ticket[*submission]
	// isReplay says that it was in the log before it entered the window.
	isReplay bool

	timing
	inWindow, executed bool
	// forwardedAt is when it entered the window.
	forwardedAt time.Duration

	result
}

// A waiter gets exactly one final reply.
type waiter struct {
	// session is nil for the replica's own requests, which are charged to no account.
	session *Session
	account admission.Account
	callID  uint64
	reply   func(protocol.Message)
}

func (r *request) isControl() bool {
	return r.verified.Operation.Priority() == schema.PriorityControl
}

// submit takes a client's request, and refuses it at once if its share of the backlog is full.
func (i *intake) submit(encoded []byte, from waiter) *schema.Refusal {
	refusal := i.reserveBacklog(from.account, encoded)
	if refusal != nil {
		return refusal
	}
	if added := i.add(encoded, from); added != nil {
		added.queue = &i.unverified
		added.pushTicket(from.account)
		i.admitting.request(i.scheduler, i.startAdmission)
	}
	return nil
}

// submitOwn takes one of the replica's own requests, ahead of all queues.
func (i *intake) submitOwn(encoded []byte, reply func(protocol.Message)) {
	if added := i.add(encoded, waiter{reply: reply}); added != nil {
		i.check([]*submission{added}, func() {})
	}
}

// add returns a new submission, or nil if the waiter has joined an existing one.
func (i *intake) add(encoded []byte, from waiter) *submission {
	digest := sha256.Sum256(encoded)
	if existing := i.submissions[digest]; existing != nil {
		existing.waiters = append(existing.waiters, from)
		if existing.queue != nil {
			existing.pushTicket(from.account)
			i.admitting.request(i.scheduler, i.startAdmission)
			i.forwarding.request(i.scheduler, i.forward)
		}
		return nil
	}
	if len(i.submissions) == 0 {
		i.submissions = map[schema.Hash]*submission{} // releases the buckets of a past storm
		i.estimator.resume(i.scheduler.Now())
	}
	added := &submission{request: request{encoded: encoded, digest: digest}, waiters: []waiter{from}, arrivedAt: i.scheduler.Now()}
	i.submissions[digest] = added
	return added
}

func (i *intake) startAdmission() {
	for i.jobCount < maxAdmissionJobs {
		var chunk []*submission
		for len(chunk) < verificationChunk {
			s := popSubmission(&i.unverified)
			if s == nil {
				break
			}
			chunk = append(chunk, s)
		}
		if len(chunk) == 0 {
			return
		}
		i.jobCount++
		i.check(chunk, func() {
			i.jobCount--
			i.startAdmission()
		})
	}
}

// check verifies submissions and runs them against the state, off the loop, then queues them.
func (i *intake) check(chunk []*submission, done func()) {
	genesis, view, now := i.chain.GenesisHash(), i.executor.getView(), i.scheduler.Now()
	refusals := make([]*schema.Refusal, len(chunk))
	i.scheduler.Go(sched.Urgent, func() {
		encoded := make([][]byte, len(chunk))
		for j, s := range chunk {
			encoded[j] = s.encoded
		}
		for j, verified := range state.VerifyRequests(genesis, encoded) {
			chunk[j].verified = verified
			if refusals[j] = checkRequest(view, &verified); refusals[j] == nil {
				chunk[j].deadline = now + computeUrgency(view, verified.Operation)
			}
		}
	}, func() {
		for j, s := range chunk {
			i.enqueue(s, refusals[j])
		}
		i.forward()
		done()
	})
}

// checkRequest does not judge a request by a state that is older than its author's.
func checkRequest(view *state.View, verified *state.VerifiedRequest) *schema.Refusal {
	if verified.Refusal == nil && schema.SequenceLogSize(verified.Sequence) > view.LogSize() {
		return refuseFor(2*tickInterval, schema.Unavailable, "the request follows log size %d, and this replica has %d",
			schema.SequenceLogSize(verified.Sequence), view.LogSize())
	}
	return view.Check(verified)
}

func computeUrgency(view *state.View, operation schema.Operation) time.Duration {
	if issue, isIssue := operation.(*schema.Issue); isIssue {
		if instance, found := view.FindInstance(issue.Name); found && instance.CertificateExpiry != 0 {
			return min(max(instance.CertificateExpiry.Time().Sub(view.Seal().Time.Time()), 0), maxDeadline)
		}
	}
	return newInstanceDeadline
}

func (i *intake) enqueue(s *submission, refusal *schema.Refusal) {
	if refusal == nil && !s.isControl() {
		refusal = i.checkServing()
	}
	if refusal == nil {
		refusal = i.chargeAuthor(s)
	}
	s.releaseTickets(refusal == nil)
	if refusal != nil {
		i.finish(s, &protocol.Refused{Refusal: *refusal})
		return
	}
	switch s.admitted = true; {
	case s.waiters[0].session == nil:
		i.dispatch(s)
		return
	case s.isControl():
		s.queue = &i.controlQueue
	default:
		s.queue = &i.queue
	}
	for _, w := range s.waiters {
		s.pushTicket(w.account)
	}
}

// finish answers a submission's waiters and frees its slot in the window.
func (i *intake) finish(s *submission, reply protocol.Message) {
	if i.submissions[s.digest] != s {
		return
	}
	delete(i.submissions, s.digest)
	s.releaseTickets(s.executed && !s.isReplay)
	if s.inWindow {
		s.inWindow = false
		i.windowRequests--
		i.windowBytes -= len(s.encoded)
		i.windowLimit.ObserveAnswer(i.scheduler.Now()-s.forwardedAt, i.hasBacklog())
		i.estimator.observeAnswer(i.scheduler.Now(), s.forwardedAt)
		i.forwarding.request(i.scheduler, i.forward)
	}
	if _, refused := reply.(*protocol.Refused); refused {
		i.counters.RequestsRefused++
	} else {
		i.counters.RequestsCommitted++
		i.counters.RequestDurations.Observe(i.scheduler.Now() - s.arrivedAt)
	}
	for _, w := range s.waiters {
		if w.session != nil {
			i.releaseBacklog(w.account, s.encoded)
		}
		w.reply(reply)
	}
}

func (i *intake) poll() {
	i.estimator.poll(i.scheduler.Now(), i.hasBacklog())
	for _, s := range i.control {
		// Members do not time a request that has become invalid, so it would never be executed.
		if refusal := i.executor.getView().Check(&s.verified); refusal != nil {
			i.finish(s, &protocol.Refused{Refusal: *refusal})
		}
	}
	i.observeReplay()
	if refusal := i.checkQuorum(); refusal != nil {
		i.refuseClients(&protocol.Refused{Refusal: *refusal})
	}
}

// refuseClients ends every client's request that has passed admission. One that has been forwarded
// may still commit; its author learns that by submitting it again.
func (i *intake) refuseClients(reply protocol.Message) {
	for _, s := range slices.Concat(i.forwarded, i.control, i.completion.awaitingHead, i.controlQueue.ListQueued(), i.queue.ListQueued()) {
		if s.waiters[0].session != nil {
			i.finish(s, reply)
		}
	}
	i.removeExecuted()
}

// refuseFor returns a temporary refusal.
func refuseFor(retryAfter time.Duration, code schema.RefusalCode, format string, arguments ...any) *schema.Refusal {
	refusal := schema.Refuse(code, format, arguments...)
	refusal.RetryAfter = retryAfter
	return refusal
}
