package blocking

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// An endpointState is what a Client remembers in order to keep its endpoints registered or withdrawn.
type endpointState struct {
	identities identitySet
	redo       redoLog
	// sender is 0 for an agent.
	sender schema.SenderID
	// excludedRequests holds the first *schema.Request of a call, by the ID of its fallback, if both outcomes are unknown.
	excludedRequests sync.Map
	// activeRotationCount is the number of calls of RotateHostKey that have not returned.
	activeRotationCount atomic.Int32

	mutex sync.Mutex
	// usedSenders holds the results of chooseEndpointSender. It is replaced, and never modified.
	usedSenders []schema.SenderID
	// onHostKeyChange may be nil. It is also called when the result of listSenders changes.
	onHostKeyChange func()
}

// startEndpointTasks precedes the start of the loop.
func (c *Client) startEndpointTasks() {
	c.identities.client = c
	c.core.Trust.Losses.Subscribe(func(loss trust.Loss) {
		if c.redo.markLost(loss) {
			c.runInBackground(c.repeatLostRequests)
		}
		c.identities.repeatRequests(func(i *Identity) bool { return loss.ContainsPosition(i.addressPosition) })
	})
	c.core.Submitter.HostKeyChanges.Subscribe(func(ed25519.PrivateKey) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.onHostKeyChange != nil {
			c.onHostKeyChange()
		}
	})
	if c.config.SendHeartbeats && c.config.HostKey != nil {
		c.core.Lifetime.After(0, func() {
			c.core.Lookups.KeepStarting(func(resolver *names.Resolver) {
				c.wrapResolver(resolver)
				c.runInBackground(c.maintainLiveness)
			})
		})
	}
}

// runInBackground starts a task that Close waits for. It returns false if the client is closed.
func (c *Client) runInBackground(task func()) bool {
	isOpen := c.addTask()
	if isOpen {
		go func() {
			defer c.tasks.Done()
			task()
		}()
	}
	return isOpen
}

// awaitCommit is Await for a request, which the redo log records. Operation is nil if the request is already signed.
func (c *Client) awaitCommit(ctx context.Context, operation schema.Operation, start func(*sched.Scope, func(*submit.Result, error))) (*submit.Result, error) {
	c.redo.startRequest(operation)
	result, err := Await(ctx, c, start)
	if err == nil && result.IsByHost {
		c.redo.recordInstanceChange(result.Request, result.Receipt)
		if result.Signers != nil {
			c.redo.recordRotation(result.Request, result.Signers, result.Receipt)
		}
	}
	if c.redo.finishRequest(operation) {
		c.runInBackground(c.repeatLostRequests)
	}
	return result, err
}

func (c *Client) getRecentHead(ctx context.Context) (*schema.Head, error) {
	return Await(ctx, c, c.core.Reader.GetRecentHead)
}

// mayHaveRotated reports whether a RotateHostKey of this client may have retired key, a result of getHostKey.
// The checks follow the order of a rotation's states, so they miss no concurrent transition.
func (c *Client) mayHaveRotated(ctx context.Context, key ed25519.PrivateKey) bool {
	if c.activeRotationCount.Load() > 0 {
		return true
	}
	hasUnknownOutcome := true
	_ = c.RunOnLoop(func() { hasUnknownOutcome = c.core.Submitter.HasPendingHostKey() }) // After Close, ctx has ended.
	return hasUnknownOutcome && (c.IsHostKeyDenied(ctx) || ctx.Err() != nil) || !key.Equal(c.getHostKey())
}

// submitAlternative commits operation only if the request of earlier, which is for the same instance, does not commit.
// Its error is earlier, unless the outcome of operation is unknown too.
func (c *Client) submitAlternative(ctx context.Context, earlier *submit.OutcomeUnknownError, operation schema.Operation) (*submit.Result, error) {
	if ctx.Err() != nil { // A request that is sent only to be cancelled would hide that of earlier.
		return nil, earlier
	}
	// With the same sequence number, at most one of the two commits.
	request, err := schema.NewRequest(c.config.GenesisHash, c.getHostKey(), earlier.Request.Sequence, earlier.Request.Expiry, operation)
	if err != nil {
		return nil, earlier
	}
	_, isIssue := operation.(*schema.Issue)
	result, err := c.awaitCommit(ctx, operation, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.Submitter.Execute(scope, submit.Request{Signed: request, NeedsCertificate: isIssue}, done)
	})
	if _, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err); isUnknown {
		c.recordExcludedRequest(request, earlier.Request)
	} else if err != nil {
		return nil, earlier
	}
	return result, err
}

// recordExcludedRequest lets a Submit of fallback return the entry of excluded. It deletes the expired records.
func (c *Client) recordExcludedRequest(fallback, excluded *schema.Request) {
	age := c.Head().Seal.Age
	for id, request := range c.excludedRequests.Range {
		if request.(*schema.Request).Expiry < age {
			c.excludedRequests.Delete(id)
		}
	}
	c.excludedRequests.Store(fallback.ID(c.config.GenesisHash), excluded)
}

// findExcludedRequest returns the request whose commit may have caused err, the error of fallback, or nil.
// Replicas check the author and the instance's owner before the sequence number.
func (c *Client) findExcludedRequest(fallback *schema.Request, err error) *schema.Request {
	if !peers.IsRejected(err, schema.Superseded) && !peers.IsRejected(err, schema.Unauthorized) && !peers.IsRejected(err, schema.Conflict) {
		return nil
	}
	stored, _ := c.excludedRequests.Load(fallback.ID(c.config.GenesisHash))
	excluded, _ := stored.(*schema.Request)
	return excluded
}
