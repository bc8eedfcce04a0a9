package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A call asks a replica again no sooner than after a backoff within these bounds, or after the
// replica's retry-after up to maxRetryAfter.
const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	maxRetryAfter = 5 * time.Second
)

// attemptTimeout is added to three times the replica's estimate to give the longest attempt.
const attemptTimeout = 15 * time.Second

var errNoResponse = errors.New("no response")

// A call obtains one valid reply from any replica. It runs on the caller's goroutine.
type call struct {
	client  *Client
	message protocol.Message
	// accept verifies a reply. A *schema.Refusal counts as the replica's refusal, and any other
	// error as its lie.
	accept func(protocol.Message) error
	// rotation makes the call start at a replica other than the home replica.
	rotation int
	// minHedgeDelay is the least time between the attempts of a call other than Submit.
	minHedgeDelay time.Duration
	// wasSent reports whether any replica may have received the message.
	wasSent bool

	wakeup  chan struct{}
	targets []*target
	// checkAt is the next time to consider a hedge.
	checkAt time.Time
	// checksOnWakeup makes any wakeup before checkAt a check as well.
	checksOnWakeup bool
	// hasHedgedEarly is set by the first check of a pending Submit.
	hasHedgedEarly bool
	// surveyAt, unless zero, is when to probe all replicas.
	surveyAt time.Time
	// isSurveying is set from then on. No replica may decline such a probe, or it would pass for busy.
	isSurveying bool
	// ownProbe is the latest GetEstimate to the replica of the only attempt.
	ownProbe *exchange
	// confirmedBusyAt is when the probes of f other replicas last agreed that the cluster is busy.
	confirmedBusyAt time.Time
	// pauseEnd delays all attempts after f+1 members have reported overload.
	pauseEnd time.Time
}

// A target is a call's record of one replica.
type target struct {
	*replica
	// attempt is the exchange of the call's message and probe that of a GetEstimate, while pending.
	attempt, probe *exchange
	// earlyHedge is the exchange of a Hedge, until the replica accepts it and it becomes the attempt.
	earlyHedge *exchange
	// estimate is that of the last probe. HedgeAt, unless zero, is when it justifies an attempt here.
	estimate estimate
	hedgeAt  time.Time

	failureCount int
	retryAt      time.Time
	// busyUntil delays probes and hedges after the replica has declined a speculative dial.
	busyUntil time.Time
	// err is the latest failure. If it is a refusal, refuser is the member that authenticated.
	err     error
	refuser *schema.Member
}

func newCall[R protocol.Message](c *Client, message protocol.Message, accept func(R) error) *call {
	return &call{client: c, message: message, wakeup: make(chan struct{}, 1), accept: func(message protocol.Message) error {
		reply, err := castReply[R](message)
		if err != nil {
			return err
		}
		return accept(reply)
	}}
}

// run returns nil once accept has, a *RejectedError, or an *UnavailableError.
func (c *call) run(ctx context.Context) error {
	defer c.cancelAttempts()
	if deadline, ok := ctx.Deadline(); ok && c.isSubmit() {
		c.surveyAt = deadline.Add(-min(surveyLead, time.Until(deadline)/2))
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		if c.collectEarlyHedges(); c.collectAttempts() {
			return nil
		}
		if rejected := c.findRejection(); rejected != nil {
			return rejected
		}
		if ctx.Err() != nil {
			return c.describeFailure(context.Cause(ctx))
		}
		if c.client.lifetime.Err() != nil {
			return c.describeFailure(ErrClosed)
		}
		timer.Reset(time.Until(c.advance(time.Now())))
		select {
		case <-c.wakeup:
		case <-timer.C:
		case <-ctx.Done():
		case <-c.client.lifetime.Done():
		}
	}
}

// collectAttempts handles the attempts that have ended, and reports whether one has succeeded.
func (c *call) collectAttempts() bool {
	for _, t := range c.targets {
		attempt := t.attempt
		if attempt == nil {
			continue
		}
		state := attempt.getState()
		if !state.isDone() && time.Since(attempt.startedAt) > attemptTimeout+3*max(0, state.dueAt.Sub(attempt.startedAt)) {
			attempt.cancel()
			state = attempt.getState()
		}
		if !state.isDone() {
			continue
		}
		t.attempt, c.wasSent = nil, c.wasSent || state.wasSent
		err := state.err
		if err == nil {
			if err = c.accept(state.reply); err == nil {
				c.recordWinner(t, attempt)
				return true
			}
			if getRefusal(err) == nil {
				t.penalize(maxPenalty)
				err = fmt.Errorf("invalid reply: %w", err)
			}
		}
		c.recordFailure(t, attempt, err)
		c.checkAt = time.Time{}
	}
	return false
}

// recordWinner penalizes the replicas that started earlier and are not done, or that refused for good.
func (c *call) recordWinner(winner *target, attempt *exchange) {
	winner.recordSuccess()
	for _, t := range c.targets {
		if attempt.isEarlyHedge && t.attempt != nil {
			t.awaitOutdoneAttempt()
		}
		refusal := getRefusal(t.err)
		isLate := t.attempt != nil && !t.attempt.isEarlyHedge && t.attempt.startedAt.Before(attempt.startedAt)
		if t != winner && (isLate || (refusal != nil && !refusal.Code.Temporary())) {
			t.penalize(penaltyOutdone)
		}
		if isLate {
			t.attempt.connection.cancelNeglected(t.attempt, attempt.startedAt)
		}
	}
}

func (c *call) recordFailure(t *target, failed *exchange, err error) {
	if errors.Is(err, errBusy) {
		t.busyUntil = t.getBusyUntil()
		return
	}
	t.failureCount++
	t.err, t.refuser = err, nil
	delay := computeBackoff(minRetryDelay, maxRetryDelay, t.failureCount)
	refusal := getRefusal(err)
	if refusal != nil {
		t.refuser = failed.connection.getPeer()
		delay = max(delay, addJitter(min(refusal.RetryAfter, maxRetryAfter)*5/4))
	}
	if refusal == nil || refusal.Code.Temporary() {
		t.penalize(penaltyUnavailable)
	}
	t.retryAt = time.Now().Add(delay)
	if refusal == nil || refusal.Code != schema.Overloaded {
		return
	}
	// Once an honest member is overloaded, asking the remaining ones only adds to the load.
	if refusers := c.listRefusers(schema.Overloaded); len(refusers) > c.getMaxFaulty() {
		c.pauseEnd = slices.MinFunc(refusers, func(a, b *target) int { return a.retryAt.Compare(b.retryAt) }).retryAt
		for _, refuser := range refusers {
			refuser.refuser = nil
		}
	}
}

// listRefusers returns a target for each current member whose latest answer is a refusal with code.
func (c *call) listRefusers(code schema.RefusalCode) []*target {
	var refusers []*target
	for _, t := range c.targets {
		if t.refuser == nil || getRefusal(t.err).Code != code || c.client.Chain().Latest().ByKey(t.refuser.SigningKey) == nil {
			continue
		}
		if !slices.ContainsFunc(refusers, func(other *target) bool { return other.refuser.ID == t.refuser.ID }) {
			refusers = append(refusers, t)
		}
	}
	return refusers
}

// findRejection returns an error if f+1 members have given the same permanent refusal.
func (c *call) findRejection() *RejectedError {
	for _, t := range c.targets {
		refusal := getRefusal(t.err)
		if refusal == nil || refusal.Code.Temporary() {
			continue
		}
		refusers := c.listRefusers(refusal.Code)
		if len(refusers) <= c.getMaxFaulty() {
			continue
		}
		rejected, countByReason := new(RejectedError), make(map[string]int)
		for _, refuser := range refusers {
			rejected.Members = append(rejected.Members, refuser.refuser.Name)
			refusal := getRefusal(refuser.err)
			if countByReason[refusal.Reason]++; countByReason[refusal.Reason] >= countByReason[rejected.Refusal.Reason] {
				rejected.Refusal = *refusal
			}
		}
		slices.Sort(rejected.Members)
		return rejected
	}
	return nil
}

func getRefusal(err error) *schema.Refusal {
	refusal, _ := errors.AsType[*schema.Refusal](err)
	return refusal
}

func (c *call) getMaxFaulty() int {
	if chain := c.client.Chain(); chain != nil {
		return chain.Latest().MaxFaulty()
	}
	return schema.MaxMembers
}

// listCandidates returns the targets without a pending attempt: first those that have failed this
// call least often, and among these the client's preferred ones.
func (c *call) listCandidates() []*target {
	ranked := c.client.replicas.rank()
	candidates := make([]*target, 0, len(ranked))
	for i := range ranked {
		r := ranked[(i+c.rotation)%len(ranked)]
		index := slices.IndexFunc(c.targets, func(t *target) bool { return t.replica == r })
		if index < 0 {
			index, c.targets = len(c.targets), append(c.targets, &target{replica: r})
		}
		if t := c.targets[index]; t.attempt == nil {
			candidates = append(candidates, t)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *target) int { return a.failureCount - b.failureCount })
	return candidates
}

func (c *call) cancelAttempts() {
	for _, t := range c.targets {
		if c.cancelEarlyHedge(t); t.attempt != nil {
			t.attempt.cancel()
			c.wasSent = c.wasSent || t.attempt.getState().wasSent
		}
	}
}

// describeFailure reports what each replica that was asked did last.
func (c *call) describeFailure(cause error) error {
	var failures []ReplicaError
	failedMembers := make(map[schema.MemberID]bool)
	for _, t := range c.targets {
		hasFailed, err := t.describeState()
		if err != nil {
			failures = append(failures, ReplicaError{t.getName(), err})
		}
		if member := t.getMember(); member != nil && hasFailed {
			failedMembers[member.ID] = true
		}
	}
	slices.SortFunc(failures, func(a, b ReplicaError) int { return strings.Compare(a.Replica, b.Replica) })
	return c.client.newUnavailableError(cause, failures, len(failedMembers))
}

// describeState returns whether the replica is outside any quorum, and its latest failure or delay.
func (t *target) describeState() (hasFailed bool, err error) {
	if t.attempt != nil {
		if state := t.attempt.getState(); !state.dueAt.IsZero() {
			return false, errors.New("accepted the request and did not commit it in time")
		} else if t.err == nil {
			return state.isSilent, errNoResponse
		}
	}
	if t.err == nil && t.probe != nil && time.Since(t.probe.startedAt) > minSilence && t.probe.getState().isSilent {
		return true, errNoResponse
	}
	refusal := getRefusal(t.err)
	return t.err != nil && (refusal == nil || refusal.Code == schema.Unavailable), t.err
}

func (c *Client) newUnavailableError(cause error, failures []ReplicaError, failedCount int) error {
	err := &UnavailableError{Cause: cause, Replicas: failures, FailedCount: failedCount}
	if chain := c.Chain(); chain != nil {
		err.MemberCount, err.Quorum = len(chain.Latest().Members), chain.Latest().Quorum()
	}
	return err
}
