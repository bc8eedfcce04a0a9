package client

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Prepare returns a request for operation, signed by author, that can commit during the next
// validity of log age. Further admins approve it offline with Request.Approve; Submit commits it.
func (c *Client) Prepare(ctx context.Context, operation schema.Operation, validity time.Duration, author ed25519.PrivateKey) (*schema.Request, error) {
	return c.inner.Prepare(ctx, operation, validity, author)
}

// Submit commits a signed request and returns its verified receipt. If the request has already
// committed and has not expired, the receipt is that of the original entry.
//
// The error is a *RejectedError if this call has not changed the log, an *UnavailableError if it has not
// sent the request to any replica, and otherwise an *OutcomeUnknownError.
func (c *Client) Submit(ctx context.Context, request *schema.Request) (*schema.Receipt, error) {
	return c.inner.Submit(ctx, request)
}

// Execute signs a request for operation with the keys of author and approvers, and commits it once. It signs
// another only if the request is superseded or has expired, and has not committed. Its errors are Submit's,
// and it cancels a request before it reports its rejection.
func (c *Client) Execute(ctx context.Context, operation schema.Operation, author ed25519.PrivateKey, approvers ...ed25519.PrivateKey) (*schema.Receipt, error) {
	return c.inner.Execute(ctx, operation, author, approvers...)
}
