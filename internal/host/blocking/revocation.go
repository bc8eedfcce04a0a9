package blocking

import (
	"context"
	"crypto/x509"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/verify"
)

// Bundle returns the roots that the client holds, or nil before it has any.
func (c *Client) Bundle() *verify.Bundle { return c.core.Trust.GetBundle() }

// RevocationList returns the CRL that the client holds, or nil, and whether a quorum has confirmed it in the last 5 seconds.
func (c *Client) RevocationList() (list *revocation.List, isCurrent bool) {
	return c.core.Revocations.GetCurrentList()
}

// GetHeldRevocationList returns the CRL that the client holds, or nil.
func (c *Client) GetHeldRevocationList() *revocation.List { return c.core.Revocations.GetList() }

// IsConfirmingList reports whether the client is waiting, for a bounded time, until a quorum confirms its first CRL.
func (c *Client) IsConfirmingList() bool {
	_, isConfirming := c.core.Revocations.GetState()
	return isConfirming
}

// WasListConfirmed reports whether a quorum has confirmed a CRL of the client as the latest since its start.
func (c *Client) WasListConfirmed() bool { return c.core.Revocations.WasConfirmed() }

// GetRevocationList returns a verified CRL that is at most 5 seconds behind the latest committed revocation.
func (c *Client) GetRevocationList(ctx context.Context) (*revocation.List, error) {
	return Await(ctx, c, c.core.Revocations.FetchLatest)
}

// GetStaleRevocationList returns a verified CRL without a quorum.
func (c *Client) GetStaleRevocationList(ctx context.Context) (*revocation.List, error) {
	return Await(ctx, c, c.core.Revocations.FetchStale)
}

// RestoreRevocationList makes the client hold the CRLs from an earlier run, unless it has newer ones.
func (c *Client) RestoreRevocationList(lists ...*x509.RevocationList) error {
	restored, err := revocation.VerifyStored(c.Bundle(), lists)
	if err != nil {
		return err
	}
	return c.RunOnLoop(func() { c.core.Revocations.Restore(restored) })
}

// WatchRevocationList calls callback with the CRL that the client holds, and then with each one that replaces it.
func (c *Client) WatchRevocationList(ctx context.Context, callback func(*revocation.List)) error {
	var delivered *revocation.List
	return c.watchRevocations(ctx, func() {
		if list := c.GetHeldRevocationList(); list != delivered {
			delivered = list
			callback(list)
		}
	})
}

// WatchListState calls callback at once, and whenever the client's CRL or IsConfirmingList changes, until ctx ends.
func (c *Client) WatchListState(ctx context.Context, callback func()) {
	_ = c.watchRevocations(ctx, callback) // The error is that of ctx.
}

func (c *Client) watchRevocations(ctx context.Context, callback func()) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	_ = c.RunOnLoop(c.core.Revocations.Start) // After Close, ctx ends.
	for {
		changed := c.listChanges.getChannel()
		callback()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// CompleteRSALists returns list for a workload that trusts the RSA roots, with the CRL of each.
func (c *Client) CompleteRSALists(ctx context.Context, list *revocation.List) (*revocation.List, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(*revocation.List, error)) {
		c.core.Revocations.CompleteRSALists(scope, list, done)
	})
}

// FollowRSALists makes the client hold the CRLs of the RSA roots too, for revocation.WithRSA.
func (c *Client) FollowRSALists() { c.Post(c.core.Revocations.FollowRSALists) }
