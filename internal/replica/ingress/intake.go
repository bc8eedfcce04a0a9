package ingress

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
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
)

// Config holds the inputs of an Intake.
type Config struct {
	env.Env
	Keys  *keystore.Store
	Peers interface {
		GetSelf() schema.MemberID
		BroadcastDeferred(message peermsg.Message)
		GetCommonWait() time.Duration
		ListResponsiveMembers() []*peers.Peer
	}
	Proposer interface {
		ForwardRequests(requests []*ordering.Request, isUrgent bool)
		IsResendDue(sentAt time.Duration) bool
	}
	Executor interface {
		GetSlot() uint64
		GetView() *state.View
		IsLogged(r *ordering.Request) bool
		PredictFirstIndex(slot uint64) (index int64, predictable bool)
	}
	Committer interface{ GetHead() *schema.Head }
	Signer    interface {
		BuildReply(index int64, head *schema.Head, signature *schema.Signature) protocol.Message
		Sign(targets []issuer.Target, lane issuer.Lane, timeout time.Duration, done func(issuer.Target, schema.Signature, error))
		SignEarly(targets []issuer.Target)
		SignHead(head *schema.Head, lane issuer.Lane, timeout time.Duration, done func(*schema.Head, error))
	}
	// GetRoundTrip returns the time within which a quorum answers, or zero.
	GetRoundTrip func() time.Duration
	// OnRefused gets each refusal of a validly signed request of a known key, unless that is a member's.
	OnRefused func(signer string, operation schema.Operation, refusal *schema.Refusal)
	// CheckQuorum returns a refusal unless control requests can be ordered.
	CheckQuorum func() *schema.Refusal
	// CheckServing returns a refusal unless service requests are admitted.
	CheckServing func() *schema.Refusal
	// ConfirmHead calls done, with nil once a quorum has confirmed that the Executor's view holds every
	// entry that was committed before the call.
	ConfirmHead func(done func(*schema.Refusal))
}

// The Intake is the entry replica's path from a request's arrival to its execution: check it,
// queue it, forward a window of the queue, and resend what the leader does not propose.
type Intake struct {
	Config
	// submissions holds every unanswered request by the digest of its encoding.
	submissions map[schema.Hash]*submission
	backlog     backlog

	unverified admission.SharedQueue[*submission]
	admitting  sched.DeferredCall
	jobCount   int
	signatures state.SignatureCache

	queue, controlQueue admission.SharedQueue[*submission]
	forwarding          sched.DeferredCall
	sweepStart          time.Duration
	// forwarded and control hold what has left the queues and has not been executed.
	forwarded, control []*submission
	unexecutedBytes    int
	// The window also covers executed requests until they are answered, so signing has no backlog.
	windowRequests int
	windowLimit    admission.WindowLimit

	estimator  waitEstimator
	completion completion
	counters   Counters
	refusalLog refusalLog
	// These hold the refused submissions that await the next ConfirmHead, and the pending one.
	unconfirmed, confirming []*submission
}

// Counters describe the requests for which this replica was the entry.
type Counters struct {
	CommittedCount, RefusedCount, OverdueCount uint64
	// DroppedCount requests were ended because all their callers had gone.
	DroppedCount uint64
	// Durations holds the time from the arrival of each committed request to its answer.
	Durations histogram.Histogram
}

// Init prepares an empty Intake.
func (i *Intake) Init(config Config) {
	i.Config, i.backlog.byRelay = config, map[admission.Account]*fairshare.Budget[admission.Account]{}
	i.completion = completion{Config: &i.Config, finishSubmission: i.finishSubmission}
}

// GetCounters returns a copy of the counters.
func (i *Intake) GetCounters() Counters { return i.counters }

// GetLatency returns the smoothed time from forwarding a request to answering it.
func (i *Intake) GetLatency() time.Duration { return i.estimator.latency }

// FindAdmitted returns the unanswered request with digest if it has passed admission, or nil.
func (i *Intake) FindAdmitted(digest schema.Hash) *ordering.Request {
	if s := i.submissions[digest]; s != nil && s.admitted {
		return &s.Request
	}
	return nil
}

// CountUnanswered returns the number of requests in all stages.
func (i *Intake) CountUnanswered() int { return len(i.submissions) }

// A submission is a request together with those who wait for it.
type submission struct {
	ordering.Request
	waiters []*waiter
	// admitted is set once Verified is valid.
	admitted                      bool
	arrivedAt, deadline, position time.Duration
	// queue is the one in which its tickets wait, or nil.
	queue   *admission.SharedQueue[*submission]
	tickets []*admission.Ticket[*submission]
	// isReplay says that it was in the log before it entered the window, and is no failover.
	isReplay bool

	timing
	inWindow, executed bool
	// forwardedAt is when it entered the window.
	forwardedAt time.Duration

	result
}

// A waiter is one call for a submission. It gets exactly one final reply, unless it is cancelled.
type waiter struct {
	submission *submission
	// client is nil for the replica's own requests, which have no payer.
	client *Client
	payer  admission.Payer
	callID uint64
	// key is that of the caller's connection, to this replica or to a relay.
	key schema.PublicKey
	// relayed is set if permanent refusals are signed for that call.
	relayed     *protocol.RelayedSubmit
	isCancelled bool
	reply       func(protocol.Message)
}

// submitRequest takes a client's request, and refuses it at once if its share of the backlog is full.
func (i *Intake) submitRequest(encoded []byte, from *waiter) *schema.Refusal {
	refusal := i.reserveBacklog(from.payer, encoded)
	if refusal != nil {
		return refusal
	}
	if added := i.addWaiter(encoded, from); added != nil {
		added.queue = &i.unverified
		added.pushTicket(from.payer)
		i.admitting.Request(i.Scheduler, i.startAdmission)
	}
	return nil
}

// SubmitOwn takes one of the replica's own requests, ahead of all queues.
func (i *Intake) SubmitOwn(encoded []byte, reply func(protocol.Message)) {
	if added := i.addWaiter(encoded, &waiter{reply: reply}); added != nil {
		i.checkSubmissions([]*submission{added}, func() {})
	}
}

// addWaiter returns a new submission, or nil if the waiter has joined an existing one.
func (i *Intake) addWaiter(encoded []byte, from *waiter) *submission {
	digest := sha256.Sum256(encoded)
	if existing := i.submissions[digest]; existing != nil {
		existing.waiters, from.submission = append(existing.waiters, from), existing
		if existing.queue != nil {
			existing.pushTicket(from.payer)
			i.admitting.Request(i.Scheduler, i.startAdmission)
			i.forwarding.Request(i.Scheduler, i.fillWindow)
		}
		return nil
	}
	if len(i.submissions) == 0 {
		i.submissions = map[schema.Hash]*submission{} // releases the buckets of a past storm
		i.estimator.resume(i.Scheduler.Now())
	}
	added := &submission{Request: ordering.Request{Encoded: encoded, Digest: digest}, waiters: []*waiter{from}, arrivedAt: i.Scheduler.Now()}
	i.submissions[digest], from.submission = added, added
	return added
}

func (i *Intake) startAdmission() {
	for i.jobCount < maxAdmissionJobs {
		var chunk []*submission
		for len(chunk) < ordering.VerificationChunk {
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
		i.checkSubmissions(chunk, func() {
			i.jobCount--
			i.startAdmission()
		})
	}
}

// checkSubmissions verifies submissions and runs them against the state, off the loop, then queues them.
func (i *Intake) checkSubmissions(chunk []*submission, done func()) {
	genesis, view, sweepStart := i.GetChain().GenesisHash(), i.Executor.GetView(), i.joinSweep(i.Scheduler.Now())
	var refusals []*schema.Refusal
	i.Scheduler.Go(sched.Urgent, func() {
		encoded := make([][]byte, len(chunk))
		for j, s := range chunk {
			encoded[j] = s.Encoded
		}
		for j, verified := range i.signatures.VerifyRequests(genesis, encoded) {
			chunk[j].Verified = verified
		}
		refusals = checkAgainstView(view, chunk, sweepStart)
	}, func() {
		for j, s := range chunk {
			if s.needsCurrentView(refusals[j]) {
				i.releaseTickets(s, false)
				i.unconfirmed = append(i.unconfirmed, s)
			} else {
				i.admitSubmission(s, refusals[j])
			}
		}
		i.confirmRefusals()
		i.fillWindow()
		done()
	})
}

// checkAgainstView returns the refusal of each verified submission, and sets the queue order of the others.
func checkAgainstView(view *state.View, submissions []*submission, sweepStart time.Duration) []*schema.Refusal {
	check, refusals := view.NewChecker(), make([]*schema.Refusal, len(submissions))
	for j, s := range submissions {
		refusals[j] = checkRequest(view, check, &s.Verified)
		if refusals[j] == nil {
			s.position = sweepStart + computeSweepOffset(s.Verified.Operation)
			s.deadline = s.position + computeUrgency(view, s.Verified.Operation)
		}
	}
	return refusals
}

// checkRequest does not judge a request by a state that is older than its author's.
func checkRequest(view *state.View, check func(*state.VerifiedRequest) *schema.Refusal, verified *state.VerifiedRequest) *schema.Refusal {
	if verified.Refusal == nil && schema.SequenceLogSize(verified.Sequence) > view.LogSize() {
		return protocol.RefuseFor(2*env.TickInterval, schema.Unavailable, "the request follows log size %d, and this replica has %d",
			schema.SequenceLogSize(verified.Sequence), view.LogSize())
	}
	return check(verified)
}

func computeUrgency(view *state.View, operation schema.Operation) time.Duration {
	if issue, isIssue := operation.(*schema.Issue); isIssue {
		if instance, found := view.FindInstance(issue.Name); found && instance.CertificateExpiry != 0 {
			return min(max(instance.CertificateExpiry.Time().Sub(view.Seal().Time.Time()), 0), maxDeadline)
		}
	}
	return newInstanceDeadline
}

func (i *Intake) admitSubmission(s *submission, refusal *schema.Refusal) {
	if refusal == nil && !s.IsControl() {
		refusal = i.CheckServing()
	}
	if refusal == nil {
		refusal = i.chargeAuthor(s)
	}
	i.releaseTickets(s, refusal == nil && !s.isDroppable())
	if refusal != nil {
		i.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
		return
	}
	s.admitted = true
	switch {
	case s.isDroppable():
		i.dropSubmission(s)
		return
	case s.waiters[0].client == nil:
		i.moveToWindow(s)
		return
	case s.IsControl():
		s.queue = &i.controlQueue
	default:
		s.queue = &i.queue
	}
	for _, w := range s.waiters {
		s.pushTicket(w.payer)
	}
}

// finishSubmission answers a submission's waiters and frees its slot in the window. Reply is nil if all are cancelled.
func (i *Intake) finishSubmission(s *submission, reply protocol.Message) {
	if i.submissions[s.Digest] != s {
		return
	}
	delete(i.submissions, s.Digest)
	i.releaseTickets(s, s.executed && !s.isReplay)
	if s.inWindow {
		s.inWindow = false
		i.windowRequests--
		i.windowLimit.ObserveAnswer(i.Scheduler.Now()-s.forwardedAt, i.hasBacklog())
		i.estimator.observeAnswer(i.Scheduler.Now(), s.forwardedAt)
		i.forwarding.Request(i.Scheduler, i.fillWindow)
	}
	switch reply := reply.(type) {
	case *protocol.Refused:
		i.counters.RefusedCount++
		i.reportRefusal(&s.Verified, &reply.Refusal)
	case *protocol.Committed:
		i.counters.CommittedCount++
		i.counters.Durations.Observe(i.Scheduler.Now() - s.arrivedAt)
	}
	for _, w := range s.waiters {
		if w.client == nil {
			w.reply(reply)
		} else {
			i.backlog.release(w.payer, s.Encoded)
			w.client.finishCall(w, reply)
		}
	}
}

// ReviewSubmissions ends the requests that were replayed, have become invalid or lack a quorum.
func (i *Intake) ReviewSubmissions() {
	i.unverified.TrackInteractiveAccounts(i.Scheduler.Now())
	i.queue.TrackInteractiveAccounts(i.Scheduler.Now())
	i.controlQueue.TrackInteractiveAccounts(i.Scheduler.Now())
	i.estimator.sampleDrainRate(i.Scheduler.Now(), i.hasBacklog())
	for _, s := range i.control {
		// Members do not time a request that has become invalid, so it would never be executed.
		// A client first waits for a batch to refuse it, since only that refusal is final.
		switch refusal := i.Executor.GetView().Check(&s.Verified); {
		case refusal == nil:
		case s.waiters[0].client == nil:
			i.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
		case i.Proposer.IsResendDue(s.forwardedAt):
			i.finishSubmission(s, &protocol.Refused{Refusal: *protocol.MarkForwarded(refusal)})
		}
	}
	i.completeLogged(minUnexecuted) // One that was logged in another encoding soon is among the oldest.
	if refusal := i.CheckQuorum(); refusal != nil {
		i.refuseClients(refusal)
	}
}

// refuseClients ends every client's request that has passed admission. One that has been forwarded
// may still commit; its author learns that by submitting it again.
func (i *Intake) refuseClients(refusal *schema.Refusal) {
	for _, s := range slices.Concat(i.forwarded, i.control, i.completion.awaitingHead, i.controlQueue.ListQueued(), i.queue.ListQueued()) {
		switch {
		case s.waiters[0].client == nil:
		case s.inWindow:
			i.finishSubmission(s, &protocol.Refused{Refusal: *protocol.MarkForwarded(refusal)})
		default:
			i.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
		}
	}
	i.removeExecuted()
}
