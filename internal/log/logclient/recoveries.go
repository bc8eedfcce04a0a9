package logclient

import (
	"context"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// FetchRecoveries returns the records of admin recoveries that the members serve and chain verifies,
// with duplicates. Until the timeout it waits for a record that a member reports as pending.
func (c *Client) FetchRecoveries(ctx context.Context, chain *verify.Chain) (records []schema.RecoveryRecord) {
	c.Retry(ctx, func() bool {
		records = nil
		isPending := false
		for _, reply := range mapConcurrently(chain.Latest().Members, func(member schema.Member) protocol.RecoveriesReply { return c.callGetRecoveries(ctx, member) }) {
			isPending = isPending || reply.IsPending
			for _, record := range reply.Records {
				if _, err := chain.ApplyRecovery(&record); err == nil {
					records = append(records, record)
				}
			}
		}
		return !isPending
	})
	return records
}

// callGetRecoveries returns the empty reply for a member that gives none.
func (c *Client) callGetRecoveries(ctx context.Context, member schema.Member) protocol.RecoveriesReply {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	caller, err := c.DialMember(ctx, member)
	if err != nil {
		return protocol.RecoveriesReply{}
	}
	reply, err := callMember[*protocol.RecoveriesReply](caller, &protocol.GetRecoveries{})
	if err != nil {
		return protocol.RecoveriesReply{}
	}
	return *reply
}
