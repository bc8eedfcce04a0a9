package client

import (
	"context"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

// GetInner returns the implementation of c.
func (c *Client) GetInner() *blocking.Client { return c.inner }

// CountRecoveries returns the number of applied recovery records.
func (c *Client) CountRecoveries() int { return len(c.inner.Core().Trust.ListRecoveries()) }

// RepairChainFromRelay runs the repair that follows the receipt of record from the relay at address, and returns its error.
func (c *Client) RepairChainFromRelay(ctx context.Context, address string, record *schema.RecoveryRecord) error {
	return blocking.AwaitError(ctx, c.inner, func(scope *sched.Scope, done func(error)) {
		c.inner.Core().Peers.NewRelay(address).Connect().Session.RepairChain(scope, record, done)
	})
}
