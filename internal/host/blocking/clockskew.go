package blocking

import (
	"context"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/schema"
)

// checkClockSkew refuses to lower the clock skew bound to maxSkew unless a quorum of clocks is within
// it. No batch could commit after such a change, not even its reversal. The check precedes the
// request, since any replica that held the request could submit it.
func (c *Client) checkClockSkew(ctx context.Context, maxSkew time.Duration) error {
	members, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	quorumSize := quorum.Size(len(members))
	members = slices.DeleteFunc(members, func(member MemberStatus) bool { return member.Status == nil })
	isLowered := slices.ContainsFunc(members, func(member MemberStatus) bool { return member.Status.Parameters.MaxClockSkew > maxSkew })
	if count := countAgreeingClocks(members, maxSkew); isLowered && count < quorumSize {
		return schema.Refuse(schema.Conflict, "a maximum clock skew of %v would stop all writes: only %d members have clocks within it, expected at least %d",
			maxSkew, count, quorumSize)
	}
	return nil
}

// countAgreeingClocks returns the largest number of members whose clocks certainly differ by at most maxSkew.
func countAgreeingClocks(members []MemberStatus, maxSkew time.Duration) (maxCount int) {
	for _, slowest := range members {
		// The clock of slowest read at least this at its SentAt.
		earliest, count := slowest.Status.WallTime.Add(-slowest.RoundTrip), 0
		for _, member := range members {
			latest := member.Status.WallTime.Add(slowest.SentAt.Sub(member.SentAt))
			if !latest.Add(-member.RoundTrip).Before(earliest) && !latest.After(earliest.Add(maxSkew)) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}
