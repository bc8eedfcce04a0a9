package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

// Members and clients assign a head to the dropped branch if it is dated at or before the recovery. A leader's clock may differ
// from the median, so the command waits until the date separates the branches. See journal/bugs/recovery/dropped-branch-dated-after-recovery.md.

// maxSealLeadSkews bounds, in units of max_clock_skew, how far a seal is ahead of the median clock: by one
// from the clocks that accepted it, which are within one of the median. A larger lead follows a correction of the clocks.
const maxSealLeadSkews = 2

// maxAwaitedClockSkew caps the max_clock_skew that the command allows for at that parameter's default, which limits the
// waits to two minutes in total. The cluster has no quorum meanwhile, so the admins cannot lower the parameter.
const maxAwaitedClockSkew = 30 * time.Second

// A recoveryPlan is a recovery, with the statuses and the membership from which it was built.
type recoveryPlan struct {
	*schema.Recovery
	statuses   []client.MemberStatus
	membership *schema.Membership
}

// buildDatedRecovery returns the recovery of buildPlan. If that may lose entries, its time is not before any
// dropped seal, and the clock of every possible leader has passed it, if the offsets are within the limits above. Waits are reported to output.
func buildDatedRecovery(ctx context.Context, output io.Writer, buildPlan func() (*recoveryPlan, error)) (*schema.Recovery, error) {
	plan, err := buildPlan()
	if err != nil {
		return nil, err
	}
	if !plan.Terms.MayLoseEntries(plan.membership) {
		return plan.Recovery, nil
	}
	if sealTime := plan.findPeakSealTime(); sealTime > plan.Terms.Time {
		if err := plan.waitForClocks(ctx, output, sealTime); err != nil {
			return nil, err
		}
		if plan, err = buildPlan(); err != nil { // a volume may have returned meanwhile
			return nil, err
		}
		plan.Terms.Time = max(plan.Terms.Time, sealTime)
	}
	return plan.Recovery, plan.waitForClocks(ctx, output, plan.Terms.Time)
}

// findMaxClockSkew returns max_clock_skew, up to maxAwaitedClockSkew.
func (p *recoveryPlan) findMaxClockSkew() time.Duration {
	skew := findConfirmedMaximum(p.statuses, p.membership.MaxFaulty(), func(s *client.Status) time.Duration { return s.Parameters.MaxClockSkew })
	return min(skew, maxAwaitedClockSkew)
}

// findPeakSealTime returns the latest time of a seal in the logs of more than f members, up to the limit of limitLead.
func (p *recoveryPlan) findPeakSealTime() schema.Timestamp {
	return p.limitLead(findConfirmedMaximum(p.statuses, p.membership.MaxFaulty(), func(s *client.Status) schema.Timestamp { return schema.TimestampOf(s.PeakSealTime) }))
}

// limitLead returns timestamp, or the median clock plus maxSealLeadSkews if that is earlier.
func (p *recoveryPlan) limitLead(timestamp schema.Timestamp) schema.Timestamp {
	return min(timestamp, schema.TimestampOf(findMedianTime(p.statuses).Time().Add(maxSealLeadSkews*p.findMaxClockSkew())))
}

// waitForClocks waits until the members' clocks are after target, unless target exceeds the limit of limitLead.
// It ignores a clock that is more than findMaxClockSkew behind the median.
func (p *recoveryPlan) waitForClocks(ctx context.Context, output io.Writer, target schema.Timestamp) error {
	if target > p.limitLead(target) {
		return nil
	}
	slowestTime := findMedianTime(p.statuses).Time()
	minTime := slowestTime.Add(-p.findMaxClockSkew())
	for _, member := range p.statuses {
		if member.Status != nil && member.Status.WallTime.Before(slowestTime) && !member.Status.WallTime.Before(minTime) {
			slowestTime = member.Status.WallTime
		}
	}
	delay := (target + 1).Time().Sub(slowestTime)
	if delay >= time.Second {
		fmt.Fprintf(output, "waiting %v until the members' clocks are past the time of the lost entries\n", delay.Round(time.Second))
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
