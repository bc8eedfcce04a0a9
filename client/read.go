package client

import (
	"context"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// GetChain asks all members for their epoch chain and returns the longest. It needs no quorum.
func (c *Client) GetChain(ctx context.Context) (*verify.Chain, error) {
	return c.inner.GetChain(ctx)
}

// GetHead asks all members for their latest head and returns the largest. It needs no quorum, so
// the head is committed but is not proved to be the latest.
func (c *Client) GetHead(ctx context.Context) (*schema.Head, error) {
	return c.inner.GetHead(ctx)
}

// GetCheckpoint returns a head with an origin signature, which stock note verifiers require. It is
// at least as large as that of GetHead while a quorum can sign, and otherwise the largest on offer.
func (c *Client) GetCheckpoint(ctx context.Context) (*schema.Head, error) {
	return c.inner.GetCheckpoint(ctx)
}

// GetReceipt returns the entry at index with its verified receipt.
func (c *Client) GetReceipt(ctx context.Context, index int64) (receipt *schema.Receipt, entry schema.Entry, err error) {
	return c.inner.GetReceipt(ctx, index)
}

// GetConsistencyProof returns a verified proof that older is a prefix of newer. If the trees are
// inconsistent, no replica can supply one, and the error is a *RejectedError with code Conflict.
func (c *Client) GetConsistencyProof(ctx context.Context, older, newer schema.Tree) (proof schema.Proof, err error) {
	return c.inner.GetConsistencyProof(ctx, older, newer)
}
