package blocking

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxRequestsInFlight fills the five replicas that still work when two of seven have failed.
const maxRequestsInFlight = 5 * calling.MaxAttemptsPerReplica

// A commitCheck verifies the reply that claims to commit request.
type commitCheck func(chain *verify.Chain, request *schema.Request, reply *protocol.Committed) error

// Prepare returns a request for operation, signed by author, that can commit during the next
// validity of log age. Further admins approve it offline with Request.Approve; Submit commits it.
func (c *Client) Prepare(ctx context.Context, operation schema.Operation, validity time.Duration, author ed25519.PrivateKey) (*schema.Request, error) {
	if validity <= 0 || validity > schema.MaxAdminValidity {
		return nil, invalid.Errorf("validity is %v, expected a positive duration of at most %v", validity, schema.MaxAdminValidity)
	}
	head, err := c.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	request, err := c.buildRequest(head, operation, validity, []ed25519.PrivateKey{author})
	if err != nil {
		return nil, err
	}
	schema.SignRequests(c.config.GenesisHash, author, request)
	return request, nil
}

// Submit commits a signed request and returns its verified receipt. If the request has already
// committed and has not expired, the receipt is that of the original entry.
//
// The error is a *RejectedError if this call has not changed the log, an *UnavailableError if it has not
// sent the request to any replica, and otherwise an *OutcomeUnknownError.
func (c *Client) Submit(ctx context.Context, request *schema.Request) (*schema.Receipt, error) {
	release, err := c.acquireRequestSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	head, err := c.getRecentHead(ctx)
	if err != nil {
		return nil, err
	}
	receipt, err := c.submit(ctx, head, request, checkCommit)
	if IsRejected(err, schema.Superseded) || IsRejected(err, schema.Unauthorized) || IsRejected(err, schema.Conflict) {
		// The excluded request may have committed, since replicas check the author and the instance's owner before
		// the sequence number. Both requests have the same one, so at most one of them commits.
		if excluded, found := c.excludedRequests.Load(request.ID(c.config.GenesisHash)); found {
			request = excluded.(*schema.Request)
			receipt, err = c.submit(ctx, head, request, checkCommit)
		}
	}
	if err == nil {
		if hostKey := c.getHostKey(); hostKey != nil && request.Author == schema.PublicKeyOf(hostKey) {
			c.redo.recordInstanceChange(request, receipt)
		}
		c.completeRotation(request, receipt)
	}
	return receipt, err
}

// Execute signs a request for operation with the keys of author and approvers, and commits it once. It signs
// another only if the request is superseded or has expired, and has not committed. Its errors are Submit's.
func (c *Client) Execute(ctx context.Context, operation schema.Operation, author ed25519.PrivateKey, approvers ...ed25519.PrivateKey) (*schema.Receipt, error) {
	// Not every operation is refused as superseded, so its author must see the latest head.
	if _, err := c.GetHead(ctx); err != nil {
		return nil, err
	}
	return c.execute(ctx, operation, append([]ed25519.PrivateKey{author}, approvers...), checkCommit)
}

func checkCommit(chain *verify.Chain, request *schema.Request, reply *protocol.Committed) error {
	return chain.VerifyCommit(&reply.Receipt, request)
}

// execute is Execute with a head that may come from one replica.
func (c *Client) execute(ctx context.Context, operation schema.Operation, signers []ed25519.PrivateKey, check commitCheck) (*schema.Receipt, error) {
	release, err := c.acquireRequestSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	head, err := c.getRecentHead(ctx)
	if err != nil {
		return nil, err
	}
	request, receipt, err := c.signAndSubmit(ctx, head, operation, signers, check, nil)
	// With either code the request has not committed, and no longer can. Each repetition needs a larger head.
	for IsRejected(err, schema.Superseded) || IsRejected(err, schema.Expired) {
		sent := request
		if head, err = c.getLargerHead(ctx, head.Size); err != nil {
			return nil, c.newOutcomeUnknownError(sent, err)
		}
		request, receipt, err = c.signAndSubmit(ctx, head, operation, signers, check, nil)
		_, isUnavailable := errors.AsType[*UnavailableError](err)
		if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnavailable && !isUnknown {
			return nil, c.newOutcomeUnknownError(sent, err)
		}
	}
	return receipt, err
}

// submitAlternative commits operation only if the request of earlier, which is for the same instance, does not commit.
// Its error is earlier, unless the outcome of operation is unknown too.
func (c *Client) submitAlternative(ctx context.Context, earlier *OutcomeUnknownError, operation schema.Operation, signers []ed25519.PrivateKey, check commitCheck) (*schema.Receipt, error) {
	if ctx.Err() != nil { // A request that is sent only to be cancelled would hide that of earlier.
		return nil, earlier
	}
	_, receipt, err := c.signAndSubmit(ctx, c.Head(), operation, signers, check, earlier.Request)
	if unknown, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown {
		c.recordExcludedRequest(unknown.Request, earlier.Request)
	} else if err != nil {
		return nil, earlier
	}
	return receipt, err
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

// signAndSubmit copies the sequence number and the expiry of excluded, unless that is nil, so that at most one of the two requests commits.
func (c *Client) signAndSubmit(
	ctx context.Context, head *schema.Head, operation schema.Operation, signers []ed25519.PrivateKey, check commitCheck, excluded *schema.Request,
) (*schema.Request, *schema.Receipt, error) {
	c.redo.startRequest(operation)
	defer func() {
		if c.redo.finishRequest(operation) {
			c.runInBackground(c.repeatLostRequests)
		}
	}()
	request, err := c.buildRequest(head, adaptToStateVersion(operation, head), c.config.Validity, signers)
	if err != nil {
		return nil, nil, err
	}
	if excluded != nil {
		request.Sequence, request.Expiry = excluded.Sequence, excluded.Expiry
	}
	if issue, isIssue := operation.(*schema.Issue); isIssue && head.Seal.StateVersion >= 2 {
		c.requestSigner.signIssue(c.config.GenesisHash, signers[0], request, issue.Name)
		defer c.requestSigner.finishRequest()
	} else {
		schema.SignRequests(c.config.GenesisHash, signers[0], request)
	}
	isHostRequest := signers[0].Equal(c.getHostKey()) // A rotation may complete before the receipt arrives.
	receipt, err := c.submit(ctx, head, request, check)
	if err == nil && isHostRequest {
		c.redo.recordInstanceChange(request, receipt)
		c.redo.recordRotation(request, signers, receipt)
	}
	return request, receipt, err
}

// buildRequest returns a request that lacks only the signature of its author, who is signers[0].
func (c *Client) buildRequest(head *schema.Head, operation schema.Operation, validity time.Duration, signers []ed25519.PrivateKey) (*schema.Request, error) {
	for _, key := range signers {
		if len(key) != ed25519.PrivateKeySize {
			return nil, invalid.Errorf("signing key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
		}
	}
	request := &schema.Request{Author: schema.PublicKeyOf(signers[0]), Operation: operation}
	if _, err := wire.Encode(request); err != nil {
		return nil, invalid.Errorf("encode %T: %w", operation, err)
	}
	c.mutex.Lock()
	c.discardDroppedSequence()
	c.sequence, request.Expiry = schema.DrawSequenceAndExpiry(c.sequence, head.Size, &head.Seal, validity)
	request.Sequence = c.sequence
	c.mutex.Unlock()
	for _, key := range signers[1:] {
		request.Approve(c.config.GenesisHash, key)
	}
	return request, nil
}

func (c *Client) acquireRequestSlot(ctx context.Context) (release func(), err error) {
	startedAt := time.Now()
	select {
	case c.requestSlots <- struct{}{}:
		return func() { <-c.requestSlots }, nil
	case <-ctx.Done():
		return nil, c.newWaitError(context.Cause(ctx), startedAt)
	}
}

// submit sends request. The client has verified head before the request could leave it.
func (c *Client) submit(ctx context.Context, head *schema.Head, request *schema.Request, check commitCheck) (*schema.Receipt, error) {
	encoded, err := encodeRequest(request)
	if err != nil {
		return nil, err
	}
	if change, isChange := request.Operation.(*schema.SetParameters); isChange {
		if err := c.checkClockSkew(ctx, change.Parameters.MaxClockSkew); err != nil {
			return nil, err
		}
	}
	var receipt *schema.Receipt
	sentEpoch := c.Chain().Epoch()
	call := newCall(c, &protocol.Submit{Request: encoded}, func(reply *protocol.Committed) error {
		receipt = &reply.Receipt
		return cmp.Or(check(c.Chain(), request, reply), c.checkReceiptIsKept(receipt), c.checkHeadEpoch(&receipt.Head, sentEpoch))
	})
	call.IsRedundant = true
	// Under state version 3 the log is padded beyond the request, which is then superseded.
	call.isDropped = func() bool {
		return schema.SequenceLogSize(request.Sequence) > c.Head().Size && c.mayBeDropped(head, head.Size)
	}
	err = call.run(ctx)
	switch _, isUnavailable := errors.AsType[*UnavailableError](err); {
	case isUnavailable && (call.wasSent || request.Path != nil): // Another request may have published a shared signature.
		err = c.newOutcomeUnknownError(request, err)
	case IsRejected(err, schema.Expired):
		receipt, err = c.resolveExpiry(ctx, head, request, check, err)
	}
	if err != nil {
		return nil, err
	}
	c.trust.observeHead(&receipt.Head)
	c.registrations.recordCommit(request.Operation, receipt.Index)
	return receipt, nil
}

func encodeRequest(request *schema.Request) ([]byte, error) {
	encoded, err := wire.Encode(request)
	if err == nil && len(encoded) > schema.MaxRequestLength {
		err = invalid.Errorf("%d bytes exceed the maximum of %d", len(encoded), schema.MaxRequestLength)
	}
	if err != nil {
		return nil, invalid.Errorf("encode request: %w", err)
	}
	return encoded, nil
}
