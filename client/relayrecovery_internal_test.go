package client

import (
	"context"

	"github.com/lomafreight/septet/schema"
)

// RepairChainFromRelay runs the repair that follows the receipt of record from the relay at address, and returns its error.
func (c *Client) RepairChainFromRelay(ctx context.Context, address string, record *schema.RecoveryRecord) error {
	return (&replica{client: c, address: address, isRelay: true}).connect().repairChain(ctx, record)
}
