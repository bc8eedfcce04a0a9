package submit

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/schema"
)

// checkClockSkew refuses an operation that lowers the clock skew bound, unless a quorum of clocks is within the new
// one. No batch could commit after such a change, not even its reversal. The check precedes the
// request, since any replica that held the request could submit it.
func (s *Submitter) checkClockSkew(scope *sched.Scope, operation schema.Operation, done func(error)) {
	change, isChange := operation.(*schema.SetParameters)
	if !isChange {
		done(nil)
		return
	}
	s.config.Reader.GetStatus(scope, func(members []read.MemberStatus, err error) {
		maxSkew, quorumSize := change.Parameters.MaxClockSkew, quorum.Size(len(members))
		members = slices.DeleteFunc(members, func(member read.MemberStatus) bool { return member.Status == nil })
		isLowered := slices.ContainsFunc(members, func(member read.MemberStatus) bool { return member.Status.Parameters.MaxClockSkew > maxSkew })
		if count := countAgreeingClocks(members, maxSkew); isLowered && count < quorumSize {
			err = schema.Refuse(schema.Conflict, "a maximum clock skew of %v would stop all writes: only %d members have clocks within it, expected at least %d",
				maxSkew, count, quorumSize)
		}
		done(err)
	})
}

// countAgreeingClocks returns the largest number of members whose clocks certainly differ by at most maxSkew.
func countAgreeingClocks(members []read.MemberStatus, maxSkew time.Duration) (maxCount int) {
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
