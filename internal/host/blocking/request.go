package blocking

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// Prepare returns a request for operation, signed by author, that can commit during the next validity of log age.
func (c *Client) Prepare(ctx context.Context, operation schema.Operation, validity time.Duration, author ed25519.PrivateKey) (*schema.Request, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(*schema.Request, error)) {
		c.core.Submitter.Prepare(scope, operation, validity, author, done)
	})
}

// Submit commits a signed request and returns its verified receipt.
func (c *Client) Submit(ctx context.Context, request *schema.Request) (*schema.Receipt, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(*schema.Receipt, error)) { c.core.SubmitSigned(scope, request, done) })
}

// SubmitOnce is Submit for a request that nobody submits again. It cancels a rejected one with the key of its author.
func (c *Client) SubmitOnce(ctx context.Context, request *schema.Request, author ed25519.PrivateKey) (*schema.Receipt, error) {
	return c.execute(ctx, submit.Request{Signed: request, Signers: []ed25519.PrivateKey{author}})
}

// Execute signs a request for operation with the keys of author and approvers, and commits it once.
func (c *Client) Execute(ctx context.Context, operation schema.Operation, author ed25519.PrivateKey, approvers ...ed25519.PrivateKey) (*schema.Receipt, error) {
	request := submit.Request{Build: submit.Fixed(operation), Signers: append([]ed25519.PrivateKey{author}, approvers...)}
	return getReceipt(Await(ctx, c, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.Submitter.ExecuteAtLatestHead(scope, request, done)
	}))
}

func (c *Client) execute(ctx context.Context, request submit.Request) (*schema.Receipt, error) {
	return getReceipt(Await(ctx, c, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.Submitter.Execute(scope, request, done)
	}))
}

func getReceipt(result *submit.Result, err error) (*schema.Receipt, error) {
	if err != nil {
		return nil, err
	}
	return result.Receipt, nil
}
