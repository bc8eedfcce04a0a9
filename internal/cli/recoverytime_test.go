package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const testMaxClockSkew = 30 * time.Second

// A clockFixture holds offsets in seconds for each member: of its clock from the present, and of its PeakSealTime from the start.
type clockFixture struct {
	clockOffsets, sealOffsets [7]int
	survivors                 []string
	// maxClockSkew defaults to testMaxClockSkew.
	maxClockSkew time.Duration
}

func (f *clockFixture) newPlanBuilder() func() (*recoveryPlan, error) {
	start, membership := time.Now(), verifytest.NewLog(7).Chain.Latest()
	return func() (*recoveryPlan, error) {
		var statuses []client.MemberStatus
		for i, offset := range f.clockOffsets {
			statuses = append(statuses, client.MemberStatus{Status: &client.Status{
				WallTime: time.Now().Add(time.Duration(offset) * time.Second), PeakSealTime: start.Add(time.Duration(f.sealOffsets[i]) * time.Second),
				Parameters: schema.Parameters{MaxClockSkew: cmp.Or(f.maxClockSkew, testMaxClockSkew)},
			}})
		}
		return &recoveryPlan{&schema.Recovery{Terms: &schema.RecoveryTerms{Time: findMedianTime(statuses), Survivors: f.survivors}}, statuses, membership}, nil
	}
}

func TestRecoveryTimeSeparatesTheBranches(t *testing.T) {
	const day = 24 * 60 * 60
	for name, test := range map[string]struct {
		clockFixture
		expectedOffset, expectedDelay time.Duration
	}{
		"synchronized clocks":    {clockFixture{}, 0, 0},
		"fast leader":            {clockFixture{sealOffsets: [7]int{20, 20, 20}}, 20 * time.Second, 20 * time.Second},
		"slow member":            {clockFixture{clockOffsets: [7]int{-10}}, 0, 10 * time.Second},
		"fast and slow":          {clockFixture{clockOffsets: [7]int{-10}, sealOffsets: [7]int{20, 20, 20}}, 30 * time.Second, 40 * time.Second},
		"two liars":              {clockFixture{clockOffsets: [7]int{-day, day}, sealOffsets: [7]int{day, day}}, 0, 0},
		"clocks were set back":   {clockFixture{sealOffsets: [7]int{day, day, day}}, 2 * testMaxClockSkew, 2 * testMaxClockSkew},
		"recovery loses nothing": {clockFixture{sealOffsets: [7]int{20, 20, 20}, survivors: []string{"r1", "r2", "r3"}}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, output := time.Now(), new(strings.Builder)
			recovery, err := buildDatedRecovery(t.Context(), output, test.newPlanBuilder())
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			offset, delay := recovery.Terms.Time.Time().Sub(start), time.Since(start)
			if offset.Truncate(time.Second) != test.expectedOffset || delay.Truncate(time.Second) != test.expectedDelay || (output.Len() > 0) != (test.expectedDelay > 0) {
				t.Errorf("%s: the time has offset %v after a delay of %v with output %q, expected %v and %v", name, offset, delay, output, test.expectedOffset, test.expectedDelay)
			}
		})
	}
}

func TestRaisedMaxClockSkewDoesNotProlongARecovery(t *testing.T) {
	for name, test := range map[string]struct {
		clockFixture
		headOffset, expectedDelay time.Duration
	}{
		"slow member":           {clockFixture{clockOffsets: [7]int{-3000}}, 0, 0},
		"known head is ahead":   {clockFixture{sealOffsets: [7]int{3000, 3000, 3000}}, 3000 * time.Second, 0},
		"known head is near":    {clockFixture{sealOffsets: [7]int{20, 20, 20}}, 20 * time.Second, 20 * time.Second},
		"dropped seal is ahead": {clockFixture{sealOffsets: [7]int{3000, 3000, 3000}}, 0, time.Minute},
		"worst case":            {clockFixture{clockOffsets: [7]int{-30, -3000}, sealOffsets: [7]int{3000, 3000, 3000}}, 0, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.maxClockSkew = time.Hour
			start, buildPlan := time.Now(), test.newPlanBuilder()
			headTime := schema.TimestampOf(start.Add(test.headOffset))
			recovery, err := buildDatedRecovery(t.Context(), io.Discard, func() (*recoveryPlan, error) {
				plan, err := buildPlan()
				plan.Terms.Time = max(plan.Terms.Time, headTime)
				return plan, err
			})
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if delay := time.Since(start); delay.Truncate(time.Second) != test.expectedDelay || recovery.Terms.Time < headTime {
				t.Errorf("%s: the time is %v after a delay of %v, expected at least %v after %v", name, recovery.Terms.Time, delay, headTime, test.expectedDelay)
			}
		})
	}
}

func TestCancellationEndsTheWaitForTheClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		fixture := clockFixture{sealOffsets: [7]int{20, 20, 20}}
		if _, err := buildDatedRecovery(ctx, io.Discard, fixture.newPlanBuilder()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}

// An expected failure: both offsets are within max_clock_skew, so the recovery's time should separate the branches. The known bugs
// in package verify and client show the effect on a chain. See journal/bugs/recovery/recover-waits-for-corrected-clock.md.
func TestKnownBugRecoveryTimeIgnoresOffsetsWithinARaisedMaxClockSkew(t *testing.T) {
	const bugIsFixed = "so the bug is fixed: invert this test, and remove the known issue"
	buildPlans := func(t *testing.T, fixture clockFixture) (recoveryTime schema.Timestamp, next *recoveryPlan) {
		fixture.maxClockSkew = 2 * time.Minute
		buildPlan := fixture.newPlanBuilder()
		return testutil.Must(buildDatedRecovery(t.Context(), io.Discard, buildPlan)).Terms.Time, testutil.Must(buildPlan())
	}
	synctest.Test(t, func(t *testing.T) {
		recoveryTime, next := buildPlans(t, clockFixture{clockOffsets: [7]int{-31}})
		if schema.TimestampOf(next.statuses[0].Status.WallTime) > recoveryTime {
			t.Error("the member that is 31 s behind would date its links after the recovery,", bugIsFixed)
		}
		recoveryTime, next = buildPlans(t, clockFixture{sealOffsets: [7]int{61, 61, 61}})
		if schema.TimestampOf(next.statuses[0].Status.PeakSealTime) <= recoveryTime {
			t.Error("the recovery is dated after the dropped seal that was 61 s ahead,", bugIsFixed)
		}
	})
}
