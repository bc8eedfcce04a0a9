package blocking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// A call obtains one valid reply from any replica. Package calling chooses the replicas on the
// client's loop, and the caller's goroutine verifies their replies.
type call struct {
	// Call is a separate allocation, since its timers outlive it and must not retain the reply.
	*calling.Call[*replica]
	client  *Client
	message protocol.Message
	// accept verifies a reply. A *schema.Refusal counts as the replica's refusal, and any other
	// error as its lie.
	accept func(protocol.Message) error
	// isDropped, unless nil, is called after each admin recovery. If it holds, the call fails with errBranchDropped.
	isDropped func() bool
	// wasSent reports whether any replica may have received the message.
	wasSent bool
	// unrefused holds the replicas that may have forwarded the request. See rejection.go.
	unrefused []*replica
	// wakeup signals the end of an exchange.
	wakeup    chan struct{}
	startedAt time.Time

	mutex     sync.Mutex
	exchanges []*exchange
	asked     []*replica
}

func newCall[R protocol.Message](c *Client, message protocol.Message, accept func(R) error) *call {
	return &call{Call: new(calling.Call[*replica]), client: c, message: message, startedAt: time.Now(), wakeup: make(chan struct{}, 1), accept: func(message protocol.Message) error {
		reply, err := castReply[R](message)
		if err != nil {
			return err
		}
		return accept(reply)
	}}
}

// run returns nil once accept has, a *RejectedError, or an *UnavailableError.
func (c *call) run(ctx context.Context) error {
	rejections := make(chan *RejectedError, 1)
	c.Send = c.sendAttempt
	c.Reject = func(refusals []calling.Failure[*replica]) { rejections <- newRejectedError(refusals) }
	recovered := *c.client.trust.recovered.Load()
	c.client.replicas.startCall(c.Call)
	var probeTimer <-chan time.Time
	if c.IsRedundant {
		probeTimer = scheduleQuorumProbe(ctx)
	}
	for {
		select {
		case <-probeTimer:
			c.client.quorumProbe.probeMembers(c.client, c.listAskedReplicas())
		case <-c.wakeup:
			if c.verifyReplies() {
				return nil
			}
		case <-recovered:
			recovered = *c.client.trust.recovered.Load()
			if c.isDropped != nil && c.isDropped() {
				_ = c.cancelCall(errBranchDropped) // its failures precede the recovery
				return c.client.newUnavailableError(errBranchDropped, nil, 0)
			}
		case rejected := <-rejections:
			return c.confirmRejection(ctx, rejected)
		case <-ctx.Done():
			return c.cancelCall(context.Cause(ctx))
		case <-c.client.lifetime.Done():
			return c.cancelCall(ErrClosed)
		}
	}
}

func (c *call) sendAttempt(attempt *calling.Attempt[*replica]) (cancel func()) {
	message := c.message
	if submit, isSubmit := message.(*protocol.Submit); isSubmit && attempt.IsOptional {
		message = (*protocol.Hedge)(submit)
	}
	var hedge *transport.Hedge
	if attempt.IsOptional {
		hedge = describeHedge(c.client.replicas.caller)
		hedge.IsLate = attempt.Urgency == calling.Late
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	started := attempt.Replica.getConnection(hedge).startExchange(message, attempt, c.wakeup)
	c.exchanges = append(c.exchanges, started)
	if !slices.Contains(c.asked, attempt.Replica) {
		c.asked = append(c.asked, attempt.Replica)
	}
	if !started.isSubmit && !started.isHedge {
		return started.cancel
	}
	// A request that was sent stays pending until the call ends, since confirmRejection needs its reply.
	return started.cancelIfUnsent
}

// cancelExchanges must follow the end of the Call, after which the loop starts no exchange.
func (c *call) cancelExchanges() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range c.exchanges {
		e.cancel()
	}
}

func (c *call) listAskedReplicas() []*replica {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.asked)
}

// takeEndedExchange returns nil if every exchange is pending.
func (c *call) takeEndedExchange() (*exchange, exchangeState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, e := range c.exchanges {
		if state := e.getState(); state.isDone {
			c.exchanges, c.wasSent = slices.Delete(c.exchanges, i, i+1), c.wasSent || state.wasSent
			if state.mayBeForwarded() {
				c.unrefused = append(c.unrefused, e.attempt.Replica)
			}
			return e, state
		}
	}
	return nil, exchangeState{}
}

// verifyReplies finishes the attempts whose exchanges have ended, and reports whether one has succeeded.
func (c *call) verifyReplies() bool {
	for {
		ended, state := c.takeEndedExchange()
		if ended == nil {
			return false
		}
		err := state.err
		if err == nil {
			err = calling.ClassifyVerification(c.accept(state.reply))
		}
		member := ended.connection.getCurrentMemberID()
		c.client.replicas.loop.Post(func() {
			ended.attempt.Finish(member, err)
			if err == nil {
				c.cancelExchanges()
			}
		})
		if err == nil {
			return true
		}
	}
}

// cancelCall withdraws the attempts, and returns an error that says what each replica did last.
func (c *call) cancelCall(cause error) error {
	var failures []calling.Failure[*replica]
	c.client.replicas.runOnLoop(func() { failures = c.Cancel() })
	c.cancelExchanges()
	for _, e := range c.exchanges {
		c.wasSent = c.wasSent || e.getState().wasSent
	}
	return c.client.describeFailures(cause, failures, c.startedAt)
}

// newWaitError returns the error of a call that has waited for others since startedAt, with their failures.
func (c *Client) newWaitError(cause error, startedAt time.Time) *UnavailableError {
	var failures []calling.Failure[*replica]
	c.replicas.runOnLoop(func() { failures = c.replicas.caller.ListFailures(time.Since(startedAt)) })
	return c.describeFailures(cause, failures, startedAt)
}

// addQuorumLoss makes err match ErrNoQuorum if the client's calls since startedAt have found too many members down.
func (c *Client) addQuorumLoss(err error, startedAt time.Time) error {
	if described := c.newWaitError(err, startedAt); described.Is(ErrNoQuorum) && !errors.Is(err, ErrNoQuorum) {
		return fmt.Errorf("%w; %w%s", err, ErrNoQuorum, strings.TrimPrefix(described.Error(), ErrNoQuorum.Error()))
	}
	return err
}

func (c *Client) describeFailures(cause error, failures []calling.Failure[*replica], startedAt time.Time) *UnavailableError {
	var replicaErrors []ReplicaError
	failedMembers := make(map[schema.MemberID]bool)
	for _, failure := range c.quorumProbe.appendFailures(failures, startedAt) {
		replicaErrors = append(replicaErrors, ReplicaError{failure.Replica.getName(), failure.Err})
		if member := failure.Replica.getMember(); member != nil && isOutsideQuorum(failure.Err) {
			failedMembers[member.ID] = true
		}
	}
	slices.SortFunc(replicaErrors, func(a, b ReplicaError) int { return strings.Compare(a.Replica, b.Replica) })
	return c.newUnavailableError(cause, replicaErrors, len(failedMembers))
}

// isOutsideQuorum reports whether a replica's failure shows that it is not part of a working quorum.
func isOutsideQuorum(err error) bool {
	if refusal := getRefusal(err); refusal != nil {
		return refusal.Code == schema.Unavailable
	}
	return !errors.Is(err, calling.ErrNoResult) && !errors.Is(err, calling.ErrDialDeclined)
}

func (c *Client) newUnavailableError(cause error, failures []ReplicaError, failedCount int) *UnavailableError {
	err := &UnavailableError{Cause: cause, Replicas: failures, FailedCount: failedCount}
	if chain := c.Chain(); chain != nil {
		err.MemberCount, err.Quorum = len(chain.Latest().Members), chain.Latest().Quorum()
	}
	return err
}

func newRejectedError(refusals []calling.Failure[*replica]) *RejectedError {
	rejected, countByReason := new(RejectedError), make(map[string]int)
	for _, failure := range refusals {
		rejected.Members = append(rejected.Members, failure.Replica.getName())
		countByReason[getRefusal(failure.Err).Reason]++
	}
	slices.Sort(rejected.Members)
	rejected.Reasons = slices.Sorted(maps.Keys(countByReason))
	rejected.Refusal = *getRefusal(slices.MaxFunc(refusals, func(a, b calling.Failure[*replica]) int {
		return cmp.Compare(countByReason[getRefusal(a.Err).Reason], countByReason[getRefusal(b.Err).Reason])
	}).Err)
	return rejected
}

func getRefusal(err error) *schema.Refusal {
	refusal, _ := errors.AsType[*schema.Refusal](err)
	return refusal
}
