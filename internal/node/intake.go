package node

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/admission"
	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// The backlog of one replica. It holds ten times the fleet's share, and more than the whole fleet.
	maxBacklogRequests = 400_000
	maxBacklogBytes    = 192 << 20
	// maxUnexecuted is the part of the window that may await execution. Slots execute in order, so
	// a control operation cannot overtake it as it overtakes the part that awaits signatures.
	maxUnexecuted = 512
	// maxAdmissionJobs bounds the goroutines that check arriving requests.
	maxAdmissionJobs = 2
	// maxControlInFlight leaves part of the watch quota for the replica's own and overdue requests.
	maxControlInFlight = maxWatchedPerPeer / 2
	maxWatchedOverdue  = maxWatchedPerPeer / 4
	// A request is ordered as if it were due when its instance's certificate expires, but within
	// maxDeadline, so that nothing starves. A new instance is due after newInstanceDeadline.
	maxDeadline         = time.Minute
	newInstanceDeadline = 10 * time.Second
	// lightLoadRequests is what one replica collects in a second of stall at a few hundred requests a second.
	lightLoadRequests = 128
	// watchRepeatInterval is how often a control request is broadcast again.
	watchRepeatInterval = 300 * time.Millisecond
)

// The intake is the entry replica's path from a request's arrival to its execution: check it,
// queue it, forward a window of the queue, and notice what the leader neglects.
type intake struct {
	*Node
	// submissions holds every unanswered request by the digest of its encoding.
	submissions  map[schema.Hash]*submission
	backlogBytes int

	unverified []*submission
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

	timing
	// isHedge says that another replica may have forwarded the request earlier.
	isHedge            bool
	inWindow, executed bool
	overdueCount       int
	// forwardedAt is when it entered the window, and nextWatch when to broadcast it again.
	forwardedAt, nextWatch time.Duration

	result
}

// A waiter gets exactly one final reply.
type waiter struct {
	// session is nil for the replica's own requests.
	session *Session
	callID  uint64
	reply   func(protocol.Message)
}

func (s *submission) isControl() bool {
	return s.verified.Operation.Priority() == schema.PriorityControl
}

// submit takes a client's request, and refuses it at once if the backlog is full.
func (i *intake) submit(encoded []byte, from waiter) *schema.Refusal {
	if len(i.submissions) >= maxBacklogRequests || i.backlogBytes >= maxBacklogBytes {
		// Control operations must pass a full backlog. Sessions bound how many do.
		if parsed, err := schema.ParseRequest(encoded); err != nil || parsed.Operation.Priority() != schema.PriorityControl {
			return refuseFor(min(i.estimateWait()/4, 10*time.Second), schema.Overloaded, "%s has a backlog of %d requests", i.config.Name, len(i.submissions))
		}
	}
	if added := i.add(encoded, from); added != nil {
		i.unverified = append(i.unverified, added)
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
		return nil
	}
	if len(i.submissions) == 0 {
		i.submissions = map[schema.Hash]*submission{} // releases the buckets of a past storm
		i.estimator.resume(i.scheduler.Now())
	}
	added := &submission{request: request{encoded: encoded, digest: digest}, waiters: []waiter{from}, arrivedAt: i.scheduler.Now()}
	i.submissions[digest] = added
	i.backlogBytes += len(encoded)
	return added
}

func (i *intake) findVerified(digest schema.Hash) *state.VerifiedRequest {
	if own := i.submissions[digest]; own != nil && own.admitted {
		return &own.verified
	}
	return nil
}

func (i *intake) startAdmission() {
	for len(i.unverified) > 0 && i.jobCount < maxAdmissionJobs {
		count := min(len(i.unverified), verificationChunk)
		chunk := slices.Clone(i.unverified[:count])
		clear(i.unverified[:count])
		i.unverified = i.unverified[count:]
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
	if refusal != nil {
		i.finish(s, &protocol.Refused{Refusal: *refusal})
		return
	}
	switch s.admitted = true; {
	case s.waiters[0].session == nil:
		i.dispatch(s)
	case s.isControl():
		i.controlQueue.Push(s, schema.PriorityControl, s.verified.Author, s.deadline)
	default:
		i.queue.Push(s, s.verified.Operation.Priority(), s.verified.Author, s.deadline)
	}
}

// forward fills the windows from the queues.
func (i *intake) forward() {
	for len(i.control) < maxControlInFlight && i.controlQueue.Len() > 0 {
		s, _ := i.controlQueue.Pop()
		i.dispatch(s)
	}
	first := len(i.forwarded)
	for i.windowRequests < i.windowLimit.Get() && i.windowBytes < admission.WindowBytes && len(i.forwarded) < maxUnexecuted && i.queue.Len() > 0 {
		s, _ := i.queue.Pop()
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
		i.completion.add(s, index)
	case s.isControl():
		i.control = append(i.control, s)
		i.watchControl(s)
	default:
		i.forwarded = append(i.forwarded, s)
	}
}

func (i *intake) watchControl(s *submission) {
	if i.isDue(&s.nextWatch, watchRepeatInterval) {
		i.proposer.broadcastWatch(&s.request)
	}
}

// send forwards submissions to the leader and starts to time them.
func (i *intake) send(submissions []*submission) {
	requests := make([][]byte, len(submissions))
	for j, s := range submissions {
		requests[j], s.timing = s.encoded, timing{stamp: i.proposer.monitor.Stamp()}
	}
	i.proposer.forward(requests, false)
}

// forwardAgain gives the window to a new leader.
func (i *intake) forwardAgain() {
	for _, s := range i.forwarded {
		s.overdueCount = 0
	}
	i.send(i.forwarded)
}

// retryOverdue forwards neglected requests again, in case they were lost, and has all members time
// the oldest. A leader that proposes only what all members time gets a complaint from this one.
func (i *intake) retryOverdue() {
	var overdue []*submission
	var watched []*request
	isLoadLight := i.isLoadLight()
	for _, s := range i.forwarded {
		if s.slot == 0 && isLoadLight {
			i.proposer.monitor.ObserveUnproposed(s.stamp)
		}
		if !i.proposer.isOverdue(s.timing) {
			continue
		}
		if s.overdueCount++; s.overdueCount > 1 {
			i.proposer.complain("a request is overdue although it was forwarded twice")
		}
		if overdue = append(overdue, s); len(watched) < maxWatchedOverdue {
			watched = append(watched, &s.request)
		}
	}
	if len(overdue) > 0 {
		i.counters.OverdueRequests += uint64(len(overdue))
		i.proposer.broadcastWatch(watched...)
		i.send(overdue)
	}
}

func (i *intake) observeProposal(batch *preparedBatch) {
	var positions []int
	for position, digest := range batch.digests {
		if s := i.submissions[digest]; s != nil && s.inWindow && s.slot == 0 {
			s.slot = batch.slot
			// Behind a backlog, turnaround measures the load and not the leader.
			if !s.isControl() && !s.executed && i.queue.Len() == 0 {
				if !s.isHedge {
					i.proposer.monitor.ObserveTurnaround(s.stamp)
				}
				if s.isCertificate() {
					positions = append(positions, position)
				}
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

// finish answers a submission's waiters and frees its slot in the window.
func (i *intake) finish(s *submission, reply protocol.Message) {
	if i.submissions[s.digest] != s {
		return
	}
	delete(i.submissions, s.digest)
	i.backlogBytes -= len(s.encoded)
	if s.inWindow {
		s.inWindow = false
		i.windowRequests--
		i.windowBytes -= len(s.encoded)
		i.windowLimit.ObserveAnswer(i.scheduler.Now()-s.forwardedAt, i.queue.Len() > 0)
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
		w.reply(reply)
	}
}

func (i *intake) poll() {
	i.estimator.poll(i.scheduler.Now(), i.queue.Len() > 0)
	for _, s := range i.control {
		// Members do not time a request that has become invalid, so it would never be executed.
		if refusal := i.executor.getView().Check(&s.verified); refusal != nil {
			i.finish(s, &protocol.Refused{Refusal: *refusal})
		} else {
			i.watchControl(s)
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
	refused := slices.Concat(i.forwarded, i.control, i.completion.awaitingHead)
	for _, queue := range []*admission.Queue[*submission]{&i.controlQueue, &i.queue} {
		for s, found := queue.Pop(); found; s, found = queue.Pop() {
			refused = append(refused, s)
		}
	}
	for _, s := range refused {
		if s.waiters[0].session != nil {
			i.finish(s, reply)
		}
	}
	i.removeExecuted()
}

// isBusy reports whether background work would delay requests: here, or at the peers for which this
// replica signs. A backlog ends with a full window, about two seconds after its queue is empty.
func (i *intake) isBusy() bool {
	return i.queue.Len() > 0 || i.estimateWait() >= protocol.MinReportedWait
}

// isLoadLight reports whether few requests are unanswered here or in proposals. Unlike isBusy, it
// does not take a short stall for load.
func (i *intake) isLoadLight() bool {
	count := len(i.submissions)
	for _, batch := range i.executor.prepared {
		count += len(batch.digests)
	}
	return count < lightLoadRequests
}

// estimateWait is what clients are told. All replicas share the signing, so in a busy cluster one
// with a short queue has no capacity to spare, and must not attract hedges.
func (i *intake) estimateWait() time.Duration {
	return max(i.estimateOwnWait(), i.peers.getCommonWait())
}

func (i *intake) estimateOwnWait() time.Duration {
	return i.estimator.estimate(i.scheduler.Now(), len(i.submissions))
}

// refuseFor returns a temporary refusal.
func refuseFor(retryAfter time.Duration, code schema.RefusalCode, format string, arguments ...any) *schema.Refusal {
	refusal := schema.Refuse(code, format, arguments...)
	refusal.RetryAfter = retryAfter
	return refusal
}
