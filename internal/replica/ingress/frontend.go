package ingress

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/stall"
	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// Config holds the inputs of a Frontend.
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
		ForwardRequests(requests []*ordering.Request, isUrgent, mayBundle bool)
		IsResendDue(sentAt time.Duration) bool
	}
	Executor interface {
		CountWithdrawingHosts() int
		GetSlot() uint64
		GetView() *state.View
		IsLogged(r *ordering.Request) bool
		VerifyRequests(encoded [][]byte) []state.VerifiedRequest
		PredictFirstIndex(slot uint64) (index int64, predictable bool)
	}
	Committer interface {
		GetExecutionLag() int64
		GetHead() *schema.Head
	}
	Signer interface {
		BuildReply(index int64, head *schema.Head, signature *schema.Signature) protocol.Message
		Sign(targets []issuer.Target, lane issuer.Lane, timeout time.Duration, done func(issuer.Target, schema.Signature, error))
		SignEarly(targets []issuer.Target)
		SignRSA(target rsaissuer.Target, isUrgent bool, done func([]byte, error))
		BuildRSAReply(target rsaissuer.Target, head *schema.Head, signature []byte) protocol.Message
		SignHead(head *schema.Head, lane issuer.Lane, timeout time.Duration, done func(*schema.Head, error))
	}
	// StoreCheckpoint calls done, with nil once a quorum has stored a checkpoint of size, which SignHead has signed.
	StoreCheckpoint func(size int64, timeout time.Duration, done func(error))
	// GetRoundTrip returns the time within which a quorum answers, or zero. GetMinRoundTrip omits the members' load.
	GetRoundTrip, GetMinRoundTrip func() time.Duration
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

// The Frontend is the entry replica's path from a request's arrival to its execution: check it,
// queue it, forward a window of the queue, and resend what the leader does not propose.
type Frontend struct {
	Config
	// submissions holds every unanswered request by the digest of its encoding.
	submissions map[schema.Hash]*submission
	// window has those that are inWindow. Each request of each batch is looked up, and this map stays in the processor's cache.
	window  map[schema.Hash]*submission
	backlog backlog
	// rsaBacklog counts the RSA requests in the window, which windowRequests omits.
	rsaBacklog backlog

	arrivals  admission.SharedQueue[*submission]
	admitting sched.DeferredCall
	jobCount  int
	// nextAdmission is admissionInterval after the last job that emptied arrivals.
	nextAdmission       time.Duration
	isAdmissionTimerSet bool

	queue, controlQueue admission.SharedQueue[*submission]
	forwarding          sched.DeferredCall
	sweepStart          time.Duration
	// forwarded and control hold what has left the queues and has not been executed.
	forwarded, control []*submission
	// The last unsentCount of forwarded have yet to be sent.
	unsentCount int
	// checkingCount requests have left the queue for their checks. They count toward the window, as do their checkingCost.
	checkingCount, checkingCost int
	unexecutedCost              int
	// The window also covers executed requests until they are answered, so signing has no backlog.
	windowRequests int
	// reservedCount is that of the unanswered submissions with usesReserve.
	reservedCount int
	windowLimit   admission.WindowLimit
	windowTimer   statetimer.Timer
	stall         stall.Allowance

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
	// StageDurations divides the sum of Durations.
	StageDurations StageDurations
}

// Init prepares an empty Frontend.
func (f *Frontend) Init(config Config) {
	f.Config, f.window, f.backlog, f.rsaBacklog = config, map[schema.Hash]*submission{}, newBacklog(), newBacklog()
	f.completion = completion{Config: &f.Config, finishSubmission: f.finishSubmission}
}

// GetCounters returns a copy of the counters.
func (f *Frontend) GetCounters() Counters { return f.counters }

// GetLatency returns the smoothed time from forwarding a request to answering it.
func (f *Frontend) GetLatency() time.Duration { return f.estimator.latency }

// FindAdmitted returns the unanswered request with digest if it is in the window, or nil.
func (f *Frontend) FindAdmitted(digest schema.Hash) *ordering.Request {
	if s := f.window[digest]; s != nil {
		return &s.Request
	}
	return nil
}

// CountUnanswered returns the number of requests in all stages.
func (f *Frontend) CountUnanswered() int { return len(f.submissions) }

// A submission is a request together with those who wait for it.
type submission struct {
	ordering.Request
	waiters []*waiter
	// awaitedCount waiters are not cancelled. duplicateCounts counts all calls after the first, and is nil without any.
	awaitedCount    int
	duplicateCounts map[duplicateSource]int
	// admitted is set once Verified is valid.
	admitted bool
	// unloggedSize is the size of a log in which its check has not found it, or 0.
	unloggedSize int64
	// The order is valid from wasQueued on. Until admitted it is only what the request claims.
	wasQueued                     bool
	priority                      schema.Priority
	arrivedAt, deadline, position time.Duration
	// queue is the one in which its tickets wait, or nil.
	queue   *admission.SharedQueue[*submission]
	tickets []*admission.Ticket[*submission]
	// isReplay says that it was in the log before it entered the window, and is no failover.
	isReplay bool
	// rsaPayer holds its slot in the RSA backlog.
	rsaPayer admission.Payer

	timing
	inWindow, executed bool
	// usesReserve is set if it has left the queue within interactiveReserve.
	usesReserve bool
	// forwardedAt is when it entered the window.
	forwardedAt time.Duration
	stageEnds   StageDurations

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
func (f *Frontend) submitRequest(encoded []byte, from *waiter) *schema.Refusal {
	digest := sha256.Sum256(encoded)
	existing := f.submissions[digest]
	if refusal := f.reserveBacklog(from.payer, encoded); refusal != nil {
		return refusal
	}
	switch {
	case existing == nil:
		added := f.addSubmission(encoded, digest, from)
		added.queue = &f.arrivals
		added.pushTicket(from.payer)
		f.admitting.Request(f.Scheduler, f.startAdmission)
	case existing.countDuplicate(from):
		f.joinSubmission(existing, from)
	default:
		f.backlog.release(from.payer, getBacklogCharge(from.payer.Account, encoded))
		return protocol.MarkForwarded(protocol.RefuseFor(time.Second, schema.Overloaded, "%s has the request, and %d further calls for it from the same share", f.Name, maxDuplicates))
	}
	return nil
}

// SubmitOwn takes one of the replica's own requests, ahead of all queues.
func (f *Frontend) SubmitOwn(encoded []byte, reply func(protocol.Message)) {
	digest, own := sha256.Sum256(encoded), &waiter{reply: reply}
	if existing := f.submissions[digest]; existing != nil {
		f.joinSubmission(existing, own)
	} else {
		f.checkSubmissions([]*submission{f.addSubmission(encoded, digest, own)}, func() {})
	}
}

func (f *Frontend) joinSubmission(s *submission, from *waiter) {
	s.waiters, from.submission = append(s.waiters, from), s
	if s.awaitedCount++; s.queue != nil {
		s.pushTicket(from.payer)
		f.admitting.Request(f.Scheduler, f.startAdmission)
		f.forwarding.Request(f.Scheduler, f.fillWindow)
	}
}

func (f *Frontend) addSubmission(encoded []byte, digest schema.Hash, from *waiter) *submission {
	if len(f.submissions) == 0 {
		f.submissions = map[schema.Hash]*submission{} // releases the buckets of a past storm
	}
	if len(f.submissions) == f.rsaBacklog.total.GetTotal() {
		f.estimator.resume(f.Scheduler.Now())
	}
	added := &submission{Request: ordering.Request{Encoded: encoded, Digest: digest}, waiters: []*waiter{from}, awaitedCount: 1, priority: schema.PriorityService, arrivedAt: f.Scheduler.Now()}
	f.submissions[digest], from.submission = added, added
	return added
}

// finishSubmission answers a submission's waiters and frees its slot in the window. Reply is nil if all are cancelled.
func (f *Frontend) finishSubmission(s *submission, reply protocol.Message) {
	if f.submissions[s.Digest] != s {
		return
	}
	delete(f.submissions, s.Digest)
	now := f.Scheduler.Now()
	f.releaseTickets(s, s.executed && !s.isReplay)
	f.releaseReserve(s)
	if s.inWindow {
		delete(f.window, s.Digest)
		if s.inWindow = false; s.usesRSA() {
			f.rsaBacklog.release(s.rsaPayer, 1)
		} else {
			f.windowRequests--
			f.windowLimit.ObserveAnswer(now, now-s.forwardedAt, f.computeBacklogTime(roundTripsToAnswer))
			f.estimator.observeAnswer(now, s.forwardedAt)
		}
		f.forwarding.Request(f.Scheduler, f.fillWindow)
	}
	switch reply := reply.(type) {
	case *protocol.Refused:
		f.counters.RefusedCount++
		f.reportRefusal(&s.Verified, &reply.Refusal)
	case *protocol.Committed:
		f.counters.CommittedCount++
		f.counters.Durations.Observe(now - s.arrivedAt)
		s.stageEnds[stageQueue], s.stageEnds[stageHead] = s.forwardedAt, now
		f.counters.StageDurations.addRequest(s.arrivedAt, &s.stageEnds)
	}
	for _, w := range s.waiters {
		if w.client == nil {
			w.reply(reply)
		} else {
			f.backlog.release(w.payer, getBacklogCharge(w.payer.Account, s.Encoded))
			w.client.finishCall(w, reply)
		}
	}
}

// ReviewSubmissions ends the requests that were replayed, have become invalid or lack a quorum.
func (f *Frontend) ReviewSubmissions() {
	for _, queue := range []*admission.SharedQueue[*submission]{&f.arrivals, &f.queue, &f.controlQueue} {
		queue.TrackInteractiveAccounts(f.Scheduler.Now(), f.countInTransit()/bulkTransitDivisor)
	}
	f.estimator.sampleDrainRate(f.Scheduler.Now(), f.hasBacklog())
	for _, s := range f.control {
		// Members do not time a request that has become invalid, so it would never be executed.
		// A client first waits for a batch to refuse it, since only that refusal is final.
		switch refusal := f.Executor.GetView().Check(&s.Verified); {
		case refusal == nil:
		case s.waiters[0].client == nil:
			f.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
		case f.Proposer.IsResendDue(s.forwardedAt):
			f.finishSubmission(s, &protocol.Refused{Refusal: *protocol.MarkForwarded(refusal)})
		}
	}
	f.completeLogged(minUnexecuted) // One that was logged in another encoding soon is among the oldest.
	if refusal := f.CheckQuorum(); refusal != nil {
		f.refuseClients(refusal)
	}
}

// refuseClients ends every client's request that has passed admission. One that has been forwarded
// may still commit; its author learns that by submitting it again.
func (f *Frontend) refuseClients(refusal *schema.Refusal) {
	for _, s := range slices.Concat(f.forwarded, f.control, f.completion.awaitingHead, f.controlQueue.ListQueued(), f.queue.ListQueued()) {
		switch {
		case s.waiters[0].client == nil:
		case s.inWindow:
			f.finishSubmission(s, &protocol.Refused{Refusal: *protocol.MarkForwarded(refusal)})
		default:
			f.finishSubmission(s, &protocol.Refused{Refusal: *refusal})
		}
	}
	f.removeExecuted()
}
