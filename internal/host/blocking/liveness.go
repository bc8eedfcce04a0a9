package blocking

import (
	"context"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const (
	// markUpTimeout doubles with each failure.
	markUpTimeout = 30 * time.Second
	// markCheckTimeout bounds the wait of a registration for the first lookup of the host's mark.
	markCheckTimeout = 3 * time.Second
	// withdrawalWaitTimeout bounds the wait of a MarkHostUp for pending withdrawals.
	withdrawalWaitTimeout = 3 * time.Second
)

// A livenessState is what heartbeats and the clearing of marks need to know about the client's requests.
type livenessState struct {
	mutex      sync.Mutex
	onDownMark func(context.Context)
	// markChecked, unless nil, is closed once a request may clear a mark from before the client's start.
	markChecked chan struct{}
}

func (s *livenessState) getMarkCheck() (onDownMark func(context.Context), markChecked <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.onDownMark, s.markChecked
}

func (s *livenessState) endMarkCheck() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.markChecked != nil {
		close(s.markChecked)
		s.markChecked = nil
	}
}

// maintainLiveness clears each mark that the cluster puts on this host, until the client is closed.
func (c *Client) maintainLiveness() {
	for c.lifetime.Err() == nil {
		c.watchDownMark()
	}
}

// watchDownMark returns when the client is closed or its host key or sender ID has changed.
func (c *Client) watchDownMark() {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	c.mutex.Lock()
	hostKey, senders := schema.PublicKeyOf(c.getHostKey()), c.listSenders()
	c.onHostKeyChange = cancel
	c.mutex.Unlock()
	var watches sync.WaitGroup
	for _, sender := range senders {
		query := names.GetDownHostQuery(hostKey, sender)
		watches.Go(func() {
			// The error is that of ctx, or ErrClosed: a reserved query does not share the limit of the program's watches.
			_ = c.resolver.Load().Watch(ctx, query, func(names.Answer, error) { c.clearDownMark(ctx, query, sender) })
		})
	}
	watches.Wait()
	sleepUnlessDone(c.lifetime, env.MinRetryDelay)
}

// clearDownMark repeats MarkHostUp or MarkSenderUp while a fresh answer to query has the mark.
func (c *Client) clearDownMark(ctx context.Context, query names.Query, sender schema.SenderID) {
	for attempt := 1; ctx.Err() == nil; attempt++ {
		answer, err := c.resolver.Load().Lookup(query)
		if err != nil {
			return
		}
		if len(answer.Endpoints) == 0 {
			c.identities.liveness.endMarkCheck()
			return
		}
		c.loop.Post(func() { c.core.Trust.ObserveHead(answer.Head) })
		c.commitWithdrawals(ctx)
		callCtx, cancel := context.WithTimeout(ctx, backoff.Compute(nil, markUpTimeout, DefaultValidity, attempt))
		_, err = c.executeAsHost(callCtx, schema.NewMarkUp(sender))
		cancel()
		delay := names.MaxStaleness // after which a fresh answer reflects the request
		switch rejected := submit.FindRejection(err); {
		case err == nil:
			c.config.Logger.Warn("the cluster had marked this host down; its endpoints are restored")
		case c.lifetime.Err() != nil: // Close ends the call before it cancels ctx.
		case ctx.Err() == nil && (rejected == nil || rejected.Refusal.Code != schema.Conflict):
			c.config.Logger.Warn("the cluster has marked this host down, and its endpoints cannot be restored", "error", err)
			delay = backoff.Compute(nil, env.MinRetryDelay, env.MaxRetryDelay, attempt)
		}
		sleepUnlessDone(ctx, delay)
	}
}

// commitWithdrawals precedes the clearing of a mark, which restores every endpoint with the health that the log last had.
func (c *Client) commitWithdrawals(ctx context.Context) {
	defer c.identities.liveness.endMarkCheck()
	ctx, cancel := context.WithTimeout(ctx, withdrawalWaitTimeout)
	defer cancel()
	if onDownMark, _ := c.identities.liveness.getMarkCheck(); onDownMark != nil {
		onDownMark(ctx)
	}
	for ctx.Err() == nil && c.identities.hasPendingWithdrawal() {
		sleepUnlessDone(ctx, lookupPollInterval)
	}
}

// mayClearMark reports whether a request may be for a monitored endpoint, which also clears the host's mark. Until
// the first check of that mark, a withdrawal may not, and another request waits.
func (c *Client) mayClearMark(ctx context.Context, isUnhealthy bool) bool {
	_, markChecked := c.identities.liveness.getMarkCheck()
	if markChecked == nil || isUnhealthy {
		return markChecked == nil
	}
	select {
	case <-markChecked:
	case <-ctx.Done():
	case <-time.After(markCheckTimeout):
		c.identities.liveness.endMarkCheck()
	}
	return true
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// getLimitingVersion returns the cluster's state version if that lacksEndpointOptions, and otherwise 0.
func (c *Client) getLimitingVersion(ctx context.Context) (uint16, error) {
	head, err := c.getRecentHead(ctx)
	if err != nil || !c.lacksEndpointOptions(head.Seal.StateVersion) {
		return 0, err
	}
	return head.Seal.StateVersion, nil
}

// completeOptions returns the options of a request with address, or nil if it needs none.
func (c *Client) completeOptions(ctx context.Context, address string, options schema.EndpointOptions) (_ *schema.EndpointOptions, err error) {
	if c.config.SendHeartbeats && address != "" {
		var head *schema.Head
		if head, err = c.getRecentHead(ctx); err == nil && head.Seal.StateVersion > 1 {
			options.Sender, options.IsMonitored = c.chooseEndpointSender(head.Seal.StateVersion), c.mayClearMark(ctx, options.IsUnhealthy)
		}
	}
	if err != nil || options.Equal(nil) {
		return nil, err
	}
	return &options, options.Validate(address)
}

// OnDownMark gives a new Client with SendHeartbeats a callback, which runs whenever the client finds its
// host marked down. The client clears the mark only after the callback and the withdrawals that it starts.
func (c *Client) OnDownMark(callback func(context.Context)) {
	state := &c.identities.liveness
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.onDownMark, state.markChecked = callback, make(chan struct{})
}
